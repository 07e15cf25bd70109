package tessera.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.jobs.bfs.BreadthFirstSearch;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** A job that succeeds has given the answer that was asked for, or says how it falls short. */
class AskedForTest {
  private final JobTester tester = new JobTester().crashRuns(0).workers(2);

  private JobResult rank(String options) {
    return tester.run(PageRank::new, ("--input " + options).split(" "));
  }

  private static double rankOf(JobResult result, String page) {
    return Double.parseDouble(Objects.requireNonNull(result.byKey().get(page)));
  }

  @Test
  void pageRankWarnsOnlyIfItMissesItsTolerance() {
    tester.file("links", "1 2\n2 1\n3 1\n");
    assertThat(rank("links --tolerance 1e-9").warning()).isEmpty();
    assertThat(rank("links --iterations 4").warning()).isEmpty();
    tester.crashRuns(2);
    assertThat(rank("links --tolerance 1e-9 --iterations 4").warning().orElseThrow())
        .startsWith("did not converge to --tolerance 1.0E-9 in 4 rounds");
  }

  @Test
  void theSpellingsOfAHostAreOneVertexAndOneSeed() {
    tester.file(
        "links",
        Stream.of(
                "shop.example",
                "shop.example.",
                "%73hop.example",
                "möbel.example",
                "xn--mbel-5qa.example")
            .map(host -> "http://s.example/ http://" + host + "/\n")
            .collect(Collectors.joining()));
    JobResult result = rank("links --by host --iterations 1 --damping 0.5");
    assertThat(result.byKey())
        .containsOnlyKeys("s.example", "shop.example", "xn--mbel-5qa.example");
    assertThat(rankOf(result, "shop.example"))
        .isCloseTo(0.5 / 3 + 1.0 / 9 + 0.5 / 3 * 0.6, within(1e-15));

    tester.file("seeds", "Möbel.example.\n");
    assertThat(rank("links --by host --seeds seeds").byKey())
        .containsEntry("xn--mbel-5qa.example", "1.0");
    assertThat(
            tester
                .run(
                    BreadthFirstSearch::new, "--input=links", "--by=host", "--source=möbel.example")
                .byKey())
        .containsEntry("xn--mbel-5qa.example", "0");
  }

  @ParameterizedTest
  @CsvSource({
    "numbers, seeds, ' '",
    "text, seeds, ' '",
    "text, seeds.tsv, '\t'",
    "numbers, seeds.csv, ','"
  })
  void seedsShareTheJumpInProportionToTheirWeights(String ids, String file, String separator) {
    tester.file("links", "1 9\n2 9\n3 9\n4 9\n").crashRuns(1);
    // The absent seed's weight counts for nothing, and the repeated one has its greatest.
    tester.file(file, "1 6\n2 0.5\n2 3\n3\n4 0\n77 1000\n".replace(" ", separator));
    JobResult result = rank("links --iterations 2 --damping 0.5 --ids " + ids + " --seeds " + file);
    assertThat(rankOf(result, "1")).isCloseTo(0.75 * 0.6, within(1e-15));
    assertThat(rankOf(result, "2")).isCloseTo(0.75 * 0.3, within(1e-15));
    assertThat(rankOf(result, "3")).isCloseTo(0.75 * 0.1, within(1e-15));
    assertThat(rankOf(result, "4")).isZero();
    assertThat(rankOf(result, "9")).isCloseTo(0.25, within(1e-15));
  }

  @Test
  void seedsThatCannotBeWeighedAreRefused() {
    tester
        .file("links", "1 9\n2 9\n")
        .file("negative", "1 -2\n")
        .file("zero", "1 0\n")
        .file("sets", "7 1 2\n");
    assertThatThrownBy(() -> rank("links --seeds negative")).hasMessageContaining("not negative");
    assertThatThrownBy(() -> rank("links --seeds zero")).hasMessageContaining("weight 0");
    assertThatThrownBy(() -> rank("links --seeds sets")).hasMessageContaining("\"id [weight]\"");
  }

  @Test
  void anIdThatTheOutputCannotHoldIsABadRecord() {
    tester
        .file("links.csv", "a,b\nb,\"c\nd\"\nb,e\tf\n")
        .file("latin", "a b\nb caf\u00e9\n".getBytes(ISO_8859_1));
    assertThatThrownBy(() -> rank("links.csv --ids text"))
        .hasMessageContainingAll("links.csv:2", "line break");
    assertThat(rank("links.csv --ids text --max-bad-records 2 --output-format tsv").byKey())
        .containsOnlyKeys("a", "b");
    assertThat(rank("links.csv --ids text --output-format parquet").rounds()).isEqualTo(30);
    assertThatThrownBy(() -> rank("latin --ids text --output-format parquet"))
        .hasMessageContainingAll("latin:2", "UTF-8");
    assertThat(rank("latin --ids text").lines()).hasSize(3);
  }
}
