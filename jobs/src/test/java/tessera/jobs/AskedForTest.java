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
    "a, ' ', --rows"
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
    assertThatThrownBy(() -> rank("links.csv --ids text"))
        .hasMessageContainingAll("links.csv:2", "line break");
    assertThat(rank("links.csv --ids text --max-bad-records 2 --output-format tsv").byKey())
        .containsOnlyKeys("a", "b");
    assertThat(rank("links.csv --ids text --output-format parquet").rounds()).isEqualTo(30);
    assertThatThrownBy(() -> rank("latin --ids text --output-format parquet"))
        .hasMessageContainingAll("latin:2", "UTF-8");
    assertThat(rank("latin --ids text").lines()).hasSize(3);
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
      delimiter = ' ',
      value = {
        "day=9/part day=10/part changes/day=*",
        "day=9/part day=10/part changes",
        "2026-12-31/a 2027-01-01/a changes/*/a",
        "year=2026/month=12/a year=2027/month=1/a changes",
        "links-20261231.tsv links-20270101.tsv changes/*.tsv",
        "2027-01-04-links.txt 2027-01-05-links.txt changes/*",
        "links_2027-01-04_full/a links_2027-01-05_full/a changes",
        "2027-01-04T02-00-00.txt 2027-01-04T14-00-00.txt changes/*",
        "links20270104.txt links20270105.txt changes/*",
        "2027-1-9.txt 2027-1-10.txt changes/*",
        "2027-01-04T02-part-0 2027-01-04T14-part-0 changes",
        "part-20270104-01 part-20270105-00 changes",
        "2026/12/31/part 2027/01/01/part changes",
        "2027/01/9.txt 2027/01/10.txt changes",
        "fetched_at=2027-01-04/a fetched_at=2027-01-05/a changes/*",
        "pt=20270104/a pt=20270105/a changes",
        "2027-01/04/a 2027-01/05/a changes/*",
        "2026/1231/a 2027/0101/a changes",
        "2027-01-04/09/a 2027-01-04/10/a changes",
        "segment=2/day=2027-01-04/a segment=1/day=2027-01-05/a changes",
        "hour=23/dt=2027-01-04/a hour=1/dt=2027-01-05/a changes",
        "day=31/month=1/year=2027/a day=1/month=2/year=2027/a changes",
        "crawl=1/day=7/a crawl=2/day=1/a changes",
        "2026-12/week=53/2026-12-31/a 2027-01/week=1/2027-01-04/a changes",
        "date=2026-12-31/week=53/a date=2027-01-04/week=1/a changes",
        "year=2027/week=53/dt=2027-01-01/a year=2027/week=1/dt=2027-01-04/a changes",
        "month=12/2026-12-31/a month=01/2027-01-04/a changes",
        "2026/month=12/a 2027/month=01/a changes",
        "year=2027/month=1/region=us-east-1/day=4/a year=2027/month=1/region=eu-west-1/day=5/a changes",
        "day=3/seen=2026-11-20/a day=4/seen=2026-03-01/a changes",
        "year=2027/month=1/pt=20270104/a year=2027/month=1/pt=20270105/a changes",
        "pt=20270104/hour=23/a pt=20270105/hour=1/a changes",
        "batch=1/pt=20270104/a batch=2/pt=20270105/a changes",
        "on=2027-01-04%2000%3A00%3A00.000000/a on=2027-01-05%2000%3A00%3A00.000000/a changes",
        "run_id=scheduled__2027-01-04T00:00:00+00:00/a run_id=scheduled__2027-01-05T00:00:00+00:00/a changes/*",
        "links-2027-01-04-1 links-2027-01-05-0 changes",
        "batch_1 batch_2 changes",
        "2027-01-04_09-30 2027-01-04_10-30 changes",
        "2027/01/day=9/a 2027/01/day=10/a changes",
        "site=2/day=1/a site=1/day=2/a changes",
        "night1 night2 changes/night?"
      })
  void theChangesOfALaterDayReplaceThoseOfAnEarlier(String earlier, String later, String path) {
    tester
        .file("links", "a hub\nb hub\n")
        .file("changes/" + earlier, "a old\nb kept\n")
        .file("changes/" + later, "a new\n");
    assertThat(rank("links --ids text --changes " + path).byKey())
        .containsOnlyKeys("a", "b", "kept", "new");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "part-0 part-1 changes/part-*",
        "nofollow=true/a nofollow=false/a changes/*/",
        "day=1/000000_0 day=1/000001_0 changes/*/*",
        "2027-01-04-part-0 2027-01-04-part-1 changes/*",
        "links-2027-01-04-00000 links-2027-01-04-00001 changes/*",
        "20270104-1111-4111-8111-11111111111a 20270105-1111-4111-8111-11111111111a changes/*",
        "2027/01/04/0 2027/01/04/1 changes",
        "0999 2027 changes/*",
        "links_20270104_01_of_02.txt links_20270104_02_of_02.txt changes",
        "part-20270104-00 part-20270104-01 changes",
        "part-2027-01-04-9 part-2027-01-04-10 changes",
        "part-00000-20270104T100001.txt part-00001-20270104T100003.txt changes",
        "links_20270104_0000_part_00 links_20270104_0001_part_00 changes",
        "day=2027-01-04/seen=2026-03-01/a day=2027-01-04/seen=2026-11-20/a changes",
        "2027-01-04/tld=de/seen=2026-03-01/a 2027-01-04/tld=de/seen=2026-11-20/a changes",
        "2027/01/04/seen=2026-03-01/a 2027/01/04/seen=2026-11-20/a changes",
        "seen=2026-03-01/day=2027-01-04/a seen=2026-11-20/day=2027-01-04/a changes",
        "year=2027/bucket=1/a year=2027/bucket=2/a changes",
        "y=2027/m=1/d=4/0 y=2027/m=1/d=4/1 changes",
        "2027-W01/0 2027-W01/1 changes",
        "part-00000-tid-5-2026-1-c000 part-00001-tid-5-2027-1-c000 changes",
        "a b changes"
      })
  void thePartsOfOneBatchOfChangesAddUp(String one, String other, String path) {
    tester
        .file("links", "a hub\n")
        .file("changes/" + one, "a one\n")
        .file("changes/" + other, "a other\n");
    assertThat(rank("links --ids text --changes " + path).byKey())
        .containsOnlyKeys("a", "one", "other");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "mon/a tue/a changes/*",
        "mon.tsv tue.tsv changes/*.tsv",
        "day=mon/a day=tue/a changes",
        "day=31-12-2026/a day=01-01-2027/a changes",
        "04-01-2027.txt 05-01-2027.txt changes",
        "links_04Jan2027 links_05Jan2027 changes",
        "2027-W01 2027-W02 changes/*",
        "links-1799020800 links-1799107200 changes/*",
        "2027-01-04_0000 2027-01-04_0001 changes",
        "batch=1/expires=2027-06-01/a batch=2/expires=2027-02-01/a changes",
        "batch=1/expires=2027-06-01/a batch=1/expires=2027-02-01/a changes",
        "y=2027/m=01/d=04/a y=2027/m=01/d=05/a changes/*/*/*",
        "crawl_id=CC-MAIN-2027-04/a crawl_id=CC-MAIN-2027-09/a changes",
        "2027/01/04-links.txt 2027/01/05-links.txt changes",
        "2027-W01/a 2027-W02/a changes",
        "links-2027-01-04-0.txt links-2027-01-04-1.txt changes",
        "links_20270104_00 links_20270104_01 changes",
        "day=2027-01-04/batch_0 day=2027-01-04/batch_1 changes",
        "year=2027/mon=01/day=31/a year=2027/mon=02/day=01/a changes",
        "yearmonth=202701/day=31/a yearmonth=202702/day=01/a changes",
        "2027/01/day=31/a 2027/02/day=01/a changes",
        "2027-W01/day=7/a 2027-W02/day=1/a changes",
        "day7-0.txt day8-0.txt changes",
        "2027-Jan-04.txt 2027-Jan-05.txt changes",
        "links-2027-W01-part0 links-2027-W02-part0 changes",
        "year=2027/doy=004/a year=2027/doy=005/a changes",
        "2027/Jan/day=31/a 2027/Feb/day=01/a changes",
        "mon=01/day=31/a mon=02/day=01/a changes",
        "links-270104.txt links-270105.txt changes",
        "day=1/a late changes"
      })
  void changesWhoseOrderIsNotClearAreRefused(String one, String other, String path) {
    tester
        .file("links", "a hub\n")
        .file("changes/" + one, "a one\n")
        .file("changes/" + other, "a other\n");
    assertThatThrownBy(() -> rank("links --ids text --changes " + path))
        .hasMessageContaining("its own --changes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a\001b\002c c~b\001a~c c\001\\N | --rows",
        "a\tb,c_c~b\ta~c_c | --rows --separator ,",
        "{\"url\":\"a\",\"to\":[\"b\",\"c c\"]}~{\"to\":[\"a\"],\"url\":\"b\"}~{\"url\":\"c c\"} | --columns url,to",
        "{\"url\":\"c c\",\"to\":null}~{\"url\":\"a\",\"to\":[{\"u\":\"b\"},{\"u\":\"x\",\"no\":true},{\"no\":false,\"u\":\"c\\u0020c\"}]}~{\"url\":\"b\",\"to\":[{\"u\":\"a\"}]} | --columns url,to.u --skip-if to.no"
      })
  void listsOfTargetsAreSplit(String text, String options) {
    tester.file("rows", text.replace('~', '\n')).file("plain.tsv", "a\tb\na\tc c\nb\ta\n");
    assertThat(rank("rows --ids text " + options).lines().toString().replace('_', ' '))
        .isEqualTo(rank("plain.tsv --ids text").lines().toString());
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
      assertThatThrownBy(() -> rank("links --csv --ids text " + option + " bare"))
          .hasMessageContainingAll("bare:1", "no space at either end")
          .hasMessageNotContaining("--max-bad-records");
    }
    assertThat(rank("links --csv --ids text --removed quoted --output-format tsv").byKey())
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
    assertThatThrownBy(() -> rank("commented --ids text"))
        .hasMessageContaining("looks like a header");
    assertThat(rank("commented --ids text --columns 0,1").lines()).hasSize(4);
  }

  @Test
  void anIdOfASavedGraphThatTheOutputCannotHoldIsFoundBeforeItIsLoaded() {
    tester.file("links.csv", "a,b\nb,\"c\td\"\n").file("changes", "b a\n");
    JobResult saved = tester.run(Import::new, "--input=links.csv", "--ids=text");
    saved.fileNames().forEach(name -> tester.file("graph/" + name, saved.file(name)));
    assertThatThrownBy(() -> rank("graph --output-format tsv"))
        .hasMessageContainingAll("/graph: expected ids without a tab", "c\td");
    assertThat(rank("graph").lines()).hasSize(3);
    assertThat(rank("graph --output-format tsv --changes changes").byKey())
        .containsOnlyKeys("a", "b");
    assertThatThrownBy(() -> rank("graph --ids numbers"))
        .hasMessageContaining("leave out --ids numbers");
  }
}
