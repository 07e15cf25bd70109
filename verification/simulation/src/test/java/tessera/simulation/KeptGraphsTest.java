package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.Tables;
import tessera.core.step.KeptInput;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.components.WeakComponents;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;

/** What kept graphs and their columns do without faults. Jobs on the files are the reference. */
class KeptGraphsTest {
  private static final String CHANGES = " --changes changes --removed removed";

  private final KeptGraphs graphs = new KeptGraphs(1);
  private String files = "";

  @AfterEach
  void close() {
    graphs.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void columnsHaveTheBitsOfRunsFromFilesHoweverTheyAreCut(boolean urls) {
    keep(urls);
    String source = " --source " + KeptGraphs.idOf(10, urls);

    for (String job :
        List.of(
            "pagerank",
            "pagerank --reverse",
            "pagerank --undirected",
            "pagerank --weighted",
            "components",
            "bfs" + source)) {
      Map<String, String> expected = graphs.outputOf(job + files);
      assertThat(graphs.outputOf(job + " --graph web --into result")).isEqualTo(expected);
      graphs.partitions += 3;
      assertThat(graphs.export("result")).as(job).isEqualTo(expected);
    }
  }

  @Test
  void columnHasTheLinesFromBeforeAndAfterABuild() {
    keep(false);
    Job job =
        (tables, options) -> {
          Graph links =
              Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW));
          WeakComponents components = WeakComponents.declare(tables, links);
          Output output = tables.output();
          var write =
              tables.kernel(
                  "write",
                  Codec.BOOLEAN,
                  (partition, sinks) ->
                      partition
                          .of(links)
                          .forEachVertex(
                              page -> {
                                if (sinks == (page.outDegree() == 0)) {
                                  partition
                                      .of(output)
                                      .add(page.id())
                                      .add(page.outDegree())
                                      .endLine();
                                }
                              }));
          return controller -> {
            controller.pass(write, true);
            components.run(controller);
            controller.pass(write, false);
          };
        };
    graphs.cluster.offer("degrees", () -> job);

    Map<String, String> lines = graphs.outputOf("degrees --graph web --into degree");

    assertThat(graphs.export("degree")).isEqualTo(lines);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesCarryColumnsOver(boolean urls) {
    keep(urls);
    Map<String, String> ranks = graphs.outputOf("pagerank --graph web --into pr");
    Map<String, String> labels = graphs.outputOf("components --graph web --into label");
    Map<String, String> changed = graphs.outputOf("pagerank" + files + CHANGES);
    assertThat(changed)
        .containsKey(KeptGraphs.idOf(33, urls))
        .doesNotContainKey(KeptGraphs.idOf(0, urls));
    Map<String, String> expected = new TreeMap<>();
    // The label is a page that has been dropped, and a name goes with its page.
    changed
        .keySet()
        .forEach(
            id ->
                expected.put(
                    id,
                    ranks.getOrDefault(id, "0.0")
                        + " "
                        + (urls ? id : labels.getOrDefault(id, id))));

    for (int partitions : new int[] {0, 7}) {
      graphs.run("import --graph web" + CHANGES);
      graphs.partitions = partitions;

      assertThat(graphs.export("pr,label")).isEqualTo(expected);
      assertThat(graphs.outputOf("pagerank --graph web")).isEqualTo(changed);
    }
  }

  @ParameterizedTest
  @CsvSource({"'', ''", "'', --weighted", "--weighted, ''", "--weighted, --weighted"})
  void jobThatWouldBuildTheSameLayoutRunsNoTask(String ofImport, String ofJob) {
    graphs.write("weights", "a b 3\na c 0.5\nb c 1\nc a 2\nc b 7\nd a 1\n");
    graphs.run("import --input weights --ids text --keep web " + ofImport);
    Map<String, String> expected = graphs.outputOf("pagerank --input weights --ids text " + ofJob);

    Submission job = graphs.run("pagerank --graph web --output ranks " + ofJob);

    assertThat(graphs.read("ranks")).isEqualTo(expected);
    // Only a load that has read rows counts bad records.
    assertThat(job.events().stream().allMatch(event -> event.get("bad_records").isEmpty()))
        .isEqualTo(ofImport.equals(ofJob));
  }

  /** With that option the names are numbered anew, without the gaps that the change has left. */
  @ParameterizedTest
  @ValueSource(strings = {"", " --internal-weight 0"})
  void labelsThatWereSavedAfterOneChangeSurviveTheNext(String option) {
    keep(true);
    graphs.run("import --graph web" + CHANGES);
    Map<String, String> labels = graphs.outputOf("components --graph web --into label" + option);
    assertThat(graphs.export("label")).isEqualTo(labels);
    graphs.write("more", "http://a.example/ http://b.example/\n");

    graphs.run("import --graph web --changes more");

    assertThat(graphs.export("label"))
        .containsAllEntriesOf(labels)
        .containsEntry("http://a.example/", "http://a.example/");
  }

  @Test
  void graphOfHostsTakesChangesOfHostsButNotOfPages() {
    graphs.write("log", "http://a.com/1 http://b.com/1\n");
    graphs.write("of-hosts", "b.com c.com\n");
    graphs.write("pages.jsonl", "{\"src\":\"http://a.com/1\",\"dst\":\"http://c.com/\"}\n");
    graphs.run("import --input log --ids text --keep web");
    graphs.run("import --graph web --by host --keep hosts");
    graphs.run("import --graph hosts --changes of-hosts");

    assertThat(graphs.outputOf("pagerank --graph hosts")).hasSize(3);
    assertThat(failureOf("import --graph hosts --changes log")).contains("hosts or domains");
    assertThat(failureOf("import --graph hosts --changes pages.jsonl"))
        .contains("hosts or domains");
  }

  @Test
  void graphOfHostsIsBuiltFromTheStoredRowsAndCanBeKept() {
    keep(true);
    Map<String, String> expected = graphs.outputOf("pagerank --by host" + files);

    graphs.run("import --graph web --by host --keep hosts");
    graphs.run("pagerank --graph hosts --into pr");

    assertThat(graphs.outputOf("pagerank --graph web --by host")).isEqualTo(expected);
    assertThat(graphs.outputOf("export --graph hosts --columns pr")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void columnsAreLoadedById(boolean urls) {
    keep(urls);
    IntFunction<String> id = page -> KeptGraphs.idOf(page, urls);
    graphs.write(
        "spam", "%s 0.5 7\n%s -1 8\n%s 2 9\n".formatted(id.apply(3), id.apply(10), id.apply(999)));
    graphs.write("twice", "%s 1\n%s 1\n".formatted(id.apply(3), id.apply(3)));

    Submission load = graphs.run("load --graph web --input spam --columns id,spam,age");

    Map<String, String> loaded = graphs.export("spam,age");
    loaded.values().removeIf("0.0 0.0"::equals);
    assertThat(loaded).isEqualTo(Map.of(id.apply(3), "0.5 7.0", id.apply(10), "-1.0 8.0"));
    assertThat(load.events().toString()).contains("Left out 1 of 3 records");
    assertThat(failureOf("load --graph web --input twice --columns id,spam"))
        .contains("2 records for " + id.apply(3));
  }

  @Test
  void usersJobSavesSeveralColumnsForSomeVertices() {
    keep(false);

    graphs.cluster.offer("degrees", Degrees::new);
    graphs.run("degrees --graph web --into d");

    assertThat(graphs.export("d,d2")).containsEntry("3", "1 0.5").containsEntry("6", "-1 NaN");
  }

  @Test
  void idThatAnOutputCannotHoldIsRefusedOnlyForThatOutput() {
    graphs.write("links.csv", "a,\"b\nc\"\n");
    graphs.run("import --input links.csv --no-header --ids text --keep web");

    graphs.run("pagerank --graph web --into pr");

    assertThat(failureOf("export --graph web --columns pr --output o"))
        .startsWith("kept:web: expected");
    assertThat(failureOf("pagerank --graph web --output p")).startsWith("kept:web: expected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"export --columns n", "pagerank"})
  void idThatAnOutputCannotHoldIsNotRefusedOnceAConditionLeavesItOut(String job) {
    graphs.write("links.csv", "a,\"b\nc\"\n");
    graphs.run("import --input links.csv --no-header --ids text --keep web");
    graphs.run("iterate --graph web --state n=out_degree --into n");

    assertThat(graphs.outputOf(job + " --graph web --where n>0")).containsOnlyKeys("a");
    assertThat(failureOf(job + " --graph web --where n<2 --output o")).contains("line break");
  }

  @Test
  void failedImportIsNotResumedOverALaterOne() {
    graphs.write("bad", "1 x\n");
    Submission early = graphs.start("import --input bad --keep web");
    assertThat(graphs.failureOf(early)).contains("bad");
    keep(false);

    assertThat(graphs.ask(new Request.Resume(early.spec().name())).toString())
        .contains("the graph web was saved after");
  }

  @Test
  void servingJobSavesTheKeptGraphAsItsInput() {
    keep(true);
    List<Long> counted = new ArrayList<>();
    graphs.cluster.offer(
        "serving",
        () ->
            (tables, options) -> {
              Graph graph =
                  Graph.declare(tables, "graph", GraphInput.from(options, GraphInput.Use.FOLLOW));
              ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
              return controller -> {
                counted.add(graph.edgeCount(controller));
                controller.serveForever();
              };
            });

    Submission job = graphs.start("serving --graph web");
    graphs.await(() -> !counted.isEmpty() || job.state().stopped());

    assertThat(job.failure()).isEmpty();
    assertThat(counted).containsExactly(602L);
  }

  @Test
  void verticesThatAListNamesKeepTheirNames() {
    graphs.write("hosts/vertices/part-0.txt", "0\torg.b\n1\torg.a\n5\torg.c\n");
    graphs.write("hosts/edges/part-0.txt", "0\t1\n1\t0\n");
    graphs.run("import --input hosts --keep web");

    graphs.run("components --graph web --into label");

    assertThat(graphs.export("label"))
        .isEqualTo(Map.of("org.b", "org.b", "org.a", "org.b", "org.c", "org.c"));
  }

  @Test
  void mistakesAreNamed() {
    keep(true);
    graphs.run("pagerank --graph web --into pr");

    assertThat(failureOf("pagerank --graph other --into pr")).contains("no kept graph named other");
    assertThat(failureOf("export --graph web --columns rank --output o"))
        .contains("no column rank; it has pr");
    assertThat(failureOf("pagerank --graph web")).contains("needs the option --output");
    assertThat(failureOf("pagerank --into pr" + files)).contains("needs --graph");
    assertThat(failureOf("pagerank --graph web --into pr" + files)).contains("not both");
    assertThat(failureOf("pagerank --graph web --into pr --by host")).contains("own vertices");
    assertThat(failureOf("pagerank --graph web --into pr" + CHANGES)).contains("own vertices");
    assertThat(failureOf("pagerank --graph web --into a,b")).contains("names 2 columns");
    assertThat(failureOf("pagerank --graph web --into pr --columns 1,0")).contains("--columns");
    assertThat(failureOf("import --graph web --by host")).contains("a name of its own");
    assertThat(graphs.columns()).containsExactly("pr");
  }

  @Test
  void runningJobKeepsItsVersionButSavesNothingToAnother() {
    keep(true);
    Map<String, String> expected = graphs.outputOf("pagerank --iterations 100" + files);
    Submission reader = graphs.start("pagerank --graph web --iterations 100 --output old");
    Submission writer = graphs.start("pagerank --graph web --iterations 100 --into pr");
    graphs.await(() -> reader.accepted() && writer.accepted());

    graphs.ask(graphs.drop(KeptInfo.BASE));
    graphs.cluster.workers().forEach(Machine::kill);
    graphs.runFor(60);
    graphs.cluster.workers().forEach(graphs.cluster::start);

    assertThat(graphs.failureOf(writer))
        .contains("the graph web has been dropped since this job began");
    graphs.requireDone(reader);
    assertThat(graphs.read("old")).isEqualTo(expected);
    assertThat(graphs.web()).isEmpty();
  }

  @Test
  void changeAndColumnThatRaceNeverBothSucceedWithOneLost() {
    keep(false);
    // Both are admitted before either can run.
    graphs.cluster.workers().forEach(Machine::kill);
    Submission column = graphs.start("pagerank --graph web --iterations 1 --into pr");
    Submission change = graphs.start("import --graph web" + CHANGES);

    graphs.await(() -> column.accepted() && change.accepted());
    graphs.cluster.workers().forEach(graphs.cluster::start);
    graphs.await(() -> column.state().stopped() && change.state().stopped());

    assertThat(Stream.of(column, change).flatMap(job -> job.failure().stream()))
        .singleElement()
        .satisfies(failure -> assertThat(failure.message()).contains("since this job began"));
    assertThat(graphs.columns()).hasSize(column.failure().isEmpty() ? 1 : 0);
  }

  @Test
  void attachingNoticesThatTheGraphOrTheColumnHasChanged() {
    keep(false);
    Submission first = graphs.run("pagerank --graph web --into pr");
    assertThat(outdated(first)).isEmpty();
    Submission second = graphs.run("pagerank --graph web --into pr");
    assertThat(outdated(first)).contains("the column pr of the graph web has been replaced");

    Submission change = graphs.run("import --graph web" + CHANGES);
    graphs.run("pagerank --graph web --into pr");

    assertThat(outdated(second)).contains("the graph web has been replaced");
    assertThat(outdated(change)).isEmpty();
  }

  @Test
  void attachingNoticesAColumnThatChoseThePagesOfAGraphOfHosts() {
    keep(true);
    graphs.run("pagerank --graph web --into pr");
    graphs.run("pagerank --graph web --into other");
    Submission hosts = graphs.run("import --graph web --where pr>0 --by host --keep hosts");

    graphs.run("pagerank --graph web --into other");
    assertThat(outdated(hosts)).isEmpty();
    graphs.run("pagerank --graph web --into pr");
    assertThat(outdated(hosts)).contains("the column pr of the graph web has been replaced");
  }

  @Test
  void columnOfAFieldCannotGetANameThatFormulasReserve() {
    keep(false);

    assertThat(failureOf("iterate --graph web --state degree=70 --state score=1 --into out"))
        .contains("out_degree has a meaning in formulas");
    assertThat(graphs.columns()).isEmpty();
  }

  @Test
  void columnsOfOneJobShareTheDescriptionOfTheirParts() {
    keep(false);
    graphs.run(
        "iterate --graph web --into x"
            + IntStream.range(0, 30)
                .mapToObj(each -> " --state c%d=%1$d".formatted(each))
                .collect(Collectors.joining()));
    graphs.run("import --graph web");

    var opened = (Reply.OpenedKept) graphs.ask(new Request.OpenKept("web"));

    assertThat(Wire.decode(KeptInput.class, opened.input()).layouts()).hasSize(2);
    assertThat(graphs.export("x_c17").values()).containsOnly("17.0");
  }

  @Test
  void tableWhoseFilesWouldFillTheMetadataStoreIsRefusedAndOtherJobsGoOn() {
    keep(false);
    graphs.cluster.offer(
        "model",
        () ->
            (tables, _) -> {
              Output output = tables.output();
              var write =
                  tables.kernel(
                      "write",
                      partition -> partition.of(output).add(partition.index()).add(1).endLine());
              return controller -> {
                controller.pass(write);
                controller.write(output, "model", new byte[15 << 20]);
              };
            });
    for (int night = 0; night < 6; night++) {
      graphs.run("model --publish models --keep-versions 10");
    }

    assertThat(failureOf("model --publish models")).contains("no room", "--keep-versions");
    graphs.run("pagerank --graph web --into pr");
    for (int night = 0; night < 4; night++) {
      graphs.run("model --publish models --keep-versions 6");
    }
    graphs.run("pagerank --graph web --publish ranks");
  }

  @Test
  void dropFreesTheDisksAndALateRepeatLeavesALaterGraphAlone() {
    keep(false);
    graphs.run("pagerank --graph web --into a");
    graphs.run("pagerank --graph web --into b");
    assertThat(((Reply.Described) graphs.ask(new Request.Describe())).status().saved())
        .extracting(Status.Saved::owner)
        .containsExactly(
            "the column a of the graph web", "the column b of the graph web", "the graph web");
    graphs.ask(graphs.drop("a"));
    assertThat(graphs.columns()).containsExactly("b");
    Request drop = graphs.drop(KeptInfo.BASE);

    graphs.ask(drop);
    graphs.runFor(90);

    assertThat(graphs.cluster.workers())
        .allMatch(
            worker -> worker.disk().filesUnder(Cluster.STATE + "/checkpoint-files").isEmpty());
    keep(false);
    graphs.ask(drop);
    assertThat(graphs.web()).isPresent();
  }

  private void keep(boolean urls) {
    graphs.writeCrawl(urls);
    files = " --input links" + (urls ? " --ids text" : "");
    graphs.run("import --keep web" + files);
  }

  private String failureOf(String command) {
    return graphs.failureOf(graphs.start(command));
  }

  private Optional<String> outdated(Submission job) {
    Request check = new Request.CheckResult(job.spec().name(), job.spec().submission(), 0);
    return ((Reply.ResultChecked) graphs.ask(check)).outdated();
  }

  /** Writes lines only for vertices with edges, and knows nothing of kept graphs. */
  private static final class Degrees implements Job {
    @Override
    public Program declare(Tables tables, Options options) {
      Output output = tables.output();
      Graph graph = Graph.declare(tables, "graph", GraphInput.from(options, GraphInput.Use.FOLLOW));
      var write =
          tables.kernel(
              "write",
              partition ->
                  partition
                      .of(graph)
                      .forEachVertex(
                          vertex -> {
                            if (vertex.outDegree() > 0) {
                              partition
                                  .of(output)
                                  .addUnsigned(vertex.id())
                                  .add(vertex.outDegree())
                                  .add(0.5)
                                  .endLine();
                            }
                          }));
      return controller -> controller.pass(write);
    }
  }

  private void keepNormalized(String destination) {
    graphs.write("log", "HTTP://A.example http://b.example\nhttp://b.example http://c.example\n");
    graphs.run("import --input log --normalize " + destination);
  }

  @ParameterizedTest
  @CsvSource({
    "--keep web, --graph web, --keep next, --graph next",
    "--output web, --input web, --output next, --input next"
  })
  void normalizedGraphTakesAnySpellingOfItsPages(
      String first, String ofFirst, String second, String ofSecond) {
    keepNormalized(first);
    graphs.write("changes", "http://B.example:80 http://D.example#top\n");
    graphs.write("list", "HTTP://A.example\n");
    graphs.run("import %s --changes changes %s".formatted(ofFirst, second));

    for (String option : List.of("", " --normalize")) {
      assertThat(graphs.outputOf("pagerank --removed list " + ofSecond + option))
          .containsOnlyKeys("http://b.example/", "http://d.example/");
      assertThat(graphs.outputOf("pagerank --seeds list " + ofSecond + option)).hasSize(3);
      assertThat(graphs.outputOf("bfs --source http://B.example " + ofSecond + option))
          .containsEntry("http://d.example/", "1");
    }
  }

  @Test
  void removedIdThatIsNoUrlMatchesNothingInANormalizedGraph() {
    graphs.write("log", "http://a/ http://b/\nhttp://b/ http://c/\n");
    graphs.write("list", "dns:a\nHTTP://A\n");
    graphs.run("import --input log --normalize --keep web");

    for (String graph : List.of("--graph web", "--input log --normalize")) {
      assertThat(graphs.outputOf("pagerank --removed list " + graph))
          .containsOnlyKeys("http://b/", "http://c/");
    }
  }

  @Test
  void removedPagesOfAnotherGraphAreNotNormalized() {
    graphs.write("log", "http://a/ http://b/\nhttp://b/ http://c/\n");
    graphs.write("list", "HTTP://A\n");
    graphs.run("import --input log --ids text --keep web");

    assertThat(graphs.outputOf("pagerank --graph web --removed list")).hasSize(3);
    assertThat(failureOf("import --graph web --removed list --normalize")).contains("--normalize");
  }

  @Test
  void loadedValueGoesToThePageOfAnySpellingAndTheNormalOneWins() {
    keepNormalized("--keep web");
    graphs.write("spam", "HTTP://A.example 1\nhttp://b.example/ 2\nhttp://b.example/#x 3\n");
    graphs.run("load --graph web --input spam --columns id,spam");

    assertThat(graphs.export("spam").values()).containsExactly("1.0", "2.0", "0.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://a.example", "HTTP://A.example/"})
  void pageWithTwoRecordsAndNoneInItsNormalSpellingIsRefused(String other) {
    keepNormalized("--keep web");
    graphs.write("spam", "http://b.example/ 2\nhttp://a.example 1\n" + other + " 1\n");

    assertThat(failureOf("load --graph web --input spam --columns id,spam"))
        .contains("has 2 records for http://a.example/");
  }

  @Test
  void graphOfHostsTakesAnySpellingOfAHostThatItLacks() {
    graphs.write("log", "http://a.com/1 http://b.com/1\n");
    graphs.write("odd", "b.com C.com\n");
    graphs.write("seeds", "A.com.\nC.com\n");
    graphs.run("import --input log --by host --keep web");
    graphs.run("import --graph web --changes odd");

    assertThat(graphs.outputOf("pagerank --graph web --seeds seeds --iterations 0"))
        .containsEntry("a.com", "0.5")
        .containsEntry("C.com", "0.5");
    assertThat(graphs.outputOf("bfs --graph web --source B.COM")).containsEntry("C.com", "1");
  }

  @Test
  void verticesThatAListHasNamedAreLoadedByTheirNamesOrNumbers() {
    graphs.write("crawl/vertices", "0\tcom.a\n1\tcom.b\n2\t1\n");
    graphs.write("crawl/edges", "0\t1\n1\t2\n");
    graphs.write("names", "com.a 5\n1 7\ncom.gone 9\n");
    graphs.write("numbers", "0 5\n2 7\nnone 9\n");
    graphs.run("import --input crawl --keep web");

    for (String file : List.of("names", "numbers")) {
      graphs.run("load --graph web --input %s --columns id,%<s".formatted(file));

      assertThat(graphs.export(file)).isEqualTo(Map.of("com.a", "5.0", "com.b", "0.0", "1", "7.0"));
    }
  }

  @Test
  void columnsThatDifferInCaseAreExportedTogether() {
    keep(false);
    graphs.write("values", "10 1 2\n");
    graphs.run("load --graph web --input values --columns 0,1,2 --into A,a");

    assertThat(graphs.export("A,a")).containsEntry("10", "1.0 2.0");
  }

  @Test
  void headerThatRepeatsTheColumnsNeedsNoOption() {
    keep(false);
    graphs.write("values.csv", "id,spam\n10,0.5\n");
    graphs.run("load --graph web --input values.csv --columns id,spam");

    assertThat(graphs.export("spam")).containsEntry("10", "0.5");
  }
}
