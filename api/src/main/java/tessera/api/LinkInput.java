package tessera.api;

import java.util.Optional;

/**
 * Where links come from and how they will be used.
 *
 * @param location a file, a directory or a generated graph
 * @param vertices a file of further pages, one id a line
 * @param undirected whether each line is also a link the other way
 * @param weighted whether weights are kept; otherwise every link weighs 1
 */
public record LinkInput(
    String location, Optional<String> vertices, boolean undirected, boolean weighted, Use use) {
  /** How kernels go through the links. Each way keeps them in an order of its own. */
  public enum Use {
    /** All at once, by {@link Links.View#sendAlong}: for rounds in which every page sends. */
    SEND_ALONG,
    /** A page at a time, by {@link Links.View#forEachLink}: for rounds in which few do. */
    FOLLOW,
    /** Both ways, for twice the memory. */
    BOTH
  }

  /** Reads {@code --input}, {@code --vertices} and {@code --undirected}. */
  public static LinkInput from(Options options, Use use) {
    return new LinkInput(
        options.location("--input"),
        options.optionalLocation("--vertices"),
        options.flag("--undirected"),
        false,
        use);
  }

  /** The same links with their weights. */
  public LinkInput withWeights() {
    return new LinkInput(location, vertices, undirected, true, use);
  }

  /** The same links, each also the other way. */
  public LinkInput bothWays() {
    return new LinkInput(location, vertices, true, weighted, use);
  }
}
