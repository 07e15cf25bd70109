package tessera.jobs;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.Output;
import tessera.api.PublishedInput;
import tessera.api.Row;
import tessera.jobs.inlinks.Inlinks;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

@Tag("slow")
class InlinksTest {
  private final JobTester tester =
      new JobTester().workers(3).file("links", "1 4\n2 4\n2 4\n3 4\n1 3\n");

  private record Link(int from, int to) {}

  private JobResult run(String options) {
    return tester.run(Inlinks::new, ("--input " + options).split(" "));
  }

  @Test
  void publishedRowMayListTensOfThousandsOfUrls() {
    int sources = 30_000;
    String site = "https://a.example/" + "p".repeat(80);
    tester
        .crashRuns(0)
        .file(
            "web",
            IntStream.range(0, sources)
                .mapToObj(page -> site + page + " hub\n")
                .collect(joining()));
    tester.published("inlinks", Inlinks::new, "--input=web", "--ids=text", "--top=" + sources);
    Job reader =
        (tables, _) -> {
          PublishedInput inlinks =
              PublishedInput.declare(tables, "inlinks", "inlinks", PublishedInput.Mode.OPTIONAL);
          Output output = tables.output();
          var read =
              tables.kernel(
                  "read",
                  partition -> {
                    if (partition.index() == 0) {
                      partition
                          .of(inlinks)
                          .getAll(List.of("hub", "hub"))
                          .forEach(
                              row ->
                                  partition.of(output).add(row.orElseThrow().size() - 1).endLine());
                    }
                  });
          return controller -> controller.round(read);
        };

    assertThat(tester.run(() -> reader).lines()).containsExactly("30000", "30000");
  }

  @Test
  void longSourcesAreCutToWhatAPublishedRowHolds() {
    String site = "https://a.example/" + "p".repeat(15_000);
    String links =
        IntStream.range(0, 300).mapToObj(page -> site + page + " hub\n").collect(joining());
    tester.crashRuns(0).file("web", links);

    JobResult result = run("web --ids text --top 300 --publish inlinks");

    assertThat(result.byKey().get("hub").split(" ")).hasSize(279);
    assertThat(result.warning().orElseThrow()).startsWith("1 pages have fewer sources");
  }

  @Test
  void topThatNoPublishedRowCouldHoldIsRefusedBeforeTheLoad() {
    assertThatThrownBy(() -> run("missing --ids text --top 50000 --publish inlinks"))
        .hasMessageContaining("--top: a published row");
  }

  @Test
  void theTwoZerosAreEqualScores() {
    tester.crashRuns(0).file("scores", "1 -0.0\n2 0.0\n3 -0.0\n");
    assertThat(run("links --order-by-file scores").lines()).contains("4 1 2 3");
  }

  @ParameterizedTest
  @CsvSource({"numbers, ''", "text, http://host/"})
  void bestSourcesAreThoseWithTheMostLinksAndThenTheLeastIds(String ids, String prefix) {
    Random random = new Random(1);
    List<Link> links =
        Stream.generate(
                () ->
                    new Link(
                        100 + random.nextInt(200), 100 + random.nextInt(1 + random.nextInt(200))))
            .limit(1500)
            .toList();
    tester.file(
        "web",
        links.stream()
            .map(link -> prefix + link.from + " " + prefix + link.to + "\n")
            .collect(joining()));
    Comparator<Integer> byLinks =
        Comparator.comparingLong(page -> -links.stream().filter(link -> link.to == page).count());
    List<String> expected =
        links.stream()
            .flatMap(link -> Stream.of(link.from, link.to))
            .distinct()
            .map(
                page ->
                    Stream.concat(
                        Stream.of(page),
                        links.stream()
                            .filter(link -> link.to == page)
                            .map(Link::from)
                            .distinct()
                            .sorted()
                            .sorted(byLinks)
                            .limit(5)))
            .map(line -> line.map(page -> prefix + page).collect(joining(" ")))
            .toList();

    assertThat(run("web --top 5 --ids " + ids).lines())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"--order-by table", "--order-by-file scores", "--order-by-file scores --ids text"})
  void givenScoresDecideAndPagesWithoutOneComeLast(String order) {
    tester.file("scores", "2 0.5\n3 -7\n99 1\n");
    tester.published("table", List.of(List.of(2, 0.5), List.of(3, -7.0), List.of(99, 1.0)));

    JobResult result = run("links " + order);

    assertThat(result.lines()).containsExactlyInAnyOrder("1", "2", "3 1", "4 2 3 1");
    assertThat(result.notes()).anyMatch(note -> note.startsWith("2 of 4 pages have no score"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void eachSourceIsFollowedByItsLongestAnchorText(String ids) {
    String longer = "a text that takes more than two pieces of a message";
    tester.file(
        "links.csv",
        """
        src,dst,anchor,nofollow
        1,4,short,false
        1,4,%s,false
        1,4,%s,false
        2,4," two
          lines ",false
        2,4,a link that is skipped,true
        3,4,,false
        1,3,%s,false
        """
            .formatted(longer, longer, "\u00e9".repeat(200)));

    assertThat(
            run("links.csv --header --anchor anchor --skip-if nofollow --output-format tsv --ids "
                    + ids)
                .lines())
        .containsExactlyInAnyOrder(
            "1", "2", "3\t1\t" + "\u00e9".repeat(127), "4\t3\t\t1\t" + longer + "\t2\ttwo lines");
    assertThatThrownBy(
            () -> run("links.csv --header --anchor text --output-format tsv --ids " + ids))
        .hasMessageContaining("text");
  }

  @Test
  void scoresOfAnotherGraphAreRefused() {
    tester.file("scores", "99 1\n");
    assertThatThrownBy(() -> run("links --order-by-file scores"))
        .hasMessageContaining("none of the ids");
  }

  @Test
  void optionsForLinksApplyBeforeTheyAreFollowedBack() {
    assertThat(run("links --reverse").lines())
        .containsExactlyInAnyOrder("1 3 4", "2 4", "3 4", "4");
    assertThat(run("links --undirected").lines())
        .containsExactlyInAnyOrder("1 4 3", "2 4", "3 4 1", "4 1 2 3");
  }

  @Test
  void signedIdsKeepTheirSign() throws IOException {
    tester.file("signed", InputFormatsTest.parquet(Row.Type.INT64, -1, 3));
    assertThat(run("signed --columns 0,1").lines()).containsExactlyInAnyOrder("-1", "3 -1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void publishedListsAreReadWhole(String ids) {
    tester.published("inlinks", Inlinks::new, "--input=links", "--ids=" + ids);
    Job copy =
        (tables, _) -> {
          var table =
              PublishedInput.declare(tables, "table", "inlinks", PublishedInput.Mode.REQUIRED);
          var output = tables.output();
          var write =
              tables.kernel(
                  "write",
                  partition ->
                      partition
                          .of(table)
                          .forEach(
                              row ->
                                  row.writeTo(
                                      partition
                                          .of(output)
                                          .add(row.size())
                                          .add(row.getList(1).toString().replace(" ", "")))));
          return controller -> controller.pass(write);
        };

    assertThat(tester.run(() -> copy).lines())
        .containsExactlyInAnyOrder("1 [] 1", "1 [] 2", "2 [1] 3 1", "4 [3,1,2] 4 3 1 2");
  }

  @Test
  void whiteSpaceOfAnyScriptBecomesSingleSpaces() {
    tester.file(
        "links.csv", "src,dst,anchor\n1,2,a\u3000\u2028b\n1,2," + "\u00a0".repeat(9) + "\n");

    assertThat(run("links.csv --header --anchor anchor --output-format tsv").lines())
        .contains("2\t1\ta b");
  }
}
