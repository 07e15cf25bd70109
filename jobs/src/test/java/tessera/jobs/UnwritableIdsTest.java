package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import tessera.api.Job;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.saved.Import;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** A saved id that the output cannot hold is refused before the job's program begins. */
class UnwritableIdsTest {
  private static final Job NEVER_BEGINS =
      (tables, options) -> {
        GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW);
        var _ = Graph.declare(tables, "links", input.writtenTo(tables.output()));
        return _ -> {
          throw new IllegalStateException("the program began");
        };
      };

  private final JobTester tester =
      new JobTester().workers(3).crashRuns(0).file("links.csv", "a,b\nb,\"c\td\"\n");

  @Test
  void idIsFoundInAGraphThatDoesNotRecordIt() {
    JobResult saved = tester.run(Import::new, "--input=links.csv", "--no-header", "--ids=text");
    // Release 0.1.0 wrote all files but this.
    saved.fileNames().stream()
        .filter(name -> !name.equals("unwritable-ids"))
        .forEach(name -> tester.file("graph/" + name, saved.file(name)));

    assertRefused("--input graph --output-format tsv");
  }

  @Test
  void idIsFoundIfTheChangesDoNotDropIt() {
    JobResult saved = tester.run(Import::new, "--input=links.csv", "--no-header", "--ids=text");
    saved.fileNames().forEach(name -> tester.file("graph/" + name, saved.file(name)));
    tester.file("changes", "a e\n");

    assertRefused("--input graph --changes changes --no-header --output-format tsv");
  }

  private void assertRefused(String options) {
    assertThatThrownBy(() -> tester.run(() -> NEVER_BEGINS, options.split(" ")))
        .hasMessageContainingAll("/graph: expected ids without a tab", "c\td");
  }
}
