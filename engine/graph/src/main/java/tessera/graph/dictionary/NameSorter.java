package tessera.graph.dictionary;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Sorts the names of a table by their unsigned bytes, with a most-significant-digit string sort. A
 * digit is as many bytes as fit in a long beside the name's position, so each level reads every
 * name once and sorts plain numbers.
 */
final class NameSorter {
  /** For how many of a digit's bytes the name has: a name sorts before its extensions. */
  private static final int LENGTH_BITS = 3;

  /** Names that agree in their first {@code known} bytes. */
  private record Group(int from, int to, int known) {}

  private final Deque<Group> unsorted = new ArrayDeque<>();
  private final NameInterner table;
  private final int[] addresses;
  private final int[] scratch;
  private final long[] digits;

  private NameSorter(NameInterner table) {
    this.table = table;
    addresses = new int[table.size()];
    Arrays.setAll(addresses, table::address);
    scratch = new int[addresses.length];
    digits = new long[addresses.length];
  }

  /** The addresses of the table's names, in sorted order. */
  static int[] sort(NameInterner table) {
    NameSorter sorter = new NameSorter(table);
    // Depth first, so that a group's names are still in the cache. Not by recursion: names of 16
    // KiB
    // would be thousands of calls deep.
    if (table.size() > 1) {
      sorter.unsorted.push(new Group(0, table.size(), 0));
    }
    while (!sorter.unsorted.isEmpty()) {
      Group group = sorter.unsorted.pop();
      sorter.sortGroup(group.from, group.to, group.known);
    }
    return sorter.addresses;
  }

  /** Sorts a group by one more digit. */
  private void sortGroup(int from, int to, int known) {
    int depth = commonPrefix(from, to, known);
    int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from - 1);
    int digitBytes = (Long.SIZE - LENGTH_BITS - positionBits) / Byte.SIZE;
    for (int i = from; i < to; i++) {
      byte[] page = table.page(addresses[i]);
      int start = NameInterner.start(addresses[i]);
      int length = Math.min(digitBytes, NameInterner.length(page, start) - depth);
      long digit = ByteString.prefix(page, start + depth, length) ^ Long.MIN_VALUE;
      digits[i] = digit | (long) length << positionBits | (i - from);
      scratch[i] = addresses[i];
    }
    Arrays.sort(digits, from, to);
    int tieStart = from;
    for (int i = from; i < to; i++) {
      addresses[i] = scratch[from + (int) (digits[i] & (1L << positionBits) - 1)];
      if (i + 1 == to || (digits[i] ^ digits[i + 1]) >>> positionBits != 0) {
        if (i > tieStart) {
          unsorted.push(new Group(tieStart, i + 1, depth + digitBytes));
        }
        tieStart = i + 1;
      }
    }
  }

  private int commonPrefix(int from, int to, int known) {
    byte[] first = table.page(addresses[from]);
    int firstStart = NameInterner.start(addresses[from]);
    int common = NameInterner.length(first, firstStart);
    for (int i = from + 1; i < to && common > known; i++) {
      if ((i - from) % NameInterner.GROUP == 1) {
        table.prefetch(addresses, i, to);
      }
      byte[] page = table.page(addresses[i]);
      int start = NameInterner.start(addresses[i]);
      int end = start + Math.min(common, NameInterner.length(page, start));
      int mismatch =
          Arrays.mismatch(first, firstStart + known, firstStart + common, page, start + known, end);
      common = mismatch < 0 ? common : known + mismatch;
    }
    return common;
  }
}
