package tessera.graph.load;

import java.util.ArrayList;
import java.util.List;
import tessera.graph.buffer.ChunkPool;
import tessera.graph.buffer.EdgeBuffer;

/** What a worker has read and not yet sent to its owners, and the memory that holds it. */
record KeptSplits(ChunkPool pool, List<EdgeBuffer> edges, List<EdgeBuffer> vertices) {
  static KeptSplits none(long expectedEdges, long heapBytes) {
    return new KeptSplits(
        new ChunkPool(expectedEdges, heapBytes), new ArrayList<>(), new ArrayList<>());
  }

  List<EdgeBuffer> of(boolean verticesOnly) {
    return verticesOnly ? vertices : edges;
  }
}
