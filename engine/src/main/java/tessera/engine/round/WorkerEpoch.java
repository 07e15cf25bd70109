package tessera.engine.round;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.engine.checkpoint.PieceStore;
import tessera.engine.checkpoint.RestoreStep;
import tessera.engine.checkpoint.Saver;
import tessera.engine.exchange.Companies;
import tessera.engine.exchange.Exchange;
import tessera.engine.exchange.Questions;
import tessera.engine.kernel.TableShare;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Ports;
import tessera.engine.step.Activity;
import tessera.engine.step.HotKey;
import tessera.engine.step.InputTable;
import tessera.engine.step.Placement;
import tessera.engine.step.Share;
import tessera.engine.step.Snapshot;
import tessera.engine.step.Step;
import tessera.engine.task.Scope;
import tessera.engine.task.TaskQueue;
import tessera.engine.task.Ticks;
import tessera.engine.transport.Peers;
import tessera.engine.transport.Streams;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.EpochMessage.Report;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Plan;

/**
 * One worker in one epoch of one job. Messages arrive on the loop; what they order runs on one task
 * after another, so a snapshot falls exactly between two steps.
 */
public final class WorkerEpoch {
  private static final int TIMINGS_KEPT = 4;
  private static final int HOT_KEYS_REPORTED = 5;
  private static final int HOT_KEY_TICKS = 2 * Ticks.PER_SECOND;

  private final Ports ports;
  private final PieceStore store;
  private final Plan plan;
  private final Placement placement;
  private final long epoch;
  private final int self;
  private final Scope scope;
  private final TaskQueue orders;
  private final Streams streams;
  private final Subtree subtree;
  private final Poll poll;
  private final Questions questions;
  private final Exchange exchange;
  private final Saver saver;
  private final CompletableFuture<Optional<Holdings>> inherited;
  private final Deque<Message.Timing> timings = new ArrayDeque<>();
  private final Stalls stalls = new Stalls();
  private volatile @Nullable Holdings holdings;
  private volatile @Nullable Share share;
  private volatile Supplier<Activity> activity = () -> Activity.of("starting");
  private volatile long step;
  private List<HotKey> hotKeys = List.of();
  private long ticks;

  /**
   * Makes ready for the epoch's first envelope.
   *
   * @param inherited what the previous epoch held, once it has let go
   */
  public WorkerEpoch(
      Ports ports,
      Peers peers,
      PieceStore store,
      Plan plan,
      long epoch,
      int self,
      CompletableFuture<Optional<Holdings>> inherited,
      Consumer<Failure> onFailure) {
    this.ports = ports;
    this.store = store;
    this.plan = plan;
    this.epoch = epoch;
    this.self = self;
    this.inherited = inherited;
    placement = plan.placement();
    scope = new Scope(ports.scheduler(), onFailure);
    orders = new TaskQueue(scope, "step", 1);
    streams = new Streams(peers, plan, epoch, self, this::receive);
    subtree = new Subtree(streams, plan, self);
    poll = new Poll(streams, plan, self);
    questions = new Questions(scope, streams, plan, self, question -> share().answer(question));
    exchange = new Exchange(scope, streams, questions, plan, self);
    saver = new Saver(ports, store, streams, plan, self, onFailure);
  }

  public void received(Connection from, Message.Envelope envelope, Payload payload) {
    streams.received(from, envelope, payload);
  }

  public void lost(String address) {
    streams.lost(address);
  }

  public void tick() {
    stalls.tick(scope.nowNanos());
    streams.tick();
    if (++ticks % HOT_KEY_TICKS == 0) {
      Stream<HotKey> updated = Stream.ofNullable(share).flatMap(each -> each.hotKeys().stream());
      Stream<HotKey> linked = inputs().stream().flatMap(input -> input.hotKeys().stream());
      hotKeys = HotKey.hottest(Stream.concat(updated, linked), HOT_KEYS_REPORTED);
    }
  }

  /** Ends the epoch here. Returns what the next may inherit, once no task can touch it any more. */
  public CompletableFuture<Optional<Holdings>> close() {
    scope.abort();
    saver.close();
    return scope
        .ended()
        .thenCombine(inherited, (_, earlier) -> Optional.ofNullable(holdings).or(() -> earlier));
  }

  public Message.JobProgress progress() {
    Map<String, Long> bytes = new TreeMap<>();
    Share tables = share;
    if (tables != null) {
      bytes.putAll(tables.bytes());
    }
    inputs().forEach(input -> bytes.merge(input.name(), input.bytes(), Long::sum));
    return new Message.JobProgress(
        plan.job(),
        epoch,
        step,
        activity.get(),
        List.copyOf(timings),
        stalls.percent(),
        bytes,
        hotKeys,
        streams.unreachable().stream().map(plan::nameOf).toList(),
        saver.problem(),
        Optional.empty());
  }

  private void receive(int sender, EpochMessage message, Payload payload) {
    switch (message) {
      case EpochMessage.Begin begin -> {
        subtree.passDown(begin);
        orders.add(_ -> begin());
      }
      case EpochMessage.Order order -> {
        subtree.passDown(order);
        if (order.step() == 1) {
          // Not sooner: only now is every member sure to be in this epoch.
          exchange.warm();
          saver.warm();
        }
        orders.add(_ -> carryOut(order));
      }
      case EpochMessage.Save save -> {
        subtree.passDown(save);
        orders.add(_ -> save(save));
      }
      case EpochMessage.Burdens burdens -> {
        subtree.passDown(burdens);
        orders.add(_ -> ports.files().keep(Companies.of(plan, self, burdens)));
      }
      case Report report -> subtree.received(report);
      case EpochMessage.Vote(boolean sent) -> poll.count(sent);
      case EpochMessage.Verdict(boolean sent) -> poll.decided(sent);
      case EpochMessage.Batch batch -> exchange.received(sender, batch, payload);
      case EpochMessage.Credit credit -> exchange.received(sender, credit);
      case EpochMessage.Question question -> questions.received(question);
      case EpochMessage.Response response -> questions.received(response);
      case EpochMessage.Append append -> saver.received(sender, append, payload);
      case EpochMessage.Appended appended -> saver.received(appended);
      case EpochMessage.Saved saved -> saver.received(saved);
      case EpochMessage.Greeting _ -> {}
    }
  }

  private void begin() throws IOException {
    ports.files().keep(Companies.of(plan, self));
    holdings = Holdings.carriedInto(plan, scope.await(inherited), ports);
    report(new Report(0, new byte[0], 0, 0, 0), (own, _) -> own);
  }

  /** Renewals go first: their positions are in the chains as the last checkpoint left them. */
  private void save(EpochMessage.Save save) {
    List<Snapshot> snapshots = new ArrayList<>();
    for (EpochMessage.Renewal renewal : save.renewals().getOrDefault(self, List.of())) {
      snapshots.add(share().renew(renewal.table(), renewal.partition(), renewal.position()));
    }
    snapshots.addAll(share().snapshot());
    saver.save(
        save.checkpoint(),
        snapshots,
        Objects.requireNonNull(holdings).job().allServices().isEmpty());
  }

  private void carryOut(EpochMessage.Order order) throws IOException {
    long startNanos = scope.nowNanos();
    Activity preparing = Activity.of(phaseOf(order));
    activity = () -> preparing;
    step = order.step();
    Step work = stepFor(order);
    Supplier<Activity> working = () -> work.activity().orElse(preparing);
    activity = working;
    long[] sentNanos = new long[1];
    Exchange.Traffic traffic =
        exchange.run(
            order,
            work,
            sent -> {
              sentNanos[0] = scope.nowNanos();
              activity = () -> Activity.EXCHANGING;
              return order.work() != EpochMessage.Work.QUIET_ROUND
                  || scope.<Boolean>call(verdict -> poll.vote(sent, verdict));
            });
    long wholeNanos = scope.nowNanos();
    activity = working;
    byte[] result = work.finish(exchange.lanes());
    // Waiting for others' answers is not computing: it must not make this worker a straggler.
    long exchangeMicros = (wholeNanos - sentNanos[0] + traffic.readNanos()) / 1000;
    long computeMicros = (scope.nowNanos() - startNanos) / 1000 - exchangeMicros;
    scope.post(
        () ->
            remember(
                new Message.Timing(
                    order.step(), computeMicros, exchangeMicros, traffic.bytesReceived())));
    report(
        new Report(order.step(), result, traffic.bytesSent(), computeMicros, exchangeMicros),
        work::combine);
  }

  private String phaseOf(EpochMessage.Order order) {
    return switch (order.work()) {
      case LOAD -> "loading " + inputs().get(order.input()).name();
      case RESTORE -> "restoring";
      case ROUND, QUIET_ROUND -> "starting";
    };
  }

  private List<InputTable> inputs() {
    Holdings held = holdings;
    return held == null ? List.of() : held.inputs();
  }

  private Step stepFor(EpochMessage.Order order) throws IOException {
    Holdings held = Objects.requireNonNull(holdings);
    byte[] own = order.own().getOrDefault(self, new byte[0]);
    return switch (order.work()) {
      case LOAD -> held.inputs().get(order.input()).step(placement, self, order.common(), own);
      case RESTORE -> {
        if (!held.inputs().isEmpty()) {
          // Loading is over.
          ports.scheduler().releaseMemory();
        }
        share = new TableShare(held.job(), placement, self, held.inputs(), held.written(), ports);
        yield new RestoreStep(scope, ports.files(), store, plan, self, share(), own);
      }
      case ROUND, QUIET_ROUND -> share().round(order.common(), own);
    };
  }

  private void report(Report own, BinaryOperator<byte[]> combiner) {
    activity = () -> Activity.NONE;
    Report all = own;
    for (Report child : scope.<List<Report>>call(subtree::gather)) {
      all = Subtree.combine(all, child, combiner);
    }
    Report combined = all;
    Frames.checkSize("a round's aggregates and replies", combined.report().length);
    scope.post(() -> subtree.passUp(combined));
  }

  private void remember(Message.Timing timing) {
    timings.add(timing);
    if (timings.size() > TIMINGS_KEPT) {
      timings.remove();
    }
  }

  private Share share() {
    return Objects.requireNonNull(share, "no tables before the restore");
  }
}
