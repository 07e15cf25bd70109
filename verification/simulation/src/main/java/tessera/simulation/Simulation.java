package tessera.simulation;

import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.protocol.JobState;
import tessera.protocol.Request;
import tessera.simulation.fault.Fault;
import tessera.simulation.fault.Nemesis;
import tessera.simulation.invariant.DrainedMeansUnneeded;
import tessera.simulation.invariant.EnoughWorkersStay;
import tessera.simulation.invariant.Invariant;
import tessera.simulation.invariant.LowerJobsGiveWay;
import tessera.simulation.invariant.NobodyIsEvicted;
import tessera.simulation.invariant.NobodyIsGivenUp;
import tessera.simulation.invariant.OnlySlowMachinesAreBlamed;
import tessera.simulation.invariant.ReleasedMeansCopied;
import tessera.simulation.invariant.ReservesSendNothing;
import tessera.simulation.invariant.SlowWorkerIsLeftOut;
import tessera.simulation.workload.BackupOperator;
import tessera.simulation.workload.ComparedWorkload;
import tessera.simulation.workload.CountersWorkload;
import tessera.simulation.workload.FrontierWorkload;
import tessera.simulation.workload.InstrumentedWorkload;
import tessera.simulation.workload.LedgerWorkload;
import tessera.simulation.workload.LendingWorkload;
import tessera.simulation.workload.Priorities;
import tessera.simulation.workload.PublishingWorkload;
import tessera.simulation.workload.Restorable;
import tessera.simulation.workload.SpillingWorkload;
import tessera.simulation.workload.Workload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * One seed's run.
 *
 * <pre>
 * jobs run under faults --> faults end --> jobs must finish --> checkpoint files must be deleted
 * </pre>
 */
public final class Simulation {
  /** In the billion seeds from this one, every job is a graph job with text ids. */
  public static final long FIRST_TEXT_ID_SEED = 2_000_000_000;

  /** In the billion seeds from this one, every job publishes a table that clients read. */
  public static final long FIRST_PUBLISHING_SEED = 5_000_000_000L;

  /** In the billion seeds from this one, serving jobs and tables are backed up and restored. */
  public static final long FIRST_BACKUP_SEED = 6_000_000_000L;

  /** In the billion seeds from this one, served tables forget their clients' update ids. */
  public static final long FIRST_EXPIRING_ID_SEED = 8_000_000_000L;

  /** In the billion seeds from this one, the only fault is one slow machine. Elsewhere 1 in 13. */
  public static final long FIRST_SLOW_MACHINE_SEED = 9_000_000_000L;

  /** In the billion seeds from this one, equal workers meet only pauses. Elsewhere 1 in 13. */
  public static final long FIRST_STEADY_SEED = 10_000_000_000L;

  /** In the billion seeds from this one, half of the faults are {@link Fault#lostCopies}. */
  public static final long FIRST_LOST_COPIES_SEED = 12_000_000_000L;

  /** In the billion seeds from this one, half of the faults are {@link Fault#failingDisks}. */
  public static final long FIRST_FAILING_DISK_SEED = 17_000_000_000L;

  /** In the billion seeds from this one, half of the faults are {@link Fault#outages}. */
  public static final long FIRST_OUTAGE_SEED = 18_000_000_000L;

  /** The same for {@link Fault#deposedLeader}, and every job publishes a table. */
  public static final long FIRST_DEPOSED_LEADER_SEED = 19_000_000_000L;

  /** In the billion seeds from this one, jobs serve from input that is lost once they answer. */
  public static final long FIRST_SAVED_INPUT_SEED = 23_000_000_000L;

  /** The same, and half of the faults are {@link Fault#lostCopies}. */
  public static final long FIRST_LOST_SAVED_INPUT_SEED = 24_000_000_000L;

  /** In the billion seeds from this one, jobs are mostly loads, and faults aim at their steps. */
  public static final long FIRST_LOAD_SEED = 31_000_000_000L;

  /** In the billion seeds from this one, workers repeat a kernel on rows, own values and state. */
  public static final long FIRST_REPEATING_SEED = 41_000_000_000L;

  /** In the billion seeds from this one, kernels that write output are often slow, and are lent. */
  public static final long FIRST_LENDING_SEED = 47_000_000_000L;

  /** In the billion seeds from this one, workers change their speeds, and faults aim at moves. */
  public static final long FIRST_UNEVEN_SEED = 49_000_000_000L;

  /** In the billion seeds from this one, jobs send messages and build graphs. */
  public static final long FIRST_BUILDING_SEED = 55_000_000_000L;

  /** The same, and half of the faults are {@link Fault#lostCopies}. */
  public static final long FIRST_LOST_BUILDING_SEED = 56_000_000_000L;

  /** In the billion seeds from this one, half of the faults are {@link Fault#returningFiles}. */
  public static final long FIRST_RETURNING_FILES_SEED = 63_000_000_000L;

  /** In the billion seeds from this one, clusters are lost whole: see {@link LostClusterRun}. */
  public static final long FIRST_LOST_CLUSTER_SEED = 75_000_000_000L;

  /** In the billion seeds from this one, busy serving jobs meet {@link Fault#absentWorkers}. */
  public static final long FIRST_ABSENT_WORKER_SEED = 76_000_000_000L;

  /** In the billion seeds from this one, jobs sample and stream vectors. */
  public static final long FIRST_STREAMED_VECTORS_SEED = 790_000_000_000L;

  /** In the billion seeds from this one, hashed tables have so little memory that they spill. */
  public static final long FIRST_SPILLING_SEED = 780_000_000_000L;

  /**
   * The same, and half of the faults are {@link Fault#lostCopies} or {@link Fault#failingDisks}.
   */
  public static final long FIRST_LOST_SPILLING_SEED = 781_000_000_000L;

  /** In the billion seeds from this one, every job is a frontier with so little memory too. */
  public static final long FIRST_FRONTIER_SEED = 782_000_000_000L;

  /** In the billion seeds from this one, several jobs have priorities. */
  public static final long FIRST_PRIORITY_SEED = 800_000_000_000L;

  private static final Map<Long, List<Fault>> FAVOURED_FAULTS =
      Map.of(
          FIRST_LOST_SPILLING_SEED,
          Stream.concat(Fault.lostCopies().stream(), Fault.failingDisks().stream()).toList(),
          FIRST_ABSENT_WORKER_SEED,
          Fault.absentWorkers(),
          FIRST_RETURNING_FILES_SEED,
          Fault.returningFiles(),
          FIRST_LOST_COPIES_SEED,
          Fault.lostCopies(),
          FIRST_LOST_BUILDING_SEED,
          Fault.lostCopies(),
          FIRST_LOST_SAVED_INPUT_SEED,
          Fault.lostCopies(),
          FIRST_FAILING_DISK_SEED,
          Fault.failingDisks(),
          FIRST_OUTAGE_SEED,
          Fault.outages(),
          FIRST_DEPOSED_LEADER_SEED,
          Fault.deposedLeader());

  private static final long SEEDS_IN_A_RANGE = 1_000_000_000;

  // The kinds of run. All others have faults of any sort.
  private static final int KINDS = 13;
  private static final int STEADY_KIND = 0;
  private static final int PAUSES_KIND = 1;
  private static final int SLOW_MACHINE_KIND = 12;

  /** Longer than any run's faults. */
  private static final long FAULT_PERIOD = 2000 * SECOND;

  private final World world;
  private final SeededRandom random;
  private final Cluster cluster;
  private final long firstSeedOfRange;

  /** Whether the only faults are pauses of the leader or of everyone. */
  private final boolean harmless;

  /** Whether, besides, no worker is slow. */
  private final boolean steady;

  /** Whether the only fault is a processor, disk, link or path that turns slow for long. */
  private final boolean oneSlowMachine;

  private final List<Workload> workloads = new ArrayList<>();
  private final Map<Workload, BackupOperator> operators = new LinkedHashMap<>();

  /**
   * How a run went.
   *
   * @param reached how often it got into each situation that is counted
   * @param fingerprint equal for equal runs
   */
  public record Result(
      long seed, Optional<Throwable> failure, Map<String, Long> reached, long fingerprint) {
    /** The invariant that was broken, or the kind of exception that escaped from the core. */
    public String verdict() {
      return failure
          .map(
              thrown ->
                  thrown instanceof Invariant.Broken broken
                      ? broken.invariant()
                      : thrown.getClass().getSimpleName())
          .orElse("passed");
    }

    /** What went wrong, and the command that replays it. */
    public String describe() {
      return "seed %d: %s%n  replay: verification/simulation/simulate --trace %d"
          .formatted(seed, failure.map(Throwable::toString).orElse("passed"), seed);
    }
  }

  private Simulation(World world, long seed) {
    this.world = world;
    firstSeedOfRange = seed - seed % SEEDS_IN_A_RANGE;
    random = world.random();
    int kind = random.below(KINDS);
    if (firstSeedOfRange == FIRST_SLOW_MACHINE_SEED) {
      kind = SLOW_MACHINE_KIND;
    } else if (firstSeedOfRange == FIRST_STEADY_SEED) {
      kind = STEADY_KIND;
    } else if (firstSeedOfRange == FIRST_LENDING_SEED
        || firstSeedOfRange == FIRST_UNEVEN_SEED
        || firstSeedOfRange == FIRST_PRIORITY_SEED) {
      // The other kinds take a slow kernel for a healthy machine that is wrongly blamed.
      kind = PAUSES_KIND + 1;
    }
    oneSlowMachine = kind == SLOW_MACHINE_KIND;
    steady = kind == STEADY_KIND;
    harmless = steady || kind == PAUSES_KIND;
    ClusterShape shape =
        steady ? ClusterShape.random(random).withEqualWorkers() : ClusterShape.random(random);
    if (firstSeedOfRange == FIRST_ABSENT_WORKER_SEED) {
      shape = shape.withWorkers(random.oneIn(2) ? 3 : random.between(4, 5));
    }
    if (spills()) {
      world.limitTables(random.span(256, 256 << 10));
    } else if (firstSeedOfRange == FIRST_FRONTIER_SEED) {
      world.limitTables(random.span(2 << 10, 512 << 10));
    }
    world.log(shape + " " + world.latencies());
    cluster = new Cluster(world, shape);
  }

  public static Result run(long seed) {
    return run(seed, _ -> {});
  }

  /** Runs a seed in a world that is first handed to {@code watch}, which must only observe it. */
  public static Result run(long seed, Consumer<World> watch) {
    SeededRandom random = new SeededRandom(seed);
    try (World world = new World(random, Latencies.random(random))) {
      watch.accept(world);
      Optional<Throwable> failure = Optional.empty();
      try {
        if (seed - seed % SEEDS_IN_A_RANGE == FIRST_LOST_CLUSTER_SEED) {
          new LostClusterRun(world).play();
        } else {
          new Simulation(world, seed).play();
        }
      } catch (RuntimeException | AssertionError thrown) {
        failure = Optional.of(thrown);
      }
      return new Result(
          seed, failure, Map.copyOf(world.reached()), world.eventQueue().fingerprint());
    }
  }

  private void play() {
    EventQueue eventQueue = world.eventQueue();
    world.addObserver(new RareTraffic(cluster));
    world.addObserver(new DrainedMeansUnneeded(cluster));

    if (steady) {
      world.keepKernelsSteady();
      world.addObserver(new NobodyIsEvicted(cluster));
    }
    boolean hasPriorities = firstSeedOfRange == FIRST_PRIORITY_SEED;
    for (int jobs = hasPriorities || random.oneIn(3) ? random.between(2, 3) : 1; jobs > 0; jobs--) {
      workloads.add(anyWorkload("job" + jobs));
    }
    int faults = random.oneIn(5) ? random.between(9, 30) : random.between(1, 8);
    Nemesis nemesis =
        oneSlowMachine
            ? new Nemesis(cluster, Fault.slowForLong(), 1)
            : new Nemesis(cluster, harmless ? Fault.harmless() : someFaults(), faults);
    nemesis.damage().beforeErasingReleased(new ReleasedMeansCopied(cluster)::released);
    if (firstSeedOfRange == FIRST_LOAD_SEED) {
      nemesis.aimAtLoads();
    } else if (firstSeedOfRange == FIRST_UNEVEN_SEED) {
      nemesis.aimAtMoves();
      world.addObserver(new ReservesSendNothing(cluster));
    }
    if (oneSlowMachine) {
      new SlowWorkerIsLeftOut(
              cluster,
              workloads.stream().map(each -> each.submission().spec()).toList(),
              this::isIdle)
          .watch();
      world.addObserver(new EnoughWorkersStay(cluster));
    }
    FailureChecker failureChecker = new FailureChecker(cluster, workloads, nemesis.damage());
    if (!harmless && !oneSlowMachine) {
      // Random faults seldom take away a holder of saved data while its job is not running.
      failureChecker.onServiceLeftFailed(nemesis::removeAWorker);
    }
    for (Workload workload : workloads) {
      if (harmless) {
        workload.submission().onEvent(new NobodyIsGivenUp(world)::check);
      }
      if (harmless || oneSlowMachine) {
        workload
            .submission()
            .onEvent(new OnlySlowMachinesAreBlamed(cluster, nemesis.damage())::check);
      }
      world.log(workload.getClass().getSimpleName() + " " + workload.submission().spec());
      if (!hasPriorities) {
        eventQueue.after(random.span(SECOND / 10, 2 * SECOND), workload.submission()::submit);
      }
    }
    if (hasPriorities) {
      submitWithPriorities();
    }

    // Most jobs would otherwise end before a slow machine could be noticed.
    if (oneSlowMachine && random.oneIn(2)) {
      nemesis.injectNow();
    }
    if (random.oneIn(4)) {
      askForStatus(new SimulatedClient(cluster, "dashboard", SECOND));
    }

    eventQueue.runUntil(() -> nemesis.isOver() || allIdle(), FAULT_PERIOD);
    nemesis.limitTo(1);
    eventQueue.runUntil(nemesis::isOver, FAULT_PERIOD);
    world.log("the faults are over");
    operators.forEach(
        (workload, operator) -> operator.finish(() -> failureChecker.isBeyondRepair(workload)));
    failureChecker.awaitEnd();
    checkResults();
    failureChecker.awaitCleanDisks();
    checkResults();
    world.reach("simulated seconds", eventQueue.now() / SECOND);
  }

  private void submitWithPriorities() {
    List<String> serving =
        workloads.stream()
            .filter(Workload::serves)
            .map(each -> each.submission().spec().name())
            .toList();
    var giveWay = new LowerJobsGiveWay(cluster, serving::contains);
    world.addObserver(giveWay);
    for (Workload workload : workloads) {
      String name = workload.submission().spec().name();
      workload.submission().onEvent(event -> giveWay.checkEvent(name, event));
      Priorities.submitSoon(cluster, workload);
    }
  }

  /** Nothing checks the answers: a leader must merely be able to give one in any state. */
  private void askForStatus(SimulatedClient client) {
    client.ask(
        new Request.Describe(),
        _ -> world.eventQueue().after(random.around(SECOND / 4), () -> askForStatus(client)));
  }

  private boolean isIdle(String job) {
    return workloads.stream()
        .filter(each -> each.submission().spec().name().equals(job))
        .anyMatch(Workload::idle);
  }

  private boolean allIdle() {
    for (Workload workload : workloads) {
      if (!workload.idle()) {
        return false;
      }
    }
    return operators.values().stream().allMatch(BackupOperator::idle);
  }

  private void checkResults() {
    for (Workload workload : workloads) {
      if (workload.submission().state() == JobState.DONE) {
        workload.checkResult();
      }
    }
    world.eventQueue().runFor(0);
  }

  private boolean spills() {
    return firstSeedOfRange == FIRST_SPILLING_SEED || firstSeedOfRange == FIRST_LOST_SPILLING_SEED;
  }

  private Workload anyWorkload(String name) {
    if (firstSeedOfRange == FIRST_PRIORITY_SEED) {
      return Priorities.anyWorkload(cluster, name);
    }
    if (firstSeedOfRange == FIRST_FRONTIER_SEED) {
      return new FrontierWorkload(cluster, name);
    }
    if (spills() && random.oneIn(2)) {
      return SpillingWorkload.random(cluster, name);
    }
    if (firstSeedOfRange == FIRST_BACKUP_SEED
        || (firstSeedOfRange == FIRST_SPILLING_SEED && random.oneIn(4))) {
      Restorable workload =
          random.oneIn(3)
              ? new PublishingWorkload(cluster, name)
              : new CountersWorkload(cluster, name);
      operators.put(workload, new BackupOperator(cluster, workload));
      return workload;
    }
    if (firstSeedOfRange == FIRST_PUBLISHING_SEED
        || firstSeedOfRange == FIRST_DEPOSED_LEADER_SEED
        || (firstSeedOfRange == FIRST_OUTAGE_SEED && random.oneIn(4))
        || (firstSeedOfRange == FIRST_FAILING_DISK_SEED && random.oneIn(4))) {
      return new PublishingWorkload(cluster, name);
    }
    if (firstSeedOfRange == FIRST_SAVED_INPUT_SEED
        || firstSeedOfRange == FIRST_LOST_SAVED_INPUT_SEED) {
      Restorable workload = CountersWorkload.withInput(cluster, name);
      if (firstSeedOfRange == FIRST_SAVED_INPUT_SEED && random.oneIn(3)) {
        operators.put(workload, new BackupOperator(cluster, workload));
      }
      return workload;
    }
    if (firstSeedOfRange == FIRST_ABSENT_WORKER_SEED) {
      return CountersWorkload.busy(cluster, name);
    }
    if (firstSeedOfRange == FIRST_EXPIRING_ID_SEED) {
      return CountersWorkload.withExpiringIds(cluster, name);
    }
    if (firstSeedOfRange == FIRST_LOAD_SEED) {
      return ComparedWorkload.mostlyLoading(cluster, name);
    }
    if (firstSeedOfRange == FIRST_BUILDING_SEED || firstSeedOfRange == FIRST_LOST_BUILDING_SEED) {
      return ComparedWorkload.building(cluster, name);
    }
    if (firstSeedOfRange == FIRST_STREAMED_VECTORS_SEED) {
      return ComparedWorkload.streamingVectors(cluster, name);
    }
    if (firstSeedOfRange == FIRST_LENDING_SEED) {
      return LendingWorkload.random(cluster, name);
    }
    if (firstSeedOfRange == FIRST_UNEVEN_SEED) {
      return ComparedWorkload.uneven(cluster, name);
    }
    if (firstSeedOfRange == FIRST_REPEATING_SEED) {
      return ComparedWorkload.repeating(cluster, name);
    }
    if (firstSeedOfRange == FIRST_TEXT_ID_SEED) {
      return ComparedWorkload.withTextIds(cluster, name);
    }
    return switch (random.below(8)) {
      case 0 -> new LedgerWorkload(cluster, name);
      case 1, 2 -> ComparedWorkload.random(cluster, name);
      case 3, 4 -> new CountersWorkload(cluster, name);
      default -> InstrumentedWorkload.random(cluster, name, random.oneIn(8));
    };
  }

  /** Most runs have few kinds, which then come often enough to overlap with themselves. */
  private List<Fault> someFaults() {
    List<Fault> all = Fault.all();
    List<Fault> favoured = FAVOURED_FAULTS.getOrDefault(firstSeedOfRange, List.of());
    if (favoured.isEmpty() && random.oneIn(3)) {
      return all;
    }
    List<Fault> some = new ArrayList<>();
    for (int kinds = random.between(1, 5); kinds > 0; kinds--) {
      some.add(random.among(all));
      if (!favoured.isEmpty()) {
        some.add(random.among(favoured));
      }
    }
    return some;
  }
}
