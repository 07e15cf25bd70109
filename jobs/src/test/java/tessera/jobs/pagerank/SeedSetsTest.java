package tessera.jobs.pagerank;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

class SeedSetsTest {
  /** In the order of their names. 9000 and 9001 are no pages, and 250 has no links. */
  private static final List<List<String>> SETS =
      List.of(
          List.of("7up", "1 1"),
          List.of("id", "2 3", "250 7", "2 0.5", "9000 100"),
          List.of("news", "1 2", "3 2", "9000 1", "9001 1"));

  private final JobTester tester = new JobTester().workers(3);

  SeedSetsTest() {
    Random random = new Random(1);
    tester.file(
        "links",
        IntStream.range(0, 2000)
            .mapToObj(at -> random.nextInt(200) + " " + at % 300 + " " + random.nextInt(5) + "\n")
            .collect(joining()));
    String rows =
        SETS.reversed().stream()
            .flatMap(set -> set.stream().skip(1).map(seed -> set.getFirst() + " " + seed + "\n"))
            .collect(joining());
    tester.file("sets", rows).file("sets.csv", "set,id,weight\n" + rows.replace(' ', ','));
    SETS.forEach(set -> tester.file(set.getFirst(), set.stream().skip(1).collect(joining("\n"))));
  }

  private JobResult run(String options) {
    return tester.run(PageRank::new, ("--input links " + options).split(" "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"7 # trusted", "7# we trust", "7 1 #trusted", "7 # 3"})
  void commentAfterTheFirstSeedDoesNotMakeItASet(String first) {
    tester.crashRuns(0).file("noted", first + (first.startsWith("7 1") ? "\n8 1\n" : "\n8\n"));
    assertThat(run("--iterations 0 --seeds noted").lines()).contains("7 0.5", "8 0.5");
  }

  @ParameterizedTest
  @CsvSource({
    "sets, --iterations 6",
    "sets.csv, --iterations 6 --weighted",
    "sets, --iterations 3 --ids text"
  })
  void eachSetHasTheBitsThatItWouldAlone(String file, String options) {
    JobResult together = run(options + " --seeds " + file);

    tester.crashRuns(0);
    Map<String, String> alone = new HashMap<>();
    for (List<String> set : SETS) {
      run(options + " --seeds " + set.getFirst())
          .byKey()
          .forEach((id, rank) -> alone.merge(id, rank, (a, b) -> a + " " + b));
    }
    assertThat(together.byKey()).isEqualTo(alone);
    assertThat(together.notes())
        .contains(
            "2 of 6 seeds are not in the graph, and are left out",
            "The set 7up is the column set_7up",
            "The set id is the column set_id");
  }

  @Test
  void soDoSetsThatFillWholeCacheLines() {
    tester.file(
        "sets",
        IntStream.range(10, 26).mapToObj(set -> set + " " + set + " 1\n").collect(joining()));
    JobResult together = run("--iterations 4 --seeds sets");

    tester.crashRuns(0);
    for (int set : new int[] {10, 17, 25}) {
      tester.file("one", set + "\n");
      Map<String, String> column = new HashMap<>(together.byKey());
      column.replaceAll((_, ranks) -> ranks.split(" ", -1)[set - 10]);
      assertThat(column).isEqualTo(run("--iterations 4 --seeds one").byKey());
    }
  }

  @Test
  void aToleranceWaitsForTheSlowestSet() {
    String options = "--weighted --tolerance 1e-7 --seeds ";
    JobResult together = run(options + "sets");

    tester.crashRuns(0);
    int slowest =
        SETS.stream().mapToInt(set -> run(options + set.getFirst()).rounds()).max().orElseThrow();
    assertThat(together.rounds()).isEqualTo(slowest);
    assertThat(together.warning()).isEmpty();
    assertThat(together.byKey())
        .isEqualTo(run("--weighted --seeds sets --iterations " + slowest).byKey());
    assertThat(run(options + "sets --iterations 3").warning().orElseThrow())
        .contains("did not converge");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      a 1 1;A 2 1 | would both be the column
      a 1 1;b 9000 1 | the set b has no seed in the graph
      a 1 1;b 2 -1 | sets:2: expected a weight that is finite
      a 1 1;b 2 | sets:2: expected 3 fields
      1 1;b 2 1 | sets:2: expected
      """)
  void badSetsAreRefused(String rows, String message) {
    tester.file("sets", rows.replace(';', '\n'));

    assertThatThrownBy(() -> run("--seeds sets")).hasMessageContaining(message);
  }
}
