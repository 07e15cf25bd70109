package tessera.core.coordinator.job;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.driver.program.Calls;
import tessera.core.health.HealthLedger;
import tessera.core.health.JobHealth;
import tessera.core.health.Retries;
import tessera.core.input.LocalFile;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.output.Publication;
import tessera.core.spi.PeerHosts;
import tessera.core.task.Ticks;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;
import tessera.protocol.JobState;
import tessera.protocol.Member;
import tessera.protocol.ProcessExit;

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

  /** On a large cluster an epoch outlives a storage failure by this long, to hear of others. */
  private static final int GATHERING_TICKS = 2 * Ticks.PER_SECOND;

  /** If storage fails on more than one worker in this many, the store is at fault. */
  private static final int WORKERS_PER_CULPRIT = 8;

  /** How long a batch job's recovery gives way to a serving job's, whose clients are waiting. */
  private static final int GIVING_WAY_TICKS = 10 * Ticks.PER_SECOND;

  final JobHealth health;
  final ExecutorAllocation allocation;
  final CheckpointCoordinator checkpointCoordinator;

  private final LeaderContext cluster;
  private final BooleanSupplier servingJobRecovers;
  private final JobMetadata metadata;
  private final Calls calls;
  private final Outcome outcome;

  private final Retries retries;

  private final Downtime downtime;
  private final MissingCheckpointFiles missingCheckpointFiles;
  private final Map<Member, Failure> storageFailures = new LinkedHashMap<>();
  private long gatheredTick;

  /** The workers that the latest epoch began without, because the job fails on them, and why. */
  private Map<Member, String> excluded = Map.of();

  private Map<Member, Double> computeTimes = Map.of();

  /** The highest at the end of any epoch, because tables are smaller while they are reloaded. */
  private final Map<Member, Double> heapUses = new HashMap<>();

  /** Whether the next epoch evens out the partitions, although it follows a fault. */
  private boolean evenOut;

  private @Nullable Epoch epoch;
  private JobState state = JobState.WAITING;
  private String waitingFor = "";
  private boolean blocked;
  private boolean hadEpoch;
  private boolean over;
  private long endedBefore;
  private long lastEpochsRound;
  private long notBeforeTick;
  private long endedTick;

  /** The cause says what interrupted the job, if it has run before. */
  EpochSupervisor(
      LeaderContext cluster,
      JobMetadata metadata,
      Calls calls,
      String cause,
      BooleanSupplier servingJobRecovers,
      Outcome outcome) {
    this.servingJobRecovers = servingJobRecovers;
    this.cluster = cluster;
    this.metadata = metadata;
    this.calls = calls;
    this.outcome = outcome;
    health =
        new JobHealth(
            cluster.health(),
            cluster.failureDetector(),
            metadata.id,
            metadata.spec().memoryBytes(),
            metadata.job().serves());
    checkpointCoordinator =
        new CheckpointCoordinator(cluster, metadata, calls, this::checkpointRecorded);
    downtime = new Downtime(cluster.environment().scheduler(), metadata);
    missingCheckpointFiles =
        new MissingCheckpointFiles(
            cluster.failureDetector(),
            cluster.clock(),
            cluster.term(),
            metadata,
            checkpointCoordinator.checkpoints(),
            downtime);

    allocation =
        new ExecutorAllocation(
            cluster.failureDetector(), cluster.clock(), cluster.term(), metadata);
    retries = new Retries(metadata.job().serves());
    invalidateEpoch();

    lastEpochsRound = metadata.lastRound();
    over = metadata.ending.get().isPresent();
    if (!over && metadata.owners.get().isPresent()) {
      downtime.blame(cause);
    }
  }

  void tick() {
    if (!over) {
      health.takeFindings().forEach(this::announce);
    }
    if (epoch != null) {
      epoch.tick();
      failIfGathered();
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
        Readiness.waitReason(
            metadata, cluster.failureDetector(), cluster.clock().now(), eligible.size(), !hadEpoch);
    if (lackOfWorkers.isPresent()) {
      // After an outage, the first worker to return must not decide that the others are gone.
      missingCheckpointFiles.resetTimeout();
    }
    Optional<String> waitReason =
        lackOfWorkers
            .or(missingCheckpointFiles::awaitHoldersOrDiscard)
            .or(() -> allocation.lackOfMemory(eligible));
    blocked = waitReason.isPresent();
    if (blocked) {
      allocation.suspend();
      state = JobState.WAITING;
      if (!waitReason.get().equals(waitingFor)) {
        metadata.events.add("waiting", Field.of("message", waitReason.get()));
      }
      waitingFor = waitReason.get();
    } else if (cluster.clock().now() >= notBeforeTick && !givesWay()) {
      List<Member> usable =
          downtime.isRebalancing() ? eligible : allocation.withoutBusyNewcomers(eligible);
      allocation
          .acquire(usable, health.choose(usable, Readiness.leastWorkers(metadata)))
          .ifPresentOrElse(this::begin, () -> waitingFor = allocation.describeWait(eligible));
    }
  }

  /** Jobs that recover together share the leader's and the workers' cores, and all end late. */
  private boolean givesWay() {
    return !metadata.job().serves()
        && downtime.isOn()
        && cluster.clock().now() - endedTick < GIVING_WAY_TICKS
        && servingJobRecovers.getAsBoolean();
  }

  /** Whether it has been interrupted, and is not waiting for workers or for memory. */
  boolean isRecovering() {
    return !over && downtime.isOn() && !blocked;
  }

  private void begin(List<Member> ready) {
    List<Member> chosen = health.begin(ready, Readiness.leastWorkers(metadata));
    noteExcluded(chosen);
    List<Member> members =
        cluster.ranks().rank(chosen, metadata.owners.get().map(JobMetadata.Owners::members));
    Term.Changes changes =
        metadata.owners.changeTo(
            Assignment.of(
                metadata,
                members,
                downtime.isRebalancing() || evenOut,
                worker -> computeTimes.getOrDefault(worker, 1.0),
                worker -> heapUses.getOrDefault(worker, 0.0)));
    evenOut = false;
    cluster.term().write(changes);
    state = downtime.isOn() ? JobState.RECOVERING : JobState.RUNNING;
    waitingFor = "";
    hadEpoch = true;
    epoch = new Epoch(cluster, metadata, checkpointCoordinator, calls, health, allocation, this);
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
      String file = result.unavailable().getFirst().fileName();
      String why = "no good copy of checkpoint file " + file + " is within reach";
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
    if (counts && failure.kind() == Failure.Kind.STORAGE) {
      if (storageFailures.isEmpty()) {
        gatheredTick = cluster.clock().now() + (isLargeCluster() ? GATHERING_TICKS : 0);
      }
      storageFailures.putIfAbsent(worker, failure);
      failIfGathered();
    } else if (counts) {
      failed(failure);
    }
  }

  private List<Member> workersWithDamagedFiles() {
    return storageFailures.entrySet().stream()
        .filter(each -> LocalFile.DiskException.isFailedRead(each.getValue().message()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void failIfGathered() {
    if (!storageFailures.isEmpty() && cluster.clock().now() >= gatheredTick) {
      failed(storageFailures.values().iterator().next());
    }
  }

  private boolean isLargeCluster() {
    return cluster.health().eligible().size() >= PeerHosts.WORKERS_WITH_ONE_TO_SPARE;
  }

  @Override
  public void driverExited(String place, ProcessExit exit) {
    exited(
        Retries.describe(place, "the driver", exit), exit, retries.mayRetry(exit.cause(), round()));
  }

  /** A crash is first its machine's fault, and the job's if a second machine crashes alike. */
  @Override
  public void executorsExited(String place, Map<Member, ProcessExit> exits) {
    var worst =
        Collections.max(exits.entrySet(), Comparator.comparing(each -> each.getValue().cause()));
    ProcessExit worstExit = worst.getValue();
    boolean mayRetry = retries.mayRetry(worstExit.cause(), round());
    for (Member worker : exits.keySet()) {
      ProcessExit exit = exits.get(worker);
      boolean crashed = exit.cause() != ProcessExit.Cause.KILLED;
      mayRetry &= !(crashed && retries.isSecondMachine(worker, place + exit.description()));
      health.failedOn(worker, "its executor " + exit.description(), crashed, true);
    }
    exited(
        Retries.describe(place, "the executor on " + worst.getKey().name(), worstExit),
        worstExit,
        mayRetry);
  }

  private void exited(String description, ProcessExit exit, boolean mayRetry) {
    boolean fullHeap = exit.cause() == ProcessExit.Cause.FULL_HEAP;
    if (mayRetry) {
      evenOut |= fullHeap && health.takeBackWorkers();
      epochFailed(description);
    } else if (fullHeap) {
      outcome.failed(Retries.failure(description, exit));
    } else {
      failed(Retries.failure(description, exit));
    }
  }

  /** Storage may recover, so its failures are retried for a while. Any other stops the job. */
  @Override
  public void failed(Failure failure) {
    if (over) {
      return;
    }
    if (failure.kind() == Failure.Kind.STORAGE
        && epoch != null
        && retries.mayRetryStorage(epoch.round(), workersWithDamagedFiles())) {
      pause(retries.storagePauseTicks());
      epochFailed(failure.message());
    } else if (failure.kind() == Failure.Kind.MEMORY && health.takeBackWorkers()) {

      evenOut = true;
      epochFailed(failure.message() + "; taking back the workers that were left out");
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

  Map<Member, String> excluded() {
    return excluded;
  }

  /** Names one worker that the job does without, if there is any. */
  String describeExcluded() {
    return excluded.entrySet().stream()
        .findFirst()
        .map(each -> leftOut(each.getKey(), each.getValue()))
        .orElse("");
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

  private void announce(HealthLedger.Finding finding) {
    metadata.events.add(
        "slow_machine",
        Field.of("worker", finding.worker().name()),
        Field.of("host", finding.worker().host()),
        Field.of("resource", finding.resource().label()),
        Field.of("message", finding.measurement()));
  }

  private void noteExcluded(List<Member> members) {
    Map<Member, String> reasons = new LinkedHashMap<>();
    for (Member worker : cluster.health().eligible()) {
      health
          .exclusionOf(worker)
          .or(() -> allocation.startProblem(worker))
          .filter(_ -> !members.contains(worker))
          .ifPresent(why -> reasons.put(worker, why));
    }
    reasons.forEach(
        (worker, why) -> {
          if (!excluded.containsKey(worker)) {
            metadata.events.add("note", Field.of("message", leftOut(worker, why)));
          }
        });
    excluded = reasons;
  }

  private static String leftOut(Member worker, String why) {
    return worker.name() + " is left out: " + why;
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
      // Before the event that says why it ended.
      health.takeFindings().forEach(this::announce);
      lastEpochsRound = epoch.round();
      computeTimes = epoch.relativeComputeTimes();
      epoch.plan.members().forEach(each -> heapUses.merge(each, health.heapUse(each), Math::max));
      heapUses.keySet().retainAll(epoch.plan.members());
      if (storageFailures.size()
          <= Math.max(1, epoch.plan.members().size() / WORKERS_PER_CULPRIT)) {
        // On a small cluster the others had no time to fail too, so one failure proves little.
        storageFailures.forEach(
            (worker, failure) ->
                health.failedOn(worker, failure.message(), isLargeCluster(), false));
      }
      storageFailures.clear();
      epoch.close(over);
      epoch = null;
      invalidateEpoch();
    }
  }

  /** Nothing that an epoch has begun so far will be recorded. */
  private void invalidateEpoch() {
    endedTick = cluster.clock().now();
    endedBefore = cluster.term().nextStamp();
    checkpointCoordinator.epochEnded();
  }
}
