package tessera.formats.generate;

import static tessera.formats.generate.Recipes.require;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tessera.api.BadInputException;

/**
 * All that decides a generated graph.
 *
 * @param shape {@code rmat}, whose links come in random order, or {@code web}, sorted by source
 * @param hubs how many pages are each the target of a fifth of all links
 * @param fanOut how many of the links, the first ones, leave one single page
 * @param ids how the vertices are named; the graph is the same with each choice
 * @param shuffle whether the same edges come in random order
 * @param nonLocal the share of a {@code web} graph's edges that leave their site
 */
public record GraphRecipe(
    String shape,
    long links,
    long seed,
    int hubs,
    long fanOut,
    Ids ids,
    boolean shuffle,
    double nonLocal) {
  public static final double DEFAULT_NON_LOCAL = 0.1;

  static final int LINKS_A_HUB_LINK = 5;
  private static final long MOST_LINKS = 1_000_000_000_000_000L;

  /** How vertices are named. */
  public enum Ids {
    /** Numbers from 0, with few or none unused. */
    DENSE,
    /** In the same order as dense ids, with random gaps of about a thousand between them. */
    SPARSE,
    /** Scattered over all 64 bits, as hashes are, but with no collisions. */
    HASHED,
    /** URLs of about 70 bytes, whose last run of digits is the dense id. */
    URLS;

    public static Ids parse(String name) {
      for (Ids ids : values()) {
        // Jobs read URLs with "--ids text", so that spelling works here too.
        if (ids.toString().equals(name) || (ids == URLS && name.equals("text"))) {
          return ids;
        }
      }
      String choices = Arrays.stream(values()).map(Ids::toString).collect(Collectors.joining(", "));
      throw new BadInputException("ids: expected one of " + choices + ", found \"" + name + "\"");
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public GraphRecipe {
    require(shape.equals("rmat") || shape.equals("web"), "shape", "rmat or web", shape);
    require(links >= 1 && links <= MOST_LINKS, "links", "1 to " + MOST_LINKS, links);
    require(hubs >= 0 && hubs <= LINKS_A_HUB_LINK, "hubs", "0 to " + LINKS_A_HUB_LINK, hubs);
    require(fanOut >= 0 && fanOut <= links, "fan-out", "0 to " + links, fanOut);
    require(nonLocal >= 0 && nonLocal <= 1, "non-local", "0 to 1", nonLocal);
    require(
        shape.equals("web") || nonLocal == DEFAULT_NON_LOCAL,
        "non-local",
        "the shape web, as only it has local edges",
        shape);
  }

  public static GraphRecipe of(String shape, long links, long seed) {
    return new GraphRecipe(shape, links, seed, 0, 0, Ids.DENSE, false, DEFAULT_NON_LOCAL);
  }

  /** Reads {@code generated:web?links=500M&seed=1&hubs=3&ids=hashed&shuffle&non-local=0.3}. */
  public static GraphRecipe parse(String location) {
    return Query.read(
        location,
        List.of("links", "seed", "hubs", "fan-out", "ids", "random-ids", "shuffle", "non-local"),
        query -> {
          require(
              query.optionalText("links").isPresent(), "links", "a size such as links=500M", "");
          Ids usual = query.flag("random-ids") ? Ids.HASHED : Ids.DENSE;
          return new GraphRecipe(
              query.kind(),
              query.integer("links", 1, MOST_LINKS),
              query.integer("seed", Long.MIN_VALUE, Long.MAX_VALUE, 1),
              (int) query.integer("hubs", 0, LINKS_A_HUB_LINK, 0),
              query.integer("fan-out", 0, MOST_LINKS, 0),
              query.optionalText("ids").map(Ids::parse).orElse(usual),
              query.flag("shuffle"),
              query.number("non-local", 0, 1, DEFAULT_NON_LOCAL));
        });
  }
}
