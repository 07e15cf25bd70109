package tessera.graph.build;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.graph.layout.CsrEdges;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.SourceBlock;

/**
 * A partition whose internal edges are written, but whose vertices have no indexes yet.
 *
 * @param least no vertex is lower
 * @param most no vertex is higher
 * @param blocks one for each of those of the sources
 */
record PartitionDraft(
    int partition,
    long least,
    long most,
    Sources sources,
    List<Block> blocks,
    @Nullable CsrEdges adjacency) {
  record Block(
      SourceBlock sources, LocalFile.@Nullable Block<double[]> outWeights, List<Rows> internal) {}

  /** Some internal edges, and the ids of their targets. No rows unless values are sent along. */
  record Rows(IdBlock targets, @Nullable GroupedRows rows, boolean toSinks) {}
}
