package tessera.core.coordinator.job;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.Manifest;
import tessera.core.checkpoint.ReplicaSet;
import tessera.core.health.HealthLedger;
import tessera.core.health.SlowMachines;
import tessera.core.health.SlowMachines.Resource;
import tessera.core.health.SlowMachines.Verdict;
import tessera.core.metadata.JobMetadata;
import tessera.core.task.Ticks;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.Status;

/**
 * Ends a working epoch when its members could be better chosen: one is slow or drained, or others
 * have joined. Runs on the event loop.
 *
 * <pre>
 * setting up --restored--> watching --a reason--> moving --all is saved--> the epoch ends
 *     |                       ^---the checkpoint is stuck--' |
 *     |                                                      `--a slow worker delays it too
 *     `--a slow worker--> the epoch ends                        long--> the epoch rolls back
 * </pre>
 *
 * <p>A move holds rounds at a barrier until that is saved, so no work is lost. A slow worker must
 * take part in that checkpoint, though, and repeating a few rounds without it may be quicker. The
 * future is unknown, so each choice waits about as long as its alternative would cost.
 */
final class Rebalancing {
  /** A move that cannot get its checkpoint gives up, so that a full disk does not stop rounds. */
  private static final int MOVE_PATIENCE_TICKS = 20 * Ticks.PER_SECOND;

  private static final int TICKS_BETWEEN_ATTEMPTS = 3 * MOVE_PATIENCE_TICKS;

  /**
   * Reloading one worker's partitions costs about a quarter of a set-up; half of that is waited.
   */
  private static final int SET_UPS_PER_PATIENCE = 8;

  /** A worker has been slow for about this long when the verdict comes. */
  private static final int DETECTION_TICKS = 2 * Ticks.PER_SECOND;

  /** A slow processor or disk still finishes a round and a checkpoint, and gets this long to. */
  private static final int MIN_GRACE_TICKS = 20 * Ticks.PER_SECOND;

  /** How long a checkpoint may take before a slow disk is blamed for it. */
  private static final int BATCH_CHECKPOINT_TICKS = 10 * Ticks.PER_SECOND;

  /** The same where clients wait for it. */
  private static final int SERVING_CHECKPOINT_TICKS = 3;

  /** From this size, losing a worker costs less than even a slightly slow link. */
  private static final int WORKERS_WITH_ONE_TO_SPARE = 16;

  /** Newcomers are worth a move if they add one worker to this many. */
  private static final int WORKERS_PER_NEWCOMER = 20;

  /** However much newcomers would add, they first show for this many set-ups that they stay. */
  private static final int SET_UPS_OF_PROOF = 4;

  /** Only a move away from a slow worker has a resource. */
  private record Move(String cause, long sinceTick, Optional<Resource> slow) {}

  private final LeaderContext cluster;
  private final JobMetadata metadata;
  private final CheckpointCoordinator checkpointCoordinator;
  private final WorkerSelection selection;
  private final Epoch epoch;
  private final Epoch.Outcome outcome;
  private final boolean mayCheckpoint;
  private final long begunTick;

  /** For how long each slow member has held the job up, less the time for which it has not. */
  private final Map<Member, Long> delayTicks = new HashMap<>();

  private boolean restored;
  private long setUpTicks;
  private long savedCheckpoint;
  private long savedTick;
  private long savingTicks;

  /** When the pass that is writing output began, or -1. */
  private long passTick = -1;

  private @Nullable Move move;
  private @Nullable CompletableFuture<Boolean> heldRound;
  private long noMoveBeforeTick;
  private long newcomersSinceTick;

  Rebalancing(
      LeaderContext cluster,
      JobMetadata metadata,
      CheckpointCoordinator checkpointCoordinator,
      WorkerSelection selection,
      Epoch epoch,
      Epoch.Outcome outcome) {
    this.cluster = cluster;
    this.metadata = metadata;
    this.checkpointCoordinator = checkpointCoordinator;
    this.selection = selection;
    this.epoch = epoch;
    this.outcome = outcome;
    mayCheckpoint = metadata.spec().checkpointEvery() != JobSpec.NEVER || metadata.job().serves();
    begunTick = now();
    newcomersSinceTick = begunTick;
  }

  /** The tables are ready. What that took is the estimate of what a move would cost. */
  void restored() {
    restored = true;
    setUpTicks = now() - begunTick;
    savedTick = now();
  }

  void aboutToPass() {
    passTick = now();
  }

  void tick() {
    if (!restored) {
      setUpTicks = now() - begunTick;
      // No round has run in this epoch, so there is nothing to save first.
      slowMember(cluster.health().eligible()).ifPresent(slow -> outcome.rebalance(slow.cause));
      return;
    }
    followCheckpoints();
    if (move == null && now() >= noMoveBeforeTick) {
      move = reasonToMove(cluster.health().eligible()).orElse(null);
    }
    if (move == null) {
      return;
    }
    if (isDrainBlockedByAFailingDisk(now() - move.sinceTick)) {
      outcome.rebalance(move.cause);
    } else if (heldRound != null
        && now() - move.sinceTick > MOVE_PATIENCE_TICKS
        && !epoch.saveProblem().isEmpty()) {
      giveUp(heldRound);
    } else if (!checkpointCoordinator.isAllSaved() && isRollbackQuicker(move)) {
      outcome.epochFailed(move.cause);
    } else {
      checkpointCoordinator.requestCheckpoint();
      rebalanceIfSaved();
    }
  }

  /** Lets the next round begin, unless a move is waiting for this barrier to be saved. */
  void leavingBarrier(CompletableFuture<Boolean> allowed) {
    passTick = -1;
    if (move != null && !checkpointCoordinator.isSuspended()) {
      heldRound = allowed;
    } else {
      checkpointCoordinator.leavingBarrier();
      allowed.complete(true);
    }
  }

  /** Makes the move that was waiting for a checkpoint, if it has that now. */
  void rebalanceIfSaved() {
    if (move != null && checkpointCoordinator.isAllSaved()) {
      outcome.rebalance(move.cause);
    }
  }

  private void followCheckpoints() {
    long latest = checkpointCoordinator.checkpoints().recorded().map(Manifest::id).orElse(0L);
    boolean advanced = latest != savedCheckpoint;
    savedCheckpoint = latest;
    savedTick = advanced ? now() : savedTick;
    savingTicks = advanced || checkpointCoordinator.checkpoints().isIdle() ? 0 : savingTicks + 1;
  }

  /**
   * The drained worker's own disk may be the one. A serving job need not save before it moves: it
   * has acknowledged nothing that is unsaved, and handles those calls again.
   */
  private boolean isDrainBlockedByAFailingDisk(long waitedTicks) {
    return metadata.job().serves()
        && waitedTicks > 3 * Ticks.PER_SECOND
        && !epoch.saveProblem().isEmpty()
        && epoch.plan.members().stream().anyMatch(cluster.health()::isDrained);
  }

  private void giveUp(CompletableFuture<Boolean> held) {
    move = null;
    heldRound = null;
    noMoveBeforeTick = now() + TICKS_BETWEEN_ATTEMPTS;
    leavingBarrier(held);
  }

  private boolean isRollbackQuicker(Move pending) {
    // If some other disk is what fails the checkpoint, a rollback would cure nothing.
    if (pending.slow.isEmpty() || !epoch.saveProblem().isEmpty()) {
      return false;
    }
    // The parts that a pass has finished are kept, so its time is not lost.
    long workedUntilTick = passTick >= 0 ? passTick : pending.sinceTick - DETECTION_TICKS;
    long unsavedTicks = Math.max(0, workedUntilTick - savedTick);
    boolean hopeless = passTick >= 0 || pending.slow.get() == Resource.LINK;
    return now() - pending.sinceTick
        >= (hopeless
            ? unsavedTicks / 2 - DETECTION_TICKS
            : Math.max(MIN_GRACE_TICKS, unsavedTicks));
  }

  private Optional<Move> reasonToMove(List<Member> eligible) {
    if (eligible.size() < Readiness.leastWorkers(metadata)) {
      return Optional.empty();
    }
    return (mayCheckpoint ? slowMember(eligible) : Optional.<Move>empty())
        .or(
            () ->
                leavers()
                    .or(() -> newcomers(preferred(eligible)))
                    .map(cause -> new Move(cause, now(), Optional.empty())));
  }

  /** The members that the next epoch would do without, once they have cost enough. */
  private Optional<Move> slowMember(List<Member> eligible) {
    SlowMachines detector = cluster.slowMachines();
    if (selection.verdicts().isEmpty()) {
      return Optional.empty();
    }
    List<Member> preferred = preferred(eligible);
    List<Verdict> spared =
        selection.verdicts().stream()
            .filter(each -> epoch.has(each.worker()) && eligible.contains(each.worker()))
            .filter(each -> !preferred.contains(each.worker()))
            .toList();
    for (Verdict verdict : spared) {
      long change = detector.isSlowNow(verdict) && holdsUpTheJob(verdict) ? 1 : -1;
      delayTicks.compute(
          verdict.worker(), (_, ticks) -> Math.max(0, change + (ticks == null ? 0 : ticks)));
    }
    Optional<Verdict> overdue =
        spared.stream()
            .filter(
                each ->
                    delayTicks.getOrDefault(each.worker(), 0L)
                        > patienceTicks(each) + selection.backoffTicks())
            .max(Comparator.comparing(each -> each.resource() == Resource.LINK));
    if (overdue.isPresent()) {
      selection.noteRemoval();
    }
    return overdue.map(
        worst ->
            new Move(
                Epoch.names(spared.stream().map(Verdict::worker).toList())
                    + (spared.size() == 1 ? " is slow" : " are slow"),
                now(),
                Optional.of(worst.resource())));
  }

  /** A worker that has no room for the job's executor cannot stand in for a slow one. */
  private List<Member> preferred(List<Member> eligible) {
    return selection.preferred(
        eligible.stream()
            .filter(worker -> epoch.has(worker) || epoch.couldTakeIn(worker))
            .toList());
  }

  private long patienceTicks(Verdict verdict) {
    long ticks = setUpTicks / SET_UPS_PER_PATIENCE;
    if (isFirstLoad()) {
      // All of it would be repeated.
      return 2 * ticks;
    }
    // Storage starts to avoid a disk only with the verdict, and needs a moment to.
    return verdict.resource() == Resource.DISK
        ? ticks + DETECTION_TICKS
        : Math.max(0, ticks - DETECTION_TICKS);
  }

  private boolean isFirstLoad() {
    return metadata.inputs.get().isEmpty();
  }

  private boolean holdsUpTheJob(Verdict verdict) {
    int members = epoch.plan.members().size();
    return switch (verdict.resource()) {
      case PROCESSOR -> true;
      case LINK ->
          members >= WORKERS_WITH_ONE_TO_SPARE || cluster.slowMachines().idleShare() * members > 1;
      case DISK -> {
        List<String> awaited = epoch.waitingFor().stream().map(Status.Waiting::worker).toList();
        // Reading all its splits from other machines takes a worker about twice as long.
        yield isFirstLoad()
            || savingTicks
                >= (metadata.job().serves() ? SERVING_CHECKPOINT_TICKS : BATCH_CHECKPOINT_TICKS)
            || (awaited.contains(verdict.worker().name())
                && awaited.size() <= Math.max(1, members / 4));
      }
    };
  }

  /** A drain is obeyed even by a job that otherwise takes no checkpoints. */
  private Optional<String> leavers() {
    HealthLedger health = cluster.health();
    List<Member> leaving =
        epoch.plan.members().stream()
            .filter(member -> health.reason(member).isPresent())
            .filter(member -> mayCheckpoint || health.isDrained(member))
            .toList();
    return leaving.stream()
        .findFirst()
        .flatMap(health::reason)
        .map(reason -> Epoch.names(leaving) + " " + reason);
  }

  private Optional<String> newcomers(List<Member> preferred) {
    List<Member> newcomers = preferred.stream().filter(epoch::couldTakeIn).toList();
    if (newcomers.size() * WORKERS_PER_NEWCOMER < epoch.plan.members().size()) {
      newcomersSinceTick = now();
      return Optional.empty();
    }
    return mayCheckpoint && areWorthTakingIn(newcomers)
        ? Optional.of(Epoch.names(newcomers) + " joined")
        : Optional.empty();
  }

  /**
   * Taking newcomers in costs a reload, and nobody knows how long the job will last. So they wait
   * until doing without them has cost as much.
   */
  private boolean areWorthTakingIn(List<Member> newcomers) {
    int members = epoch.plan.members().size();
    double added = newcomers.size();
    boolean shortOfCopies = members < ReplicaSet.COPIES && metadata.job().serves();
    double setUps = shortOfCopies ? 0 : Math.max(SET_UPS_OF_PROOF, (members + added) / added);
    long ticks = Ticks.PER_SECOND + (long) (setUps * setUpTicks);
    return now() - newcomersSinceTick >= ticks
        && newcomers.stream()
            .anyMatch(worker -> cluster.failureDetector().ticksAlive(worker) >= ticks);
  }

  private long now() {
    return cluster.clock().now();
  }
}
