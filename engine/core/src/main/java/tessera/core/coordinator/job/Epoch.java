package tessera.core.coordinator.job;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.driver.ConsistentCut;
import tessera.core.driver.DriverEpoch;
import tessera.core.driver.DriverMessage;
import tessera.core.driver.EventFields;
import tessera.core.driver.program.History;
import tessera.core.health.BrokenPaths;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.RecordBudget;
import tessera.core.metadata.Term;
import tessera.core.output.Publication;
import tessera.core.process.ProcessPool;
import tessera.core.step.InputTable;
import tessera.core.store.Manifest;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.ProcessExit;
import tessera.protocol.Status;
import tessera.protocol.Wire;

/**
 * One epoch of a job, on the leader. It runs the steps that the driver's {@link DriverEpoch} asks
 * for, and watches for a reason to end: at once if a member is dead or out of reach, and at a saved
 * barrier if the members could merely be better chosen ({@link Rebalancing}). Ticks and the
 * driver's messages come in, and an {@link Outcome} may come out. Runs on the event loop.
 */
final class Epoch {
  /** How an epoch gets under way, or why it must end. */
  sealed interface Outcome {}

  record Restored(RestorePlan.Result result, String slowestWorker) implements Outcome {}

  /** Members have died. Whatever was not saved is lost. */
  record Deaths(List<Member> workers) implements Outcome {}

  /** A member is out of reach or too slow. Whatever was not saved is lost. */
  record Fault(String cause) implements Outcome {}

  /** All is saved, so the next epoch loses nothing. */
  record Move(String cause) implements Outcome {}

  /** Nothing has been loaded yet, and the input turns out to need these owners. */
  record Repartition(JobMetadata.Owners owners) implements Outcome {}

  record ExecutorsExited(String place, Map<Member, ProcessExit> exits) implements Outcome {}

  record Failed(Failure failure) implements Outcome {}

  record Finished(Optional<Publication> publication) implements Outcome {}

  private static final Logger LOG = LoggerFactory.getLogger(Epoch.class);

  private static final long IDLE_NANOS = 1_000_000_000;

  private static final long WORTH_LOGGING_NANOS = 100_000_000;

  final Barrier barrier;
  final Rebalancing rebalancing;
  final EpochPublishedTables tables;

  private final JobMetadata metadata;
  private final CheckpointCoordinator checkpoints;
  private final ExecutorAllocation executors;
  private final BrokenPaths paths;
  private final ProcessPool.Lease driver;
  private final EpochPlan plan;
  private final Stalls stalls;
  private final UsageSampler usageSampler;
  private final RepeatedLoad repeatedLoad;
  private final RecordBudget budget;

  /** Has every member, also one that owns nothing. */
  private final Map<Member, Integer> partitionCounts = new HashMap<>();

  private long round;
  private long loadProgress;

  private boolean finished;

  private boolean nextIsPass;
  private History history = History.EMPTY;

  /** The entries of the recorded history that the driver has yet to ask for. */
  private final Queue<byte[]> unreplayed = new ArrayDeque<>();

  /** The round that waits until the barrier before it is saved, and the epoch has moved. */
  private DriverMessage.@Nullable Step heldRound;

  /** Where the driver is in the job's own code, and what the executors were last told to do. */
  private String driverPlace = "declare";

  private String stepPlace = "declare";
  private boolean awaitsCalls;
  private boolean restoring;
  private long driverBusySinceNanos;

  Epoch(
      JobMetadata metadata,
      Barrier barrier,
      CheckpointCoordinator checkpoints,
      ExecutorAllocation executors,
      BrokenPaths paths,
      Rebalancing rebalancing,
      EpochPublishedTables tables,
      RepeatedLoad repeatedLoad,
      RecordBudget budget,
      ProcessPool.Lease driver) {
    this.repeatedLoad = repeatedLoad;
    this.budget = budget;
    this.metadata = metadata;
    this.barrier = barrier;
    this.checkpoints = checkpoints;
    this.executors = executors;
    this.paths = paths;
    this.rebalancing = rebalancing;
    this.tables = tables;
    this.driver = driver;
    plan = barrier.plan;
    stalls = new Stalls(metadata.events::add, plan.members().size());
    usageSampler = new UsageSampler(barrier, metadata.events.usage);
    plan.members().forEach(member -> partitionCounts.put(member, 0));
    for (int owner : plan.owners()) {
      partitionCounts.merge(plan.members().get(owner), 1, Integer::sum);
    }
  }

  void start() {
    Optional<Manifest> from = checkpoints.epochBegan(barrier);
    round = from.map(Manifest::round).orElse(0L);
    history = checkpoints.restoredHistory();
    budget.hold(metadata, history.bytes());
    unreplayed.addAll(history.entries());
    var start =
        new DriverEpoch.Start(
            metadata.inputs.get(),
            metadata.listing.pages(),
            metadata.listing.isDoubted(),
            from.isPresent(),
            from.filter(Manifest::hasInput).isPresent(),
            history.size());
    send(new DriverMessage.RunEpoch(barrier.epoch, plan, start));
  }

  Optional<Outcome> tick() {
    barrier.streams.tick();
    usageSampler.tick();
    stalls.observe(openStep(), barrier.waitingFor());
    List<Member> gone = plan.members().stream().filter(each -> !executors.isAlive(each)).toList();
    if (!gone.isEmpty()) {
      return Optional.of(new Deaths(gone));
    }
    Map<Member, ProcessExit> exits = new LinkedHashMap<>();
    for (int rank = 0; rank < plan.members().size(); rank++) {
      Member member = plan.members().get(rank);
      executors
          .exitOf(member, plan.executors().get(rank))
          .ifPresent(exit -> exits.put(member, exit));
    }
    if (!exits.isEmpty()) {
      return Optional.of(new ExecutorsExited(stepPlace, exits));
    }
    barrier.offerOtherHolders(checkpoints.dataset.otherHolders(this::has, tables.isWriting()));
    checkpoints.tick(executors.addresses().keySet());
    tables.tick();
    if (tables.makesADrainWaitForTheStore(plan.members())) {
      return Optional.of(new Move("a worker is being drained while the store is away"));
    }
    Optional<String> stuck = saveProblem().filter(_ -> checkpoints.undoesUpdatesForReads());
    if (stuck.isPresent()) {
      checkpoints.replies.turnUpdatesAway(stuck.get());
      return Optional.of(new Move("saved values are read while updates wait for a disk"));
    }
    // A silent executor is left to its worker. It must not be mistaken for a bad path.
    if (plan.members().stream().anyMatch(executors::isSilent)) {
      return Optional.empty();
    }
    List<Member> unreachable = paths.tick(barrier.streams.unreachable());
    if (!unreachable.isEmpty()) {
      return Optional.of(new Fault(names(unreachable) + " " + BrokenPaths.REASON));
    }
    Optional<Outcome> change = rebalancing.tick(saveProblem().isPresent(), goesOn());
    permitRound();
    return change;
  }

  /** Takes a message from the driver. {@link DriverMessage} gives their order. */
  Optional<Outcome> received(byte[] message) {
    switch (Wire.decode(DriverMessage.ToLeader.class, message)) {
      case DriverMessage.Begin _ -> {
        driverPlace = "loading";
        barrier.begin(checkpoints.state.restoring().id(), logging("joining", this::stepDone));
        restoreEarly();
      }
      case DriverMessage.OpenTable open ->
          tables.open(
              open.name(),
              open.latest(),
              barrier.scope,
              table -> send(new DriverMessage.TableOpened(table)));
      case DriverMessage.OpenKept(var need) ->
          tables.onceStored(
              need.name(),
              barrier.scope,
              () -> send(new DriverMessage.KeptOpened(tables.open(need, plan.members()))));
      case DriverMessage.WriteKept kept -> tables.write(kept, barrier, this::stepDone);
      case DriverMessage.Listed listed -> {
        return listed(listed);
      }
      case DriverMessage.LightInput(long bytes) -> {
        return Assignment.forLightInputOf(bytes, metadata).map(Repartition::new);
      }
      case DriverMessage.Loaded loaded -> loaded(loaded);
      case DriverMessage.EarlierInputRevised(byte[] earlier) ->
          metadata.term.write(
              metadata.inputs.changeTo(metadata.inputs.get().orElseThrow().withEarlier(earlier)));
      case DriverMessage.FetchInput _ ->
          restore(EpochMessage.StepKind.FETCH_INPUT, planOf(Manifest.Chain::isInput));
      case DriverMessage.Restore _ ->
          restore(EpochMessage.StepKind.RESTORE, planOf(chain -> !chain.isInput()));
      case DriverMessage.Restored(RestorePlan.Result result) -> {
        driverPlace = "the program";
        Optional<Failure> mismatch = checkpoints.restoreMismatch();
        if (mismatch.isPresent()) {
          return Optional.of(new Failed(mismatch.get()));
        }
        if (result.isWhole()) {
          rebalancing.restored();
          checkpoints.restored(result);
        }
        return Optional.of(new Restored(result, barrier.takeSlowest()));
      }
      case DriverMessage.ReadHistory _ -> send(new DriverMessage.HistoryRead(nextEntries()));
      case DriverMessage.TakeCalls _ -> {
        awaitsCalls = true;
        checkpoints.calls.take(
            taken -> send(new DriverMessage.CallsTaken(taken, tables.closeFollowedIfOutdated())));
      }
      case DriverMessage.LoadProgressed(long parts) -> loadProgress += parts;
      case DriverMessage.LoadDelayed(long nanos) -> repeatedLoad.delayed(nanos);
      case DriverMessage.LoadReached(var section) -> {
        repeatedLoad.began(section, members(), now());
        rebalancing.loadReached(repeatedLoad.lostNanos(now()));
      }
      case DriverMessage.OnOwners(boolean preparable) -> rebalancing.onOwners(preparable);
      case DriverMessage.AboutToPass(boolean endsRounds) -> {
        nextIsPass = true;
        if (endsRounds) {
          checkpoints.saveBeforeOutput();
        }
      }
      case DriverMessage.Step step -> requested(step);
      case DriverMessage.Reached reached -> {
        return reached(reached);
      }
      case DriverMessage.Note note ->
          metadata.events.add("note", Field.of("message", note.message()));
      case DriverMessage.UnevenStage(String stage, String why) ->
          metadata.events.add("note", Field.of("message", why), Field.of("stage", stage));
      case DriverMessage.Warning warning ->
          metadata.events.add("warning", Field.of("message", warning.message()));
      case DriverMessage.WriteTable table -> tables.write(table, barrier, this::stepDone);
      case DriverMessage.Finished end -> {
        finished = true;
        return Optional.of(new Finished(end.publication()));
      }
      case DriverMessage.Failed failed -> {
        return Optional.of(new Failed(failed.failure()));
      }
      case DriverMessage.MayRunFormerJar _, DriverMessage.Claiming _, DriverMessage.Admitted _ ->
          throw new IllegalStateException("an epoch admits no job");
    }
    return Optional.empty();
  }

  private Optional<Outcome> listed(DriverMessage.Listed listed) {
    long bytes = listed.pages().stream().mapToLong(page -> page.length).sum();
    Optional<String> refusal = budget.refusalOfListing(metadata, bytes);
    if (refusal.isPresent()) {
      return fail(
          "the list of its input files takes %s; or join the files into fewer"
              .formatted(refusal.get()));
    }
    metadata.listing.record(listed.summary(), listed.pages());
    return Assignment.forInputOf(listed.bytes(), metadata).map(Repartition::new);
  }

  private static Optional<Outcome> fail(String message) {
    return Optional.of(new Failed(new Failure(Failure.Kind.ERROR, message, "")));
  }

  private List<byte[]> nextEntries() {
    List<byte[]> entries = new ArrayList<>();
    for (long bytes = 0; bytes < SavedHistory.PAGE_BYTES && !unreplayed.isEmpty(); ) {
      entries.add(unreplayed.remove());
      bytes += entries.getLast().length;
    }
    return entries;
  }

  private void requested(DriverMessage.Step step) {
    stepPlace = step.place();

    if (step.kind().isRound()) {
      driverPlace = "the program, after " + stepPlace;
      rebalancing.beginning(false);
      heldRound = step;
      permitRound();
    } else {
      if (metadata.inputs.get().isEmpty()) {
        metadata.events.usage.enter(DriverEpoch.stageOf(stepPlace));
      }
      run(step);
    }
  }

  private RestorePlan planOf(Predicate<Manifest.Chain> chains) {
    return new RestorePlan(
        checkpoints.state.restoring().only(chains),
        plan.placement(),
        checkpoints.dataset.liveHolders(),
        /* checksKeys= */ !checkpoints.hasRestored(),
        checkpoints.state.mayOpenRuns());
  }

  /** Most workers have nothing to load. A serving job's undo their rounds instead. */
  private void restoreEarly() {
    if (Preparation.hasInputToFetch(metadata)) {
      RestorePlan whole = planOf(chain -> !chain.isInput());
      Map<Integer, byte[]> own = whole.nextCommands();
      // Otherwise some chain may have been cut in two.
      if (!own.isEmpty() && whole.isAllOrdered()) {
        barrier.restoreEarly(own);
      }
    }
  }

  /** A step runs without a checkpoint too, and then leaves the tables empty. */
  private void restore(EpochMessage.StepKind kind, RestorePlan steps) {
    stepPlace = "restoring";
    restoring = true;
    Map<Integer, byte[]> own = steps.nextCommands();
    run(
        new DriverMessage.Step(
            stepPlace, kind, 0, Wire.encode(Boolean.class, steps.isAllOrdered()), own),
        report -> {
          Optional<RestorePlan.Result> result =
              steps.stepDone(Wire.decode(RestorePlan.Result.class, report.report()));
          restoring = false;
          driverBusySinceNanos = now();
          result.ifPresentOrElse(
              whole -> send(new DriverMessage.RestoreDone(whole)), () -> restore(kind, steps));
        });
  }

  /** Lets the next round begin, unless a move is waiting for this barrier to be saved. */
  private void permitRound() {
    DriverMessage.Step next = heldRound;
    if (next != null && !rebalancing.holdsRounds() && !checkpoints.holdsOutput()) {
      heldRound = null;
      checkpoints.leavingBarrier();
      rebalancing.beginning(nextIsPass);
      nextIsPass = false;
      run(next);
    }
  }

  private void run(DriverMessage.Step step) {
    run(step, this::stepDone);
  }

  private void run(DriverMessage.Step step, Consumer<EpochMessage.Report> done) {
    barrier.run(
        step.kind(),
        step.input(),
        step.common(),
        step.own(),
        step.kind().isRound() ? done : logging(step.place(), done));
  }

  /** Logs where the time of a load or a recovery goes. Rounds have events of their own. */
  private Consumer<EpochMessage.Report> logging(String place, Consumer<EpochMessage.Report> done) {
    long orderedNanos = now();
    return report -> {
      if (now() - driverBusySinceNanos >= WORTH_LOGGING_NANOS) {
        LOG.info(
            "step {} ({}) took {} ms after {} ms in the driver; {} computed longest, for {} ms",
            report.step(),
            place,
            (now() - orderedNanos) / 1_000_000,
            (orderedNanos - driverBusySinceNanos) / 1_000_000,
            plan.nameOf(report.slowest()),
            report.computeMicros() / 1000);
      }
      done.accept(report);
    };
  }

  private void stepDone(EpochMessage.Report report) {
    send(new DriverMessage.StepDone(report));
  }

  private void send(DriverMessage.ToDriver message) {
    awaitsCalls = false;
    driverBusySinceNanos = now();
    driver.send(Wire.encode(DriverMessage.ToDriver.class, message));
  }

  private void loaded(DriverMessage.Loaded loaded) {
    metadata.events.usage.enter("");
    metadata.listing.setDoubted(false);
    List<InputTable.Loaded> inputs = loaded.inputs();
    byte[] earlier =
        metadata
            .inputs
            .get()
            .filter(_ -> !loaded.saved().isEmpty() && !metadata.hasSavedInput())
            .map(JobMetadata.Inputs::earlier)
            .orElse(new byte[0]);
    var next =
        new JobMetadata.Inputs(
            plan.loadEpoch(), inputs, Optional.of(loaded.origin()), loaded.saved(), earlier);
    Optional<JobMetadata.Inputs> recorded = metadata.inputs.get();
    if (recorded.isPresent()) {
      // Another jar may declare more tables, and an input that was not yet saved has been read
      // anew.
      if (!recorded.get().origin().equals(next.origin())
          || recorded.get().epoch() != next.epoch()
          || recorded.get().earlier().length != earlier.length) {
        metadata.term.write(metadata.inputs.changeTo(next));
      }
      return;
    }
    if (!inputs.isEmpty()) {
      // Earlier epochs may have done most of it.
      List<Field> fields = EventFields.ofLoading(metadata.events.phases.activeNanos(), inputs);
      metadata.events.add("loaded", EventFields.withSlowest(fields, barrier.takeSlowest()));
    }
    Term.Changes changes = metadata.inputs.changeTo(next);
    metadata.term.write(metadata.events.flush(changes));
  }

  private Optional<Outcome> reached(DriverMessage.Reached reached) {
    history = history.apply(reached.history());
    Optional<String> refusal = budget.reserveHistory(metadata, history.bytes());
    if (refusal.isPresent()) {
      return fail(
          "%s: the aggregates and files that it has seen must be kept for a recovery. They take %s; or run its rounds in Controller.loop, which keeps only the last step's"
              .formatted(driverPlace, refusal.get()));
    }
    round = reached.round();
    DriverEpoch.Results results = reached.results();
    metadata.events.add(
        reached.numbered() ? "round" : "pass",
        EventFields.withSlowest(results.details(), barrier.takeSlowest()));
    rebalancing.reached(round, results);
    checkpoints.calls.handled(results.replies());
    if (results.hasRows()) {
      checkpoints.suspend();
    } else {
      checkpoints.reached(new ConsistentCut(round, history), reached.numbered());
      if (results.last() && reached.numbered()) {
        checkpoints.saveBeforeOutput();
      }
    }
    return Optional.empty();
  }

  void close(boolean jobIsOver) {
    metadata.events.usage.enter("");
    barrier.scope.abort();
    // The driver is kept for another epoch or job, unless this job has failed or was cancelled.
    driver.release(finished || !jobIsOver);
    tables.close();
    budget.release(metadata);
  }

  /** What holds the epoch up, other than its workers; or empty. */
  String delay() {
    long seconds = (now() - driverBusySinceNanos) / 1_000_000_000;
    boolean busy = seconds > 0 && !barrier.isOpen() && !goesOn();
    return tables
        .problem()
        .or(this::saveProblem)
        .or(checkpoints::sharedFilesProblem)
        .or(rebalancing::describe)
        .orElse(busy ? "its driver has been in " + driverPlace + " for " + seconds + " s" : "");
  }

  /** Whether the program is waiting for another round, or for calls. */
  boolean goesOn() {
    return heldRound != null || awaitsCalls;
  }

  /** Whether the open step restores a checkpoint from shared storage. */
  boolean isReadingSharedCheckpoint() {
    return restoring
        && checkpoints.state.restoring().files().stream().anyMatch(Manifest.SavedFile::isShared);
  }

  /** Whether the job serves, and has answered every call. None of its code is running. */
  boolean isIdle() {
    return awaitsCalls && !barrier.isOpen() && now() - driverBusySinceNanos > IDLE_NANOS;
  }

  boolean hasDriverStarted() {
    return driver.hasStarted();
  }

  List<Member> members() {
    return plan.members();
  }

  String driverPlace() {
    return driverPlace;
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

  /** How much of the load the workers are known to have; see {@code Steps.progressed}. */
  long loadProgress() {
    return loadProgress;
  }

  /** How many partitions' shares of the output no later epoch need write again. */
  long finishedParts() {
    return barrier.finishedParts(_ -> true);
  }

  Optional<Status.OpenStep> openStep() {
    return barrier.openStep(stepPlace);
  }

  /** Why the checkpoint in flight is delayed, if it is. */
  Optional<String> saveProblem() {
    return plan.members().stream()
        .flatMap(member -> barrier.progressOf(member).stream())
        .map(Message.JobProgress::saveProblem)
        .filter(problem -> !problem.isEmpty())
        .findFirst()
        .or(checkpoints.state::topUpProblem)
        .map(problem -> "the checkpoint is delayed: " + problem);
  }

  /** Up to three workers by name, for a cause. */
  static String names(List<Member> workers) {
    String first = workers.stream().limit(3).map(Member::name).collect(Collectors.joining(", "));
    return workers.size() <= 3 ? first : first + " and " + (workers.size() - 3) + " more";
  }

  private long now() {
    return barrier.scope.nowNanos();
  }
}
