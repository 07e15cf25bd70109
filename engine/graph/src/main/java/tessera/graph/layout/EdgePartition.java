package tessera.graph.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.graph.Graph;

/** One partition's vertices and internal edges. Only its routing table ever changes. */
public final class EdgePartition {
  /**
   * Consecutive vertices, whose sources make one block.
   *
   * @param endVertex the index after its last vertex; it begins where the block before it ends
   * @param internal its edges within the partition. A row's total is at its vertex's index
   */
  public record Block(int endVertex, SourceBlock sources, List<GroupedRows> internal) {}

  private final int partition;
  private final long group;
  private final long edges;
  private final Vertices vertices;
  private final List<Block> blocks;
  private final @Nullable CsrEdges adjacency;
  private final long fixedBytes;
  private RoutingTable routing = RoutingTable.EMPTY;

  /**
   * Takes what loading built.
   *
   * @param group the identity of its group
   * @param blocks none unless values are sent along the edges
   * @param adjacency null unless kernels follow edges
   */
  public EdgePartition(
      int partition,
      long group,
      long edges,
      Vertices vertices,
      List<Block> blocks,
      @Nullable CsrEdges adjacency) {
    this.partition = partition;
    this.group = group;
    this.edges = edges;
    this.vertices = vertices;
    this.blocks = blocks;
    this.adjacency = adjacency;
    fixedBytes =
        vertices.bytes()
            + blocks.stream().flatMap(b -> b.internal.stream()).mapToLong(GroupedRows::bytes).sum()
            + (adjacency == null ? 0 : adjacency.bytes());
  }

  public int partition() {
    return partition;
  }

  public long group() {
    return group;
  }

  public long edges() {
    return edges;
  }

  public Vertices vertices() {
    return vertices;
  }

  public List<Block> blocks() {
    return blocks;
  }

  public RoutingTable routing() {
    return routing;
  }

  void route(RoutingTable table) {
    routing = table;
  }

  public void forEachEdge(int vertex, Graph.EdgeVisitor visitor) {
    if (adjacency == null) {
      throw new IllegalStateException("following edges needs GraphInput.Use.FOLLOW or BOTH");
    }
    adjacency.forEachEdge(vertex, visitor);
  }

  long bytes() {
    return fixedBytes + routing.bytes();
  }
}
