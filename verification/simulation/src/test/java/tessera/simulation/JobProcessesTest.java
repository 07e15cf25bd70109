package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.Tables;
import tessera.core.spi.Launcher.Role;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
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
  private final SimulatedClient client = new SimulatedClient(cluster, "client", 2 * SECOND);
  private int submissions;
  private int minWorkers = 3;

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

  /** The kernel of one partition ends its executor, wherever it runs. */
  @ParameterizedTest
  @CsvSource({"EXITED, 1", "OUT_OF_MEMORY, 1", "FULL_HEAP, 2", "CRASHED, 2", "KILLED, 6"})
  void aJobThatEndsItsExecutorEverywhereFails(Cause cause, int deaths) {
    List<Machine> ended = new ArrayList<>();
    Submission job = endingItsExecutor(cause, ended, partition -> partition.index() == 0);

    await(() -> job.state().stopped());

    assertThat(ended).hasSize(deaths);
    assertThat(job.failure().orElseThrow().message())
        .startsWith(
            "round 1, kernel die: the executor on " + cluster.nameOf(ended.getLast()) + " ended");
    assertThat(job.failure().orElseThrow().kind() == Failure.Kind.MEMORY)
        .isEqualTo(cause == Cause.OUT_OF_MEMORY || cause == Cause.FULL_HEAP);
  }

  @ParameterizedTest
  @CsvSource({"CRASHED, 1", "FULL_HEAP, 1", "KILLED, 2"})
  void aMachineWhoseExecutorsAlwaysEndIsLeftOutAndNamed(Cause cause, int deaths) {
    Machine bad = cluster.workers().getFirst();
    List<Machine> ended = new ArrayList<>();
    Submission job = endingItsExecutor(cause, ended, _ -> world.currentMachine().equals(bad));

    await(() -> job.state().stopped());

    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(ended).hasSize(deaths);
    assertThat(status().jobs().getFirst().detail())
        .isEqualTo("worker-0 is left out: its executor ended");
    running("next", JobSpec.DEFAULT_MEMORY);
    assertThat(status().workers()).allMatch(worker -> worker.partitions() == 1);
  }

  @Test
  void aJobWithNoOtherMachineFailsAtItsThirdCrash() {
    cluster.workers().subList(1, 3).forEach(Machine::kill);
    minWorkers = 1;
    List<Machine> ended = new ArrayList<>();
    Submission job = endingItsExecutor(Cause.CRASHED, ended, partition -> partition.index() == 0);

    await(() -> job.state().stopped());

    assertThat(job.state()).isEqualTo(JobState.FAILED);
    assertThat(ended).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"false, 2, cannot start", "true, 7, has not started"})
  void aMachineWhoseExecutorsNeverStartDelaysAJobOnce(boolean hang, int seconds, String reason) {
    breakExecutors(cluster.workers().get(1), hang);
    cluster.offer("job", () -> JobProcessesTest::count);
    Submission job = submit("job", JobSpec.DEFAULT_MEMORY);

    assertThat(world.eventQueue().runUntil(() -> kinds(job).contains("round"), seconds * SECOND))
        .isTrue();
    assertThat(status().workers().get(1).excluded())
        .startsWith("is left out of job: its executor " + reason);

    child(Role.DRIVER, "job").kill();
    long killed = world.eventQueue().now();
    await(() -> kinds(job).contains("recovery"));
    assertThat(world.eventQueue().now() - killed - child(Role.DRIVER, "job").startedLateByNanos())
        .isLessThanOrEqualTo(SECOND);
  }

  @Test
  void aNewJobDoesNotWaitForEverForOneBusyWorker() {
    running("first", JobSpec.DEFAULT_MEMORY);
    child(Role.EXECUTOR, "first").setResidentBytes(4 * GIB);
    world.eventQueue().runFor(SECOND);
    minWorkers = 1;

    running("second", 3 * GIB);
  }

  @Test
  void crashesWithProgressBetweenThemNeverFailAJob() {
    Submission job = running("lucky", JobSpec.DEFAULT_MEMORY);
    for (int crash = 0; crash < 8; crash++) {
      Machine member = cluster.workers().get(lastMember());
      (crash % 2 == 0 ? child(member, "lucky") : child(Role.DRIVER, "lucky"))
          .end(new ProcessExit(Cause.CRASHED, "crashed"));
      long before = furthestRound(job);
      world.eventQueue().runFor(2 * SECOND);
      // Now and then a process takes seconds to start. The last few events may be on their way.
      await(() -> furthestRound(job) > before + 5);
    }
    assertThat(job.state()).isEqualTo(JobState.RUNNING);
    assertThat(kinds(job)).filteredOn("recovery"::equals).hasSize(8);
  }

  private static long furthestRound(Submission job) {
    return job.events().stream()
        .flatMap(event -> event.get("round").stream())
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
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
  void ofTwoJobsThatDoNotFitTogetherOneWaitsForTheOthersEnd() {
    List<Submission> jobs =
        List.of(running("one", JobSpec.DEFAULT_MEMORY), running("two", JobSpec.DEFAULT_MEMORY));
    Map<String, Long> kept = Map.of("one", 4 * GIB, "two", 2 * GIB);

    keepAndMakeGarbage(kept, 20);

    assertThat(jobs)
        .extracting(Submission::state)
        .containsExactlyInAnyOrder(JobState.RUNNING, JobState.WAITING);
    int waiting = jobs.getFirst().state() == JobState.WAITING ? 0 : 1;
    assertThat(last(jobs.get(waiting), "waiting").get("message").orElseThrow())
        .contains("for memory");
    assertThat(status().workers())
        .allMatch(worker -> worker.processes().executors().get(waiting).reservedBytes() == 0);
    jobs.get(1 - waiting).cancel();
    keepAndMakeGarbage(kept, 5);
    assertThat(jobs.get(waiting).state()).isEqualTo(JobState.RUNNING);
    assertThat(last(jobs.get(waiting), "recovery").get("workers")).contains("3");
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
    world.eventQueue().runFor(10 * SECOND);
    assertThat(jobs).extracting(JobProcessesTest::restarts).containsExactlyInAnyOrder(0L, 1L);
  }

  @Test
  void jobsWhoseGarbageSwellsTheirHeapsAreNotKilledForIt() {
    List<Submission> jobs =
        List.of(running("one", JobSpec.DEFAULT_MEMORY), running("two", JobSpec.DEFAULT_MEMORY));
    List<SimulatedChild> executors =
        List.of(child(Role.EXECUTOR, "one"), child(Role.EXECUTOR, "two"));
    executors.forEach(each -> each.shrinkTo(GIB / 8));

    // Each takes 2 GiB a second.
    for (int step = 0; step < 1000; step++) {
      executors.forEach(each -> each.setResidentBytes(each.residentBytes() + GIB / 50));
      world.eventQueue().runFor(SECOND / 100);
    }

    assertThat(jobs).allSatisfy(job -> assertThat(kinds(job)).doesNotContain("fault", "failed"));
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "2, 30", "4, 0", "4, 5"})
  void jobsWhoseGarbageOutrunsACollectionAreNotKilledForIt(int count, int secondsApart) {
    List<Submission> jobs = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (int job = 0; job < count; job++) {
      names.add("job-" + job);
      cluster.offer(names.getLast(), () -> JobProcessesTest::count);
      jobs.add(submit(names.getLast(), JobSpec.DEFAULT_MEMORY));
      makeGarbage(names, secondsApart);
    }

    makeGarbage(names, 30);

    assertThat(jobs).allMatch(job -> job.state() == JobState.RUNNING);
    assertThat(status().workers()).allMatch(worker -> worker.excluded().isEmpty());
  }

  /** A worker evicts in the very call that asks for a collection. */
  @Test
  void jobsWhoseGarbageFillsTheirHeapsAtOnceAreNotFailedForIt() {
    List<Submission> jobs =
        List.of(running("one", JobSpec.DEFAULT_MEMORY), running("two", JobSpec.DEFAULT_MEMORY));

    for (String name : List.of("one", "two")) {
      SimulatedChild executor = child(Role.EXECUTOR, name);
      executor.shrinkTo(GIB / 8);
      executor.setResidentBytes(executor.heapBytes());
    }
    world.eventQueue().runFor(10 * SECOND);

    assertThat(jobs).allMatch(job -> job.state() == JobState.RUNNING);
    assertThat(jobs).extracting(JobProcessesTest::restarts).containsExactlyInAnyOrder(0L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"2600, 128", "3000, 128", "2400, 1300"})
  void jobThatKeepsMoreThanAnEqualShareDoesNotFailForAnothersGarbage(long largeMib, long smallMib) {
    Submission small = running("small", JobSpec.DEFAULT_MEMORY);
    Submission large = running("large", JobSpec.DEFAULT_MEMORY);
    makeGarbage(List.of("small", "large"), 10);
    assertThat(child(Role.EXECUTOR, "large").heapBytes()).isLessThan(largeMib << 20);

    keepAndMakeGarbage(Map.of("small", smallMib << 20, "large", largeMib << 20), 25);

    assertThat(List.of(small, large)).allMatch(job -> job.state() == JobState.RUNNING);
    long restarts = restarts(small) + restarts(large);
    keepAndMakeGarbage(Map.of("small", smallMib << 20, "large", largeMib << 20), 10);
    assertThat(restarts(small) + restarts(large)).isEqualTo(restarts);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void norDoesItIfEitherServes(boolean largeServes, boolean smallServes) {
    Submission small = smallServes ? serving("small") : running("small", JobSpec.DEFAULT_MEMORY);
    Submission large = largeServes ? serving("large") : running("large", JobSpec.DEFAULT_MEMORY);
    makeGarbage(List.of("small", "large"), 10);

    keepAndMakeGarbage(Map.of("small", GIB / 8, "large", 5 * GIB / 2), 25);

    assertThat(List.of(small, large)).allMatch(job -> job.state() == JobState.RUNNING);
  }

  @Test
  void jobThatFitsNoHeapSoonFailsAlone() {
    Submission small = running("small", JobSpec.DEFAULT_MEMORY);
    Submission large = running("large", JobSpec.DEFAULT_MEMORY);
    makeGarbage(List.of("small", "large"), 10);
    long before = restarts(large);

    keepAndMakeGarbage(Map.of("small", GIB / 8, "large", 6 * GIB), 25);

    assertThat(large.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
    assertThat(restarts(large) - before).isEqualTo(3);
    assertThat(small.state()).isEqualTo(JobState.RUNNING);
  }

  /** A budget leaves each size of worker another share of its memory. */
  @Test
  void jobThatFitsNoHeapFailsOnUnlikeWorkersToo() {
    cluster.addWorker(2 * GIB, 2 * GIB);
    minWorkers = 4;
    Submission serving = serving("serving", GIB);
    Submission small = running("small", JobSpec.DEFAULT_MEMORY);
    Submission large = running("large", JobSpec.DEFAULT_MEMORY);
    makeGarbage(List.of("small", "large"), 10);
    long before = restarts(large);

    keepAndMakeGarbage(Map.of("small", GIB / 8, "large", 6 * GIB), 25);

    assertThat(restarts(large) - before).isLessThanOrEqualTo(3);
    assertThat(large.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
    assertThat(List.of(serving, small)).allMatch(job -> job.state() == JobState.RUNNING);
  }

  @ParameterizedTest
  @CsvSource({"1800, 700, 1500", "1600, 900, 1500"})
  void threeJobsThatGrowInTurnFailNoneOfThem(long largeMib, long mib, long laterMib) {
    Submission one = running("one", JobSpec.DEFAULT_MEMORY);
    Submission two = running("two", JobSpec.DEFAULT_MEMORY);
    Submission large = running("large", JobSpec.DEFAULT_MEMORY);
    makeGarbage(List.of("one", "two", "large"), 10);
    keepAndMakeGarbage(Map.of("one", GIB / 8, "two", GIB / 8, "large", largeMib << 20), 25);
    assertThat(large.state()).isEqualTo(JobState.RUNNING);

    keepAndMakeGarbage(Map.of("one", mib << 20, "two", GIB / 8, "large", largeMib << 20), 10);
    keepAndMakeGarbage(Map.of("one", mib << 20, "two", mib << 20, "large", largeMib << 20), 10);
    keepAndMakeGarbage(
        Map.of("one", laterMib << 20, "two", laterMib << 20, "large", largeMib << 20), 25);

    assertThat(List.of(one, two)).allMatch(job -> job.state() == JobState.RUNNING);
    assertThat(large.state().stopped()).isFalse();
  }

  @Test
  void jobThatLeaksBesideALargeOneFailsAlone() {
    Submission small = running("small", JobSpec.DEFAULT_MEMORY);
    Submission large = largeBeside("small");

    keepAndMakeGarbage(Map.of("small", 6 * GIB, "large", 3 * GIB), 25);

    assertThat(large.state()).isEqualTo(JobState.RUNNING);
    // Both come to need over half of the memory. If the large one asks first, the other waits.
    if (small.state() == JobState.WAITING) {
      large.cancel();
      keepAndMakeGarbage(Map.of("small", 6 * GIB), 10);
    }
    assertThat(small.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
  }

  /** A job that has come to keep more than an equal share. */
  private Submission largeBeside(String other) {
    Submission large = running("large", JobSpec.DEFAULT_MEMORY);
    makeGarbage(List.of(other, "large"), 10);
    keepAndMakeGarbage(Map.of(other, GIB / 8, "large", 3 * GIB), 10);
    assertThat(large.state()).isEqualTo(JobState.RUNNING);
    return large;
  }

  @Test
  void jobThatCouldOnlyWaitForOneThatServesFails() {
    Submission serving = serving();

    Submission batch = running("batch", JobSpec.DEFAULT_MEMORY);

    keepAndMakeGarbage(Map.of("serving", 3 * GIB, "batch", 3 * GIB), 25);

    assertThat(serving.state()).isEqualTo(JobState.RUNNING);
    assertThat(batch.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
  }

  @Test
  void reservationOutlastsItsLeader() {
    Submission small = running("small", JobSpec.DEFAULT_MEMORY);
    Submission large = largeBeside("small");
    long heapBytes = child(Role.EXECUTOR, "large").heapBytes();

    Machine leader = cluster.ensemble().leader();
    leader.kill();
    cluster.start(leader);
    keepAndMakeGarbage(Map.of("small", GIB / 8, "large", 3 * GIB), 15);

    assertThat(List.of(small, large)).allMatch(job -> job.state() == JobState.RUNNING);
    assertThat(child(Role.EXECUTOR, "large").heapBytes()).isEqualTo(heapBytes);
  }

  @Test
  void jobWithAReducedHeapGetsAllOfItOnceItIsAloneAndNeedsIt() {
    Submission steady = steadyJob();
    long wholeHeap = child(Role.EXECUTOR, "steady").heapBytes();
    Submission late = running("late", JobSpec.DEFAULT_MEMORY);
    makeGarbage(List.of("late"), 10);
    assertThat(child(Role.EXECUTOR, "late").heapBytes()).isLessThan(3 * GIB / 2);
    assertThat(kinds(steady)).doesNotContain("fault", "failed");
    steady.cancel();
    world.eventQueue().runFor(5 * SECOND);

    child(Role.EXECUTOR, "late").end(new ProcessExit(Cause.OUT_OF_MEMORY, "ran out of memory"));
    world.eventQueue().runFor(10 * SECOND);

    assertThat(late.state()).isEqualTo(JobState.RUNNING);
    assertThat(child(Role.EXECUTOR, "late").heapBytes()).isEqualTo(wholeHeap);
  }

  @Test
  void jobWithAReducedHeapGetsAllOfItOnceTheJobThatItMadeRoomForHasEnded() {
    running("small", JobSpec.DEFAULT_MEMORY);
    Submission steady = steadyJob();
    Submission late = running("late", JobSpec.DEFAULT_MEMORY);
    makeGarbage(List.of("late"), 10);
    assertThat(child(Role.EXECUTOR, "late").heapBytes()).isLessThan(2 * GIB);

    steady.cancel();
    world.eventQueue().runFor(5 * SECOND);

    keepAndMakeGarbage(Map.of("late", 4 * GIB), 10);

    assertThat(late.state()).isEqualTo(JobState.RUNNING);
    assertThat(child(Role.EXECUTOR, "late").heapBytes())
        .isEqualTo(child(Role.EXECUTOR, "small").heapBytes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstLoadThatOutgrowsItsShareGetsMore(boolean serves) {
    cluster.workers().subList(1, 3).forEach(Machine::kill);
    minWorkers = 1;
    world.shared().put(World.SHARED + "/links", "0 1\n".getBytes(StandardCharsets.UTF_8));
    running("steady", JobSpec.DEFAULT_MEMORY);
    long wholeHeap = child(Role.EXECUTOR, "steady").heapBytes();
    child(Role.EXECUTOR, "steady").setResidentBytes(3 * GIB);
    world.eventQueue().runFor(30 * SECOND);
    cluster.offer(
        "graph",
        () ->
            (tables, options) -> {
              GraphInput input = GraphInput.from(options, GraphInput.Use.SEND_ALONG);
              var reservation = new Graph.Reservation(0, wholeHeap / 4 * 3, 0);
              var _ = Graph.declare(tables, "links", input, reservation);
              if (serves) {
                ServedTable.declare(
                    tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
              }
              return serves ? Controller::serveForever : count(tables, options);
            });
    Submission job = submit("graph", JobSpec.DEFAULT_MEMORY, "--input", World.SHARED + "/links");
    Machine worker = cluster.workers().getFirst();
    await(
        () ->
            worker.process().orElseThrow().children().stream()
                .anyMatch(each -> each.job().equals("graph")));
    SimulatedChild swollen = child(Role.EXECUTOR, "graph");
    swollen.process().pauseAlone();
    swollen.setResidentBytes(wholeHeap);
    await(
        () ->
            worker.process().orElseThrow().children().stream()
                .anyMatch(each -> each.job().equals("graph") && each.heapBytes() < wholeHeap));

    world.eventQueue().runFor(20 * SECOND);

    assertThat(job.state()).isEqualTo(JobState.RUNNING);
    assertThat(kinds(job)).contains("loaded");
  }

  @Test
  void longUsedMemoryIsNotGivenUpForAJobThatWasEvicted() {
    Submission steady = steadyJob();
    running("late", JobSpec.DEFAULT_MEMORY);
    makeGarbage(List.of("late"), 10);

    child(Role.EXECUTOR, "steady").setResidentBytes(4 * GIB + GIB / 2);
    makeGarbage(List.of("late"), 10);

    assertThat(kinds(steady)).doesNotContain("fault", "failed");
  }

  @Test
  void batchJobIsNotKilledForAServingJobsGarbage() {
    Submission serving = serving();
    Submission batch = running("batch", JobSpec.DEFAULT_MEMORY);

    makeGarbage(List.of("serving", "batch"), 30);

    assertThat(List.of(serving, batch)).allMatch(job -> job.state() == JobState.RUNNING);
  }

  @Test
  void servingJobThatOutgrowsItsShareTakesABatchJobsReservation() {
    Submission serving = serving();
    long wholeHeap = child(Role.EXECUTOR, "serving").heapBytes();
    Submission large = largeBeside("serving");

    keepAndMakeGarbage(Map.of("serving", 4 * GIB, "large", 3 * GIB), 25);

    assertThat(serving.state()).isEqualTo(JobState.RUNNING);
    assertThat(child(Role.EXECUTOR, "serving").heapBytes()).isEqualTo(wholeHeap);
    assertThat(large.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
  }

  @Test
  void servingJobThatFitsNoHeapBesideABudgetWaitsForItsEnd() {
    Submission serving = serving();
    Submission budgeted = running("budgeted", 3 * GIB);
    child(Role.EXECUTOR, "budgeted").setResidentBytes(3 * GIB);

    keepAndMakeGarbage(Map.of("serving", 4 * GIB), 15);
    assertThat(serving.state()).isEqualTo(JobState.WAITING);
    assertThat(kinds(budgeted)).doesNotContain("fault", "failed");

    budgeted.cancel();
    keepAndMakeGarbage(Map.of("serving", 4 * GIB), 10);
    assertThat(serving.state()).isEqualTo(JobState.RUNNING);
  }

  private Submission serving() {
    return serving("serving");
  }

  private Submission serving(String name) {
    return serving(name, JobSpec.DEFAULT_MEMORY);
  }

  private Submission serving(String name, long memoryBytes) {
    cluster.offer(
        name,
        () ->
            (tables, _) -> {
              ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
              return Controller::serveForever;
            });
    Submission job = submit(name, memoryBytes);
    await(() -> job.state() == JobState.RUNNING);
    return job;
  }

  /** It has long used 4 GiB on the first worker. */
  private Submission steadyJob() {
    Submission steady = running("steady", JobSpec.DEFAULT_MEMORY);
    child(Role.EXECUTOR, "steady").setResidentBytes(4 * GIB);
    world.eventQueue().runFor(30 * SECOND);
    return steady;
  }

  /** These jobs' executors fill their heaps at 5 GiB a second, and collect only once a second. */
  private void makeGarbage(List<String> jobs, int seconds) {
    for (int step = 0; step < 100 * seconds; step++) {
      for (SimulatedChild each : cluster.workers().getFirst().process().orElseThrow().children()) {
        if (jobs.contains(each.job())) {
          long grown = Math.min(each.heapBytes(), each.residentBytes() + GIB / 20);
          each.setResidentBytes(step % 100 == 99 ? GIB / 8 : grown);
        }
      }
      world.eventQueue().runFor(SECOND / 100);
    }
  }

  /**
   * These jobs keep so many bytes, and run out in a smaller heap. They fill the rest with garbage
   * at 5 GiB a second, and a collection frees only a tenth of the heap.
   */
  private void keepAndMakeGarbage(Map<String, Long> kept, int seconds) {
    for (int step = 0; step < 100 * seconds; step++) {
      for (SimulatedChild each :
          List.copyOf(cluster.workers().getFirst().process().orElseThrow().children())) {
        Long bytes = kept.get(each.job());
        if (bytes == null) {
          continue;
        }
        long grown = Math.min(each.heapBytes(), each.residentBytes() + GIB / 20);
        each.setResidentBytes(step % 100 == 99 ? grown / 10 * 9 : grown);

        if (grown == each.heapBytes() && grown < bytes) {
          each.end(new ProcessExit(Cause.OUT_OF_MEMORY, "ran out of memory"));
        }
      }
      world.eventQueue().runFor(SECOND / 100);
    }
  }

  private static long restarts(Submission job) {
    return kinds(job).stream().filter("fault"::equals).count();
  }

  @Test
  void driverThatIsSilentWithAFullHeapGetsOneMoreAttempt() {
    Submission job = running("hoarder", JobSpec.DEFAULT_MEMORY);
    fillHeapOfDriver("hoarder");
    await(() -> kinds(job).contains("fault"));
    await(
        () ->
            cluster.controllers().getFirst().process().orElseThrow().children().stream()
                .anyMatch(child -> child.job().equals("hoarder")));
    fillHeapOfDriver("hoarder");

    await(() -> job.state().stopped());

    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
  }

  @Test
  void starvedExecutorWithAFullHeapDoesNotFailItsJob() {
    Submission job = running("starved", JobSpec.DEFAULT_MEMORY);
    SimulatedChild executor = child(Role.EXECUTOR, "starved");
    executor.setResidentBytes(executor.heapBytes());
    executor.collectGarbageForEver();

    await(() -> kinds(job).contains("recovery"));

    assertThat(last(job, "recovery").get("workers")).contains("2");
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
  void aJobIsBlamedForMemoryOffTheHeapOnlyInAProcessOfItsOwn() {
    cluster.offer("short", () -> (_, _) -> _ -> {});
    Submission finished = submit("short", GIB);
    await(() -> finished.state() == JobState.DONE);
    SimulatedChild reused = child(Role.EXECUTOR, "short");
    Submission next = running("next", GIB);

    assertThat(reused.job()).isEqualTo("next");
    reused.setResidentBytes(2 * GIB);
    await(() -> kinds(next).contains("recovery") || next.state() == JobState.FAILED);
    assertThat(next.state()).isEqualTo(JobState.RUNNING);

    child(Role.EXECUTOR, "next").setResidentBytes(2 * GIB);
    await(() -> next.state() == JobState.FAILED);
  }

  @Test
  void aJobNeverLearnsOfAnIdleProcessThatWasPaused() {
    world.eventQueue().runFor(2 * SECOND);
    child(Role.DRIVER, "").process().pauseAlone();
    child(Role.EXECUTOR, "").process().pauseAlone();

    assertThat(kinds(running("job", JobSpec.DEFAULT_MEMORY))).doesNotContain("fault");
  }

  private void fillHeapOfDriver(String job) {
    SimulatedChild driver = child(Role.DRIVER, job);
    driver.setResidentBytes(driver.heapBytes());
    driver.collectGarbageForEver();
  }

  /** Ends or pauses each child of the worker before it has started. */
  private void breakExecutors(Machine worker, boolean hang) {
    for (SimulatedChild child : List.copyOf(worker.process().orElseThrow().children())) {
      if (!hang) {
        child.end(new ProcessExit(Cause.CRASHED, "could not be started"));
      } else if (child.process().running()) {
        child.process().pauseAlone();
      }
    }
    world.eventQueue().after(SECOND / 100, () -> breakExecutors(worker, hang));
  }

  /** Submits a job of one round, and lists the machines on which that ends its executor. */
  private Submission endingItsExecutor(
      Cause cause, List<Machine> ended, Predicate<Partition> where) {
    cluster.offer(
        "doomed",
        () ->
            (tables, _) -> {
              var die =
                  tables.kernel(
                      "die",
                      partition -> {
                        if (where.test(partition)) {
                          ended.add(world.currentMachine());
                          child(world.currentMachine(), "doomed")
                              .end(new ProcessExit(cause, "ended"));
                        }
                      });
              return controller -> controller.round(die);
            });
    return submit("doomed", JobSpec.DEFAULT_MEMORY);
  }

  private Status status() {
    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.Describe(), replies::add);
    await(() -> !replies.isEmpty());
    return ((Reply.Described) replies.getFirst()).status();
  }

  /** The number of the last worker that has partitions. */
  private int lastMember() {
    return status().workers().stream()
        .map(worker -> worker.partitions() > 0)
        .toList()
        .lastIndexOf(true);
  }

  private Submission running(String name, long memoryBytes) {
    cluster.offer(name, () -> JobProcessesTest::count);
    Submission job = submit(name, memoryBytes);
    await(() -> kinds(job).contains("checkpoint"));
    return job;
  }

  private Submission submit(String name, long memoryBytes, String... arguments) {
    JobSpec spec =
        new JobSpec(
            name,
            ++submissions,
            name,
            new byte[0],
            List.of(arguments),
            "/",
            minWorkers,
            5,
            "",
            3,
            memoryBytes);
    Submission submission = new Submission(cluster, spec);
    submission.submit();
    return submission;
  }

  /** The job's driver, or its executor on the first worker. */
  private SimulatedChild child(Role role, String job) {
    return child((role == Role.DRIVER ? cluster.controllers() : cluster.workers()).getFirst(), job);
  }

  private static SimulatedChild child(Machine machine, String job) {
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
