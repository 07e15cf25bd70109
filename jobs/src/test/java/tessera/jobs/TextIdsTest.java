package tessera.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.jobs.components.Components;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.paths.Paths;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** Each job with text ids, against the same job on the same graph with numbers. */
@Tag("slow")
class TextIdsTest {
  private static final int VERTICES = 500;
  private static final long ALONE = VERTICES + 1;
  private static final long GONE = VERTICES + 2;

  @Test
  void ranksAreBitIdentical() {
    assertThat(withText(1500, PageRank::new, "--iterations=5"))
        .isEqualTo(withNumbers(1500, PageRank::new, "--iterations=5"));
  }

  @Test
  void earlierRanksAreMatchedByName() {
    String[] options = {"--iterations=2", "--start=ranks", "--undirected"};
    assertThat(withText(1500, PageRank::new, options))
        .isEqualTo(withNumbers(1500, PageRank::new, options));
  }

  @Test
  void distancesAreFromTheNamedSource() {
    assertThat(withText(1500, Paths::new, "--source=" + name(3)))
        .isEqualTo(withNumbers(1500, Paths::new, "--source=3"))
        .containsValue("Infinity");
  }

  @Test
  void aSourceThatIsNoVertexIsRefused() {
    assertThatThrownBy(() -> withText(10, Paths::new, "--source=https://nowhere/"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--source: https://nowhere/ is not");
  }

  @Test
  void aComponentsLabelIsAMemberAndTheSameOnAnyCluster() {
    Map<String, String> labels = withText(300, Components::new);
    Map<String, String> numeric = withNumbers(300, Components::new);
    assertThat(labels).containsOnlyKeys(numeric.keySet());
    labels.forEach(
        (vertex, label) -> assertThat(numeric.get(label)).isEqualTo(numeric.get(vertex)));
    assertThat(labels.values().stream().distinct().count())
        .isEqualTo(numeric.values().stream().distinct().count());
    JobTester larger = files(300, TextIdsTest::name).workers(7).partitions(11).crashRuns(0);
    assertThat(run(larger, Components::new, "--ids=text").byKey()).isEqualTo(labels);
  }

  @Test
  void idsAreComparedAndWrittenByteForByte() {
    List<String> ids =
        List.of(
            "1",
            "01",
            "\u00ff",
            "\u00fe",
            "a#b",
            "\0",
            "http://a.b",
            "http://a.b/",
            "HTTP://a.b",
            "https://a.b",
            "http://b.a",
            "x".repeat(16_384),
            "x".repeat(16_383));
    StringBuilder edges = new StringBuilder("# a comment\n");
    ids.forEach(id -> edges.append(id).append('\t').append(id).append("\r\n"));
    JobResult result =
        new JobTester()
            .file("edges", edges.toString().getBytes(ISO_8859_1))
            .partitions(1)
            .crashRuns(0)
            .run(Components::new, "--input=edges", "--ids=text");
    assertThat(new String(result.file("part-00000"), ISO_8859_1).split("\n"))
        .containsExactlyInAnyOrderElementsOf(ids.stream().map(id -> id + " " + id).toList());
  }

  @Test
  void aGeneratedGraphHasTheSameRanksWithUrlsInAnyOrder() {
    assertThat(ranksOf("&ids=urls&shuffle", "text")).isEqualTo(ranksOf("", "numbers"));
  }

  private static Map<String, String> ranksOf(String variant, String ids) {
    Map<String, String> byNumber = new HashMap<>();
    new JobTester()
        .crashRuns(0)
        .run(
            PageRank::new,
            "--input=generated:web?links=100K" + variant,
            "--ids=" + ids,
            "--iterations=3")
        .byKey()
        .forEach((id, rank) -> byNumber.put(id.replaceAll(".*-(\\d+)\\D*", "$1"), rank));
    return byNumber;
  }

  /** The tester repeats the run with crashes. */
  private static Map<String, String> withText(int edges, Supplier<Job> job, String... options) {
    List<String> all = new ArrayList<>(List.of(options));
    all.add("--ids=text");
    return run(files(edges, TextIdsTest::name), job, all.toArray(String[]::new)).byKey();
  }

  /** The result has names for its keys. */
  private static Map<String, String> withNumbers(int edges, Supplier<Job> job, String... options) {
    Map<String, String> byName = new HashMap<>();
    run(files(edges, Long::toString).crashRuns(0), job, options)
        .byKey()
        .forEach((id, value) -> byName.put(name(Long.parseLong(id)), value));
    return byName;
  }

  private static JobResult run(JobTester tester, Supplier<Job> job, String... options) {
    return tester.run(
        job,
        Stream.concat(Stream.of("--input=edges", "--vertices=vertices"), Stream.of(options))
            .toArray(String[]::new));
  }

  private static JobTester files(int edges, LongFunction<String> ids) {
    Random random = new Random(edges);
    JobTester tester = new JobTester();
    for (int file = 0; file < 5; file++) {
      StringBuilder text = new StringBuilder();
      for (int edge = 0; edge < edges / 5; edge++) {
        text.append(ids.apply(random.nextInt(VERTICES))).append(' ');
        text.append(ids.apply(random.nextInt(VERTICES))).append(' ');
        text.append(random.nextDouble()).append('\n');
      }
      tester.file("edges/part-" + file, text.toString());
    }
    StringBuilder ranks = new StringBuilder(ids.apply(GONE) + " 0.25\n");
    for (int vertex = 0; vertex < VERTICES; vertex += 2) {
      ranks.append(ids.apply(vertex)).append(' ').append(random.nextDouble() / 500).append('\n');
    }
    return tester
        .file("vertices", ids.apply(ALONE) + "\n" + ids.apply(3) + "\n")
        .file("ranks", ranks.toString());
  }

  private static String name(long vertex) {
    return switch ((int) (vertex % 4)) {
      case 0 -> "naïve-" + vertex;
      case 1 -> "http://site" + vertex % 7 + ".example.org:80/" + vertex;
      default -> "https://www.site" + vertex % 23 + ".com/page?id=" + vertex;
    };
  }
}
