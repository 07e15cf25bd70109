package tessera.engine.recovery;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.engine.assignment.Assignment;
import tessera.engine.checkpoint.Checkpoints;
import tessera.engine.checkpoint.Restoration;
import tessera.engine.output.Publication;
import tessera.engine.program.Calls;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Event.Field;
import tessera.engine.wire.Failure;
import tessera.engine.wire.JobState;
import tessera.engine.wire.Member;
import tessera.engine.wire.ProcessExit;
import tessera.engine.wire.Processes;

/**
 * Keeps a job going: whenever its epoch ends early, begins another from the recorded checkpoint.
 * Lives on the loop.
 *
 * <pre>
 * between epochs --ready--> setting up --restored--> running --the program returns--> over
 *       ^                        |                      |
 *       `---a death, an exit, a broken path, a storage failure, a missing piece, or a move
 * </pre>
 *
 * <p>A failure that another epoch would not cure, or a cancel, leads from any state to "over".
 * Every epoch starts from the record alone, so a fault in the middle of a recovery is just another
 * fault, and a new leader simply starts between epochs.
 *
 * <p>A fault goes through {@link #broken}, {@link #advance}, {@link #begin} and {@link #restored},
 * which stand in that order.
 */
final class Recovery implements Epoch.Outcome {
  /** Why there will be no further epoch. */
  interface Outcome {
    void finished(Optional<Publication> publication);

    void failed(Failure failure);
  }

  /** How long holders that were out of reach are given before the next attempt. */
  private static final int RESTORE_PAUSE_TICKS = 2 * Ticks.PER_SECOND;

  private final Cluster cluster;
  private final JobRecord record;
  private final Calls calls;
  private final Outcome outcome;
  private final WorkerSelection selection;
  private final Allocation allocation;
  private final RetryPolicy retries;
  private final Saving saving;
  private final Downtime downtime;
  private final MissingPieces missingPieces;
  private final StorageFailures storageFailures;

  private Map<Member, Double> computeTimes = Map.of();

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

  /** The cause is why the job is not running already, should it have run before. */
  Recovery(Cluster cluster, JobRecord record, Calls calls, String cause, Outcome outcome) {
    this.cluster = cluster;
    this.record = record;
    this.calls = calls;
    this.outcome = outcome;
    selection = new WorkerSelection(cluster, record);
    saving = new Saving(cluster, record, calls, this::checkpointRecorded);
    downtime = new Downtime(cluster.ports().scheduler(), record);
    missingPieces = new MissingPieces(cluster, record, saving.checkpoints(), downtime);
    storageFailures = new StorageFailures(cluster);
    allocation = new Allocation(cluster, record);
    retries = new RetryPolicy(record.job().serves());
    fence();

    lastEpochsRound = record.lastRound();
    over = record.ending.get().isPresent();
    if (!over && record.owners.get().isPresent()) {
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
      advance();
    }
  }

  @Override
  public void broken(String cause) {
    endEpoch();
    downtime.faulted(cause);
    state = JobState.RECOVERING;
    advance();
  }

  /** Between epochs: begins the next one, or says what it is waiting for. */
  private void advance() {
    // A write cannot be taken back, so a checkpoint that is being recorded is the one to restore.
    if (over || saving.checkpoints().isRecording()) {
      return;
    }
    if (record.publication.get().isPresent()) {
      state = JobState.RUNNING;
      outcome.finished(record.publication.get());
      return;
    }
    List<Member> eligible = cluster.exclusions().eligible();
    Optional<String> lack =
        Readiness.lack(record, cluster.roster(), eligible.size(), !hadEpoch)
            .or(missingPieces::awaited)
            .or(() -> allocation.lackOfMemory(eligible));
    if (lack.isPresent()) {
      allocation.suspend();
      state = JobState.WAITING;
      if (!lack.get().equals(waitingFor)) {
        record.events.add("waiting", Field.of("message", lack.get()));
      }
      waitingFor = lack.get();
    } else if (cluster.roster().now() >= notBeforeTick) {
      allocation
          .acquire(eligible)
          .ifPresentOrElse(this::begin, () -> waitingFor = allocation.describeWait(eligible));
    }
  }

  private void begin(List<Member> eligible) {
    List<Member> members =
        cluster
            .seating()
            .seat(selection.choose(eligible), record.owners.get().map(JobRecord.Owners::members));
    Term.Changes changes = new Term.Changes();
    record.owners.set(
        Assignment.of(
            record,
            members,
            downtime.isMove() || evenOut,
            worker -> computeTimes.getOrDefault(worker, 1.0)),
        changes);
    evenOut = false;
    cluster.term().write(changes);
    state = downtime.isOn() ? JobState.RECOVERING : JobState.RUNNING;
    waitingFor = "";
    hadEpoch = true;
    epoch = new Epoch(cluster, record, saving, calls, selection, allocation, this);
    endedBefore = epoch.stamp;
    saving.checkpoints().beginRestore();
    epoch.start();
  }

  @Override
  public void restored(Restoration.Result result, String slowestWorker) {
    missingPieces.noteBadCopies(result);
    if (!result.isWhole() && saving.checkpoints().isRestoreOutdated()) {
      broken("its checkpoint was re-replicated during the restore");
    } else if (!result.lost().isEmpty()) {
      lose("every copy of piece " + result.lost().getFirst().fileName() + " is missing or corrupt");
    } else if (!result.unavailable().isEmpty()) {
      String piece = result.unavailable().getFirst().fileName();
      String why = "no good copy of piece " + piece + " is within reach";
      endEpoch();
      pause(missingPieces.keepWaiting(why) ? RESTORE_PAUSE_TICKS : 0);
      broken(why);
    } else {
      downtime.ended(slowestWorker);
      missingPieces.found();
      state = JobState.RUNNING;
    }
  }

  private void lose(String why) {
    if (record.job().serves()) {
      failed(MissingPieces.irreplaceable(why));
    } else {
      endEpoch();
      missingPieces.giveUp(why);
      advance();
    }
  }

  @Override
  public void outgrown(String cause) {
    endEpoch();
    downtime.moving(cause);
    state = JobState.RECOVERING;
    advance();
  }

  @Override
  public void finished(Optional<Publication> publication) {
    outcome.finished(publication);
  }

  /** A worker's failure counts if it is of this epoch, or is of a kind that outlasts its own. */
  void reported(Member worker, long failedEpoch, Failure failure) {
    boolean counts = (epoch != null && epoch.stamp == failedEpoch) || failure.isViolation();
    if (counts && !storageFailures.gather(worker, failure)) {
      failed(failure);
    }
  }

  @Override
  public void processExited(String description, ProcessExit exit) {
    if (retries.mayRetry(exit.cause(), round())) {
      broken(description);
    } else {
      failed(RetryPolicy.failure(description, exit));
    }
  }

  /**
   * What every worker is to be asked for. A job that is publishing its output keeps what it has.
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
      broken(failure.message());
    } else if (failure.kind() == Failure.Kind.MEMORY && selection.takeBackSlowWorkers()) {

      evenOut = true;
      broken(failure.message() + "; taking the slow workers back");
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

  Saving saving() {
    return saving;
  }

  Checkpoints checkpoints() {
    return saving.checkpoints();
  }

  private void checkpointRecorded() {
    if (epoch != null) {
      epoch.moveIfSaved();
    } else {
      advance();
    }
  }

  private void pause(long ticks) {
    notBeforeTick = cluster.roster().now() + ticks;
  }

  private void endEpoch() {
    if (epoch != null) {
      lastEpochsRound = epoch.round();
      computeTimes = epoch.relativeComputeTimes();
      storageFailures.leaveOutCulprits(epoch.plan.members().size());
      epoch.close(over);
      epoch = null;
      fence();
    }
  }

  /** Nothing that an epoch has begun so far will be recorded. */
  private void fence() {
    endedBefore = cluster.term().nextStamp();
    saving.epochEnded(endedBefore);
  }
}
