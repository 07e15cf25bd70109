package tessera.jobs.output;

import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import tessera.api.Codec;
import tessera.api.Kernel;
import tessera.api.Output;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.VertexIds;

/** Writes a line for each vertex: its id, and then its result. */
public final class VertexOutput {
  /** How many ids are fetched from other workers at once. */
  public static final int LABELS_PER_BATCH = 1 << 14;

  private VertexOutput() {}

  /** Declares the job's output, and the kernel that writes it. {@code result} adds the fields. */
  public static Kernel<Codec.Nothing> declare(
      Tables tables, Graph graph, BiFunction<Output.Lines, Graph.Vertex, Output.Lines> result) {
    Output output = tables.output();
    return tables.kernel(
        "write",
        partition -> {
          Output.Lines lines = partition.of(output);
          Graph.View own = partition.of(graph);
          own.forEachVertex(
              vertex -> result.apply(own.ids().write(lines, vertex.id()), vertex).endLine());
        });
  }

  /** For results that are ids. As text those may be on other workers, so they go in batches. */
  public static void writeLabels(Graph.View own, Output.Lines lines, IntToLongFunction labelAt) {
    VertexIds ids = own.ids();
    for (int first = 0; first < own.size(); first += LABELS_PER_BATCH) {
      int end = Math.min(own.size(), first + LABELS_PER_BATCH);
      long[] labels = IntStream.range(first, end).mapToLong(labelAt).toArray();
      ids.prefetch(labels, labels.length);
      for (int i = 0; i < labels.length; i++) {
        ids.write(ids.write(lines, own.idAt(first + i)), labels[i]).endLine();
      }
    }
  }
}
