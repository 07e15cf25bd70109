package tessera.graph;

import java.util.Optional;
import tessera.api.Options;

/**
 * Where edges come from and how they will be used.
 *
 * @param location a file, a directory or a generated graph
 * @param vertices a file of further vertices, one id a line
 * @param undirected whether each line is also an edge the other way
 * @param weighted whether weights are kept; otherwise every edge weighs 1
 */
public record GraphInput(
    String location, Optional<String> vertices, boolean undirected, boolean weighted, Use use) {
  /** How kernels go through the edges. Each way keeps them in an order of its own. */
  public enum Use {
    /** All at once, by {@edge Graph.View#sendAlong}: for rounds in which every vertex sends. */
    SEND_ALONG,
    /** A vertex at a time, by {@edge Graph.View#forEachEdge}: for rounds in which few do. */
    FOLLOW,
    /** Both ways, for twice the memory. */
    BOTH
  }

  /** Reads {@code --input}, {@code --vertices} and {@code --undirected}. */
  public static GraphInput from(Options options, Use use) {
    return new GraphInput(
        options.location("--input"),
        options.optionalLocation("--vertices"),
        options.flag("--undirected"),
        false,
        use);
  }

  /** Reads an option that names a vertex, for {@link VertexIds#parse}, and checks its form. */
  public String idOption(Options options, String name) {
    return Long.toUnsignedString(options.id(name));
  }

  /** The same edges with their weights. */
  public GraphInput withWeights() {
    return new GraphInput(location, vertices, undirected, true, use);
  }

  /** The same edges, each also the other way. */
  public GraphInput bothWays() {
    return new GraphInput(location, vertices, true, weighted, use);
  }
}
