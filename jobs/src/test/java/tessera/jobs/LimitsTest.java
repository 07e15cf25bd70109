package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.saved.Import;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** Valid inputs at the limits of a message or of the workers' memory. */
@Tag("slow")
class LimitsTest {
  /** A graph for which each vertex takes so much that a simulated worker has room for hundreds. */
  private static final Job GREEDY =
      (tables, options) -> {
        GraphInput input = GraphInput.from(options, GraphInput.Use.SEND_ALONG);
        Graph.declare(tables, "links", input, new Graph.Reservation(10 << 20, 0, 0));
        return _ -> {};
      };

  private final JobTester tester = new JobTester().crashRuns(0).workers(3);

  @Test
  void theListOfSplitsMayBeLargerThanAMessage() {
    String name = "n".repeat(60_000);
    for (int page = 0; page < 900; page++) {
      tester.file("links/" + page + name, page + " " + (page + 1) + "\n");
    }
    tester.file("one", lines(900, page -> page + " " + (page + 1)));

    List<String> ranks = tester.run(PageRank::new, "--input=links", "--iterations=2").lines();

    assertThat(ranks).isEqualTo(tester.run(PageRank::new, "--input=one", "--iterations=2").lines());
  }

  /**
   * A split's report names its file for each bad record, and if it has weights that are not used.
   */
  @ParameterizedTest
  @ValueSource(strings = {"bad record", "0 0 0.5"})
  void theReportsOfAllSplitsMayBeLargerThanAMessage(String line) {
    String name = "n".repeat(60_000);
    for (int page = 0; page < 900; page++) {
      tester.file("links/" + page + name, line + "\n" + page + " " + (page + 1) + "\n");
    }

    JobResult result =
        tester.run(PageRank::new, "--input=links", "--iterations=1", "--max-bad-records=900");

    assertThat(result.lines()).hasSize(901);
  }

  @Test
  void theHostsOfASavedGraphMustFitAndNotItsPages() {
    tester.file(
        "links", lines(5000, page -> "http://h%d.org/%d http://h0.org/".formatted(page % 9, page)));
    JobResult saved = tester.run(Import::new, "--input=links", "--ids=text");
    saved.fileNames().forEach(name -> tester.file("saved/" + name, saved.file(name)));

    tester.run(() -> GREEDY, "--input=saved", "--by=host");

    assertThatThrownBy(() -> tester.run(() -> GREEDY, "--input=saved"))
        .hasMessageContaining("do not fit");
  }

  @Test
  void removedIdsThatAreNoVerticesNeedNoRoom() {
    tester.file("links", "1 2\n2 3\n").file("gone", lines(5000, id -> "" + (10 + id)));

    tester.run(() -> GREEDY, "--input=links", "--removed=gone");
  }

  /** Beside its tables, a page has a reference to its weights, and the row that it sends. */
  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void setsOfSeedsReserveRoomForTheRowOfEachPage(int sets) {
    List<String> words = new ArrayList<>(List.of("--input=links", "--seeds=seeds", "--output=out"));
    IntStream.range(0, sets).forEach(set -> words.add("--seed-set=s" + set));

    Declarations job = Declarations.of(new PageRank(), new Arguments(words, "/"));

    assertThat(((Graph) job.allInputs().getFirst()).reservation().bytesPerVertex())
        .isGreaterThanOrEqualTo(Long.BYTES + (long) Double.BYTES * sets);
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
  }
}
