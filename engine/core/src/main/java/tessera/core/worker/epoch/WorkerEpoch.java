package tessera.core.worker.epoch;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Violation;
import tessera.core.checkpoint.CheckpointParticipant;
import tessera.core.job.Outline;
import tessera.core.rpc.Peers;
import tessera.core.rpc.Streams;
import tessera.core.shuffle.EpochContext;
import tessera.core.shuffle.RemoteReads;
import tessera.core.shuffle.Shuffle;
import tessera.core.shuffle.StepShuffle;
import tessera.core.spi.Environment;
import tessera.core.step.Step;
import tessera.core.store.WorkerStore;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.core.task.Ticks;
import tessera.protocol.Activity;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochMessage.Report;
import tessera.protocol.EpochPlan;
import tessera.protocol.Failure;
import tessera.protocol.HotKey;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.spi.Network.Connection;
import tessera.protocol.spi.Scheduler;

/**
 * One worker in one epoch of one job. Messages arrive on the event loop. Commands run one at a time
 * on a task, so a snapshot falls exactly between two steps.
 */
public final class WorkerEpoch {
  private static final Logger STEPS = LoggerFactory.getLogger("steps");
  private static final int TIMINGS_KEPT = 4;
  private static final int HOT_KEYS_REPORTED = 5;
  private static final int HOT_KEY_TICKS = 2 * Ticks.PER_SECOND;

  private final Environment environment;
  private final long epoch;
  private final long earlierTemporaryBytes;
  private final CompletableFuture<Optional<CachedInputs>> inherited;
  private final EpochContext context;
  private final TaskQueue commands;
  private final BarrierNode barrierNode;
  private final QuietRoundVote vote;
  private final WorkerTables tables;
  private final RemoteReads reads;
  private final Shuffle shuffle;
  private final CheckpointParticipant checkpoints;
  private final HealthSampler health;
  private final MoveParticipant moves;
  private long lastStepNanos;

  /** How many steps have followed another without a command. */
  private long uncommanded;

  /** For how long rounds have kept this worker busy since it was last measured. */
  private long busyMicros;

  // What heartbeats report. The step's task writes the first three, and the event loop the rest.
  private final Queue<Message.Timing> timings = new ConcurrentLinkedQueue<>();
  private volatile Supplier<Activity> activity = () -> Activity.of("starting");
  private volatile long stepNumber;
  private List<HotKey> hotKeys = List.of();
  private long ticks;
  private long sampledStep;

  /**
   * Makes ready for the epoch's first envelope.
   *
   * @param inherited the previous epoch's inputs, available once its tasks have ended
   */
  public WorkerEpoch(
      Environment environment,
      Peers peers,
      WorkerStore store,
      EpochPlan plan,
      long epoch,
      int self,
      CompletableFuture<Optional<CachedInputs>> inherited,
      Consumer<Failure> onFailure) {
    this.environment = environment;
    this.epoch = epoch;
    this.inherited = inherited;
    earlierTemporaryBytes = environment.disk().writtenBytes();
    Scope scope = new Scope(environment.scheduler(), failure -> onFailure.accept(causeOf(failure)));
    context =
        new EpochContext(scope, new Streams(peers, plan, epoch, self, this::receive), plan, self);
    commands = new TaskQueue(scope, "step", 1);
    barrierNode = new BarrierNode(context);
    vote = new QuietRoundVote(context);
    checkpoints = new CheckpointParticipant(context, store, environment.scheduler(), onFailure);
    tables = new WorkerTables(environment, context, store, peers.requests, checkpoints, epoch);
    reads = new RemoteReads(context, tables::answer);
    shuffle = new Shuffle(context, reads);
    moves = new MoveParticipant(context, tables::inputs);

    health = new HealthSampler(context, environment.scheduler(), plan.loadEpoch() == epoch);
  }

  public void received(Connection from, Message.Envelope envelope, Payload payload) {
    context.streams().received(from, envelope, payload);
  }

  public void lost(String address) {
    context.streams().lost(address);
  }

  public void tick() {
    // Only from the first step on is every peer sure to be in this epoch.
    boolean working =
        stepNumber > sampledStep || (stepNumber > 0 && !activity.get().equals(Activity.NONE));
    if (health.tick(working)) {
      sampledStep = stepNumber;
    }
    if (++ticks % HOT_KEY_TICKS == 0) {
      hotKeys = HotKey.hottest(tables.hotKeys(), HOT_KEYS_REPORTED);
    }
    context.streams().tick();
  }

  public Message.JobProgress progress() {
    Map<String, Long> mutable = tables.mutableBytes();
    return new Message.JobProgress(
        context.plan().job(),
        epoch,
        stepNumber,
        activity.get(),
        List.copyOf(timings),
        health.latest(),
        tables.withBytesOfInputs(mutable),
        mutable.values().stream().mapToLong(Long::longValue).sum(),
        hotKeys,
        context.streams().unreachable(),
        checkpoints.problem(),
        tables.commitMarkers.count(),
        environment.disk().writtenBytes() - earlierTemporaryBytes,
        Optional.empty());
  }

  /** Ends the epoch here. Returns what the next may inherit, once no task can touch it any more. */
  public CompletableFuture<Optional<CachedInputs>> close() {
    context.scope().abort();
    checkpoints.close();
    CompletableFuture<?> ended = context.scope().ended();
    return ended.thenCombine(inherited, (_, kept) -> tables.cached().or(() -> kept));
  }

  private void receive(int sender, EpochMessage message, Payload payload) {
    switch (message) {
      case EpochMessage.Begin(_, long checkpoint) -> {
        barrierNode.passDown(message);
        commands.add(_ -> begin(checkpoint));
      }
      case EpochMessage.Command command -> {
        barrierNode.passDown(command);
        if (command.step() == 1) {
          // Not sooner: only now is every member sure to be in this epoch.
          shuffle.warm();
          checkpoints.warm();
        }
        commands.add(_ -> runStep(command));
      }
      case EpochMessage.RestoreEarly early -> {
        barrierNode.passDown(early);
        commands.add(_ -> tables.restoreEarly(early));
      }
      case EpochMessage.Save save -> {
        barrierNode.passDown(save);
        commands.add(_ -> tables.save(save));
      }
      case EpochMessage.OtherHolders others -> {
        barrierNode.passDown(others);
        checkpoints.received(others);
      }
      case EpochMessage.Measure _ -> {
        barrierNode.passDown(message);
        commands.add(_ -> reportBusyTime());
      }
      case EpochMessage.Prepare prepare -> {
        barrierNode.passDown(prepare);
        moves.prepare(prepare);
      }
      case EpochMessage.Measured measured -> moves.measured(measured);
      case EpochMessage.Prepared prepared -> moves.prepared(prepared);
      case EpochMessage.HandoverRequest request -> moves.received(sender, request);
      case EpochMessage.HandoverReply reply -> moves.received(reply);
      case EpochMessage.Probe probe -> health.received(sender, probe);
      case EpochMessage.Batch batch -> shuffle.received(sender, batch, payload);
      case EpochMessage.Credit credit -> shuffle.received(sender, credit);
      case EpochMessage.RemoteRead read -> reads.received(read);
      case EpochMessage.RemoteReadReply response -> reads.received(response);
      case EpochMessage.Vote(boolean sent) -> vote.count(sent);
      case EpochMessage.Verdict(boolean sent) -> vote.decided(sent);
      case Report report -> barrierNode.received(report);
      case EpochMessage.Append append -> checkpoints.received(sender, append, payload);
      case EpochMessage.Appended appended -> checkpoints.received(appended);
      case EpochMessage.FilesDurable durable -> checkpoints.received(durable);
      case EpochMessage.Greeting _ -> {}
    }
  }

  private void begin(long checkpoint) throws IOException {
    environment.files().preferHosts(StorageNeighbours.of(context.plan(), context.self()));
    tables.takeOver(context.scope().await(inherited), checkpoint, reads);
    byte[] outline = Outline.of(tables.cached().orElseThrow().job()).report();
    report(new Report(0, outline, 0, 0, context.self(), 0, 0), Outline::combine);
  }

  /** Runs the step that a command names, and any that follow from it, and reports. */
  private void runStep(EpochMessage.Command command) throws IOException {
    checkpoints.yieldToCheckpoint(lastStepNanos);
    Scheduler clock = environment.scheduler();
    long startNanos = clock.nowNanos();
    Activity general = tables.activityFor(command);
    // The activity goes first: beside the new number, the last step's would say "done".
    activity = () -> general;
    stepNumber = command.step();
    Step step = tables.stepFor(command);
    reads.begin(command.step(), command.kind().isLoad());

    Costs costs = new Costs();
    byte[] result = run(command, step, general, costs);
    int steps = 1;
    for (; step.next().isPresent(); steps++) {
      step = step.next().get();
      uncommanded++;
      reads.beginUncommanded();
      result = run(command, step, general, costs);
    }
    long micros = (clock.nowNanos() - startNanos) / 1000;
    lastStepNanos = 1000 * micros / steps;
    long computeMicros = micros - costs.exchangeMicros;
    if (command.kind().isRound()) {
      busyMicros += Math.max(0, computeMicros + costs.extraWorkMicros);
    }
    timings.add(
        new Message.Timing(
            stepNumber,
            computeMicros,
            costs.exchangeMicros,
            costs.bytesReceived + costs.readBytes));
    if (timings.size() > TIMINGS_KEPT) {
      timings.remove();
    }
    // A series is reported by its means.
    Report own =
        new Report(
            stepNumber,
            result,
            costs.bytesSent / steps,
            costs.readBytes / steps,
            context.self(),
            computeMicros / steps,
            costs.exchangeMicros / steps);
    report(own, step::combine);
  }

  /** What the steps of one command have taken. */
  private static final class Costs {
    long bytesSent;
    long bytesReceived;
    long readBytes;
    long exchangeMicros;
    long extraWorkMicros;
  }

  private byte[] run(EpochMessage.Command command, Step step, Activity general, Costs costs)
      throws IOException {
    long startNanos = environment.scheduler().nowNanos();
    try {
      return runToEnd(command, step, general, costs);
    } catch (IOException | RuntimeException e) {
      STEPS.debug(
          "{}.{} {}: cut short after {} ms",
          epoch,
          command.step(),
          step.getClass().getName(),
          (environment.scheduler().nowNanos() - startNanos) / 1_000_000);
      throw e;
    }
  }

  /** One step, such as a round: send, wait for every message, and finish. */
  private byte[] runToEnd(EpochMessage.Command command, Step step, Activity general, Costs costs)
      throws IOException {
    Scheduler clock = environment.scheduler();
    long startNanos = clock.nowNanos();
    StepShuffle stepShuffle = shuffle.begin(command, uncommanded, step);
    activity = () -> stepShuffle.activity(general);

    step.run(stepShuffle.threads);
    // Taken now, before the step sends on what it held as a relay.
    long bytesSent = stepShuffle.threads.bytesSent();
    long sentNanos = clock.nowNanos();

    activity = stepShuffle::receivingActivity;
    costs.bytesSent += bytesSent;
    if (!step.sendsMessages() && bytesSent > 0) {
      throw new Violation(step.getClass().getSimpleName() + " has sent a message");
    }
    // A round that was expected to be quiet first asks if it was.
    if (!step.sendsMessages()
        || (command.kind() == EpochMessage.StepKind.QUIET_ROUND && !vote.vote(bytesSent > 0))) {
      stepShuffle.closeUnused();
    } else {
      costs.bytesReceived += stepShuffle.complete();
    }
    costs.readBytes += reads.takeBytesReceived();
    // Waiting for others' answers is not computing: it must not make this worker a straggler.
    costs.exchangeMicros +=
        (clock.nowNanos() - sentNanos + stepShuffle.threads.waitedNanos()) / 1000;

    activity = () -> stepShuffle.activity(general);
    long receivedNanos = clock.nowNanos();
    byte[] result = step.finish(stepShuffle.threads);
    if (STEPS.isDebugEnabled()) {
      STEPS.debug(
          "{}.{} {}: ran for {} ms, waited {} for messages, finished in {}",
          epoch,
          command.step(),
          step.getClass().getName(),
          (sentNanos - startNanos) / 1_000_000,
          (receivedNanos - sentNanos) / 1_000_000,
          (clock.nowNanos() - receivedNanos) / 1_000_000);
    }
    // A kernel may have caught the exception, and gone on without part of its input.
    if (tables.diskFailure().isPresent()) {
      throw tables.diskFailure().get();
    }
    costs.extraWorkMicros += stepShuffle.extraWorkNanos() / 1000;
    return result;
  }

  private void reportBusyTime() {
    context
        .scope()
        .post(
            moves::measured,
            new EpochMessage.Measured(
                Map.of(context.self(), busyMicros), tables.runner().takeKernelMicros()));
    busyMicros = 0;
  }

  private void report(Report own, Function<List<byte[]>, byte[]> combiner) {
    activity = () -> Activity.NONE;
    barrierNode.passUp(own, combiner);
  }

  /** Whatever a kernel threw after a local file failed, it is the file that is at fault. */
  private Failure causeOf(Failure failure) {
    return failure.isViolation() ? failure : tables.diskFailure().map(Failure::of).orElse(failure);
  }
}
