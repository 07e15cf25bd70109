package tessera.jobs;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.graph.formula.Iterate;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** The tester also runs each job through crashes, and requires the same bits. */
@Tag("slow")
class IterateTest {
  private static final int VERTICES = 300;
  private static final int SOURCES = 200;

  private record Edge(int from, int to, double weight) {}

  private final List<Edge> edges = randomEdges();
  private final JobTester tester =
      new JobTester()
          .workers(3)
          .file(
              "links",
              edges.stream()
                  .map(edge -> edge.from + " " + edge.to + " " + edge.weight + "\n")
                  .collect(joining()));

  private static List<Edge> randomEdges() {
    Random random = new Random(1);
    return IntStream.range(0, 8 * VERTICES)
        .mapToObj(
            at ->
                new Edge(
                    random.nextInt(SOURCES),
                    at < VERTICES ? at : random.nextInt(1 + random.nextInt(VERTICES)),
                    0.5 + random.nextInt(8)))
        .toList();
  }

  /** Each option is followed by a space and its value. */
  private JobResult run(String... options) {
    List<String> words = new ArrayList<>(List.of("--input", "links"));
    Stream.of(options).forEach(option -> words.addAll(List.of(option.strip().split(" ", 2))));
    return tester.run(Iterate::new, words.toArray(String[]::new));
  }

  @Test
  void nullIsNotTrue() {
    tester.crashRuns(0);
    JobResult result =
        run(
            "--state a=if(null, 1, 2) + (null and 1) + (null or 0) + if(sqrt(-1 - out_degree), 10, 20)",
            "--send 1",
            "--update a=a",
            "--rounds 1");

    assertThat(column(result, 1)).containsOnly(22);
  }

  private static double[] column(JobResult result, int column) {
    double[] values = new double[VERTICES];
    assertThat(result.lines()).hasSize(VERTICES);
    for (String line : result.lines()) {
      String[] fields = line.split(" ", -1);
      values[Integer.parseInt(fields[0])] = Double.parseDouble(fields[column]);
    }
    return values;
  }

  private static double[] each(IntToDoubleFunction value) {
    return IntStream.range(0, VERTICES).mapToDouble(value).toArray();
  }

  private double[] pageRankStep(double[] ranks, boolean weighted) {
    double[] out = new double[VERTICES];
    edges.forEach(edge -> out[edge.from] += weighted ? edge.weight : 1);
    double dangling = Arrays.stream(each(vertex -> out[vertex] == 0 ? ranks[vertex] : 0)).sum();
    double[] next = each(_ -> (0.15 + 0.85 * dangling) / VERTICES);
    edges.forEach(
        edge ->
            next[edge.to] +=
                0.85 * ranks[edge.from] * (weighted ? edge.weight : 1) / out[edge.from]);
    return next;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      r / out_degree | 1 - sum(received)
      r / out_degree | sum(if(out_degree == 0, r, 0))
      weight * r / out_weight | 1 - sum(received)
      r * (weight + 0) / out_weight | 1 - sum(received)
      r * (weight / out_weight) | sum(old.r * (out_weight == 0) * sign(round))
      """)
  void pageRankIsTheSameHoweverItIsWritten(String send, String dangling) {
    double[] ranks = each(_ -> 1.0 / VERTICES);
    for (int round = 0; round < 5; round++) {
      ranks = pageRankStep(ranks, send.contains("weight"));
    }

    JobResult result =
        run(
            "--state r=1 / vertex_count",
            "--send " + send,
            "--update r=(0.15 + 0.85 * (" + dangling + ")) / vertex_count + 0.85 * received",
            "--rounds 5");

    assertThat(column(result, 1)).containsExactly(ranks, within(1e-15));
    assertThat(result.rounds()).isEqualTo(5);
  }

  @Test
  void untilStopsAfterTheFirstRoundInWhichItHolds() {
    double[] ranks = each(_ -> 1.0 / VERTICES);
    int rounds = 0;
    for (double change = 1; change >= 1e-6; rounds++) {
      double[] old = ranks;
      double[] next = pageRankStep(old, false);
      change = Arrays.stream(each(vertex -> Math.abs(next[vertex] - old[vertex]))).sum();
      ranks = next;
    }
    String[] options = {
      "--state r=1 / vertex_count",
      "--send r / out_degree",
      "--update r=(1 - 0.85 * sum(received)) / vertex_count + 0.85 * received",
      "--until sum(abs(r - old.r)) < 1e-6",
      "--rounds 100"
    };

    JobResult result = run(options);

    assertThat(column(result, 1)).containsExactly(ranks, within(1e-15));
    assertThat(result.rounds()).isEqualTo(rounds);
    assertThat(result.warning()).isEmpty();
    options[4] = "--rounds " + (rounds - 1);
    assertThat(run(options).warning().orElseThrow()).contains("did not converge");
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e-60, -3, 1e60})
  void sumsKeepTheirPrecisionAsValuesGrowOrShrink(double factor) {
    double[] expected = each(_ -> 1);
    for (int round = 0; round < 4; round++) {
      double[] next = new double[VERTICES];
      for (Edge edge : edges) {
        next[edge.to] += factor * expected[edge.from];
      }
      expected = next;
    }

    assertThat(
            column(
                run("--state x=1", "--send x * " + factor, "--update x=received", "--rounds 4"), 1))
        .containsExactly(expected, within(1e-13 * expected[0]));
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "x * weight"})
  void eachSumIsAsPreciseAsItsOwnMessagesWhateverOthersAreSent(String send) {
    double[] values = {1e300, -1e150, 3.3e17, 1, 0.1, -1e-30, 1e-300, 3 * Double.MIN_VALUE};
    StringBuilder links = new StringBuilder();
    StringBuilder state = new StringBuilder("--state x=0");
    List<String> expected = new ArrayList<>();
    for (int id = 0; id < values.length; id++) {
      links.append((id + " " + id + " 1.0\n").repeat(2));
      state.append(" + if(id == %d, %s, 0)".formatted(id, values[id]));
      expected.add(id + " " + 4 * values[id]);
    }
    tester.file("links", links.toString());

    assertThat(
            run(
                    "--columns 0,1,2",
                    state.toString(),
                    "--send " + send,
                    "--update x=received",
                    "--rounds 2")
                .lines())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void smallMessageOutlastsLargeOnesThatCancel() {
    tester.file("links", "1 0\n2 0\n3 0\n").crashRuns(0);
    assertThat(
            run(
                    "--state x=if(id == 1, 1e40, if(id == 2, 0.1, -1e40))",
                    "--send x",
                    "--update x=received",
                    "--rounds 1")
                .lines())
        .contains("0 0.1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"max", "min", "sum"})
  void weightIsDividedAsWritten(String merge) {
    tester.file("links", "1 2 49\n2 3 103\n3 1 1e-310\n").crashRuns(0);
    assertThat(
            run(
                    "--state x=0",
                    "--send weight / out_weight",
                    "--merge " + merge,
                    "--update x=received",
                    "--rounds 1")
                .lines())
        .containsExactlyInAnyOrder("1 1.0", "2 1.0", "3 1.0");
  }

  @Test
  void severalMessagesHaveTheirOwnMergesAndAllUpdatesSeeTheOldState() {
    double[] distance = each(vertex -> vertex == 7 || vertex == 9 ? 0 : Double.POSITIVE_INFINITY);
    double[] before = distance;
    for (int round = 0; round < 2; round++) {
      before = distance.clone();
      for (Edge edge : edges) {
        distance[edge.to] = Math.min(distance[edge.to], before[edge.from] + edge.weight);
      }
    }

    JobResult result =
        run(
            "--state d=if(id in (7, 9, 1000), 0, inf)",
            "--state before=d",
            "--state heard=0",
            "--state links=in_degree",
            "--send d=d + weight",
            "--send n=round",
            "--merge d=min",
            "--update d=min(d, received.d)",
            "--update before=d",
            "--update heard=heard + received.n + round",
            "--rounds 2");

    double[] links =
        each(vertex -> (double) edges.stream().filter(edge -> edge.to == vertex).count());
    assertThat(column(result, 1)).containsExactly(distance);
    assertThat(column(result, 2)).containsExactly(before);
    assertThat(column(result, 3)).containsExactly(each(vertex -> 3 * links[vertex] + 3));
    assertThat(column(result, 4)).containsExactly(links);
    assertThat(result.warning()).contains("no vertex has the id 1000");
  }

  @Test
  void withoutRoundsEachFormulaMayUseThoseBeforeItAndNestedTotals() {
    tester.file("links", "a b\na c\na d\nb c\n");

    assertThat(
            run(
                    "--ids text",
                    "--no-header",
                    "--state off=out_degree - mean(out_degree)",
                    "--state z=off ** 2 / sum(off ** 2) * 3",
                    "--state range=max(off) - min(off) + edge_count + (id == 'b')",
                    "--state odd=coalesce(sum(0 / off), sum(1 / off))")
                .lines())
        .containsExactlyInAnyOrder(
            "a 2.0 2.0 7.0 Infinity",
            "b 0.0 0.0 8.0 Infinity",
            "c -1.0 0.5 7.0 Infinity",
            "d -1.0 0.5 7.0 Infinity");
  }

  @Test
  void anIdMayHaveAll64Bits() {
    tester.file("links", "18446744073709551615 18446744073709551614\n").crashRuns(0);

    assertThat(run("--state x=id == 18446744073709551615").lines())
        .containsExactlyInAnyOrder("18446744073709551615 1.0", "18446744073709551614 0.0");
  }

  @Test
  void aFormulaMayBeTooLongForOneMethod() {
    tester.file("links", "1 2\n").crashRuns(0);
    String terms =
        IntStream.rangeClosed(1, 3000)
            .mapToObj(each -> "out_degree * " + each)
            .collect(joining(","));

    assertThat(run("--state x=max(" + terms + ")").lines())
        .containsExactlyInAnyOrder("1 3000.0", "2 0.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      --state r=1 / vertex_cuont | r = "1 / vertex_cuont", at character 5: only a kept graph has columns
      --state r=1 + received | at character 5: received has no value here
      --state r=2 * weight | at character 5: weight belongs to an edge
      --state r=id + 1 | at character 1: id can only be tested
      --state r=1 + length('a') | at character 5: a formula computes only with numbers
      --state r=java.lang.System.exit(1) | at character 1: there is no function
      --state r=1 if true else 0 | at character 3: write a choice as
      --state a=1; --state A=2 | differs only in case
      --state a=1; --merge min | needs a --send
      --state weight=1 | weight has a meaning
      --state r=1; --update s=r; --rounds 1 | the state has only r
      --state r=1; --update r=r | needs --rounds or --until
      --state r=1; --update r=r; --until 1 < r | at character 5: r differs among vertices
      --state r=1; --update r=r; --until sum(r) | expected a condition
      --state r=1; --update r=received; --send 1; --merge mean; --rounds 1 | expected sum, min or max
      --state r=1; --update r=0 * received; --send 1 / r; --rounds 3 | what round 2 sends adds up to Infinity
      """)
  void aMistakeIsNamed(String options, String message) {
    assertThatThrownBy(() -> run(options.split(";", -1))).hasMessageContaining(message);
  }
}
