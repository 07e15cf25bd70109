package tessera.graph.dictionary;

import java.util.Arrays;
import tessera.core.table.primitive.LongList;

/**
 * Sorts the names of a table by their unsigned bytes, with a most-significant-digit string sort. A
 * digit is as many bytes as fit in a long beside the name's position, so each level reads every
 * name once and sorts plain numbers.
 */
final class NameSorter {
  /** For how many of a digit's bytes the name has: a name sorts before its extensions. */
  private static final int LENGTH_BITS = 3;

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
    // Level by level, not by recursion: names of 16 KiB would be thousands of calls deep.
    LongList groups = new LongList();
    if (table.size() > 1) {
      addGroup(groups, 0, table.size(), 0);
    }
    while (groups.size() > 0) {
      LongList ties = new LongList();
      for (int i = 0; i < groups.size(); i += 2) {
        long range = groups.get(i);
        sorter.sortGroup((int) (range >>> 32), (int) range, (int) groups.get(i + 1), ties);
      }
      groups = ties;
    }
    return sorter.addresses;
  }

  /** Sorts names that agree in their first {@code known} bytes by one more digit. */
  private void sortGroup(int from, int to, int known, LongList ties) {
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
          addGroup(ties, tieStart, i + 1, depth + digitBytes);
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
      byte[] page = table.page(addresses[i]);
      int start = NameInterner.start(addresses[i]);
      int end = start + Math.min(common, NameInterner.length(page, start));
      int mismatch =
          Arrays.mismatch(first, firstStart + known, firstStart + common, page, start + known, end);
      common = mismatch < 0 ? common : known + mismatch;
    }
    return common;
  }

  private static void addGroup(LongList groups, int from, int to, int known) {
    groups.add((long) from << 32 | to);
    groups.add(known);
  }
}
