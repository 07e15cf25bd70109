package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Row;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.paths.Paths;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** Seeds and earlier ranks name the pages that they spell, and no others. */
class ListsOfIdsTest {
  private static final String LARGEST = "18446744073709551615";

  private final JobTester tester = new JobTester().crashRuns(0).workers(2);

  private JobResult rank(String options) {
    return tester.run(PageRank::new, ("--iterations 1 --input " + options).split(" "));
  }

  @Test
  void anUnsignedIdIsNotTheNegativePageWithItsBits() throws IOException {
    tester.file("links", InputFormatsTest.parquet(Row.Type.INT64, -1, 3));
    tester.file("both", LARGEST + "\n3\n").file("three", "3\n").file("ranks", LARGEST + " 0.9\n");
    tester.file("unsigned", LARGEST + " 4\n").published("table", PageRank::new, "--input=unsigned");
    String links = "links --columns 0,1";

    JobResult seeded = rank(links + " --seeds both");
    assertThat(seeded.lines()).isEqualTo(rank(links + " --seeds three").lines());
    assertThat(seeded.notes()).anyMatch(note -> note.startsWith("1 of 2 seeds are not"));
    assertThat(rank(links + " --start ranks").notes()).anyMatch(note -> note.contains("2 of 2"));
    assertThat(rank(links + " --start-table table").notes())
        .anyMatch(note -> note.contains("2 of 2"));
    assertThatThrownBy(
            () -> tester.run(Paths::new, "--input=links", "--columns=0,1", "--source=" + LARGEST))
        .hasMessageContaining("is not a page");
  }

  @Test
  void aNegativeIdIsNotTheUnsignedPageWithItsBits() throws IOException {
    tester.file("links", LARGEST + " 3\n").file("both", "-1\n" + LARGEST + "\n");
    tester.file("text", "-1\n").file("typed", InputFormatsTest.parquet(Row.Type.INT64, -1, 3));
    assertThat(rank("links --seeds both").notes())
        .anyMatch(note -> note.startsWith("1 of 2 seeds are not"));
    assertThatThrownBy(() -> rank("links --seeds text")).hasMessageContaining("none of its 1");
    assertThatThrownBy(() -> rank("links --seeds typed")).hasMessageContaining("none of its 1");
  }

  @Test
  void earlierRanksMayBePaddedAsTheEdgesAre() {
    tester.file("links.tsv", "a \tb\n").file("ranks.tsv", "a \t0.9\n b\t0.1\n");
    assertThat(rank("links.tsv --no-header --ids text --start ranks.tsv").notes())
        .anyMatch(note -> note.contains("0 of 2 pages are new"));
  }

  @ParameterizedTest
  @CsvSource({".csv, --csv-escape backslash", "'', --csv"})
  void removedPagesAndSeedsAreReadAsCsvAsTheEdgesAre(String suffix, String option) {
    String page = "\"a,\\\\z\"";
    tester.file("links" + suffix, page + ",b\nc,b\n").file("list" + suffix, page + "\n");
    String links = "links" + suffix + " --no-header --ids text " + option;
    assertThat(rank(links + " --removed list" + suffix).byKey()).containsOnlyKeys("b", "c");
    assertThat(rank(links + " --seeds list" + suffix).byKey()).containsEntry("c", "0.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --ids text", " --distinct"})
  void removedIdsThatMatchNoSourceAreCounted(String option) {
    tester.file("links", "1 2\n2 3\n5 1\n").file("some", "2\n2\n4\n4\n9\n").file("all", "2\n2\n");
    assertThat(rank("links --removed all" + option).notes())
        .noneMatch(note -> note.contains("--removed"));
    assertThat(rank("links --removed some" + option).notes())
        .anyMatch(note -> note.startsWith("2 ids in --removed"));
  }

  @Test
  void removedIdsThatMatchNoSourceAreCountedBeforeGrouping() {
    tester.file("links", "http://a/ http://b/\n").file("gone", "http://a/x\n");
    assertThat(rank("links --by host --removed gone").notes())
        .anyMatch(note -> note.startsWith("1 ids in --removed"));
  }

  @Test
  void aListOfNumbersStaysTextAndIsNotToldToAddAHeader() {
    tester
        .file("links", "src,dst\n1,2\n3,2\n")
        .file("gone", "# gone\n1\n")
        .file("named", "id\n1\n")
        .file("titled", "Gone\n1\n");
    assertThat(rank("links --csv --header --removed gone").byKey()).containsOnlyKeys("2", "3");
    assertThat(rank("links --csv --header --removed named").byKey()).containsOnlyKeys("2", "3");
    assertThatThrownBy(() -> rank("links --csv --header --removed titled"))
        .hasMessageContaining("titled:1")
        .hasMessageNotContaining("--header");
  }

  @Test
  void aSeedOrAnEarlierRankMayLookLikeAComment() {
    tester.file("links", "a #top\n").file("seeds", "# the seeds\n#top\n");
    tester.file("ranks", "#id rank\n#top 0.9\na 0.1\n");
    assertThat(rank("links --ids text --no-header --seeds seeds").byKey())
        .containsEntry("a", "0.0");
    assertThat(rank("links --ids text --no-header --start ranks").notes())
        .anyMatch(note -> note.contains("0 of 2 pages are new"));
  }

  @ParameterizedTest
  @CsvSource({
    "a b~#top a, odd",
    "a b~#top a, odd --rows",
    "#src dst~#top a~a b, odd",
    "a b~#top a, links --changes odd"
  })
  void aCommentAmongTheFirstLinksThatCouldBeOneNeedsAnOption(String text, String input) {
    tester.file("links", "a b\n").file("odd", text.replace('~', '\n'));

    assertThatThrownBy(() -> rank(input + " --ids text --no-header"))
        .hasMessageContainingAll("#top", "--comment");
    assertThat(rank(input + " --ids text --no-header --comment %").byKey())
        .containsKeys("a", "b", "#top");
    assertThat(rank(input + " --ids text --no-header --comment #").byKey())
        .containsOnlyKeys("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"odd", "odd --rows", "links --changes odd", "links --vertices listed"})
  void aCommentDeepInACrawlThatCouldBeAPageGetsANote(String input) {
    tester
        .file("links", "# from to\nhttp://a/ b\n")
        .file("odd", "http://a/ b\n".repeat(9000) + "#top a\n")
        .file("listed", "#top\n");
    JobResult result = rank(input + " --ids text");
    assertThat(result.byKey()).containsOnlyKeys(List.of("http://a/", "b"));
    assertThat(result.notes()).anyMatch(note -> note.contains("as comments"));
    assertThat(rank("links --ids text").notes()).noneMatch(note -> note.contains("as comments"));
  }
}
