package tessera.core.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
import tessera.protocol.Status;

/**
 * Tells an {@link Epoch} when its members could be better chosen: one is slow or drained, or others
 * have joined. It measures the job's costs for the {@link Judge}. Runs on the event loop.
 *
 * <pre>
 * stay --a reason--> move --a slow worker delays the checkpoint too long--> roll back
 *   ^--a batch job's checkpoint is stuck--'
 * </pre>
 */
final class Rebalancing {
  /** A move that cannot get its checkpoint gives up, so that a full disk does not stop rounds. */
  private static final int MOVE_PATIENCE_TICKS = 20 * Ticks.PER_SECOND;

  private static final int SERVING_PATIENCE_TICKS = 3 * Ticks.PER_SECOND;

  /** Reloading one worker's partitions takes about an eighth as long as loading them all. */
  private static final int RELOADS_PER_LOAD = 8;

  /** However much newcomers would add, they first show for this many set-ups that they stay. */
  private static final int SET_UPS_OF_PROOF = 4;

  /** A load takes newcomers in once they are more than one for so many members. */
  private static final int MEMBERS_PER_HELPER = 6;

  private record PendingMove(String cause, long sinceTick, List<Member> slow) {}

  private final HealthLedger ledger;
  private final JobHealth health;
  private final JobMetadata metadata;
  private final Barrier barrier;
  private final CheckpointCoordinator checkpoints;
  private final ExecutorAllocation executors;
  private final List<Member> members;
  private final boolean mayCheckpoint;
  private final boolean loadsAll;

  /** Ticks since the epoch began. */
  private long now;

  private boolean restored;

  /** How long the set-up has taken, less its waiting for slow members. */
  private double setUpTicks;

  private long savedCheckpoint;
  private long savedTick;

  private long idleTicks;

  /** When the latest round began, and whether it is a pass that writes output. */
  private long roundTick;

  private boolean inPass;

  private @Nullable PendingMove move;
  private long noMoveBeforeTick;
  private long newcomersSinceTick;

  /** How many newcomers a load could have taken in at the last tick. */
  private int helpers;

  Rebalancing(
      HealthLedger ledger,
      JobHealth health,
      JobMetadata metadata,
      Barrier barrier,
      CheckpointCoordinator checkpoints,
      ExecutorAllocation executors) {
    this.ledger = ledger;
    this.health = health;
    this.metadata = metadata;
    this.barrier = barrier;
    this.checkpoints = checkpoints;
    this.executors = executors;
    members = barrier.plan.members();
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
    roundTick = now;
    inPass = pass;
  }

  /** Whether the latest round is a pass that writes output. */
  boolean isInPass() {
    return inPass;
  }

  /**
   * Says how the epoch should end, if it should now.
   *
   * @param saveStuck whether some disk is failing the checkpoint in flight
   * @param goesOn whether the program is waiting for another round, or for calls
   */
  Optional<Epoch.Outcome> tick(boolean saveStuck, boolean goesOn) {
    now++;

    idleTicks = barrier.isOpen() ? 0 : idleTicks + 1;
    long recorded = checkpoints.dataset.recorded().map(Manifest::id).orElse(0L);
    savedTick = recorded == savedCheckpoint ? savedTick : now;
    savedCheckpoint = recorded;
    if (move == null) {
      boolean active = barrier.isOpen() || !checkpoints.state.isIdle();
      double lost =
          health.charge(
              members,
              new JobHealth.Activity(metadata.inputs.get().isEmpty(), active, this::holdsUpStep));
      setUpTicks += restored ? 0 : 1 - lost;
    } else {
      health.chargeInFull(move.slow);
    }
    List<Member> available = executors.withExecutors(ledger.eligible());
    Action decision = health.decide(available, costs());
    if (decision == Action.ROLL_BACK && move == null && restored && !mayCheckpoint) {
      // With no checkpoint it cannot move, but by now starting again costs less than waiting.
      List<Member> slow = slowMembers(available);
      if (!slow.isEmpty()) {
        health.startsAgainAfter((double) now / Ticks.PER_SECOND);
        return Optional.of(new Epoch.Fault(areSlow(slow)));
      }
    }
    if (move == null && now >= noMoveBeforeTick) {
      move = reasonToMove(decision, available).orElse(null);
    } else if (move != null && saveStuck && now - move.sinceTick > MOVE_PATIENCE_TICKS) {
      move = null;
      noMoveBeforeTick = now + 3 * MOVE_PATIENCE_TICKS;
    }
    if (move == null) {
      return Optional.empty();
    }
    if (!restored || moveIfSaved(goesOn).isPresent() || (saveStuck && mayMoveUnsaved(move))) {
      return Optional.of(new Epoch.Move(move.cause));
    }
    if (decision == Action.ROLL_BACK
        && mayCheckpoint
        && !checkpoints.isAllSaved()
        && !holdsOnlyCopy()) {
      return Optional.of(new Epoch.Fault(move.cause));
    }
    checkpoints.requestCheckpoint();
    return Optional.empty();
  }

  /** Whether a move is waiting for the present barrier to be saved. */
  boolean holdsRounds() {
    return move != null && !checkpoints.isSuspended();
  }

  /**
   * The move that was waiting for a checkpoint, if it has that now. A program that may be about to
   * return would reload for nothing, so only a drain does not wait to see.
   */
  Optional<Epoch.Outcome> moveIfSaved(boolean goesOn) {
    return move != null
            && checkpoints.isAllSaved()
            && (goesOn || members.stream().anyMatch(ledger::isDrained))
        ? Optional.of(new Epoch.Move(move.cause))
        : Optional.empty();
  }

  /**
   * Whether the move can do without a checkpoint that is stuck, perhaps for want of that very move.
   * A serving job has acknowledged nothing that is unsaved, and handles those calls again.
   */
  private boolean mayMoveUnsaved(PendingMove pending) {
    return metadata.job().serves()
        && now - pending.sinceTick > SERVING_PATIENCE_TICKS
        && !holdsOnlyCopy();
  }

  /** Whether acknowledged updates are only in this epoch's memory, since their file is lost. */
  private boolean holdsOnlyCopy() {
    return metadata.job().serves() && checkpoints.dataset.hasLostFiles();
  }

  /** Whether a worker is one of few that have not finished the open step. */
  private boolean holdsUpStep(Member worker) {
    List<String> awaited = barrier.waitingFor().stream().map(Status.Waiting::worker).toList();
    return awaited.contains(worker.name())
        && members.size() - awaited.size() >= Judge.fewestKept(members.size());
  }

  /**
   * The open round does not count as unsaved: it may be stuck, and a pass keeps its finished parts.
   */
  private Judge.Costs costs() {
    double reloadTicks = setUpTicks / (loadsAll && restored ? RELOADS_PER_LOAD : 2);
    long unsavedTicks = Math.max(0, roundTick - savedTick);
    return new Judge.Costs(
        reloadTicks / Ticks.PER_SECOND, (double) unsavedTicks / Ticks.PER_SECOND, inPass);
  }

  private Optional<PendingMove> reasonToMove(Action decision, List<Member> available) {
    int least = Readiness.leastWorkers(metadata);
    if (ledger.eligible().size() < least) {
      return Optional.empty();
    }
    // A move costs a serving job nothing while it has no calls, and spares its next callers.
    boolean free = metadata.job().serves() && restored && idleTicks >= Ticks.PER_SECOND;
    // A recovery keeps what it has loaded, so it need not go on waiting for one that is named slow.
    boolean heldUp =
        !restored && !loadsAll && slowMembers(available).stream().anyMatch(this::holdsUpStep);
    if (free || heldUp || (decision != Action.STAY && (mayCheckpoint || !restored))) {
      List<Member> slow = slowMembers(available);
      if (!slow.isEmpty()) {
        return Optional.of(new PendingMove(areSlow(slow), now, slow));
      }
    }
    List<Member> pausing =
        mayCheckpoint || !restored ? health.excludePausing(available, least, costs()) : List.of();
    if (pausing.stream().anyMatch(members::contains)) {
      return Optional.of(new PendingMove(Epoch.names(pausing) + " kept pausing", now, List.of()));
    }
    return restored
        ? leavers()
            .or(() -> newcomers(health.chooseAgain(available, least)))
            .map(cause -> new PendingMove(cause, now, List.of()))
        : helpWithLoad(health.choose(available, least))
            .map(cause -> new PendingMove(cause, now, List.of()));
  }

  /** Those that a new epoch would do without. */
  private List<Member> slowMembers(List<Member> available) {
    return health.spared(available, Readiness.leastWorkers(metadata)).stream()
        .filter(members::contains)
        .toList();
  }

  private static String areSlow(List<Member> slow) {
    return Epoch.names(slow) + (slow.size() == 1 ? " is slow" : " are slow");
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
    if (newcomers.isEmpty()) {
      newcomersSinceTick = now;
      return Optional.empty();
    }
    if (mayCheckpoint && areWorthTakingIn(newcomers)) {
      health.takeBack(newcomers);
      return Optional.of(Epoch.names(newcomers) + " joined");
    }
    return Optional.empty();
  }

  /** A first load goes on in the next epoch, which costs only the tasks that are running. */
  private Optional<String> helpWithLoad(List<Member> chosen) {
    List<Member> newcomers = new ArrayList<>(chosen);
    newcomers.removeAll(Set.copyOf(members));
    boolean wanted =
        metadata.inputs.get().isEmpty()
            && MEMBERS_PER_HELPER * newcomers.size() > members.size()
            && chosen.containsAll(members);
    // Workers often come together, so it waits until no more have come for a moment.
    newcomersSinceTick = wanted && newcomers.size() == helpers ? newcomersSinceTick : now;
    helpers = newcomers.size();
    return now - newcomersSinceTick >= Ticks.PER_SECOND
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
        && newcomers.stream().anyMatch(worker -> ledger.ticksAlive(worker) >= ticks);
  }
}
