package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.protocol.Status;

/** Real processes die at known points, and the results are those of an undisturbed run. */
class RecoveryIT {
  /** A bundled job, the kernels of its rounds and of its output, and its options. */
  enum Work {
    PAGERANK("tessera.jobs.pagerank.PageRank", "spread", "write", "--input links --iterations 12"),
    LEDGER(
        "tessera.jobs.ledger.Ledger",
        "send",
        "write",
        "--rounds 12 --senders 9 --updates 2000 --keys 5000");

    final String type;
    final String roundKernel;
    final String outputKernel;
    final List<String> options;

    Work(String type, String roundKernel, String outputKernel, String options) {
      this.type = type;
      this.roundKernel = roundKernel;
      this.outputKernel = outputKernel;
      this.options = List.of(options.split(" "));
    }
  }

  private static final Map<Work, List<String>> UNDISTURBED = new EnumMap<>(Work.class);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  private static TestCluster cluster;
  private static int jobs;

  private final String name = "job-" + ++jobs;
  private final Path events = work.resolve(name + ".jsonl");
  private final Path bait = work.resolve(name + ".bait");

  @BeforeAll
  static void runUndisturbedOnOneWorker() throws Exception {
    Command.start(
            work, "generate", "graph", "--shape", "web", "--links", "400K", "--output", "links")
        .succeeds();
    UserJar.write(work.resolve("user.jar"), "");
    for (Work job : Work.values()) {
      String code = job.name().toLowerCase();
      Command.start(work, "run", code, job.options, "--output", code, "--workers", 1).succeeds();
      UNDISTURBED.put(job, Results.lines(work.resolve(code)));
      assertThat(UNDISTURBED.get(job)).hasSizeGreaterThan(1000);
    }
    cluster = new TestCluster(work, 4, 3);
  }

  @AfterAll
  static void down() {
    if (cluster != null) {
      cluster.close();
    }
    assertThat(Results.processesUsing(work)).isEmpty();
  }

  @BeforeEach
  void restartTheDead() {
    cluster.up();
  }

  @Test
  void aWorkerKilledDuringLoadingChangesNothing() throws Exception {
    long victim = cluster.worker("worker-2").pid();
    // The driver declares the job twice. The executors are then held in their declarations.
    Command run = start(Work.PAGERANK, "declare", 3);
    run.awaitTrap(bait);
    long id = cluster.job(name).orElseThrow().id();
    eventually()
        .until(
            () ->
                cluster.worker("worker-2").jobs().stream()
                    .anyMatch(job -> job.job() == id && job.epoch() > 0));
    TestCluster.kill(victim);
    eventually()
        .until(() -> ProcessHandle.of(victim).flatMap(each -> each.info().command()).isEmpty());
    Files.delete(bait);
    finishesUndisturbed(Work.PAGERANK, run);
    assertThat(Results.events(events).stream().map(Results::kind))
        .containsSubsequence("fault", "loaded");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWorkerKilledInTheMiddleOfParsingChangesNothing() throws Exception {
    SlowInput input = SlowInput.write(work.resolve("links"), work.resolve("slow.gz"));
    Command run =
        cluster.start(
            List.of("run", "pagerank", "--input", input.file(), "--iterations", 12),
            List.of("--name", name, "--output", name, "--events", events));
    List<Long> workers =
        cluster.client().status().workers().stream().map(Status.Worker::pid).toList();
    long reader = input.pauseItsReader(workers);
    TestCluster.kill(ProcessHandle.of(reader).flatMap(ProcessHandle::parent).orElseThrow().pid());
    finishesUndisturbed(Work.PAGERANK, run);
    assertThat(Results.events(events).stream().map(Results::kind))
        .containsSubsequence("fault", "loaded")
        .containsOnlyOnce("loaded");
  }

  @ParameterizedTest
  @EnumSource
  void aWorkerKilledDuringACheckpointChangesNothing(Work job) throws Exception {
    Command run = start(job, job.roundKernel, 10);
    long victim = run.awaitTrap(bait);
    awaitSavedRound(5);
    // Round 10 reaches two disks of the three that it needs. With only the victim's disk
    // blocked, the other three workers would save it.
    long bystander =
        cluster.client().status().workers().stream()
            .mapToLong(Status.Worker::pid)
            .filter(pid -> pid != victim)
            .findFirst()
            .orElseThrow();
    Path checkpointFiles = blockCheckpointFilesOf(victim);
    Path otherCheckpointFiles = blockCheckpointFilesOf(bystander);
    Files.writeString(bait, "");
    eventually().until(() -> !cluster.job(name).orElseThrow().detail().isEmpty());
    TestCluster.kill(victim);
    Files.delete(otherCheckpointFiles);
    Files.delete(bait);
    finishesUndisturbed(job, run);
    Files.delete(checkpointFiles);
    assertThat(recoveredFrom()).containsExactly(5L);
  }

  /** Takes a worker's checkpoint files away, and puts a file in the place of their directory. */
  private Path blockCheckpointFilesOf(long worker) throws Exception {
    Path checkpointFiles = cluster.stateOf(worker).resolve("checkpoint-files");
    Files.move(checkpointFiles, checkpointFiles.resolveSibling(name + "-checkpoint-files"));
    return Files.createFile(checkpointFiles);
  }

  @ParameterizedTest
  @EnumSource
  void aWorkerKilledDuringARoundChangesNothing(Work job) throws Exception {
    Command run = start(job, job.roundKernel, 8);
    long victim = run.awaitTrap(bait);
    awaitSavedRound(5);
    TestCluster.kill(victim);
    Files.delete(bait);
    finishesUndisturbed(job, run);
    assertThat(recoveredFrom()).containsExactly(5L);
  }

  @Test
  void shuffledUrlsGetTheRanksOfTheNumberedGraphThoughAWorkerIsKilled() throws Exception {
    String graph = "generate graph --shape web --links 400K --files 9 --output urls --ids urls";
    Command.start(work, List.of((graph + " --shuffle --compression zstd").split(" "))).succeeds();
    Files.createFile(bait);
    Command run =
        cluster.start(
            "run",
            UserJar.held(Work.PAGERANK.type, Work.PAGERANK.roundKernel, 8, bait),
            List.of("--name", name, "--output", name, "--events", events, "--checkpoint-every", 5),
            List.of("--input", "urls", "--ids", "text", "--iterations", 12));
    long victim = run.awaitTrap(bait);
    awaitSavedRound(5);
    TestCluster.kill(victim);
    Files.delete(bait);
    run.succeeds();
    // The last digits of a generated URL are its vertex's number.
    List<String> numbered =
        Results.lines(work.resolve(name)).stream()
            .map(line -> line.replaceFirst("^http\\S*-(\\d+)[^\\d ]* ", "$1 "))
            .sorted()
            .toList();
    assertThat(numbered).isEqualTo(UNDISTURBED.get(Work.PAGERANK).stream().sorted().toList());
    assertThat(recoveredFrom()).containsExactly(5L);
  }

  @ParameterizedTest
  @EnumSource
  void aWorkerKilledDuringOutputChangesNothing(Work job) throws Exception {
    Command run = start(job, job.outputKernel, 1);
    TestCluster.kill(run.awaitTrap(bait));
    Files.delete(bait);
    finishesUndisturbed(job, run);
    assertThat(recoveredFrom()).hasSize(1);
  }

  @Test
  void afterEveryProcessIsKilledClusterUpResumesTheJobAndRunIsStillAttached() throws Exception {
    Command run = start(Work.LEDGER, Work.LEDGER.roundKernel, 8);
    run.awaitTrap(bait);
    awaitSavedRound(5);
    cluster.killEverything();
    Files.delete(bait);
    cluster.up();
    finishesUndisturbed(Work.LEDGER, run);
    assertThat(recoveredFrom()).containsOnly(5L);
  }

  @Test
  void aStandbyTakesOverFromAKilledLeader() throws Exception {
    Command run = start(Work.PAGERANK, Work.PAGERANK.roundKernel, 8);
    run.awaitTrap(bait);
    awaitSavedRound(5);
    Status.ControllerInfo leader = cluster.leader();
    TestCluster.kill(leader.pid());
    Files.delete(bait);
    finishesUndisturbed(Work.PAGERANK, run);
    assertThat(cluster.leader().id()).isNotEqualTo(leader.id());
  }

  /** The job is held in its load, where it has no events, so only its clock can know that time. */
  @Test
  void aJobsSecondsAreThoseOfTheWallClockThroughAKilledLeader() throws Exception {
    Instant before = Instant.now();
    Command run = start(Work.PAGERANK, "declare", 3);
    run.awaitTrap(bait);
    Instant held = Instant.now();
    eventually().until(() -> Duration.between(held, Instant.now()).toSeconds() >= 8);
    TestCluster.kill(cluster.leader().pid());
    Files.delete(bait);
    finishesUndisturbed(Work.PAGERANK, run);

    Instant written = Files.getLastModifiedTime(work.resolve(name + "/_SUCCESS")).toInstant();
    assertThat(Results.events(events).getLast().get("seconds").asDouble())
        .isBetween(
            Duration.between(held, written).toMillis() / 1e3 - 0.1,
            Duration.between(before, Instant.now()).toMillis() / 1e3);
  }

  @Test
  void aStandbyTakesOverFromAPausedLeader() throws Exception {
    Command run = start(Work.LEDGER, Work.LEDGER.roundKernel, 8);
    run.awaitTrap(bait);
    long leader = cluster.leader().pid();
    Command.pause(leader);
    try {
      Files.delete(bait);
      finishesUndisturbed(Work.LEDGER, run);
    } finally {
      Command.resume(leader);
    }
  }

  private Command start(Work job, String kernel, int after) throws IOException {
    Files.createFile(bait);
    return cluster.start(
        "run",
        UserJar.held(job.type, kernel, after, bait),
        List.of("--name", name, "--output", name, "--events", events, "--checkpoint-every", 5),
        job.options);
  }

  private void awaitSavedRound(long round) {
    eventually().until(() -> cluster.job(name).orElseThrow().savedRound() == round);
  }

  private void finishesUndisturbed(Work job, Command run) throws IOException {
    run.succeeds();
    assertThat(Results.lines(work.resolve(name))).isEqualTo(UNDISTURBED.get(job));
    assertThat(Results.names(work.resolve(name)))
        .allMatch(file -> file.matches("_SUCCESS|part-.*"));
    assertThat(Results.kind(Results.events(events).getLast())).isEqualTo("done");
  }

  private List<Long> recoveredFrom() {
    return Results.events(events, "recovery").stream()
        .map(event -> event.get("from_round").asLong())
        .toList();
  }
}
