package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

/** Uses of a job's handles that could lose data fail the job, whoever catches the exception. */
class OtherThreadsTest {
  @Test
  void aProgramThatUsesItsControllerFromAnotherThreadFails() {
    Job job =
        (tables, _) -> {
          Output output = tables.output();
          return controller ->
              CompletableFuture.runAsync(() -> controller.write(output, "file", new byte[1]))
                  .exceptionally(_ -> null)
                  .join();
        };

    assertThatThrownBy(() -> new JobTester().run(() -> job))
        .hasMessageContaining("the program used its controller from the thread");
  }

  @Test
  void updatingAVertexFromAnotherThreadFails() {
    Job job =
        visiting(
            (vertex, table) ->
                CompletableFuture.runAsync(() -> vertex.update(table, 1))
                    .exceptionally(_ -> null)
                    .join(),
            (_, _) -> {});

    assertThatThrownBy(() -> runOnOneEdge(job)).hasMessageContaining("parallel stream");
  }

  @Test
  void updatingAVertexAfterItsVisitFails() {
    Job job =
        visiting((_, _) -> {}, (vertex, table) -> catchThrowable(() -> vertex.update(table, 1)));

    assertThatThrownBy(() -> runOnOneEdge(job)).hasMessageContaining("only while it is visited");
  }

  private static void runOnOneEdge(Job job) {
    new JobTester().file("edges", "1 2\n").run(() -> job, "--input", "edges");
  }

  private static Job visiting(
      BiConsumer<Graph.Vertex, LongTable> during, BiConsumer<Graph.Vertex, LongTable> after) {
    return (tables, options) -> {
      Graph graph = Graph.declare(tables, "graph", GraphInput.from(options, GraphInput.Use.FOLLOW));
      LongTable table = tables.longs("table", graph.vertices(), Merge.sum());
      Kernel<Codec.Nothing> visit =
          tables.kernel(
              "visit",
              partition -> {
                List<Graph.Vertex> visited = new ArrayList<>();
                partition
                    .of(graph)
                    .forEachVertex(
                        vertex -> {
                          vertex.update(table, 1);
                          during.accept(vertex, table);
                          visited.add(vertex);
                        });
                visited.forEach(vertex -> after.accept(vertex, table));
              });
      return controller -> controller.round(visit);
    };
  }
}
