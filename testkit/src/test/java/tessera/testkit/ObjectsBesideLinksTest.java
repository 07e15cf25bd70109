package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Output;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

class ObjectsBesideLinksTest {
  private static final int PAGES = 100;

  @Test
  void eachObjectIsInThePartitionOfItsVertex() {
    Job job =
        (tables, options) -> {
          Graph links =
              Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW));
          var inbox =
              tables.objects("inbox", links.vertices(), Codec.LONG, Long::sum, Lifetime.ROUND);
          Output output = tables.output();
          var send =
              tables.kernel(
                  "send",
                  here ->
                      here.of(links)
                          .forEachVertex(
                              page -> page.forEachEdge((to, _) -> here.of(inbox).update(to, 1L))));
          var write =
              tables.kernel(
                  "write",
                  here ->
                      here.of(inbox)
                          .forEach(
                              (page, _) ->
                                  here.of(output)
                                      .add(page)
                                      .add(here.of(links).hasVertex(page) ? 1 : 0)
                                      .endLine()));
          return controller -> {
            controller.round(send);
            controller.pass(write);
          };
        };
    String ring =
        LongStream.range(0, PAGES)
            .mapToObj(page -> page + " " + (page + 1) % PAGES + "\n")
            .collect(Collectors.joining());

    JobResult result = new JobTester().file("links", ring).run(() -> job, "--input", "links");

    assertThat(result.byKey().values()).hasSize(PAGES).containsOnly("1");
  }
}
