package tessera.core.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;
import tessera.core.health.FailureDetector;
import tessera.core.health.Judge;
import tessera.core.rpc.Peers;
import tessera.core.rpc.Streams;
import tessera.core.shuffle.CommandTree;
import tessera.core.shuffle.HopPolicy;
import tessera.core.task.Scope;
import tessera.protocol.Activity;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochMessage.Report;
import tessera.protocol.EpochPlan;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Status;

/**
 * The barrier protocol, and the leader's end of it. The leader talks only to the root of the {@link
 * CommandTree}, so its work for a step does not grow with the number of workers. Runs on the event
 * loop.
 *
 * <pre>
 * leader:  idle --run: Command to the root--> open --the root's Report--> idle
 * worker:  idle --Command, passed on to its children--> sending --> receiving
 *               --every message is merged--> finishing --its children's Reports--> idle, Report sent
 * </pre>
 *
 * <p>{@link tessera.core.shuffle.StepShuffle} decides when a worker has received every message, by
 * counting batches. Finishing a round commits the pending version of each partition. Each worker's
 * {@code BarrierNode} then combines its report with its children's. So the root's report proves
 * that every update of the step has been merged, and the next command is sent only after it.
 *
 * <p>There is no timeout here. If a worker dies, the step stays open until {@link Epoch} ends.
 */
final class Barrier {
  final Scope scope;
  final EpochPlan plan;
  final long epoch;
  final Streams streams;

  private final FailureDetector failureDetector;
  private final HopPolicy hopPolicy;

  private final Consumer<EpochMessage.FilesDurable> onFilesDurable;
  private final Map<Integer, Long> slowestMicros = new TreeMap<>();
  private long step = -1;
  private long startedNanos;
  private List<Member> otherHolders = List.of();
  private @Nullable Consumer<Report> open;
  private Consumer<EpochMessage.Measured> onMeasured = _ -> {};
  private EpochMessage.@Nullable Prepare unsentPrepare;
  private int preparations;
  private boolean preparing;
  private boolean wholly;

  Barrier(
      Scope scope,
      Peers peers,
      FailureDetector failureDetector,
      EpochPlan plan,
      HopPolicy hopPolicy,
      long epoch,
      Consumer<EpochMessage.FilesDurable> onFilesDurable) {
    this.scope = scope;
    this.plan = plan;
    this.epoch = epoch;
    this.failureDetector = failureDetector;
    this.hopPolicy = hopPolicy;
    this.onFilesDurable = onFilesDurable;
    streams =
        new Streams(peers, plan, epoch, EpochPlan.LEADER, (_, message, _) -> receive(message));
  }

  /** Calls back once every worker has left earlier epochs and is in this one. */
  void begin(long checkpoint, Consumer<Report> done) {
    issue(_ -> new EpochMessage.Begin(plan, checkpoint), done);
  }

  /** Just after {@link #begin}. Nothing answers it. */
  void restoreEarly(Map<Integer, byte[]> own) {
    streams.send(CommandTree.ROOT, new EpochMessage.RestoreEarly(own));
  }

  /** Runs one step. */
  void run(
      EpochMessage.StepKind kind,
      int input,
      byte[] common,
      Map<Integer, byte[]> own,
      Consumer<Report> done) {
    // Only rounds adapt their grid. Loading is heavy or soon over, so it uses the planned one.
    int columns = kind.isRound() ? hopPolicy.columns() : plan.columns();
    issue(
        number -> new EpochMessage.Command(number, columns, kind, input, common, own),
        report -> {
          if (kind.isRound()) {
            hopPolicy.measured(report.bytesSent());
          }
          done.accept(report);
        });
  }

  /** Has every worker save its frozen version. Only between steps. */
  void save(EpochMessage.Save save) {
    streams.send(CommandTree.ROOT, save);
  }

  /** Asks for how long the rounds since the last call have kept each member busy. One at a time. */
  void measure(Consumer<EpochMessage.Measured> done) {
    onMeasured = done;
    streams.send(CommandTree.ROOT, new EpochMessage.Measure());
  }

  /**
   * Has the members make ready for a move, beside the steps, once all have joined. They give up any
   * earlier one. The arguments are those of {@link EpochMessage.Prepare}.
   */
  void prepare(int[] nextOwners, int[] leaving, boolean loaded) {
    preparing = true;
    unsentPrepare = new EpochMessage.Prepare(++preparations, nextOwners, leaving, loaded);
    sendPrepareOnceJoined();
  }

  private void sendPrepareOnceJoined() {
    if (step > 0 && unsentPrepare != null) {
      streams.send(CommandTree.ROOT, unsentPrepare);
      unsentPrepare = null;
    }
  }

  /** Whether the members have fetched all that the latest move needs. */
  boolean isPrepared() {
    return !preparing && wholly;
  }

  boolean isPreparing() {
    return preparing;
  }

  /** Tells the members, if that is news, which workers outside the epoch could take a copy. */
  void offerOtherHolders(List<Member> workers) {
    if (step >= 0 && !workers.equals(otherHolders)) {
      otherHolders = workers;
      streams.send(CommandTree.ROOT, new EpochMessage.OtherHolders(workers));
    }
  }

  /**
   * The worker that was the slowest for longest in the steps since the last call, by name. A phase
   * such as loading has many steps.
   */
  String takeSlowest() {
    int worker =
        slowestMicros.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(CommandTree.ROOT);
    slowestMicros.clear();
    return plan.nameOf(worker);
  }

  boolean isOpen() {
    return open != null;
  }

  /**
   * The workers that have not finished the open step. Those that only wait for others are left out.
   */
  List<Status.Waiting> waitingFor() {
    if (open == null) {
      return List.of();
    }
    long millis = (scope.nowNanos() - startedNanos) / 1_000_000;
    List<Status.Waiting> waiting = new ArrayList<>();
    for (Member member : plan.members()) {
      Activity activity = activityOf(member);
      if (!activity.equals(Activity.NONE)) {
        waiting.add(new Status.Waiting(member.name(), activity, millis));
      }
    }
    List<Status.Waiting> causes =
        waiting.stream().filter(each -> !each.activity().equals(Activity.EXCHANGING)).toList();
    return causes.isEmpty() ? waiting : causes;
  }

  /** The members that the open step is {@link #waitingFor}, if most others have finished it. */
  Set<Member> stragglers() {
    Set<String> awaited =
        waitingFor().stream().map(Status.Waiting::worker).collect(Collectors.toSet());
    int members = plan.members().size();
    return members - awaited.size() < Judge.fewestKept(members)
        ? Set.of()
        : plan.members().stream()
            .filter(each -> awaited.contains(each.name()))
            .collect(Collectors.toSet());
  }

  /** How far the open step has come, on average over the workers. */
  Optional<Status.OpenStep> openStep(String place) {
    if (open == null) {
      return Optional.empty();
    }
    double percent =
        plan.members().stream()
            .mapToInt(member -> Math.max(0, activityOf(member).percent()))
            .average()
            .orElse(0);
    long millis = (scope.nowNanos() - startedNanos) / 1_000_000;
    return Optional.of(new Status.OpenStep(place, step, (int) percent, millis));
  }

  /** How many parts of the output some members have found or written, with a commit marker. */
  long finishedParts(Predicate<Member> counted) {
    return plan.members().stream()
        .filter(counted)
        .flatMap(member -> progressOf(member).stream())
        .mapToLong(Message.JobProgress::commitMarkers)
        .sum();
  }

  /** What a member last said about this epoch. */
  Optional<Message.JobProgress> progressOf(Member member) {
    return failureDetector.progress(member, epoch);
  }

  private Activity activityOf(Member member) {
    return progressOf(member)
        .filter(job -> job.step() == step)
        .map(Message.JobProgress::activity)
        .orElse(Activity.of("not heard from"));
  }

  private void issue(LongFunction<EpochMessage> commandOfStep, Consumer<Report> done) {
    step++;
    open = done;
    startedNanos = scope.nowNanos();
    streams.send(CommandTree.ROOT, commandOfStep.apply(step));
    sendPrepareOnceJoined();
  }

  private void receive(EpochMessage message) {
    Consumer<Report> waiter = open;
    if (message instanceof EpochMessage.FilesDurable durable) {
      onFilesDurable.accept(durable);
    } else if (message instanceof EpochMessage.Measured measured) {
      onMeasured.accept(measured);
    } else if (message instanceof EpochMessage.Prepared(int number, boolean whole)) {
      wholly = whole;
      preparing = number < preparations;
    } else if (message instanceof Report report && report.step() == step && waiter != null) {
      open = null;
      slowestMicros.merge(report.slowest(), report.computeMicros(), Long::sum);
      waiter.accept(report);
    } else {
      scope.fail(
          new Violation(
              "the controller got a "
                  + message.getClass().getSimpleName()
                  + " out of turn in step "
                  + step));
    }
  }
}
