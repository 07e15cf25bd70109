package tessera.graph.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.graph.Graph;
import tessera.graph.ids.IdIndex;

/**
 * One partition's vertices and internal edges. Only its routing table ever changes.
 *
 * @param blocks none unless values are sent along the edges
 * @param adjacency null unless kernels follow edges
 */
public record EdgePartition(
    int partition,
    long edges,
    Vertices vertices,
    List<Block> blocks,
    @Nullable CsrEdges adjacency,
    RoutingTable routing) {
  /**
   * Consecutive vertices, whose sources make one block.
   *
   * @param endVertex the index after its last vertex; it begins where the block before it ends
   */
  public record Block(int endVertex, SourceBlock sources, List<InternalRows> internal) {}

  /**
   * Some of a block's edges within the partition. The rows are written before the partition knows
   * all of its vertices, so the index of each row's target is in a block of its own.
   */
  public record InternalRows(GroupedRows rows, VertexBlock targets, boolean toSinks) {}

  /** How many sources and shared lists send values. */
  public int sources() {
    return blocks.stream().mapToInt(block -> block.sources.slots()).sum();
  }

  long externalEdges() {
    return blocks.stream().mapToLong(block -> block.sources.externalEdges()).sum();
  }

  public void forEachEdge(int vertex, Graph.EdgeVisitor visitor) {
    followed().forEachEdge(vertex, visitor);
  }

  /** The adjacency, for a kernel that needs it. */
  public CsrEdges followed() {
    if (adjacency == null) {
      throw new IllegalStateException("following edges needs GraphInput.Use.FOLLOW or BOTH");
    }
    return adjacency;
  }

  /** What it holds outside its group's files. Kernels that follow edges also look up ids. */
  long bytes() {
    long perVertex = adjacency == null ? 0 : Integer.BYTES + IdIndex.DIRECTORY_BYTES;
    return vertices.bytes() + perVertex * vertices.count();
  }
}
