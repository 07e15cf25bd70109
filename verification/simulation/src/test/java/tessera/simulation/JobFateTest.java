package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Points;
import tessera.api.Records;
import tessera.api.ServedTable;
import tessera.core.input.MemoryCheck;
import tessera.core.shuffle.ShuffleSettings;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.saved.Import;
import tessera.jobs.counters.Counters;
import tessera.jobs.ledger.Ledger;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.Fault;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedLauncher.SimulatedChild;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/** The rules of {@link tessera.core.health.Fate}: what ends a job, and what only delays it. */
class JobFateTest {
  private static final String INPUT = World.SHARED + "/input";
  private static final int VERTICES = 20_000;
  private static final long HEAP_BYTES = 4L << 30;
  private static final long MINUTE = 60 * SECOND;

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private Cluster cluster;
  private SimulatedClient client;
  private Submission job;
  private int submissions;
  private int checkpointEvery = 5;
  private boolean mayEnd;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobThatFittedWaitsForItsWorkers(boolean leaderRestarts) {
    start(4);
    run(filling(0.7), "--input", INPUT);
    await(() -> count("checkpoint") > 0);

    workers(2, 4).forEach(Machine::kill);
    if (leaderRestarts) {
      cluster.controllers().getFirst().kill();
      cluster.start(cluster.controllers().getFirst());
    }
    world.eventQueue().runFor(30 * SECOND);
    assertThat(status().jobs().getFirst().detail())
        .startsWith("waiting for memory")
        .endsWith("add about 2");
    world.eventQueue().runFor(5 * MINUTE);
    workers(2, 4).forEach(cluster::start);

    finishes();
  }

  @Test
  void batchJobWhoseWorkersStayAwayFailsInTheEndAndResumesOnOthers() {
    start(4);
    run(filling(0.7), "--input", INPUT);
    await(() -> count("checkpoint") > 0);
    workers(2, 4).forEach(Machine::kill);
    world.eventQueue().runFor(35 * MINUTE);
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);

    cluster.addWorker();
    cluster.addWorker();
    world.eventQueue().runFor(5 * SECOND);
    job.resume();
    await(() -> !job.state().stopped());

    finishes();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "the worker stops", "the leader restarts"})
  void jobThatOutgrowsItsWorkersAfterADrainFailsAtOnce(String then) {
    start(4);
    run(outOfMemoryAtItsEnd());
    await(() -> count("checkpoint") > 0);
    drain(3);
    if (then.equals("the worker stops")) {
      cluster.workers().getLast().kill();
    } else if (then.equals("the leader restarts")) {
      restartLeader();
    }
    world.eventQueue().runFor(20 * SECOND);

    mayEnd = true;

    await(() -> job.state().stopped());
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
    assertThat(job.events())
        .noneMatch(each -> each.get("message").orElse("").contains("for memory"));
  }

  @Test
  void newLeaderDoesNotWaitForADrainedWorkerThatHasStopped() {
    start(4);
    run(outOfMemoryAtItsEnd());
    await(() -> count("checkpoint") > 0);
    drain(3);
    cluster.workers().getLast().kill();
    restartLeader();
    world.eventQueue().runFor(20 * SECOND);

    mayEnd = true;

    world.eventQueue().runFor(MINUTE);
    assertThat(job.state()).isEqualTo(JobState.FAILED);
    assertThat(job.events())
        .noneMatch(each -> each.get("message").orElse("").contains("for memory"));
  }

  @Test
  void newLeaderWaitsForADeadWorkerThoughADrainedOneHasStopped() {
    start(4);
    run(outOfMemoryAtItsEnd());
    await(() -> count("checkpoint") > 0);
    drain(3);
    workers(2, 4).forEach(Machine::kill);
    restartLeader();
    world.eventQueue().runFor(20 * SECOND);

    mayEnd = true;

    world.eventQueue().runFor(30 * SECOND);
    assertThat(status().jobs().getFirst().detail()).endsWith("add about 1");
  }

  @Test
  void jobThatGrowsWaitsForADeadWorkerThoughAnotherWasDrained() {
    start(4);
    run(outOfMemoryAtItsEnd());
    await(() -> count("checkpoint") > 0);
    drain(3);
    cluster.workers().getFirst().kill();
    world.eventQueue().runFor(20 * SECOND);

    mayEnd = true;

    world.eventQueue().runFor(30 * SECOND);
    assertThat(status().jobs().getFirst().detail()).startsWith("waiting for memory");
  }

  @ParameterizedTest
  @CsvSource({"5, WAITING", "4, FAILED"})
  void workerThatRunsOutOfMemoryWithADeadOnesPartitionsFailsNoJob(int partitions, JobState state) {
    start(12);
    List<Machine> full = new ArrayList<>();
    run(
        rounds(
            _ -> {
              if (full.contains(world.currentMachine())) {
                throw new OutOfMemoryError("it has grown");
              }
            }));
    await(() -> count("checkpoint") > 0);
    cluster.workers().getLast().kill();
    await(() -> count("recovery") > 0);
    world.eventQueue().runFor(10 * SECOND);

    status().workers().stream()
        .filter(worker -> worker.partitions() == partitions)
        .forEach(worker -> full.add(machineOf(worker)));

    world.eventQueue().runFor(30 * SECOND);
    assertThat(status().jobs().getFirst().state()).isEqualTo(state);
  }

  @Test
  void jobThatADrainLeavesTooLittleRoomWaitsForAnotherWorker() {
    start(4);
    run(filling(0.8), "--input", INPUT);
    await(() -> count("checkpoint") > 0);
    client.ask(new Request.Drain("worker-3"), _ -> {});
    world.eventQueue().runFor(5 * MINUTE);

    cluster.addWorker();

    finishes();
  }

  @Test
  void smallWorkerGetsAShareThatFitsIt() {
    start(3);
    run(filling(0.6), "--input", INPUT);
    await(() -> count("checkpoint") > 0);

    cluster.addWorker(Cluster.MEMORY_BYTES, HEAP_BYTES / 4);
    await(() -> count("moved") > 0 || job.state().stopped());

    assertThat(count("fault")).isZero();
    finishes();
  }

  @Test
  void shortNetworkOutageSuspendsNobody() {
    start(12);
    run(rounds(_ -> {}));
    await(() -> count("checkpoint") > 0);

    Runnable heal = world.cut((from, to) -> cluster.isWorker(from) && cluster.isWorker(to));
    world.eventQueue().runFor(15 * SECOND);
    heal.run();

    finishes();
    assertThat(count("fault")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"6, 2", "8, 4", "20, 6"})
  void jobGoesOnWithoutSeveralFullDisks(int workers, int full) {
    start(workers);
    // Only every second worker keeps its input on its disk.
    for (int i = 0; i < full; i++) {
      var _ = cluster.workers().get(2 * i + 1).disk().health().fill();
    }
    run(readingLines());

    finishes();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void afterAllDisksWereFullTheJobFindsTheOneWithRoom(int freed) {
    start(4);
    List<Runnable> makeRoom = new ArrayList<>();
    for (Machine worker : cluster.workers()) {
      makeRoom.add(worker.disk().health().fill());
      children(worker).forEach(child -> child.process().localDisk().keepNothingOnTheHeap());
    }
    run(readingLines());
    world.eventQueue().runFor(MINUTE);

    makeRoom.get(freed).run();

    finishes();
  }

  @ParameterizedTest
  @CsvSource({
    "0, DONE",
    "4, DONE",
    "8, DONE",
    "12, DONE",
    "16, DONE",
    "20, DONE",
    "23, DONE",
    "-1, FAILED"
  })
  void jobTriesEveryDiskBeforeItFailsForFullOnes(int withRoom, JobState end) {
    start(24);
    for (Machine worker : cluster.workers()) {
      if (cluster.workers().indexOf(worker) != withRoom) {
        var _ = worker.disk().health().fill();
      }
      children(worker).forEach(child -> child.process().localDisk().keepNothingOnTheHeap());
    }
    world.shared().put(World.SHARED + "/line", "a\n".getBytes(UTF_8));
    run(readingLines(World.SHARED + "/line", _ -> {}));

    mayEnd = true;
    world.eventQueue().runUntil(() -> job.state().stopped(), 10 * MINUTE);

    assertThat(job.state()).isEqualTo(end);
  }

  @Test
  void leakOnUnequalWorkersIsNotTakenForALackOfRoom() {
    start(2);
    cluster.addWorker(Cluster.MEMORY_BYTES, HEAP_BYTES / 3);
    run(
        rounds(
            _ -> {
              if (!world.currentMachine().equals(cluster.workers().getLast())) {
                sleep(SECOND);
              }
              throw new OutOfMemoryError("a leak");
            }));

    world.eventQueue().runUntil(() -> job.state().stopped(), 30 * SECOND);
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.MEMORY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"name", "input", "library"})
  void machineThatFailsOnlyAfterMinutesIsLeftOut(String fault) {
    start(4);
    world.keepKernelsSteady();
    mayEnd = true;
    run(
        rounds(
            partition -> {
              sleep(70 * SECOND);
              if (world.currentMachine().equals(cluster.workers().getLast())) {
                switch (fault) {
                  case "name" ->
                      throw new Fault.UnknownStore("hdfs://a")
                          .tag(new BadInputException("hdfs://a: not a known NameNode: a"));
                  case "input" ->
                      throw new Fault.OfMachine()
                          .tag(new BadInputException("/a: no such file or directory"));
                  default -> throw new UnsatisfiedLinkError("No space left on device");
                }
              }
            }));

    world.eventQueue().runUntil(() -> job.state().stopped(), 60 * MINUTE);
    assertThat(job.failure()).isEmpty();
    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(count("fault")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "name", "input", "library"})
  void faultThatEveryMachineHasEndsTheJobSoon(String fault) {
    start(6);
    run(
        (tables, options) -> {
          if (cluster.isWorker(world.currentMachine())) {
            switch (fault) {
              case "own" -> throw new UncheckedIOException(new IOException("my own"));
              case "name" ->
                  throw new Fault.UnknownStore("hdfs://a")
                      .tag(new BadInputException("hdfs://a: not a known NameNode: a"));
              case "input" ->
                  throw new Fault.OfMachine()
                      .tag(new BadInputException("/a: no such file or directory"));
              default -> throw new UnsatisfiedLinkError("no such library");
            }
          }
          return _ -> {};
        });

    world.eventQueue().runUntil(() -> job.state().stopped(), 30 * SECOND);
    assertThat(job.state()).isEqualTo(JobState.FAILED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servingJobThatCanSpareNoWorkerFailsOfItsOwnBug(boolean crashes) {
    start(3);
    run(
        (tables, _) -> {
          ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
          var work =
              tables.kernel(
                  "work",
                  partition -> {
                    if (mayEnd && partition.index() == 0 && crashes) {
                      Machine machine = world.currentMachine();
                      world.eventQueue().after(0, () -> endChildren(machine, "crashed"));
                      sleep(MINUTE);
                    } else if (mayEnd && partition.index() == 0) {
                      throw new UnsatisfiedLinkError("no such library");
                    }
                    sleep(SECOND / 10);
                  });
          return controller -> {
            while (true) {
              controller.round(work);
            }
          };
        });
    await(() -> count("checkpoint") > 0);
    cluster.workers().getLast().kill();
    await(() -> count("recovery") > 0);

    mayEnd = true;

    await(() -> job.state() == JobState.FAILED);
  }

  @Test
  void storeThatIsDownForMinutesIsWaitedFor() {
    start(4);
    run(readingLines());
    await(() -> count("checkpoint") > 0);

    Runnable storeReturns = world.shared().health().takeDown();
    cluster.workers().getFirst().kill();
    world.eventQueue().runFor(10 * MINUTE);
    await(() -> job.state() != JobState.RUNNING);
    assertThat(status().jobs().getFirst().detail()).startsWith("waiting for storage");
    storeReturns.run();

    finishes();
  }

  @Test
  void idleServingJobOutlastsAnyNumberOfCrashes() {
    start(4);
    serve();
    for (int crash = 0; crash < 8; crash++) {
      int number = crash < 4 ? 3 : crash % 4;
      for (int second = 0; second < 600 && partitionsOf(number) == 0; second++) {
        world.eventQueue().runFor(SECOND);
      }
      world.eventQueue().runFor(2 * SECOND);
      endChildren(cluster.workers().get(number), "crashed");
      world.eventQueue().runFor(5 * SECOND);
      assertThat(job.state()).isEqualTo(JobState.RUNNING);
    }
  }

  @Test
  void servingJobWaitsForADriverThatCannotStart() {
    start(3);
    serve();

    for (int i = 0; i < 3000; i++) {
      endChildren(cluster.controllers().getFirst(), "could not be started");
      world.eventQueue().runFor(MILLISECOND);
    }

    await(() -> count("recovery") > 0 || job.state().stopped());
    assertThat(job.failure()).isEmpty();
  }

  @Test
  void recoveryDoesNotWaitForWorkersThatKeepRestarting() {
    start(5);
    serve();

    for (int turn = 0; turn < 10; turn++) {
      Machine worker = cluster.workers().get(3 + turn % 2);
      worker.kill();
      cluster.start(worker);
      if (turn == 0) {
        // The recovery needs a new executor here too.
        cluster.workers().getLast().kill();
        cluster.start(cluster.workers().getLast());
        endChildren(cluster.controllers().getFirst(), "crashed");
        cluster.controllers().getFirst().process().orElseThrow().pause();
        world
            .eventQueue()
            .after(SECOND, cluster.controllers().getFirst().process().orElseThrow()::resume);
      }
      for (int i = 0; i < 2000; i++) {
        workers(3, 5)
            .forEach(each -> children(each).forEach(child -> child.process().pauseAlone()));
        world.eventQueue().runFor(MILLISECOND);
      }
    }

    assertThat(count("recovery")).isPositive();
  }

  @Test
  void servingJobOnFewWorkersRecoversWithoutWaitingForARestartedOne() {
    start(5);
    serve();
    Machine restarted = cluster.workers().get(3);
    restarted.kill();
    await(() -> count("recovery") == 1);
    cluster.start(restarted);

    for (int millis = 0; millis < 3000; millis++) {
      if (millis == 2000) {
        cluster.workers().getLast().kill();
      }
      children(restarted).forEach(child -> child.process().pauseAlone());
      world.eventQueue().runFor(MILLISECOND);
    }

    assertThat(count("recovery")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersThatKeepGoingAreLeftOut(boolean restart) {
    start(8);
    mayEnd = true;
    run(rounds(partition -> sleep(partition.index() == 0 ? 15 * SECOND : 0)));
    world.eventQueue().runFor(2 * SECOND);

    for (int turn = 0; turn < 10 && !job.state().stopped(); turn++) {
      Machine worker = cluster.workers().get(6 + turn % 2);
      SimulatedProcess process = worker.process().orElseThrow();
      if (restart) {
        worker.kill();
        world.eventQueue().after(4 * SECOND, () -> cluster.start(worker));
      } else {
        process.pause();
        world.eventQueue().after(4 * SECOND, process::resume);
      }
      world.eventQueue().runFor(10 * SECOND);
    }

    assertThat(job.state()).isEqualTo(JobState.DONE);
  }

  @Test
  void workerThatKeepsPausingIsLeftOut() {
    start(6);
    run(rounds(_ -> {}));
    await(() -> count("checkpoint") > 0);
    SimulatedProcess process = cluster.workers().getLast().process().orElseThrow();
    // A real process is not runnable while it is stopped, so its samples show nothing.
    process.hidePauses();

    for (int turn = 0; turn < 8; turn++) {
      process.pause();
      world.eventQueue().runFor(2500 * MILLISECOND);
      process.resume();
      world.eventQueue().runFor(1500 * MILLISECOND);
    }

    assertThat(job.events())
        .anyMatch(event -> event.get("cause").orElse("").equals("worker-5 kept pausing"));
  }

  @Test
  void jobWithoutCheckpointsEndsThoughMachinesAreSlowInTurn() {
    int workers = 8;
    start(workers);
    checkpointEvery = JobSpec.NEVER;
    run(
        (tables, _) -> {
          var work =
              tables.kernel("work", _ -> IntStream.range(0, 25).forEach(_ -> world.compute()));
          return controller -> IntStream.range(0, 100).forEach(_ -> controller.round(work));
        });

    for (int turn = 0; turn < 40 && !job.state().stopped(); turn++) {
      Machine slow = cluster.workers().get(turn % workers);
      slow.setSlowness(10);
      long recoveries = count("recovery");
      world.eventQueue().runUntil(() -> count("recovery") > recoveries, 3 * MINUTE);
      slow.setSlowness(1);
      if (!job.state().stopped() && partitionsOf(turn % workers) == 0) {
        slow.kill();
        cluster.start(slow);
      }
    }

    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(count("recovery")).isPositive();
  }

  /** Each job tries the worker again, since nothing else would show that it has recovered. */
  @Test
  @Tag("known-bug")
  void slowWorkerThatOneJobLeftOutDoesNotDelayTheNext() {
    start(5);
    cluster.workers().getLast().setSlowness(100);
    Job busy = rounds(_ -> IntStream.range(0, 25).forEach(_ -> world.compute()));
    run(busy);
    await(() -> count("moved") + count("recovery") > 0);
    finishes();
    mayEnd = false;

    run(busy);

    await(() -> count("moved") + count("recovery") > 0);
    assertThat(job.events())
        .anyMatch(each -> each.get("cause").equals(Optional.of("worker-4 is slow")));
  }

  /** Passes only while its bug shows: nothing measures the leader. */
  @Test
  @Tag("known-bug")
  void leaderWithASlowLinkIsReplaced() {
    start(3, 4);
    run(rounds(_ -> sleep(SECOND / 20)));
    await(() -> count("round") > 0);
    Machine slow = leader();

    cluster.workers().forEach(worker -> slow.setDelayTo(worker, SECOND / 5));
    world.eventQueue().runFor(MINUTE);

    assertThat(leader()).isEqualTo(slow);
    assertThat(count("slow_machine")).isZero();
  }

  @Test
  void nextJobDoesNotWaitLongForAWorkerThatIsKnownToBeSlow() {
    start(5);
    cluster.workers().getLast().setSlowness(100);
    Job busy = rounds(_ -> IntStream.range(0, 50).forEach(_ -> world.compute()));
    run(busy);
    await(() -> count("moved") + count("recovery") > 0);
    finishes();
    mayEnd = false;
    long began = world.eventQueue().now();

    run(busy);

    await(() -> count("round") > 0);
    assertThat(world.eventQueue().now() - began).isLessThan(15 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void crashesUnderEarlierLeadersCountUntilAResume(int roundsBefore) {
    start(3);
    int[] crashes = {0};
    run(
        (tables, _) -> {
          var idle = tables.kernel("idle", _ -> {});
          return controller -> {
            IntStream.range(0, roundsBefore).forEach(_ -> controller.round(idle));
            sleep(5 * SECOND);
            crashes[0]++;
            endChildren(world.currentMachine(), "crashed");
          };
        });

    for (int expected : new int[] {3, 6}) {
      while (crashes[0] < 10 && !job.state().stopped()) {
        int before = crashes[0];
        await(() -> crashes[0] > before || job.state().stopped());
        world.eventQueue().runFor(2 * SECOND);
        restartLeader();
      }
      assertThat(crashes[0]).isEqualTo(expected);
      assertThat(job.state()).isEqualTo(JobState.FAILED);
      job.resume();
    }
  }

  @Test
  void newLeaderDoesWithoutTheMachinesWhoseFailuresItCounts() {
    start(8);
    // The driver waits before its first round, so the job makes no progress.
    run(
        (_, _) ->
            _ -> {
              while (!mayEnd) {
                world.compute();
              }
            });
    for (int kill = 0; kill < 8; kill++) {
      world.eventQueue().runFor(10 * SECOND);
      if (kill == 4) {
        restartLeader();
        world.eventQueue().runFor(20 * SECOND);
      }
      children(cluster.workers().get(kill % 2))
          .forEach(child -> child.end(new ProcessExit(ProcessExit.Cause.KILLED, "was killed")));
    }

    finishes();
    assertThat(count("fault")).isEqualTo(4);
  }

  @Test
  void oneReturningWorkerIsTakenInOnALargeCluster() {
    start(24);
    serve();
    Machine worker = cluster.workers().getLast();
    worker.kill();
    await(() -> count("recovery") > 0);

    cluster.start(worker);

    await(() -> count("moved") > 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"drivers", "workers"})
  void leaderThatCannotRunJobsStepsDown(String lacking) {
    start(3, 3);
    serve();
    Machine leader = leader();

    if (lacking.equals("drivers")) {
      breakDrivers(leader);
    } else {
      var _ =
          world.cut(
              (from, to) ->
                  from.equals(leader)
                      ? cluster.isWorker(to)
                      : to.equals(leader) && cluster.isWorker(from));
    }

    await(() -> count("recovery") > 0);
    assertThat(leader()).isNotEqualTo(leader);
  }

  @Test
  void leaderThatCannotRunJobsStepsDownWhileAnotherControllerIsDown() {
    start(3, 3);
    serve();
    Machine leader = leader();
    Machine down =
        cluster.controllers().stream()
            .filter(each -> !each.equals(leader))
            .findFirst()
            .orElseThrow();

    down.kill();
    breakDrivers(leader);
    world.eventQueue().runFor(2 * MINUTE);

    assertThat(leader()).isNotEqualTo(leader);
    assertThat(count("recovery")).isPositive();
  }

  @Test
  void controllerThatCannotReachTheEnsembleIsNoReplacement() {
    start(2, 3);
    serve();
    var leading = cluster.controllerOn(leader());
    assertThat(leading.hearsASoundController()).isTrue();

    cluster.controllers().stream()
        .filter(each -> !each.equals(leader()))
        .forEach(cluster::cutFromEnsemble);
    world.eventQueue().runFor(SECOND);

    assertThat(leading.hearsASoundController()).isFalse();
  }

  /** One that is elected may hang on its disk before it begins. */
  @Test
  void controllersKnowOfReplacementsBeforeAnyHasLed() {
    cluster = new Cluster(world, new ClusterShape(3, 3, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
    var _ = world.cut((_, to) -> to.equals(cluster.ensemble().machine()));

    world.eventQueue().runFor(10 * SECOND);

    assertThat(cluster.ensemble().leader()).isNull();
    assertThat(cluster.controllers()).allMatch(each -> cluster.controllerOn(each).isReplaceable());
  }

  @ParameterizedTest
  @ValueSource(strings = {"drivers", "workers"})
  void faultThatEveryControllerHasCausesNoElection(String lacking) {
    start(3, 3);
    serve();
    Machine leader = leader();

    if (lacking.equals("drivers")) {
      cluster.controllers().forEach(this::breakDrivers);
    } else {
      cluster.workers().forEach(Machine::kill);
    }

    assertThat(
            world
                .eventQueue()
                .runUntil(() -> !leader.equals(cluster.ensemble().leader()), 3 * MINUTE))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "most workers"})
  void mountThatComesLateAfterARestartIsWaitedFor(String where) {
    start(4);
    run(filling(0.1), "--input", INPUT);
    await(() -> count("checkpoint") > 0);
    List<Machine> late = where.equals("leader") ? cluster.controllers() : workers(0, 3);

    late.forEach(each -> each.setMounted(false));
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor(5 * MINUTE);
    late.forEach(each -> each.setMounted(true));

    finishes();
  }

  @ParameterizedTest
  @CsvSource({"graph, 1", "graph, 4", "vectors, 1", "vectors, 4"})
  void workersThatLackTheMountOfABinaryInputFailNoJob(String input, int lacking) {
    start(4);
    runOnBinaryInput(input);
    List<Machine> late = workers(0, lacking);

    late.forEach(each -> each.setMounted(false));
    late.forEach(Machine::kill);
    late.forEach(cluster::start);
    world.eventQueue().runFor(MINUTE);
    late.forEach(each -> each.setMounted(true));

    finishes();
  }

  @ParameterizedTest
  @ValueSource(strings = {"graph", "vectors"})
  void binaryInputThatHasGoneIsNoMissingMount(String input) {
    start(4);
    runOnBinaryInput(input);

    world.shared().filesUnder(World.SHARED + "/" + input).forEach(world.shared()::lose);
    cluster.workers().getFirst().kill();

    world.eventQueue().runUntil(() -> job.state().stopped(), 10 * SECOND);
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.BAD_INPUT);
  }

  @Test
  void leaderThatLacksTheMountOfTheOutputWaitsForIt() {
    start(3);
    runWithOutput();
    await(() -> count("checkpoint") > 0);
    Machine leader = leader();

    leader.setMounted(false);
    restartLeader();
    world.eventQueue().runFor(MINUTE);
    assertThat(job.state().stopped()).isFalse();
    leader.setMounted(true);

    finishes();
  }

  @Test
  void leaderThatLacksTheMountOfTheInputTakesANewJob() {
    start(3, 3);
    await(() -> cluster.ensemble().leader() != null);

    leader().setMounted(false);
    run(filling(0.1), "--input", INPUT);
    world.eventQueue().runFor(MINUTE);
    assertThat(status().jobs().getFirst().detail()).endsWith("mount it there");
    cluster.controllers().forEach(each -> each.setMounted(true));

    finishes();
  }

  @Test
  void leaderThatLacksTheMountOfTheOutputTakesANewJob() {
    start(3);

    leader().setMounted(false);
    runWithOutput();
    world.eventQueue().runFor(MINUTE);
    leader().setMounted(true);

    finishes();
  }

  @Test
  void newJobWaitsForTheLeadersMountOnlySoLong() {
    start(3);

    leader().setMounted(false);
    run(filling(0.1), "--input", INPUT);

    await(() -> job.state().stopped());
    assertThat(job.failure().orElseThrow().message()).endsWith("mount it there");
  }

  @Test
  void globThatMatchesNothingIsRefusedAtOnceThoughItsDirectoriesMatch() {
    start(3);
    world.shared().put(World.SHARED + "/days/1/a.txt", new byte[1]);

    run(filling(0.1), "--input", World.SHARED + "/days/*/*.tsv");

    world.eventQueue().runFor(3 * SECOND);
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.BAD_INPUT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/days", "/days/*", "/days/*/*.txt", "/days/*/b.txt"})
  void leaderThatLacksAMountWithinTheInputLeavesNothingOut(String input) {
    start(3);
    Set<String> read = new HashSet<>();

    leader().unmount(World.SHARED + "/days/2");
    runOnTwoDays(input, read);
    world.eventQueue().runFor(MINUTE);
    assertThat(status().jobs().getFirst().detail()).contains("/days/2", "mount it there");
    leader().setMounted(true);

    finishes();
    assertThat(read).contains("b");
  }

  @ParameterizedTest
  @CsvSource({
    "/days, .keep, x",
    "/days, NOT_MOUNTED, ''",
    "/days, old/_SUCCESS, x",
    "/days/*, .keep, x",
    "/days/*/*.txt, .keep, x",
    "/days/*/*.txt, README, x",
    "/days/*/b.txt, README, x"
  })
  void leftoverUnderAMountPointWithinTheInputHidesNothing(
      String input, String leftover, String content) {
    start(3);
    Set<String> read = new HashSet<>();

    leader().unmount(World.SHARED + "/days/2");
    leader().disk().put(World.SHARED + "/days/2/" + leftover, content.getBytes(UTF_8));
    runOnTwoDays(input, read);
    world.eventQueue().runFor(MINUTE);
    assertThat(status().jobs().getFirst().detail()).contains("/days/", "mount it there");
    leader().setMounted(true);

    finishes();
    assertThat(read).contains("b");
  }

  @Test
  void newLeaderThatLacksAMountWithinTheInputWaitsForIt() {
    start(3);
    runOnTwoDays("/days", new HashSet<>());
    await(() -> count("checkpoint") > 0);
    Machine leader = leader();

    leader.unmount(World.SHARED + "/days/2");
    restartLeader();
    world.eventQueue().runFor(5 * MINUTE);
    leader.setMounted(true);

    finishes();
  }

  private void runOnTwoDays(String input, Set<String> read) {
    world.shared().put(World.SHARED + "/days/1/a.txt", "a\n".getBytes(UTF_8));
    world.shared().put(World.SHARED + "/days/2/b.txt", "b\n".getBytes(UTF_8));
    run(
        (tables, options) ->
            readingLines(options.location("--input"), read::add).declare(tables, options),
        "--input",
        World.SHARED + input);
  }

  @Test
  void mistypedGlobOverManyEmptyDirectoriesIsRefusedSoon() {
    start(3);
    for (int day = 0; day < 5000; day++) {
      world.shared().makeDirectory(World.SHARED + "/days/" + day);
    }
    cluster.workers().forEach(worker -> worker.setLag(50 * MILLISECOND));
    run(readingLines(World.SHARED + "/days/*/mistyped", _ -> {}));

    mayEnd = true;
    world.eventQueue().runUntil(() -> job.state().stopped(), 10 * MINUTE);
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.BAD_INPUT);
  }

  @Test
  void inputThatOnlyOneWorkerHasIsRefusedAtOnce() {
    start(3);

    world.shared().lose(INPUT);
    cluster.workers().getFirst().setMounted(false);
    cluster.workers().getFirst().disk().put(INPUT, "1 2\n".getBytes(UTF_8));
    run(filling(0.1), "--input", INPUT);

    world.eventQueue().runFor(3 * SECOND);
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.BAD_INPUT);
  }

  @ParameterizedTest
  @CsvSource({"leader, 10", "everyone, 1"})
  void leaderThatLacksTheMountOfAnInheritedCommitWaitsForIt(String lacking, int minutes) {
    runUntilItCommits();
    List<Machine> late = lacking.equals("leader") ? cluster.controllers() : cluster.machines();

    late.forEach(each -> each.setMounted(false));
    restartLeader();
    world.eventQueue().runFor(minutes * MINUTE);
    assertThat(status().jobs().getFirst().detail()).startsWith("waiting for storage");
    late.forEach(each -> each.setMounted(true));

    finishes();
  }

  @Test
  void commitWhoseMountStaysAwayFailsInTheEndAndCanBeResumed() {
    runUntilItCommits();
    leader().setMounted(false);
    restartLeader();
    world.eventQueue().runFor(35 * MINUTE);
    assertThat(job.failure().orElseThrow().message()).contains("mount it there", "Resume");

    job.resume();
    world.eventQueue().runFor(MINUTE);
    leader().setMounted(true);

    await(() -> job.state() == JobState.DONE);
  }

  @Test
  void leaderThatLacksTheMountOfAFailedCommitDoesNotCancelIt() {
    runUntilItCommits();
    leader().setMounted(false);
    restartLeader();
    world.eventQueue().runFor(35 * MINUTE);

    assertThat(answerTo(new Request.Cancel(job.spec().name(), Optional.empty())))
        .contains("mount it there");

    leader().setMounted(true);
    job.resume();
    await(() -> job.state() == JobState.DONE);
  }

  @Test
  void leaderThatLacksTheMountOfAFinishedJobDoesNotCallItsOutputLost() {
    runUntilItCommits();
    finishes();
    Request resume = new Request.Resume(job.spec().name(), Optional.empty());

    leader().setMounted(false);
    assertThat(answerTo(resume)).contains("mount it there");
    cluster.machines().forEach(each -> each.setMounted(false));
    assertThat(answerTo(resume)).contains("mount it there");
    cluster.machines().forEach(each -> each.setMounted(true));
    assertThat(answerTo(resume)).isEqualTo(new Reply.Accepted().toString());
    world.shared().filesUnder(World.SHARED + "/out").forEach(world.shared()::lose);
    assertThat(answerTo(resume)).contains("run the job again");
  }

  private String answerTo(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    await(() -> !replies.isEmpty());
    return replies.getFirst().toString();
  }

  private void runUntilItCommits() {
    start(3);
    List<String> committed = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (location.startsWith(World.SHARED + "/out/part-")) {
              committed.add(location);
            }
          }
        });
    runWithOutput();
    await(() -> !committed.isEmpty());
  }

  @Test
  void inputThatHasGoneEverywhereIsNoMissingMount() {
    start(4);
    run(readingLines());
    await(() -> count("checkpoint") > 0);

    world.shared().lose(INPUT);
    cluster.workers().getFirst().kill();

    world.eventQueue().runUntil(() -> job.state().stopped(), 10 * SECOND);
    assertThat(job.failure().map(Failure::kind)).contains(Failure.Kind.BAD_INPUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inputThatNoMachineSeesAfterALossOfPowerIsAnOutage(boolean comes) {
    start(4);
    run(filling(0.1), "--input", INPUT);
    await(() -> count("checkpoint") > 0);

    cluster.machines().forEach(each -> each.setMounted(false));
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor((comes ? 10 : 35) * MINUTE);

    if (comes) {
      cluster.machines().forEach(each -> each.setMounted(true));
      finishes();
    } else {
      assertThat(job.failure().orElseThrow().kind()).isNotEqualTo(Failure.Kind.BAD_INPUT);
    }
  }

  @Test
  void outputThatNoMachineSeesAfterALossOfPowerIsWaitedFor() {
    start(4);
    runWithOutput();
    await(() -> count("checkpoint") > 0);

    cluster.machines().forEach(each -> each.setMounted(false));
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor(5 * MINUTE);
    assertThat(status().jobs().getFirst().detail()).startsWith("waiting for storage");
    cluster.machines().forEach(each -> each.setMounted(true));

    finishes();
  }

  @Test
  void jobThatHasNotLoadedWaitsForItsOutputAfterALossOfPower() {
    start(4);
    runWithOutput();
    await(job::accepted);

    cluster.machines().forEach(each -> each.setMounted(false));
    cluster.machines().forEach(Machine::kill);
    cluster.machines().forEach(cluster::start);
    world.eventQueue().runFor(MINUTE);
    assertThat(job.failure()).isEmpty();
    cluster.machines().forEach(each -> each.setMounted(true));

    finishes();
  }

  /** The record of bad machines is in the leader's memory, so each leader pays for it once. */
  @Test
  void everyNewLeaderFindsTheBadMachineAgain() {
    start(4);
    run(
        rounds(
            _ -> {
              sleep(SECOND / 20);
              if (world.currentMachine().equals(cluster.workers().getLast())) {
                throw new UnsatisfiedLinkError("no such library");
              }
            }));

    for (int term = 0; term < 10; term++) {
      world.eventQueue().runFor(10 * SECOND);
      long round = status().jobs().getFirst().savedRound();
      restartLeader();
      world.eventQueue().runFor(10 * SECOND);
      assertThat(status().jobs().getFirst().savedRound()).isGreaterThan(round);
    }
    finishes();
  }

  /** A restart ends a suspension, since it is how an operator says that a machine is mended. */
  @Test
  void unreachableWorkerThatKeepsRestartingOnlyDelaysAJob() {
    start(6);
    run(rounds(_ -> sleep(SECOND / 20)));
    await(() -> count("checkpoint") > 0);
    Machine bad = cluster.workers().getLast();
    var _ =
        world.cut(
            (from, to) ->
                cluster.isWorker(from)
                    && cluster.isWorker(to)
                    && from.equals(bad) != to.equals(bad));

    for (int restart = 0; restart < 4; restart++) {
      long saved = count("checkpoint");
      bad.kill();
      cluster.start(bad);
      world.eventQueue().runFor(20 * SECOND);
      assertThat(count("checkpoint")).isGreaterThan(saved);
    }
    finishes();
  }

  private Machine leader() {
    return Objects.requireNonNull(cluster.ensemble().leader());
  }

  private void breakDrivers(Machine controller) {
    controller.keepChildrenFromStarting();
    endChildren(controller, "could not be started");
    world.eventQueue().after(10 * MILLISECOND, () -> breakDrivers(controller));
  }

  private void start(int workers) {
    start(1, workers);
  }

  private void start(int controllers, int workers) {
    cluster =
        new Cluster(
            world,
            new ClusterShape(controllers, workers, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
    client = new SimulatedClient(cluster, "client", 2 * SECOND);
    StringBuilder ring = new StringBuilder();
    for (int page = 0; page < VERTICES; page++) {
      ring.append(page).append(' ').append((page + 1) % VERTICES).append('\n');
    }
    world.shared().put(INPUT, ring.toString().getBytes(StandardCharsets.UTF_8));
    world.eventQueue().runFor(SECOND);
  }

  private void run(Job code, String... arguments) {
    cluster.offer("job", () -> code);
    int workers = cluster.workers().size();
    var spec =
        new JobSpec(
            "job",
            ++submissions,
            "job",
            new byte[0],
            List.of(arguments),
            "/",
            workers,
            checkpointEvery,
            "",
            4 * workers,
            0);
    job = new Submission(cluster, spec);
    job.submit();
  }

  private void runWithOutput() {
    run(
        new Ledger(),
        "--rounds",
        "50",
        "--senders",
        "2",
        "--updates",
        "20",
        "--keys",
        "10",
        "--output",
        World.SHARED + "/out");
  }

  /** Runs a job on a saved graph or on vectors, until its first checkpoint. */
  private void runOnBinaryInput(String input) {
    String path = World.SHARED + "/" + input;
    if (input.equals("graph")) {
      run(new Import(), "--input", INPUT, "--output", path);
      await(() -> job.state() == JobState.DONE);
      run(filling(0.1), "--input", path);
    } else {
      ByteBuffer vectors = ByteBuffer.allocate(800).order(ByteOrder.LITTLE_ENDIAN);
      while (vectors.hasRemaining()) {
        vectors.putInt(1).putFloat(vectors.position());
      }
      world.shared().put(path + "/0.fvecs", vectors.array());
      run(
          (tables, options) -> {
            var _ = Points.declare(tables, "points", FileInput.of(path));
            return rounds(_ -> {}).declare(tables, options);
          });
    }
    await(() -> count("checkpoint") > 0);
  }

  private void serve() {
    run(new Counters());
    world.eventQueue().runFor(10 * SECOND);
  }

  private void finishes() {
    mayEnd = true;
    await(() -> job.state().stopped());
    assertThat(job.failure()).isEmpty();
  }

  /** Runs a kernel once, and then for as long as it may not end. */
  private Job rounds(Consumer<Partition> body) {
    return (tables, _) -> {
      var ended = tables.longAggregate("ended", Merge.sum());
      var work =
          tables.kernel(
              "work",
              partition -> {
                body.accept(partition);
                partition.update(ended, mayEnd ? 1 : 0);
              });
      return controller ->
          controller.loop(
              Codec.LONG,
              0L,
              seen -> seen == 0,
              _ -> {
                controller.round(work);
                return controller.get(ended);
              });
    };
  }

  private Job outOfMemoryAtItsEnd() {
    return rounds(
        _ -> {
          sleep(SECOND / 10);
          if (mayEnd) {
            throw new OutOfMemoryError("too much");
          }
        });
  }

  private void drain(int worker) {
    client.ask(new Request.Drain("worker-" + worker), _ -> {});
    await(() -> count("moved") > 0);
  }

  private void restartLeader() {
    cluster.controllers().getFirst().kill();
    cluster.start(cluster.controllers().getFirst());
  }

  /** Reserves this share of the room that the workers have now. */
  private Job filling(double share) {
    int workers = cluster.workers().size();
    long bytes = (long) (share * MemoryCheck.room(HEAP_BYTES, workers) * workers / VERTICES);
    return (tables, options) -> {
      GraphInput input = GraphInput.from(options, GraphInput.Use.SEND_ALONG);
      var _ = Graph.declare(tables, "links", input, new Graph.Reservation(bytes, 0, 0));
      return rounds(_ -> {}).declare(tables, options);
    };
  }

  private Job readingLines() {
    return readingLines(INPUT, _ -> {});
  }

  private Job readingLines(String input, Consumer<String> reader) {
    return (tables, options) -> {
      Records<String> lines =
          Records.declare(
              tables,
              "lines",
              Records.lines(FileInput.of(input), line -> line.getString(0)).cached(Codec.STRING));
      return rounds(partition -> partition.of(lines).forEach(reader)).declare(tables, options);
    };
  }

  /** In a kernel. */
  private void sleep(long nanos) {
    for (long until = world.eventQueue().now() + nanos; world.eventQueue().now() < until; ) {
      world.compute();
    }
  }

  private List<Machine> workers(int from, int to) {
    return cluster.workers().subList(from, to);
  }

  private static List<SimulatedChild> children(Machine machine) {
    return machine.process().orElseThrow().children().stream()
        .filter(child -> child.process().running())
        .toList();
  }

  private static void endChildren(Machine machine, String how) {
    children(machine).forEach(child -> child.end(new ProcessExit(ProcessExit.Cause.CRASHED, how)));
  }

  private Machine machineOf(Status.Worker worker) {
    return cluster.workers().stream()
        .filter(each -> cluster.nameOf(each).equals(worker.member().name()))
        .findFirst()
        .orElseThrow();
  }

  private int partitionsOf(int worker) {
    return status().workers().get(worker).partitions();
  }

  private Status status() {
    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.Describe(), replies::add);
    await(() -> !replies.isEmpty());
    return ((Reply.Described) replies.getFirst()).status();
  }

  private long count(String kind) {
    return job.events().stream().map(Event::kind).filter(kind::equals).count();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 5 * MINUTE))
        .as(() -> "in time; the job is " + job.state() + " " + job.failure())
        .isTrue();
  }
}
