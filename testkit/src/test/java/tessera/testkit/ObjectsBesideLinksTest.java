package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LinkInput;
import tessera.api.Links;
import tessera.api.Output;

class ObjectsBesideLinksTest {
  private static final int PAGES = 100;

  @Test
  void eachObjectLiesInThePartitionOfItsPage() {
    Job job =
        (tables, options) -> {
          Links links = tables.links("links", LinkInput.from(options, LinkInput.Use.FOLLOW));
          var inbox = tables.objects("inbox", links.pages(), Codec.LONG, Long::sum, Lifetime.ROUND);
          Output output = tables.output();
          var send =
              tables.kernel(
                  "send",
                  here ->
                      here.of(links)
                          .forEachPage(
                              page -> page.forEachLink((to, _) -> here.of(inbox).update(to, 1L))));
          var write =
              tables.kernel(
                  "write",
                  here ->
                      here.of(inbox)
                          .forEach(
                              (page, _) ->
                                  here.of(output)
                                      .add(page)
                                      .add(here.of(links).hasPage(page) ? 1 : 0)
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
