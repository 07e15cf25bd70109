package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Output;
import tessera.api.Records;
import tessera.jobs.dedup.Dedup;
import tessera.jobs.kmeans.KMeans;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobTester;

/** Files are read as the tools that wrote them meant them, or refused. */
class ExportedFilesTest {
  private final JobTester tester = new JobTester().crashRuns(0).workers(2);

  private Map<String, String> rank(String options) {
    return tester
        .run(PageRank::new, ("--iterations 1 --ids text --input " + options).split(" "))
        .byKey();
  }

  private Map<String, String> rankWords(String options) {
    return rank(options + " --no-header");
  }

  private List<String> dedup(String options) {
    return tester.run(Dedup::new, ("--input " + options).split(" ")).lines();
  }

  private List<String> cluster(String options) {
    return tester.run(KMeans::new, ("--k 1 --input " + options).split(" ")).lines();
  }

  @ParameterizedTest
  @ValueSource(strings = {"links.tsv", "links.txt"})
  void quotesThatAWriterOfTsvAddedAreNoPartOfAnId(String name) {
    tester.file(name, "a\tb\n".repeat(70) + "'#c'\t'd#e'\r\na\t'''f''_g'\n".replace('\'', '"'));

    assertThat(rank(name + " --no-header")).containsOnlyKeys("a", "b", "#c", "d#e", "\"f\"_g");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'Heroes'", "'a'_#_'b'", "'#", "'", "'''", "'#''"})
  void otherQuotesStay(String spelling) {
    String id = spelling.replace('\'', '"');
    tester.file("links.tsv", "a\t" + id + "\n");

    assertThat(rank("links.tsv --no-header")).containsOnlyKeys("a", id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"links.tsv", "links.txt"})
  void emptyStringIsNoPage(String name) {
    tester.file(name, "a\tb\nb\t\"\"\r\n\"\"\tc\n");

    assertThatThrownBy(() -> rank(name + " --no-header"))
        .hasMessageContaining(":2: expected an id");
    assertThat(rank(name + " --no-header --max-bad-records 2")).containsOnlyKeys("a", "b");
  }

  @Test
  void emptyStringIsARowWithoutLinks() {
    tester.file("rows.tsv", "a\tb c\nb\t\"\"\r\nd\t\"\"").file("plain", "a b c\nb\nd\n");

    assertThat(rankWords("rows.tsv --rows")).isEqualTo(rankWords("plain --rows"));
  }

  @Test
  void emptyStringIsNoNull() {
    tester.file("links.tsv", "src\tdst\trel\na\tb\t\"\"\nc\td\t\ne\tf\tx\n");

    assertThat(rank("links.tsv --header --where rel=''")).containsOnlyKeys("a", "b");
  }

  /** Only its manifest says that a file is the output of a job. */
  @Test
  void filesThatAreOnlyNamedAsPartsAreUnquoted() {
    tester.file("part-00000.tsv", "a\t\"#1\"\n").file("part-00001", "a \"#1\"\n");

    assertThat(rankWords("part-00000.tsv")).containsOnlyKeys("a", "#1");
    assertThat(rankWords("part-00001")).containsOnlyKeys("a", "#1");
    assertThat(rankWords("part-00001 --rows")).containsOnlyKeys("a", "#1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--removed list", "--seeds list", "--vertices list", "--start start.tsv"})
  void quotedIdIsTheSameInEveryFile(String option) {
    tester.file("links", "a b\ns#x v\nb a\n").file("list", "a\ns#x\n");
    tester.file("start.tsv", "a\t0.1\ns#x\t0.9\n");
    Map<String, String> expected = rankWords("links " + option);
    tester.file("list", "a\n\"s#x\"\n").file("start.tsv", "a\t0.1\n\"s#x\"\t0.9\n");

    for (String separator : List.of("\t", " ")) {
      tester.file("links", "a b\n\"s#x\" v\nb a\n".replace(" ", separator));
      assertThat(rankWords("links " + option)).isEqualTo(expected);
      assertThat(rankWords("links --rows " + option)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --rows"})
  void backslashesOfSparkEscapeQuotes(String rows) {
    tester.file(
        "links.tsv",
        "a\tb\n'~'c~'_d'\t'e~'~~'\na\t'f~'\na\t'g~~h'\na\t'i~''j'\n"
            .replace('\'', '"')
            .replace('~', '\\'));

    assertThat(rank("links.tsv --no-header" + rows))
        .containsOnlyKeys("a", "b", "\"c\"_d", "e\"\\", "\"f\\\"", "\"g\\\\h\"", "i\\\"j");
  }

  @Test
  void quotesInRowsMayEncloseSeveralTargets() {
    tester.file("rows.tsv", "a\tb\n~#c~\t~d#e b~\r\nb\t~~~#f~~~\t~g~ ~h#~\n".replace('~', '"'));
    tester.file("plain", "a b\n#c d#e b\nb '''#f''' 'g' h#\n".replace('\'', '"'));

    assertThat(rankWords("rows.tsv --rows")).isEqualTo(rankWords("plain --rows --comment %"));
  }

  @Test
  void quotedTargetsMayBeLongerThanOneRead() {
    tester.file("rows.tsv", "a\t\"" + ("b".repeat(99) + " ").repeat(30_000) + "c#\"\nd\t\"e#\"");

    assertThat(rankWords("rows.tsv --rows")).containsOnlyKeys("a", "b".repeat(99), "c#", "d", "e#");
  }

  @Test
  void rowsMayHaveEveryFieldInQuotes() {
    tester.file("rows.tsv", "'a'\t'b c'\n'b'\t''\n".replace('\'', '"'));
    tester.file("bad.tsv", "'a'\t'b'\n''\t'c'\n".replace('\'', '"'));

    assertThat(rank("rows.tsv --rows --no-header")).containsOnlyKeys("a", "b", "c");
    assertThatThrownBy(() -> rank("bad.tsv --rows --no-header"))
        .hasMessageContaining("a page before");
  }

  @Test
  void commentThatIsAlsoARecordOfCsvNeedsAnOption() {
    tester.file("d.txt", "#id;text\n#made \"today\n1;one\n#1041;\"two\"\n# a;b\n");

    assertThatThrownBy(() -> dedup("d.txt --ids text"))
        .hasMessageContainingAll("#1041", "--comment");
    assertThat(dedup("d.txt --ids text --comment #")).containsExactly("1 1");
    assertThat(dedup("d.txt")).containsExactly("1 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {";", ",", "|"})
  void recordsThatAllStartWithTheCommentSignAreNotSkipped(String separator) {
    tester.file("d.txt", "# two texts\n#1;one\n#2;two\n".replace(";", separator));

    assertThatThrownBy(() -> dedup("d.txt --ids text")).hasMessageContainingAll("#1", "--comment");
    assertThat(dedup("d.txt --ids text --comment #")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"#made today\n", "# a,b\n", "#id;text\n", "#made by me, today\n"})
  void partMayHoldOnlyComments(String comments) {
    tester.file("in/a.txt", comments).file("in/b.txt", "1\tone\n");

    assertThat(dedup("in --ids text")).containsExactly("1 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"# made 2027-01-09", "#2027-01-09", "#as of 2027-01-09", "#made in 2027"})
  void commentMayStandAboveAKnownHeader(String comment) {
    tester.file("links", "1 2\n2 3\n").file("plain", "news 1 1\nsport 2 1\n");
    tester.file("moved", comment + "\nto from\n9 3\n");

    for (String sets : List.of("set id weight\nnews 1 1\nsport 2 1", "id,set\n1,news\n2,sport")) {
      tester.file("sets", comment + "\n" + sets);
      assertThat(rank("links --seeds sets")).isEqualTo(rank("links --seeds plain"));
      assertThat(tester.run(PageRank::new, "--input=links", "--seeds=sets").byKey()).hasSize(3);
    }
    assertThat(rank("links --redirects moved")).containsOnlyKeys("1", "2", "9");
  }

  @Test
  void dateInACommentIsNoWeightOfASeed() {
    tester.file("links", "a b\n").file("noted", "#made 2027-01-09\na\n").file("plain", "a\n");

    assertThat(rankWords("links --seeds noted")).isEqualTo(rankWords("links --seeds plain"));
  }

  @Test
  void partNamedAsNoJobNamesItIsUnquoted() {
    tester
        .file("links", "a s#x\n")
        .file("part-00000.txt", "a\n\"s#x\"\n")
        .file("plain", "a\ns#x\n");

    assertThat(rankWords("links --seeds part-00000.txt"))
        .isEqualTo(rankWords("links --seeds plain"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-00000.tsv", "part-00000"})
  void idsThatAllHaveQuotesLoseThemInFilesNamedLikeParts(String name) {
    tester
        .file(name, "\"a\"\t1\n\"b#x\"\t2\n")
        .file("links", "a b#x\n")
        .file("plain", "a 1\nb#x 2\n");

    assertThat(rank(name)).containsOnlyKeys("a", "b#x", "1", "2");
    assertThat(rankWords("links --seeds " + name)).isEqualTo(rankWords("links --seeds plain"));
    assertThat(readBeside(name)).containsExactlyInAnyOrder("a", "b#x");
  }

  @Test
  void edgesAndSeedsHaveTheSameCommentsWithAnySeparator() {
    tester
        .file("links", "http://a/;#b\n".repeat(9000) + "#b;c\n")
        .file("seeds", "# chosen today\n#id;weight\nhttp://a/;1\n#b;3\n");
    var result =
        tester.run(
            PageRank::new,
            "--iterations 0 --ids text --input links --separator ; --seeds seeds".split(" "));

    assertThat(result.byKey()).isEqualTo(Map.of("http://a/", "0.25", "#b", "0.75"));
    assertThat(result.notes()).anyMatch(note -> note.contains("that start with #"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "news 1 1\n#tag 2 1\n",
        "# sets\n#tag 2 1\nnews 1 1\n",
        "set,id\nnews,1\n#tag,2\n"
      })
  void commentThatIsAlsoASeedOfASetIsRefused(String sets) {
    tester.file("links", "1 2\n").file("sets", sets);

    assertThatThrownBy(() -> rank("links --seeds sets"))
        .hasMessageContainingAll("#tag", "may be a comment");
    assertThatThrownBy(() -> tester.run(PageRank::new, "--input", "links", "--seeds", "sets"))
        .hasMessageContainingAll("#tag", "may be a comment");
  }

  @Test
  void setsMayStartWithTheCommentSignWhereThatIsClear() {
    tester.file("links", "a #b\n").file("sets", "#tag #b 1\nnews a 1\n");
    tester.file("sets.csv", "#tag,#b,1\nnews,a,1\n").file("only", "#tag a 1\n");
    tester.file(
        "plain", "#set id weight\n#made by me\nfirst #b 1\n# old a 1\n#two more sets\nnews a 1\n");
    Map<String, String> expected = rankWords("links --seeds plain");

    assertThat(rankWords("links --seeds sets.csv")).isEqualTo(expected);
    assertThat(rankWords("links --seeds sets --comment %")).isEqualTo(expected);
    assertThatThrownBy(() -> rankWords("links --seeds only")).hasMessageContaining("seed");
  }

  @Test
  void commentAboveSingleSeedsIsNoSet() {
    tester.file("links", "a b\n").file("noted", "#seeds of 2027\na\n").file("plain", "a\n");

    assertThat(rankWords("links --seeds noted")).isEqualTo(rankWords("links --seeds plain"));
  }

  @Test
  void headerFileWithTheLongestNameWins() {
    tester.file("in/links_header.csv", ":START_ID,:END_ID\n").file("in/links_0.csv", "a,b\n");
    tester.file("in/links_back_header.csv", ":END_ID,:START_ID\n");
    tester.file("in/links_back_0.csv", "d,c\n").file("plain", "a b\nc d\n");

    assertThat(rank("in")).isEqualTo(rank("plain --no-header"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://", "about:blank", "//", "/"})
  void pageStandsInForAnUnusableBase(String base) {
    String body =
        """
        {"Envelope":{"WARC-Header-Metadata":{"WARC-Type":"response","WARC-Target-URI":"http://a.com/"},
        "Payload-Metadata":{"HTTP-Response-Metadata":{"HTML-Metadata":
        {"Head":{"Base":"%s"},"Links":[{"path":"A@/href","url":"/about"}]}}}}}"""
            .formatted(base);
    tester.file(
        "crawl.wat",
        "WARC/1.0\r\nWARC-Type: metadata\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n"
            .formatted(body.length(), body));

    assertThat(rank("crawl.wat --columns url,outlinks"))
        .containsOnlyKeys("http://a.com/", "http://a.com/about");
  }

  @Test
  void variationSelectorIsNoWord() {
    tester.file(
        "d.tsv",
        "1\t❤~\n2\t☀~\n3\tI love it\n4\tI love it ❤~\n5\tstep 1\n6\tstep 1~\n"
            .replace("~", Character.toString(0xfe0f)));

    assertThat(dedup("d.tsv")).containsExactly("1 1", "2 2", "3 3", "4 3", "5 5", "6 5");
  }

  @Test
  void documentsThatLeaveOutTheTextAreNoDuplicates() {
    tester.file(
        "d.jsonl",
        """
        {"id":1,"text":""}
        {"id":2,"body":"two"}
        {"id":3,"body":"three"}
        {"id":4,"text":null}
        """);

    assertThat(dedup("d.jsonl")).containsExactly("1 1", "2 2", "3 3", "4 1");
  }

  @Test
  void commentThatIsAlsoARecordNeedsAnOption() {
    tester.file("d.tsv", "1\tone\n#1041\ttwo\n");

    assertThatThrownBy(() -> dedup("d.tsv --ids text"))
        .hasMessageContainingAll("#1041", "--comment");
    assertThat(dedup("d.tsv --ids text --comment %"))
        .containsExactlyInAnyOrder("1 1", "#1041 #1041");
    assertThat(dedup("d.tsv --ids text --comment #")).containsExactly("1 1");
    assertThat(dedup("d.tsv")).containsExactly("1 1");
  }

  private List<String> readBeside(String options) {
    Job job =
        (tables, given) -> {
          var side =
              Records.declare(
                  tables,
                  "side",
                  Records.columns(
                      FileInput.of(given.location("--side")),
                      List.of("key", "value"),
                      row -> row.getString(0)));
          Output output = tables.output();
          var read =
              tables.kernel(
                  "read", own -> own.of(side).forEach(key -> own.of(output).add(key).endLine()));
          return controller -> controller.pass(read);
        };
    return tester.run(() -> job, ("--side " + options).split(" ")).lines();
  }

  @Test
  void commentOptionSettlesAnInputThatTakesNoOptions() {
    tester.file("side.tsv", "#Country\tCode\nFrance\tfr\n").file("side.csv", "#1,a\n");

    assertThatThrownBy(() -> readBeside("side.tsv")).hasMessageContaining("--comment '#'");
    assertThat(readBeside("side.tsv --comment #")).containsExactly("France");
    assertThat(readBeside("side.csv --comment #")).containsExactly("#1");
    assertThatThrownBy(() -> readBeside("side.tsv --comment %"))
        .hasMessageContaining("unknown option --comment");
  }

  @Test
  void ordinaryCommentsNeedNoOption() {
    tester.file("d.tsv", "#id\ttext\n# a\tb\n##a\tb\n#made today\n1\tone\n#\n");

    assertThat(dedup("d.tsv --ids text")).containsExactly("1 1");
  }

  @Test
  void numbersThatPandasGivesColumnsAreNoVector() {
    tester.file("points.csv", "0,1,2\n0.5,2.5,1e-05\n").file("grid.csv", "0,1\n1,0\n");

    assertThatThrownBy(() -> cluster("points.csv")).hasMessageContainingAll("--header", "2.0");
    assertThat(cluster("points.csv --header")).hasSize(1);
    assertThatThrownBy(() -> cluster("grid.csv")).hasMessageContaining("--no-header");
    assertThat(cluster("grid.csv --no-header")).hasSize(2);
    assertThat(cluster("grid.csv --header")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0,1,2~0.5,2.5,1.0~1.5,2.5,1.0 --columns 0..2",
        "0,1,2~7,2.5,1.0~9,2.5,1.0 --columns 0,1..2",
        ",0,1~0,3,4~1,5,6 --columns 1..2",
        "0,1,label~0.5,2.5,a~1.5,2.5,b --columns 0..1",
        "id,0,1~a,0.5,2.5~b,1.5,2.5 --ids text",
        "0,1,2~120,7,31~4,200,18 --csv",
        "1,2,3~0.5,2.5,1.0~1.5,2.5,1.0 --csv",
        "2,3,4,5~0.5,2.5,1.0,7~1.5,2.5,1.0,8 --csv",
        "0,1,3~0.5,2.5,1.0~1.5,2.5,1.0 --csv",
        ",1,2~0,0.5,2.5~1,1.5,2.5 --columns 0,1..2",
        "1,2,3,4,5,6~0,0,255,17,0,0~0,9,200,0,0,0 --csv"
      })
  void numberedHeaderIsRefusedWhateverColumnsAreChosen(String example) {
    String[] parts = example.split(" ", 2);
    tester.file("points.csv", parts[0].replace('~', '\n'));

    assertThatThrownBy(() -> cluster("points.csv " + parts[1]))
        .hasMessageContaining("counts the columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0,1.0,2~0.5,2.5,1.0~1.5,2.5,1.0 --columns 0..2",
        "1,1~2,2~8,8 --csv",
        "1,2.0,3~0.5,2.5,1.0~1.5,2.5,1.0 --csv",
        "7,0,1~8,0.5,2.5~9,1.5,2.5 --columns 0,1..2"
      })
  void ordinaryFirstVectorIsRead(String example) {
    String[] parts = example.split(" ", 2);
    tester.file("points.csv", parts[0].replace('~', '\n'));

    assertThat(cluster("points.csv " + parts[1])).hasSize(3);
  }

  /** The same bytes are a frame of pandas that has lost some columns. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0,1~1,0~1,1 --csv",
        "0,1~100,100~1,0 --columns 0..1",
        "1,2~1.5,1.8~5,8 --csv",
        "1,2~10,11~12,13 --csv",
        "1,2,3~4,5,6~7,8,9 --csv",
        "1,2,3,4,5~6,7,8,9,10~11,12,13,14,15 --csv",
        "3,7~0.5,2.5~1.5,2.5 --csv",
        "a,0,1~b,1,0~c,20,20 --ids text"
      })
  void firstVectorOfAscendingWholeNumbersNeedsAnOption(String example) {
    String[] parts = example.split(" ", 2);
    tester.file("points.csv", parts[0].replace('~', '\n'));
    String options = "points.csv " + parts[1];

    assertThatThrownBy(() -> cluster(options)).hasMessageContainingAll("--header", "--no-header");
    assertThat(cluster(options + " --no-header")).hasSize(3);
    assertThat(cluster(options + " --header")).hasSize(2);
  }

  @Test
  void partitionOfTextMayHaveValuesThatLookLikeOtherTypes() {
    List<String> codes = List.of("true", "7", "x");
    for (String code : codes) {
      tester.file("in/code=" + code + "/0.jsonl", "{\"src\":\"a\",\"dst\":\"" + code + "\"}\n");
    }

    for (String code : codes) {
      assertThat(rank("in --where code='" + code + "'")).containsOnlyKeys("a", code);
    }
  }

  @Test
  void stagingDirectoryGivesAFrameNoColumn() {
    String frame = "weight=5/tessera-frame-" + "0a".repeat(16) + ".jsonl";
    tester.file(frame, "{\"src\":\"a\",\"dst\":\"b\"}\n");

    assertThatThrownBy(() -> rank(frame + " --where weight=5"))
        .hasMessageContaining("no file of the input has the column");
  }
}
