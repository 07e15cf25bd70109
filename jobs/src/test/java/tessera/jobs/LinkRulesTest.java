package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Row;
import tessera.graph.saved.Import;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** The rules for links, against runs on input that was cleaned beforehand. */
class LinkRulesTest {
  private final JobTester tester = new JobTester().crashRuns(0).workers(3);

  private record Link(int from, int to, int weight, int status, int day) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allRulesTogetherGiveTheCleanGraphThroughCrashes(boolean urls) {
    Random random = new Random(52);
    Function<Integer, String> name =
        id -> urls ? "https://h" + id % 7 + ".com/p" + id : id.toString();
    Function<Integer, String> dirty =
        id ->
            urls && random.nextBoolean()
                ? "HTTPS://H" + id % 7 + ".com:443/x/../%70" + id + "#top"
                : name.apply(id);
    List<Link> log =
        Stream.generate(
                () ->
                    new Link(
                        random.nextInt(60),
                        random.nextInt(90),
                        1 + random.nextInt(5),
                        random.nextInt(4) == 0 ? 404 : 200,
                        8 + random.nextInt(3)))
            .limit(3000)
            .toList();
    for (int part = 0; part < 6; part++) {
      tester.file(
          "log/" + part + ".csv",
          "src,dst,weight,status,day\n"
              + log.subList(500 * part, 500 * part + 500).stream()
                  .map(
                      link ->
                          "%s,%s,%d,%d,%d\n"
                              .formatted(
                                  dirty.apply(link.from),
                                  dirty.apply(link.to),
                                  link.weight,
                                  link.status,
                                  link.day))
                  .collect(Collectors.joining()));
    }
    // A chain from 1 to 3, and a loop.
    tester.file(
        "moved",
        Stream.of(List.of(1, 2), List.of(2, 3), List.of(4, 5), List.of(5, 4))
            .map(pair -> dirty.apply(pair.get(0)) + " " + dirty.apply(pair.get(1)) + "\n")
            .collect(Collectors.joining()));
    List<Link> fetched = log.stream().filter(link -> link.status == 200).toList();
    Map<Integer, Integer> lastDay =
        fetched.stream().collect(Collectors.toMap(Link::from, Link::day, Math::max));
    List<Link> latest =
        fetched.stream().filter(link -> link.day == lastDay.getOrDefault(link.from, 0)).toList();
    Map<List<Integer>, Integer> clean =
        latest.stream()
            .collect(
                Collectors.toMap(
                    link ->
                        Stream.of(link.to, link.from)
                            .map(id -> id == 1 || id == 2 ? 3 : id)
                            .toList(),
                    Link::weight,
                    Math::max));
    StringBuilder text = new StringBuilder();
    clean.forEach(
        (ends, weight) ->
            text.append(
                "%s %s %s\n"
                    .formatted(
                        name.apply(ends.get(0)),
                        name.apply(ends.get(1)),
                        weight * (urls && ends.get(0) % 7 == ends.get(1) % 7 ? 0.25 : 1))));
    String ids = urls ? "--ids=text" : "--ids=numbers";
    tester.file("clean", text.toString());
    JobResult expected = rank("--input=clean --weighted " + ids);

    tester.crashRuns(12);
    JobResult found =
        rank(
            "--input=log --header --weighted --where=status=200 --latest-by=day --redirects=moved --distinct --reverse "
                + ids
                + (urls ? " --normalize --internal-weight=0.25" : ""));

    assertSame(found, expected);
    assertThat(found.notes())
        .contains(
            "--where removed %,d links".formatted(log.size() - fetched.size()),
            "--latest-by removed %,d links".formatted(fetched.size() - latest.size()),
            "--distinct removed %,d links".formatted(latest.size() - clean.size()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      2027-01-05T10:00:00+0200 | 2027-01-05T09:00:00-0130
      2027-01-05 10:00:00.5 +0200 | 2027-01-05 09:00:00+00
      Wed, 06 Jan 2027 10:00:00 GMT | Mon, 11 Jan 2027 10:00:00 GMT
      2027/1/9 9:00 | 2027/1/10 8:00
      2027-01-04-10 | 2027-01-04-21
      2027-01-04-100000 | 2027-01-04-210000
      2027-01-04-10:00:00 | 2027-01-04 11:00:00
      5000 | 1e5
      """)
  void timesCompareAsTimesHoweverTheyAreWritten(String earlier, String later) {
    tester
        .file("log.csv", "src,dst,at\n1,2,\"%s\"\n1,3,\"%s\"\n".formatted(earlier, later))
        .file("clean", "1 3\n");

    assertSame(
        rank("--input=log.csv --header --columns=src,dst --latest-by=at"), rank("--input=clean"));
  }

  @ParameterizedTest
  @CsvSource({
    "12/31/2026, 01/02/2027",
    "Jan 5 2027, Feb 5 2027",
    "2027-10-31 02:30:00 CEST, 2027-10-31 02:10:00 CET",
    "2027-10-31 01:30:00 BST, 2027-10-31 01:10:00 GMT",
    "2027-01-04 11:00 AM, 2027-01-04 01:00 PM",
    "2027-11-07 01:30 PDT, 2027-11-07 01:10 PST"
  })
  void timesWhoseOrderIsUnclearAreRefused(String earlier, String later) {
    assertThatThrownBy(() -> timesCompareAsTimesHoweverTheyAreWritten(earlier, later))
        .hasMessageContaining("is not ISO 8601");
  }

  @ParameterizedTest
  @CsvSource({
    "9e10, 9f00, CAST(at AS VARCHAR)",
    "0099, 00a0, CAST(at AS VARCHAR)",
    "2027-01-04T10:00:00Z-b1, 2027-01-05T10:00:00Z-a2, CAST(at AS VARCHAR)",
    "2027-01-04 10:00:00 PST, 2027-07-04 10:00:00 PDT, CAST(at AS VARCHAR)",
    "never, 2027-01-04, TRY_CAST(at AS TIMESTAMP)",
    "inf, 2027-01-04, TRY_CAST(at AS TIMESTAMP)",
    "n/a, -5, TRY_CAST(at AS DECIMAL)"
  })
  void columnOfMixedKindsNeedsACast(String earlier, String later, String cast) {
    assertThatThrownBy(() -> timesCompareAsTimesHoweverTheyAreWritten(earlier, later))
        .hasMessageContaining("--latest-by '" + cast + "'");

    assertSame(
        tester.run(
            PageRank::new,
            "--input=log.csv",
            "--header",
            "--columns=src,dst",
            "--latest-by=" + cast),
        tester.run(PageRank::new, "--input=clean"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"to-url,from-url~new,old", "target.url,source.url~new,old", ",from,to~0,old,new"})
  void headerOfRedirectsIsUnderstoodAsThatOfLinksIs(String table) {
    tester.file("links", "a/ old\n").file("moved.csv", table.replace('~', '\n'));

    assertThat(rank("--input=links --ids=text --redirects=moved.csv").byKey())
        .containsOnlyKeys("a/", "new");
  }

  @Test
  void headerOfRedirectsThatSuggestsAnotherOrderIsRefused() {
    assertThatThrownBy(
            () -> headerOfRedirectsIsUnderstoodAsThatOfLinksIs("went_to,went_from~new,old"))
        .hasMessageContaining("went_to");
  }

  @Test
  void headerOfVerticesMayHaveAHyphen() {
    tester.file("links", "src dst\na b\n").file("pages", "page-url\nc\n");

    assertThat(rank("--input=links --header --ids=text --vertices=pages").byKey())
        .containsOnlyKeys("a", "b", "c");
  }

  @Test
  void wholeFloatsAreIdsInSetsOfSeeds() {
    tester
        .file("links", "1 2\n2 12345678\n")
        .file("floats.csv", "news,1,1\nnews,2.0,1\nnews,1.2345678E7,2\nnews,1.5,9\n")
        .file("whole.csv", "news,1,1\nnews,2,1\nnews,12345678,2\n");

    assertSame(rank("--input=links --seeds=floats.csv"), rank("--input=links --seeds=whole.csv"));
  }

  @Test
  void internalWeightDoesNotJudgeAColumnThatItIgnores() {
    tester.file("links", "http://a/ http://b/ -1\n");

    assertThat(rank("--input=links --internal-weight=0.5").byKey()).hasSize(2);
  }

  @Test
  void aLatestRecordMayLeaveOutItsWeight() {
    tester.file("log", "src dst day weight\n1 2 5 3\n1 3 6\n").file("clean", "1 3\n");

    assertSame(rank("--input=log --header --weighted --latest-by=day"), rank("--input=clean"));
  }

  @Test
  void aLatestFetchWithoutLinksReplacesEarlierOnes() {
    tester
        .file(
            "log.jsonl",
            """
        {"url":"http://a.com","at":"2027-01-02T01:00:00+05:00","links":[{"to":"http://old.com/"}]}
        {"url":"http://A.com/","at":"2027-01-01T23:00:00Z","links":[{"to":"http://ad.com/","rel":"nofollow"}]}
        {"url":"http://b.com/","at":null,"links":[{"to":"javascript:void(0)"},{"to":""},{"to":"http://a.com#x"}]}
        """)
        .file("clean", "http://b.com/ http://a.com/\n");

    JobResult found =
        rank(
            "--input=log.jsonl --columns=url,links.to --normalize --latest-by=at --where=coalesce(links.rel,'')<>'nofollow'");

    assertSame(found, rank("--input=clean --ids=text"));
    assertThat(found.notes()).contains("--normalize removed 2 links that are no URLs");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      --internal-weight=0 | --rows | http://x.a.co.uk/1 http://y.a.co.uk/ http://b.co.uk/ http://b.co.uk/;http://x.a.co.uk/2
      --internal-weight=0.5 | --weighted | http://x.a.co.uk/1 http://x.a.co.uk/2 0.5;http://x.a.co.uk/1 http://y.a.co.uk/;http://x.a.co.uk/1 http://b.co.uk/ 2
      --by=domain --distinct --internal-weight=0.1 --reverse | --rows | b.co.uk a.co.uk
      --by=host --distinct --undirected | --undirected | x.a.co.uk y.a.co.uk;x.a.co.uk b.co.uk
      """)
  void shapingAppliesToFilesAndToSavedGraphs(String rules, String format, String clean) {
    tester.file(
        "links",
        Stream.of("x.a.co.uk/2 9", "y.a.co.uk/ 3", "b.co.uk/ 1", "b.co.uk/ 7")
            .map(rest -> "http://x.a.co.uk/1 http://" + rest + "\n")
            .collect(Collectors.joining()));
    save("--input=links", "--ids=text");
    tester.file("clean", clean.replace(';', '\n'));
    JobResult expected = rank("--input=clean --ids=text " + format);
    tester.crashRuns(3);

    assertSame(rank("--input=links --ids=text " + rules), expected);
    assertSame(rank("--input=graph " + rules), expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      --input=graph --where=a=1 | --where does not apply
      --input=graph --latest-by=a | --latest-by does not apply
      --input=graph --redirects=pairs | --redirects does not apply
      --input=graph --internal-weight=0 | --internal-weight needs URLs
      --input=pairs --ids=numbers --normalize | --normalize needs URLs
      --input=pairs --normalize | expected an http, https or ftp URL
      --input=pairs --where=status=1 | --where names "status"
      --input=pairs --weighted --where="2">0 | may be the weight too
          --input=pairs --redirects=pairs | 1 leads to both 2 and 3
      --input=pairs --ids=text --no-header --redirects=words | a leads to both b and c
      --input=pairs.jsonl --latest-by=fetchd | no file of the input has the column "fetchd"
      --input=generated:web?links=1000&seed=1 --latest-by=a | --latest-by does not apply
      """)
  void aRuleThatCannotApplyIsRefused(String options, String message) {
    tester
        .file("pairs", "1 2\n1 3\n")
        .file("words", "a b\na c\n")
        .file("pairs.jsonl", "{\"src\":1,\"dst\":2}\n");
    save("--input=pairs");

    assertThatThrownBy(() -> rank(options)).hasMessageContaining(message);
  }

  @Test
  void recordWhoseNullListFailsTheConditionSupersedesNothing() {
    tester.file(
        "log.jsonl", "{'id':1,'out':[7],'t':1}\n{'id':1,'out':null,'t':2}\n".replace('\'', '"'));
    JobResult result =
        tester.run(
            PageRank::new,
            "--input=log.jsonl",
            "--columns=id,out",
            "--latest-by=t",
            "--where=out IS NOT NULL");

    assertThat(result.byKey()).containsOnlyKeys("1", "7");
  }

  @ParameterizedTest
  @CsvSource({"--latest-by=2", "--where=CAST(\"2\"AS\tVARCHAR)>\"3\""})
  void bytesThatAreNotUtf8AreComparedAsTheyAre(String rule) {
    tester.file(
        "log.csv", "1,4,\200z,\201\n1,5,\220a,\201b\n".getBytes(StandardCharsets.ISO_8859_1));

    assertThat(rank("--input=log.csv --columns=0,1 " + rule).byKey()).containsOnlyKeys("1", "5");
  }

  @Test
  void conditionSkipsNoFileOfATableOfRemovedPages() throws IOException {
    byte[] part = InputFormatsTest.parquet(Row.Type.INT64, 3, 4);
    String log =
        """
        {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
        {"metaData":{"id":"t","format":{"provider":"parquet","options":{}},"partitionColumns":["id","status"],\
        "configuration":{},"schemaString":"{'type':'struct','fields':[\
        {'name':'other','type':'long','nullable':true,'metadata':{}},\
        {'name':'id','type':'long','nullable':true,'metadata':{}},\
        {'name':'status','type':'long','nullable':true,'metadata':{}}]}"}}
        {"add":{"path":"0.parquet","partitionValues":{"id":"3","status":"404"},"size":%d,"modificationTime":0,"dataChange":true}}
        """
            .formatted(part.length)
            .replace("'", "\\\"");
    tester.file("gone/0.parquet", part).file("gone/_delta_log/" + "0".repeat(20) + ".json", log);
    tester.file("links.csv", "src,dst,status\n1,2,200\n3,4,200\n");

    assertThat(rank("--input=links.csv --header --where=status=200 --removed=gone").byKey())
        .containsOnlyKeys("1", "2");
  }

  @Test
  void changesWhoseLinksHaveAnotherNameWipeNoLinks() {
    tester.file("base.jsonl", "{\"id\":1,\"out\":[2]}\n");
    tester.file("renamed.jsonl", "{\"id\":1,\"links\":[3]}\n").file("failed.jsonl", "{\"id\":1}\n");
    String options = "--input=base.jsonl --columns=id,out --changes=";

    assertThat(rank(options + "failed.jsonl").byKey()).containsOnlyKeys("1");
    assertThatThrownBy(() -> rank(options + "renamed.jsonl"))
        .hasMessageContaining("the list \"links\"");
  }

  @Test
  void changesWhoseSingleTargetHasAnotherNameWipeNoLinks() {
    tester.file("base.jsonl", "{\"src\":1,\"dst\":2}\n").file("failed.jsonl", "{\"src\":1}\n");
    tester.file("renamed.jsonl", "{\"src\":1,\"to\":3}\n");
    String options = "--input=base.jsonl --columns=src,dst --changes=";

    assertThat(rank(options + "failed.jsonl").byKey()).containsOnlyKeys("1");
    assertThatThrownBy(() -> rank(options + "renamed.jsonl"))
        .hasMessageContaining("the member \"to\"");
  }

  @Test
  void changesThatLackTheColumnOfAConditionAreNotDroppedWhole() {
    tester.file("base.jsonl", "{\"id\":1,\"out\":[2],\"status\":200}\n");
    tester.file("night.jsonl", "{\"id\":1,\"out\":[3],\"code\":200}\n");
    tester.file("failed.jsonl", "{\"id\":1}\n");
    String options = "--columns=id,out --where=%s=200 --input=%s.jsonl --changes=%s.jsonl";

    assertThat(rank(options.formatted("status", "base", "failed")).byKey()).containsKey("2");
    assertThat(rank(options.formatted("coalesce(status,0)", "base", "night")).byKey())
        .containsKey("2");
    assertThat(rank(options.formatted("coalesce(status,200)", "base", "night")).byKey())
        .containsKey("3");
    assertThatThrownBy(() -> rank(options.formatted("status", "base", "night")))
        .hasMessageContainingAll("night.jsonl", "\"status\"");
    assertThatThrownBy(() -> rank(options.formatted("status", "night", "base")))
        .hasMessageContainingAll("night.jsonl", "\"status\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      status > dst | refused
      status > dst OR status + src = 0 AND src = 1 | refused
      status > dst OR dst = 3 | 3
      coalesce(status, dst) > 1 | 3
      NOT (status < dst AND src = 2) | 3
      """)
  void changesThatLackOneColumnOfAComparisonAreNotDroppedWhole(String condition, String target) {
    tester.file("base.jsonl", "{\"src\":1,\"dst\":2,\"status\":200}\n");
    tester.file("night.jsonl", "{\"src\":1,\"dst\":3,\"code\":200}\n");
    String[] options = {"--input=base.jsonl", "--changes=night.jsonl", "--where=" + condition};

    if (target.equals("refused")) {
      assertThatThrownBy(() -> tester.run(PageRank::new, options))
          .hasMessageContainingAll("night.jsonl", "\"status\"");
    } else {
      assertThat(tester.run(PageRank::new, options).byKey()).containsOnlyKeys("1", target);
    }
  }

  @Test
  void removedPageOfAGraphThatIsNotNormalGoesDespiteNormalize() {
    tester.file("log", "http://a/ http://b/\nhttp://C http://x/\nhttp://d/ http://y/\n");
    tester.file("night", "http://b http://a\n").file("gone", "http://C\nhttp://D\n");
    save("--input=log", "--ids=text");

    assertThat(rank("--input=graph --changes=night --removed=gone --normalize").byKey())
        .containsOnlyKeys("http://a/", "http://b/");
  }

  @Test
  void wholeFloatsOfJsonAreTextIdsInSetsOfSeeds() {
    String seed = "{\"set\":\"news\",\"id\":%s,\"weight\":1}\n";
    tester.file("links", "1 2\n2 3.0\n3 1\n").file("whole.csv", "news,1,1\nnews,2,1\nnews,3.0,1\n");
    tester.file("floats.jsonl", seed.repeat(3).formatted("1", "2.0", "\"3.0\""));

    assertSame(
        rank("--input=links --ids=text --seeds=floats.jsonl"),
        rank("--input=links --ids=text --seeds=whole.csv"));
  }

  @Test
  void setsOfSeedsNeedNoWeightsIfTheirColumnsHaveNames() {
    String rows = "{\"set\":\"a\",\"id\":1}\n".repeat(100) + "{\"set\":\"a\",\"id\":2%s}\n";
    tester.file("links", "1 2\n2 3\n").file("named.csv", "set,id\na,1\na,2\n");
    tester.file("ones", "a 1 1\na 2 1\n").file("ones.jsonl", rows.formatted(""));
    tester.file("late", "a 1 1\na 2 5\n").file("late.jsonl", rows.formatted(",\"weight\":5"));
    tester.file("null.jsonl", rows.formatted(",\"weight\":null"));
    tester.file("other.jsonl", "{\"set\":\"a\",\"id\":1,\"score\":2}\n");

    assertSame(rank("--input=links --seeds=ones.jsonl"), rank("--input=links --seeds=ones"));
    assertSame(rank("--input=links --seeds=named.csv"), rank("--input=links --seeds=ones"));
    assertSame(rank("--input=links --seeds=late.jsonl"), rank("--input=links --seeds=late"));
    assertThatThrownBy(() -> rank("--input=links --seeds=null.jsonl"))
        .hasMessageContaining("weight");
    assertThatThrownBy(() -> rank("--input=links --seeds=other.jsonl"))
        .hasMessageContaining("weight");
  }

  @Test
  @Tag("known-bug")
  void structCanBeTestedForNull() {
    tester.file(
        "log.jsonl", "{\"src\":1,\"dst\":2,\"error\":{\"code\":5}}\n{\"src\":3,\"dst\":4}\n");
    Function<String, JobResult> without =
        column -> tester.run(PageRank::new, "--input=log.jsonl", "--where=" + column + " IS NULL");

    assertThat(without.apply("error.code").byKey()).containsOnlyKeys("3", "4");
    // It should give the same.
    assertThatThrownBy(() -> without.apply("error").byKey())
        .hasMessageContaining("name its member");
  }

  @Test
  void testThatTheListIsNotNullDropsItsNullElementsToo() {
    tester.file("log.jsonl", "{\"id\":1,\"out\":[2,null]}\n{\"id\":3,\"out\":null}\n");
    JobResult result =
        tester.run(
            PageRank::new, "--input=log.jsonl", "--columns=id,out", "--where=out IS NOT NULL");

    assertThat(result.byKey()).containsOnlyKeys("1", "2");
  }

  private void save(String... options) {
    JobResult saved = tester.run(Import::new, options);
    saved.fileNames().forEach(file -> tester.file("graph/" + file, saved.file(file)));
  }

  private JobResult rank(String options) {
    return tester.run(PageRank::new, (options + " --iterations=3").split(" "));
  }

  private static void assertSame(JobResult found, JobResult expected) {
    Map<String, String> ranks = found.byKey();
    assertThat(ranks.keySet()).isEqualTo(expected.byKey().keySet());
    expected
        .byKey()
        .forEach(
            (page, rank) ->
                assertThat(Double.parseDouble(ranks.getOrDefault(page, "NaN")))
                    .as(page)
                    .isCloseTo(Double.parseDouble(rank), within(1e-12)));
  }
}
