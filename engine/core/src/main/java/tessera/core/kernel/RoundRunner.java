package tessera.core.kernel;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.api.Derived;
import tessera.api.Input;
import tessera.api.Keys;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Shared;
import tessera.api.Table;
import tessera.core.job.Declarations;
import tessera.core.job.RoundCommand;
import tessera.core.kernel.kept.Keeper;
import tessera.core.kernel.loan.LendableInput;
import tessera.core.kernel.loan.Lender;
import tessera.core.kernel.loan.LentData;
import tessera.core.kernel.loan.LoanRequest;
import tessera.core.kernel.output.PartFactory;
import tessera.core.kernel.view.IllegalCall;
import tessera.core.published.RowCollector;
import tessera.core.stage.Stage;
import tessera.core.step.Snapshot;
import tessera.core.step.Step;
import tessera.core.table.KeptTables;
import tessera.core.table.KeyRanges;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTable;
import tessera.core.table.OwnedTables;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.access.ThreadContext;
import tessera.core.table.partition.Segment;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;
import tessera.protocol.Shortage;

/** A worker's share of a job's tables, and the rounds that change them, for one epoch. */
public final class RoundRunner {
  final Declarations job;
  final Placement placement;
  final long stateRoomBytes;

  /** Those that this worker owns, ascending. */
  final int[] partitions;

  final OwnedTables tables;
  private final TableSizes sizes;

  /** By index. */
  final List<KernelInput.Views> inputs;

  /** By the index of the thread. */
  final List<ThreadContext> threadContexts;

  final List<PreparedExchange> exchanges;
  final Broadcasts broadcasts;
  final Replicas replicas;
  final PartFactory parts;
  final Optional<RowCollector> published;
  final IllegalCall illegalCall = new IllegalCall();
  final Map<Integer, Long> kernelMicros = new ConcurrentHashMap<>();

  private final Map<Integer, Object> shared = new ConcurrentHashMap<>();
  private final Map<Integer, Long> sharedHashes = new ConcurrentHashMap<>();
  private final Map<DerivedAt, Object> derived = new ConcurrentHashMap<>();
  final List<KernelInput> loaded;
  final int worker;
  private final KeptTables kept;
  private final BuiltTables built;
  private final AtomicLong rounds = new AtomicLong();

  /** That of the latest pass whose partitions could be lent. */
  private volatile @Nullable Lender lender;

  private record DerivedAt(int index, int partition) {}

  /** The inputs are loaded, and in the order declared. */
  public RoundRunner(
      Declarations job,
      Placement placement,
      int worker,
      List<KernelInput> loaded,
      PartFactory parts,
      Optional<RowCollector> published,
      KeptTables kept) {
    this(
        job,
        placement,
        worker,
        loaded,
        parts,
        published,
        kept,
        new BuiltTables(job.allTables(), loaded));
  }

  private RoundRunner(
      Declarations job,
      Placement placement,
      int worker,
      List<KernelInput> loaded,
      PartFactory parts,
      Optional<RowCollector> published,
      KeptTables kept,
      BuiltTables built) {
    this.worker = worker;
    this.kept = kept;
    this.built = built;
    this.job = job;
    this.loaded = loaded;
    this.placement = placement;
    stateRoomBytes = placement.stateRoomBytes(worker);
    this.parts = parts;
    this.published = published;
    partitions = placement.partitionsOf(worker);
    tables = new OwnedTables(job.allTables(), placement, worker, this::keysOf, kept);
    sizes =
        new TableSizes(
            tables.all().stream().<IntToLongFunction>map(table -> table::bytes).toList(),
            partitions);
    inputs = loaded.stream().map(input -> input.attach(tables, placement, worker)).toList();
    threadContexts =
        IntStream.range(0, placement.machines().get(worker).threads())
            .mapToObj(thread -> new ThreadContext(tables, placement, worker, thread))
            .toList();
    broadcasts = new Broadcasts(loaded);
    replicas = new Replicas(tables, placement, worker);
    exchanges = inputs.stream().flatMap(input -> input.exchange().stream()).toList();
  }

  /**
   * The runner that takes this one's place once a {@link BuiltInput} has other keys. It has the
   * same partitions of all other tables.
   *
   * @param fresh whether the input was built anew, and not brought back after the restore
   */
  public RoundRunner attach(int input, boolean fresh) throws IOException {
    derived.clear();
    var next = new RoundRunner(job, placement, worker, loaded, parts, published, kept, built);
    next.shared.putAll(shared);
    next.sharedHashes.putAll(sharedHashes);
    next.kernelMicros.putAll(kernelMicros);
    job.keeping().ifPresent(_ -> next.keeper().takeOver(keeper()));
    built.attached(input, fresh, next.tables, partitions);
    return next;
  }

  /**
   * A kernel may have caught the failure of a local file or the refusal of a value, and gone on
   * without it. What it wrote must then not count, here or in a later epoch.
   */
  void checkNothingWasCaught() {
    kept.diskFailure()
        .ifPresent(
            thrown -> {
              throw thrown;
            });
    for (OwnedTable<?> table : tables.all()) {
      if (table instanceof NumberTable numbers) {
        numbers.merger().checkNoneRefused();
      }
    }
  }

  /** Whether a table's segments are only held, until its input is attached. */
  public boolean awaitsKeys(int table) {
    return built.isWaiting(table);
  }

  private KeyRanges keysOf(Input<?> input) {
    String refusal = "no table can be keyed by \"" + input.name() + "\"";
    return loaded
        .get(input.index())
        .keys()
        .orElseThrow(() -> new IllegalArgumentException(refusal));
  }

  /**
   * Applies the next segment of a chain, whose checksum was good. Called on tasks before the first
   * round, on several at once but in order for each partition.
   */
  public void restore(int table, int partition, InputStream segment) throws IOException {
    if (awaitsKeys(table)) {
      built.hold(table, partition, segment);
    } else {
      tables.all().get(table).partition(partition).restore(segment);
    }
  }

  /** Fails the job if a restored partition holds a key that belongs in another. */
  public void checkKeys(int table, int partition) {
    tables.all().get(table).checkKeys(partition);
  }

  /**
   * This worker's part in a round, whose {@link Step#finish} makes the pending version the frozen
   * one. Called on a task, after the previous step has finished on every worker.
   */
  public Step round(byte[] common, byte[] own) {

    countRound();
    return new RoundStep(this, common, own);
  }

  /** Empty unless it is a pass that may write files, and there is something to lend. */
  Optional<Lender> beginLending(RoundCommand command) {
    if (command.numbered()
        || placement.workers() == 1
        || job.declaredOutput().isEmpty()
        || job.heldLines().findAny().isPresent()) {
      return Optional.empty();
    }
    Map<Integer, LendableInput> lendable = new TreeMap<>();
    for (int index = 0; index < inputs.size(); index++) {
      int input = index;
      inputs.get(input).lendable().ifPresent(each -> lendable.put(input, each));
    }
    lender =
        lendable.isEmpty()
            ? null
            : new Lender(
                command.partSuffix(),
                partitions,
                new LentData(tables, lendable),
                threadContexts.size());
    return Optional.ofNullable(lender);
  }

  /** Once after a round's commits. */
  Optional<Shortage> shortage() {
    return kept.shortage(worker);
  }

  void countRound() {
    rounds.incrementAndGet();
  }

  /**
   * This worker's part in setting a shared value ahead of its round. Called as {@link #round} is.
   */
  public Step share(int index, byte[] encoded) {
    try {
      setShared(index, encoded);
    } catch (UncheckedIOException e) {
      // It is a bug in the job's codec, and no fault to recover from.
      throw new IllegalStateException(e);
    }
    return Step.reporting(Boolean.class, true, Boolean::logicalAnd);
  }

  /**
   * Answers another worker's request from the frozen version. Called on several tasks at once:
   * perhaps before this worker has begun the asker's round, never after it has finished it.
   */
  public byte[] answer(byte[] request) {
    ByteBuffer in = ByteBuffer.wrap(request).order(ByteOrder.LITTLE_ENDIAN);
    int input = request.length < Integer.BYTES ? -1 : ~in.getInt(0);
    if (~input == Replicas.REQUEST) {
      return replicas.answer(in.position(Integer.BYTES));
    } else if (~input == LoanRequest.MARK) {
      Lender lending = lender;
      return lending == null
          ? new byte[0]
          : lending.answer(LoanRequest.decode(in.position(Integer.BYTES)));
    } else if (input >= 0 && input < inputs.size()) {
      return loaded.get(input).answer(in.position(Integer.BYTES));
    }
    return tables.all().get(ShuffleMessages.readBelow(in, tables.all().size())).answer(in);
  }

  /**
   * Pins the frozen version of every partition. Called on a task between rounds, and holds up the
   * next one; other workers may already be sending remote reads.
   */
  public List<Snapshot> snapshot() {
    List<Snapshot> snapshots = new ArrayList<>();
    for (OwnedTable<?> table : tables.all()) {
      for (int partition : partitions) {
        snapshots.addAll(
            awaitsKeys(table.index())
                ? built.snapshots(table.index(), partition)
                : table.partition(partition).snapshots(table.index(), partition));
      }
    }
    return snapshots;
  }

  /**
   * Pins a replacement for one segment of a lasting chain, counted from the oldest. Called just
   * before {@link #snapshot}, and saved with it or not at all. For any other chain the result is
   * empty, and the snapshot that follows replaces all its segments.
   */
  public Snapshot rewrite(int table, int partition, int position) {
    return awaitsKeys(table)
        ? Segment.NONE.asSnapshot(table, partition)
        : tables.all().get(table).partition(partition).renew(table, partition, position);
  }

  /** Only if the job leaves something of an input table in the cluster. */
  public Keeper keeper() {
    return inputs.get(job.keeping().orElseThrow().input().index()).keeper().orElseThrow();
  }

  /** Between rounds: how long kernels have run on each partition since the last call. */
  public Map<Integer, Long> takeKernelMicros() {
    Map<Integer, Long> taken = new TreeMap<>(kernelMicros);
    kernelMicros.clear();
    return taken;
  }

  /** The bytes that each table holds here, roughly, by name. Runs on the event loop. */
  public Map<String, Long> bytes() {
    Map<String, Long> bytes = new LinkedHashMap<>();
    sizes.refresh();
    for (OwnedTable<?> table : tables.all()) {
      long inThreads =
          threadContexts.stream().mapToLong(thread -> thread.bytes(table.index())).sum();
      bytes.put(table.name(), inThreads + sizes.bytesOf(table.index()));
    }
    for (Input<?> input : job.allInputs()) {
      Optional<PreparedExchange> exchange = inputs.get(input.index()).exchange();
      exchange.ifPresent(present -> bytes.put(input.name(), present.bytes()));
    }
    return bytes;
  }

  /** The keys that this worker's kernels have lately updated most. Callable from any thread. */
  public List<HotKey> hotKeys() {
    List<HotKey> named = new ArrayList<>();
    for (OwnedTable<?> table : tables.all()) {
      for (HotKey hot : table.sample().hotKeys(table.name(), rounds.get())) {
        named.add(new HotKey(hot.table(), nameOf(table.declaration(), hot.key()), hot.updates()));
      }
    }
    return named;
  }

  private String nameOf(Table table, String key) {
    return switch (table.keys()) {
      case Keys.Dense(Input<?> input) -> loaded.get(input.index()).nameOf(key);
      case Keys.Colocated(Input<?> input) -> loaded.get(input.index()).nameOf(key);
      case Partitioner _ -> key;
    };
  }

  void setShared(int index, byte[] encoded) {
    shared.put(index, job.allShared().get(index).codec().decode(encoded));
    sharedHashes.put(index, Stage.hash(index, encoded));
  }

  /**
   * What a round that begins at a checkpoint may find changed after a recovery: the versions of
   * followed tables, and the values that the program has set.
   */
  long hashOfUnsaved(RoundCommand command) {
    Map<Integer, Long> values = new TreeMap<>(sharedHashes);
    command.shared().forEach((index, encoded) -> values.put(index, Stage.hash(index, encoded)));
    return LongStream.concat(
            loaded.stream().filter(KernelInput::followsLatest).mapToLong(KernelInput::version),
            values.values().stream().mapToLong(Long::longValue))
        .reduce(0, Stage::hash);
  }

  @SuppressWarnings("unchecked") // It was decoded by this handle's codec.
  <T> T get(Shared<T> handle) {
    T value = (T) shared.get(handle.index());
    if (value == null) {
      throw new IllegalStateException("the program has not set \"" + handle.name() + "\" yet");
    }
    return value;
  }

  /** Building may wait for other workers, so it runs outside the map's locks. */
  @SuppressWarnings("unchecked") // It was built by this handle.
  <T> T get(Derived<T> handle, Partition partition) {
    DerivedAt key = new DerivedAt(handle.index(), partition.index());
    T value = (T) derived.get(key);
    if (value == null) {
      value =
          Objects.requireNonNull(
              handle.build().apply(partition),
              () -> "building \"" + handle.name() + "\" returned null");
      derived.put(key, value);
    }
    return value;
  }
}
