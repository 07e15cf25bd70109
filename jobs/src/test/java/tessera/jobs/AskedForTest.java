package tessera.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Row;
import tessera.graph.saved.Import;
import tessera.jobs.bfs.BreadthFirstSearch;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.paths.Paths;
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
        .file("wide", "7 1 2 3\n");
    assertThatThrownBy(() -> rank("links --seeds negative")).hasMessageContaining("not negative");
    assertThatThrownBy(() -> rank("links --seeds zero")).hasMessageContaining("weight 0");
    assertThatThrownBy(() -> rank("links --seeds wide")).hasMessageContaining("\"id [weight]\"");
  }

  @ParameterizedTest
  @CsvSource({
    "a, ' ', --header-line=after-comments",
    "a.tsv, '\t', --header",
    "a.csv, ',', --header",
    "a, ' ', --rows --no-header"
  })
  void oneOddIdAmongManyIsFoundByEveryReader(String name, String gap, String option) {
    String plain = "u v\r\n".repeat(1500);
    tester.file(
        name,
        (plain + "a 0123456789\rb\n" + plain + "caf\u00e9 b\n" + plain)
            .replace(" ", gap)
            .getBytes(ISO_8859_1));
    assertThatThrownBy(() -> rank(name + " --ids text " + option))
        .hasMessageContainingAll(":1501:", "line break");
    assertThatThrownBy(() -> rank(name + " --ids text --output-format parquet " + option))
        .hasMessageContainingAll(":3002:", "UTF-8");
  }

  @Test
  void anIdThatTheOutputCannotHoldIsABadRecord() {
    tester
        .file("links.csv", "a,b\nb,\"c\nd\"\nb,e\tf\n")
        .file("latin", "a b\nb caf\u00e9\n".getBytes(ISO_8859_1));
    assertThatThrownBy(() -> rank("links.csv --no-header --ids text"))
        .hasMessageContainingAll("links.csv:2", "line break");
    assertThat(
            rank("links.csv --no-header --ids text --max-bad-records 2 --output-format tsv")
                .byKey())
        .containsOnlyKeys("a", "b");
    assertThat(rank("links.csv --no-header --ids text --output-format parquet").rounds())
        .isEqualTo(30);
    assertThatThrownBy(() -> rank("latin --ids text --no-header --output-format parquet"))
        .hasMessageContainingAll("latin:2", "UTF-8");
    assertThat(rank("latin --ids text --no-header").lines()).hasSize(3);
  }

  @Test
  void matrixMarketGivesItsVerticesAndMirrorImages() {
    tester.file(
        "a.mtx",
        "%%MatrixMarket matrix coordinate real symmetric\n% a path\n\n5 5 3\n2 1 0.5\n3 1 2\n3 3 7\n");
    assertThat(tester.run(Paths::new, "--input=a.mtx", "--source=2").lines())
        .containsExactly("1 0.5", "2 0.0", "3 2.5", "4 Infinity", "5 Infinity");
    tester.file("plain", "2 1 0.5\n1 2 0.5\n3 1 2\n1 3 2\n3 3 7\n").file("lone", "4\n5\n");
    assertThat(rank("a.mtx --weighted").lines())
        .isEqualTo(rank("plain --vertices lone --weighted").lines());
  }

  @ParameterizedTest
  @CsvSource({
    "coordinate pattern general~2 3 1~1 3, a square matrix",
    "coordinate pattern general~2 2 2~1 2, 1 entries fewer",
    "coordinate pattern general~2 2 1~0 1, from 1 to 2",
    "coordinate real skew-symmetric~2 2 1~2 1 1, general or symmetric",
    "array real general~1 1~1, a coordinate matrix"
  })
  void aMatrixThatIsNoWholeGraphIsRefusedWhateverMayBeSkipped(String text, String cause) {
    tester.file("a.mtx", "%%MatrixMarket matrix " + text.replace('~', '\n'));
    assertThatThrownBy(() -> rank("a.mtx --max-bad-records 9"))
        .hasMessageContainingAll("Matrix Market", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a\001b\002c c~b\001a~c c\001\\N | --no-header --rows",
        "a\tb,c_c~b\ta~c_c | --no-header --rows --separator ,",
        "{\"url\":\"a\",\"to\":[\"b\",\"c c\"]}~{\"to\":[\"a\"],\"url\":\"b\"}~{\"url\":\"c c\"} | --columns url,to",
        "{\"url\":\"c c\",\"to\":null}~{\"url\":\"a\",\"to\":[{\"u\":\"b\"},{\"u\":\"x\",\"no\":true},{\"no\":false,\"u\":\"c\\u0020c\"}]}~{\"url\":\"b\",\"to\":[{\"u\":\"a\"}]} | --columns url,to.u --skip-if to.no"
      })
  void listsOfTargetsAreSplit(String text, String options) {
    tester.file("rows", text.replace('~', '\n')).file("plain.tsv", "a\tb\na\tc c\nb\ta\n");
    assertThat(rank("rows --ids text " + options).byKey().toString().replace('_', ' '))
        .isEqualTo(rank("plain.tsv --no-header --ids text").byKey().toString());
  }

  @Test
  void listsThatWouldNotBeSplitAreRefused() {
    tester
        .file("commas", "a,b,c\nb,a\n")
        .file("colons", "a:b:c\nb:a\n")
        .file("urls.tsv", "http://a/\thttp://b/|http://c/\n");
    assertThatThrownBy(() -> rank("commas --ids text --rows"))
        .hasMessageContaining("--separator ','");
    assertThatThrownBy(() -> rank("colons --ids text --rows"))
        .hasMessageContaining("no line has a target");
    assertThatThrownBy(() -> rank("urls.tsv --ids text")).hasMessageContaining("lists of URLs");
  }

  @Test
  void aSpaceInAListOfIdsNeverNamesAnotherPageUnnoticed() {
    tester.file("links", "a,b\n\"c \",b\nc,b\n").file("bare", "c \n").file("quoted", "\"c \"\n");
    for (String option : List.of("--removed", "--seeds")) {
      assertThatThrownBy(() -> rank("links --csv --no-header --ids text " + option + " bare"))
          .hasMessageContainingAll("bare:1", "no space at either end")
          .hasMessageNotContaining("--max-bad-records");
    }
    assertThat(
            rank("links --csv --no-header --ids text --removed quoted --output-format tsv").byKey())
        .containsOnlyKeys("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4, 9})
  void aPartOfParquetThatWasCutShortIsRefusedWithoutItsSuffix(int bytes) throws IOException {
    byte[] part = InputFormatsTest.parquet(Row.Type.INT64, 1, 2);
    tester.file("links/000000_0", part).file("links/DONE", "");
    assertThat(rank("links --columns 0,1").lines()).hasSize(2);
    tester.file("links/000001_0", Arrays.copyOf(part, bytes));
    assertThatThrownBy(() -> rank("links --columns 0,1 --max-bad-records 9"))
        .hasMessageContainingAll("000001_0", "damaged Parquet");
  }

  @Test
  void aHeaderBelowATitleOrACommentIsNoEdge() {
    tester
        .file("titled.tsv", "My links\nsource\ttarget\na\tb\n")
        .file("commented", "# links\nfrom to\na b\n");
    assertThatThrownBy(() -> rank("titled.tsv --ids text --header"))
        .hasMessageContaining("looks like a header");
    assertThatThrownBy(() -> rank("commented --ids text")).hasMessageContaining("--no-header");
    assertThat(rank("commented --ids text --no-header").lines()).hasSize(4);
  }

  @Test
  void anIdOfASavedGraphThatTheOutputCannotHoldIsFoundBeforeItIsLoaded() {
    tester.file("links.csv", "a,b\nb,\"c\td\"\n").file("changes", "b a\n");
    JobResult saved = tester.run(Import::new, "--input=links.csv", "--no-header", "--ids=text");
    saved.fileNames().forEach(name -> tester.file("graph/" + name, saved.file(name)));
    assertThatThrownBy(() -> rank("graph --output-format tsv"))
        .hasMessageContainingAll("/graph: expected ids without a tab", "c\td");
    assertThat(rank("graph").lines()).hasSize(3);
    assertThat(rank("graph --output-format tsv --changes changes --no-header").byKey())
        .containsOnlyKeys("a", "b");
    assertThatThrownBy(() -> rank("graph --ids numbers"))
        .hasMessageContaining("leave out --ids numbers");
  }
}
