package tessera.engine.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;
import tessera.engine.exchange.Hops;
import tessera.engine.exchange.Tree;
import tessera.engine.port.Network.Connection;
import tessera.engine.step.Activity;
import tessera.engine.task.Scope;
import tessera.engine.transport.Peers;
import tessera.engine.transport.Streams;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.EpochMessage.Report;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Plan;
import tessera.engine.wire.Status;

/**
 * The controller's end of one epoch. It talks to the root of the tree alone, so its work for a step
 * is the same for any number of workers. Lives on the loop.
 */
public final class Barrier {
  private final Scope scope;
  private final Plan plan;
  private final Hops hops;
  private final Streams streams;
  private final Consumer<EpochMessage.Saved> onSaved;
  private final Map<Integer, Long> slowestMicros = new TreeMap<>();
  private long step = -1;
  private long startedNanos;
  private @Nullable Consumer<Report> open;

  public Barrier(
      Scope scope,
      Peers peers,
      Plan plan,
      Hops hops,
      long epoch,
      Consumer<EpochMessage.Saved> onSaved) {
    this.scope = scope;
    this.plan = plan;
    this.hops = hops;
    this.onSaved = onSaved;
    streams = new Streams(peers, plan, epoch, Plan.CONTROLLER, (_, message, _) -> receive(message));
  }

  /** Calls back once every worker has left earlier epochs and is in this one. */
  public void begin(Consumer<Report> done) {
    issue(_ -> new EpochMessage.Begin(plan), done);
  }

  /** Runs one step. */
  public void run(
      EpochMessage.Work work,
      int input,
      byte[] common,
      Map<Integer, byte[]> own,
      Consumer<Report> done) {
    // Loading is heavy, or else over in a few steps.
    int columns = work.isRound() ? hops.columns() : plan.columns();
    issue(
        number -> new EpochMessage.Order(number, columns, work, input, common, own),
        report -> {
          if (work.isRound()) {
            hops.measured(report.bytesSent());
          }
          done.accept(report);
        });
  }

  /** Has every worker save its frozen version. Only between steps. */
  public void save(long checkpoint, Map<Integer, List<EpochMessage.Renewal>> renewals) {
    streams.send(Tree.ROOT, new EpochMessage.Save(checkpoint, renewals));
  }

  /**
   * The worker that was the slowest for longest in the steps since the last call, by name. A phase
   * such as loading has many steps.
   */
  public String takeSlowest() {
    int worker =
        slowestMicros.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(Tree.ROOT);
    slowestMicros.clear();
    return plan.nameOf(worker);
  }

  public void received(Connection from, Message.Envelope envelope) {
    streams.received(from, envelope, Payload.NONE);
  }

  public void lost(String address) {
    streams.lost(address);
  }

  public void tick() {
    streams.tick();
  }

  public List<String> unreachable() {
    return streams.unreachable();
  }

  /**
   * Who has not done their part of the open step; of those, only the ones that hold up the rest.
   */
  public List<Status.Waiting> waitingFor(Function<Member, Optional<Message.JobProgress>> progress) {
    if (open == null) {
      return List.of();
    }
    long millis = (scope.nowNanos() - startedNanos) / 1_000_000;
    List<Status.Waiting> waiting = new ArrayList<>();
    for (Member member : plan.members()) {
      Activity activity =
          progress
              .apply(member)
              .filter(job -> job.step() == step)
              .map(Message.JobProgress::activity)
              .orElse(Activity.of("not heard from"));
      if (!activity.equals(Activity.NONE)) {
        waiting.add(new Status.Waiting(member.name(), activity, millis));
      }
    }
    List<Status.Waiting> causes =
        waiting.stream().filter(each -> !each.activity().equals(Activity.EXCHANGING)).toList();
    return causes.isEmpty() ? waiting : causes;
  }

  private void issue(LongFunction<EpochMessage> orderOfStep, Consumer<Report> done) {
    step++;
    open = done;
    startedNanos = scope.nowNanos();
    streams.send(Tree.ROOT, orderOfStep.apply(step));
  }

  private void receive(EpochMessage message) {
    Consumer<Report> waiter = open;
    if (message instanceof EpochMessage.Saved saved) {
      onSaved.accept(saved);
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
