package tessera.storage.generate;

import java.math.BigInteger;

/**
 * A crawl with ids in URL order, sorted by source. Sites have power-law sizes. Nine links in ten
 * stay in their site, and the rest go to pages of power-law popularity anywhere. A page has 13
 * links on average, and a quarter of the pages have none.
 *
 * <p>Every block of pages has the same number of links, which is how a link is found by its number
 * without making those before it.
 */
final class Web implements Shape {
  private static final int LINKS_A_PAGE = 13;
  private static final int BLOCK_PAGES = 1 << 12;
  private static final int BLOCK_LINKS = BLOCK_PAGES * LINKS_A_PAGE;
  private static final double WITHOUT_LINKS = 0.25;
  private static final int LEAVING_IN_1024 = 102;

  private final long links;
  private final long pages;
  private final Sites sites;
  private final Dice degrees;
  private final Dice destinations;
  private final long stride;
  private final long offset;
  private final double popularityRange;

  /** For each page of the current block, how many of the block's links end with its own. */
  private final int[] ends = new int[BLOCK_PAGES];

  private final double[] weights = new double[BLOCK_PAGES];
  private long block = -1;
  private int cursor;

  Web(long links, Dice dice) {
    this.links = links;
    pages = Math.ceilDiv(links, LINKS_A_PAGE);
    sites = new Sites(pages, dice.fork(0));
    degrees = dice.fork(1);
    destinations = dice.fork(2);
    offset = Long.remainderUnsigned(dice.roll(3), pages);
    long candidate = (long) (pages * 0.6180339887498949);
    while (!BigInteger.valueOf(candidate).gcd(BigInteger.valueOf(pages)).equals(BigInteger.ONE)) {
      candidate++;
    }
    stride = candidate;
    popularityRange = StrictMath.pow(pages + 1.0, 0.1) - 1;
  }

  @Override
  public void fill(long first, int count, long[] sources, long[] targets) {
    for (int done = 0; done < count; ) {
      long link = first + done;
      int within = (int) (link % BLOCK_LINKS);
      seek(link / BLOCK_LINKS, within);
      long source = block * BLOCK_PAGES + cursor;
      sites.seek(source);
      int end = done + Math.min(count - done, ends[cursor] - within);
      for (; done < end; done++) {
        sources[done] = source;
        targets[done] = target(destinations.roll(first + done));
      }
    }
  }

  @Override
  public long page(long number) {
    // The product overflows, but the quotient from doubles is nearly right and the wrap cancels.
    long quotient = (long) ((double) number * stride / pages);
    return Math.floorMod(number * stride - quotient * pages + offset, pages);
  }

  private long target(long roll) {
    double fraction = Dice.fraction(roll);
    if ((roll & 1023) >= LEAVING_IN_1024) {
      // Pages near the top of a site get more of its links.
      return sites.firstPage() + (long) (fraction * fraction * sites.pageCount());
    }
    // Zipf's law with exponent 0.9, which gives in-degrees the web's exponent of 2.1.
    double root = 1 + fraction * popularityRange;
    double square = root * root;
    double eighth = square * square * (square * square);
    return page((long) (eighth * square) - 1);
  }

  /** Moves the cursor to the page that has a link of a block. */
  private void seek(long wanted, int link) {
    if (block != wanted) {
      block = wanted;
      dealLinks();
      cursor = 0;
    } else if (cursor > 0 && ends[cursor - 1] > link) {
      cursor = 0;
    }
    while (ends[cursor] <= link) {
      cursor++;
    }
  }

  /** Shares the block's links among its pages, by weights with a power-law tail. */
  private void dealLinks() {
    int pageCount = (int) Math.min(BLOCK_PAGES, pages - block * BLOCK_PAGES);
    int linkCount = (int) Math.min(BLOCK_LINKS, links - block * BLOCK_LINKS);
    double total = 0;
    for (int page = 0; page < pageCount; page++) {
      double fraction = 1 - Dice.fraction(degrees.roll(block * BLOCK_PAGES + page));
      total += fraction > 1 - WITHOUT_LINKS ? 0 : 1 / Math.sqrt(fraction) - 1;
      weights[page] = total;
    }
    for (int page = 0; page < pageCount; page++) {
      ends[page] = (int) (weights[page] / total * linkCount);
    }
    ends[pageCount - 1] = linkCount;
  }
}
