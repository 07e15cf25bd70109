package tessera.formats.generate;

import static tessera.formats.generate.Recipes.require;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * All that decides a generated graph.
 *
 * @param shape {@code rmat}, whose links come in random order, or {@code web} or {@code crawl},
 *     sorted by source, or {@code sites}, whose pages come in the order of fetching
 * @param hubs how many pages are each the target of a fifth of all links
 * @param fanOut how many of the links, the first ones, leave one single page
 * @param ids how the vertices are named; the graph is the same with each choice
 * @param shuffle whether the same edges come in random order
 * @param refetched if below 1, only this share of the pages, with some of their links changed
 * @param visitPages for {@code sites}, how many pages the crawler fetches from a site in one visit
 */
public record GraphRecipe(
    String shape,
    long links,
    long seed,
    int hubs,
    long fanOut,
    Ids ids,
    boolean shuffle,
    Traits traits,
    double refetched,
    int visitPages) {

  static final int LINKS_A_HUB_LINK = 5;
  private static final long MOST_LINKS = 1_000_000_000_000_000L;

  /**
   * The traits of a {@code crawl}. A {@code web} graph has only the last.
   *
   * @param largestSite the share of all pages that the largest site has
   * @param danglingPages the share of pages that have no links
   * @param danglingLinks the share of links that go to those
   * @param nonLocal the share of links that leave their site
   */
  public record Traits(
      long pages, double largestSite, double danglingPages, double danglingLinks, double nonLocal) {
    /** Those that are not given are drawn from the seed, over the range of real crawls. */
    private static Traits from(Query query, long links, long seed) {
      CounterRandom random = new CounterRandom(seed).fork(5);
      double[] drawn = new double[5];
      Arrays.setAll(drawn, i -> CounterRandom.fraction(random.roll(i)));
      double dangling = query.number("dangling-pages", 0, 0.9, round(0.1 + 0.5 * drawn[2]));
      double toDangling = round(Math.clamp(dangling * (0.3 + 0.7 * drawn[3]), 0.05, 0.45));
      double nonLocal = query.kind().equals("crawl") ? round(0.1 + 0.19 * drawn[4]) : 0.1;
      return new Traits(
          query.integer("pages", 1, MOST_LINKS, (long) Math.ceil(links / (11 + 5 * drawn[0]))),
          query.number("largest-site", 1e-6, 1, round(0.001 * StrictMath.pow(50, drawn[1]))),
          dangling,
          query.number("dangling-links", 0, 1, toDangling),
          query.number("non-local", 0, 1, nonLocal));
    }

    private static double round(double share) {
      return Math.round(share * 1000) / 1000.0;
    }

    /** As options of {@code generate graph}. */
    @Override
    public String toString() {
      return "--pages %s --largest-site %s --dangling-pages %s --dangling-links %s --non-local %s"
          .formatted(pages, largestSite, danglingPages, danglingLinks, nonLocal);
    }
  }

  /** How vertices are named. */
  public enum Ids {
    /** Numbers from 0, with few or none unused. */
    DENSE,
    /** In the same order as dense ids, with random gaps of about a thousand between them. */
    SPARSE,
    /** Scattered over all 64 bits, as hashes are, but with no collisions. */
    HASHED,
    /** URLs of 70 to 80 bytes, whose last run of digits is the dense id. */
    URLS;

    static Ids parse(String name) {
      // Jobs read URLs with "--ids text", so that spelling works here too.
      boolean known = name.matches("dense|sparse|hashed|urls|text");
      require(known, "ids", "one of dense, sparse, hashed, urls", name);
      return name.equals("text") ? URLS : valueOf(name.toUpperCase(Locale.ROOT));
    }
  }

  public static GraphRecipe of(String shape, long links, long seed) {
    return of(shape, Map.of("links", Long.toString(links), "seed", Long.toString(seed)));
  }

  /** Takes the parameters of a {@code generated:} location, and ignores any others. */
  public static GraphRecipe of(String shape, Map<String, String> parameters) {
    return from(new Query(shape, parameters, new HashSet<>()));
  }

  /** Reads {@code generated:web?links=500M&seed=1&hubs=3&ids=hashed&shuffle&non-local=0.3}. */
  public static GraphRecipe parse(String location) {
    return Query.read(location, GraphRecipe::from);
  }

  private static GraphRecipe from(Query query) {
    String shape = query.kind();
    boolean known = List.of("rmat", "web", "crawl", "sites").contains(shape);
    require(known, "shape", "rmat, web, crawl or sites", shape);
    require(query.optionalText("links").isPresent(), "links", "a size such as links=500M", "");
    long links = query.integer("links", 1, MOST_LINKS);
    long seed = query.integer("seed", Long.MIN_VALUE, Long.MAX_VALUE, 1);
    int hubs = (int) query.integer("hubs", 0, LINKS_A_HUB_LINK, 0);
    long fanOut = query.integer("fan-out", 0, links, 0);
    Optional<Ids> chosen = query.optionalText("ids").map(Ids::parse);
    Ids ids = chosen.orElse(query.flag("random-ids") ? Ids.HASHED : Ids.DENSE);
    boolean shuffle = query.flag("shuffle");
    double refetched = query.number("refetched", 0, 1, 1);
    for (String name : List.of("pages", "largest-site", "dangling-pages", "dangling-links")) {
      require(
          query.optionalText(name).isEmpty() || shape.equals("crawl"),
          name,
          "the shape crawl",
          shape);
    }
    boolean fits = query.optionalText("non-local").isEmpty() || shape.matches("web|crawl");
    require(fits, "non-local", "the shape web or crawl", shape);
    boolean visited = query.optionalText("visit-pages").isEmpty() || shape.equals("sites");
    require(visited, "visit-pages", "the shape sites", shape);
    int visitPages = (int) query.integer("visit-pages", 1, 1 << 20, 10);
    Traits traits = Traits.from(query, links, seed);
    return new GraphRecipe(
        shape, links, seed, hubs, fanOut, ids, shuffle, traits, refetched, visitPages);
  }
}
