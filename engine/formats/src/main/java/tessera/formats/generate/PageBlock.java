package tessera.formats.generate;

import java.util.function.LongToDoubleFunction;

/**
 * Consecutive pages that share consecutive links in proportion to their weights, with a cursor on
 * one of them. It is used again for each block.
 */
final class PageBlock {
  private final LongToDoubleFunction weightOf;
  private final double[] weightsAfter;

  /** For each page, the number of the link after its last. */
  private final long[] ends;

  private long firstPage;
  private long firstLink;
  private int cursor;

  PageBlock(int mostPages, LongToDoubleFunction weightOf) {
    this.weightOf = weightOf;
    weightsAfter = new double[mostPages];
    ends = new long[mostPages];
  }

  void deal(long firstPage, int pages, long firstLink, long links) {
    this.firstPage = firstPage;
    this.firstLink = firstLink;
    cursor = 0;
    double total = 0;
    for (int i = 0; i < pages; i++) {
      total += weightOf.applyAsDouble(firstPage + i);
      weightsAfter[i] = total;
    }
    for (int i = 0; i < pages; i++) {
      ends[i] = firstLink + (long) (weightsAfter[i] / total * links);
    }
    ends[pages - 1] = firstLink + links;
  }

  /** Moves the cursor to the source of one of the block's links, and returns that page. */
  long seek(long link) {
    cursor = cursor > 0 && ends[cursor - 1] > link ? 0 : cursor;
    while (ends[cursor] <= link) {
      cursor++;
    }
    return firstPage + cursor;
  }

  /** The number of the first link of the cursor's page. */
  long firstLink() {
    return cursor == 0 ? firstLink : ends[cursor - 1];
  }

  /** The number of the link after the last of the cursor's page. */
  long endLink() {
    return ends[cursor];
  }
}
