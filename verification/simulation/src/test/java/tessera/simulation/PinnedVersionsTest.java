package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.PublishedInput;
import tessera.protocol.Request;
import tessera.testkit.cluster.Submission;

/** A batch job reads one version of a published table, whatever becomes of the table. */
class PinnedVersionsTest {
  private final KeptGraphs graphs = new KeptGraphs(2);
  private boolean broken = true;

  @AfterEach
  void close() {
    graphs.close();
  }

  @ParameterizedTest
  @EnumSource
  void jobKeepsTheVersionThatARollbackMadeLive(PublishedInput.Mode mode) {
    graphs.cluster.offer("sum", () -> summing(mode));
    publish(1);
    publish(2);
    graphs.ask(new Request.PromoteVersion("table", 2, Optional.empty()));
    Submission job = graphs.start("sum");
    assertThat(graphs.failureOf(job)).contains("broken");

    publish(3);
    graphs.runFor(40);
    broken = false;
    job.resume();

    assertThat(graphs.requireDone(job).events().toString()).contains("sums 1 and 1");
  }

  private void publish(int night) {
    graphs.write("links", "%d %d\n".formatted(night, night));
    graphs.run("components --input links --publish table --keep-versions " + (4 - night));
  }

  private Job summing(PublishedInput.Mode mode) {
    return (tables, _) -> {
      PublishedInput input = PublishedInput.declare(tables, "in", "table", mode);
      var sum = tables.longAggregate("sum", Merge.sum());
      var add =
          tables.kernel(
              "add",
              partition ->
                  partition.of(input).forEach(row -> partition.update(sum, row.getLong(1))));
      return controller -> {
        controller.round(add);
        long first = controller.get(sum);
        if (broken) {
          throw new IllegalStateException("broken");
        }
        controller.round(add);
        controller.note("sums %d and %d".formatted(first, controller.get(sum)));
      };
    };
  }
}
