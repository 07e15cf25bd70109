package tessera.core.coordinator.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.coordinator.checkpoint.CheckpointState;
import tessera.core.driver.program.Calls;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.output.Publication;
import tessera.core.task.Ticks;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;
import tessera.protocol.JobState;
import tessera.protocol.Member;
import tessera.protocol.ProcessExit;
import tessera.protocol.Processes;

/**
 * The recovery protocol. It begins a job's first epoch, and whenever one ends early, another from
 * the recorded checkpoint. Runs on the event loop.
 *
 * <pre>
 * between epochs --ready--> setting up --restored--> running --the program returns--> over
 *       ^                        |                      |
 *       `---a death, an exit, a broken path, a storage failure, a missing checkpoint file, or a move
 * </pre>
 *
 * <p>A failure that another epoch would not cure, or a cancel, leads from any state to "over".
 * Every epoch starts from the job's metadata, and needs nothing else from the last epoch, so a
 * fault in the middle of a recovery is just another fault, and a new leader simply starts between
 * epochs.
 *
 * <p>A fault goes through {@link #epochFailed}, {@link #tryStartEpoch}, {@link #begin} and {@link
 * #restored}, which appear below in that order. Each epoch has a higher stamp than the last, and
 * workers drop all messages of lower ones, so a worker that was wrongly taken for dead can do no
 * harm. {@link tessera.core.driver.DriverEpoch} does the setting up: it reloads lost input,
 * restores the checkpoint, and replays the program's history.
 */
final class EpochSupervisor implements Epoch.Outcome {
  /** Why there will be no further epoch. */
  interface Outcome {
    void finished(Optional<Publication> publication);

    void failed(Failure failure);
  }

  /** How long holders that were out of reach are given before the next attempt. */
  private static final int RESTORE_PAUSE_TICKS = 2 * Ticks.PER_SECOND;

  private final LeaderContext cluster;
  private final JobMetadata metadata;
  private final Calls calls;
  private final Outcome outcome;
  private final WorkerSelection selection;
  private final ExecutorAllocation allocation;
  private final RetryPolicy retries;
  private final CheckpointCoordinator checkpointCoordinator;
  private final Downtime downtime;
  private final MissingCheckpointFiles missingCheckpointFiles;
  private final StorageFailures storageFailures;

  private Map<Member, Double> computeTimes = Map.of();

  /** The highest at the end of any epoch, because tables are smaller while they are reloaded. */
  private final Map<Member, Double> heapUses = new HashMap<>();

  /** Whether the next epoch evens out the partitions, although it follows a fault. */
  private boolean evenOut;

  private @Nullable Epoch epoch;
  private JobState state = JobState.WAITING;
  private String waitingFor = "";
  private boolean hadEpoch;
  private boolean over;
  private long endedBefore;
  private long lastEpochsRound;
  private long notBeforeTick;

  /** The cause says what interrupted the job, if it has run before. */
  EpochSupervisor(
      LeaderContext cluster, JobMetadata metadata, Calls calls, String cause, Outcome outcome) {
    this.cluster = cluster;
    this.metadata = metadata;
    this.calls = calls;
    this.outcome = outcome;
    selection = new WorkerSelection(cluster, metadata);
    checkpointCoordinator =
        new CheckpointCoordinator(cluster, metadata, calls, this::checkpointRecorded);
    downtime = new Downtime(cluster.environment().scheduler(), metadata);
    missingCheckpointFiles =
        new MissingCheckpointFiles(
            cluster, metadata, checkpointCoordinator.checkpoints(), downtime);
    storageFailures = new StorageFailures(cluster);
    allocation = new ExecutorAllocation(cluster, metadata);
    retries = new RetryPolicy(metadata.job().serves());
    invalidateEpoch();

    lastEpochsRound = metadata.lastRound();
    over = metadata.ending.get().isPresent();
    if (!over && metadata.owners.get().isPresent()) {
      downtime.blame(cause);
    }
  }

  void tick() {
    if (!over) {
      selection.announceVerdicts();
    }
    if (epoch != null) {
      epoch.tick();
      storageFailures.due().ifPresent(this::failed);
    } else {
      tryStartEpoch();
    }
  }

  @Override
  public void epochFailed(String cause) {
    endEpoch();
    downtime.faulted(cause);
    state = JobState.RECOVERING;
    tryStartEpoch();
  }

  /** Between epochs: begins the next one, or says what it is waiting for. */
  private void tryStartEpoch() {
    // A write cannot be taken back, so a checkpoint that is being recorded is the one to restore.
    if (over || checkpointCoordinator.checkpoints().isRecording()) {
      return;
    }
    if (metadata.publication.get().isPresent()) {
      state = JobState.RUNNING;
      outcome.finished(metadata.publication.get());
      return;
    }
    List<Member> eligible = cluster.health().eligible();
    Optional<String> lackOfWorkers =
        Readiness.waitReason(metadata, cluster.failureDetector(), eligible.size(), !hadEpoch);
    if (lackOfWorkers.isPresent()) {
      // After an outage, the first worker to return must not decide that the others are gone.
      missingCheckpointFiles.resetTimeout();
    }
    Optional<String> waitReason =
        lackOfWorkers
            .or(missingCheckpointFiles::awaitHoldersOrDiscard)
            .or(() -> allocation.lackOfMemory(eligible));
    if (waitReason.isPresent()) {
      allocation.suspend();
      state = JobState.WAITING;
      if (!waitReason.get().equals(waitingFor)) {
        metadata.events.add("waiting", Field.of("message", waitReason.get()));
      }
      waitingFor = waitReason.get();
    } else if (cluster.clock().now() >= notBeforeTick) {
      allocation
          .acquire(downtime.isRebalancing() ? eligible : selection.withoutBusyNewcomers(eligible))
          .ifPresentOrElse(this::begin, () -> waitingFor = allocation.describeWait(eligible));
    }
  }

  private void begin(List<Member> eligible) {
    List<Member> members =
        cluster
            .ranks()
            .rank(
                selection.choose(eligible), metadata.owners.get().map(JobMetadata.Owners::members));
    Term.Changes changes = new Term.Changes();
    metadata.owners.set(
        Assignment.of(
            metadata,
            members,
            downtime.isRebalancing() || evenOut,
            worker -> computeTimes.getOrDefault(worker, 1.0),
            worker -> heapUses.getOrDefault(worker, 0.0)),
        changes);
    evenOut = false;
    cluster.term().write(changes);
    state = downtime.isOn() ? JobState.RECOVERING : JobState.RUNNING;
    waitingFor = "";
    hadEpoch = true;
    epoch = new Epoch(cluster, metadata, checkpointCoordinator, calls, selection, allocation, this);
    endedBefore = epoch.stamp;
    checkpointCoordinator.checkpoints().beginRestore();
    epoch.start();
  }

  @Override
  public void restored(RestorePlan.Result result, String slowestWorker) {
    missingCheckpointFiles.noteBadCopies(result);
    if (!result.isWhole() && checkpointCoordinator.checkpoints().isRestoreOutdated()) {
      epochFailed("its checkpoint was re-replicated during the restore");
    } else if (!result.lost().isEmpty()) {
      checkpointLost(
          "every copy of checkpoint file "
              + result.lost().getFirst().fileName()
              + " is missing or corrupt");
    } else if (!result.unavailable().isEmpty()) {
      String checkpointFile = result.unavailable().getFirst().fileName();
      String why = "no good copy of checkpoint file " + checkpointFile + " is within reach";
      endEpoch();
      pause(missingCheckpointFiles.keepWaitingOrDiscard(why) ? RESTORE_PAUSE_TICKS : 0);
      epochFailed(why);
    } else {
      downtime.ended(slowestWorker);
      missingCheckpointFiles.resetTimeout();
      state = JobState.RUNNING;
    }
  }

  private void checkpointLost(String why) {
    if (metadata.job().serves()) {
      failed(MissingCheckpointFiles.irreplaceable(why));
    } else {
      endEpoch();
      missingCheckpointFiles.discardCheckpoint(why);
      tryStartEpoch();
    }
  }

  @Override
  public void rebalance(String cause) {
    endEpoch();
    downtime.moving(cause);
    state = JobState.RECOVERING;
    tryStartEpoch();
  }

  @Override
  public void finished(Optional<Publication> publication) {
    outcome.finished(publication);
  }

  /** Ignores failures of earlier epochs, except violations of the protocol. */
  void reported(Member worker, long failedEpoch, Failure failure) {
    boolean counts = (epoch != null && epoch.stamp == failedEpoch) || failure.isViolation();
    if (counts && !storageFailures.gather(worker, failure)) {
      failed(failure);
    }
  }

  @Override
  public void processExited(String description, ProcessExit exit) {
    if (retries.mayRetry(exit.cause(), round())) {
      epochFailed(description);
    } else {
      failed(RetryPolicy.failure(description, exit));
    }
  }

  /**
   * The executor that each worker should run. A job that is committing its output keeps those it
   * has.
   */
  Optional<Processes.Request> executorRequest() {
    return allocation.request();
  }

  /** Storage may recover, so its failures are retried for a while. Any other stops the job. */
  @Override
  public void failed(Failure failure) {
    if (over) {
      return;
    }
    if (failure.kind() == Failure.Kind.STORAGE
        && epoch != null
        && storageFailures.mayRetry(epoch.round())) {
      pause(storageFailures.pauseTicks());
      epochFailed(failure.message());
    } else if (failure.kind() == Failure.Kind.MEMORY && selection.takeBackSlowWorkers()) {

      evenOut = true;
      epochFailed(failure.message() + "; taking the slow workers back");
    } else {
      outcome.failed(failure);
    }
  }

  /** Ends the epoch, and begins no other. */
  void end() {
    over = true;
    endEpoch();
    waitingFor = "";
  }

  boolean isOver() {
    return over;
  }

  /** Waiting, recovering or running. Once it is over, whichever it was last. */
  JobState state() {
    return state;
  }

  /** What keeps the next epoch from beginning, or empty. */
  String waitingFor() {
    return waitingFor;
  }

  List<String> slowHosts() {
    return selection.slowHosts();
  }

  Optional<Epoch> epoch() {
    return Optional.ofNullable(epoch);
  }

  /** Every epoch with a lower stamp has ended. Workers that are still in one leave it. */
  long endedBefore() {
    return endedBefore;
  }

  /** The last round to reach its barrier. */
  long round() {
    return epoch != null ? epoch.round() : lastEpochsRound;
  }

  CheckpointCoordinator checkpointCoordinator() {
    return checkpointCoordinator;
  }

  CheckpointState checkpoints() {
    return checkpointCoordinator.checkpoints();
  }

  private void checkpointRecorded() {
    if (epoch != null) {
      epoch.rebalanceIfSaved();
    } else {
      tryStartEpoch();
    }
  }

  private void pause(long ticks) {
    notBeforeTick = cluster.clock().now() + ticks;
  }

  private void endEpoch() {
    if (epoch != null) {
      lastEpochsRound = epoch.round();
      computeTimes = epoch.relativeComputeTimes();
      selection.heapUses().forEach((worker, use) -> heapUses.merge(worker, use, Math::max));
      heapUses.keySet().retainAll(epoch.plan.members());
      storageFailures.leaveOutSuspects(epoch.plan.members().size());
      epoch.close(over);
      epoch = null;
      invalidateEpoch();
    }
  }

  /** Nothing that an epoch has begun so far will be recorded. */
  private void invalidateEpoch() {
    endedBefore = cluster.term().nextStamp();
    checkpointCoordinator.epochEnded();
  }
}
