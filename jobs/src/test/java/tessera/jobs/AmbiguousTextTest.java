package tessera.jobs;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.graph.saved.Import;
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
        "New Address,Old Address~3,2",
        "New URL,Original Path~3,2",
        "newPath,oldPath~3,2",
        "NEW_PAGE_PATH,OLD_PAGE_PATH~3,2",
        "Destination Path,Source Path~3,2",
        "moved_to,moved_from~3,2",
        "id,New Address,Old Address~7,3,2",
        "id,old_path,new_url~7,2,3",
        "from,to,old_title,new_title~2,3,a,b",
        "canonical,url~3,2",
        "new_path,path~3,2",
        "path,target~2,3",
        "finalUrl,status,originalUrl~3,301,2",
        "old_url,new_url~2,3"
      })
  void redirectsLeadFromTheOldColumnToTheNew(String table) {
    tester.file("links", "1 2\n").file("moved.csv", table.replace('~', '\n'));

    for (String options : List.of("", " --ids text", " --ids text --no-header")) {
      assertThat(rank("links --redirects moved.csv" + options).byKey()).containsOnlyKeys("1", "3");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "current_link,legacy_link~3,2 legacy_link,current_link",
        "newslug,oldslug~3,2 oldslug,newslug",
        "new_url,current_url~3,2 current_url,new_url",
        "current_url,new_url~2,3 current_url,new_url",
        "url,current_url~2,3 url,current_url",
        "ziel,quelle~3,2 quelle,ziel",
        "new_sku,old_sku~3,2 old_sku,new_sku",
        "New_Testament,Old_Testament~3,2 Old_Testament,New_Testament",
        "newSku,sku~3,2 sku,newSku",
        "new-item,old-article~3,2 old-article,new-item",
        "url,title,final_url~2,Home,3 url,final_url",
        "url,redirect_url,final_url~2,4,3 url,final_url",
        "path,target,user~2,3,17 path,target"
      })
  void redirectsUnderOtherNamesNeedTheirColumnsStated(String table, String columns) {
    tester.file("links", "1 2\n").file("moved.csv", table.replace('~', '\n'));

    for (String ids : List.of("numbers", "text")) {
      String options = "links --redirects moved.csv --ids " + ids;
      assertThatThrownBy(() -> rank(options))
          .hasMessageContainingAll("moved.csv", "--redirects-columns");
      assertThat(rank(options + " --redirects-columns " + columns).byKey())
          .containsOnlyKeys("1", "3");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Final_Fantasy Original_Sin",
        "Welcome_to_Paris Letters_from_Paris",
        "new_sku sku"
      })
  void firstRedirectThatMayBeAHeaderWithTheNewIdFirstNeedsAnOption(String line) {
    String[] ids = line.split(" ", 2);
    tester.file("links", "a " + ids[0] + "\n").file("moved", line + "\n");
    String options = "links --ids text --redirects moved --no-header";

    assertThatThrownBy(() -> rank(options)).hasMessageContaining("--redirects-columns 0,1");
    assertThat(rank(options + " --redirects-columns 0,1").byKey()).containsOnlyKeys("a", ids[1]);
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
    tester.file("links", "a/ b\n").file("moved.csv", table.replace('~', '\n'));

    assertThatThrownBy(() -> rank("links --ids text --redirects moved.csv"))
        .hasMessageContaining("moved.csv");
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
        "new.example.com old.example.com",
        "/new/path /old/path",
        "Newcastle Oldham"
      })
  void firstRedirectMayHaveWordsForNewAndOld(String line) {
    String[] ids = line.split(" ", 2);
    tester.file("links", "a " + ids[0] + "\n").file("moved", line + "\n");

    assertThat(rank("links --ids text --no-header --redirects moved").byKey())
        .containsOnlyKeys("a", ids[1]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"links --no-header", "links --rows --no-header", "links.csv --no-header"})
  void finalCtrlZIsNoPartOfTheLastId(String input) {
    tester.file("links", "a b\nb a\032").file("links.csv", "a,b\r\nb,a\r\n\032\032");

    assertThat(rank(input + " --ids text").byKey()).containsOnlyKeys("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"links --no-header", "links --rows --no-header", "links.csv --no-header"})
  void textThatEndsInZerosIsRefused(String input) {
    tester.file("links", "a b\nb a\0\0\0").file("links.csv", "a,b\nb,a\0");

    assertThatThrownBy(() -> rank(input + " --ids text")).hasMessageContaining("ends in NUL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"links --no-header", "links --rows --no-header"})
  void joinedFilesMayEachStartWithAByteOrderMark(String input) {
    tester.file("links", "a b\n\ufeffb a\n\ufeff# comment\na b\n");

    assertThat(rank(input + " --ids text").byKey()).containsOnlyKeys("a", "b");
  }

  @Test
  void firstRedirectMayLeadFromASourceToATarget() {
    tester.file("links", "a Source_code\n").file("moved", "Source_code Target_code\n");

    assertThat(rank("links --ids text --no-header --redirects moved").byKey())
        .containsKey("Target_code");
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

  /** Equal weights of a ring have the shape of links to one page. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 2 1~2 3 1~3 1 1",
        "0 17 5~1 42 5~2 99 5",
        "4 7 9~11 7 8~30 9 7",
        "0 5 6~1 6 7~0 8 9~1 9 5"
      })
  void threeWholeNumbersWhoseFirstMayBeAKeyNeedTheirColumnsStated(String text) {
    tester.file("links", text.replace('~', '\n'));
    List<String[]> lines = Stream.of(text.split("~")).map(line -> line.split(" ")).toList();

    assertThatThrownBy(() -> rank("links"))
        .hasMessageContainingAll("--columns 1,2", "--columns 0,1,2");
    assertThatThrownBy(() -> tester.run(Import::new, "--input=links"))
        .hasMessageContaining("--columns");
    assertThat(rank("links --columns 1,2").byKey().keySet())
        .hasSameElementsAs(lines.stream().flatMap(line -> Stream.of(line[1], line[2])).toList());
    assertThat(rank("links --columns 0,1,2").byKey().keySet())
        .hasSameElementsAs(lines.stream().flatMap(line -> Stream.of(line[0], line[1])).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 2 7~1 3 7",
        "9 1 7~5 2 7~3 1 7~9 2 7",
        "1 2 1.0~1 3 1.0",
        "1 2 7~2 3",
        "1 2 7~2 3 0.5"
      })
  void weightsThatNoKeyCouldGiveAreIgnored(String text) {
    tester.file("links", text.replace('~', '\n'));

    assertThat(rank("links").byKey()).isEqualTo(rank("links --columns 0,1").byKey());
  }

  @Test
  void keyThatRepeatsTheSourceIsNotTakenForLoopsWithWeights() {
    tester.file("links", "1 1 2\n1 1 3\n2 2 1\n");

    assertThatThrownBy(() -> rank("links --weighted")).hasMessageContaining("--columns 1,2");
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

    assertThatThrownBy(() -> rank("links --ids text --columns 0,1"))
        .hasMessageContaining("--separator space");
    assertThat(rank("links --ids text --no-header --columns 0,1 --separator space").byKey())
        .containsOnlyKeys("a|b|c", "a|b|c|d", "e|f|g", "x", "y");
  }

  @ParameterizedTest
  @ValueSource(strings = {"|", ";", ","})
  void titlesThatHoldTheSeparatorAfterTwoTextIdsNeedAnOption(String separator) {
    String text = "a|b|Home page\nb|c|News | Sport | A site\nc|a|All of it | B\n";
    tester.file("links", text.replace("|", separator));

    assertThatThrownBy(() -> rank("links --ids text --columns 0,1"))
        .hasMessageContainingAll("--separator '" + separator + "'", "--separator space");
    assertThat(rank("links --ids text --columns 0,1 --no-header --separator " + separator).byKey())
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

    assertThatThrownBy(() -> rank("links --ids text --columns 0,1"))
        .hasMessageContaining("--separator space");
    assertThat(rank("links --ids text --columns 0,1 --separator space").byKey())
        .hasSize(4)
        .containsKey("com,a,www)/");
  }

  /** These lines have the shape of those in {@link #sourcesBeforeATargetAndATextMayHoldBars}. */
  @Test
  void titlesAfterAnyTwoIdsMayHoldTheSeparator() {
    tester.file("links", "a|b|Home page\nb|c|News|Sport of today\nc|a|A site\n");
    String options = "links --ids text --columns 0,1 --no-header";

    assertThatThrownBy(() -> rank(options)).hasMessageContaining("--separator '|'");
    assertThat(rank(options + " --separator |").byKey()).containsOnlyKeys("a", "b", "c");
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
        "\"value\":0.5,\"nodes\":1",
        "\"rank\":0.5,\"page\":1"
      })
  void valuesThatAreNamedLikeIdsDisplaceNoIds(String members) {
    tester.file("links", "1 2\n").file("start.jsonl", "{" + members + "}\n");

    assertThat(rank("links --start start.jsonl").byKey()).isEqualTo(rank("links").byKey());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a\tb\tMon, 04 Jan 2027\nb\tc\tTue, 05 Jan 2027\n", "a;b;200;0,5\nb;c;200;1\n"})
  void commaInALaterFieldHidesNoOtherSeparator(String text) {
    tester.file("links.csv", text);

    assertThat(rank("links.csv --ids text --columns 0,1 --no-header").byKey())
        .containsOnlyKeys("a", "b", "c");
  }
}
