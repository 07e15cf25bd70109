package tessera.core.coordinator.job;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.Owners;
import tessera.core.store.Manifest;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/**
 * What an epoch's members do beside its steps, so that the next epoch has little to load: the next
 * owners fetch and lay out what they will adopt. {@link Rebalancing} says when. Runs on the event
 * loop.
 *
 * <pre>
 * idle --members are to leave, or other owners would pay--> preparing --all are ready--> due
 *   ^--------it has failed, or ceased to pay, and nobody must leave--'  `--a deadline--^
 * </pre>
 *
 * <p>In a load members only fetch. If that ends first, they prepare again, and then lay out too.
 */
final class Preparation {
  private static final Logger LOG = LoggerFactory.getLogger(Preparation.class);

  /** A worker with notice needs the rest of its time for the checkpoint, and for its copies. */
  private static final int LEAVING_TICKS = 10 * Ticks.PER_SECOND;

  /** The same, as a part of the grace that it has left. */
  private static final double OF_GRACE = 0.4;

  /** A first load needs no checkpoint, and reads again whatever has not been handed over. */
  private static final double OF_GRACE_IN_LOAD = 0.8;

  private sealed interface Plan {
    String cause();
  }

  /**
   * @param chosen the workers that the next epoch is to have
   * @param required whether the members must go even if nothing could be prepared
   */
  private record ToLose(
      String cause, List<Member> leaving, List<Member> chosen, boolean required, long untilTick)
      implements Plan {}

  private record ToBalance(String cause) implements Plan {}

  private final HealthLedger ledger;
  private final JobMetadata metadata;
  private final Barrier barrier;
  private final CheckpointCoordinator checkpoints;
  private final EpochMembers next;
  private final Balancer balancer;
  private final List<Member> members;

  private long now;
  private boolean loaded;
  private boolean lacksSpares;
  private boolean copiesResults;
  private boolean failed;
  private long giversAwaitedTicks;
  private @Nullable Plan plan;

  /** The recorded checkpoint when members were last seen to be at work. */
  private long checkpointMeanwhile;

  Preparation(
      HealthLedger ledger,
      JobMetadata metadata,
      Barrier barrier,
      CheckpointCoordinator checkpoints,
      EpochMembers next,
      Balancer balancer) {
    this.ledger = ledger;
    this.metadata = metadata;
    this.barrier = barrier;
    this.checkpoints = checkpoints;
    this.next = next;
    this.balancer = balancer;
    members = barrier.plan.members();
  }

  /** Whether a job's owners load anything. A serving job's input is in its checkpoints. */
  static boolean hasInputToFetch(JobMetadata metadata) {
    return !metadata.job().serves()
        && metadata.inputs.get().filter(inputs -> inputs.loaded().isEmpty()).isEmpty();
  }

  static boolean isInputStored(JobMetadata metadata) {
    return !metadata.spec().store().isEmpty() && metadata.inputs.get().isPresent();
  }

  /** Whether what a member has loaded must be made again if it goes without handing that over. */
  static boolean holdsOnlyInput(JobMetadata metadata) {
    return hasInputToFetch(metadata) && !isInputStored(metadata);
  }

  void tick() {
    now++;
  }

  /** That of the move which is being prepared. */
  Optional<String> cause() {
    return Optional.ofNullable(plan).map(Plan::cause);
  }

  /** Whether a move could not be prepared. This epoch then proposes no other. */
  boolean hasFailed() {
    return failed;
  }

  /** The epoch's tables are ready. */
  void loaded(boolean mayCheckpoint) {
    loaded = true;
    switch (plan) {
      case null -> {}
      case ToLose earlier -> {
        plan = null;
        toLose(earlier.cause, earlier.leaving, earlier.chosen, earlier.required);
      }
      case ToBalance _ when mayCheckpoint -> prepare(next.aim().orElseThrow(), List.of());
      case ToBalance _ -> callOff();
    }
    wantSpares();
  }

  /**
   * Even a job that otherwise takes no checkpoints lets workers leave. More may follow the first.
   */
  void toLose(String cause, List<Member> leaving, List<Member> chosen, boolean required) {
    long untilTick =
        now
            + (required || loaded || metadata.inputs.get().isEmpty()
                ? ticksToLose(leaving)
                : ticksOfReloading());
    if (plan instanceof ToLose earlier) {
      if (earlier.leaving.containsAll(leaving) && (earlier.required || !required)) {
        return;
      }
      untilTick = Math.min(untilTick, earlier.untilTick);
    }
    plan = new ToLose(cause, leaving, chosen, required, untilTick);
    List<Member> staying = members.stream().filter(Set.copyOf(chosen)::contains).toList();
    // If most leave, newcomers must take their partitions, or the few that stay would have too
    // many.
    if (hasInputToFetch(metadata) && 2 * staying.size() > chosen.size()) {
      prepare(next.ownersAmong(staying), leaving);
    }
  }

  /** The judge no longer wants anyone left out. Members that must go still do. */
  void keepSlowMembers() {
    if (loaded && plan instanceof ToLose losing && !losing.required) {
      callOff();
    }
  }

  /** All wait while a set-up does, so it waits no longer than making the partitions again takes. */
  private long ticksOfReloading() {
    return Math.clamp((long) next.experience.reloadTicks(), 2 * Ticks.PER_SECOND, LEAVING_TICKS);
  }

  private long ticksToLose(List<Member> leaving) {
    return leaving.stream()
        .flatMap(each -> ledger.graceTicksLeft(each).stream())
        .map(
            grace ->
                metadata.inputs.get().isEmpty()
                    ? (long) (OF_GRACE_IN_LOAD * grace)
                    : Math.min(LEAVING_TICKS, (long) (OF_GRACE * grace)))
        .min(Long::compare)
        .orElse((long) LEAVING_TICKS);
  }

  /** For other owners among the same members. */
  void toBalance(String cause, Owners owners) {
    plan = new ToBalance(cause);
    giversAwaitedTicks = 0;
    prepare(owners, List.of());
  }

  private void prepare(Owners owners, List<Member> leaving) {
    next.aimAt(Optional.of(owners), true);
    int[] ranks = leaving.stream().mapToInt(members::indexOf).toArray();
    balancer.preparing(Optional.of(owners));
    barrier.prepare(Assignment.survivingOwners(owners, members), ranks, loaded);
    checkpointMeanwhile = recordedCheckpoint();
  }

  /** The next epoch is not to have the owners that were prepared for. */
  void abandon() {
    plan = null;
    next.aimAt(Optional.empty(), false);
  }

  /** Preparing for the present owners stops the work, and frees what it has made. */
  private void callOff() {
    abandon();
    balancer.preparing(Optional.empty());
    barrier.prepare(barrier.plan.owners(), new int[0], loaded);
  }

  /** At each tick. Ends it, and returns the cause, if its move is due. */
  Optional<String> takeIfDue() {
    Optional<String> cause = cause();
    boolean due =
        switch (plan) {
          case null -> false;
          case ToLose losing -> isDue(losing);
          case ToBalance _ -> isBalancingDue();
        };
    plan = due ? null : plan;
    return cause.filter(_ -> due);
  }

  private boolean isDue(ToLose losing) {
    if (now < losing.untilTick && isUnderWay()) {
      return false;
    } else if (loaded && !barrier.isPrepared() && !losing.required) {
      failed = true;
      callOff();
      return false;
    }
    return true;
  }

  private boolean isBalancingDue() {
    Owners aim = next.aim().orElseThrow();
    failed = !barrier.isPreparing() && !barrier.isPrepared();
    Balancer.Verdict verdict =
        loaded
            ? balancer.verdictOn(
                aim, barrier.isPreparing(), checkpoints.state.lastTookNanos() / 1e9)
            : next.experience.isPreparable() && hasWaitedForGivers(aim)
                ? Balancer.Verdict.PAYS
                : Balancer.Verdict.NOT_YET_KNOWN;
    if (failed || verdict == Balancer.Verdict.WILL_NOT_PAY) {
      LOG.info("the move {}", failed ? "could not be prepared" : "would no longer pay");
      callOff();
      return false;
    } else if (verdict != Balancer.Verdict.PAYS) {
      checkpointMeanwhile = recordedCheckpoint();
      return false;
    } else if (isUnderWay()) {
      return false;
    }
    balancer.adopting(aim);
    return true;
  }

  /**
   * At each tick of a load: whether it has waited for as long as a new epoch takes, and for nobody
   * but those that are to own nothing.
   */
  private boolean hasWaitedForGivers(Owners aim) {
    Set<Member> owning =
        Arrays.stream(aim.owners()).mapToObj(aim.members()::get).collect(Collectors.toSet());
    Set<Member> awaited = barrier.stragglers();
    boolean onlyGivers = !awaited.isEmpty() && Collections.disjoint(awaited, owning);
    giversAwaitedTicks += onlyGivers ? 1 : 0;
    return giversAwaitedTicks >= Balancer.epochSeconds(members.size()) * Ticks.PER_SECOND;
  }

  /** Rounds also go on while an earlier checkpoint is in flight, since the move needs its own. */
  private boolean isUnderWay() {
    if (barrier.isPreparing()) {
      checkpointMeanwhile = recordedCheckpoint();
      return true;
    }
    return barrier.isPrepared()
        && checkpointMeanwhile == recordedCheckpoint()
        && !checkpoints.state.isIdle();
  }

  private long recordedCheckpoint() {
    return checkpoints.dataset.recorded().map(Manifest::id).orElse(0L);
  }

  /** Something has been built that may lack a second copy. */
  void wantSpares() {
    lacksSpares = true;
    keepSpares();
  }

  /** A first load is at a stage of tasks, and has lost so much time to faults. */
  void loading(long lostNanos) {
    if (!copiesResults && next.experience.shouldCopyResults(members.size(), lostNanos)) {
      copiesResults = true;
      wantSpares();
    }
  }

  /**
   * With a second copy of what is built, a recovery need not make the lost part again. A store has
   * one, but not of the results that come before it.
   */
  void keepSpares() {
    if (lacksSpares
        && hasInputToFetch(metadata)
        && members.size() > 1
        && ((copiesResults && !loaded)
            || (metadata.spec().store().isEmpty() && next.experience.keepsLosingWorkers()))
        && plan == null
        && !barrier.isPreparing()) {
      lacksSpares = false;
      barrier.prepare(
          Assignment.understudies(metadata.owners.get().orElseThrow()),
          IntStream.range(0, members.size()).toArray(),
          loaded);
    }
  }
}
