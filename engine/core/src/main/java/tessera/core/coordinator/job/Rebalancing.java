package tessera.core.coordinator.job;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.health.HealthLedger;
import tessera.core.health.JobHealth;
import tessera.core.health.Judge;
import tessera.core.health.Judge.Action;
import tessera.core.health.Resource;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.Owners;
import tessera.core.store.Manifest;
import tessera.core.task.Ticks;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Status;

/**
 * The protocol of a move. It tells an {@link Epoch} when to end by choice: members are leaving or
 * far too slow, others have joined, or rounds are uneven. Runs on the event loop.
 *
 * <pre>
 * stay --a reason--> preparing --all are ready--> saving --the barrier is saved--> the next epoch
 *   ^------------a batch job's checkpoint is stuck--'  `--a slow worker delays it--> roll back
 * </pre>
 *
 * <p>While it is <em>preparing</em>, the job runs on, and the next owners fetch and lay out the
 * input that they will adopt. A move for balance is called off if it ceases to pay meanwhile. Only
 * members can, so newcomers first join as <em>reserves</em>, which own nothing. Rounds are held
 * while it is <em>saving</em>, which a load skips. In the next epoch workers keep their tables, and
 * only the adopted partitions are restored. A partition thus has one owner in each epoch, and a
 * fault at any point is an ordinary one.
 */
final class Rebalancing {
  private static final Logger LOG = LoggerFactory.getLogger(Rebalancing.class);

  /** A move that cannot get its checkpoint gives up, so that a full disk does not stop rounds. */
  private static final int MOVE_PATIENCE_TICKS = 20 * Ticks.PER_SECOND;

  private static final int SERVING_PATIENCE_TICKS = 3 * Ticks.PER_SECOND;

  /** Reloading one worker's partitions takes about an eighth as long as loading them all. */
  private static final int RELOADS_PER_LOAD = 8;

  /** A worker with notice needs the rest of its time for the checkpoint, and for its copies. */
  private static final int LEAVING_PREPARATION_TICKS = 10 * Ticks.PER_SECOND;

  /** The same, as a part of its grace. */
  private static final double PREPARATION_OF_GRACE = 0.4;

  /** A first load needs no checkpoint, and reads again whatever has not been handed over. */
  private static final double LOAD_PREPARATION_OF_GRACE = 0.8;

  private static final String UNEVEN = "its workers were unevenly loaded";

  private record PendingMove(String cause, long sinceTick, List<Member> slow) {}

  private record Preparation(String cause, List<Member> leaving, long untilTick) {
    /** Only a move that takes members out has a deadline. */
    boolean isForBalance() {
      return untilTick == Long.MAX_VALUE;
    }
  }

  final Balancer balancer;
  private final HealthLedger ledger;
  private final JobHealth health;
  private final JobMetadata metadata;
  private final Barrier barrier;
  private final CheckpointCoordinator checkpoints;
  private final ExecutorAllocation executors;
  private final List<Member> members;
  private final EpochMembers next;
  private final Newcomers newcomers;
  private final LateOwners lateOwners;
  private final boolean mayCheckpoint;
  private final boolean loadsAll;

  /** Ticks since the epoch began. */
  private long now;

  private boolean restored;
  private boolean lacksSpares;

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

  /** Whether a move could not be prepared. This epoch then proposes no other. */
  private boolean calledOff;

  private @Nullable Preparation preparation;

  /** The recorded checkpoint when it was last seen to be under way. */
  private long checkpointWhilePreparing;

  Rebalancing(
      HealthLedger ledger,
      JobHealth health,
      JobMetadata metadata,
      Barrier barrier,
      CheckpointCoordinator checkpoints,
      ExecutorAllocation executors,
      EpochMembers next) {
    this.next = next;
    this.ledger = ledger;
    this.health = health;
    this.metadata = metadata;
    this.barrier = barrier;
    this.checkpoints = checkpoints;
    this.executors = executors;
    members = barrier.plan.members();
    balancer = new Balancer(metadata, barrier, next.experience);
    newcomers = new Newcomers(ledger, metadata, next, members);
    lateOwners = new LateOwners(ledger, barrier);
    mayCheckpoint = metadata.spec().checkpointEvery() != JobSpec.NEVER || metadata.job().serves();
    loadsAll = metadata.inputs.get().isEmpty();
  }

  /** The tables are ready. What that took is the estimate of what a move would cost. */
  void restored() {
    restored = true;
    savedTick = now;
    balancer.times.begin();
    if (!loadsAll) {
      next.experience.reloaded(setUpTicks);
    }
    if (preparation != null && !preparation.isForBalance() && loadsAll) {
      // There is now a checkpoint to save, for which the leavers need some of their time.
      preparation =
          new Preparation(
              preparation.cause, preparation.leaving, (now + preparation.untilTick) / 2);
    } else if (preparation != null && preparation.isForBalance()) {
      // The load has only fetched for it.
      if (mayCheckpoint) {
        prepare(next.aim().orElseThrow(), List.of());
      } else {
        callOff();
      }
    }
    lacksSpares = true;
    keepSpares();
  }

  /** The next death may come before this load or recovery ends, so spares do not wait for that. */
  void onOwners(boolean preparable) {
    next.experience.onOwners(preparable);
    lacksSpares |= !restored && preparable;
    keepSpares();
  }

  /**
   * With a second copy of what is built, a recovery need not make the lost part again. A store has
   * one.
   */
  private void keepSpares() {
    if (lacksSpares
        && hasInputToFetch()
        && members.size() > 1
        && metadata.spec().store().isEmpty()
        && next.experience.areLossesFrequent()
        && preparation == null
        && !barrier.isPreparing()) {
      lacksSpares = false;

      barrier.prepare(
          Assignment.understudies(metadata.owners.get().orElseThrow()),
          IntStream.range(0, members.size()).toArray(),
          restored);
    }
  }

  /** A recovery that a death has cut short would have taken at least as long as it had lasted. */
  void membersDied() {
    if (!restored) {
      next.experience.reloaded(setUpTicks);
    }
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
    if (metadata.inputs.get().isEmpty()) {
      next.experience.tickOfFirstLoad();
    }

    idleTicks = barrier.isOpen() ? 0 : idleTicks + 1;
    long recorded = checkpoints.dataset.recorded().map(Manifest::id).orElse(0L);
    savedTick = recorded == savedCheckpoint ? savedTick : now;
    savedCheckpoint = recorded;
    if (move == null || isOverdueForNoKnownReason(move)) {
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
      next.aimAt(Optional.empty(), false);
      noMoveBeforeTick = now + 3 * MOVE_PATIENCE_TICKS;
    }
    if (move == null) {
      if (restored
          && preparation != null
          && ledger.withNotice().stream().anyMatch(members::contains)) {
        // Its machine may be taken away before its grace has ended.
        checkpoints.requestCheckpoint();
      }
      keepSpares();
      return Optional.empty();
    }
    if (!restored || moveIfSaved(goesOn).isPresent() || (saveStuck && mayMoveUnsaved(move))) {
      return Optional.of(new Epoch.Move(move.cause));
    }
    if (decision == Action.ROLL_BACK
        && mayCheckpoint
        && !checkpoints.isAllSaved()
        && !holdsOnlyCopy()) {
      List<Member> slow = move.slow.isEmpty() ? slowMembers(available) : move.slow;
      if (!slow.isEmpty()) {
        return Optional.of(new Epoch.Fault(areSlow(slow)));
      }
    }
    checkpoints.requestCheckpoint();
    return Optional.empty();
  }

  /**
   * A member may have become slow since the move began. It is not judged sooner, since one that is
   * named now may be left out without handing over.
   */
  private boolean isOverdueForNoKnownReason(PendingMove pending) {
    return pending.slow.isEmpty() && now - pending.sinceTick > MOVE_PATIENCE_TICKS;
  }

  /** What to tell the user, if a move is under way. */
  Optional<String> describe() {
    return Optional.ofNullable(move)
        .map(PendingMove::cause)
        .or(() -> Optional.ofNullable(preparation).map(Preparation::cause))
        .map(Downtime::describeMove);
  }

  /** Whether a move is waiting for the present barrier to be saved. */
  boolean holdsRounds() {
    return move != null && !checkpoints.isSuspended();
  }

  /**
   * The move that was waiting for a checkpoint, if it has that now. A program that may be about to
   * return would reload for nothing, so only a leaving worker does not wait to see, or just for a
   * second after the output.
   */
  Optional<Epoch.Outcome> moveIfSaved(boolean goesOn) {
    return move != null
            && checkpoints.isAllSaved()
            && (goesOn
                || (members.stream().anyMatch(ledger::isLeaving)
                    && (!inPass || idleTicks >= Ticks.PER_SECOND)))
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
    return metadata.isIrreplaceable() && checkpoints.dataset.hasLostFiles();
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
      return stopIfTooFewStay();
    }
    // A move costs a serving job nothing while it has no calls, and spares its next callers.
    boolean free = metadata.job().serves() && restored && idleTicks >= Ticks.PER_SECOND;
    // A recovery keeps what it has loaded, so it need not go on waiting for one that is named slow.
    boolean heldUp =
        !restored && !loadsAll && slowMembers(available).stream().anyMatch(this::holdsUpStep);
    if (free || heldUp || (decision != Action.STAY && (mayCheckpoint || !restored))) {
      List<Member> slow = slowMembers(available);
      if (!slow.isEmpty()) {
        return leaveOut(slow, decision, health.choose(available, least));
      }
    }
    List<Member> pausing =
        mayCheckpoint || !restored ? health.excludePausing(available, least, costs()) : List.of();
    if (pausing.stream().anyMatch(members::contains)) {
      return unprepared(Epoch.names(pausing) + " kept pausing", List.of());
    }
    List<Member> leaving = members.stream().filter(ledger::isLeaving).toList();
    List<Member> suspended =
        members.stream().filter(each -> ledger.reason(each).isPresent()).toList();
    if (!leaving.isEmpty()) {
      prepareToLose(whyUnwanted(leaving), leaving, health.choose(available, least));
    } else if (!suspended.isEmpty() && restored && mayCheckpoint) {
      return unprepared(whyUnwanted(suspended), List.of());
    } else if (preparation == null) {
      return restored
          ? betterOwners(health.chooseAgain(available, least))
          : helpWithLoad(health.choose(available, least)).or(this::relieveLateOwners);
    }
    return moveIfPrepared();
  }

  /**
   * With nowhere to move, a job saves what it has, and then waits for other workers. One that
   * serves goes on, unless its state can only be rescued by a worker that stays: repair would never
   * catch up with its checkpoints.
   */
  private Optional<PendingMove> stopIfTooFewStay() {
    boolean goesOn =
        metadata.job().serves()
            && (ledger.eligible().isEmpty() || !metadata.spec().store().isEmpty());
    Set<Member> withNotice = Set.copyOf(ledger.withNotice());
    List<Member> leaving = members.stream().filter(withNotice::contains).toList();
    return restored
            && !goesOn
            && !leaving.isEmpty()
            && next.candidates().stream().noneMatch(withNotice::contains)
        ? unprepared(whyUnwanted(leaving), List.of())
        : Optional.empty();
  }

  /** A slow processor still hands its partitions over sooner than they could be made again. */
  private Optional<PendingMove> leaveOut(List<Member> slow, Action decision, List<Member> chosen) {
    boolean handsOver =
        decision == Action.MOVE
            && (restored || loadsAll)
            && hasInputToFetch()
            && slow.stream()
                .flatMap(each -> ledger.findingOn(each).stream())
                .allMatch(finding -> finding.resource() == Resource.PROCESSOR);
    if (!handsOver) {
      return unprepared(areSlow(slow), slow);
    }
    List<Member> leaving =
        members.stream().filter(each -> slow.contains(each) || ledger.isLeaving(each)).toList();
    prepareToLose(areSlow(slow), leaving, chosen);
    if (restored && !barrier.isPrepared() && leaving.stream().noneMatch(ledger::isLeaving)) {
      // Rounds go on until the judge runs out of patience, and may end first.
      return Optional.empty();
    }
    return moveIfPrepared().map(due -> new PendingMove(due.cause, now, slow));
  }

  private Optional<PendingMove> unprepared(String cause, List<Member> slow) {
    preparation = null;
    next.aimAt(Optional.empty(), false);
    return Optional.of(new PendingMove(cause, now, slow));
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

  private String whyUnwanted(List<Member> workers) {
    return Epoch.names(workers) + " " + ledger.reason(workers.getFirst()).orElseThrow();
  }

  /**
   * Even a job that otherwise takes no checkpoints lets workers leave. More may follow the first.
   */
  private void prepareToLose(String cause, List<Member> leaving, List<Member> chosen) {
    Preparation earlier = preparation;
    if (earlier != null && earlier.leaving.equals(leaving)) {
      return;
    }
    OptionalLong grace =
        leaving.stream()
            .flatMap(each -> ledger.graceTicksOf(each).stream())
            .mapToLong(each -> each)
            .min();
    long ticks = LEAVING_PREPARATION_TICKS;
    if (grace.isPresent()) {
      ticks =
          metadata.inputs.get().isEmpty()
              ? (long) (LOAD_PREPARATION_OF_GRACE * grace.getAsLong())
              : Math.min(ticks, (long) (PREPARATION_OF_GRACE * grace.getAsLong()));
    }
    long untilTick = Math.min(now + ticks, earlier == null ? Long.MAX_VALUE : earlier.untilTick);

    preparation = new Preparation(cause, leaving, untilTick);
    List<Member> staying = members.stream().filter(Set.copyOf(chosen)::contains).toList();
    // If most leave, newcomers must take their partitions, or the few that stay would have too
    // many.
    if (hasInputToFetch() && 2 * staying.size() > chosen.size()) {
      prepare(next.ownersAmong(staying), leaving);
    }
  }

  private void prepare(Owners owners, List<Member> leaving) {
    next.aimAt(Optional.of(owners), true);
    int[] ranks = leaving.stream().mapToInt(members::indexOf).toArray();
    balancer.preparing(Optional.of(owners));
    barrier.prepare(Assignment.survivingOwners(owners, members), ranks, restored);
  }

  /** A serving job's input is in its checkpoints. */
  boolean hasInputToFetch() {
    return !metadata.job().serves()
        && metadata.inputs.get().filter(inputs -> inputs.loaded().isEmpty()).isEmpty();
  }

  private Optional<PendingMove> moveIfPrepared() {
    Preparation pending = preparation;
    if (pending != null && pending.isForBalance()) {
      return balanceIfPrepared(pending);
    } else if (pending == null || (barrier.isPreparing() && now < pending.untilTick)) {
      return Optional.empty();
    } else if (restored && !barrier.isPrepared() && members.stream().noneMatch(ledger::isLeaving)) {
      calledOff = true;
      callOff();
      return Optional.empty();
    }
    preparation = null;
    return Optional.of(new PendingMove(pending.cause, now, List.of()));
  }

  /** Rounds go on while an earlier checkpoint is in flight, since the move needs its own. */
  private Optional<PendingMove> balanceIfPrepared(Preparation pending) {
    Owners aim = next.aim().orElseThrow();
    calledOff = !barrier.isPreparing() && !barrier.isPrepared();
    Balancer.Verdict verdict =
        restored
            ? balancer.verdictOn(aim, barrier.isPreparing(), checkpointSeconds())
            : next.experience.isPreparable()
                ? Balancer.Verdict.PAYS
                : Balancer.Verdict.NOT_YET_KNOWN;
    if (calledOff || verdict == Balancer.Verdict.WILL_NOT_PAY) {
      LOG.info("the move {}", calledOff ? "could not be prepared" : "would no longer pay");
      callOff();
      return Optional.empty();
    } else if (barrier.isPreparing() || verdict != Balancer.Verdict.PAYS) {
      checkpointWhilePreparing = savedCheckpoint;
      return Optional.empty();
    } else if (!checkpoints.state.isIdle() && checkpointWhilePreparing == savedCheckpoint) {
      return Optional.empty();
    }
    preparation = null;
    balancer.adopting(aim);
    return Optional.of(new PendingMove(pending.cause, now, List.of()));
  }

  /** Preparing for the present owners stops the work, and frees what it has made. */
  private void callOff() {
    preparation = null;
    next.aimAt(Optional.empty(), false);
    balancer.preparing(Optional.empty());
    barrier.prepare(barrier.plan.owners(), new int[0], restored);
  }

  private double checkpointSeconds() {
    return checkpoints.state.lastTookNanos() / 1e9;
  }

  /** A first load goes on in the next epoch, which costs only the tasks that are running. */
  private Optional<PendingMove> helpWithLoad(List<Member> chosen) {
    return metadata.inputs.get().isEmpty()
            && Set.copyOf(chosen).containsAll(members)
            && newcomers.shouldHelpWithLoad(chosen)
        ? unprepared(Epoch.names(newcomers.among(chosen)) + " joined", List.of())
        : Optional.empty();
  }

  /**
   * The others are idle, so they fetch the late ones' partitions. If they have them before the
   * layout ends, the move needs no checkpoint. Otherwise they have that start on one in the rounds.
   */
  private Optional<PendingMove> relieveLateOwners() {
    if (metadata.inputs.get().isPresent()
        || !next.experience.haveOwnersBegun()
        || next.isTight()
        || calledOff
        || !hasInputToFetch()) {
      return Optional.empty();
    }
    Map<Member, Double> late = lateOwners.tick();
    List<Member> others = members.stream().filter(each -> !late.containsKey(each)).toList();
    if (!late.isEmpty() && health.canMakeDoWith(others, members)) {
      late.forEach(next.experience.speeds::measured);
      preparation = new Preparation(UNEVEN, List.of(), Long.MAX_VALUE);
      prepare(EpochMembers.including(members, next.ownersAmong(others)), List.of());
    }
    return Optional.empty();
  }

  /**
   * A worker takes a copy without being a member, so a move would only throw a slow top-up away.
   */
  private Optional<PendingMove> betterOwners(List<Member> chosen) {
    if (!mayCheckpoint
        || calledOff
        || checkpoints.state.topUpProblem().isPresent()
        || !Set.copyOf(chosen).containsAll(members)
        || barrier.isPreparing()
        || (hasInputToFetch() && newcomers.areStillStarting(executors))) {
      return Optional.empty();
    }
    Optional<Owners> better =
        next.aim().map(aim -> withLatecomers(aim, chosen)).or(() -> propose(chosen));
    if (better.isEmpty()) {
      return Optional.empty();
    }
    List<Member> joining = newcomers.among(better.get().members());
    String cause = joining.isEmpty() ? UNEVEN : Epoch.names(joining) + " joined";
    boolean prepares = hasInputToFetch() && !next.isTight();
    if (prepares && joining.isEmpty()) {
      preparation = new Preparation(cause, List.of(), Long.MAX_VALUE);
      prepare(better.get(), List.of());
      return Optional.empty();
    }
    if (joining.isEmpty()) {
      balancer.adopting(better.get());
    }
    health.takeBack(joining);
    next.aimAt(better, !prepares);
    return Optional.of(new PendingMove(cause, now, List.of()));
  }

  /** A move of their own would cost nearly as much again. */
  private static Owners withLatecomers(Owners aim, List<Member> chosen) {
    return Set.copyOf(aim.members()).containsAll(chosen)
        ? aim
        : Assignment.spread(aim, chosen, Member::threads);
  }

  private Optional<Owners> propose(List<Member> chosen) {
    long tableBytes =
        members.stream()
            .flatMap(each -> barrier.progressOf(each).stream())
            .mapToLong(Message.JobProgress::mutableBytes)
            .sum();
    ToDoubleFunction<Member> tableShare = each -> next.tableRoom(each) / Math.max(1, tableBytes);
    if (next.isTight()) {
      return newcomers.byMemory(chosen, setUpTicks, tableBytes);
    } else if (!metadata.job().serves()) {
      return balancer.propose(chosen, tableShare, checkpointSeconds());
    }
    return newcomers
        .byMemory(chosen, setUpTicks, tableBytes)
        .or(
            () ->
                balancer
                    .propose(members, tableShare, checkpointSeconds())
                    .map(aim -> newcomers.inPart(aim, tableBytes)));
  }
}
