package tessera.graph.build;

import tessera.graph.GraphInput;
import tessera.graph.buffer.ChunkPool;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.layout.BlockSizes;

/**
 * What all stages of building a group work with.
 *
 * @param hasWeights whether the graph is weighted and has any weight but 1. If not, none are kept
 * @param heapBytes the worker's whole heap
 * @param releaseMemory says that much memory has become garbage
 */
public record BuildContext(
    GraphInput input,
    boolean hasWeights,
    BlockSizes sizes,
    Partitioning partitioning,
    Ranges ranges,
    ChunkPool pool,
    long heapBytes,
    Runnable releaseMemory) {

  boolean sendsAlong() {
    return input.use() != GraphInput.Use.FOLLOW;
  }

  /** Whether the edges that values are sent along have weights. */
  boolean weighs() {
    return sendsAlong() && hasWeights;
  }
}
