package tessera.engine.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.engine.checkpoint.CopyGroups;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.checkpoint.Renewals;
import tessera.engine.checkpoint.Restoration;
import tessera.engine.exchange.Scope;
import tessera.engine.exchange.Ticks;
import tessera.engine.membership.BrokenPaths;
import tessera.engine.membership.Exclusions;
import tessera.engine.membership.Stragglers;
import tessera.engine.output.Publication;
import tessera.engine.port.Network.Connection;
import tessera.engine.program.Calls;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.round.Barrier;
import tessera.engine.step.InputTable;
import tessera.engine.wire.Event.Field;
import tessera.engine.wire.Failure;
import tessera.engine.wire.JobSpec;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Plan;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Status;

/**
 * One epoch of a job, on the leader. It runs the {@link Script}, and watches for a reason to end:
 * at once if a member is dead or out of reach, and at a saved barrier if the members could merely
 * be better chosen. Lives on the loop.
 */
final class Epoch implements Script.Progress {
  /** A move that cannot get its checkpoint gives up, so that a full disk does not stop rounds. */
  private static final int MOVE_PATIENCE_TICKS = 20 * Ticks.PER_SECOND;

  /** Newcomers are worth a move if they add one worker to this many. */
  private static final int WORKERS_PER_NEWCOMER = 20;

  /** How an epoch ends, or gets under way. */
  interface Outcome {
    void restored(Restoration.Result result);

    void broken(String cause);

    /** All is saved, so the next epoch loses nothing. */
    void outgrown(String cause);

    void failed(Failure failure);

    void finished(Optional<Publication> publication);
  }

  private record Move(String cause, long sinceTick) {}

  final long stamp;
  final Plan plan;

  private final Cluster cluster;
  private final JobRecord record;
  private final Saving saving;
  private final Calls calls;
  private final Stragglers stragglers;
  private final Outcome outcome;
  private final Scope scope;
  private final Barrier barrier;
  private final BrokenPaths paths;
  private final Set<Member> members;
  private final Map<Member, Integer> partitionCounts = new HashMap<>();
  private final long begunNanos;
  private long setUpNanos;
  private long firstRoundStep = Long.MAX_VALUE;
  private long round;
  private @Nullable Move move;
  private @Nullable CompletableFuture<Boolean> heldRound;
  private long noMoveBeforeTick;

  Epoch(
      Cluster cluster,
      JobRecord record,
      Saving saving,
      Calls calls,
      Stragglers stragglers,
      Outcome outcome) {
    this.cluster = cluster;
    this.record = record;
    this.saving = saving;
    this.calls = calls;
    this.stragglers = stragglers;
    this.outcome = outcome;
    stamp = cluster.term().nextStamp();
    JobRecord.Owners owners = record.owners.get().orElseThrow();
    int workers = owners.members().size();
    plan =
        new Plan(
            record.id,
            record.spec(),
            record.job().staging(),
            cluster.ports().network().address(),
            owners.members(),
            owners.owners(),
            record.inputs.get().map(JobRecord.Inputs::epoch).orElse(stamp),
            cluster.tuning().fanOut(),
            cluster.tuning().relayed(workers),
            cluster.tuning().windowBytes(workers));
    members = new HashSet<>(plan.members());
    for (int owner : plan.owners()) {
      partitionCounts.merge(plan.members().get(owner), 1, Integer::sum);
    }
    scope = new Scope(cluster.ports().scheduler(), outcome::failed);
    barrier = new Barrier(scope, cluster.peers(), plan, stamp, saving::saved);
    paths = new BrokenPaths(cluster.roster(), cluster.exclusions(), plan.members(), stamp);
    begunNanos = scope.nowNanos();
    round = record.checkpoint.get().map(Manifest::round).orElse(0L);
  }

  void start() {
    Map<String, String> addresses = new HashMap<>();
    cluster
        .roster()
        .heartbeats()
        .forEach(each -> addresses.put(each.worker().name(), each.worker().address()));
    Script.Start start = new Script.Start(record.inputs.get(), record.checkpoint.get(), addresses);
    scope.start(
        "program", () -> new Script(cluster.ports(), scope, barrier, plan, stamp, this).run(start));
  }

  void close() {
    scope.abort();
  }

  boolean has(Member worker) {
    return members.contains(worker);
  }

  int partitionsOf(Member worker) {
    return partitionCounts.getOrDefault(worker, 0);
  }

  /** The last round to reach its barrier. */
  long round() {
    return round;
  }

  void received(Connection from, Message.Envelope envelope) {
    barrier.received(from, envelope);
  }

  void lost(String address) {
    barrier.lost(address);
  }

  List<Status.Waiting> waitingFor() {
    return barrier.waitingFor(member -> cluster.roster().progress(member, stamp));
  }

  /** Why the checkpoint in flight is delayed, or empty. */
  String saveProblem() {
    return plan.members().stream()
        .flatMap(member -> cluster.roster().progress(member, stamp).stream())
        .filter(progress -> !progress.saveProblem().isEmpty())
        .map(progress -> "the checkpoint is delayed: " + progress.saveProblem())
        .findFirst()
        .orElse("");
  }

  void tick() {
    barrier.tick();
    if (!checkMembers()) {
      return;
    }
    List<Member> culprits = paths.tick(barrier.unreachable());
    if (!culprits.isEmpty()) {
      String reason = "could not be reached by all its peers";
      culprits.forEach(culprit -> cluster.exclusions().suspend(culprit, reason));
      outcome.broken(names(culprits) + " " + reason);
    } else if (firstRoundStep != Long.MAX_VALUE) {
      considerMoving();
    }
  }

  /** Ends the epoch if a member has gone, and returns whether it goes on. */
  private boolean checkMembers() {
    List<Member> gone =
        plan.members().stream().filter(member -> !cluster.roster().isAlive(member)).toList();
    if (!gone.isEmpty()) {
      outcome.broken(names(gone) + " stopped answering");
    }
    return gone.isEmpty();
  }

  /** Makes the move that was waiting for a checkpoint, if it has that now. */
  void moveIfSaved() {
    if (move != null && saving.isAllSaved()) {
      outcome.outgrown(move.cause);
    }
  }

  @Override
  public void loaded(List<InputTable.Loaded> inputs) {
    if (record.inputs.get().isPresent()) {
      return;
    }
    if (!inputs.isEmpty()) {
      Map<String, Long> counts = new TreeMap<>(Comparator.reverseOrder());
      // The first input of each kind is the main one; a later one may be, say, some centroids.
      inputs.forEach(input -> input.counts().forEach(counts::putIfAbsent));
      List<Field> fields =
          new ArrayList<>(List.of(Field.seconds("seconds", scope.nowNanos() - begunNanos)));
      counts.forEach((name, count) -> fields.add(Field.of(name, count)));
      record.events.add("loaded", fields);
    }
    Term.Changes changes = new Term.Changes();
    record.inputs.set(new JobRecord.Inputs(stamp, inputs), changes);
    cluster.term().write(record.events.flush(changes), () -> {});
  }

  @Override
  public void restored(Restoration.Result result) {
    if (result.lost().isEmpty() && result.unavailable().isEmpty()) {
      setUpNanos = scope.nowNanos() - begunNanos;
      firstRoundStep = barrier.step() + 1;
      saving.restored(barrier, new Renewals(plan, stamp, record.job().serves()));
    }
    outcome.restored(result);
  }

  @Override
  public void takeCalls(CompletableFuture<List<Calls.Call>> next) {
    calls.take(next);
  }

  @Override
  public void leavingBarrier(CompletableFuture<Boolean> allowed) {
    if (move != null) {
      heldRound = allowed;
    } else {
      saving.leavingBarrier();
      allowed.complete(true);
    }
  }

  @Override
  public void reached(Script.Cut cut, boolean numbered, List<Field> details, List<Reply> replies) {
    round = cut.round();
    record.events.add(numbered ? "round" : "pass", details);
    calls.handled(replies);
    saving.reached(cut, numbered, barrier);
  }

  @Override
  public void note(String message) {
    record.events.add("note", Field.of("message", message));
  }

  @Override
  public void finished(Optional<Publication> publication) {
    outcome.finished(publication);
  }

  private void considerMoving() {
    long now = cluster.roster().now();
    if (move == null && now >= noMoveBeforeTick) {
      reasonToMove().ifPresent(cause -> move = new Move(cause, now));
    }
    if (move != null
        && now - move.sinceTick > MOVE_PATIENCE_TICKS
        && heldRound != null
        && !saveProblem().isEmpty()) {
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

  private Optional<String> reasonToMove() {
    Exclusions exclusions = cluster.exclusions();
    boolean mayCheckpoint =
        record.spec().checkpointEvery() != JobSpec.NEVER || record.job().serves();
    List<Member> eligible = exclusions.eligible();
    if (mayCheckpoint && eligible.size() > CopyGroups.COPIES - (record.job().serves() ? 0 : 1)) {
      stragglers
          .tick(cluster.roster(), plan, stamp, firstRoundStep, setUpNanos / 4000)
          .forEach(straggler -> exclusions.suspend(straggler, "is slow"));
    }
    if (eligible.size() < Readiness.leastWorkers(record)) {
      return Optional.empty();
    }
    List<Member> leaving =
        plan.members().stream()
            .filter(
                member ->
                    exclusions.reason(member).isPresent()
                        && (mayCheckpoint || exclusions.isDrained(member)))
            .toList();
    if (!leaving.isEmpty()) {
      return Optional.of(
          names(leaving) + " " + exclusions.reason(leaving.getFirst()).orElseThrow());
    }
    // Taking a newcomer in costs a reload, so it first shows that it is here to stay.
    boolean shortOfCopies = members.size() < CopyGroups.COPIES && record.job().serves();
    long provenTicks =
        Ticks.PER_SECOND + (shortOfCopies ? 0 : 4 * setUpNanos / Ticks.LENGTH.toNanos());
    List<Member> newcomers = eligible.stream().filter(worker -> !has(worker)).toList();
    return mayCheckpoint
            && newcomers.size() * WORKERS_PER_NEWCOMER >= members.size()
            && newcomers.stream()
                .anyMatch(worker -> cluster.roster().ticksAlive(worker) >= provenTicks)
        ? Optional.of(names(newcomers) + " joined")
        : Optional.empty();
  }

  private static String names(List<Member> workers) {
    String first = workers.stream().limit(3).map(Member::name).collect(Collectors.joining(", "));
    return workers.size() <= 3 ? first : first + " and " + (workers.size() - 3) + " more";
  }
}
