package tessera.storage.generate;

import static tessera.storage.generate.Recipes.require;

import java.util.List;

/**
 * All that decides a generated graph.
 *
 * @param shape {@code rmat}, whose links come in random order, or {@code web}, sorted by source
 * @param hubs how many pages are each the target of a fifth of all links
 * @param fanOut how many of the links, the first ones, leave one single page
 * @param randomIds whether the same graph has its ids scattered over all 64 bits
 */
public record GraphRecipe(
    String shape, long links, long seed, int hubs, long fanOut, boolean randomIds) {
  static final int LINKS_A_HUB_LINK = 5;
  private static final long MOST_LINKS = 1_000_000_000_000_000L;

  public GraphRecipe {
    require(shape.equals("rmat") || shape.equals("web"), "shape", "rmat or web", shape);
    require(links >= 1 && links <= MOST_LINKS, "links", "1 to " + MOST_LINKS, links);
    require(hubs >= 0 && hubs <= LINKS_A_HUB_LINK, "hubs", "0 to " + LINKS_A_HUB_LINK, hubs);
    require(fanOut >= 0 && fanOut <= links, "fan-out", "0 to " + links, fanOut);
  }

  public static GraphRecipe of(String shape, long links, long seed) {
    return new GraphRecipe(shape, links, seed, 0, 0, false);
  }

  /** Reads {@code generated:web?links=500M&seed=1&hubs=3&fan-out=35M&random-ids=true}. */
  public static GraphRecipe parse(String location) {
    return Query.read(
        location,
        List.of("links", "seed", "hubs", "fan-out", "random-ids"),
        query -> {
          require(
              query.optionalText("links").isPresent(), "links", "a size such as links=500M", "");
          return new GraphRecipe(
              query.kind(),
              query.integer("links", 1, MOST_LINKS),
              query.integer("seed", Long.MIN_VALUE, Long.MAX_VALUE, 1),
              (int) query.integer("hubs", 0, LINKS_A_HUB_LINK, 0),
              query.integer("fan-out", 0, MOST_LINKS, 0),
              query.flag("random-ids"));
        });
  }
}
