package tessera.core.coordinator.job;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.coordinator.assignment.MemberRanks;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.health.HealthLedger;
import tessera.core.health.JobHealth;
import tessera.core.health.JobHealth.Evidence;
import tessera.core.health.Judge;
import tessera.core.health.Retries;
import tessera.core.health.Room;
import tessera.core.health.Symptom;
import tessera.core.input.LocalFile;
import tessera.core.input.MemoryCheck;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.output.Publication;
import tessera.core.spi.Launcher;
import tessera.core.spi.PeerHosts;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.SegmentSearch;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;
import tessera.protocol.JobState;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.ProcessExit;
import tessera.protocol.Processes;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.spi.Network.Connection;

/**
 * One job on the leader, from when it is submitted, resumed or inherited until it stops, and its
 * recovery protocol. It begins the job's first epoch, and whenever one ends early, another from the
 * recorded checkpoint. A failed job that is resumed gets a new run. Runs on the event loop.
 *
 * <pre>
 * between epochs --ready--> setting up --restored--> running --the program returns--> over
 *       ^                        |                      |
 *       `---a death, an exit, a broken path, a storage failure, a missing checkpoint file, or a move
 * </pre>
 *
 * <p>A failure that ends the job, by the rules in {@link Retries}, or a cancel, leads from any
 * state to "over", and the rest is its {@link JobCompletion}. Every epoch starts from the job's
 * metadata, and needs nothing else from the last epoch, so a fault in the middle of a recovery is
 * just another fault, and a new leader simply starts between epochs.
 *
 * <p>A fault goes through {@link #epochFailed}, {@link #tryStartEpoch}, {@link #begin} and {@link
 * #restored}, which appear below in that order, before what clients and workers see of the job.
 * Each epoch has a higher stamp than the last, and workers drop all messages of lower ones, so a
 * worker that was wrongly taken for dead can do no harm. {@link tessera.core.driver.DriverEpoch}
 * does the setting up: it reloads lost input, restores the checkpoint, and replays the program's
 * history.
 */
public final class JobRun implements Launcher.Listener {
  /** Makes an epoch for the members that the job's metadata names, and starts its driver. */
  interface EpochFactory {
    Epoch create(Launcher.Listener driver, Consumer<Failure> onFailure);
  }

  /** How long holders that were out of reach are given before the next attempt. */
  private static final int RESTORE_PAUSE_TICKS = 2 * Ticks.PER_SECOND;

  /** On a large cluster an epoch outlives a storage failure by this long, to hear of others. */
  private static final int GATHERING_TICKS = 2 * Ticks.PER_SECOND;

  /** How often the leader looks for the directory of a checkpoint that cannot be written. */
  private static final int STUCK_SAVE_TICKS = 5 * Ticks.PER_SECOND;

  /** If storage fails on more than one worker in this many, the store may be at fault. */
  private static final int WORKERS_PER_CULPRIT = 8;

  private final CheckpointCoordinator checkpoints;
  private final ExecutorAllocation executors;
  private final JobHealth health;

  private final TickClock clock;
  private final MemberRanks ranks;
  private final JobMetadata metadata;
  private final JobCompletion completion;
  private final Downtime downtime;
  private final Readiness readiness;
  private final EpochFactory epochs;
  private final Retries retries;
  private final Room room;
  private final Map<Member, Failure> storageFailures = new LinkedHashMap<>();
  private long gatheredTick;
  private long stuckSaveTicks;

  /** The workers that the latest epoch began without, because the job fails on them, and why. */
  private Map<Member, String> excluded = Map.of();

  private Map<Member, Double> computeTimes = Map.of();

  /** Whether it has run out of memory, so that every epoch spreads its partitions by memory. */
  private boolean tight;

  private @Nullable Epoch epoch;
  private JobState state = JobState.WAITING;

  /** What keeps the next epoch from beginning, or empty. */
  private String waitingFor = "";

  private boolean blocked;
  private boolean hadEpoch;
  private boolean over;

  /** Every epoch with a lower stamp has ended. Workers that are still in one leave it. */
  private long endedBefore;

  private long lastEpochsRound;
  private long notBeforeTick;

  JobRun(
      TickClock clock,
      MemberRanks ranks,
      JobMetadata metadata,
      JobCompletion completion,
      CheckpointCoordinator checkpoints,
      ExecutorAllocation executors,
      JobHealth health,
      Downtime downtime,
      Readiness readiness,
      EpochFactory epochs) {
    this.clock = clock;
    this.ranks = ranks;
    this.metadata = metadata;
    this.completion = completion;
    this.checkpoints = checkpoints;
    this.executors = executors;
    this.health = health;
    this.downtime = downtime;
    this.readiness = readiness;
    this.epochs = epochs;
    retries = new Retries(metadata.job().serves());
    room = new Room(health::heapBytesOf);
    metadata.owners.get().ifPresent(this::inheritRoom);
    lastEpochsRound = metadata.lastRound();
    over = metadata.ending.get().isPresent();
    invalidateEpoch();
    checkpoints.onRecorded(this::checkpointRecorded);
    completion.start(this::failed);
  }

  private void inheritRoom(JobMetadata.Owners last) {
    Optional<JobMetadata.MostRoom> most = metadata.mostRoom.get();
    if (most.isPresent()) {
      room.had(most.get().members(), most.get().mostWorkers());
    } else {
      int count = Math.max(last.mostWorkers(), metadata.spec().minWorkers());
      room.inherit(last.members(), count, health.drained());
    }
  }

  public void tick() {
    if (!over) {
      health.takeFindings().forEach(this::announce);
    } else if (state() == JobState.DONE) {
      checkpoints.calls.outputCommitted(notRunning());
    } else if (state().stopped()) {
      checkpoints.calls.refuseAll(notRunning());
    }
    if (epoch != null) {
      if (epoch.isIdle()) {
        retries.progressed();
        roomSufficed();
      }
      checkStuckSave(epoch);
      epoch.tick().ifPresent(this::handle);
      failIfGathered();
    } else {
      tryStartEpoch();
    }
  }

  /** Workers retry a save for ever, but never make a directory in {@code --checkpoints}. */
  private void checkStuckSave(Epoch present) {
    Optional<String> problem =
        metadata.spec().savesOnWorkers() ? Optional.empty() : present.saveProblem();
    stuckSaveTicks = problem.isPresent() ? stuckSaveTicks + 1 : 0;
    if (problem.isPresent() && stuckSaveTicks % STUCK_SAVE_TICKS == 0) {
      completion.workerMissed(problem.get());
    }
  }

  /** Takes a message from the present epoch's driver. */
  @Override
  public void received(byte[] message) {
    epoch().orElseThrow().received(message).ifPresent(this::handle);
  }

  private void handle(Epoch.Outcome outcome) {
    switch (outcome) {
      case Epoch.Restored(var result, String slowestWorker) -> restored(result, slowestWorker);
      case Epoch.Deaths(var workers) -> died(workers);
      case Epoch.Fault(String cause) -> epochFailed(cause);
      case Epoch.Move(String cause) -> replaceEpoch(cause, false);
      case Epoch.ExecutorsExited(String place, var exits) -> executorsExited(place, exits);
      case Epoch.Failed(Failure failure) -> failed(failure);
      case Epoch.Finished(var publication) -> finished(publication);
    }
  }

  /** Deaths of many at once are no evidence against any of them. */
  private void died(List<Member> workers) {
    int members = epoch().orElseThrow().members().size();
    endEpoch();
    if (members - workers.size() >= Judge.fewestKept(members)) {
      workers.forEach(
          each -> health.failedOn(each, "it keeps dying or pausing", Evidence.ABSENCE, false));
    }
    epochFailed(Epoch.names(workers) + " stopped answering");
  }

  private void epochFailed(String cause) {
    replaceEpoch(cause, true);
  }

  private void replaceEpoch(String cause, boolean fault) {
    endEpoch();
    downtime.began(cause, fault);
    state = JobState.RECOVERING;
    tryStartEpoch();
  }

  /** Between epochs: begins the next one, or says what it is waiting for. */
  private void tryStartEpoch() {
    // A write cannot be taken back, so a checkpoint that is being recorded is the one to restore.
    if (over || dataset().isRecording()) {
      return;
    }
    if (metadata.publication.get().isPresent()) {
      state = JobState.RUNNING;
      finished(metadata.publication.get());
      return;
    }
    List<Member> eligible = health.eligible();
    Optional<String> waitReason =
        readiness
            .waitReason(eligible.size(), !hadEpoch)
            .or(() -> executors.lackOfMemory(eligible))
            .or(() -> lackOfRoom(eligible));
    blocked = waitReason.isPresent();
    if (blocked) {
      executors.suspend();
      state = JobState.WAITING;
      if (!waitReason.get().equals(waitingFor)) {
        metadata.events.add("waiting", Field.of("message", waitReason.get()));
      }
      waitingFor = waitReason.get();
    } else if (clock.now() >= notBeforeTick && !readiness.yieldsToServingJob()) {
      List<Member> usable =
          downtime.isRebalancing() || tight ? eligible : executors.withoutBusyNewcomers(eligible);
      int least = Readiness.leastWorkers(metadata);
      executors
          .acquire(usable, health.choose(usable, least))
          .filter(ready -> room.mayFit(health.choose(ready, least), clock.now()))
          .ifPresentOrElse(this::begin, () -> waitingFor = executors.describeWait(eligible));
    }
  }

  /** Without them the job cannot run, so it risks nothing in trying excluded workers again. */
  private Optional<String> lackOfRoom(List<Member> eligible) {
    int least = Readiness.leastWorkers(metadata);
    if (!tight || room.mayFit(health.choose(eligible, least), clock.now())) {
      return Optional.empty();
    }
    health.takeBack(health.chooseAgain(eligible, least));
    return Optional.of(room.describeWait());
  }

  /** Whether it serves, has been interrupted, and is not waiting for workers or for memory. */
  boolean servesAndIsRecovering() {
    return metadata.job().serves() && !over && downtime.isOn() && !blocked;
  }

  private void begin(List<Member> ready) {
    List<Member> chosen = health.begin(ready, Readiness.leastWorkers(metadata));
    noteExcluded(chosen);
    List<Member> members =
        ranks.rank(chosen, metadata.owners.get().map(JobMetadata.Owners::members));
    JobMetadata.Owners owners =
        Assignment.of(
            metadata,
            members,
            downtime.isRebalancing(),
            worker -> computeTimes.getOrDefault(worker, 1.0),
            this::tableRoom);
    room.had(members, members.size());
    recordRoom();
    metadata.term.write(metadata.owners.changeTo(tight ? spreadByMemory(owners) : owners));
    state = downtime.isOn() ? JobState.RECOVERING : JobState.RUNNING;
    waitingFor = "";
    hadEpoch = true;
    epoch = epochs.create(this, this::failed);
    endedBefore = epoch.barrier.epoch;
    epoch.start();
  }

  private JobMetadata.Owners spreadByMemory(JobMetadata.Owners owners) {
    return Assignment.spread(owners, owners.members(), this::tableRoom);
  }

  private double tableRoom(Member worker) {
    return Math.max(1, MemoryCheck.room(health.heapBytesOf(worker), 2));
  }

  private void restored(RestorePlan.Result result, String slowestWorker) {
    for (SegmentSearch.BadCopy copy : result.bad()) {
      metadata.events.add(
          "bad_copy", Field.of("file", copy.file().fileName()), Field.of("holder", copy.holder()));
    }
    if (!result.isWhole() && checkpoints.state.isRestoreOutdated()) {
      epochFailed("its checkpoint was re-replicated during the restore");
    } else if (!result.lost().isEmpty()) {
      checkpointLost(
          "every copy of checkpoint file "
              + result.lost().getFirst().fileName()
              + " is missing or corrupt");
    } else if (!result.unavailable().isEmpty()) {
      String file = result.unavailable().getFirst().fileName();
      checkpointOutOfReach("no good copy of checkpoint file " + file + " is within reach");
    } else {
      downtime.ended(slowestWorker);
      readiness.resetTimeout();
      state = JobState.RUNNING;
    }
  }

  private void checkpointOutOfReach(String why) {
    endEpoch();
    waitingFor = "waiting for its checkpoint: " + why;
    notBeforeTick = clock.now() + (readiness.keepWaitingOrDiscard(why) ? RESTORE_PAUSE_TICKS : 0);
    epochFailed(why);
  }

  private void checkpointLost(String why) {
    if (metadata.job().serves()) {
      String message =
          "the checkpoint cannot be restored, because %s. It holds acknowledged updates, so the job stops; put a copy back and resume it, or cancel it"
              .formatted(why);
      failed(new Failure(Failure.Kind.ERROR, message, ""));
    } else {
      endEpoch();
      readiness.discardCheckpoint(why);
      tryStartEpoch();
    }
  }

  private void finished(Optional<Publication> publication) {
    Optional<Catalog.StagedVersion> table =
        epoch().flatMap(each -> each.tables.takeStagedVersion());
    checkpoints.calls.programReturned();
    end();
    if (!checkpoints.calls.awaitsOutput()) {
      checkpoints.calls.refuseAll(notRunning());
    }
    completion.finish(publication, table);
  }

  /**
   * A worker's heartbeat says that its part of an epoch failed. Of earlier epochs only violations
   * count.
   */
  public void reported(Member worker, long failedEpoch, Failure failure) {
    boolean counts = (epoch != null && epoch.barrier.epoch == failedEpoch) || failure.isViolation();
    if (!counts || over) {
      return;
    }
    switch (Symptom.of(failure, true)) {
      case OWN -> failed(failure);
      case MEMORY -> {
        if (!retryInMoreRoom(List.of(worker), failure.message())) {
          stop(JobState.FAILED, Optional.of(failure));
        }
      }
      case LOCAL_DISK, UNREACHABLE, UNKNOWN_STORE, REFUSED, OWN_IO -> {
        if (storageFailures.isEmpty()) {
          gatheredTick = clock.now() + (isLargeCluster() ? GATHERING_TICKS : 0);
        }
        storageFailures.putIfAbsent(worker, failure);
        failIfGathered();
      }
    }
  }

  private void failIfGathered() {
    if (!storageFailures.isEmpty() && clock.now() >= gatheredTick) {
      Failure first = storageFailures.values().iterator().next();
      storageFailed(first, Symptom.of(first, true));
    }
  }

  private boolean isLargeCluster() {
    return health.eligible().size() >= PeerHosts.WORKERS_WITH_ONE_TO_SPARE;
  }

  @Override
  public void exited(ProcessExit exit) {
    Epoch ended = epoch().orElseThrow();
    String description = Retries.describe(ended.driverPlace(), "the driver", exit);
    noteProgress();
    if (!ended.hasDriverStarted() && mayWait()) {
      retryLater("waiting for its driver to start", description);
    } else if (isIdleCrash(exit) || retries.mayRetry(exit.cause(), round())) {
      epochFailed(description);
    } else {
      stop(JobState.FAILED, Optional.of(Retries.failure(description, exit)));
    }
  }

  /** Otherwise no other machine will get their partitions, and show whose fault it was. */
  private boolean canDoWithout(int workers) {
    return health.eligible().size() - workers >= Readiness.leastWorkers(metadata);
  }

  private boolean isIdleCrash(ProcessExit exit) {
    return exit.cause() == ProcessExit.Cause.CRASHED && epoch().orElseThrow().isIdle();
  }

  /** A crash is first its machine's fault, and the job's if a second machine crashes alike. */
  private void executorsExited(String place, Map<Member, ProcessExit> exits) {
    var worst =
        Collections.max(exits.entrySet(), Comparator.comparing(each -> each.getValue().cause()));
    ProcessExit worstExit = worst.getValue();
    String description =
        Retries.describe(place, "the executor on " + worst.getKey().name(), worstExit);
    noteProgress();
    boolean fullHeap = worstExit.cause() == ProcessExit.Cause.FULL_HEAP;
    if ((worstExit.cause() == ProcessExit.Cause.OUT_OF_MEMORY
            || (fullHeap && !retries.hadFullHeap()))
        && retryInMoreRoom(List.of(worst.getKey()), description)) {
      return;
    }
    boolean idle = isIdleCrash(worstExit);
    boolean sameMachines =
        worstExit.cause() == ProcessExit.Cause.CRASHED
            && retries.haveCrashedBefore(exits.keySet())
            && epoch().orElseThrow().members().size() > exits.size()
            && canDoWithout(exits.size());
    boolean mayRetry = idle || sameMachines || retries.mayRetry(worstExit.cause(), round());
    for (Member worker : exits.keySet()) {
      ProcessExit exit = exits.get(worker);
      if (exit.cause() == ProcessExit.Cause.RESIZED) {
        continue;
      }
      boolean crashed = exit.cause() != ProcessExit.Cause.KILLED;
      mayRetry &= idle || !(crashed && retries.isSecondMachine(worker, place + exit.description()));
      health.failedOn(worker, "its executor " + exit.description(), Evidence.EXIT, crashed);
    }
    if (mayRetry) {
      epochFailed(description);
    } else {
      stop(JobState.FAILED, Optional.of(Retries.failure(description, worstExit)));
    }
  }

  /** A failure in the driver or on the leader, or one that is the job's own wherever it was. */
  private void failed(Failure failure) {
    if (over) {
      return;
    }
    Symptom symptom = epoch == null ? Symptom.OWN : Symptom.of(failure, false);
    if (symptom != Symptom.OWN && symptom != Symptom.MEMORY) {
      storageFailed(failure, symptom);
      return;
    }
    // The driver's own heap is the same on any workers, but its check of theirs has no stack.
    boolean tooLarge = symptom == Symptom.MEMORY && failure.stack().isEmpty();
    if (!(tooLarge && retryInMoreRoom(List.of(), failure.message()))) {
      stop(JobState.FAILED, Optional.of(failure));
    }
  }

  /**
   * Workers have run out of memory. Ends the epoch and returns true, unless the job had all the
   * room that it can hope for.
   *
   * @param full the workers on which that showed, if they are known
   */
  private boolean retryInMoreRoom(List<Member> full, String cause) {
    JobMetadata.Owners owners = metadata.owners.get().orElseThrow();
    List<Member> members = owners.members();
    boolean repeating = state != JobState.RUNNING || retries.hasPassed(round());
    noteProgress();
    boolean uneven = !tight && !Arrays.equals(owners.owners(), spreadByMemory(owners).owners());
    double largest = members.stream().mapToDouble(this::tableRoom).max().orElseThrow();
    List<Member> small = full.stream().filter(each -> 2 * tableRoom(each) < largest).toList();
    if (health.takeBackWorkers()) {
      cause += "; taking back the workers that were left out";
    } else if (uneven) {
      cause += "; spreading its partitions by memory";
    } else if (room.isShort(members, owners.owners(), full, repeating)) {
      if (!mayWait()) {
        return false;
      }
      room.didNotFit(members, clock.now());
    } else if (!small.isEmpty() && retries.mayRetryStorage(round(), small)) {
      small.forEach(each -> health.failedOn(each, "it has too little memory", Evidence.EXIT, true));
    } else {
      return false;
    }
    tight = true;
    epochFailed(cause);
    return true;
  }

  /** Storage has failed in the driver, or on the workers that have reported so. */
  private void storageFailed(Failure failure, Symptom symptom) {
    List<Member> suspects = List.copyOf(storageFailures.keySet());
    boolean restoring = epoch().orElseThrow().isReadingSharedCheckpoint();
    boolean avoidable = failure.kind() == Failure.Kind.STORAGE || canDoWithout(suspects.size());
    endEpoch();
    boolean everywhere = health.pardonIfOutage() || suspects.isEmpty();
    if (restoring || symptom == Symptom.UNKNOWN_STORE) {
      completion.workerMissed(failure.message());
    }
    if (restoring && failure.kind() == Failure.Kind.STORAGE) {
      checkpointOutOfReach(failure.message());
      return;
    }
    boolean attemptsLeft = retries.mayRetryStorage(round(), suspects);
    boolean patient = mayWait();
    boolean serves = metadata.job().serves();
    boolean mayRetry =
        switch (symptom) {
          case LOCAL_DISK -> attemptsLeft || patient || health.isRulingOut(suspects);
          case UNREACHABLE -> attemptsLeft || patient;
          case UNKNOWN_STORE ->
              (hasLoaded() || isInherited() || !everywhere) && (attemptsLeft || patient);
          case REFUSED ->
              (failure.kind() == Failure.Kind.STORAGE || !everywhere)
                  && (attemptsLeft || (serves && avoidable));
          case OWN_IO -> attemptsLeft;
          case OWN, MEMORY -> false;
        };
    if (mayRetry) {
      retryLater("waiting for storage", failure.message());
    } else {
      stop(JobState.FAILED, Optional.of(failure));
    }
  }

  private void retryLater(String wait, String cause) {
    endEpoch();
    notBeforeTick = clock.now() + retries.nextPauseTicks();
    waitingFor = wait + ": " + cause;
    epochFailed(cause);
  }

  private boolean mayWait() {
    return retries.mayWait(clock.now(), hasLoaded());
  }

  /** An earlier leader took it in, so the machines may have restarted, and have yet to mount. */
  private boolean isInherited() {
    return Term.of(metadata.id) < metadata.term.version().term();
  }

  private boolean hasLoaded() {
    return metadata.inputs.get().isPresent() || metadata.checkpoint.get().isPresent();
  }

  private void noteProgress() {
    if (retries.reached(round())) {
      health.progressed();
      roomSufficed();
    }
  }

  private void roomSufficed() {
    room.progressed();
    if (epoch != null && state == JobState.RUNNING) {
      room.ranOn(epoch.members(), health::isDrained);
      recordRoom();
    }
  }

  /** From the owners alone, a new leader could not tell a drained worker from a dead one. */
  private void recordRoom() {
    if (metadata.mostRoom.get().isPresent()
        || room.mostWorkers().stream().anyMatch(health::isDrained)) {
      metadata.noteMostRoom(room.mostWorkers(), room.mostCount());
    }
  }

  private void stop(JobState ending, Optional<Failure> failure) {
    end(notRunning());
    completion.stop(ending, failure);
  }

  /** Ends the epoch, begins no other, and gives every open call this answer. */
  private void end(Reply refusal) {
    end();
    checkpoints.calls.refuseAll(refusal);
  }

  private void end() {
    over = true;
    endEpoch();
    waitingFor = "";
  }

  private Reply notRunning() {
    return Reply.error(name() + " is not running");
  }

  private Optional<Epoch> epoch() {
    return Optional.ofNullable(epoch);
  }

  /** The last round to reach its barrier. */
  private long round() {
    return epoch != null ? epoch.round() : lastEpochsRound;
  }

  private void announce(HealthLedger.Finding finding) {
    metadata.events.add(
        "slow_machine",
        Field.of("worker", finding.worker().name()),
        Field.of("host", finding.worker().host()),
        Field.of("resource", finding.resource().label()),
        Field.of("message", finding.measurement()));
  }

  private void noteExcluded(List<Member> members) {
    Set<Member> before = excluded.keySet();
    excluded = new LinkedHashMap<>();
    for (Member worker : health.eligible()) {
      Optional<String> why = health.exclusionOf(worker).or(() -> executors.startProblem(worker));
      if (why.isPresent() && !members.contains(worker)) {
        excluded.put(worker, why.get());
        if (!before.contains(worker)) {
          metadata.events.add("note", Field.of("message", leftOut(worker)));
        }
      }
    }
  }

  private String leftOut(Member worker) {
    return worker.name() + " is left out: " + excluded.get(worker);
  }

  private void checkpointRecorded() {
    if (epoch != null) {
      epoch.rebalancing.moveIfSaved(epoch.goesOn()).ifPresent(this::handle);
    } else {
      tryStartEpoch();
    }
  }

  private void endEpoch() {
    if (epoch != null) {
      // Before the event that says why it ended.
      health.takeFindings().forEach(this::announce);
      lastEpochsRound = epoch.round();
      computeTimes = epoch.relativeComputeTimes();
      noteProgress();
      boolean few =
          storageFailures.size() <= Math.max(1, epoch.members().size() / WORKERS_PER_CULPRIT);
      // On a small cluster the others had no time to fail too, so one failure proves little.
      storageFailures.forEach((worker, failure) -> blame(worker, failure, few && isLargeCluster()));
      storageFailures.clear();
      epoch.close(over);
      epoch = null;
      invalidateEpoch();
    }
  }

  private void blame(Member worker, Failure failure, boolean alone) {
    String why = failure.message();
    Evidence evidence =
        Symptom.of(failure, true) == Symptom.LOCAL_DISK ? Evidence.DISK : Evidence.STORE;
    health.failedOn(worker, why, evidence, alone || LocalFile.DiskException.isFailedWrite(why));
  }

  /** Nothing that an epoch has begun so far will be recorded. */
  private void invalidateEpoch() {

    endedBefore = metadata.term.nextStamp();
    checkpoints.epochEnded();
  }

  /** The job's checkpoint files. They are repaired in every state from which it may run again. */
  public Dataset dataset() {
    return completion.dataset;
  }

  /** Whether it takes outside updates, or has failed and would if it were resumed. */
  public boolean canServe() {
    return metadata.job().serves()
        && metadata.ending.get().filter(ending -> ending.state() != JobState.FAILED).isEmpty();
  }

  public JobMetadata metadata() {
    return metadata;
  }

  public String name() {
    return metadata.spec().name();
  }

  /** A final state is shown only once it is recorded. */
  public JobState state() {
    return completion.ended().map(JobMetadata.Ending::state).orElse(state);
  }

  /** Why the job failed, if it has stopped for that. */
  public Optional<Failure> failure() {
    return completion.ended().flatMap(JobMetadata.Ending::failure);
  }

  /** Whether the job's last events are held back until they are recorded. */
  public boolean isStopping() {
    return completion.isStopping();
  }

  /** Whether it has stopped, and is not on its way from failed to cancelled. */
  public boolean hasStopped() {
    return completion.ended().isPresent() && !isStopping();
  }

  /** Whether going on with the job would need files that it has staged. */
  public boolean needsStaging() {
    return completion.needsStaging();
  }

  public void received(Connection from, Message.Envelope envelope) {
    epoch().ifPresent(each -> each.barrier.streams.received(from, envelope, Payload.NONE));
  }

  public void lost(String address) {
    epoch().ifPresent(each -> each.barrier.streams.lost(address));
  }

  /** A worker has said something of its executors, which the next epoch may be waiting for. */
  public void executorsChanged() {
    if (epoch == null) {
      tick();
    }
  }

  /** The executor that every worker is to have for this job, until its end is recorded. */
  public Optional<Processes.Request> executorRequest() {
    return executors.request().filter(_ -> completion.ended().isEmpty());
  }

  public void call(Request.Call call, Consumer<Reply> client) {
    if (call.submission().filter(meant -> meant != metadata.spec().submission()).isPresent()) {
      client.accept(Reply.error("a later job took the name " + name() + ", so this one is gone"));
    } else if (over && !checkpoints.calls.awaitsOutput()) {
      client.accept(notRunning());
    } else if (!metadata.job().serves()) {
      client.accept(Reply.badInput(call.job() + " takes no outside reads or updates"));
    } else {
      checkpoints.calls.add(call, client);
    }
  }

  /** Stops the job, unless it is too late for that. A failed job gives up its checkpoint. */
  public void cancel() {
    if (!completion.isTooLateToCancel()) {
      stop(JobState.CANCELLED, Optional.empty());
    }
  }

  /** Adds to a write the erasing of this job, which has stopped. */
  public void erase(Term.Changes changes) {
    completion.erase(changes);
  }

  void close() {
    end(new Reply.NotLeader());
    completion.close();
  }

  public boolean hasMember(Member worker) {
    return epoch != null && epoch.has(worker);
  }

  /** Why the job does without a worker on which it has failed, in words that follow its name. */
  public Optional<String> exclusionOf(Member worker) {
    return Optional.ofNullable(excluded.get(worker))
        .map(why -> "is left out of " + name() + ": " + why);
  }

  public int partitionsOf(Member worker) {
    return epoch == null ? 0 : epoch.partitionsOf(worker);
  }

  /** What a worker must keep of this job; nothing once it is done or cancelled. */
  public Optional<Message.JobDirective> directiveFor(Member worker) {
    if (!mayRunAgain()) {
      return Optional.empty();
    }
    // Between epochs every worker keeps what it has loaded, since the next one may want it.
    boolean member = epoch == null ? !over : epoch.has(worker);
    return Optional.of(
        new Message.JobDirective(metadata.id, endedBefore, member, health.slowHosts()));
  }

  public Status.Job status() {

    return status(
        epoch().map(Epoch::delay).orElse(waitingFor()),
        openStep(),
        epoch().map(each -> each.barrier.waitingFor()).orElse(List.of()),
        isStopping() ? List.of() : metadata.events.counts());
  }

  /** The status without events, and without anything that takes a look at every worker. */
  public Status.Job summary() {
    return status(waitingFor(), Optional.empty(), List.of(), List.of());
  }

  private String waitingFor() {
    return over ? completion.waitingFor() : waitingFor;
  }

  public Optional<Status.OpenStep> openStep() {
    return epoch().flatMap(Epoch::openStep);
  }

  private Status.Job status(
      String detail,
      Optional<Status.OpenStep> step,
      List<Status.Waiting> awaited,
      List<Status.EventCount> events) {
    return new Status.Job(
        name(),
        metadata.id,
        metadata.spec().code(),
        state(),
        round(),
        dataset().recorded().map(Manifest::round).orElse(0L),
        failure()
            .map(Failure::message)
            .or(
                () ->
                    detail.isEmpty()
                        ? excluded.keySet().stream().findFirst().map(this::leftOut)
                        : Optional.empty())
            .orElse(detail),
        metadata.events.elapsedNanos() / 1_000_000,
        step,
        awaited,
        events);
  }

  /** False only once the metadata store is known to have its end. */
  public boolean mayRunAgain() {
    return completion.mayRunAgain();
  }
}
