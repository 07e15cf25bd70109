package tessera.engine.recovery;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.engine.checkpoint.Holders;
import tessera.engine.membership.Exclusions;
import tessera.engine.membership.Paces;
import tessera.engine.membership.Stragglers;
import tessera.engine.record.JobRecord;
import tessera.engine.task.Ticks;
import tessera.engine.wire.JobSpec;
import tessera.engine.wire.Member;

/**
 * Ends a healthy epoch when its members could be better chosen: one is slow or drained, or others
 * have joined. Rounds are held at a barrier until it is saved, so no work is lost. Lives on the
 * loop.
 *
 * <pre>
 * setting up --restored--> watching --a reason--> moving --all is saved--> the epoch ends
 *                             ^----the checkpoint is stuck---'
 * </pre>
 */
final class Moves {
  /** A move that cannot get its checkpoint gives up, so that a full disk does not stop rounds. */
  private static final int MOVE_PATIENCE_TICKS = 20 * Ticks.PER_SECOND;

  private static final int TICKS_BETWEEN_ATTEMPTS = 3 * MOVE_PATIENCE_TICKS;

  /**
   * Shedding a straggler reloads only its partitions, and is taken to cost a quarter of a set-up.
   */
  private static final int SHEDDINGS_PER_SET_UP = 4;

  /** Newcomers are worth a move if they add one worker to this many. */
  private static final int WORKERS_PER_NEWCOMER = 20;

  /** However much newcomers would add, they first show for this many set-ups that they stay. */
  private static final int SET_UPS_OF_PROOF = 4;

  private record Move(String cause, long sinceTick) {}

  private final Cluster cluster;
  private final JobRecord record;
  private final Saving saving;
  private final Paces paces;
  private final Epoch epoch;
  private final Consumer<String> outgrown;
  private final boolean mayCheckpoint;
  private long setUpNanos;
  private @Nullable Stragglers stragglers;
  private @Nullable Move move;
  private @Nullable CompletableFuture<Boolean> heldRound;
  private long noMoveBeforeTick;
  private long newcomersSinceTick;

  Moves(
      Cluster cluster,
      JobRecord record,
      Saving saving,
      Paces paces,
      Epoch epoch,
      Consumer<String> outgrown) {
    this.cluster = cluster;
    this.record = record;
    this.saving = saving;
    this.paces = paces;
    this.epoch = epoch;
    this.outgrown = outgrown;
    mayCheckpoint = record.spec().checkpointEvery() != JobSpec.NEVER || record.job().serves();
    newcomersSinceTick = cluster.roster().now();
  }

  /** The tables are ready. What that took is the estimate of what a move would cost. */
  void restored(long setUpNanos, long lastStep) {
    this.setUpNanos = setUpNanos;
    Stragglers.SetUp setUp =
        new Stragglers.SetUp(lastStep, setUpNanos / 1000 / SHEDDINGS_PER_SET_UP);
    stragglers = new Stragglers(cluster.roster(), epoch.plan, epoch.stamp, paces, setUp);
  }

  void tick() {
    if (stragglers == null) {
      return;
    }
    long now = cluster.roster().now();
    if (move == null && now >= noMoveBeforeTick) {
      // Those who are suspended below still count as eligible until the next tick.
      List<Member> eligible = cluster.exclusions().eligible();
      if (mayCheckpoint && eligible.size() > Holders.COPIES - (record.job().serves() ? 0 : 1)) {
        stragglers.tick().forEach(slow -> cluster.exclusions().suspend(slow, "is slow"));
      }
      reasonToMove(eligible).ifPresent(cause -> move = new Move(cause, now));
    }
    if (move == null) {
      saving.renew();
    } else if (isDrainBlockedByAFailingDisk(now - move.sinceTick)) {
      outgrown.accept(move.cause);
    } else if (heldRound != null
        && now - move.sinceTick > MOVE_PATIENCE_TICKS
        && !epoch.saveProblem().isEmpty()) {
      giveUp(heldRound);
    } else {
      saving.want();
      moveIfSaved();
    }
  }

  /** Lets the next round begin, unless a move is waiting for this barrier to be saved. */
  void leavingBarrier(CompletableFuture<Boolean> allowed) {
    if (move != null) {
      heldRound = allowed;
    } else {
      saving.leavingBarrier();
      allowed.complete(true);
    }
  }

  /** Makes the move that was waiting for a checkpoint, if it has that now. */
  void moveIfSaved() {
    if (move != null && saving.isAllSaved()) {
      outgrown.accept(move.cause);
    }
  }

  /**
   * The drained worker's own disk may be the one. A job that serves need not save before it moves:
   * it has acknowledged nothing that is unsaved, and handles those calls again.
   */
  private boolean isDrainBlockedByAFailingDisk(long waitedTicks) {
    return record.job().serves()
        && waitedTicks > 3 * Ticks.PER_SECOND
        && !epoch.saveProblem().isEmpty()
        && epoch.plan.members().stream().anyMatch(cluster.exclusions()::isDrained);
  }

  private void giveUp(CompletableFuture<Boolean> held) {
    move = null;
    heldRound = null;
    noMoveBeforeTick = cluster.roster().now() + TICKS_BETWEEN_ATTEMPTS;
    leavingBarrier(held);
  }

  private Optional<String> reasonToMove(List<Member> eligible) {
    return eligible.size() < Readiness.leastWorkers(record)
        ? Optional.empty()
        : leavers().or(() -> newcomers(eligible));
  }

  /** A drain is obeyed even by a job that otherwise takes no checkpoints. */
  private Optional<String> leavers() {
    Exclusions exclusions = cluster.exclusions();
    List<Member> leaving =
        epoch.plan.members().stream()
            .filter(member -> exclusions.reason(member).isPresent())
            .filter(member -> mayCheckpoint || exclusions.isDrained(member))
            .toList();
    return leaving.stream()
        .findFirst()
        .flatMap(exclusions::reason)
        .map(reason -> Epoch.names(leaving) + " " + reason);
  }

  private Optional<String> newcomers(List<Member> eligible) {
    List<Member> newcomers = eligible.stream().filter(worker -> !epoch.has(worker)).toList();
    if (newcomers.size() * WORKERS_PER_NEWCOMER < epoch.plan.members().size()) {
      newcomersSinceTick = cluster.roster().now();
      return Optional.empty();
    }
    return mayCheckpoint && areWorthTakingIn(newcomers)
        ? Optional.of(Epoch.names(newcomers) + " joined")
        : Optional.empty();
  }

  /**
   * Taking newcomers in costs a reload, and nobody knows how long the job will last. So they wait
   * until doing without them has cost as much. One that was slow is taken to be slow still.
   */
  private boolean areWorthTakingIn(List<Member> newcomers) {
    int members = epoch.plan.members().size();
    double added =
        newcomers.stream().mapToDouble(worker -> 1 / Math.max(1, paces.of(worker))).sum();
    boolean shortOfCopies = members < Holders.COPIES && record.job().serves();
    double setUps = shortOfCopies ? 0 : Math.max(SET_UPS_OF_PROOF, (members + added) / added);
    long ticks = Ticks.PER_SECOND + (long) (setUps * setUpNanos / Ticks.LENGTH.toNanos());
    return cluster.roster().now() - newcomersSinceTick >= ticks
        && newcomers.stream().anyMatch(worker -> cluster.roster().ticksAlive(worker) >= ticks);
  }
}
