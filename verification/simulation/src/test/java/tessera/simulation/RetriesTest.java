package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.Output;
import tessera.api.Program;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.jobs.columns.LoadColumns;
import tessera.protocol.JobSpec;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Submission;

/** Resumes, attaches and drops that come late neither replace what is newer, nor hide a change. */
class RetriesTest {
  private static final String LOAD = "load --graph web --columns id,spam2 --input ";

  private final KeptGraphs graphs = new KeptGraphs(2);
  private boolean broken = true;
  private long checks;

  @BeforeEach
  void keep() {
    graphs.cluster.offer("two", () -> breakable(twoFields()));
    graphs.cluster.offer("breakable-load", () -> breakable(new LoadColumns()));
    graphs.write("links", "1 2\n2 1\n");
    graphs.write("monday", "1 2\n2 x\n");
    graphs.write("tuesday", "1 9\n2 9\n");
    graphs.run("import --input links --keep web");
  }

  @AfterEach
  void close() {
    graphs.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "breakable-" + LOAD + "links",
        "two --graph web --into spam",
        "import --input monday --keep web"
      })
  void resumedJobLeavesALaterJobsColumnAlone(String command) {
    Submission monday = failAndMend(command);
    graphs.run(LOAD + "tuesday");

    monday.resume();

    assertThat(graphs.failureOf(monday)).contains("the column spam2 of the graph web was saved");
    assertThat(graphs.export("spam2")).isEqualTo(Map.of("1", "9.0", "2", "9.0"));
    assertThat(check(monday).outdated()).get().asString().contains("spam2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 1\n", "a 1 1\nc 2 1\n", "a 1 1\nb 2 1\nc 2 1\nd 1 1\n"})
  void jobThatFailedInItsLoadFindsTheSetsOfItsSeedsAnew(String firstSeeds) {
    graphs.write("seeds", firstSeeds);
    graphs.write("monday", "1 2\n".repeat(50_000) + "2 x\n");
    Submission job = failAndMend("pagerank --input monday --seeds seeds --output retried");
    graphs.write("seeds", "a 1 1\nb 2 1\nc 2 1\n");

    job.resume();

    graphs.requireDone(job);
    assertThat(graphs.read("retried"))
        .isEqualTo(graphs.outputOf("pagerank --input monday --seeds seeds"));
  }

  @Test
  void failedJobsAreResumedInTheOrderOfTheirSubmission() {
    Submission first = graphs.start("breakable-" + LOAD + "links");
    graphs.failureOf(first);
    Submission second = failAndMend("breakable-" + LOAD + "tuesday");

    for (Submission job : List.of(first, second)) {
      job.resume();
      graphs.requireDone(job);
    }
  }

  @Test
  void jobIsNotResumedAfterALaterVersionThatWasRolledBack() {
    graphs.run("pagerank --input links --publish ranks");
    Submission monday = failAndMend("pagerank --input monday --publish ranks");
    graphs.run("pagerank --input tuesday --publish ranks");
    graphs.ask(new Request.PromoteVersion("ranks", 3, Optional.empty()));

    monday.resume();

    assertThat(graphs.failureOf(monday)).contains("version 3 of the table ranks was published");
  }

  @ParameterizedTest
  @ValueSource(strings = {"monday", "links"})
  void jobWhoseNameWasTakenIsNotSubmittedAgainByARetry(String input) {
    Submission job = graphs.start("import --keep web --input " + input);
    graphs.await(() -> job.state().stopped());
    JobSpec monday = job.spec();
    job.replace(again(monday, 100).withArguments(List.of("--keep=web", "--input=tuesday")));
    graphs.await(() -> job.state().stopped());

    assertThat(graphs.ask(new Request.Submit(again(monday, 101), Request.Submit.Unless.IT_HAS_RUN)))
        .isInstanceOf(Reply.ResultChecked.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pagerank --start ranks",
        "pagerank --start-table ranks",
        "inlinks --order-by-file ranks"
      })
  void attachNoticesThatEarlierResultsWhichTheJobReadHaveChanged(String command) {
    String rank = "pagerank --publish ranks --output ranks --overwrite --input ";
    graphs.run(rank + "links");
    Submission job = graphs.run(command + " --input links --publish result");
    assertThat(check(job).outdated()).isEmpty();

    graphs.run(rank + "tuesday");

    assertThat(check(job).outdated()).get().asString().contains("ranks has");
  }

  @Test
  void jobThatStartsFromWhatItReplacesIsNotOutdatedByItself() {
    String rank = "pagerank --publish ranks --output ranks --overwrite --input links";
    graphs.run(rank);
    assertThat(check(graphs.run(rank + " --start ranks")).outdated()).isEmpty();
    assertThat(check(graphs.run(rank + " --start-table ranks")).outdated()).isEmpty();
  }

  @Test
  void scoresThatAJobReadsAreNotOverwritten() {
    graphs.run("pagerank --input links --output ranks");
    String command = "inlinks --input links --order-by-file ranks --output ranks --overwrite";
    assertThat(graphs.failureOf(graphs.start(command))).contains("input would be replaced");
  }

  @Test
  void attachNoticesChangesToColumnsThatWereCopiedFromAnotherGraph() {
    graphs.run("import --input links --keep source");
    graphs.run("pagerank --graph source --into pr");
    Submission first = graphs.run("import --graph source --keep web");
    assertThat(check(first).outdated()).isEmpty();
    graphs.run("pagerank --graph source --into pr");
    assertThat(check(first).outdated())
        .contains("the column pr of the graph source has been replaced");

    Submission second = graphs.run("import --graph source --keep web");
    graphs.ask(graphs.drop("pr"));
    assertThat(check(second).outdated())
        .contains("the column pr of the graph web has been dropped");
  }

  @Test
  void graphOfHostsDoesNotDependOnColumns() {
    graphs.writeCrawl(true);
    graphs.run("import --input links --ids text --keep web");
    graphs.run("pagerank --graph web --into pr --iterations 1");
    Submission hosts = graphs.run("import --graph web --by host --keep hosts");
    graphs.ask(graphs.drop("pr"));
    assertThat(check(hosts).outdated()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {KeptInfo.BASE, "spam2"})
  void dropIsRefusedIfAChangeHasCarriedItsPiecesOver(String piece) {
    graphs.run(LOAD + "tuesday");
    Request drop = graphs.drop(piece);
    graphs.run("import --graph web");
    graphs.run("import --graph web");

    assertThat(graphs.ask(drop)).isInstanceOf(Reply.Refused.class);
    assertThat(graphs.columns()).containsExactly("spam2");
  }

  @ParameterizedTest
  @ValueSource(strings = {KeptInfo.BASE, "spam2"})
  void repeatedDropSucceedsAndLeavesWhatCameSince(String piece) {
    graphs.run(LOAD + "tuesday");
    Request drop = graphs.drop(piece);
    assertThat(graphs.ask(drop)).isEqualTo(new Reply.Accepted());
    graphs.run("import --input links --keep web");
    graphs.run(LOAD + "tuesday");
    graphs.run("import --graph web");

    assertThat(graphs.ask(drop)).isEqualTo(new Reply.Accepted());
    assertThat(graphs.columns()).containsExactly("spam2");
  }

  @Test
  void dropOfAGraphIsRefusedIfItHasALaterColumn() {
    Request drop = graphs.drop(KeptInfo.BASE);
    graphs.run(LOAD + "tuesday");

    assertThat(graphs.ask(drop)).isInstanceOf(Reply.Refused.class);
    assertThat(graphs.columns()).containsExactly("spam2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--no-promote"})
  void dropOfATableIsRefusedIfItHasALaterVersionToo(String option) {
    String rank = "pagerank --input links --publish ranks ";
    graphs.run(rank);
    graphs.run(rank + option);

    assertThat(graphs.ask(new Request.DropTable("ranks", 2))).isInstanceOf(Reply.Refused.class);
    assertThat(((Reply.Tables) graphs.ask(new Request.ListVersions("ranks"))).tables()).hasSize(2);
    assertThat(graphs.ask(new Request.DropTable("ranks", 3))).isEqualTo(new Reply.Accepted());
    graphs.run(rank);
    assertThat(graphs.ask(new Request.DropTable("ranks", 3))).isEqualTo(new Reply.Accepted());
    assertThat(((Reply.Tables) graphs.ask(new Request.ListVersions("ranks"))).tables()).hasSize(1);
  }

  @Test
  void failedJobThatIsStartedAfreshLeavesALaterJobsColumnAlone() {
    Submission monday = failAndMend("two --graph web --into spam");
    graphs.run(LOAD + "tuesday");

    graphs.ask(
        new Request.Submit(again(monday.spec(), 100), Request.Submit.Unless.IT_IS_OVERTAKEN));
    graphs.runFor(10);

    assertThat(graphs.export("spam2")).isEqualTo(Map.of("1", "9.0", "2", "9.0"));
  }

  @Test
  void jobThatIsResumedToReplaceLaterResultsDoesSo() {
    Submission monday = failAndMend("two --graph web --into spam");
    graphs.run(LOAD + "tuesday");

    graphs.ask(
        new Request.Resume(monday.spec().name(), Optional.empty(), false, true, Optional.empty()));
    graphs.runFor(10);

    assertThat(graphs.export("spam2")).isEqualTo(Map.of("1", "2", "2", "2"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "import --input links --keep other",
        LOAD + "tuesday",
        "pagerank --input links --publish ranks --no-promote"
      })
  void attachNoticesThatTheJobsOwnResultIsLost(String command) {
    graphs.run("pagerank --input links --publish ranks");
    Submission job = graphs.run(command);
    assertThat(check(job).unreadable()).isEmpty();

    graphs.erase(graphs.cluster.workers());
    graphs.runFor(30);
    graphs.run("pagerank --input links --publish ranks");

    assertThat(check(job).unreadable()).get().asString().contains("no copy on a live worker");
  }

  @Test
  void optionsOfTheJobsOwnNameNoResult() {
    graphs.cluster.offer(
        "own",
        () ->
            (_, options) -> {
              String both = options.text("--publish") + options.text("--keep");
              return controller -> controller.note(both);
            });
    assertThat(check(graphs.run("own --publish news --keep 3")).outdated()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"links", "missing"})
  void runningJobIsCancelledOnlyForOneThatPassesItsChecks(String input) {
    Submission job = graphs.start("pagerank --input links --iterations 1000000 --output ranks");
    graphs.await(job::accepted);
    JobSpec next =
        again(job.spec(), 100).withArguments(List.of("--input", input, "--output=ranks"));

    Reply reply =
        graphs.ask(
            new Request.Submit(
                next,
                Request.Submit.Unless.NAME_IS_KEPT,
                Optional.of(job.spec().submission()),
                Optional.empty()));

    if (input.equals("links")) {
      assertThat(reply).isEqualTo(new Reply.Accepted());
    } else {
      assertThat(reply).isInstanceOf(Reply.Refused.class);
      assertThat(
              ((Reply.Listed) graphs.ask(new Request.ListJobs()))
                  .jobs()
                  .getLast()
                  .state()
                  .stopped())
          .isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rerunThatIsRefusedForItsOutputOrStoreLeavesTheJobRunning(boolean forStore) {
    Submission job = graphs.start("pagerank --input links --iterations 1000000 --output ranks");
    graphs.await(job::accepted);
    JobSpec next = again(job.spec(), 100);
    if (forStore) {
      next = next.withStore(next.directory() + "/ranks/store");
    } else {
      graphs.write("ranks/notes", "not an output");
    }

    Optional<Long> replaced = Optional.of(job.spec().submission());
    Request rerun =
        new Request.Submit(next, Request.Submit.Unless.NAME_IS_KEPT, replaced, Optional.empty());

    assertThat(graphs.ask(rerun)).isInstanceOf(Reply.Refused.class);
    assertThat(
            ((Reply.Listed) graphs.ask(new Request.ListJobs())).jobs().getLast().state().stopped())
        .isFalse();
  }

  @Test
  void copyOfARefusedRequestIsRefusedThoughTheCauseHasGone() {
    JobSpec job =
        again(graphs.run(LOAD + "tuesday").spec(), 100)
            .withArguments(List.of("--graph=web", "--columns=id,a", "--input=late"));
    Request submit =
        new Request.Submit(
            job, Request.Submit.Unless.NAME_IS_KEPT, Optional.empty(), Optional.of(7L));
    assertThat(graphs.ask(submit)).isInstanceOf(Reply.Refused.class);

    graphs.write("late", "1 1\n");

    assertThat(graphs.ask(submit)).isInstanceOf(Reply.Refused.class);
    graphs.cluster.ensemble().depose(0);
    graphs.runFor(10);
    assertThat(graphs.ask(submit)).as("by the next leader").isInstanceOf(Reply.Refused.class);
    assertThat(graphs.ask(new Request.Submit(job))).isEqualTo(new Reply.Accepted());
  }

  private Submission failAndMend(String command) {
    Submission job = graphs.start(command);
    graphs.failureOf(job);
    assertThat(job.accepted()).isTrue();
    graphs.write("monday", "1 2\n");
    broken = false;
    return job;
  }

  private Reply.ResultChecked check(Submission job) {
    JobSpec spec = job.spec();
    return (Reply.ResultChecked)
        graphs.ask(new Request.CheckResult(spec.name(), spec.submission(), checks++));
  }

  private static JobSpec again(JobSpec job, long submission) {
    return new JobSpec(
        job.name(),
        submission,
        job.code(),
        job.jar(),
        job.arguments(),
        job.directory(),
        1,
        2,
        "",
        0,
        0);
  }

  private Job breakable(Job job) {
    return (tables, options) -> {
      Program program = job.declare(tables, options);
      return broken
          ? _ -> {
            throw new IllegalStateException("broken");
          }
          : program;
    };
  }

  /** The names of its columns are known only once it writes a line. */
  private static Job twoFields() {
    return (tables, options) -> {
      Output output = tables.output();
      Graph graph = Graph.declare(tables, "in", GraphInput.from(options, GraphInput.Use.VERTICES));
      var write =
          tables.kernel(
              "write",
              partition ->
                  partition
                      .of(graph)
                      .forEachVertex(
                          page ->
                              partition.of(output).addUnsigned(page.id()).add(1).add(2).endLine()));
      return controller -> controller.pass(write);
    };
  }
}
