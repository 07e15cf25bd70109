package tessera.formats.edges;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The targets in the last row of each site that was seen lately. The pages of a site begin with the
 * same links, and one comparison of bytes finds those for a twentieth of what it costs to split
 * them and to look each up. For one split.
 */
final class Menus {
  private static final int SLOT_BITS = 12;
  private static final int MAX_BYTES = 8 << 10;
  private static final int SCHEME_BYTES = "https://".length();

  /** Remembering a row costs as much as so many repeated targets save. */
  private static final int COST_OF_ROW = 3;

  private static final int ROWS_ON_TRIAL = 2048;

  /** The text of a row from the end of its source on. */
  static final class Menu {
    /** See {@link TextEdges#menus}. */
    final int number;

    private int slot;
    private byte[] text = {};
    private int length;

    /** Where each target ends in the text, and then a greater number. */
    private int[] ends = {Integer.MAX_VALUE};

    // How much of it the latest row repeats.
    private int repeatedBytes;
    private int repeatedTargets;

    Menu(int number) {
      this.number = number;
    }

    /**
     * Returns how many first targets a row repeats, with the blanks around them, and writes their
     * ends after that of its source.
     */
    int match(byte[] row, int limit, int[] rowEnds, int source) {
      int start = rowEnds[source];
      int differs = Arrays.mismatch(text, 0, length, row, start, limit);
      repeatedBytes = differs < 0 ? length : differs;
      int count = 0;
      for (; ends[count] < repeatedBytes; count++) {
        rowEnds[source + 1 + count] = start + ends[count];
      }
      repeatedTargets = count;
      return count;
    }

    /** The most targets that {@link #match} can find. */
    int capacity() {
      return ends.length;
    }

    private void replace(byte[] row, int[] rowEnds, int source, int last) {
      int start = rowEnds[source];
      length = Math.min(rowEnds[last] + 1 - start, MAX_BYTES);
      int count = Math.min(last - source, length / 2);
      if (text.length < length) {
        text = Arrays.copyOf(text, Math.min(2 * length, MAX_BYTES));
      }
      if (ends.length <= count) {
        ends = Arrays.copyOf(ends, 2 * count);
      }
      System.arraycopy(row, start + repeatedBytes, text, repeatedBytes, length - repeatedBytes);
      for (int target = repeatedTargets; target < count; target++) {
        ends[target] = rowEnds[source + 1 + target] - start;
      }
      ends[count] = Integer.MAX_VALUE;
    }
  }

  /** By a hash of a site, its place among the menus. */
  private final byte[] places = new byte[1 << SLOT_BITS];

  /** Many, since a crawler fetches from many sites in turn. */
  private final @Nullable Menu[] menus = new Menu[TextEdges.MENUS];

  private int oldest;
  private long credit = COST_OF_ROW * ROWS_ON_TRIAL;

  /** False for good once the rows have shown that they repeat too little. */
  boolean areWorthwhile() {
    return credit > 0;
  }

  /** That of a page's site. Now and then it is another site's, which only matches less. */
  Menu of(byte[] text, int start, int end) {
    int hash = 0;
    for (int at = start + SCHEME_BYTES; at < end && text[at] != '/'; at++) {
      hash = 31 * hash + text[at];
    }
    int slot = (hash * 0x9e3779b9) >>> (Integer.SIZE - SLOT_BITS);
    Menu menu = menus[places[slot] & 0xff];
    if (menu == null || menu.slot != slot) {
      menu = menus[oldest];
      if (menu == null) {
        menu = new Menu(oldest + 1);
        menus[oldest] = menu;
      }
      menu.slot = slot;
      places[slot] = (byte) oldest;
      oldest = (oldest + 1) % TextEdges.MENUS;
    }
    return menu;
  }

  /** Has the row that a menu was just matched with take its place. Indexes are of the ends. */
  void remember(Menu menu, byte[] row, int[] rowEnds, int source, int last) {
    credit += menu.repeatedTargets - COST_OF_ROW;
    menu.replace(row, rowEnds, source, last);
  }
}
