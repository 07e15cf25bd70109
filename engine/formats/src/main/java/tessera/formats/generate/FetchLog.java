package tessera.formats.generate;

import java.util.Arrays;
import java.util.function.LongFunction;

/**
 * The shape {@code sites}: a crawl as its crawler stores it. Rows come in the order of fetching, so
 * sites are interleaved. A page repeats its site's menu and its section's, and then has links of
 * its own. Most URLs are linked to but never fetched.
 *
 * <p>Fetched page {@code p} has the id {@code p * IDS_A_PAGE}, and the ids up to the next one are
 * its leaves, which are never fetched. The constants are fitted to published statistics; see
 * journal/decisions/sites-generator.md.
 */
final class FetchLog implements GraphShape {
  private static final int LINKS_A_PAGE = 55;
  private static final int IDS_A_PAGE = 6;

  /** The crawler visits so many sites at once, and fetches a page from each in turn. */
  private static final int LANES = 64;

  private static final int SECTION_PAGES = 64;
  private static final int NEIGHBOURHOOD_PAGES = 32;
  private static final double LARGEST_SITE_SHARE = 0.008;
  private static final int SMALLEST_SITE_BITS = 3;

  /** Each power of two in size has as many pages up to here, and larger sites have ever fewer. */
  private static final int TAPER_BITS = 10;

  /** By the logarithm of a range's pages: the chance that it stays whole, as one site. */
  private static final double[] STAYS_WHOLE = chancesOfStayingWhole();

  private static final double FAR_IN_MENU = 0.07;
  private static final double FAR_IN_CONTENT = 0.15;

  private final long links;
  private final long pages;
  private final int visitPages;

  /** The rows before this one are interleaved. The few after it would not fill every lane. */
  private final long interleavedRows;

  private final Permutation visits;
  private final Site largest;
  private final CounterRandom cuts;
  private final CounterRandom menus;
  private final CounterRandom degrees;
  private final CounterRandom contents;
  private final Popularity popularity;

  /** The site that each lane last visited, as a range of fetched pages. */
  private final Site[] laneSites = new Site[LANES];

  private final PageBlock turn = new PageBlock(LANES, this::weightOfRow);
  private long turnNumber = -1;

  FetchLog(long links, int visitPages, CounterRandom random) {
    this.links = links;
    this.visitPages = visitPages;
    pages = Math.ceilDiv(links, LINKS_A_PAGE);
    interleavedRows = pages - pages % ((long) LANES * visitPages);
    visits = new Permutation(Math.max(1, interleavedRows / visitPages), random.fork(0));
    cuts = random.fork(1);
    menus = random.fork(2);
    degrees = random.fork(3);
    contents = random.fork(4);
    popularity = new Popularity(pages * IDS_A_PAGE, random.roll(5));
    long largestPages = (long) Math.ceil(LARGEST_SITE_SHARE * pages);
    long start = Long.remainderUnsigned(random.roll(6), pages - largestPages + 1);
    largest = new Site(start, start + largestPages);
    Arrays.fill(laneSites, largest);
  }

  private static double[] chancesOfStayingWhole() {
    double[] chances = new double[Long.SIZE];
    Arrays.fill(chances, 1);
    double sharesSoFar = 0;
    for (int bits = SMALLEST_SITE_BITS; bits < chances.length; bits++) {
      double share = StrictMath.pow(2, -0.4 * Math.max(0, bits - TAPER_BITS));
      sharesSoFar += share;
      chances[bits] = share / sharesSoFar;
    }
    return chances;
  }

  @Override
  public void fill(long first, int count, long[] sources, long[] targets) {
    for (int done = 0; done < count; ) {
      long row = seek(first + done);
      long page = pageOfRow(row);
      Site site = siteOfRow(row, page);
      int menu = menuLinks(site);
      int sectionMenu = sectionMenuLinks(site);
      long section = Math.max(site.start(), page - page % SECTION_PAGES);
      for (long end = Math.min(count, turn.endLink() - first); done < end; done++) {
        long place = first + done - turn.firstLink();
        sources[done] = page * IDS_A_PAGE;
        if (place < menu) {
          targets[done] = menuTarget(site.start(), site.end(), (int) place, menu);
        } else if (place < menu + sectionMenu) {
          long sectionEnd = Math.min(site.end(), section + SECTION_PAGES);
          targets[done] = menuTarget(section, sectionEnd, (int) place, sectionMenu);
        } else {
          targets[done] = contentTarget(site, page, contents.fork(page).roll(place));
        }
      }
    }
  }

  @Override
  public long page(long number) {
    return popularity.page(number);
  }

  @Override
  public LongFunction<Site> sites() {
    return id -> {
      Site site = siteOf(id / IDS_A_PAGE);
      return new Site(site.start() * IDS_A_PAGE, site.end() * IDS_A_PAGE);
    };
  }

  /** Moves the cursor to a link's row, and returns that. All turns have equally many links. */
  private long seek(long link) {
    long number = link / (LANES * LINKS_A_PAGE);
    if (number != turnNumber) {
      turnNumber = number;
      long firstRow = number * LANES;
      long firstLink = firstRow * LINKS_A_PAGE;
      int rows = (int) Math.min(LANES, pages - firstRow);
      turn.deal(firstRow, rows, firstLink, Math.min(LANES * LINKS_A_PAGE, links - firstLink));
    }
    return turn.seek(link);
  }

  /** A visit fetches consecutive pages, one in each turn. Visits come in random order. */
  private long pageOfRow(long row) {
    if (row >= interleavedRows) {
      return row;
    }
    long turns = row / LANES;
    return visits.of(turns / visitPages * LANES + row % LANES) * visitPages + turns % visitPages;
  }

  private Site siteOfRow(long row, long page) {
    int lane = (int) (row % LANES);
    if (!laneSites[lane].holds(page)) {
      laneSites[lane] = siteOf(page);
    }
    return laneSites[lane];
  }

  /** Cuts the pages beside the largest site in two at random, until a range stays whole. */
  private Site siteOf(long page) {
    if (largest.holds(page)) {
      return largest;
    }
    long start = page < largest.start() ? 0 : largest.end();
    long end = page < largest.start() ? largest.start() : pages;
    long most = Math.max(largest.end() - largest.start(), 2 << SMALLEST_SITE_BITS);
    while (true) {
      long roll = cuts.roll(start * 0x100000001b3L + end);
      long size = end - start;
      int bits = Long.SIZE - 1 - Long.numberOfLeadingZeros(size);
      if (size <= most && (roll & 0xffff) < STAYS_WHOLE[bits] * 0x10000) {
        return new Site(start, end);
      }
      long cut = start + (long) (size * (0.25 + 0.5 * CounterRandom.fraction(roll)));
      start = page < cut ? start : cut;
      end = page < cut ? cut : end;
    }
  }

  /** About how many links the row's page has. Those of its own have a power-law tail. */
  private double weightOfRow(long row) {
    long page = pageOfRow(row);
    Site site = siteOfRow(row, page);
    double own = 1 / Math.sqrt(1.0001 - CounterRandom.fraction(degrees.roll(page))) - 0.6;
    return menuLinks(site) + sectionMenuLinks(site) + 15 * own;
  }

  /** Large sites have longer menus. */
  private int menuLinks(Site site) {
    double fraction = CounterRandom.fraction(menus.roll(site.start()));
    int bits = Long.SIZE - Long.numberOfLeadingZeros(site.end() - site.start());
    return (int) ((6 + 36 * fraction * fraction) * (0.6 + 0.1 * bits));
  }

  private int sectionMenuLinks(Site site) {
    return (int) (menus.roll(site.start()) & 15);
  }

  /** A menu's entries are spread over the pages that share it. A few lead to other sites. */
  private long menuTarget(long start, long end, int place, int entries) {
    long roll = menus.fork(start).roll(place);
    if (lowFraction(roll) < FAR_IN_MENU) {
      return farTarget(roll);
    }
    long id = start * IDS_A_PAGE + (end - start) * IDS_A_PAGE * (place % entries) / entries;
    return end - start >= entries ? fetched(id) : id;
  }

  private long contentTarget(Site site, long page, long roll) {
    double kind = lowFraction(roll);
    double fraction = CounterRandom.fraction(roll);
    long sitePages = site.end() - site.start();
    if (kind < FAR_IN_CONTENT) {
      return farTarget(roll);
    }
    if (kind < 0.53) {
      return page * IDS_A_PAGE + 1 + (long) (fraction * (IDS_A_PAGE - 1));
    }
    if (kind < 0.8) {
      long near = page + (long) ((fraction - 0.5) * NEIGHBOURHOOD_PAGES);
      return (site.start() + Math.floorMod(near - site.start(), sitePages)) * IDS_A_PAGE;
    }
    // Pages near the top of a site get more of its links.
    long id = site.start() * IDS_A_PAGE + (long) (fraction * fraction * sitePages * IDS_A_PAGE);
    return (roll & 1 << 10) == 0 ? fetched(id) : id;
  }

  private long farTarget(long roll) {
    long id = popularity.draw(CounterRandom.fraction(roll));
    return id / IDS_A_PAGE % 2 == 0 ? fetched(id) : id;
  }

  private static long fetched(long id) {
    return id - id % IDS_A_PAGE;
  }

  /** A number from 0 up to 1, from the bits that {@link CounterRandom#fraction} leaves. */
  private static double lowFraction(long roll) {
    return (roll & 1023) / 1024.0;
  }
}
