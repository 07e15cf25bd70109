package tessera.engine.recovery;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.engine.checkpoint.Holders;
import tessera.engine.membership.Exclusions;
import tessera.engine.membership.Stragglers;
import tessera.engine.record.JobRecord;
import tessera.engine.task.Ticks;
import tessera.engine.wire.JobSpec;
import tessera.engine.wire.Member;

/**
 * Ends a healthy epoch when its members could be better chosen: one is slow or drained, or others
 * have joined. Rounds are held at a barrier until it is saved, so no work is lost. Lives on the
 * loop.
 */
final class Moves {
  /** A move that cannot get its checkpoint gives up, so that a full disk does not stop rounds. */
  private static final int MOVE_PATIENCE_TICKS = 20 * Ticks.PER_SECOND;

  /** Newcomers are worth a move if they add one worker to this many. */
  private static final int WORKERS_PER_NEWCOMER = 20;

  /** However much newcomers would add, they first show for this many set-ups that they stay. */
  private static final int SET_UPS_OF_PROOF = 4;

  private record Move(String cause, long sinceTick) {}

  private final Cluster cluster;
  private final JobRecord record;
  private final Saving saving;
  private final Stragglers stragglers;
  private final Epoch epoch;
  private final Consumer<String> outgrown;
  private long setUpNanos;
  private long firstRoundStep = Long.MAX_VALUE;
  private @Nullable Move move;
  private @Nullable CompletableFuture<Boolean> heldRound;
  private long noMoveBeforeTick;
  private long newcomersSinceTick;

  Moves(
      Cluster cluster,
      JobRecord record,
      Saving saving,
      Stragglers stragglers,
      Epoch epoch,
      Consumer<String> outgrown) {
    this.cluster = cluster;
    this.record = record;
    this.saving = saving;
    this.stragglers = stragglers;
    this.epoch = epoch;
    this.outgrown = outgrown;
    newcomersSinceTick = cluster.roster().now();
  }

  /** The tables are ready. What that took is the estimate of what a move would cost. */
  void restored(long setUpNanos, long firstRoundStep) {
    this.setUpNanos = setUpNanos;
    this.firstRoundStep = firstRoundStep;
  }

  void tick() {
    if (firstRoundStep == Long.MAX_VALUE) {
      return;
    }
    long now = cluster.roster().now();
    if (move == null && now >= noMoveBeforeTick) {
      reasonToMove().ifPresent(cause -> move = new Move(cause, now));
    }
    if (move != null
        && now - move.sinceTick > MOVE_PATIENCE_TICKS
        && heldRound != null
        && !epoch.saveProblem().isEmpty()) {
      CompletableFuture<Boolean> held = heldRound;
      move = null;
      heldRound = null;
      noMoveBeforeTick = now + 3L * MOVE_PATIENCE_TICKS;
      leavingBarrier(held);
    } else if (move != null) {
      saving.want();
      moveIfSaved();
    } else {
      saving.renew();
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

  private Optional<String> reasonToMove() {
    Exclusions exclusions = cluster.exclusions();
    boolean mayCheckpoint =
        record.spec().checkpointEvery() != JobSpec.NEVER || record.job().serves();
    List<Member> eligible = exclusions.eligible();
    if (mayCheckpoint && eligible.size() > Holders.COPIES - (record.job().serves() ? 0 : 1)) {
      stragglers
          .tick(cluster.roster(), epoch.plan, epoch.stamp, firstRoundStep, setUpNanos / 4000)
          .forEach(straggler -> exclusions.suspend(straggler, "is slow"));
    }
    if (eligible.size() < Readiness.leastWorkers(record)) {
      return Optional.empty();
    }
    List<Member> leaving =
        epoch.plan.members().stream()
            .filter(
                member ->
                    exclusions.reason(member).isPresent()
                        && (mayCheckpoint || exclusions.isDrained(member)))
            .toList();
    if (!leaving.isEmpty()) {
      return Optional.of(
          Epoch.names(leaving) + " " + exclusions.reason(leaving.getFirst()).orElseThrow());
    }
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
        newcomers.stream().mapToDouble(worker -> 1 / Math.max(1, stragglers.pace(worker))).sum();
    boolean shortOfCopies = members < Holders.COPIES && record.job().serves();
    double setUps = shortOfCopies ? 0 : Math.max(SET_UPS_OF_PROOF, (members + added) / added);
    long ticks = Ticks.PER_SECOND + (long) (setUps * setUpNanos / Ticks.LENGTH.toNanos());
    return cluster.roster().now() - newcomersSinceTick >= ticks
        && newcomers.stream().anyMatch(worker -> cluster.roster().ticksAlive(worker) >= ticks);
  }
}
