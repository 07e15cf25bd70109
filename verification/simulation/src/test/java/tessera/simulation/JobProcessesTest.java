package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Codec;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.core.spi.Launcher.Role;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedLauncher.SimulatedChild;
import tessera.testkit.world.World;

/** Drivers and executors: their deaths and pauses, their reuse, and the memory that they share. */
class JobProcessesTest {
  private static final long GIB = 1L << 30;

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));
  private int submissions;

  @ParameterizedTest
  @EnumSource(names = {"DRIVER", "EXECUTOR"})
  void aPausedProcessIsReplacedAndOnlyItsOwnJobRecovers(Role role) {
    Submission victim = running("victim", JobSpec.DEFAULT_MEMORY);
    Submission neighbour = running("neighbour", JobSpec.DEFAULT_MEMORY);

    child(role, "victim").process().pauseAlone();

    await(() -> kinds(victim).contains("recovery"));
    assertThat(last(victim, "recovery").get("cause").orElseThrow()).endsWith("stopped answering");
    assertThat(last(victim, "recovery").get("workers")).contains("3");
    world.eventQueue().runFor(10 * SECOND);
    assertThat(kinds(neighbour)).doesNotContain("fault", "recovery", "moved");
  }

  @ParameterizedTest
  @CsvSource({"EXITED, 1", "OUT_OF_MEMORY, 1", "CRASHED, 3", "KILLED, 6"})
  void aJobFailsOnceItsExecutorHasEndedTooOftenInOneRound(Cause cause, int deaths) {
    int[] ended = {0};
    cluster.offer(
        "doomed",
        () ->
            (tables, _) -> {
              var die =
                  tables.kernel(
                      "die",
                      partition -> {
                        if (partition.index() == 0) {
                          ended[0]++;
                          child(Role.EXECUTOR, "doomed").end(new ProcessExit(cause, "ended"));
                        }
                      });
              return controller -> controller.round(die);
            });
    Submission job = submit("doomed", JobSpec.DEFAULT_MEMORY);

    await(() -> job.state().stopped());

    assertThat(ended[0]).isEqualTo(deaths);
    assertThat(job.failure().orElseThrow().message())
        .startsWith("round 1, kernel die: the executor on worker-0 ended");
  }

  @Test
  void crashesWithProgressBetweenThemNeverFailAJob() {
    Submission job = running("lucky", JobSpec.DEFAULT_MEMORY);
    for (int crash = 0; crash < 8; crash++) {
      child(crash % 2 == 0 ? Role.EXECUTOR : Role.DRIVER, "lucky")
          .end(new ProcessExit(Cause.CRASHED, "crashed"));
      world.eventQueue().runFor(2 * SECOND);
    }
    assertThat(job.state()).isEqualTo(JobState.RUNNING);
    assertThat(kinds(job)).filteredOn("recovery"::equals).hasSize(8);
  }

  @Test
  void aJobWaitsForItsBudgetAndMeanwhileHoldsNone() {
    Submission first = running("first", 3 * GIB);
    cluster.offer("second", () -> JobProcessesTest::count);
    Submission second = submit("second", 3 * GIB);
    await(() -> kinds(second).contains("waiting"));
    assertThat(last(second, "waiting").get("message").orElseThrow()).contains("for memory");

    running("small", 2 * GIB);
    assertThat(second.state()).isEqualTo(JobState.WAITING);

    first.cancel();
    await(() -> kinds(second).contains("round"));
  }

  @Test
  void whenJobsWithoutBudgetsTakeTooMuchTheOneThatIsGrowingFails() {
    Submission steady = running("steady", JobSpec.DEFAULT_MEMORY);
    child(Role.EXECUTOR, "steady").setResidentBytes(4 * GIB);
    world.eventQueue().runFor(30 * SECOND);
    Submission growing = running("growing", JobSpec.DEFAULT_MEMORY);

    child(Role.EXECUTOR, "growing").setResidentBytes(2 * GIB);

    await(() -> growing.state().stopped());
    assertThat(growing.failure().orElseThrow().kind()).isEqualTo(Failure.Kind.MEMORY);
    assertThat(kinds(steady)).doesNotContain("fault", "failed");
  }

  @Test
  void jobsThatGrowFastTogetherAreStoppedCloseToTheWorkersMemory() {
    List<Submission> jobs =
        List.of(running("one", JobSpec.DEFAULT_MEMORY), running("two", JobSpec.DEFAULT_MEMORY));
    List<SimulatedChild> executors =
        List.of(child(Role.EXECUTOR, "one"), child(Role.EXECUTOR, "two"));
    long eachBytes = 0;

    // Together they take 7 GiB a second.
    while (executors.stream().allMatch(each -> each.process().running())) {
      eachBytes += 7 * GIB / 2000;
      for (SimulatedChild executor : executors) {
        executor.setResidentBytes(eachBytes);
      }
      world.eventQueue().runFor(SECOND / 1000);
    }

    // Each JVM is allowed a quarter of a GiB besides.
    assertThat(2 * eachBytes).isLessThan(Cluster.MEMORY_BYTES + GIB / 2 + GIB / 8);
    await(() -> jobs.stream().anyMatch(job -> job.state().stopped()));
  }

  @Test
  void starvedDriverWithAFullHeapIsNotStartedAgain() {
    Submission job = running("hoarder", JobSpec.DEFAULT_MEMORY);
    SimulatedChild driver = child(Role.DRIVER, "hoarder");
    driver.setResidentBytes(driver.heapBytes());

    driver.collectGarbageForEver();

    await(() -> job.state().stopped() || kinds(job).contains("fault"));
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
  }

  @Test
  void aFinishedJobsProcessesServeTheNextAndACancelledJobsAreKilled() {
    cluster.offer("short", () -> (_, _) -> _ -> {});
    Submission finished = submit("short", JobSpec.DEFAULT_MEMORY);
    await(() -> finished.state() == JobState.DONE);
    List<SimulatedChild> used = List.of(child(Role.DRIVER, "short"), child(Role.EXECUTOR, "short"));

    Submission next = running("next", JobSpec.DEFAULT_MEMORY);
    assertThat(used).extracting(SimulatedChild::job).containsOnly("next");

    next.cancel();
    await(() -> used.stream().noneMatch(child -> child.process().running()));
  }

  @Test
  void aJobNeverLearnsOfAnIdleProcessThatWasPaused() {
    world.eventQueue().runFor(2 * SECOND);
    child(Role.DRIVER, "").process().pauseAlone();
    child(Role.EXECUTOR, "").process().pauseAlone();

    assertThat(kinds(running("job", JobSpec.DEFAULT_MEMORY))).doesNotContain("fault");
  }

  private Submission running(String name, long memoryBytes) {
    cluster.offer(name, () -> JobProcessesTest::count);
    Submission job = submit(name, memoryBytes);
    await(() -> kinds(job).contains("checkpoint"));
    return job;
  }

  private Submission submit(String name, long memoryBytes) {
    JobSpec spec =
        new JobSpec(
            name, ++submissions, name, new byte[0], List.of(), "/", 3, 5, "", 3, memoryBytes);
    Submission submission = new Submission(cluster, spec);
    submission.submit();
    return submission;
  }

  /** The job's driver, or its executor on the first worker. */
  private SimulatedChild child(Role role, String job) {
    Machine machine = (role == Role.DRIVER ? cluster.controllers() : cluster.workers()).getFirst();
    return machine.process().orElseThrow().children().stream()
        .filter(child -> child.job().equals(job))
        .findFirst()
        .orElseThrow();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 30 * SECOND)).isTrue();
  }

  private static List<String> kinds(Submission job) {
    return job.events().stream().map(Event::kind).toList();
  }

  private static Event last(Submission job, String kind) {
    return job.events().get(kinds(job).lastIndexOf(kind));
  }

  /** Runs rounds until it is cancelled. */
  private static Program count(Tables tables, Options options) {
    LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    var add = tables.kernel("add", partition -> partition.of(counts).update(partition.index(), 1));
    return controller ->
        controller.loop(
            Codec.LONG,
            0L,
            _ -> true,
            round -> {
              controller.round(add);
              return round + 1;
            });
  }
}
