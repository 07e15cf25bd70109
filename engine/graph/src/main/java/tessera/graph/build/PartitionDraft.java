package tessera.graph.build;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.graph.ids.PackedIds;
import tessera.graph.layout.CsrEdges;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.SourceBlock;

/** A partition whose edges are in place, but whose vertices have no indexes yet. */
public final class PartitionDraft {
  /**
   * A source block, with what it takes to index its sources and the targets of its internal edges.
   *
   * @param edgeEnds the running total of the sources' degrees
   * @param rowIds the targets of each of the {@code internal}, which is empty if values are not
   *     sent
   */
  record Block(
      SourceBlock sources,
      PackedIds sourceIds,
      PackedIds edgeEnds,
      double @Nullable [] outWeights,
      List<GroupedRows> internal,
      List<PackedIds> rowIds) {}

  final int partition;
  final long edges;
  final boolean hasWeights;
  final List<PackedIds> listed;

  /** In the order of their ids. */
  final List<Block> blocks = new ArrayList<>();

  /** No vertex is lower. */
  final long least;

  /** No vertex is higher. */
  final long most;

  private CsrEdges.@Nullable Targets targets;

  PartitionDraft(
      int partition,
      long edges,
      boolean hasWeights,
      List<PackedIds> listed,
      long least,
      long most) {
    this.partition = partition;
    this.edges = edges;
    this.hasWeights = hasWeights;
    this.listed = listed;
    this.least = least;
    this.most = most;
  }

  public int partition() {
    return partition;
  }

  /** The edges by source. Allocated on first use, when earlier partitions have freed theirs. */
  synchronized CsrEdges.Targets targets(boolean wideIds) {
    if (targets == null) {
      targets = CsrEdges.Targets.allocate(Math.toIntExact(edges), wideIds, hasWeights);
    }
    return targets;
  }
}
