package tessera.core.worker.epoch;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Input;
import tessera.core.checkpoint.CheckpointParticipant;
import tessera.core.checkpoint.EarlyRestore;
import tessera.core.checkpoint.RestoreStep;
import tessera.core.input.LocalFile;
import tessera.core.input.MemoryCheck;
import tessera.core.job.Declarations;
import tessera.core.kernel.BuiltInput;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.RoundRunner;
import tessera.core.kernel.kept.KeepStep;
import tessera.core.kernel.output.CommitMarkers;
import tessera.core.kernel.output.PartFactory;
import tessera.core.listing.InputVolumes;
import tessera.core.published.RowCollector;
import tessera.core.published.ShardReader;
import tessera.core.published.WriteStep;
import tessera.core.rpc.RequestClient;
import tessera.core.saved.WorkerParts;
import tessera.core.shuffle.EpochContext;
import tessera.core.shuffle.RemoteReads;
import tessera.core.spi.Environment;
import tessera.core.stage.Stage;
import tessera.core.step.Snapshot;
import tessera.core.step.Step;
import tessera.core.store.Manifest;
import tessera.core.store.WorkerStore;
import tessera.core.table.KeptTables;
import tessera.core.table.KeyRanges;
import tessera.core.table.partition.TablePartition;
import tessera.core.task.TaskQueue;
import tessera.protocol.Activity;
import tessera.protocol.EpochMessage;
import tessera.protocol.HotKey;
import tessera.protocol.JobSpec;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * One worker's tables in one epoch, and the steps that work on them. They come in three stages: the
 * epoch's beginning brings the {@link CachedInputs}, loading fills their inputs, and the restore
 * makes the {@link RoundRunner} that rounds change.
 *
 * <p>Only the task that runs commands changes this state. Any thread may read it.
 */
final class WorkerTables {
  /**
   * A load needs room, so a batch job frees tables of more than this fraction of the heap first.
   */
  private static final int KEPT_HEAP_FRACTION = 4;

  private final Environment environment;
  private final EpochContext context;
  private final WorkerStore store;
  private final RequestClient requests;
  private final CheckpointParticipant checkpoints;
  private final long epoch;
  private final Placement placement;
  final CommitMarkers commitMarkers;
  private volatile @Nullable CachedInputs cached;
  private volatile WorkerParts.@Nullable InEpoch parts;
  private volatile @Nullable Step loading;
  private volatile @Nullable RoundRunner runner;
  private Optional<RowCollector> published = Optional.empty();
  private final List<Runnable> uncopied = new ArrayList<>();
  private boolean inputsWereKept;
  private long startingCheckpoint;
  private ByteArrayOutputStream sentAhead = new ByteArrayOutputStream();
  private Optional<EarlyRestore> early = Optional.empty();

  WorkerTables(
      Environment environment,
      EpochContext context,
      WorkerStore store,
      RequestClient requests,
      CheckpointParticipant checkpoints,
      long epoch) {
    this.environment = environment;
    this.context = context;
    this.store = store;
    this.requests = requests;
    this.checkpoints = checkpoints;
    this.epoch = epoch;
    placement = context.plan().placement();
    commitMarkers =
        new CommitMarkers(
            environment.files(),
            Stage.hash(0, Wire.encode(JobSpec.class, context.plan().spec())),
            context.plan().loadEpoch());
  }

  /** Keeps what this epoch can use of what the previous one has let go. */
  void takeOver(Optional<CachedInputs> earlier, long checkpoint, RemoteReads reads)
      throws IOException {
    cached = CachedInputs.carriedInto(context.plan(), epoch, earlier, environment);
    startingCheckpoint = checkpoint;
    kept().revertTo(checkpoint, partition -> placement.ownerOf(partition) == context.self());
    if (!inputs().isEmpty()
        && cached.job().allServices().isEmpty()
        && kept().bytes() > roomBesideLoad()) {
      kept().clear();
    }
    inputsWereKept = earlier.filter(kept -> kept.canBeKeptFor(context.plan())).isPresent();
    var nodes =
        new ShardReader.Nodes(
            environment.scheduler(), context.scope(), store, requests, context.plan().controller());
    parts = cached.parts().enter(context, reads, nodes);
    inputs().forEach(input -> input.connect(nodes));
  }

  /** The keys of a built input may have changed since the checkpoint. */
  void restoreEarly(EpochMessage.RestoreEarly order) {
    byte[] command = order.own().get(context.self());
    if (command != null && inputs().stream().noneMatch(BuiltInput.class::isInstance)) {
      early = Optional.of(EarlyRestore.start(context, store, kept(), command, roomBesideLoad()));
    }
  }

  private long roomBesideLoad() {
    return placement.machines().get(context.self()).heapBytes() / KEPT_HEAP_FRACTION;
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
        Map<Manifest.Segment, byte[]> fetched = early.map(EarlyRestore::stop).orElse(Map.of());
        early = Optional.empty();
        // A large checkpoint takes several steps.
        RoundRunner filled = runner == null ? newRunner() : runner();
        yield new RestoreStep(
                context, store, targetOf(filled, Wire.decode(Boolean.class, command.common())), own)
            .knowing(fetched);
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
    commitMarkers.saved(save.checkpoint());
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
          commitMarkers.restored(startingCheckpoint, epoch);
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
    long tableBytes = requireMemory(held);
    if (!held.inputs().isEmpty() && !inputsWereKept) {
      // Loading is over. A survivor has loaded little, and would only have to take the memory
      // again.
      environment.scheduler().releaseMemory(tableBytes);
    }
    Declarations job = held.job();
    published = job.published().map(_ -> new RowCollector(context, environment.disk()));
    var parts =
        new PartFactory(
            environment, held.written(), commitMarkers, job.allOutputs(), placement.partitions());
    runner =
        new RoundRunner(job, placement, context.self(), held.inputs(), parts, published, kept());
    return runner();
  }

  private Step attach(int input, boolean fresh) throws IOException {
    loading = null;
    var _ = requireMemory(Objects.requireNonNull(cached));
    runner = runner().attach(input, fresh);
    return Step.reporting(Boolean.class, true, Boolean::logicalAnd);
  }

  /** Returns what the tables on the inputs' keys will take. */
  private long requireMemory(CachedInputs held) {
    long tableBytes = 0;
    long inputBytes = 0;
    long undividedBytes = 0;
    for (Input<?> input : held.job().allInputs()) {
      long bytesPerKey = held.job().denseBytesPerKey(input);
      for (KeyRanges keys : held.inputs().get(input.index()).keys().stream().toList()) {
        for (int partition : placement.partitionsOf(context.self())) {
          tableBytes += bytesPerKey * keys.keysOf(partition).count();
          inputBytes += keys.requiredBytes(partition);
          undividedBytes = Math.max(undividedBytes, keys.undividedBytes(partition));
        }
      }
    }
    MemoryCheck.requireWithHub(placement, context.self(), tableBytes + inputBytes, undividedBytes);
    return tableBytes;
  }

  Optional<CachedInputs> cached() {
    return Optional.ofNullable(cached);
  }

  List<KernelInput> inputs() {
    CachedInputs held = cached;
    return held == null ? List.of() : held.inputs();
  }

  private KeptTables kept() {
    return Objects.requireNonNull(cached).tables();
  }

  private WorkerParts.InEpoch parts() {
    return Objects.requireNonNull(parts, "no parts before the epoch has begun");
  }

  RoundRunner runner() {
    return Objects.requireNonNull(runner, "no tables before the restore");
  }
}
