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
import tessera.engine.assignment.Assignment;
import tessera.engine.assignment.Burdening;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.checkpoint.Renewals;
import tessera.engine.checkpoint.Restoration;
import tessera.engine.exchange.Grid;
import tessera.engine.exchange.Hops;
import tessera.engine.membership.BrokenPaths;
import tessera.engine.membership.Stragglers;
import tessera.engine.output.Publication;
import tessera.engine.port.Network.Connection;
import tessera.engine.program.Calls;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.round.Barrier;
import tessera.engine.step.InputTable;
import tessera.engine.task.Scope;
import tessera.engine.wire.Event.Field;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Plan;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Status;

/**
 * One epoch of a job, on the leader. It runs the {@link Script}, and watches for a reason to end:
 * at once if a member is dead or out of reach, and at a saved barrier if the members could merely
 * be better chosen ({@link Moves}). Lives on the loop.
 */
final class Epoch implements Script.Progress {
  /** How an epoch ends, or gets under way. */
  interface Outcome {
    void restored(Restoration.Result result);

    void broken(String cause);

    /** All is saved, so the next epoch loses nothing. */
    void outgrown(String cause);

    void failed(Failure failure);

    void finished(Optional<Publication> publication);
  }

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
  private final Moves moves;
  private final Set<Member> members;
  private final Map<Member, Integer> partitionCounts = new HashMap<>();
  private final long begunNanos;
  private long round;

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
            cluster.tuning().columns(workers, owners.mostWorkers()),
            cluster.tuning().windowBytes(workers));
    members = new HashSet<>(plan.members());
    for (int owner : plan.owners()) {
      partitionCounts.merge(plan.members().get(owner), 1, Integer::sum);
    }
    scope = new Scope(cluster.ports().scheduler(), outcome::failed);
    Hops hops = new Hops(Grid.of(plan), cluster.tuning().costs());
    barrier = new Barrier(scope, cluster.peers(), plan, hops, stamp, saving::saved);
    paths = new BrokenPaths(cluster.roster(), cluster.exclusions(), plan.members(), stamp);
    moves = new Moves(cluster, record, saving, stragglers, this, outcome::outgrown);
    begunNanos = scope.nowNanos();
    round = record.checkpoint.get().map(Manifest::round).orElse(0L);
  }

  void start() {
    Map<String, String> addresses = new HashMap<>();
    cluster.roster().workers().forEach(each -> addresses.put(each.name(), each.address()));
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
    } else {
      moves.tick();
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
    moves.moveIfSaved();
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
    if (result.isWhole()) {
      moves.restored(scope.nowNanos() - begunNanos, barrier.step() + 1);
      saving.restored(barrier, new Renewals(plan, stamp, record.job().serves()));
    }
    outcome.restored(result);
  }

  @Override
  public void takeCalls(CompletableFuture<List<Calls.Call>> next) {
    calls.take(next);
  }

  @Override
  public void aboutToPass() {
    double[] sizes = Assignment.sizes(record.inputs.get().orElseThrow(), plan.owners().length);
    barrier.tell(Burdening.of(plan, sizes, stragglers::pace));
  }

  @Override
  public void leavingBarrier(CompletableFuture<Boolean> allowed) {
    moves.leavingBarrier(allowed);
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

  static String names(List<Member> workers) {
    String first = workers.stream().limit(3).map(Member::name).collect(Collectors.joining(", "));
    return workers.size() <= 3 ? first : first + " and " + (workers.size() - 3) + " more";
  }
}
