package tessera.graph.load;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThreads;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;
import tessera.graph.build.GroupBuilder;
import tessera.graph.build.KeyExchange;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.MemoryBudget;
import tessera.graph.layout.Vertices;
import tessera.graph.load.Loader.Command;
import tessera.graph.load.Loader.Inventory;
import tessera.graph.ranges.RowSummary;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.RowCursor;
import tessera.graph.rows.RowLimits;
import tessera.graph.rows.RowStore;
import tessera.graph.rows.StoredRows;
import tessera.graph.view.GraphViews;
import tessera.graph.view.NumericIds;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A job's graph in one process. In the driver it runs the {@link Loader}, and holds no edges. In an
 * executor it makes the {@link #step} for each of the loader's commands, keeps what the steps
 * leave, and gives kernels their views.
 */
public final class GraphTable implements KernelInput, KeyRanges {
  private final Graph handle;
  private final GraphInput input;
  private final BlockSizes sizes;
  private final RowSource source;
  private final LocalFiles files;

  private final long tableBytesPerVertex;
  private volatile @Nullable LocalGraph graph;
  private volatile Row.Type idType = Row.Type.UINT64;

  /** What has been read and not yet built. */
  private @Nullable RowStore store;

  private final Map<Integer, StoredRows> rowsToSave = new ConcurrentHashMap<>();

  /** What the shuffle has built, until the exchange takes it over. */
  private Optional<GroupBuilder> draft = Optional.empty();

  private @Nullable KeyExchange exchange;

  /** The job's tables on the vertices take so many bytes for each, which the graph leaves free. */
  public GraphTable(
      Graph handle,
      GraphInput input,
      RowSource source,
      BlockSizes sizes,
      LocalFiles files,
      long tableBytesPerVertex) {
    this.handle = handle;
    this.input = input;
    this.sizes = sizes;
    this.source = source;
    this.files = files;
    this.tableBytesPerVertex = tableBytesPerVertex;
  }

  public LocalGraph local() {
    return Objects.requireNonNull(graph, "the graph has not been loaded");
  }

  /** Only if the graph was loaded to be saved. */
  public StoredRows rowsOf(int partition) {
    return Objects.requireNonNull(rowsToSave.get(partition), "the rows were not kept");
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    Loader loader = new Loader(handle.reservation(), input, source, steps, tableBytesPerVertex);
    return recorded.isEmpty() ? loader.load() : loader.reload(recorded.get());
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    Placement.Machine machine = placement.machines().get(worker);
    return switch (Wire.decode(Command.class, common)) {
      case Command.Read read -> {
        if (read.first()) {
          dropGraph();
          dropUnfinished(read.resumes() && canResumeLoad());
        }
        yield source.step(placement, worker, read.command(), own, store(machine, null));
      }
      case Command.Summarise(RowSummary.Detail detail) -> {
        RowStore rows = store(machine, null);
        yield summarise(rows, RowSummary.of(rows, placement, worker, detail), detail);
      }
      case Command.Survey survey -> {
        dropUnfinished(false);
        LocalGraph kept = under(survey.partitioning(), placement, machine);
        kept.keepOnly(partition -> placement.ownerOf(partition) == worker);
        Inventory held = Inventory.of(kept, placement.partitionsOf(worker));
        yield Step.reporting(Inventory.class, held, Inventory::with);
      }
      case Command.Reread reread -> {
        Ranges ranges = local().ranges();
        BitSet wanted = ranges.rangesOf(reread.wanted());
        RowStore rows = store(machine, id -> wanted.get(ranges.rangeOf(id)));
        yield source.step(placement, worker, reread.command(), own, rows);
      }
      case Command.Reverse(Partitioning partitioning) ->
          shuffleAll(
              partitioning,
              placement,
              worker,
              (partitions, threads) -> addReverses(partitions, machine, threads));
      case Command.FindWeights(Partitioning partitioning) ->
          shuffleAll(partitioning, placement, worker, GraphTable::findWeights);
      case Command.Shuffle shuffle -> {
        RowStore rows = store(machine, null);
        Ranges ranges = under(shuffle.partitioning(), placement, machine).ranges();
        yield new ShuffleAndBuildStep(
            rows,
            ranges,
            shuffle.wanted(),
            placement,
            worker,
            (partitions, threads) -> build(partitions, shuffle, threads));
      }
      case Command.ExchangeKeys keys -> {
        idType = keys.idType();
        exchange = new KeyExchange(input, local(), draft, placement, worker, keys.command());
        draft = Optional.empty();
        yield exchange.keys();
      }
      case Command.ReplyToKeys _ -> Objects.requireNonNull(exchange).replies();
    };
  }

  @Override
  public Optional<KeyRanges> keys() {
    return Optional.of(this);
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return attach(tables, placement, worker, _ -> new NumericIds(idType));
  }

  /** As the other {@code attach}, for a graph whose ids are spelt otherwise in its files. */
  public Views attach(
      OwnedTables tables, Placement placement, int worker, Function<KernelRun, VertexIds> ids) {
    return new GraphViews(handle, local(), sizes, ids, this::rowsOf, tables, placement, worker);
  }

  @Override
  public Vertices keysOf(int partition) {
    return local().partition(partition).vertices();
  }

  @Override
  public long requiredBytes(int partition) {
    return local().requiredBytes(local().partition(partition));
  }

  @Override
  public int partitionOf(long id) {
    return local().ranges().partitionOf(id);
  }

  @Override
  public boolean canResumeLoad() {
    return store != null && store.resume();
  }

  @Override
  public String name() {
    return handle.name();
  }

  @Override
  public List<HotKey> hotKeys() {
    return Stream.ofNullable(graph)
        .flatMap(held -> held.popular().stream())
        .map(each -> new HotKey(name(), Long.toUnsignedString(each.id()), each.edges()))
        .toList();
  }

  @Override
  public long bytes() {
    LocalGraph held = graph;
    return held == null ? 0 : held.bytes();
  }

  private static Step summarise(RowStore rows, RowSummary seen, RowSummary.Detail detail) {
    return new Step() {
      @Override
      public void run(TaskThreads threads) {}

      @Override
      public byte[] finish(TaskThreads threads) throws IOException {
        return Wire.encode(
            RowSummary.class,
            seen.isSparserThan(detail) ? seen.resampled(rows, detail, threads) : seen);
      }

      @Override
      public byte[] combine(byte[] report, byte[] other) {
        return Wire.combine(RowSummary.class, report, other, (one, two) -> one.with(two, detail));
      }
    };
  }

  private long[] build(List<StoredRows> partitions, Command.Shuffle command, TaskThreads threads)
      throws IOException {
    if (input.use() == GraphInput.Use.SAVE) {
      keep(partitions, threads);
    }
    if (!partitions.isEmpty()) {
      BlockSizes bounded = sizes.within(local().budget().heapBytes() / 4 / threads.count());
      draft =
          Optional.of(
              new GroupBuilder(input, command.hasWeights(), bounded, local(), partitions, threads));
    }
    dropRows();
    return draft.stream().mapToLong(GroupBuilder::identity).toArray();
  }

  /** Moves rows to a file that stays until the job ends. A kernel will read them. */
  private void keep(List<StoredRows> partitions, TaskThreads threads) throws IOException {
    LocalFile file = files.createTemporary(Objects.requireNonNull(store).limits().residentBytes());
    try {
      threads.forEach(
          partitions.size(), (thread, item) -> partitions.get(item).moveTo(file, thread));
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
    partitions.forEach(rows -> rowsToSave.put(rows.partition(), rows));
    dropRows();
  }

  private Step shuffleAll(
      Partitioning partitioning, Placement placement, int worker, ShuffleAndBuildStep.Next next) {
    RowStore rows = store(placement.machines().get(worker), null);
    int[] all = IntStream.range(0, placement.partitions()).toArray();
    return new ShuffleAndBuildStep(rows, partitioning.ranges(), all, placement, worker, next);
  }

  private static long[] findWeights(List<StoredRows> partitions, TaskThreads threads)
      throws IOException {
    boolean[] found = new boolean[partitions.size()];
    threads.forEach(
        found.length,
        (thread, item) -> {
          RowCursor rows = partitions.get(item).open(StoredRows.Reading.WITHOUT_TARGETS, thread);
          while (!found[item] && rows.next()) {
            found[item] = RowBlocks.hasWeights(rows.batch());
          }
        });
    return IntStream.range(0, found.length)
        .filter(item -> found[item])
        .mapToLong(item -> partitions.get(item).partition())
        .toArray();
  }

  private long[] addReverses(
      List<StoredRows> partitions, Placement.Machine machine, TaskThreads threads)
      throws IOException {
    try (RowStore _ = store) {
      RowStore bothWays = new RowStore(files, limits(machine), input.weighted(), true, null);
      store = bothWays;
      threads.forEach(
          partitions.size(),
          (thread, item) -> {
            RowStore.Writer writer = bothWays.writer(0, thread);
            for (RowCursor rows = partitions.get(item).open(StoredRows.Reading.LAST_TIME, thread);
                rows.next(); ) {
              writer.addRows(rows.batch());
            }
            writer.finish();
          });
    }
    return new long[0];
  }

  /** The store of this load, which its first step makes. */
  private RowStore store(Placement.Machine machine, @Nullable LongPredicate wanted) {
    if (store == null) {
      boolean reverses = input.undirected() && !Loader.reversesLast(input);
      store = new RowStore(files, limits(machine), input.weighted(), reverses, wanted);
    }
    return store;
  }

  private RowLimits limits(Placement.Machine machine) {
    long resident = MemoryBudget.temporaryBytes(machine.heapBytes(), bytes());
    // Rows that are to be saved stay until the job ends.
    return RowLimits.of(machine, input.use() == GraphInput.Use.SAVE ? resident / 2 : resident);
  }

  /** Every load begins with this, as the one before may have been aborted. */
  private void dropUnfinished(boolean keepsRows) {
    draft.ifPresent(GroupBuilder::discard);
    draft = Optional.empty();
    if (exchange != null) {
      exchange.discard();
      exchange = null;
    }
    if (!keepsRows) {
      dropRows();
    }
  }

  private void dropGraph() {
    LocalGraph held = graph;
    graph = null;
    if (held != null) {
      held.keepOnly(_ -> false);
    }
  }

  private void dropRows() {
    if (store != null) {
      store.close();
      store = null;
    }
  }

  /** A worker that missed epochs may hold edges from a load that was never recorded. */
  private LocalGraph under(
      Partitioning partitioning, Placement placement, Placement.Machine machine) {
    LocalGraph held = graph;
    if (held == null || !held.partitioning().sameAs(partitioning)) {
      dropGraph();
      held =
          new LocalGraph(
              partitioning,
              placement.partitions(),
              files,
              machine.heapBytes(),
              handle.reservation(),
              tableBytesPerVertex);
      graph = held;
    }
    return held;
  }
}
