package tessera.core.coordinator.job;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.core.coordinator.checkpoint.CheckpointState;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.health.JobHealth;
import tessera.core.health.Judge;
import tessera.core.health.Judge.Action;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.Manifest;
import tessera.core.store.ReplicaSet;
import tessera.core.task.Ticks;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;

/**
 * Tells an {@link Epoch} when its members could be better chosen: one is slow or drained, or others
 * have joined. It measures the job's costs for the {@link Judge}. Runs on the event loop.
 *
 * <pre>
 * stay --a reason--> move --a slow worker delays the checkpoint too long--> roll back
 *   ^--the checkpoint is stuck--'
 * </pre>
 */
final class Rebalancing {
  /** A move that cannot get its checkpoint gives up, so that a full disk does not stop rounds. */
  private static final int MOVE_PATIENCE_TICKS = 20 * Ticks.PER_SECOND;

  private static final int DRAIN_PATIENCE_TICKS = 3 * Ticks.PER_SECOND;

  /** Reloading one worker's partitions takes about an eighth as long as loading them all. */
  private static final int RELOADS_PER_LOAD = 8;

  /** How long a checkpoint may take before a slow disk is blamed for it. */
  private static final int BATCH_CHECKPOINT_TICKS = 10 * Ticks.PER_SECOND;

  /** The same where clients wait for it. */
  private static final int SERVING_CHECKPOINT_TICKS = 3;

  /** Newcomers are worth a move if they add one worker to this many. */
  private static final int WORKERS_PER_NEWCOMER = 20;

  /** However much newcomers would add, they first show for this many set-ups that they stay. */
  private static final int SET_UPS_OF_PROOF = 4;

  private record Move(String cause, long sinceTick, List<Member> slow) {}

  private final FailureDetector failureDetector;
  private final HealthLedger ledger;
  private final JobHealth health;
  private final JobMetadata metadata;
  private final CheckpointState checkpoints;
  private final ExecutorAllocation allocation;
  private final List<Member> members;
  private final boolean mayCheckpoint;
  private final boolean loadsAll;

  /** The members that held up this epoch's set-up while their disks were slow. */
  private final Set<Member> delayedSetUp = new HashSet<>();

  /** Ticks since the epoch began. */
  private long now;

  private boolean restored;
  private long setUpTicks;
  private long savedCheckpoint;
  private long savedTick;
  private long savingTicks;
  private long idleTicks;

  /** When the pass that is writing output began, or -1. */
  private long passTick = -1;

  private @Nullable Move move;
  private long noMoveBeforeTick;
  private long newcomersSinceTick;

  Rebalancing(
      FailureDetector failureDetector,
      HealthLedger ledger,
      JobHealth health,
      JobMetadata metadata,
      CheckpointState checkpoints,
      ExecutorAllocation allocation) {
    this.failureDetector = failureDetector;
    this.ledger = ledger;
    this.health = health;
    this.metadata = metadata;
    this.checkpoints = checkpoints;
    this.allocation = allocation;
    members = metadata.owners.get().orElseThrow().members();
    mayCheckpoint = metadata.spec().checkpointEvery() != JobSpec.NEVER || metadata.job().serves();
    loadsAll = metadata.inputs.get().isEmpty();
  }

  /** The tables are ready. What that took is the estimate of what a move would cost. */
  void restored() {
    restored = true;
    savedTick = now;
  }

  /** A round or a pass begins. */
  void beginning(boolean pass) {
    passTick = pass ? now : -1;
  }

  /**
   * Says what the epoch should do now.
   *
   * @param stepOpen whether the workers are in a step
   * @param holdsUpStep whether a worker is one of few that have not finished it
   * @param saveStuck whether some disk is failing the checkpoint in flight
   */
  Action tick(boolean stepOpen, Predicate<Member> holdsUpStep, boolean saveStuck) {
    now++;
    setUpTicks = restored ? setUpTicks : now;
    idleTicks = stepOpen ? 0 : idleTicks + 1;
    followCheckpoints();
    boolean serves = metadata.job().serves();
    if (move == null) {
      boolean saveLate =
          savingTicks >= (serves ? SERVING_CHECKPOINT_TICKS : BATCH_CHECKPOINT_TICKS);
      health.charge(
          members,
          new JobHealth.Activity(
              metadata.inputs.get().isEmpty(),
              stepOpen || saveLate,
              worker -> isDiskAwaited(worker, saveLate || holdsUpStep.test(worker))));
    } else {
      health.chargeInFull(move.slow);
    }
    List<Member> available = allocation.withExecutors(ledger.eligible());
    Action decision = health.decide(available, costs());
    if (move == null && now >= noMoveBeforeTick) {
      move = reasonToMove(decision, available).orElse(null);
    } else if (move != null && saveStuck && now - move.sinceTick > MOVE_PATIENCE_TICKS) {
      move = null;
      noMoveBeforeTick = now + 3 * MOVE_PATIENCE_TICKS;
    }
    // If some other disk is what fails the checkpoint, a rollback would cure nothing.
    boolean rollBack = decision == Action.ROLL_BACK && mayCheckpoint && !saveStuck;
    return move == null ? Action.STAY : rollBack ? Action.ROLL_BACK : Action.MOVE;
  }

  /** Why the epoch is to end, once it is. */
  Optional<String> cause() {
    return Optional.ofNullable(move).map(Move::cause);
  }

  /**
   * Whether the move can do without a checkpoint that is stuck, perhaps on the drained worker's own
   * disk. A serving job has acknowledged nothing that is unsaved, and handles those calls again.
   */
  boolean mayDrainUnsaved() {
    return move != null
        && metadata.job().serves()
        && now - move.sinceTick > DRAIN_PATIENCE_TICKS
        && members.stream().anyMatch(ledger::isDrained);
  }

  /**
   * Checkpoints go around a slow disk, but a set-up does not. A disk that held up this one would
   * hold up the next, so once it is named it counts as awaited for as long as it stays slow.
   */
  private boolean isDiskAwaited(Member worker, boolean awaitedNow) {
    if (awaitedNow && !restored) {
      delayedSetUp.add(worker);
    }
    return awaitedNow || (delayedSetUp.contains(worker) && ledger.findingOn(worker).isPresent());
  }

  /** The parts that a pass has finished are kept, so a rollback does not repeat its time. */
  private Judge.Costs costs() {
    double reloadTicks = (double) setUpTicks / (loadsAll && restored ? RELOADS_PER_LOAD : 2);
    long unsavedTicks = Math.max(0, (passTick >= 0 ? passTick : now) - savedTick);
    return new Judge.Costs(
        reloadTicks / Ticks.PER_SECOND, (double) unsavedTicks / Ticks.PER_SECOND, passTick >= 0);
  }

  private void followCheckpoints() {
    long latest = checkpoints.recorded().map(Manifest::id).orElse(0L);
    boolean advanced = latest != savedCheckpoint;
    savedCheckpoint = latest;
    savedTick = advanced ? now : savedTick;
    savingTicks = advanced || checkpoints.isIdle() ? 0 : savingTicks + 1;
  }

  private Optional<Move> reasonToMove(Action decision, List<Member> available) {
    int least = Readiness.leastWorkers(metadata);
    if (ledger.eligible().size() < least) {
      return Optional.empty();
    }
    List<Member> chosen = health.choose(available, least);
    // A move costs a serving job nothing while it has no calls, and spares its next callers.
    boolean free = metadata.job().serves() && restored && idleTicks >= Ticks.PER_SECOND;
    if (free || (decision != Action.STAY && (mayCheckpoint || !restored))) {
      List<Member> slow =
          health.named().stream()
              .filter(
                  each ->
                      members.contains(each) && available.contains(each) && !chosen.contains(each))
              .toList();
      if (!slow.isEmpty()) {
        health.noteRemoval();
        return Optional.of(
            new Move(Epoch.names(slow) + (slow.size() == 1 ? " is slow" : " are slow"), now, slow));
      }
    }
    return restored
        ? leavers().or(() -> newcomers(chosen)).map(cause -> new Move(cause, now, List.of()))
        : Optional.empty();
  }

  /** A drain is obeyed even by a job that otherwise takes no checkpoints. */
  private Optional<String> leavers() {
    List<Member> leaving =
        members.stream()
            .filter(member -> ledger.reason(member).isPresent())
            .filter(member -> mayCheckpoint || ledger.isDrained(member))
            .toList();
    return leaving.stream()
        .findFirst()
        .flatMap(ledger::reason)
        .map(reason -> Epoch.names(leaving) + " " + reason);
  }

  private Optional<String> newcomers(List<Member> chosen) {
    List<Member> newcomers = new ArrayList<>(chosen);
    newcomers.removeAll(Set.copyOf(members));
    if (newcomers.size() * WORKERS_PER_NEWCOMER < members.size()) {
      newcomersSinceTick = now;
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
    double added = newcomers.size();
    boolean shortOfCopies = members.size() < ReplicaSet.COPIES && metadata.job().serves();
    double setUps =
        shortOfCopies ? 0 : Math.max(SET_UPS_OF_PROOF, (members.size() + added) / added);
    long ticks = Ticks.PER_SECOND + (long) (setUps * setUpTicks);
    return now - newcomersSinceTick >= ticks
        && newcomers.stream().anyMatch(worker -> failureDetector.ticksAlive(worker) >= ticks);
  }
}
