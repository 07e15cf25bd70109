package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.example.Hoarder;
import org.example.Labelled;
import org.example.Rogue;
import org.example.Rogue.What;
import org.example.Rogue.Where;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.protocol.JobState;
import tessera.protocol.Status;

/**
 * Jobs exit, crash, fill their memory and hang, beside a job that serves. After each, that job must
 * have lost nothing and never have recovered, and no node may have restarted. {@code -Drepeats=N
 * -Dthreads=T} make a soak of the full heaps.
 */
class IsolationIT {
  private static final int WORKERS = 3;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  private static TestCluster cluster;
  private static Set<Long> nodes;
  private static Set<Long> neighboursProcesses;
  private static int jobs;
  private static int updates;

  @BeforeAll
  static void up() throws Exception {
    UserJar.write(work.resolve("jobs.jar"), "next");
    cluster = new TestCluster(work, WORKERS, Integer.getInteger("threads", 1), 1);
    cluster.start("run", "counters", "--detach", "--min-workers", WORKERS).succeeds();
    cluster.start("table", "update", "counters", "counts", 7, 0).succeeds();
    nodes = nodePids();
    neighboursProcesses = childPids();
  }

  @AfterEach
  void theNeighbourPaidNothing() {
    cluster.start("table", "update", "counters", "counts", 7, 1).succeeds();
    assertThat(cluster.start("table", "get", "counters", "counts", 7).succeeds().out().strip())
        .isEqualTo(String.valueOf(++updates));
    assertThat(cluster.job("counters").orElseThrow().events())
        .extracting(eventCount -> eventCount.last().kind())
        .contains("checkpoint")
        .doesNotContain("fault", "recovery", "moved");
    assertThat(nodePids()).isEqualTo(nodes);
    assertThat(childPids()).containsAll(neighboursProcesses);
  }

  /**
   * The nodes are killed while their children are paused, and so cannot notice. Processes that a
   * job has started must end too.
   */
  @AfterAll
  static void down() throws Exception {
    if (cluster != null) {
      try (TestCluster _ = cluster) {
        if (OS.LINUX.isCurrentOs()) {
          rogue(Where.KERNEL, What.START_PROCESS, "--detach").succeeds();
          eventually().until(() -> Files.exists(work.resolve("job-" + jobs + ".started")));
          for (long child : neighboursProcesses) {
            Command.signal("STOP", child);
          }
        }
        cluster.killEverything();
        eventually().until(() -> Results.processesUsing(work).isEmpty());
      }
    }
  }

  @ParameterizedTest(name = "arrays of {0} slots, kept after the failure: {1}")
  @CsvSource({"8, false", "1000, false", "1000000, false", "8, true", "1000000, true"})
  void aKernelThatFillsTheHeapFailsItsJobWithThePlaceAndTheNextJobRuns(int slots, boolean keep)
      throws Exception {
    for (int i = 0; i < Integer.getInteger("repeats", 1); i++) {
      assertThat(run(Hoarder.class, "--slots", slots, "--keep", keep).exitsWith(1).err())
          .contains("OutOfMemoryError", "round 3, partition ", "org.example.Hoarder.hoard");

      Path output = work.resolve("output-" + jobs);
      run(Labelled.class, "--rounds", 4, "--output", output).succeeds();
      assertThat(Results.lines(output)).containsExactly("next 4");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DECLARE | EXIT      | declare: the driver called System.exit | Rogue.declare
          PROGRAM | FILL_HEAP | the program, after round 2             | OutOfMemoryError
          KERNEL  | HALT      | round 3, kernel third: the executor on | halted with status 7
          MERGE   | EXIT      | round 3, partition                     | Rogue.misbehave
          CODEC   | CRASH     | round 3, partition                     | crashed (SIG
          """)
  void aJobThatEndsItsProcessFailsWithThePlace(Where where, What what, String place, String how) {
    assertThat(rogue(where, what).exitsWith(1).err()).contains(place, how);
    assertThat(lastJob().state()).isEqualTo(JobState.FAILED);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aBudgetCoversMemoryOffTheHeap() {
    assertThat(rogue(Where.KERNEL, What.FILL_NATIVE_MEMORY, "--memory", "64m").exitsWith(1).err())
        .contains("round 3", "ran out of memory", "off the heap");
  }

  @ParameterizedTest
  @CsvSource({"DECLARE, SPIN, in declare", "PROGRAM, SPIN, in the program", "KERNEL, PRINT, third"})
  void aJobThatNeverReturnsShowsInStatusAndEndsWhenCancelled(Where where, What what, String shown) {
    Command run = rogue(where, what);
    eventually()
        .until(
            () ->
                Results.names(work).stream()
                    .anyMatch(name -> name.startsWith("job-" + jobs + ".")));
    eventually().until(() -> cluster.start("status").succeeds().out().contains(shown));
    Set<Long> own =
        childPids().stream()
            .filter(pid -> Files.exists(work.resolve("job-" + jobs + "." + pid)))
            .collect(Collectors.toSet());
    assertThat(own).isNotEmpty();

    cluster.start("cancel", "job-" + jobs).succeeds();

    run.exitsWith(1);
    assertThat(lastJob().state()).isEqualTo(JobState.CANCELLED);
    eventually().until(() -> own.stream().noneMatch(IsolationIT::isAlive));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void executorsServeTheNextJobOfTheirJarUnlessTheLastLeftSomethingRunning() {
    rogue(Where.KERNEL, What.NOTHING).succeeds();
    Set<Long> first = executorsOfLastJob();
    rogue(Where.KERNEL, What.NOTHING).succeeds();
    assertThat(executorsOfLastJob()).hasSize(WORKERS).isEqualTo(first);

    rogue(Where.KERNEL, What.LEAVE_RUNNING).succeeds();

    eventually().until(() -> first.stream().noneMatch(IsolationIT::isAlive));
    eventually()
        .until(
            () ->
                Results.processesUsing(work).stream()
                    .noneMatch(
                        each -> each.info().commandLine().orElse("").endsWith("/job-" + jobs)));
  }

  /** The heap has room for what one run keeps, but not for what three do. */
  @ParameterizedTest
  @CsvSource({"KEEP_FOR_THREAD", "KEEP_FOR_EVER"})
  void whatAFinishedJobKeptTakesNoMemoryFromTheNext(What what) {
    for (int run = 0; run < 3; run++) {
      rogue(Where.KERNEL, what, "--memory", "600m").succeeds();
    }
  }

  private static Command rogue(Where where, What what, Object... more) {
    List<Object> own =
        List.of("--where", where, "--what", what, "--mark", work.resolve("job-" + (jobs + 1)));
    return run(Rogue.class, Stream.concat(own.stream(), Stream.of(more)).toArray());
  }

  private static Command run(Class<?> job, Object... options) {
    List<Object> common = List.of("--name", "job-" + ++jobs, "--min-workers", WORKERS);
    return cluster.start("run", "--jar", "jobs.jar", job.getName(), common, List.of(options));
  }

  private static Status.Job lastJob() {
    return cluster.job("job-" + jobs).orElseThrow();
  }

  /** Each worker keeps one idle executor at most, so those that are not the neighbour's. */
  private static Set<Long> executorsOfLastJob() {
    return cluster.client().status().workers().stream()
        .flatMap(worker -> worker.processes().pids().stream())
        .filter(pid -> !neighboursProcesses.contains(pid))
        .collect(Collectors.toSet());
  }

  private static boolean isAlive(long pid) {
    return ProcessHandle.of(pid).isPresent();
  }

  private static Set<Long> nodePids() {
    Status status = cluster.client().status();
    return Stream.concat(
            status.controllers().stream().map(Status.ControllerInfo::pid),
            status.workers().stream().map(Status.Worker::pid))
        .collect(Collectors.toSet());
  }

  private static Set<Long> childPids() {
    return nodes.stream()
        .flatMap(node -> ProcessHandle.of(node).orElseThrow().children())
        .map(ProcessHandle::pid)
        .collect(Collectors.toSet());
  }
}
