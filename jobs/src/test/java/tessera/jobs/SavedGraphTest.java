package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.api.Row;
import tessera.graph.saved.Import;
import tessera.jobs.cdlp.LabelPropagation;
import tessera.jobs.components.Components;
import tessera.jobs.harmonic.HarmonicCentrality;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.paths.Paths;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** Saved graphs, changes and removals, against runs from scratch on the equivalent input. */
class SavedGraphTest {
  private final JobTester tester = new JobTester().crashRuns(0).workers(3);

  @ParameterizedTest
  @CsvSource({"1, --iterations=3", "2, --undirected"})
  void changesAndRemovalsGiveTheResultOfARunFromScratch(int seed, String option) {
    Random random = new Random(seed);
    Map<Long, List<Long>> pages = rows(random, 400);
    tester.file("old", text(pages)).file("listed", "7\n5000\n5001\n");
    save("graph", "--input=old", "--rows", "--vertices=listed");
    Stream.of(7L, 5000L, 5001L).forEach(page -> pages.putIfAbsent(page, List.of()));
    for (String night : List.of("monday", "tuesday")) {
      Map<Long, List<Long>> changes = rows(random, 200);
      tester.file(night, text(changes));
      pages.putAll(changes);
    }
    List<Long> removed = new ArrayList<>(random.longs(200, 0, 900).boxed().toList());
    removed.add(5001L);
    pages.keySet().removeAll(removed);
    tester.file("gone", removed.stream().map(page -> page + "\n").collect(Collectors.joining()));
    tester.file("new", text(pages));
    String[] changes = {"--rows", "--changes=monday", "--changes=tuesday", "--removed=gone"};
    save("compacted", with(changes, "--input=graph"));

    Supplier<Job> job = seed == 1 ? PageRank::new : Components::new;
    List<String> expected = tester.partitions(4).run(job, "--input=new", "--rows", option).lines();
    assertThat(tester.run(job, "--input=compacted", option).lines()).isEqualTo(expected);
    assertThat(tester.run(job, with(changes, "--input=old", "--vertices=listed", option)).lines())
        .isEqualTo(expected);
    tester.workers(4).partitions(9).crashRuns(3);
    assertThat(tester.run(job, with(changes, "--input=graph", option)).lines()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank, --iterations=3",
    "pagerank, --by=host",
    "components, --undirected",
    "cdlp, --by=host",
    "harmonic, --registers=16"
  })
  void withUrlsTooAndLabelsAndSketchesAreTheSame(String name, String option) {
    Random random = new Random(option.length());
    Map<Long, List<Long>> pages = rows(random, 300);
    tester.file("old", urls(text(pages))).file("listed", urls("5000\n"));
    save("graph", "--input=old", "--ids=text", "--rows", "--vertices=listed");
    pages.put(5000L, List.of());
    for (String night : List.of("monday", "tuesday")) {
      Map<Long, List<Long>> changes = rows(random, 100);
      tester.file(night, urls(text(changes)));
      pages.putAll(changes);
    }
    List<Long> removed = random.longs(200, 0, 900).boxed().toList();
    pages.keySet().removeAll(removed);
    String gone = removed.stream().map(page -> page + "\n").collect(Collectors.joining());
    tester.file("gone", urls(gone) + "no-url\n").file("new", urls(text(pages)));
    String[] changes = {"--rows", "--changes=monday", "--changes=tuesday", "--removed=gone"};
    save("compacted", with(changes, "--input=graph"));

    Supplier<Job> job =
        switch (name) {
          case "pagerank" -> PageRank::new;
          case "components" -> Components::new;
          case "cdlp" -> LabelPropagation::new;
          default -> HarmonicCentrality::new;
        };
    List<String> expected =
        tester.partitions(4).run(job, "--input=new", "--ids=text", "--rows", option).lines();
    assertThat(tester.run(job, "--input=compacted", option).lines()).isEqualTo(expected);
    String[] unsaved = with(changes, "--input=old", "--ids=text", "--vertices=listed", option);
    assertThat(tester.run(job, unsaved).lines()).isEqualTo(expected);
    tester.workers(4).partitions(9).crashRuns(name.equals("pagerank") ? 3 : 0);
    assertThat(tester.run(job, with(changes, "--input=graph", option)).lines()).isEqualTo(expected);
  }

  @Test
  void rowsKeptForGroupingSurviveTheRenumberingOfASavedGraph() {
    tester.file("old", urls(text(rows(new Random(1), 300))));
    save("graph", "--input=old", "--ids=text", "--rows");
    // A block of one row is in one range, so its reader may keep it without a copy.
    String[] options = {"--input=graph", "--rows", "--by=host"};
    for (int page = 0; page < 900; page += 100) {
      tester.file("night" + page, urls(page + " 1\n"));
      options = with(options, "--changes=night" + page);
    }
    List<String> expected = tester.run(Components::new, options).lines();
    tester.workers(2).partitions(4).crashRuns(8);
    assertThat(tester.run(Components::new, options).lines()).isEqualTo(expected);
  }

  @Test
  void aSavedGraphKnowsWhatItsIdsAre() {
    tester.file("text", "007 b 2\nb http://c/ 3\nhttp://c/ http://d/ 1\n").file("numbers", "1 2\n");
    save("named", "--input=text", "--ids=text");
    assertThat(tester.run(Paths::new, "--input=named", "--source=007").lines())
        .containsExactly("007 0.0", "b 2.0", "http://c/ 5.0", "http://d/ 6.0");
    assertRefused("without a group: expected a URL", "--input=named", "--by=host");
    assertThat(
            tester
                .run(Components::new, "--input=named", "--by=host", "--max-bad-records=2")
                .lines())
        .containsExactly("c c", "d c");

    save("numbered", "--input=numbers");
    assertRefused("has numbers as ids", "--input=numbered", "--ids=text");

    tester.file("cc/host-edges.txt", "5 1\n").file("cc/host-vertices.txt", "1 org.b\n5 org.a\n");
    save("listed", "--input=cc");
    assertThat(tester.run(Components::new, "--input=listed").lines())
        .containsExactly("org.a org.b", "org.b org.b");
    tester.file("more", "5 6\n");
    assertRefused("has no name for the vertex 6", "--input=listed", "--changes=more");
  }

  @Test
  void pagesWithoutAHostCostTheSameHostsInASavedGraphAndCountOnce() {
    String blank =
        IntStream.range(0, 100_000)
            .mapToObj(page -> "about:blank http://b/" + page + "\n")
            .collect(Collectors.joining());
    tester.file("links", "http://a/1 http://b/1\nhttp://c/1 mailto:someone\n" + blank);
    save("graph", "--input=links", "--ids=text");

    assertThat(
            tester
                .run(Components::new, "--input=graph", "--by=host", "--max-bad-records=2")
                .lines())
        .containsExactly("a a", "b a", "c c");
    assertThat(
            tester
                .run(Components::new, "--input=links", "--by=host", "--max-bad-records=100001")
                .lines())
        .containsExactly("a a", "b a", "c c");
  }

  @Test
  void importWritesTheSameFilesAfterCrashes() {
    tester.file("old", text(rows(new Random(3), 100))).partitions(1).crashRuns(5);
    assertThat(tester.run(Import::new, "--input=old", "--rows").fileNames())
        .containsExactly("_SUCCESS", "graph.manifest", "rows-part-00000.bin");
  }

  @Test
  void weightsAndTheTypeOfIdsAreSaved() throws IOException {
    tester.file("weighted", "1 3 0.5\n1 2 4\n3 2 0.25\n").file("changes", "3 2 1.5\n");
    save("graph", "--input=weighted");
    assertThat(tester.run(Paths::new, "--input=graph", "--source=1").lines())
        .containsExactly("1 0.0", "2 0.75", "3 0.5");
    assertThat(tester.run(Paths::new, "--input=graph", "--source=1", "--changes=changes").lines())
        .containsExactly("1 0.0", "2 2.0", "3 0.5");

    tester.file("signed", InputFormatsTest.parquet(Row.Type.INT64, -5, 3));
    save("signedGraph", "--input=signed", "--columns=0,1");
    assertThat(tester.run(Components::new, "--input=signedGraph").lines())
        .containsExactly("-5 -5", "3 -5");
  }

  @Test
  void weightsThatChangesHaveReplacedLeaveNoTraceInTheRanks() {
    String links =
        new Random(5)
            .ints(3000, 0, 120_000)
            .mapToObj(i -> (1 + i / 400) + " " + i % 400 + "\n")
            .collect(Collectors.joining());
    tester.file("old", links + "0 5 0.3\n").file("changes", "0 7\n").file("new", links + "0 7\n");
    assertThat(tester.run(PageRank::new, "--weighted", "--input=old", "--changes=changes").lines())
        .isEqualTo(tester.run(PageRank::new, "--weighted", "--input=new").lines());
  }

  @ParameterizedTest
  @CsvSource({
    "'', -1, --ids=numbers",
    "'', -1, --ids=text",
    "src dst note, -1, --header",
    "src dst note, spam, --header"
  })
  void linkIsSavedThoughNoJobCouldUseItsWeight(String header, String weight, String option) {
    tester.file("links", header + "\n1 2 " + weight + "\n1 3 1\n2 3 1\n3 1 1\n");
    String[] options = {"--input=links", option, "--max-bad-records=9"};
    save("graph", options);
    assertThat(tester.run(PageRank::new, "--input=graph").lines())
        .containsExactlyInAnyOrderElementsOf(tester.run(PageRank::new, options).lines());
    assertThatThrownBy(() -> tester.run(Paths::new, "--input=graph", "--source=1"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("negative");
  }

  @Test
  void theFirstRemovedIdIsNeverTakenForAHeader() {
    tester.file("links", "from to\na b\nb c\n").file("gone", "a\n");
    String[] options = {"--input=links", "--header", "--ids=text", "--removed=gone"};
    assertThat(tester.run(Components::new, options).byKey()).containsOnlyKeys("b", "c");
  }

  @Test
  void aNightMayHaveNoChangesButNotRemoveEverything() {
    tester.file("links", "1 2\n").file("none", "").file("day/_SUCCESS", "").file("all", "1\n");
    assertThat(
            tester.run(Components::new, "--input=links", "--changes=day", "--removed=none").lines())
        .containsExactly("1 1", "2 1");
    assertRefused("holds no links", "--input=links", "--removed=all");
  }

  @ParameterizedTest
  @CsvSource({"numbers, 10", "text, 16"})
  void aDamagedOrIncompleteGraphIsRefused(String ids, int damagedCopies) {
    tester.file("links", text(rows(new Random(4), 100))).partitions(2);
    JobResult saved = tester.run(Import::new, "--input=links", "--rows", "--ids=" + ids);
    int copies = 0;
    for (String victim : saved.fileNames()) {
      List<UnaryOperator<byte[]>> damages =
          List.of(SavedGraphTest::flipOneBit, bytes -> Arrays.copyOf(bytes, bytes.length - 1));
      for (int damage = victim.equals("_SUCCESS") ? 2 : 0; damage <= damages.size(); damage++) {
        String copy = "copy" + copies++;
        saved.fileNames().stream()
            .filter(name -> !name.equals(victim))
            .forEach(name -> tester.file(copy + "/" + name, saved.file(name)));
        if (damage < damages.size()) {
          tester.file(copy + "/" + victim, damages.get(damage).apply(saved.file(victim)));
        }
        boolean lostManifest = victim.equals("graph.manifest") && damage == damages.size();
        assertRefused(
            lostManifest ? "graph.manifest has been removed" : "saved graph", "--input=" + copy);
      }
    }
    assertThat(copies).isEqualTo(damagedCopies);
  }

  @Test
  void aSavedGraphIsNotMixedWithOtherInputOrSavedBothWays() {
    tester.file("links", "1 2\n");
    save("graph", "--input=links");
    assertRefused("must be the only --input", "--input=links", "--input=graph");
    assertRefused("must be the only --input", "--input=links", "--changes=graph");
    assertThatThrownBy(() -> tester.run(Import::new, "--input=links", "--undirected"))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void aFilterThatAppliesOnlyToChangesIsNoted() {
    tester.file("changes", "1 3 false\n");
    tester.file("links", "1 2\n");
    save("graph", "--input=links");
    assertThat(
            tester
                .run(Components::new, "--input=graph", "--changes=changes", "--skip-if=2")
                .notes())
        .anyMatch(note -> note.contains("applies only to its --changes"));
  }

  /** If this fails, the format has changed: give it a new version, and keep reading this one. */
  @Test
  void formatOneStaysReadable() {
    tester.file("graph/_SUCCESS", "");
    tester.file(
        "graph/graph.manifest",
        Base64.getDecoder()
            .decode(
                "VGVzc2VyYSBncmFwaAoAAAABCAYDARNyb3dzLXBhcnQtMDAwMDAuYmluAt4EAZoBvLLb8QUAIV97Fw=="));
    tester.file(
        "graph/rows-part-00000.bin",
        Base64.getDecoder()
            .decode(
                "KLUv/QRI6AEAAAAANQMAAAADAAAAAwAAABECAQgjAQEBAgEhAgIqAVMCAAAAAAAAEEAAAAAAAADgPwAAAAAAANA/AAAAAAEAALiBNLY="));
    assertThat(tester.run(Paths::new, "--input=graph", "--source=1").lines())
        .containsExactly("1 0.0", "2 0.75", "300 0.5", "9 Infinity");
  }

  private void save(String directory, String... options) {
    JobResult saved = tester.partitions(5).run(Import::new, options);
    saved.fileNames().forEach(name -> tester.file(directory + "/" + name, saved.file(name)));
  }

  private void assertRefused(String message, String... options) {
    assertThatThrownBy(() -> tester.run(Components::new, options))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }

  /** Few enough that many pages are mentioned only once. Some have no links. */
  private static Map<Long, List<Long>> rows(Random random, int count) {
    Map<Long, List<Long>> rows = new TreeMap<>();
    while (rows.size() < count) {
      rows.put(random.nextLong(900), random.longs(random.nextInt(4), 0, 1500).boxed().toList());
    }
    return rows;
  }

  /** In no order, and with each page's first link on a line of its own. */
  private static String text(Map<Long, List<Long>> rows) {
    List<String> lines = new ArrayList<>();
    rows.forEach(
        (page, links) -> {
          lines.add(page + (links.isEmpty() ? "" : " " + links.getFirst()));
          lines.add(
              page + links.stream().skip(1).map(to -> " " + to).collect(Collectors.joining()));
        });
    Collections.shuffle(lines, new Random(0));
    return String.join("\n", lines);
  }

  /** Replaces each number by a URL. A host's pages are not all adjacent in the order of the ids. */
  private static String urls(String text) {
    return Pattern.compile("\\d+")
        .matcher(text)
        .replaceAll(
            number -> {
              int page = Integer.parseInt(number.group());
              return (page % 7 == 0 ? "http://SITE" : "https://site") + page / 20 + ".com/" + page;
            });
  }

  private static String[] with(String[] options, String... more) {
    return Stream.concat(Stream.of(options), Stream.of(more)).toArray(String[]::new);
  }

  private static byte[] flipOneBit(byte[] bytes) {
    bytes[bytes.length / 2] ^= 4;
    return bytes;
  }

  @Test
  void aRemovedIdMayLookLikeAComment() {
    tester.file("links.csv", "#top,a\n#,b\nc,d\n").file("gone", "# gone today\n#top\n#\n");
    String[] options = {"--input=links.csv", "--ids=text", "--no-header", "--removed=gone"};
    assertThat(tester.run(Components::new, options).byKey()).containsOnlyKeys("c", "d");
  }

  @ParameterizedTest
  @CsvSource({
    "--removed, 18446744073709551615",
    "--vertices, 18446744073709551615",
    "--changes, 18446744073709551615 3"
  })
  void anUnsignedIdIsNotTakenForTheNegativeOneWithItsBits(String option, String line)
      throws IOException {
    tester.file("signed", InputFormatsTest.parquet(Row.Type.INT64, -1, 3)).file("more", line);
    save("graph", "--input=signed", "--columns=0,1");
    assertRefused("no 64-bit type holds both", "--input=graph", option + "=more");
    assertRefused("no 64-bit type holds both", "--input=signed", "--columns=0,1", option + "=more");
  }

  @Test
  void generatedHashesAreNotMixedWithNegativeIds() throws IOException {
    tester.file("signed", InputFormatsTest.parquet(Row.Type.INT64, -1, 3));
    String input = "--input=generated:web?links=1000&ids=hashed";
    assertRefused("no 64-bit type holds both", input, "--changes=signed", "--columns=0,1");
  }
}
