package tessera.jobs;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.dedup.Dedup;
import tessera.jobs.kmeans.KMeans;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** Text that would pass for other records is read as it is meant, or refused. */
class AmbiguousTextTest {
  private final JobTester tester = new JobTester().crashRuns(0).workers(2);

  private JobResult rank(String options) {
    return tester.run(PageRank::new, ("--iterations 1 --input " + options).split(" "));
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining("\n", "", "\n"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new_url,old_url~3,2",
        "new,old~3,2",
        "new_address,old_address~3,2",
        "current_link,legacy_link~3,2",
        "New Address,Old Address~3,2",
        "newPath,oldPath~3,2",
        "NEW_PAGE_PATH,OLD_PAGE_PATH~3,2",
        "newslug,oldslug~3,2",
        "New Location,Old Location~3,2",
        "Destination Path,Source Path~3,2",
        "new_url,current_url~3,2",
        "current_url,new_url~2,3",
        "url,current_url~2,3",
        "moved_to,moved_from~3,2",
        "id,New Address,Old Address~7,3,2",
        "url,title,final_url~2,Home,3",
        "url,original_title,final_url~2,Home,3",
        "url,redirect_url,final_url~2,4,3",
        "from,to,old_title,new_title~2,3,a,b",
        "canonical,url~3,2",
        "finalUrl,status,originalUrl~3,301,2",
        "old_url,new_url~2,3"
      })
  void redirectsLeadFromTheOldColumnToTheNew(String table) {
    tester.file("links", "1 2\n").file("moved.csv", table.replace('~', '\n'));

    assertThat(rank("links --ids text --redirects moved.csv").byKey()).containsOnlyKeys("1", "3");
    assertThat(rank("links --redirects moved.csv").byKey()).containsOnlyKeys("1", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "New_Sku,Old_Sku",
        "New_Testament,Old_Testament",
        "New URL,Original Path",
        "new_path,path",
        "newSku,sku"
      })
  void newBeforeOldAmongUnknownWordsIsAHeaderOnlyIfItCannotBeARedirect(String line) {
    tester.file("links", "1 2\n").file("moved.csv", line + "\n3,2\n");
    tester.file("named.csv", "from,to\n" + line + "\n2,3\n");

    assertThatThrownBy(() -> rank("links --ids text --redirects moved.csv"))
        .hasMessageContainingAll("moved.csv", "from and to");
    assertThat(rank("links --redirects moved.csv").byKey()).containsOnlyKeys("1", "3");
    assertThat(rank("links --ids text --redirects named.csv").byKey()).containsOnlyKeys("1", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new_sku,old_sku", "New Address,Old Address", "new_url,current_url"})
  void headerWithTheNewIdFirstIsKnownAboveTextIds(String header) {
    tester.file("links", "a b\n").file("moved.csv", header + "\nc,b\n");

    assertThat(rank("links --ids text --redirects moved.csv").byKey()).containsOnlyKeys("a", "c");
  }

  @Test
  void headerOfUnlikeNamesWithTheNewIdFirstIsKnownAboveNumbers() {
    tester.file("links", "1 2\n").file("moved.csv", "new-item,old-article\n3,2\n");

    assertThat(rank("links --redirects moved.csv").byKey()).containsOnlyKeys("1", "3");
  }

  /** It has the shape of the redirect {@code Final_Fantasy,Original_Sin}. */
  @Test
  @Tag("known-bug")
  void headerOfUnlikeNamesWithTheNewIdFirstIsKnownAboveTextIds() {
    tester.file("links", "a b\n").file("moved.csv", "new-item,old-article\nc,b\n");
    Map<String, String> ranks = rank("links --ids text --redirects moved.csv").byKey();

    assertThrows(AssertionError.class, () -> assertThat(ranks).containsOnlyKeys("a", "c"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "url,redirect_url,final_title~b,c,Home",
        "title,redirect_title,target_id~b,c,7",
        "path,redirect_path,target_host~b,c,h",
        "url,redirect_url,target_host~b,c,h",
        "page_url,next_url,target_host~b,c,h",
        "before,after,old_title,new_title~b,c,Home,Start"
      })
  void redirectsDoNotLeadToAColumnOfSomethingElse(String table) {
    tester.file("links", "a b\n").file("moved.csv", table.replace('~', '\n'));

    assertThatThrownBy(() -> rank("links --ids text --redirects moved.csv"))
        .hasMessageContaining("moved.csv");
  }

  @Test
  void redirectsWithTwoPossibleStartsAreRefused() {
    tester.file("links", "1 2\n").file("moved.csv", "id,old_path,new_url\n7,2,3\n");

    assertThatThrownBy(() -> rank("links --redirects moved.csv"))
        .hasMessageContaining("from and to");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "New_York New_York_City",
        "Final_Four Basketball",
        "Old_Delhi New_Delhi",
        "Location Address",
        "Destination Route",
        "Title Origin",
        "Final_Fantasy Original_Sin",
        "Welcome_to_Paris Letters_from_Paris",
        "new.example.com old.example.com",
        "/new/path /old/path",
        "Newcastle Oldham"
      })
  void firstRedirectMayHaveWordsForNewAndOld(String line) {
    String[] ids = line.split(" ", 2);
    tester.file("links", "a " + ids[0] + "\n").file("moved", line + "\n");

    assertThat(rank("links --ids text --redirects moved").byKey()).containsOnlyKeys("a", ids[1]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"links", "links --rows", "links.csv"})
  void finalCtrlZIsNoPartOfTheLastId(String input) {
    tester.file("links", "a b\nb a\032").file("links.csv", "a,b\r\nb,a\r\n\032\032");

    assertThat(rank(input + " --ids text").byKey()).containsOnlyKeys("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"links", "links --rows", "links.csv"})
  void textThatEndsInZerosIsRefused(String input) {
    tester.file("links", "a b\nb a\0\0\0").file("links.csv", "a,b\nb,a\0");

    assertThatThrownBy(() -> rank(input + " --ids text")).hasMessageContaining("ends in NUL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"links", "links --rows"})
  void joinedFilesMayEachStartWithAByteOrderMark(String input) {
    tester.file("links", "a b\n\ufeffb a\n\ufeff# comment\na b\n");

    assertThat(rank(input + " --ids text").byKey()).containsOnlyKeys("a", "b");
  }

  @Test
  void firstRedirectMayLeadFromASourceToATarget() {
    tester.file("links", "a Source_code\n").file("moved", "Source_code Target_code\n");

    assertThat(rank("links --ids text --redirects moved").byKey()).containsKey("Target_code");
  }

  @Test
  void seedsInDirectoriesOfSeveralSetsAreNotRankedAsOne() {
    tester.file("links", "1 2\n").file("seeds/set=a/list", "1\n").file("seeds/set=b/list", "2\n");

    assertThat(rank("links --seeds seeds/set=b").byKey()).containsEntry("1", "0.0");
    assertThatThrownBy(() -> rank("links --seeds seeds")).hasMessageContaining("set=a and set=b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"links.csv", "links.csv --weighted", "links.csv --ids text"})
  void rowNumbersBeforeTwoIdsAreNotTakenForSources(String input) {
    tester.file("links.csv", lines(40, row -> row + "," + row / 4 + "," + row * 7 % 10));

    assertThat(rank(input + " --columns 1,2").byKey()).hasSize(10);
    assertThat(rank(input + " --columns 0,1,2").byKey()).hasSize(40);
    assertThatThrownBy(() -> rank(input)).hasMessageContaining("counts the rows");
  }

  @Test
  void weightedGraphsWithOneLinkForEachPageAreRead() {
    tester.file("ring", lines(40, page -> page + " " + (page + 1) % 40 + " " + page * 7 % 40));
    tester.file("tree", lines(40, page -> page + " " + page / 2 + " " + (1 + page % 5)));
    tester.file("nearest", lines(40, page -> page + " " + page * 7 % 40 + " " + page + ".5"));

    assertThat(rank("ring --input tree --input nearest --weighted").byKey()).hasSize(40);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0,5,7~1,7,5",
        "0,1,2~1,2,3~2,3,1",
        "0,0,1~1,1,2~2,2,0",
        "0,0,1~1,0,2~2,1,2~3,2,0",
        "1,10,20~2,10,30~3,20,30~4,30,40"
      })
  void rowNumbersOfAShortFileAreNotTakenForSources(String text) {
    tester.file("links.csv", text.replace('~', '\n'));

    assertThatThrownBy(() -> rank("links.csv")).hasMessageContaining("counts the rows");
    assertThat(rank("links.csv --columns 1,2").byKey().keySet())
        .hasSameElementsAs(List.of(text.substring(2).split(",|~.,")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0 5 7",
        "0 1 2~1 2 3",
        "0 1 1~1 2 1",
        "0 1 1~1 2 2~2 3 3",
        "0 1 4~1 2 1~2 3 2~3 4 5",
        "1 2 3~2 3 1~3 1 2",
        "1 0 2~2 0 1~3 1 1~4 1 2~5 2 1",
        "0 100 5~1 101 3"
      })
  void shortWeightedGraphsWithOneLinkForEachPageAreRead(String text) {
    tester.file("links", text.replace('~', '\n'));

    assertThat(rank("links --weighted").byKey())
        .isEqualTo(rank("links --weighted --columns 0,1,2").byKey());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0 1 2~1 2 3", "0 17 0~1 42 0~2 99 0", "1 8 2~2 9 2~3 7 5"})
  void thirdColumnAfterRowNumbersIsNotIgnoredAsAWeight(String text) {
    tester.file("links", text.replace('~', '\n'));

    assertThatThrownBy(() -> rank("links")).hasMessageContaining("counts the rows");
    assertThat(rank("links --columns 0,1,2").byKey()).containsKey(text.substring(0, 1));
  }

  @Test
  void weightsOfOneAreIgnoredInAShortRing() {
    tester.file("links", "1 2 1\n2 3 1\n3 1 1\n");

    assertThat(rank("links").byKey()).containsOnlyKeys("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void equalWeightsAreIgnoredInALongRing(int weight) {
    tester.file(
        "links",
        IntStream.range(0, 30)
            .mapToObj(page -> page + " " + (page + 1) % 30 + " " + weight + "\n")
            .collect(Collectors.joining()));

    assertThat(rank("links").byKey()).isEqualTo(rank("links --columns 0,1").byKey());
  }

  /** They have the shape of the equal weights in the test above. */
  @Test
  @Tag("known-bug")
  void rowNumbersOfLinksToOnePageAreNotTakenForSources() {
    tester.file("links", "0 17 5\n1 42 5\n2 99 5\n");
    Map<String, String> ranks = rank("links").byKey();

    assertThrows(
        AssertionError.class, () -> assertThat(ranks).containsOnlyKeys("5", "17", "42", "99"));
  }

  /** The same bytes are a weighted path, which a job that uses weights must read. */
  @Test
  @Tag("known-bug")
  void rowNumbersOfAShortPathAreNotTakenForSources() {
    tester.file("links", "0 1 2\n1 2 3");
    Map<String, String> ranks = rank("links --weighted").byKey();

    assertThrows(AssertionError.class, () -> assertThat(ranks).containsOnlyKeys("1", "2", "3"));
  }

  @Test
  void rowNumbersBeforeTwoUrlsAreNotTakenForSources() {
    tester.file("links.csv", "0,http://a/,http://b/\n");

    assertThatThrownBy(() -> rank("links.csv --ids text")).hasMessageContaining("--columns");
  }

  @Test
  void rowNumbersAreNoDimensionOfVectors() {
    tester.file("points.csv", lines(4, row -> row + ",0.5,2.5"));
    String options = "--k 1 --input points.csv";

    assertThatThrownBy(() -> tester.run(KMeans::new, options.split(" ")))
        .hasMessageContainingAll("counts the rows", "--columns 0,1..2", "--columns 0..2");
    for (String columns : List.of("0,1..2", "0..2")) {
      assertThat(tester.run(KMeans::new, (options + " --columns " + columns).split(" ")).lines())
          .isNotEmpty();
    }
  }

  @Test
  void numbersMayHaveASpaceBetweenThemAfterLinesWithTabsAlone() {
    tester.file("links", "1\t2\t5\t6\n".repeat(70) + "3 4\t5\t6\n");

    assertThat(rank("links --columns 0,1").byKey()).containsOnlyKeys("1", "2", "3", "4");
  }

  @Test
  void urlsMayHaveASpaceBetweenThemAfterLinesWithTabsAlone() {
    tester.file("links", "a://1\ta://2\t5\n".repeat(70) + "a://3 a://4\t5\n");

    assertThat(rank("links --ids text --columns 0,1").byKey())
        .containsOnlyKeys("a://1", "a://2", "a://3", "a://4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Apollo 13\t3\t4", "\t3\t4\t5 6", "7 8\t3\t4\t"})
  void laterSpaceWithinAFieldShiftsNoColumn(String line) {
    tester.file("links", "x\t1\t2\t6\n".repeat(70) + line);

    assertThat(rank("links --columns 1,2").byKey()).containsOnlyKeys("1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"|", ";", ","})
  void titlesAfterTwoUrlsMayHoldTheSeparator(String separator) {
    String text = "a://1|a://2|Home page\na://2|a://3|News | Sport | A site\na://3|a://1|A | B\n";
    tester.file("links", text.replace("|", separator));

    assertThat(rank("links --ids text --columns 0,1").byKey())
        .containsOnlyKeys("a://1", "a://2", "a://3");
  }

  @Test
  void sourcesBeforeATargetAndATextMayHoldBars() {
    tester.file("links", "a|b|c x Red shoes\na|b|c|d y Hat\ne|f|g x A long coat\n");

    assertThat(rank("links --ids text --columns 0,1").byKey())
        .containsOnlyKeys("a|b|c", "a|b|c|d", "e|f|g", "x", "y");
  }

  @ParameterizedTest
  @ValueSource(strings = {"|", ";", ","})
  void titlesThatHoldTheSeparatorAfterTwoTextIdsNeedAnOption(String separator) {
    String text = "a|b|Home page\nb|c|News | Sport | A site\nc|a|All of it | B\n";
    tester.file("links", text.replace("|", separator));

    assertThatThrownBy(() -> rank("links --ids text --columns 0,1"))
        .hasMessageContainingAll("--separator '" + separator + "'", "--separator space");
    assertThat(rank("links --ids text --columns 0,1 --separator " + separator).byKey())
        .containsOnlyKeys("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "com,a,www)/ http://b/ Read more, here~org,c,m,en)/ http://d/ Home",
        "com,a,www)/ com,b)/ Read more, here~org,c,m,en)/ org,d,www)/ Home"
      })
  void textAfterTwoIdsWithCommasMayHoldCommas(String text) {
    tester.file("links", text.replace('~', '\n'));

    assertThat(rank("links --ids text --columns 0,1").byKey())
        .hasSize(4)
        .containsKey("com,a,www)/");
  }

  /** These lines have the shape of those in {@link #sourcesBeforeATargetAndATextMayHoldBars}. */
  @Test
  @Tag("known-bug")
  void titlesAfterAnyTwoIdsMayHoldTheSeparator() {
    tester.file("links", "a|b|Home page\nb|c|News|Sport of today\nc|a|A site\n");
    Map<String, String> ranks = rank("links --ids text --columns 0,1").byKey();

    assertThrows(AssertionError.class, () -> assertThat(ranks).containsOnlyKeys("a", "b", "c"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --ids text", " --columns 0,1"})
  void filesWithTheSameNamesInAnotherOrderAreNotReadByPosition(String options) {
    tester.file("in/a.csv", "buyer,seller\n1,2\n").file("in/b.csv", "Seller,Buyer\n4,3\n");
    tester.file("plain", "1 2\n3 4\n");

    assertThatThrownBy(() -> rank("in --header" + options))
        .hasMessageContainingAll("a.csv", "b.csv", "by name");
    assertThat(rank("in --header --columns buyer,seller").byKey()).isEqualTo(rank("plain").byKey());
  }

  @Test
  void changesWithTheSameNamesInAnotherOrderAreNotReadByPosition() {
    tester.file("a.csv", "buyer,seller\n1,2\n").file("b.csv", "seller,buyer\n4,3\n");

    assertThatThrownBy(() -> rank("a.csv --header --changes b.csv"))
        .hasMessageContaining("by name");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "z"})
  void memberThatAPartOfJsonLeavesOutShiftsNoPosition(String name) {
    tester.file("in/m.json", "{'session':7,'page':1,'link':2,'clicks':9}\n".replace('\'', '"'));
    tester.file("in/" + name + ".json", "{'page':3,'link':4,'clicks':9}\n".replace('\'', '"'));

    assertThatThrownBy(() -> rank("in --columns 1,2")).hasMessageContaining("by name");
    assertThatThrownBy(() -> tester.run(Dedup::new, "--input=in", "--columns=1,2"))
        .hasMessageContaining("by name");
    assertThat(rank("in --columns page,link").byKey()).containsOnlyKeys("1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --columns 0,1"})
  void filesWithOtherNamesAreReadByPosition(String options) {
    tester.file("in/a.csv", "user,item\n1,2\n").file("in/b.csv", "item,tag\n2,3\n");
    tester.file("in/c.csv", "User,Item,weight\n4,2,1\n").file("plain", "1 2\n2 3\n4 2\n");

    assertThat(rank("in --header" + options).byKey()).isEqualTo(rank("plain").byKey());
  }

  @Test
  void listOfVerticesWithNumbersForNamesIsNotReadAsEdges() {
    tester.file("crawl/edges", "0\t1\n").file("crawl/vertices", "0\t9001\n1\t9002\n");

    assertThatThrownBy(() -> rank("crawl")).hasMessageContaining("crawl/vertices");
  }

  @Test
  void wholeNumberOfJsonIsOneTextIdInAnySpelling() {
    tester.file(
        "links.jsonl",
        """
        {"src":1,"dst":2.0}
        {"src":2,"dst":1e1}
        {"src":10,"dst":"3.0"}
        {"src":2101.10,"dst":1e999999999}
        {"src":1e-9999999999,"dst":1e9999999999}
        """);

    assertThat(rank("links.jsonl --ids text").byKey())
        .containsOnlyKeys(
            "1", "2", "10", "3.0", "2101.10", "1e999999999", "1e-9999999999", "1e9999999999");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"doc_id\":1,\"page\":0.5",
        "\"site\":1,\"pages\":0.5",
        "\"rank\":0.5,\"nodes\":1",
        "\"rank\":0.5,\"page\":1"
      })
  void valuesThatAreNamedLikeIdsDisplaceNoIds(String members) {
    tester.file("links", "1 2\n").file("start.jsonl", "{" + members + "}\n");

    assertThat(rank("links --start start.jsonl").byKey()).isEqualTo(rank("links").byKey());
  }

  @Test
  void partOfTsvOutputHasNoComments() {
    tester.file("out/part-00000.tsv", "#top\ta\na\tb\n");

    assertThat(rank("out --ids text --comment #").byKey()).containsOnlyKeys("a", "b");
    assertThat(rank("out --ids text").byKey()).containsOnlyKeys("#top", "a", "b");
  }

  @Test
  void partOfTsvOutputKeepsTheSpacesAroundAnId() {
    tester.file("out/part-00000.tsv", "a \tb\na\tb\n");
    JobResult result = rank("out --ids text --output-format tsv");

    assertThat(result.lines()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a\tb\tMon, 04 Jan 2027\nb\tc\tTue, 05 Jan 2027\n", "a;b;200;0,5\nb;c;200;1,5\n"})
  void commaInALaterFieldHidesNoOtherSeparator(String text) {
    tester.file("links.csv", text);

    assertThat(rank("links.csv --ids text --columns 0,1").byKey()).containsOnlyKeys("a", "b", "c");
  }
}
