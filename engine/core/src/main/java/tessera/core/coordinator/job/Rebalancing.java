package tessera.core.coordinator.job;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.driver.DriverEpoch;
import tessera.core.health.HealthLedger;
import tessera.core.health.JobHealth;
import tessera.core.health.Judge;
import tessera.core.health.Judge.Action;
import tessera.core.health.Resource;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.Owners;
import tessera.core.store.Manifest;
import tessera.core.task.Ticks;
import tessera.protocol.Activity;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.Message;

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
 * input that they will adopt ({@link Preparation}). A move for balance is called off if it ceases
 * to pay meanwhile. Only members can, so newcomers first join as <em>reserves</em>, which own
 * nothing. Rounds are held while it is <em>saving</em>, which a load skips. In the next epoch
 * workers keep their tables, and only the adopted partitions are restored. A partition thus has one
 * owner in each epoch, and a fault at any point is an ordinary one.
 */
final class Rebalancing {
  private static final Logger LOG = LoggerFactory.getLogger(Rebalancing.class);

  /** A move that cannot get its checkpoint gives up, so that a full disk does not stop rounds. */
  private static final int MOVE_PATIENCE_TICKS = 20 * Ticks.PER_SECOND;

  private static final int SERVING_PATIENCE_TICKS = 3 * Ticks.PER_SECOND;

  private static final String UNEVEN = "its workers were unevenly loaded";

  private record PendingMove(String cause, long sinceTick, List<Member> slow) {}

  private final Balancer balancer;
  private final HealthLedger ledger;
  private final JobHealth health;
  private final JobMetadata metadata;
  private final Barrier barrier;
  private final CheckpointCoordinator checkpoints;
  private final ExecutorAllocation executors;
  private final List<Member> members;
  private final EpochMembers next;
  private final Preparation preparation;
  private final Newcomers newcomers;
  private final LateOwners lateOwners;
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

  private long lastRoundTicks;

  /** Whether the program has run the rounds that it expects. */
  private boolean roundsAreOver;

  /** How many parts of the output the members that are not slow have finished, and since when. */
  private long partsOfOthers;

  private long partTick;

  private @Nullable PendingMove move;
  private long noMoveBeforeTick;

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
    preparation = new Preparation(ledger, metadata, barrier, checkpoints, next, balancer);
    newcomers = new Newcomers(ledger, metadata, next, members);
    lateOwners = new LateOwners(ledger, barrier);
    mayCheckpoint = metadata.spec().checkpointEvery() != JobSpec.NEVER || metadata.job().serves();
    loadsAll = metadata.inputs.get().isEmpty();
  }

  /** The tables are ready. What that took is the estimate of what a move would cost. */
  void restored() {
    restored = true;
    savedTick = now;
    next.experience.setUpCosts(costs().reloadSeconds() * Ticks.PER_SECOND);
    balancer.times.begin();
    preparation.loaded(mayCheckpoint);
  }

  /** The next death may come before this load or recovery ends, so spares do not wait for that. */
  void onOwners(boolean preparable) {
    next.experience.onOwners(preparable);
    if (preparable && !restored) {
      preparation.wantSpares();
    }
  }

  /** The load is at another section, and has lost so much time to faults. */
  void loadReached(long lostNanos) {
    if (loadsAll) {
      preparation.loading(lostNanos);
    }
  }

  /** A round or a pass has reached its barrier. */
  void reached(long round, DriverEpoch.Results results) {
    balancer.reached(round, results.expectedRounds());
    roundsAreOver = results.last();
    lastRoundTicks = now - roundTick;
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
    preparation.tick();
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
              new JobHealth.Activity(
                  metadata.inputs.get().isEmpty(), active, barrier.stragglers()::contains));
      setUpTicks += restored ? 0 : 1 - lost;

      next.experience.loaded(metadata.inputs.get().isEmpty() ? 1 - lost : 0);
    } else {
      health.chargeInFull(move.slow);
    }
    List<Member> available = executors.withExecutors(ledger.eligible());
    Action decision = decide(available);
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
          && preparation.cause().isPresent()
          && ledger.withNotice().stream().anyMatch(members::contains)) {
        // Its machine may be taken away before its grace has ended.
        checkpoints.requestCheckpoint();
      }
      preparation.keepSpares();
      return Optional.empty();
    }
    if (!restored || moveIfSaved(goesOn).isPresent() || (saveStuck && mayMoveUnsaved(move))) {
      // A move within a longer interruption has no event.
      LOG.info("the epoch ends by choice: {}", move.cause);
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
   * In an output, ending the epoch would cost every worker the parts that it is at. So slow members
   * stay while others are still writing parts, which may be theirs. But those may in turn be
   * waiting for a slow member. A thread has at least two parts, so one should take at most half of
   * the time so far.
   */
  private Action decide(List<Member> available) {
    Action decision = health.decide(available, costs());
    if (!inPass || !barrier.isOpen()) {
      return decision;
    }
    List<Member> slow = slowMembers(available);
    long parts = barrier.finishedParts(Predicate.not(slow::contains));
    partTick = parts > partsOfOthers ? now : partTick;
    partsOfOthers = parts;
    boolean timely = 2 * (now - partTick) < partTick - roundTick;
    return decision == Action.ROLL_BACK && timely && isAnyAtWorkBut(slow) ? Action.MOVE : decision;
  }

  private boolean isAnyAtWorkBut(List<Member> some) {
    List<String> names = some.stream().map(Member::name).toList();
    return barrier.waitingFor().stream()
        .anyMatch(
            each -> !names.contains(each.worker()) && !each.activity().equals(Activity.EXCHANGING));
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
        .or(preparation::cause)
        .map(Downtime::describeMove);
  }

  /** Has the epoch end at the next saved barrier, or at once if it is still setting up. */
  void endAtCheckpoint(String cause) {
    if (move == null) {
      move = atOnce(cause, List.of()).orElseThrow();
      checkpoints.requestCheckpoint();
    }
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

  /**
   * The open round does not count as unsaved: it may be stuck, and a pass keeps its finished parts.
   */
  private Judge.Costs costs() {
    double reloadTicks = setUpTicks / (loadsAll && restored ? Experience.RELOADS_PER_LOAD : 2);
    if (loadsAll && !restored) {
      // A member holds what it has made in earlier epochs too.
      reloadTicks = Math.max(reloadTicks, next.experience.reloadTicks());
    }
    long unsavedTicks = Math.max(0, roundTick - savedTick);
    if (!metadata.job().serves()) {
      double epochSeconds = Balancer.epochSeconds(members.size()) - Judge.LEAST_MOVE_SECONDS;
      reloadTicks = Math.max(reloadTicks, epochSeconds * Ticks.PER_SECOND);

      // A set-up that has only just begun would seem to cost nothing.
      reloadTicks =
          restored ? reloadTicks : Math.max(reloadTicks, next.experience.lastSetUpPrice());
    }
    // This epoch's set-up may have followed a prepared move, and says nothing of that.
    double remakeTicks =
        Math.max(
            reloadTicks, Preparation.holdsOnlyInput(metadata) ? next.experience.reloadTicks() : 0);
    // A set-up waits only briefly for a hand-over.
    return new Judge.Costs(
        (restored ? reloadTicks : remakeTicks) / Ticks.PER_SECOND,
        remakeTicks / Ticks.PER_SECOND,
        (double) unsavedTicks / Ticks.PER_SECOND,
        inPass,
        remainingSeconds(),
        resumingSeconds());
  }

  private double resumingSeconds() {
    return inPass || !restored || metadata.job().serves() || !next.experience.laysOut()
        ? 0
        : Balancer.RESUMING_ROUNDS * lastRoundTicks / Ticks.PER_SECOND;
  }

  /**
   * Of the rounds after the open one. If that is overdue, it is expected to be so for as long
   * again. Others write a slow member's part of the output.
   */
  private double remainingSeconds() {
    OptionalLong left = balancer.roundsLeft();
    if (inPass || !restored || left.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    long openTicks = barrier.isOpen() ? now - roundTick : 0;
    double laterTicks =
        Math.max(0, left.getAsLong() - 1) * (Math.max(lastRoundTicks, openTicks) + 1.0);
    return (laterTicks + Math.max(0, openTicks - lastRoundTicks)) / Ticks.PER_SECOND;
  }

  /**
   * A recovery that loads no input is soon begun again, so it need not go on waiting for members
   * that are named slow. One that does would be, without end, since some always are among hundreds.
   */
  private boolean awaitsOnlySlowMembers(List<Member> available) {
    if (restored || loadsAll || Preparation.hasInputToFetch(metadata)) {
      return false;
    }
    Set<Member> awaited = barrier.stragglers();
    return !awaited.isEmpty() && slowMembers(available).containsAll(awaited);
  }

  /**
   * Whether the others can soon have a slow member's input. If not, it stays until the judge has
   * seen the job wait for it.
   */
  private boolean isCheapToLose(Member slow) {
    return !Preparation.holdsOnlyInput(metadata)
        || ledger.findingOn(slow).stream().allMatch(it -> it.resource() == Resource.PROCESSOR);
  }

  /** Slow members go with those that must, if that is cheap, and then hand over as they do. */
  private void prepareToLose(List<Member> unwanted, List<Member> available, int least) {
    List<Member> slow = slowMembers(available);
    Set<Member> kept = new HashSet<>(health.choose(available, least));
    slow.stream().filter(each -> !isCheapToLose(each)).forEach(kept::add);
    List<Member> leaving =
        members.stream()
            .filter(
                each -> unwanted.contains(each) || (slow.contains(each) && !kept.contains(each)))
            .toList();
    preparation.toLose(
        whyUnwanted(unwanted), leaving, available.stream().filter(kept::contains).toList(), true);
  }

  private Optional<PendingMove> reasonToMove(Action decision, List<Member> available) {
    int least = Readiness.leastWorkers(metadata);
    if (ledger.eligible().size() < least) {
      return stopIfTooFewStay();
    }
    // A move costs a serving job nothing while it has no calls, and spares its next callers.
    boolean free = metadata.job().serves() && restored && idleTicks >= Ticks.PER_SECOND;
    if (free
        || awaitsOnlySlowMembers(available)
        || (decision != Action.STAY && (mayCheckpoint || !restored))) {
      List<Member> slow = slowMembers(available);
      if (!slow.isEmpty()) {
        return leaveOut(slow, decision, health.choose(available, least));
      }
    }
    preparation.keepSlowMembers();
    List<Member> pausing =
        mayCheckpoint || !restored ? health.excludePausing(available, least, costs()) : List.of();
    List<Member> unwanted = members.stream().filter(ledger::isLeaving).toList();
    if (unwanted.isEmpty() && restored && mayCheckpoint) {
      unwanted = members.stream().filter(each -> ledger.reason(each).isPresent()).toList();
    }
    if (pausing.stream().anyMatch(members::contains)) {
      return atOnce(Epoch.names(pausing) + " kept pausing", List.of());
    } else if (!unwanted.isEmpty()) {
      prepareToLose(unwanted, available, least);
    } else if (preparation.cause().isEmpty()) {
      return restored
          ? betterOwners(worthTrying(available, least))
          : helpWithLoad(health.choose(available, least)).or(this::relieveLateOwners);
    }
    return preparation.takeIfDue().map(cause -> new PendingMove(cause, now, List.of()));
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
        ? atOnce(whyUnwanted(leaving), List.of())
        : Optional.empty();
  }

  /**
   * The move is prepared, unless the input could come only through a slow link, or the judge has
   * waited for as long as making it again takes.
   */
  private Optional<PendingMove> leaveOut(List<Member> slow, Action decision, List<Member> chosen) {
    boolean handsOver =
        slow.stream().flatMap(each -> ledger.findingOn(each).stream()).allMatch(Judge::canHandOver);
    // A set-up does not lay out ahead, and the next can read the store as well as this one.
    boolean prepares = Preparation.isInputStored(metadata) ? restored : handsOver;
    if (decision == Action.ROLL_BACK || !prepares || !Preparation.hasInputToFetch(metadata)) {
      next.leaveSlowOut();
      return atOnce(areSlow(slow), slow);
    }
    boolean anyLeaves = members.stream().anyMatch(ledger::isLeaving);
    if (inPass && roundsAreOver && !anyLeaves) {
      // The layout would only take processors from the output.
      return Optional.empty();
    }
    List<Member> leaving =
        members.stream().filter(each -> slow.contains(each) || ledger.isLeaving(each)).toList();
    preparation.toLose(areSlow(slow), leaving, chosen, anyLeaves);
    if (restored && !barrier.isPrepared() && !anyLeaves) {
      // Rounds go on until the judge runs out of patience, and may end first.
      return Optional.empty();
    }
    return preparation.takeIfDue().map(cause -> new PendingMove(cause, now, slow));
  }

  /** A worker that was left out may have to be again, so its share of the rest must repay that. */
  private List<Member> worthTrying(List<Member> available, int least) {
    List<Member> chosen = health.choose(available, least);
    List<Member> again = health.chooseAgain(available, least);
    Judge.Costs costs = costs();
    double gain =
        costs.remainingSeconds() * Math.max(1, again.size() - chosen.size()) / again.size();
    return gain >= Judge.LEAST_MOVE_SECONDS + costs.reloadSeconds() + costs.resumingSeconds()
        ? again
        : chosen;
  }

  /** For a move that has nothing to fetch, or nowhere to fetch it from. */
  private Optional<PendingMove> atOnce(String cause, List<Member> slow) {
    preparation.abandon();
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

  private double checkpointSeconds() {
    return checkpoints.state.lastTookNanos() / 1e9;
  }

  /** A first load goes on in the next epoch, which costs only the tasks that are running. */
  private Optional<PendingMove> helpWithLoad(List<Member> chosen) {
    return metadata.inputs.get().isEmpty() && newcomers.shouldHelpWithLoad(chosen)
        ? atOnce(Epoch.names(newcomers.among(chosen)) + " joined", List.of())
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
        || preparation.hasFailed()
        || !Preparation.hasInputToFetch(metadata)) {
      return Optional.empty();
    }
    Map<Member, Double> late = lateOwners.tick();
    List<Member> others = members.stream().filter(each -> !late.containsKey(each)).toList();
    if (!late.isEmpty() && health.canMakeDoWith(others, members)) {
      late.forEach(next.experience.speeds::measured);
      preparation.toBalance(UNEVEN, EpochMembers.including(members, next.ownersAmong(others)));
    }
    return Optional.empty();
  }

  /**
   * A worker takes a copy without being a member, so a move would only throw a slow top-up away.
   */
  private Optional<PendingMove> betterOwners(List<Member> chosen) {
    if (!mayCheckpoint
        || preparation.hasFailed()
        || checkpoints.state.topUpProblem().isPresent()
        || !Set.copyOf(chosen).containsAll(members)
        || barrier.isPreparing()
        || (!metadata.job().serves() && newcomers.areStillStarting(executors))) {
      return Optional.empty();
    }
    Optional<Owners> better =
        next.aim().map(aim -> withLatecomers(aim, chosen)).or(() -> propose(chosen));
    if (better.isEmpty()) {
      return Optional.empty();
    }
    List<Member> joining = newcomers.among(better.get().members());
    String cause = joining.isEmpty() ? UNEVEN : Epoch.names(joining) + " joined";
    boolean prepares = Preparation.hasInputToFetch(metadata) && !next.isTight();
    if (prepares && joining.isEmpty()) {
      preparation.toBalance(cause, better.get());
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
