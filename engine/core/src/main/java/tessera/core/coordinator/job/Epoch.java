package tessera.core.coordinator.job;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.coordinator.checkpoint.ChainCompaction;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.driver.ConsistentCut;
import tessera.core.driver.DriverEpoch;
import tessera.core.driver.DriverMessage;
import tessera.core.driver.EventFields;
import tessera.core.driver.LiveRounds;
import tessera.core.driver.program.Calls;
import tessera.core.driver.program.History;
import tessera.core.health.BrokenPaths;
import tessera.core.health.JobHealth;
import tessera.core.health.Judge;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.output.Publication;
import tessera.core.process.ProcessPool;
import tessera.core.shuffle.Grid;
import tessera.core.shuffle.HopPolicy;
import tessera.core.spi.Launcher;
import tessera.core.step.InputTable;
import tessera.core.store.Manifest;
import tessera.core.task.Scope;
import tessera.protocol.EpochPlan;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.ProcessExit;
import tessera.protocol.Request;
import tessera.protocol.Status;

/**
 * One epoch of a job, on the leader. It has a driver run the {@link DriverEpoch}, and watches for a
 * reason to end: at once if a member is dead or out of reach, and at a saved barrier if the members
 * could merely be better chosen ({@link Rebalancing}). For that it permits each round. Runs on the
 * event loop.
 */
final class Epoch {
  /** How an epoch ends, or gets under way. */
  interface Outcome {
    void restored(RestorePlan.Result result, String slowestWorker);

    /** A member is dead or out of reach. Whatever was not saved is lost. */
    void epochFailed(String cause);

    /** All is saved, so the next epoch loses nothing. */
    void rebalance(String cause);

    /** The driver has ended, at this place in the job. */
    void driverExited(String place, ProcessExit exit);

    /** Executors have ended, at this place in the job. */
    void executorsExited(String place, Map<Member, ProcessExit> exits);

    void failed(Failure failure);

    void finished(Optional<Publication> publication);
  }

  /** The leader holds the history, and writes it to the metadata store with every checkpoint. */
  private static final long MAX_HISTORY_BYTES = 256 << 20;

  final long stamp;
  final EpochPlan plan;
  final EpochPublishedTables tables;
  final Barrier barrier;

  private final LeaderContext cluster;
  private final JobMetadata metadata;
  private final CheckpointCoordinator checkpointCoordinator;
  private final Calls calls;

  private final ExecutorAllocation allocation;
  private final Outcome outcome;
  private final Scope scope;

  private final BrokenPaths paths;
  private final Rebalancing rebalancing;
  private final DriverProxy driver;

  /** Has every member, also one that owns nothing. */
  private final Map<Member, Integer> partitionCounts = new HashMap<>();

  private final long begunNanos;
  private long round;
  private boolean restored;
  private boolean finished;
  private boolean nextIsPass;
  private History history = History.EMPTY;

  /** The round that waits until the barrier before it is saved, and the epoch has moved. */
  private DriverMessage.@Nullable Step heldRound;

  Epoch(
      LeaderContext cluster,
      JobMetadata metadata,
      CheckpointCoordinator checkpointCoordinator,
      Calls calls,
      JobHealth health,
      ExecutorAllocation allocation,
      Outcome outcome) {
    this.allocation = allocation;
    this.cluster = cluster;
    this.metadata = metadata;
    this.checkpointCoordinator = checkpointCoordinator;
    this.calls = calls;

    this.outcome = outcome;
    stamp = cluster.term().nextStamp();
    plan = planOf(cluster, metadata, allocation, stamp);
    plan.members().forEach(member -> partitionCounts.put(member, 0));
    for (int owner : plan.owners()) {
      partitionCounts.merge(plan.members().get(owner), 1, Integer::sum);
    }
    scope = new Scope(cluster.environment().scheduler(), outcome::failed);
    HopPolicy hopPolicy = new HopPolicy(Grid.of(plan), cluster.shuffleSettings().costs());
    barrier =
        new Barrier(
            scope, cluster.peers(), plan, hopPolicy, stamp, checkpointCoordinator::filesDurable);
    paths = new BrokenPaths(cluster.failureDetector(), cluster.health(), plan.members(), stamp);
    rebalancing =
        new Rebalancing(
            cluster.failureDetector(),
            cluster.health(),
            health,
            metadata,
            checkpointCoordinator.checkpoints(),
            allocation);
    tables = new EpochPublishedTables(cluster.term(), cluster.catalog(), cluster.store(), metadata);
    ProcessPool.Demand demand = DriverMessage.demand(metadata.spec());
    driver =
        new DriverProxy(
            cluster.environment().scheduler(),
            barrier,
            cluster.drivers().acquire(demand, new DriverListener()));
    begunNanos = scope.nowNanos();
    round = metadata.checkpoint.get().map(Manifest::round).orElse(0L);
  }

  void start() {
    Map<String, String> addresses = new HashMap<>();
    cluster.failureDetector().workers().forEach(each -> addresses.put(each.name(), each.address()));
    DriverEpoch.Start start =
        new DriverEpoch.Start(
            metadata.inputs.get(),
            metadata.checkpoint.get().map(saved -> SavedHistory.inlined(metadata, saved)),
            addresses);
    driver.send(new DriverMessage.RunEpoch(stamp, plan, start));
  }

  void tick() {
    barrier.tick();
    Optional<String> deaths = deaths();
    if (deaths.isPresent()) {
      outcome.epochFailed(deaths.get());
    } else if (!reportExits() && plan.members().stream().noneMatch(allocation::isSilent)) {
      // A silent executor is left to its worker. It must not be mistaken for a bad path.
      List<Member> unreachable = paths.tick(barrier.unreachable());
      if (unreachable.isEmpty()) {
        rebalance();
      } else {
        outcome.epochFailed(names(unreachable) + " " + BrokenPaths.REASON);
      }
    }
  }

  private void rebalance() {
    boolean saveStuck = !saveProblem().isEmpty();
    Judge.Action action = rebalancing.tick(barrier.isOpen(), this::holdsUpStep, saveStuck);
    if (action == Judge.Action.STAY) {
      permitRound();

    } else if (!restored
        || checkpointCoordinator.isAllSaved()
        || (saveStuck && rebalancing.mayDrainUnsaved())) {
      outcome.rebalance(rebalancing.cause().orElseThrow());
    } else if (action == Judge.Action.ROLL_BACK) {
      outcome.epochFailed(rebalancing.cause().orElseThrow());
    } else {
      checkpointCoordinator.requestCheckpoint();
    }
  }

  /** Lets the next round begin, unless a move is waiting for this barrier to be saved. */
  private void permitRound() {
    DriverMessage.Step next = heldRound;
    if (next != null && (rebalancing.cause().isEmpty() || checkpointCoordinator.isSuspended())) {
      heldRound = null;
      checkpointCoordinator.leavingBarrier();
      if (nextIsPass) {
        nextIsPass = false;
        rebalancing.beginning(true);
      }
      driver.run(next);
    }
  }

  /** Whether a worker is one of few that have not finished the open step. */
  private boolean holdsUpStep(Member worker) {
    List<String> awaited = waitingFor().stream().map(Status.Waiting::worker).toList();
    return awaited.contains(worker.name())
        && awaited.size() <= Math.max(1, plan.members().size() / 4);
  }

  /** Reports the executors that have ended, and returns whether any has. */
  private boolean reportExits() {
    Map<Member, ProcessExit> exits = new LinkedHashMap<>();
    for (int rank = 0; rank < plan.members().size(); rank++) {
      Member member = plan.members().get(rank);
      allocation
          .exitOf(member, plan.executors().get(rank))
          .ifPresent(exit -> exits.put(member, exit));
    }
    if (!exits.isEmpty()) {
      outcome.executorsExited(driver.stepPlace(), exits);
    }
    return !exits.isEmpty();
  }

  private Optional<String> deaths() {
    List<Member> gone =
        plan.members().stream()
            .filter(member -> !cluster.failureDetector().isAlive(member))
            .toList();
    return gone.isEmpty() ? Optional.empty() : Optional.of(names(gone) + " stopped answering");
  }

  void close(boolean jobIsOver) {
    scope.abort();
    // The driver is kept for another epoch or job, unless this job has failed or was cancelled.
    driver.close(finished || !jobIsOver);
    tables.close();
  }

  /** What holds the epoch up, other than its workers; or empty. */
  String delay() {
    String saveProblem = saveProblem();
    return saveProblem.isEmpty() ? driver.activity() : saveProblem;
  }

  boolean has(Member worker) {
    return partitionCounts.containsKey(worker);
  }

  int partitionsOf(Member worker) {
    return partitionCounts.getOrDefault(worker, 0);
  }

  /** The last round to reach its barrier. */
  long round() {
    return round;
  }

  List<Status.Waiting> waitingFor() {
    return barrier.waitingFor(member -> cluster.failureDetector().progress(member, stamp));
  }

  Optional<Status.OpenStep> openStep() {
    return barrier.openStep(
        driver.stepPlace(), member -> cluster.failureDetector().progress(member, stamp));
  }

  /** Why the checkpoint in flight is delayed, or empty. */
  String saveProblem() {
    return plan.members().stream()
        .flatMap(member -> cluster.failureDetector().progress(member, stamp).stream())
        .filter(progress -> !progress.saveProblem().isEmpty())
        .map(progress -> "the checkpoint is delayed: " + progress.saveProblem())
        .findFirst()
        .orElse("");
  }

  /** Makes the move that was waiting for a checkpoint, if it has that now. */
  void rebalanceIfSaved() {
    rebalancing
        .cause()
        .filter(_ -> checkpointCoordinator.isAllSaved())
        .ifPresent(outcome::rebalance);
  }

  /**
   * How long each member's latest rounds took it for each of its partitions, where 1 is the median.
   * Partitions that lose their owner go to the quick ones.
   */
  Map<Member, Double> relativeComputeTimes() {
    Map<Member, Double> times = new HashMap<>();
    for (Member member : plan.members()) {
      cluster.failureDetector().progress(member, stamp).stream()
          .flatMap(progress -> progress.timings().stream())
          .mapToLong(Message.Timing::computeMicros)
          .filter(micros -> micros > 0 && partitionsOf(member) > 0)
          .average()
          .ifPresent(micros -> times.put(member, micros / partitionsOf(member)));
    }
    List<Double> sorted = times.values().stream().sorted().toList();
    times.replaceAll((_, time) -> time / sorted.get(sorted.size() / 2));
    return times;
  }

  /** Up to three workers by name, for a cause. */
  static String names(List<Member> workers) {
    String first = workers.stream().limit(3).map(Member::name).collect(Collectors.joining(", "));
    return workers.size() <= 3 ? first : first + " and " + (workers.size() - 3) + " more";
  }

  private static EpochPlan planOf(
      LeaderContext cluster, JobMetadata metadata, ExecutorAllocation allocation, long stamp) {
    JobMetadata.Owners owners = metadata.owners.get().orElseThrow();
    int workers = owners.members().size();
    var executors =
        owners.members().stream().map(each -> allocation.executorOn(each).orElseThrow()).toList();
    long leastHeap = executors.stream().mapToLong(each -> each.heapBytes()).min().orElseThrow();
    return new EpochPlan(
        metadata.id,
        metadata.spec(),
        metadata.job().staging(),
        cluster.environment().network().address(),
        owners.members(),
        executors,
        owners.owners(),
        metadata.inputs.get().map(JobMetadata.Inputs::epoch).orElse(stamp),
        cluster.shuffleSettings().fanOut(),
        cluster.shuffleSettings().columns(workers, owners.mostWorkers()),
        cluster.shuffleSettings().windowBytes(workers, leastHeap));
  }

  /** Takes the driver's messages. {@link DriverMessage} gives their order. */
  private final class DriverListener implements Launcher.Listener {
    @Override
    public void received(byte[] message) {
      switch (driver.received(message)) {
        case DriverMessage.Begin _ -> barrier.begin(driver::stepDone);
        case DriverMessage.OpenTable open ->
            driver.send(new DriverMessage.TableOpened(tables.open(open.name(), open.latest())));
        case DriverMessage.Loaded loaded -> loaded(loaded.inputs());
        case DriverMessage.Restored restore -> restored(restore.result());
        case DriverMessage.TakeCalls _ -> calls.take(this::handOver);
        case DriverMessage.AboutToPass _ -> nextIsPass = true;
        case DriverMessage.Step step when step.kind().isRound() -> {
          rebalancing.beginning(false);
          heldRound = step;
          permitRound();
        }
        case DriverMessage.Step step -> driver.run(step);
        case DriverMessage.Reached reached -> reached(reached);
        case DriverMessage.Note note ->
            metadata.events.add("note", Field.of("message", note.message()));
        case DriverMessage.WriteTable table -> tables.write(table, barrier, driver::stepDone);
        case DriverMessage.Finished end -> {
          finished = true;
          outcome.finished(end.publication());
        }
        case DriverMessage.Failed failed -> outcome.failed(failed.failure());
        case DriverMessage.Admitted _ -> throw new IllegalStateException("an epoch admits no job");
      }
    }

    @Override
    public void exited(ProcessExit exit) {
      outcome.driverExited(driver.driverPlace(), exit);
    }

    private void loaded(List<InputTable.Loaded> inputs) {
      if (metadata.inputs.get().isPresent()) {
        return;
      }
      if (!inputs.isEmpty()) {
        metadata.events.add(
            "loaded",
            EventFields.withSlowest(
                EventFields.ofLoading(scope.nowNanos() - begunNanos, inputs),
                barrier.takeSlowest()));
      }
      Term.Changes changes = metadata.inputs.changeTo(new JobMetadata.Inputs(stamp, inputs));
      cluster.term().write(metadata.events.flush(changes));
    }

    private void restored(RestorePlan.Result result) {
      if (result.isWhole()) {
        restored = true;
        rebalancing.restored();
        checkpointCoordinator.restored(
            barrier, new ChainCompaction(plan, stamp, metadata.job().serves()), result.bad());
      }
      outcome.restored(result, barrier.takeSlowest());
    }

    private void handOver(List<Request.Call> taken) {
      driver.send(new DriverMessage.Calls(taken, tables.isAnyFollowedOutdated()));
    }

    private void reached(DriverMessage.Reached reached) {
      history = history.apply(reached.history());
      if (history.appliedBytes() > MAX_HISTORY_BYTES) {
        String message =
            "%s: the aggregates and files that it has seen take over %d MiB, and must be kept for a recovery; run its rounds in Controller.loop, which keeps only the last step's"
                .formatted(driver.driverPlace(), MAX_HISTORY_BYTES >> 20);
        outcome.failed(new Failure(Failure.Kind.ERROR, message, ""));
        return;
      }
      round = reached.round();
      LiveRounds.Results results = reached.results();
      metadata.events.add(
          reached.numbered() ? "round" : "pass",
          EventFields.withSlowest(results.details(), barrier.takeSlowest()));
      calls.handled(results.replies());
      if (results.hasRows()) {
        checkpointCoordinator.suspend();
      } else {
        checkpointCoordinator.reached(
            new ConsistentCut(round, history), reached.numbered(), results.last());
      }
    }
  }
}
