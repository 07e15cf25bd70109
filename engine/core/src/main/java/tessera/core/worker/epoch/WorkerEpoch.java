package tessera.core.worker.epoch;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Input;
import tessera.core.checkpoint.CheckpointParticipant;
import tessera.core.checkpoint.RestoreStep;
import tessera.core.input.LocalFile;
import tessera.core.input.MemoryCheck;
import tessera.core.job.Declarations;
import tessera.core.job.Outline;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.RoundRunner;
import tessera.core.kernel.kept.KeepStep;
import tessera.core.kernel.output.PartFactory;
import tessera.core.kernel.output.Receipts;
import tessera.core.listing.InputVolumes;
import tessera.core.published.RowCollector;
import tessera.core.published.ShardReader;
import tessera.core.published.WriteStep;
import tessera.core.rpc.Peers;
import tessera.core.rpc.RequestClient;
import tessera.core.rpc.Streams;
import tessera.core.saved.WorkerParts;
import tessera.core.shuffle.EpochContext;
import tessera.core.shuffle.RemoteReads;
import tessera.core.shuffle.Shuffle;
import tessera.core.shuffle.StepShuffle;
import tessera.core.spi.Environment;
import tessera.core.stage.Stage;
import tessera.core.step.Snapshot;
import tessera.core.step.Step;
import tessera.core.store.Manifest;
import tessera.core.store.WorkerStore;
import tessera.core.table.KeptTables;
import tessera.core.table.KeyRanges;
import tessera.core.table.partition.TablePartition;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.core.task.Ticks;
import tessera.protocol.Activity;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochMessage.Report;
import tessera.protocol.EpochPlan;
import tessera.protocol.Failure;
import tessera.protocol.HotKey;
import tessera.protocol.JobSpec;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.Placement;
import tessera.protocol.Wire;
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

  /**
   * A load needs room, so a batch job frees tables of more than this fraction of the heap first.
   */
  private static final int KEPT_HEAP_FRACTION = 4;

  private final Environment environment;
  private final WorkerStore store;
  private final RequestClient requests;
  private final long epoch;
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
    this.store = store;
    this.epoch = epoch;
    this.inherited = inherited;
    requests = peers.requests;
    Scope scope = new Scope(environment.scheduler(), failure -> onFailure.accept(causeOf(failure)));
    context =
        new EpochContext(scope, new Streams(peers, plan, epoch, self, this::receive), plan, self);
    commands = new TaskQueue(scope, "step", 1);
    barrierNode = new BarrierNode(context);
    vote = new QuietRoundVote(context);
    checkpoints = new CheckpointParticipant(context, store, environment.scheduler(), onFailure);
    tables = new WorkerTables();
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
        tables.receipts.count(),
        Optional.empty());
  }

  /** Ends the epoch here. Returns what the next may inherit, once no task can touch it any more. */
  public CompletableFuture<Optional<CachedInputs>> close() {
    context.scope().abort();
    checkpoints.close();
    CompletableFuture<?> ended = context.scope().ended();
    return ended.thenCombine(
        inherited, (_, kept) -> Optional.ofNullable(tables.cached).or(() -> kept));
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
    tables.takeOver(checkpoint);
    byte[] outline = Outline.of(Objects.requireNonNull(tables.cached).job()).report();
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

  /** One step, such as a round: send, wait for every message, and finish. */
  private byte[] run(EpochMessage.Command command, Step step, Activity general, Costs costs)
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
    // A round that was expected to be quiet first asks if it was.
    if (command.kind() == EpochMessage.StepKind.QUIET_ROUND && !vote.vote(bytesSent > 0)) {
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

  /**
   * One worker's tables in one epoch, and the steps that work on them. They come in three stages:
   * the epoch's beginning brings the {@link CachedInputs}, loading fills their inputs, and the
   * restore makes the {@link RoundRunner} that rounds change.
   *
   * <p>Only the task that runs commands changes this state. Any thread may read it.
   */
  private final class WorkerTables {

    private final Placement placement = context.plan().placement();

    private final Receipts receipts =
        new Receipts(
            environment.files(),
            Stage.hash(0, Wire.encode(JobSpec.class, context.plan().spec())),
            context.plan().loadEpoch());
    private volatile @Nullable CachedInputs cached;
    private volatile WorkerParts.@Nullable InEpoch parts;
    private volatile @Nullable Step loading;
    private volatile @Nullable RoundRunner runner;
    private Optional<RowCollector> published = Optional.empty();
    private final List<Runnable> uncopied = new ArrayList<>();
    private boolean inputsWereKept;
    private long startingCheckpoint;
    private ByteArrayOutputStream sentAhead = new ByteArrayOutputStream();

    /** Waits for the previous epoch to let go, and keeps what this one can use. */
    void takeOver(long checkpoint) throws IOException {
      Optional<CachedInputs> earlier = context.scope().await(inherited);
      cached = CachedInputs.carriedInto(context.plan(), epoch, earlier, environment);
      startingCheckpoint = checkpoint;
      kept().revertTo(checkpoint, partition -> placement.ownerOf(partition) == context.self());
      long heapBytes = placement.machines().get(context.self()).heapBytes();
      if (!inputs().isEmpty()
          && cached.job().allServices().isEmpty()
          && kept().bytes() > heapBytes / KEPT_HEAP_FRACTION) {
        kept().clear();
      }
      inputsWereKept = earlier.filter(kept -> kept.canBeKeptFor(context.plan())).isPresent();
      var nodes =
          new ShardReader.Nodes(
              environment.scheduler(),
              context.scope(),
              store,
              requests,
              context.plan().controller());
      parts = cached.parts().enter(context, reads, nodes);
      inputs().forEach(input -> input.connect(nodes));
    }

    Step stepFor(EpochMessage.Command command) throws IOException {
      byte[] own = ownBytes(command);
      return switch (command.kind()) {
        case SEND_AHEAD -> Step.reporting(Boolean.class, true, Boolean::logicalAnd);

        case LOAD -> {
          Step step =
              inputs().get(command.input()).step(placement, context.self(), command.common(), own);
          loading = step;
          yield step;
        }
        case RESTORE -> {
          // A large checkpoint takes several steps.
          RoundRunner filled = runner == null ? newRunner() : runner();
          yield new RestoreStep(
              context, store, targetOf(filled, Wire.decode(Boolean.class, command.common())), own);
        }
        case ROUND, QUIET_ROUND -> runner().round(command.common(), own);
        case SHARE -> runner().share(command.input(), command.common());
        case ATTACH -> attach(command.input(), Wire.decode(Boolean.class, command.common()));
        case SAVE_INPUT -> {
          Step step = parts().step(command.common(), own);
          loading = step;
          yield step;
        }
        case FETCH_INPUT -> new RestoreStep(context, store, parts(), own);
        case COMPARE_VOLUMES -> InputVolumes.step(environment.files(), command.common());
        case KEEP ->
            KeepStep.of(
                runner().keeper(), context, checkpoints, environment.disk(), command.common());
        case FIND_SCHEMA -> published.orElseThrow().schemaStep();
        case WRITE_TABLE ->
            new WriteStep(
                published.orElseThrow(), checkpoints, environment.output(), command.common());
      };
    }

    /** What a command tells this worker alone, after whatever was sent ahead of it. */
    private byte[] ownBytes(EpochMessage.Command command) {
      byte[] own = command.own().getOrDefault(context.self(), new byte[0]);
      if (command.kind() == EpochMessage.StepKind.SEND_AHEAD) {
        sentAhead.writeBytes(own);
      } else if (sentAhead.size() > 0) {
        sentAhead.writeBytes(own);
        own = sentAhead.toByteArray();
        sentAhead = new ByteArrayOutputStream();
      }
      return own;
    }

    /** How one of the inputs' local files has failed, if any has. */
    Optional<LocalFile.DiskException> diskFailure() {
      return Optional.ofNullable(cached).flatMap(held -> held.localFiles().failure());
    }

    /** What the worker is doing in a step that cannot say so itself. */
    Activity activityFor(EpochMessage.Command command) {
      return Activity.of(
          switch (command.kind()) {
            case LOAD -> "loading " + inputs().get(command.input()).name();
            case SEND_AHEAD -> "loading";
            case SAVE_INPUT -> "saving its input";
            case RESTORE, FETCH_INPUT -> "restoring";
            case ROUND, QUIET_ROUND, SHARE, ATTACH -> "starting";
            case COMPARE_VOLUMES -> "checking input";
            case KEEP -> "keeping";
            case FIND_SCHEMA, WRITE_TABLE -> "publishing";
          });
    }

    byte[] answer(EpochMessage.RemoteRead read) {
      byte[] request = read.request();
      if (read.ofSavedInput()) {
        return parts().answer(request);
      }
      RoundRunner restored = runner;
      if (restored != null && read.step() == 0) {
        return restored.answer(request);
      }
      Step step = loading;
      return step == null ? new byte[0] : step.answer(request);
    }

    void save(EpochMessage.Save save) {
      List<Snapshot> snapshots = new ArrayList<>();
      // Rewrites go first: their positions are in the chains as the last checkpoint left them.
      for (var rewrite : save.rewrites().getOrDefault(context.self(), List.of())) {
        snapshots.add(
            rewrite.table() >= Manifest.FIRST_INPUT_TABLE
                ? parts().rewrite(rewrite)
                : runner().rewrite(rewrite.table(), rewrite.partition(), rewrite.position()));
      }
      snapshots.addAll(parts().snapshots());
      snapshots.addAll(runner().snapshot());
      kept().mark(save.checkpoint());
      receipts.saved(save.checkpoint());
      // Tables that hold nothing from outside clients could be computed again.
      boolean replaceable = Objects.requireNonNull(cached).job().allServices().isEmpty();
      checkpoints.save(save, snapshots, replaceable, kept().readsInPlace());
    }

    /** The bytes that each table holds here, roughly, by name. */
    Map<String, Long> withBytesOfInputs(Map<String, Long> mutable) {
      Map<String, Long> bytes = new TreeMap<>(mutable);
      inputs().forEach(input -> bytes.merge(input.name(), input.bytes(), Long::sum));
      return bytes;
    }

    Map<String, Long> mutableBytes() {
      return Optional.ofNullable(runner).map(RoundRunner::bytes).orElse(Map.of());
    }

    /** The keys that this worker updates most, directly and through input tables. */
    Stream<HotKey> hotKeys() {
      return Stream.concat(
          Stream.ofNullable(runner).flatMap(changing -> changing.hotKeys().stream()),
          inputs().stream().flatMap(input -> input.hotKeys().stream()));
    }

    private RestoreStep.Target targetOf(RoundRunner runner, boolean lastStep) {
      return new RestoreStep.Target() {
        @Override
        public boolean lacks(int table, int partition) {
          return kept().lacks(table, partition) || runner.awaitsKeys(table);
        }

        @Override
        public Optional<TablePartition> opener(int table, int partition) {
          return Optional.of(kept().partition(table, partition));
        }

        @Override
        public void stepDone(List<Runnable> copying) {
          uncopied.addAll(copying);
          if (lastStep) {
            TaskQueue copier = new TaskQueue(context.scope(), "copy", 1);
            uncopied.forEach(piece -> copier.add(_ -> piece.run()));
            uncopied.clear();
            kept().mark(startingCheckpoint);
            receipts.restored(startingCheckpoint, epoch);
          }
        }

        @Override
        public void restore(int table, int partition, InputStream segment) throws IOException {
          runner.restore(table, partition, segment);
        }

        @Override
        public void checkKeys(int table, int partition) {
          runner.checkKeys(table, partition);
        }
      };
    }

    private RoundRunner newRunner() {
      loading = null;
      CachedInputs held = Objects.requireNonNull(cached);
      if (!held.inputs().isEmpty() && !inputsWereKept) {
        // Loading is over. A survivor has loaded little, and would only have to take the memory
        // again.
        environment.scheduler().releaseMemory();
      }
      requireMemory(held);
      Declarations job = held.job();
      published = job.published().map(_ -> new RowCollector(context, environment.disk()));
      var parts =
          new PartFactory(
              environment, held.written(), receipts, job.allOutputs(), placement.partitions());
      runner =
          new RoundRunner(job, placement, context.self(), held.inputs(), parts, published, kept());
      return runner();
    }

    private Step attach(int input, boolean fresh) throws IOException {
      loading = null;
      requireMemory(Objects.requireNonNull(cached));
      runner = runner().attach(input, fresh);
      return Step.reporting(Boolean.class, true, Boolean::logicalAnd);
    }

    private void requireMemory(CachedInputs held) {
      long bytes = 0;
      long undividedBytes = 0;
      for (Input<?> input : held.job().allInputs()) {
        long bytesPerKey = held.job().denseBytesPerKey(input);
        for (KeyRanges keys : held.inputs().get(input.index()).keys().stream().toList()) {
          for (int partition : placement.partitionsOf(context.self())) {
            bytes += bytesPerKey * keys.keysOf(partition).count() + keys.requiredBytes(partition);
            undividedBytes = Math.max(undividedBytes, keys.undividedBytes(partition));
          }
        }
      }
      MemoryCheck.requireWithHub(placement, context.self(), bytes, undividedBytes);
    }

    private List<KernelInput> inputs() {
      CachedInputs held = cached;
      return held == null ? List.of() : held.inputs();
    }

    private KeptTables kept() {
      return Objects.requireNonNull(cached).tables();
    }

    private WorkerParts.InEpoch parts() {
      return Objects.requireNonNull(parts, "no parts before the epoch has begun");
    }

    private RoundRunner runner() {
      return Objects.requireNonNull(runner, "no tables before the restore");
    }
  }
}
