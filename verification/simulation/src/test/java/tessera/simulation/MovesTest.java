package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.jobs.ledger.Ledger;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.EpochMessage;
import tessera.protocol.Event;
import tessera.protocol.Frames;
import tessera.protocol.JobSpec;
import tessera.protocol.Message;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Interception;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.SingleJobRun.Ending;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Partitions move to newcomers, off leaving workers and off slow ones, when that pays. */
class MovesTest {

  enum Work {
    LEDGER,
    NUMBERS,
    NAMES
  }

  enum Change {
    NONE,
    NOTICE,
    JOINING,
    HALF_SPEED,
    STARVED,
    /** They get all the processor time that they ask for, so only rounds show it. */
    TWO_SLOW_CLOCKS,
    DEATHS,
    DEATHS_DURING_A_RELOAD,
    /** Three of one group of holders. */
    LOST_CHECKPOINT
  }

  private enum Fault {
    GIVER_IS_LOST,
    /** It wakes as the former owner of its partitions, and goes on sending. */
    GIVER_PAUSES,
    RECEIVER_IS_LOST,
    LEADER_RESTARTS
  }

  private Cluster cluster;
  private int workers = 4;
  private int changeRound = 2;
  private int partitions = 32;
  private int rounds = 30;
  private int newcomers = 12;
  private int kernelWork = 25;
  private int slowDiskFrom = Integer.MAX_VALUE;
  private long seed = 1;

  /**
   * The kinds of message that each epoch has sent since the change, in the order of their first.
   */
  private final Set<String> phases = new LinkedHashSet<>();

  private boolean ranTasks;
  private final List<Machine> slowClocks = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void fourWorkersGivenTwelveMoreSoonRunAtNearlyTheSpeedOfSixteen(Work work) {
    Ending ending = run(work, Change.JOINING);
    List<Double> seconds = figures(ending, "round", "seconds");
    assertThat(seconds).as("no round is repeated").hasSize(rounds);
    assertThat(figures(ending, "moved", "from_round").getLast()).isLessThan(9);
    assertThat(mean(seconds.subList(10, rounds))).isLessThan(mean(seconds.subList(0, 3)) / 3);
  }

  @Test
  void moveIsMadeOnlyIfTheRemainingRoundsRepayIt() {
    newcomers = 2;
    rounds = 8;
    assertThat(figures(run(Work.LEDGER, Change.JOINING), "moved", "workers")).isEmpty();
    rounds = 60;
    assertThat(figures(run(Work.LEDGER, Change.JOINING), "moved", "workers")).containsExactly(6.0);
  }

  @ParameterizedTest
  @EnumSource
  void workerAtHalfSpeedKeepsASmallerShareAndThenNothingMoves(Work work) {
    rounds = 80;
    partitions = 56;
    Ending ending = run(work, Change.HALF_SPEED);
    List<Double> seconds = figures(ending, "round", "seconds");
    assertThat(figures(ending, "moved", "workers")).hasSizeBetween(1, 2).containsOnly(4.0);
    assertThat(mean(seconds.subList(20, rounds))).isLessThan(1.35 * mean(seconds.subList(0, 2)));
  }

  @ParameterizedTest
  @EnumSource(names = {"NUMBERS", "NAMES"})
  void twoOfSixteenWorkersAtAThirdOfTheSpeedBecomeReservesWithinAFewRounds(Work work) {
    workers = 16;
    partitions = 256;
    kernelWork = 10;
    Ending ending = run(work, Change.TWO_SLOW_CLOCKS);

    List<Double> seconds = figures(ending, "round", "seconds");
    assertThat(figures(ending, "moved", "workers")).containsExactly(16.0);
    assertThat(figures(ending, "moved", "from_round").getFirst())
        .isLessThanOrEqualTo(changeRound + 5);
    assertThat(mean(seconds.subList(10, rounds))).isLessThan(1.3 * mean(seconds.subList(0, 2)));
    assertThat(ranTasks).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void loadRelievesAnOwnerThatItAwaitsOnlyIfThatIsShortOfProcessorTime(int slowness, int moves) {
    Latencies usual = Latencies.USUAL;
    Latencies longTasks =
        new Latencies(
            usual.loop(),
            SECOND / 2,
            usual.kernel(),
            usual.network(),
            usual.disk(),
            usual.metadata());
    rounds = 3;
    try (World world = new World(new SeededRandom(1), longTasks)) {
      Cluster slow = new Cluster(world, ClusterShape.plain(12));
      links().forEach(world.shared()::put);
      slow.offer("job", PageRank::new);
      slow.workers().get(5).setSlowness(slowness);
      List<String> options =
          List.of("--input=links", "--iterations=" + rounds, "--output=" + SingleJobRun.OUTPUT);
      JobSpec spec =
          new JobSpec("job", 1, "job", new byte[0], options, World.SHARED, 12, 5, "", 96, 0);
      Ending ending = SingleJobRun.runToEnd(world, new Submission(slow, spec)).requireDone();

      assertThat(figures(ending, "moved", "workers")).hasSize(moves).allMatch(each -> each == 12);
      assertThat(figures(ending, "moved", "from_round")).allMatch(round -> round <= 1);
      assertThat(Lines.ofParts(ending.files()))
          .isEqualTo(Lines.ofParts(run(Work.NUMBERS, Change.NONE, _ -> {}).files()));
    }
  }

  /** The whole load then counts as a recovery. */
  @Test
  void loadThatHasLostAWorkerLeavesASlowOneOutByOneMove() {
    Latencies usual = Latencies.USUAL;
    Latencies longTasks =
        new Latencies(
            usual.loop(),
            SECOND / 2,
            usual.kernel(),
            usual.network(),
            usual.disk(),
            usual.metadata());
    try (World world = new World(new SeededRandom(1), longTasks)) {
      cluster = new Cluster(world, ClusterShape.plain(12));
      links().forEach(world.shared()::put);
      cluster.offer("job", PageRank::new);
      List<String> options =
          List.of("--input=links", "--iterations=1", "--output=" + SingleJobRun.OUTPUT);
      JobSpec spec =
          new JobSpec("job", 1, "job", new byte[0], options, World.SHARED, 1, 5, "", 96, 0);
      Consumer<String> strike =
          phase -> {
            if (phase.equals("LOAD in epoch 1")) {
              world.eventQueue().after(0, cluster.workers().get(2)::kill);
              cluster.workers().get(5).setSlowness(10);
            }
          };
      world.addObserver(new Phases(strike));
      Ending ending = SingleJobRun.runToEnd(world, new Submission(cluster, spec)).requireDone();

      assertThat(figures(ending, "recovery", "workers")).containsExactly(10.0);
      assertThat(phases).contains("Begin in epoch 3").doesNotContain("Begin in epoch 4");
    }
  }

  @Test
  void nothingMovesOnAnEvenCluster() {
    rounds = 200;
    for (seed = 1; seed <= 3; seed++) {
      assertThat(figures(run(Work.LEDGER, Change.NONE), "moved", "workers")).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NUMBERS", "NAMES"})
  void leavingWorkersPartitionsAndNamesAreCopiedAndNotMadeAgain(Work work) {
    Ending ending = run(work, Change.NOTICE);
    assertThat(figures(ending, "moved", "workers")).containsExactly(3.0);
    assertThat(figures(ending, "round", "seconds")).hasSize(rounds);
    assertThat(ranTasks).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"NUMBERS", "NAMES"})
  void jobThatKeepsLosingWorkersRecoversFromSecondCopies(Work work) {
    assertThat(figures(run(work, Change.DEATHS), "recovery", "workers"))
        .containsExactly(3.0, 2.0, 1.0);
    assertThat(ranTasks).as("after the third death").isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"NUMBERS", "NAMES"})
  void starvedWorkerHandsItsPartitionsOverBeforeItIsLeftOut(Work work) {
    Ending ending = run(work, Change.STARVED);

    assertThat(figures(ending, "moved", "workers")).contains(3.0);
    assertThat(figures(ending, "round", "seconds")).hasSize(rounds);
    assertThat(ranTasks).isFalse();
  }

  /** Once it is named, the worker is quick enough to hand over. */
  @Test
  void workerThatIsStarvedDuringTheSetUpOfAMoveHandsItsPartitionsOver() {
    workers = 8;
    Ending ending =
        run(
            Work.NAMES,
            Change.NOTICE,
            phase -> {
              if (phase.equals("Begin in epoch 2")) {
                Machine starved = cluster.workers().get(3);
                starved.setSlowness(10_000);
                cluster.world().eventQueue().after(4 * SECOND, () -> starved.setSlowness(10));
              }
            });

    // The first move has an event of its own if its set-up ends before the hand-over does.
    assertThat(figures(ending, "moved", "workers")).isIn(List.of(6.0), List.of(7.0, 6.0));
    assertThat(figures(ending, "recovery", "workers")).isEmpty();
    assertThat(figures(ending, "round", "seconds")).hasSize(rounds);
    assertThat(ranTasks).as("its partitions are made again").isFalse();
  }

  /** Checkpoints go around its disk, and rounds do not read it. */
  @ParameterizedTest
  @EnumSource(names = {"NOTICE", "JOINING"})
  void workerWithASlowDiskIsNotDroppedByAMoveThatHasAnotherReason(Change change) {
    workers = 8;
    changeRound = 16;
    rounds = 60;
    partitions = 80;
    slowDiskFrom = 1;
    Ending ending = run(Work.NAMES, change);

    List<String> kinds = ending.events().stream().map(Event::kind).toList();
    assertThat(kinds).containsSubsequence("slow_machine", "moved").doesNotContain("fault");
    assertThat(ranTasks).as("its rows and names are made again").isFalse();
  }

  @Test
  void workerThatIsStarvedWhileAMoveAwaitsItsBarrierIsLeftOut() {
    workers = 8;
    Ending ending =
        run(
            Work.NAMES,
            Change.JOINING,
            phase -> {
              if (phase.equals("Begin in epoch 2")) {
                cluster.workers().get(3).setSlowness(300);
              }
            });

    assertThat(figures(ending, "round", "seconds")).allMatch(seconds -> seconds < 100);
    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("recovery"))
        .extracting(event -> event.get("cause").orElseThrow())
        .containsExactly("worker-3 is slow");
    assertThat(Lines.ofParts(ending.files()))
        .isEqualTo(Lines.ofParts(run(Work.NAMES, Change.NONE, _ -> {}).files()));
  }

  @Test
  void survivorsReloadTheInputWhileTheyWaitForTheHoldersOfTheCheckpoint() {
    workers = 8;
    changeRound = 20;
    List<Boolean> reloadedEarly = new ArrayList<>();

    Ending ending =
        run(
            Work.NUMBERS,
            Change.LOST_CHECKPOINT,
            _ -> cluster.world().eventQueue().after(6 * SECOND, () -> reloadedEarly.add(ranTasks)));

    assertThat(reloadedEarly).first().isEqualTo(true);
    assertThat(figures(ending, "checkpoint_lost", "at").getFirst())
        .isGreaterThan(figures(ending, "fault", "at").getFirst() + 11.5);
    assertThat(Lines.ofParts(ending.files()))
        .isEqualTo(Lines.ofParts(run(Work.NUMBERS, Change.NONE, _ -> {}).files()));
  }

  @Test
  void checkpointIsRepairedWhileTheInputIsReloaded() {
    workers = 3;
    changeRound = 20;
    Ending ending = run(Work.NUMBERS, Change.DEATHS_DURING_A_RELOAD);

    assertThat(figures(ending, "fault", "at")).hasSize(3);
    assertThat(figures(ending, "checkpoint_lost", "at")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"LEDGER, NOTICE", "LEDGER, JOINING", "NAMES, NOTICE", "NUMBERS, JOINING"})
  void resultIsExactThroughAFaultInEveryPhaseOfAMove(Work work, Change change) {
    partitions = 16;
    newcomers = 4;
    rounds = change == Change.NOTICE ? 6 : 24;
    kernelWork = 40;
    Ending unharmed = run(work, change);
    assertThat(figures(unharmed, "moved", "workers")).isNotEmpty();
    for (String phase : List.copyOf(phases)) {
      for (Fault fault : Fault.values()) {
        Ending ending = run(work, change, begun -> strikeIf(begun.equals(phase), fault));
        assertThat(phases).contains(phase);
        assertThat(Lines.ofParts(ending.files()))
            .as("%s at %s", fault, phase)
            .isEqualTo(Lines.ofParts(unharmed.files()));
      }
    }
  }

  private void strikeIf(boolean due, Fault fault) {
    if (due) {
      cluster.world().eventQueue().after(0, () -> strike(fault));
    }
  }

  private void strike(Fault fault) {
    switch (fault) {
      case GIVER_IS_LOST -> CountingCluster.takeAway(giver());
      case GIVER_PAUSES ->
          giver()
              .process()
              .ifPresent(
                  process -> {
                    process.pause();
                    cluster.world().eventQueue().after(6 * SECOND, () -> process.resume());
                  });
      case RECEIVER_IS_LOST -> CountingCluster.takeAway(cluster.workers().getLast());
      case LEADER_RESTARTS -> {
        cluster.controllers().getFirst().kill();
        cluster.start(cluster.controllers().getFirst());
      }
    }
  }

  private Machine giver() {
    return cluster.workers().get(1);
  }

  private void make(Change change) {
    switch (change) {
      case NONE -> {}
      case NOTICE ->
          cluster.giveNotice(
              giver(), Duration.ofSeconds(25), _ -> CountingCluster.takeAway(giver()));
      case JOINING -> IntStream.range(0, newcomers).forEach(_ -> cluster.addWorker());
      case HALF_SPEED -> giver().setSlowness(2);
      case TWO_SLOW_CLOCKS -> slowClocks.addAll(cluster.workers().subList(1, 3));
      case STARVED -> giver().setSlowness(10);
      case LOST_CHECKPOINT ->
          IntStream.of(0, 2, 4).mapToObj(cluster.workers()::get).forEach(Machine::kill);
      case DEATHS_DURING_A_RELOAD -> {
        cluster.world().shared().health().stallUnder("/shared/links", 15 * SECOND);
        for (int death = 0; death < 3; death++) {
          Machine worker = cluster.workers().get(death);
          cluster.world().eventQueue().after(4L * death * SECOND, worker::kill);
          cluster.world().eventQueue().after((4L * death + 1) * SECOND, cluster::addWorker);
        }
      }
      case DEATHS ->
          IntStream.range(0, 3)
              .forEach(
                  worker ->
                      cluster
                          .world()
                          .eventQueue()
                          .after(
                              5L * worker * SECOND,
                              () -> {
                                ranTasks = false;
                                cluster.workers().get(worker).kill();
                              }));
    }
  }

  /** Checks the result against the ledger's reference, or a run in which nothing changes. */
  private Ending run(Work work, Change change) {
    List<String> expected =
        work == Work.LEDGER
            ? ledger().lines()
            : Lines.ofParts(run(work, Change.NONE, _ -> {}).files());
    Ending ending = run(work, change, _ -> {});
    assertThat(Lines.ofParts(ending.files())).isEqualTo(expected);
    return ending;
  }

  private Ending run(Work work, Change change, Consumer<String> onPhase) {
    phases.clear();
    AtomicBoolean changed = new AtomicBoolean();
    List<String> options =
        switch (work) {
          case LEDGER -> ledger().options();
          case NUMBERS -> List.of("--input=links", "--iterations=" + rounds);
          case NAMES -> List.of("--input=links", "--iterations=" + rounds, "--ids=text");
        };
    return new SingleJobRun(
            () -> slowed(work == Work.LEDGER ? new Ledger() : new PageRank()), options, links())
        .run(
            workers,
            partitions,
            seed,
            stage -> {
              cluster = stage.cluster();
              cluster.world().keepKernelsSteady();
              stage
                  .submission()
                  .onRound(
                      slowDiskFrom,
                      () -> cluster.workers().get(3).disk().health().setSlowness(4000));
              stage
                  .submission()
                  .onRound(
                      changeRound,
                      () -> {
                        if (changed.getAndSet(true)) {
                          return;
                        }
                        cluster.world().addObserver(new Phases(onPhase));
                        make(change);
                      });
            })
        .requireDone();
  }

  private LedgerWorkload.Size ledger() {
    return new LedgerWorkload.Size(rounds, partitions, 3, 100);
  }

  private static Map<String, byte[]> links() {
    Random random = new Random(1);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = 0; file < 8; file++) {
      StringBuilder lines = new StringBuilder();
      for (int source = file; source < 2000; source += 8) {
        lines.append(source).append('\t').append(random.nextInt(2000)).append('\n');
      }
      files.put("/shared/links/" + file, lines.toString().getBytes(UTF_8));
    }
    return files;
  }

  private Job slowed(Job job) {
    return Interception.of(
        job,
        (method, arguments) -> {
          int last = arguments.length - 1;
          if (method.equals("kernel") && arguments[last] instanceof Kernel.Body<?> body) {
            arguments[last] = slowed(body);
          }
        });
  }

  private <A> Kernel.Body<A> slowed(Kernel.Body<A> body) {
    return (partition, argument) -> {
      int times = slowClocks.contains(cluster.world().currentMachine()) ? 3 : 1;
      IntStream.range(0, times * kernelWork).forEach(_ -> cluster.world().compute());
      body.run(partition, argument);
    };
  }

  private static List<Double> figures(Ending ending, String kind, String field) {
    List<Double> figures = new ArrayList<>();
    for (Event event : ending.events()) {
      if (event.kind().equals(kind)) {
        figures.add(Double.parseDouble(event.get(field).orElseThrow()));
      }
    }
    return figures;
  }

  private static double mean(List<Double> figures) {
    return figures.stream().mapToDouble(each -> each).average().orElseThrow();
  }

  private final class Phases implements Observer {
    private static final Set<String> TRAFFIC =
        Set.of(
            "Credit",
            "Probe",
            "Greeting",
            "Append",
            "Appended",
            "Measure",
            "Measured",
            "RemoteRead",
            "RemoteReadReply");

    private final Set<Long> epochs = new LinkedHashSet<>();
    private final Consumer<String> onPhase;

    Phases(Consumer<String> onPhase) {
      this.onPhase = onPhase;
    }

    @Override
    public void sent(Machine from, Machine to, ByteBuffer frame) {
      if (Frames.decode(frame).message() instanceof Message.Envelope envelope
          && envelope.body().isPresent()) {
        epochs.add(envelope.epoch());
        String kind = envelope.body().get().getClass().getSimpleName();
        if (envelope.body().get() instanceof EpochMessage.Command command) {
          kind = command.kind().name();
          String text = new String(command.common(), StandardCharsets.ISO_8859_1);
          ranTasks |=
              text.contains("reading")
                  || text.contains("building partitions")
                  || text.contains("numbering");
        }
        String phase = kind + " in epoch " + epochs.size();
        if (!TRAFFIC.contains(kind) && phases.add(phase)) {
          onPhase.accept(phase);
        }
      }
    }
  }
}
