package tessera.core.coordinator.job;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.health.Decision;
import tessera.core.health.JobHealth;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Phases.Phase;
import tessera.core.metadata.Term;
import tessera.core.output.Publication;
import tessera.core.spi.Launcher;
import tessera.core.store.Dataset;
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
 * <p>{@link Attempts} says whether a {@link Setback} ends the job. That, or a cancel, leads from
 * any state to "over", and the rest is its {@link JobCompletion}. Every epoch starts from the job's
 * metadata, and needs nothing else from the last epoch, so a fault in the middle of a recovery is
 * just another fault, and a new leader simply starts between epochs.
 *
 * <p>A job that gives way to one of a higher priority stays between epochs: see {@link Preemption}.
 *
 * <p>A fault goes through {@link #recoverOrFail}, {@link #tryStartEpoch}, {@link #begin} and {@link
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

  private final CheckpointCoordinator checkpoints;
  private final ExecutorAllocation executors;
  private final JobHealth health;
  private final MachineEvents machines;
  private final Callers callers;

  private final TickClock clock;
  private final JobMetadata metadata;
  private final JobCompletion completion;
  private final Downtime downtime;
  private final Readiness readiness;
  private final EpochFactory epochs;
  private final EpochMembers members;
  private final Attempts attempts;
  private final Preemption preemption;

  private @Nullable Epoch epoch;
  private JobState state = JobState.WAITING;

  /** What keeps the next epoch from beginning, or empty. */
  private String waitingFor = "";

  private boolean blocked;

  /** Whether it waits for something that no lower job could give it. */
  private boolean stalled;

  private boolean hadEpoch;
  private boolean endedByChoice;
  private boolean over;

  /** Every epoch with a lower stamp has ended. Workers that are still in one leave it. */
  private long endedBefore;

  private long lastEpochsRound;
  private long notBeforeTick;

  JobRun(
      TickClock clock,
      EpochMembers members,
      JobMetadata metadata,
      JobCompletion completion,
      CheckpointCoordinator checkpoints,
      ExecutorAllocation executors,
      JobHealth health,
      Downtime downtime,
      Readiness readiness,
      Preemption preemption,
      EpochFactory epochs) {
    this.clock = clock;
    this.metadata = metadata;
    this.completion = completion;
    this.checkpoints = checkpoints;
    this.executors = executors;
    this.health = health;
    this.downtime = downtime;
    this.readiness = readiness;
    this.preemption = preemption;
    this.epochs = epochs;
    this.members = members;
    callers = new Callers(metadata, checkpoints.calls, checkpoints.replies);
    machines = new MachineEvents(health, metadata.events);
    attempts = new Attempts(clock, metadata, health, members);
    lastEpochsRound = metadata.lastRound();
    over = metadata.ending.get().isPresent();
    invalidateEpoch();
    checkpoints.onRecorded(this::checkpointRecorded);
    // After a later checkpoint's event, that of the recovery would say that the job went back.
    checkpoints.holdEventsWhile(downtime::hasUnreportedRecovery);
    completion.start(this::failed);
  }

  public void tick() {
    checkpoints.replies.tick();
    if (over) {
      callers.settle(state());
    } else {
      machines.announceSlowMachines();
    }
    if (epoch != null) {
      reportRecoveryOnceAnswering();
      attempts.noteProgress(epoch);
      completion.watchSave(epoch::saveProblem);
      epoch.tick().ifPresent(this::handle);
      epoch().flatMap(attempts::gatheredFailures).ifPresent(this::recoverOrFail);
      epoch().flatMap(preemption::tick).map(Epoch.Move::new).ifPresent(this::handle);
    } else {
      tryStartEpoch();
    }
    notePhase();
  }

  /** Takes a message from the present epoch's driver. */
  @Override
  public void received(byte[] message) {
    epoch().orElseThrow().received(message).ifPresent(this::handle);
    notePhase();
  }

  private void handle(Epoch.Outcome outcome) {
    switch (outcome) {
      case Epoch.Restored(var result, String slowestWorker) -> restored(result, slowestWorker);
      case Epoch.Deaths(var workers) -> recoverOrFail(attempts.deaths(workers));
      case Epoch.Fault(String cause) -> epochFailed(cause);
      case Epoch.Move(String cause) -> replaceEpoch(cause, false);
      case Epoch.Repartition(var owners) -> {
        endEpoch();
        metadata.term.write(metadata.owners.changeTo(owners));
        tryStartEpoch();
      }
      case Epoch.ExecutorsExited(String place, var exits) ->
          recoverOrFail(attempts.executorsExited(epoch().orElseThrow(), place, exits));
      case Epoch.Failed(Failure failure) -> failed(failure);
      case Epoch.Finished(var publication) -> finished(publication);
    }
  }

  /**
   * A worker's heartbeat says that its part of an epoch failed. Of earlier epochs only violations
   * count.
   */
  public void reported(Member worker, long failedEpoch, Failure failure) {
    if (epoch != null && epoch.barrier.epoch == failedEpoch) {
      if (failure.kind() == Failure.Kind.STORAGE) {
        checkpoints.state.storageFailed();
      }
      attempts.workerFailed(epoch, worker, failure).ifPresent(this::recoverOrFail);
    } else if (failure.isViolation() && !over) {
      fail(failure, List.of(worker.name()));
    }
  }

  @Override
  public void exited(ProcessExit exit) {
    recoverOrFail(attempts.driverExited(epoch().orElseThrow(), exit));
  }

  /** A failure in the driver or on the leader. */
  private void failed(Failure failure) {
    if (epoch != null) {
      recoverOrFail(attempts.driverFailed(epoch, failure));
    } else if (!over) {
      fail(failure, List.of());
    }
  }

  private void recoverOrFail(Setback setback) {
    if (setback.lacksMemory()
        && executors.reserveMore(epoch().orElseThrow().barrier.plan, setback.reasons().keySet())) {
      epochFailed(setback.cause() + "; it had only its share of the heap, and now reserves more");
      return;
    }
    if (!(attempts.decide(epoch().orElseThrow(), setback) instanceof Decision.Retry retry)) {
      fail(setback.failure(), setback.workers());
      return;
    }
    endEpoch();
    notBeforeTick = clock.now() + retry.pauseTicks();
    if (setback.missesFiles()) {
      completion.workerMissed();
    }
    String cause = setback.cause();
    switch (retry.remedy()) {
      case NONE -> {}
      case WAIT_FOR_STORAGE -> waitingFor = "waiting for storage: " + cause;
      case WAIT_FOR_DRIVER -> waitingFor = "waiting for its driver to start: " + cause;
      case WAIT_FOR_CHECKPOINT -> awaitCheckpoint(cause);
      case WAIT_FOR_MEMORY, LEAVE_OUT_SMALL_WORKERS, TAKE_BACK_WORKERS, SPREAD_BY_MEMORY ->
          cause += members.makeRoom(retry.remedy());
    }
    epochFailed(cause);
  }

  private void epochFailed(String cause) {
    reportRecovery();
    replaceEpoch(cause, true);
  }

  private void replaceEpoch(String cause, boolean fault) {
    endedByChoice = !fault;
    closeEpoch();
    downtime.began(cause, fault);
    state = JobState.RECOVERING;
    tryStartEpoch();
  }

  /** Between epochs: begins the next one, or says what it is waiting for. */
  private void tryStartEpoch() {
    // A write cannot be taken back, so a checkpoint that is being recorded is the one to restore.
    if (givesWay() || over || dataset().isRecording()) {
      return;
    }
    if (metadata.publication.get().isPresent()) {
      state = JobState.RUNNING;
      finished(metadata.publication.get());
      return;
    }
    List<Member> candidates = members.candidates();
    Optional<String> unready = readiness.waitReason(candidates.size(), !hadEpoch);
    Optional<String> waitReason = unready.or(() -> members.lackOfMemory(candidates));
    blocked = waitReason.isPresent();
    stalled = blocked && (unready.isPresent() || !executors.awaitsBatchJobs(candidates));
    if (blocked) {
      executors.suspend();
      await(waitReason.get());
    } else if (executors.request().isEmpty() && claimsCluster() && preemption.awaitsLowerJobs()) {
      waitingFor = "waiting for jobs of a lower priority to give way";
    } else if (clock.now() >= notBeforeTick
        && !readiness.yieldsToServingJob()
        && !dataset().isRecording()) {
      // A move may be prepared and made before a recovery has ended, as in a long first load.
      boolean moving = downtime.isRebalancing() || (endedByChoice && members.isAimDue());
      if (members.tryChoose(candidates, moving)) {
        begin();
      } else {
        waitingFor = executors.describeWait(candidates);
      }
    }
  }

  private void await(String reason) {
    state = JobState.WAITING;
    if (!reason.equals(waitingFor)) {
      metadata.events.add("waiting", Field.of("message", reason));
    }
    waitingFor = reason;
  }

  /** Between epochs: whether the job is preempted. It then has no executors. */
  boolean givesWay() {
    Optional<String> cause = hasStopped() ? Optional.empty() : preemption.cause();
    cause.ifPresent(_ -> executors.release());
    // A job whose program has returned goes on with its commit, which needs no executors.
    if (over || metadata.publication.get().isPresent()) {
      return false;
    }
    if (cause.isPresent()) {
      downtime.preempted(cause.get());
      attempts.startAfresh();
      readiness.resetTimeout();
      blocked = true;
      stalled = false;
      await(cause.get());
    } else {
      downtime.endPreemption();
    }
    return cause.isPresent();
  }

  /** Whether lower jobs give way to it. A serving job never ends, so they only let it start. */
  boolean claimsCluster() {
    boolean isServing = metadata.job().serves() && metadata.owners.get().isPresent();
    return completion.ended().isEmpty() && !stalled && !isServing;
  }

  public boolean isPreempted() {
    return !over && downtime.isPreempted();
  }

  /** Whether it serves, has been interrupted, and is not waiting for workers or for memory. */
  boolean servesAndIsRecovering() {
    return metadata.job().serves() && !over && downtime.isOn() && !blocked;
  }

  private void begin() {
    state = downtime.isOn() ? JobState.RECOVERING : JobState.RUNNING;
    waitingFor = "";
    hadEpoch = true;
    endedByChoice = false;
    attempts.epochBegan();
    downtime.epochBegan();
    preemption.epochBegan();
    epoch = epochs.create(this, this::failed);
    endedBefore = epoch.barrier.epoch;
    epoch.start();
  }

  private void restored(RestorePlan.Result result, String slowestWorker) {
    machines.announce(result.bad());
    if (!result.isWhole() && checkpoints.state.isRestoreOutdated()) {
      epochFailed("its checkpoint was re-replicated during the restore");
    } else if (!result.lost().isEmpty()) {
      checkpointLost(
          "every copy of checkpoint file "
              + result.lost().getFirst().fileName()
              + " is missing or corrupt");
    } else if (!result.unavailable().isEmpty()) {
      String file = result.unavailable().getFirst().fileName();
      restoreAgain("no good copy of checkpoint file " + file + " is within reach");
    } else {
      if (downtime.isOn() && !downtime.isRebalancing()) {
        checkpoints.state.saveNextRound();
        checkpoints.replies.noteRecovery();
      }
      machines.restoreSucceeded();
      attempts.epochRestored();
      downtime.ended(epoch().orElseThrow().barrier.epoch, slowestWorker);
      reportRecoveryOnceAnswering();
      readiness.resetTimeout();
      state = JobState.RUNNING;
    }
  }

  /**
   * The time for which a repair or the first checkpoint holds up a serving job's updates is lost to
   * the fault too.
   */
  private void reportRecoveryOnceAnswering() {
    if (downtime.hasUnreportedRecovery()
        && (downtime.isReportOverdue(checkpoints.relocatedNanos())
            || !(metadata.job().serves() && checkpoints.replies.isStillRecovering()))) {
      reportRecovery();
    }
  }

  private void reportRecovery() {
    downtime.reportRecovery();
    checkpoints.announceIfDue();
  }

  private void restoreAgain(String why) {
    endEpoch();
    awaitCheckpoint(why);
    epochFailed(why);
  }

  private void awaitCheckpoint(String why) {
    waitingFor = "waiting for its checkpoint: " + why;
    notBeforeTick = clock.now() + (readiness.keepWaitingOrDiscard(why) ? RESTORE_PAUSE_TICKS : 0);
  }

  private void checkpointLost(String why) {
    if (metadata.isIrreplaceable() && readiness.fallback.mayReplace()) {
      restoreAgain(why);
    } else if (metadata.isIrreplaceable()) {
      String message =
          "the checkpoint cannot be restored, because %s. It holds acknowledged updates, so the job stops; put a copy back and resume it, or cancel it"
              .formatted(why);
      fail(new Failure(Failure.Kind.ERROR, message + readiness.fallback.offer(), ""), List.of());
    } else {
      endEpoch();
      readiness.discardCheckpoint(why);
      tryStartEpoch();
    }
  }

  private void finished(Optional<Publication> publication) {
    Optional<Failure> conflict = epoch().flatMap(each -> each.tables.conflict());
    if (conflict.isPresent()) {
      fail(conflict.get(), List.of());
      return;
    }
    List<Catalog.Staged> written = epoch().map(each -> each.tables.takeWritten()).orElse(List.of());
    checkpoints.calls.programReturned();
    metadata.events.phases.enter(publication.isPresent() ? Phase.OUTPUT : phase());
    end();
    callers.refuseUnlessAwaitingOutput();
    completion.finish(publication, written);
  }

  private void fail(Failure failure, List<String> workers) {
    end();
    callers.refuseAll();
    attempts.forget();
    completion.fail(failure, workers);
  }

  /** Ends the epoch, and begins no other. */
  private void end() {
    over = true;
    endEpoch();
    waitingFor = "";
  }

  private Optional<Epoch> epoch() {
    return Optional.ofNullable(epoch);
  }

  /** The last round to reach its barrier. */
  private long round() {
    return epoch != null ? epoch.round() : lastEpochsRound;
  }

  private void notePhase() {
    if (!over) {
      metadata.events.phases.enter(phase());
    }
  }

  private Phase phase() {
    return JobView.phaseOf(metadata, epoch, downtime, blocked || clock.now() < notBeforeTick);
  }

  private void checkpointRecorded() {
    reportRecoveryOnceAnswering();
    if (epoch != null) {
      epoch.rebalancing.moveIfSaved(epoch.goesOn()).ifPresent(this::handle);
    } else {
      tryStartEpoch();
    }
  }

  private void endEpoch() {
    // Before the event that says why it ended.
    reportRecovery();
    closeEpoch();
  }

  private void closeEpoch() {
    if (epoch != null) {
      machines.announceSlowMachines();
      lastEpochsRound = epoch.round();
      attempts.noteProgress(epoch);

      epoch.close(over);
      epoch = null;
      invalidateEpoch();
    }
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

  public StoreFallback storeFallback() {
    return readiness.fallback;
  }

  public JobMetadata metadata() {
    return metadata;
  }

  /** Whether it may still read a version in the catalog. A saved input replaces a kept one. */
  public boolean needsVersion(long version) {
    if (metadata.hasSavedInput() && !checkpoints.storeLacksInput()) {
      return metadata.pins.get().stream()
          .flatMap(pins -> pins.tables().stream())
          .anyMatch(table -> table.getValue() == version);
    }
    return metadata.hasPinned(version);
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
    callers.admit(call, over, client);
  }

  /** Stops the job, unless it is too late for that. A failed job gives up its checkpoint. */
  public void cancel(String by) {
    if (!completion.isTooLateToCancel()) {
      end();
      callers.refuseAll();
      completion.cancel(by);
    }
  }

  /** Adds to a write the erasing of this job, which has stopped. */
  public void erase(Term.Changes changes) {
    completion.erase(changes);
  }

  void close() {
    end();
    callers.sendToNextLeader();
    completion.close();
  }

  /** Whether its epoch has the worker, or its next cannot do without it. */
  public boolean needs(Member worker) {
    return epoch != null ? epoch.has(worker) : !over && members.candidates().contains(worker);
  }

  /** Why the job does without a worker on which it has failed, in words that follow its name. */
  public Optional<String> exclusionOf(Member worker) {
    return members.exclusionOf(worker).map(why -> "is left out of " + name() + ": " + why);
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

    return view().status();
  }

  /** The status without events, and without anything that takes a look at every worker. */
  public Status.Job summary() {
    return view().summary();
  }

  private JobView view() {
    JobState shown =
        state() == JobState.DONE && completion.awaitsStore() ? JobState.RUNNING : state();
    return new JobView(this, shown, epoch(), downtime, members, round(), waitingFor());
  }

  private String waitingFor() {
    return over
        ? completion.waitingFor()
        : downtime
            .describeMove()
            .filter(_ -> !blocked)
            .or(() -> epoch().flatMap(_ -> checkpoints.replies.problem()))
            .orElse(waitingFor);
  }

  public Optional<Status.OpenStep> openStep() {
    return epoch().flatMap(Epoch::openStep);
  }

  /** False only once the metadata store is known to have its end. */
  public boolean mayRunAgain() {
    return completion.mayRunAgain();
  }
}
