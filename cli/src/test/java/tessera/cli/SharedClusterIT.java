package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.example.Labelled;
import org.example.Trapped;
import org.example.Trapped.Trap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.JobState;
import tessera.protocol.Status;

/** Many jobs, some of them broken, on one cluster that outlasts them all. */
class SharedClusterIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  private static TestCluster cluster;
  private static int jobs;

  private final String name = "job-" + ++jobs;
  private final Path output = work.resolve(name);
  private final Path events = work.resolve(name + ".jsonl");
  private final Path bait = work.resolve(name + ".bait");

  @BeforeAll
  static void up() throws Exception {
    UserJar.write(work.resolve("red.jar"), "red");
    UserJar.write(work.resolve("blue.jar"), "blue");
    cluster = new TestCluster(work, 3, 1);
  }

  @AfterAll
  static void down() {
    if (cluster != null) {
      cluster.close();
    }
    assertThat(Results.processesUsing(work)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"THROW, the trap has sprung", "EXHAUST_MEMORY, OutOfMemoryError"})
  void aBrokenKernelFailsItsJobAloneAndResumeGoesOnFromTheCheckpoint(Trap trap, String cause)
      throws IOException {
    Command run = startTrapped(trap).exitsWith(1);
    assertThat(run.err()).contains(cause, "round 8", "partition 1", "org.example.Trapped.spring");
    assertThat(Results.names(output)).isEmpty();
    assertThat(cluster.job(name).orElseThrow().state()).isEqualTo(JobState.FAILED);
    long saved = cluster.job(name).orElseThrow().savedRound();

    runLabelled("blue.jar", name + "-next").succeeds();
    assertThat(Results.lines(work.resolve(name + "-next"))).containsExactly("blue 4");

    Files.delete(bait);
    Path resumed = work.resolve(name + "-resumed.jsonl");
    cluster.start("resume", name, "--events", resumed).succeeds();
    assertThat(Results.lines(output)).containsExactly("red 10");
    List<JsonNode> earlier = Results.events(events);
    List<JsonNode> all = Results.events(resumed);
    assertThat(all.subList(0, earlier.size())).isEqualTo(earlier);
    assertThat(
            all.stream().skip(earlier.size()).filter(event -> Results.kind(event).equals("round")))
        .hasSize(10 - (int) saved);
  }

  @Test
  void twoJarsWithTheSameClassesRunSideBySide() throws IOException {
    Command red = startTrapped(Trap.WAIT, "--partitions", 2);
    red.awaitTrap(bait);
    Command blue = runLabelled("blue.jar", name + "-blue", "--name", name + "-blue");
    eventually().until(() -> cluster.job(name + "-blue").isPresent());
    Files.delete(bait);

    red.succeeds();
    blue.succeeds();
    assertThat(Results.lines(output)).containsExactly("red 10");
    assertThat(Results.lines(work.resolve(name + "-blue"))).containsExactly("blue 4");
  }

  @Test
  void statusSaysWhomTheBarrierWaitsForAndCancelStopsTheJob() throws IOException {
    Command run = startTrapped(Trap.WAIT);
    long held = run.awaitTrap(bait);
    JsonNode status =
        eventually()
            .until(
                () -> Results.json(cluster.start("status", "--json").succeeds().out()),
                json -> find(json.get("jobs"), "name", name).get("waiting_for").size() == 1);
    JsonNode job = find(status.get("jobs"), "name", name);
    JsonNode worker = find(status.get("workers"), "pid", "" + held);
    assertThat(job.get("state").asText()).isEqualTo("running");
    assertThat(job.get("round").asInt()).isEqualTo(7);
    assertThat(job.get("waiting_for")).containsExactly(worker.get("id"));
    assertThat(worker.get("partitions").asInt()).isPositive();
    assertThat(Path.of(worker.get("state_dir").asText())).isDirectory();
    assertThat(status.at("/controllers/0/leader").asBoolean()).isTrue();
    // The text leaves out a wait of under half a second.
    eventually()
        .until(() -> cluster.job(name).orElseThrow().waitingFor().getFirst().millis() >= 500);
    assertThat(cluster.start("status").succeeds().out())
        .contains("for " + worker.get("id").asText());

    cluster.start("cancel", name).succeeds();
    Files.delete(bait);
    assertThat(run.exitsWith(1).err()).contains("cancelled");
    assertThat(Results.names(output)).isEmpty();
    assertThat(cluster.start("resume", name, "--detach").exitsWith(1).err()).contains("cancelled");
    assertThat(cluster.start("cancel", "nothing").exitsWith(2).err()).contains("nothing");
  }

  @Test
  void aJobOutlivesTheCommandThatSubmittedIt() throws IOException {
    Command run = startTrapped(Trap.WAIT);
    run.awaitTrap(bait);
    run.process().destroy();
    assertThat(run.exitsWith(1).err()).contains("Detached");
    Files.delete(bait);

    cluster.start("resume", name).succeeds();
    cluster.start("resume", name, "--detach").succeeds();
    assertThat(Results.lines(output)).containsExactly("red 10");
  }

  @Test
  void overwriteReplacesTheOldOutputOnlyIfTheJobSucceeds() throws IOException {
    runLabelled("blue.jar", name).succeeds();
    runLabelled("red.jar", name).exitsWith(2);
    startTrapped(Trap.THROW, "--overwrite").exitsWith(1);
    assertThat(Results.lines(output)).containsExactly("blue 4");

    runLabelled("red.jar", name, "--overwrite").succeeds();
    assertThat(Results.lines(output)).containsExactly("red 4");
  }

  @Test
  void aSecondJobIsRefusedWhateverItCallsTheOutputAndFromAnyCluster() throws IOException {
    Command owner = startTrapped(Trap.WAIT);
    owner.awaitTrap(bait);
    Path link = Files.createSymbolicLink(work.resolve(name + "-link"), work);
    String alias = link.resolve(name).toString();

    Command sameCluster = runLabelled("blue.jar", alias, "--overwrite");
    Command ownCluster =
        Command.start(
            work,
            List.of("run", "--jar", "blue.jar", Labelled.class.getName(), "--rounds", 4),
            List.of("--workers", 1, "--output", alias, "--overwrite"));
    try {
      assertThat(sameCluster.exitsWith(2).err()).contains(name + " is writing to " + alias);
      assertThat(ownCluster.exitsWith(2).err()).contains(name + " is writing to " + alias);
    } finally {
      Files.delete(bait);
      Files.delete(link);
    }
    owner.succeeds();
    assertThat(Results.lines(output)).containsExactly("red 10");
    assertThat(Results.json(Files.readString(output.resolve("_SUCCESS"))).get("job").asText())
        .isEqualTo(name);
  }

  @Test
  void resumeDoesNotReportSuccessForAnOutputThatHasBeenReplaced() {
    runLabelled("blue.jar", name, "--name", name).succeeds();
    runLabelled("red.jar", name, "--name", name + "-later", "--overwrite").succeeds();

    assertThat(cluster.start("resume", name).exitsWith(1).err()).contains(name + "-later");
  }

  @Test
  void aReloadRefusesOtherContentButNotOtherPermissionsOrANewHardLink() throws IOException {
    Path input = Files.writeString(work.resolve(name + ".edges"), "1 2\n2 3\n3 1\n");
    FileTime modified = Files.getLastModifiedTime(input);
    Files.createFile(bait);
    cluster
        .start(
            List.of("run", "--jar", "red.jar", Trapped.class.getName(), "--name", name),
            List.of("--trap", Trap.THROW, "--kernel", "spread", "--after", 8, "--bait", bait),
            List.of("--job", PageRank.class.getName(), "--input", input, "--output", output),
            List.of("--checkpoint-every", 2))
        .exitsWith(1);
    Files.delete(bait);

    Files.setLastModifiedTime(Files.writeString(input, "1 3\n2 1\n3 2\n"), modified);
    assertThat(cluster.start("resume", name).exitsWith(2).err()).contains("changed");

    Files.setLastModifiedTime(Files.writeString(input, "1 2\n2 3\n3 1\n"), modified);
    Files.setPosixFilePermissions(input, PosixFilePermissions.fromString("r--------"));
    Files.createLink(work.resolve(name + ".link"), input);
    cluster.start("resume", name).succeeds();
    assertThat(Results.lines(output)).hasSize(3);
  }

  @Test
  void anUpdateCountsOnceThroughARestartAndAnUnknownOutcome() throws Exception {
    assertThat(cluster.start("run", "counters", "--detach").succeeds().out())
        .isEqualTo("counters\n");
    assertThat(table("get", "7").succeeds().out()).isEqualTo("absent\n");
    table("update", "7", "40", "--id", "first").succeeds();
    table("update", "7", "-3").succeeds();

    Command.start(work, "cluster", "down", "cluster").succeeds();
    table("update", "7", "1000", "--timeout", "0.3").exitsWith(1);
    cluster.up();

    table("update", "7", "40", "--id", "first").succeeds();
    assertThat(table("get", "7").succeeds().out()).isEqualTo("37\n");

    List<Status.Worker> workers = cluster.client().status().workers();
    for (Status.Worker worker : workers) {
      Command.pause(worker.pid());
    }
    Command unsure = table("update", "7", "5", "--id", "second", "--timeout", "3");
    unsure.status();
    for (Status.Worker worker : workers) {
      Command.resume(worker.pid());
    }
    assertThat(unsure.exitsWith(3).err()).contains("unknown");
    table("update", "7", "5", "--id", "second").succeeds();
    assertThat(table("get", "7").succeeds().out()).isEqualTo("42\n");
    cluster.start("table", "get", "counters", "nothing", "7").exitsWith(2);
    cluster.start("cancel", "counters").succeeds();
  }

  @Test
  void theReadmesJobCompilesAndRuns() throws IOException {
    String job = Markdown.at("README.md").blocks("java").getFirst();
    Path classes =
        Tools.compile(
            work,
            "InDegrees",
            "package org.example; import tessera.api.*; import tessera.graph.*;" + job);
    Tools.run("jar", "cf", work.resolve("degrees.jar"), "-C", classes, ".");
    Files.writeString(work.resolve("links"), "1 2\n3 2\n2 1\n");

    cluster
        .start(
            "run",
            "--jar",
            "degrees.jar",
            "org.example.InDegrees",
            "--input",
            "links",
            "--output",
            output)
        .succeeds();
    assertThat(Results.lines(output)).containsExactly("1 1", "2 2", "3 0");
  }

  private static Command table(String verb, String... rest) {
    return cluster.start("table", verb, "counters", "counts", List.of(rest));
  }

  private static JsonNode find(JsonNode objects, String field, String value) {
    return objects
        .valueStream()
        .filter(each -> each.get(field).asText().equals(value))
        .findFirst()
        .orElseThrow();
  }

  private static Command runLabelled(String jar, String output, Object... more) {
    return cluster.start(
        "run",
        "--jar",
        jar,
        Labelled.class.getName(),
        "--rounds",
        4,
        "--output",
        output,
        List.of(more));
  }

  private Command startTrapped(Trap trap, Object... more) throws IOException {
    Files.createFile(bait);
    return cluster.start(
        List.of("run", "--jar", "red.jar", Trapped.class.getName(), "--name", name),
        List.of("--trap", trap, "--kernel", "count", "--after", 8, "--bait", bait),
        List.of("--job", Labelled.class.getName(), "--rounds", 10, "--output", output),
        List.of("--events", events, "--checkpoint-every", 2),
        List.of(more));
  }
}
