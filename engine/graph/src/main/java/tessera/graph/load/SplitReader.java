package tessera.graph.load;

import java.io.IOException;
import tessera.core.step.TaskThread;
import tessera.formats.edges.ReadSummary;
import tessera.graph.GraphInput;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.source.EdgeSource;

/** Reads splits as the graph's edges. */
record SplitReader(GraphInput input, EdgeSource source) {
  /** Takes from 1 to {@link EdgeBatch#CAPACITY} edges of some columns, which it may not change. */
  @FunctionalInterface
  interface Sink {
    void accept(long[] sources, long[] targets, long[] weights, int from, int count);
  }

  /**
   * Hands over each edge, and its reverse if the graph is undirected. A listed vertex comes as an
   * edge to itself.
   */
  ReadSummary read(EdgeSource.Split split, TaskThread thread, Sink sink) throws IOException {
    long[][] bits = {new long[0]};
    return source.read(
        split,
        thread,
        (sources, targets, weights, count) -> {
          thread.checkAborted();
          if (bits[0].length < count) {
            bits[0] = new long[count];
          }
          for (int i = 0; input.weighted() && !split.verticesOnly() && i < count; i++) {
            bits[0][i] = Double.doubleToRawLongBits(weights[i]);
          }
          inBatches(sources, split.verticesOnly() ? sources : targets, bits[0], count, sink);
          if (input.undirected() && !split.verticesOnly()) {
            inBatches(targets, sources, bits[0], count, sink);
          }
        });
  }

  private static void inBatches(long[] starts, long[] ends, long[] weights, int count, Sink sink) {
    for (int from = 0; from < count; from += EdgeBatch.CAPACITY) {
      sink.accept(starts, ends, weights, from, Math.min(EdgeBatch.CAPACITY, count - from));
    }
  }
}
