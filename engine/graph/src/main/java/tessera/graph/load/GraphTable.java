package tessera.graph.load;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.core.input.LocalFiles;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.stage.ResultCopies;
import tessera.core.stage.StageRunner;
import tessera.core.stage.StageRunner.Sequel;
import tessera.core.stage.Stages;
import tessera.core.step.Handover;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThreads;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.formats.edges.LinkRules;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;
import tessera.graph.build.GraphBuilder;
import tessera.graph.build.Inventory;
import tessera.graph.build.KeyExchange;
import tessera.graph.files.PartitionFiles;
import tessera.graph.ids.Partitioning;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.Vertices;
import tessera.graph.links.RowShaper;
import tessera.graph.load.Loader.Command;
import tessera.graph.rows.Extent;
import tessera.graph.rows.RowLimits;
import tessera.graph.rows.RowOutput;
import tessera.graph.rows.RowWriter;
import tessera.graph.rows.StoredRows;
import tessera.graph.rows.VertexFunction;
import tessera.graph.view.GraphViews;
import tessera.graph.view.NumericIds;
import tessera.protocol.Activity;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A job's graph in one process. In the driver it runs the {@link Loader}, and holds no edges. In an
 * executor it makes the {@link #step} for each of the loader's commands, keeps what the steps and
 * tasks leave, and gives kernels their views.
 */
public final class GraphTable implements KernelInput, KeyRanges {
  /** The room that rounds want, for copies of two checkpoints, beside a byte for each edge. */
  private static final long DISK_BYTES_PER_VERTEX = 40;

  /** Groups do not combine their totals, so one that is left for later must be much the smaller. */
  private static final int DRAFTED_PER_LATE_PARTITION = 8;

  private final Graph handle;
  private final GraphInput input;
  private final BlockSizes sizes;
  private final RowSource source;
  private final LocalFiles files;

  private final long tableBytesPerVertex;
  private final StageRunner runner;
  private final Adoption adoption;
  private Supplier<Optional<Partitioning>> fixedRanges = Optional::empty;
  private Optional<VertexFunction> hosts = Optional.empty();
  private volatile @Nullable GraphBuilder builder;

  private volatile Optional<PartitionFiles.Source> outsideFiles = Optional.empty();
  private volatile boolean hasWeights;
  private volatile GraphInput form;

  /** Whether this epoch's load is over, so that the groups stay as they are. */
  private volatile boolean settled;

  /** Whether this epoch's load has brought the owners their rows. */
  private volatile boolean drafting;

  private volatile Row.Type idType = Row.Type.UINT64;
  private final Map<Integer, StoredRows> rowsToSave = new ConcurrentHashMap<>();
  private @Nullable KeyExchange exchange;

  /** How many partitions the latest step had. */
  private int partitions = 1;

  /** This worker's number in that step. */
  private int rank;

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
    form = input;
    this.sizes = sizes;
    this.source = source;
    this.files = files;
    this.tableBytesPerVertex = tableBytesPerVertex;
    runner = new StageRunner(files);
    adoption = new Adoption(runner);
    source.define(runner, this::rowOutput);
    PartitionStages.define(
        runner, input.weighted(), machine -> rowOutput(machine, input.undirected()), this::shaper);
  }

  /** In the driver: asks what the workers' {@link #runner}s hold, given the steps of this table. */
  public static Stages stagesOf(Steps steps) {
    return new Stages(steps.wrapping(command -> Loader.encode(new Command.OfStages(command))));
  }

  /** Says how a task gets what {@link RowSource#distributeHosts} has sent. */
  public void findHostsWith(VertexFunction function) {
    hosts = Optional.of(function);
  }

  private RowShaper shaper(RowWriter writer) {
    LinkRules.Shaping rules = input.edgeOptions().links().shaping();
    return new RowShaper(rules, hosts.filter(_ -> rules.internalWeight() != 1), writer);
  }

  public StageRunner runner() {
    return runner;
  }

  /**
   * Has the first load take the ranges that are supplied then, if any are, in place of cutting its
   * own. A job's saved tables may depend on them.
   */
  public GraphTable withRanges(Supplier<Optional<Partitioning>> ranges) {
    fixedRanges = ranges;
    return this;
  }

  public LocalGraph local() {
    return builder().graph();
  }

  /** Only if the graph was loaded to be saved. */
  public StoredRows rowsOf(int partition) {
    return Objects.requireNonNull(rowsToSave.get(partition), "the rows were not kept");
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    return load(steps, stagesOf(steps), source, recorded);
  }

  /** The same with other rows, whose stages the caller has defined in every {@link #runner}. */
  public Loaded load(Steps steps, Stages stages, RowSource rows, Optional<Loaded> recorded)
      throws IOException {
    Loader loader = loaderOf(steps, stages, rows);
    return recorded.isEmpty() ? loader.load(fixedRanges.get()) : loader.reload(recorded.get());
  }

  /**
   * In the driver, in every epoch in place of {@code load}: has the workers read the graph that an
   * earlier job built, from the source that each was given by {@link #adoptFrom}.
   *
   * @param built what that job's {@code load} returned. It had as many partitions as this one
   */
  public Loaded adopt(Steps steps, Stages stages, Loaded built) throws IOException {
    return loaderOf(steps, stages, source).adopt(built);
  }

  /** On a worker: says where the files are that an earlier job's {@link #write} made. */
  public void adoptFrom(PartitionFiles.Source written) {
    outsideFiles = Optional.of(written);
  }

  /**
   * On a worker, before a load: has it lay the rows out as for another input's use and weights, and
   * adopt nothing.
   */
  public void layOutAs(GraphInput other) {
    form = other;
    outsideFiles = Optional.empty();
  }

  /**
   * On its owner, after the load: writes a file of a partition. All files of a graph must be
   * written in one epoch.
   */
  public void write(int partition, PartitionFiles.Part part, OutputStream to) throws IOException {
    builder().files().write(local().groupOf(partition), partition, part, to);
  }

  /** On its owner: the partitions that are adopted soonest if one worker is given them all. */
  public int[] groupOf(int partition) {
    return local().groupOf(partition).members().stream()
        .mapToInt(EdgePartition::partition)
        .sorted()
        .toArray();
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    partitions = placement.partitions();
    rank = worker;
    settled = false;
    int[] owned = placement.partitionsOf(worker);
    return switch (Wire.decode(Command.class, common)) {
      case Command.OfStages(byte[] command) -> {
        // Every epoch begins with one of these.
        Optional.ofNullable(exchange).ifPresent(KeyExchange::discard);
        exchange = null;
        yield runner.step(placement, worker, command, own);
      }
      case Command.Survey survey -> {
        drafting = false;
        idType = survey.idType();
        hasWeights = survey.hasWeights() && form.weighted();
        under(survey.partitioning(), placement.machines().get(worker))
            .keepOnly(partition -> placement.ownerOf(partition) == worker);
        runner.goOnWith(
            survey
                .built()
                .map(
                    built ->
                        new Sequel(
                            built,
                            Loader.LAYING_OUT,
                            () -> builder().hasPausedDraft() || draftable(built, owned).length > 0,
                            threads -> draftWhatIsHere(built, owned, threads))));
        yield new BuildStep(owned, _ -> {});
      }
      case Command.Draft(Optional<Long> built) -> {
        runner.goOnWith(Optional.empty());
        adoption.rowsStage = built.or(() -> adoption.rowsStage);
        drafting = true;
        yield new BuildStep(owned, threads -> layOut(builder().missing(owned), threads));
      }
      case Command.ExchangeKeys(KeyExchange.Command command) -> {
        exchange = new KeyExchange(builder(), placement, worker, command);
        yield exchange.keys();
      }
      case Command.ReplyToKeys _ -> {
        Step replies = Objects.requireNonNull(exchange).replies(() -> inventory(owned));
        exchange = null;
        yield replies;
      }
    };
  }

  @Override
  public boolean prepare(Handover handover, TaskThreads threads) throws IOException {
    return prepare(handover, (_, _) -> false, threads);
  }

  /** The same, for a graph whose rounds also read the results of some other stages. */
  public boolean prepare(
      Handover handover, BiPredicate<ResultCopies.Offer, Integer> usedByRounds, TaskThreads threads)
      throws IOException {
    if (handover.isSpare() && !(handover.loaded() && settled)) {
      // What is built already must not stay without a copy while the lost part is made again.
      adoption.keepFetching(handover, usedByRounds, () -> drafting || settled, threads);
    }
    adoption.fetch(handover, usedByRounds, threads);
    if (handover.isSpare() || !handover.loaded() || !settled) {
      return true;
    }
    int[] lacking = builder().missingOnceItOwns(handover.owned());
    if (!canLayOut(lacking)) {
      return false;
    }
    local().besideRounds(() -> layOut(lacking, threads));
    return true;
  }

  @Override
  public byte[] handOver(byte[] request) {
    return adoption.answer(request);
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
    settled = true;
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
  public long undividedBytes(int partition) {
    return local().hubBytes(local().partition(partition));
  }

  /** The ids that a partition has or would have, if there are any. */
  public Optional<Extent> idsOf(int partition) {
    var ranges = local().ranges();
    int range = ranges.rangeOfPartition(partition);
    return range < 0
        ? Optional.empty()
        : Optional.of(new Extent(ranges.starts()[range], ranges.last(range)));
  }

  @Override
  public int partitionOf(long id) {
    return local().ranges().partitionOf(id);
  }

  @Override
  public String name() {
    return handle.name();
  }

  @Override
  public List<HotKey> hotKeys() {
    return Stream.ofNullable(builder)
        .flatMap(held -> held.graph().popular().stream())
        .map(each -> new HotKey(name(), Long.toUnsignedString(each.id()), each.edges()))
        .toList();
  }

  @Override
  public long bytes() {
    GraphBuilder held = builder;
    return held == null ? 0 : held.graph().bytes();
  }

  private Loader loaderOf(Steps steps, Stages stages, RowSource rows) {
    return new Loader(handle.reservation(), input, rows, steps, stages, tableBytesPerVertex);
  }

  private GraphBuilder builder() {
    return Objects.requireNonNull(builder, "the graph has not been loaded");
  }

  /** What a work of a {@link RowSource} writes the graph's rows through. */
  public RowOutput rowOutput(Placement.Machine machine) {
    return rowOutput(machine, input.undirected() && !Loader.buildsTwice(input));
  }

  public RowOutput rowOutput(Placement.Machine machine, boolean addsReverses) {
    return new RowOutput(RowLimits.of(machine), input.weighted(), addsReverses, partitions);
  }

  private Inventory inventory(int[] owned) {
    return builder().inventory(owned, shortOfDisk(rank));
  }

  /** This worker's number, if the results of tasks take room on its disk that the rounds need. */
  public int[] shortOfDisk(int worker) {
    long kept = runner.diskBytes();
    long wanted =
        Stream.ofNullable(builder)
            .flatMap(held -> held.graph().partitions().stream())
            .mapToLong(
                each ->
                    Math.max(DISK_BYTES_PER_VERTEX, 2 * tableBytesPerVertex)
                            * each.vertices().count()
                        + each.edges())
            .sum();
    return kept > 0 && Math.min(kept, wanted) > files.freeBytes() ? new int[] {worker} : new int[0];
  }

  /** A worker may hold edges of other files, or that were cut otherwise. */
  private GraphBuilder under(Partitioning partitioning, Placement.Machine machine) {
    GraphBuilder held = builder;
    if (held != null && held.graph().isCutAs(partitioning, partitions)) {
      return held;
    }
    builder = null;
    adoption.rowsStage = Optional.empty();
    if (held != null) {
      held.keepOnly(_ -> false);
    }

    LocalGraph graph =
        new LocalGraph(
            partitioning,
            partitions,
            files,
            runner,
            machine.heapBytes(),
            handle.reservation(),
            tableBytesPerVertex);
    held = new GraphBuilder(form, sizes, graph);
    builder = held;
    return held;
  }

  private void draftWhatIsHere(long built, int[] owned, TaskThreads threads) throws IOException {
    adoption.rowsStage = Optional.of(built);
    layOut(draftable(built, owned), threads);
  }

  /**
   * The missing partitions whose rows are here, unless too many would be left for another group.
   */
  private int[] draftable(long built, int[] owned) {
    int[] missing = builder().missing(owned);
    int[] here =
        Arrays.stream(missing).filter(each -> runner.result(built, each).isPresent()).toArray();
    return DRAFTED_PER_LATE_PARTITION * (missing.length - here.length) <= here.length
        ? here
        : new int[0];
  }

  private boolean canLayOut(int[] wanted) {
    return outsideFiles.isPresent()
        || Arrays.stream(wanted).allMatch(each -> adoption.rowsOf(each).isPresent());
  }

  /** Goes on with the drafts, and adds these partitions: from their files, or else their rows. */
  private void layOut(int[] missing, TaskThreads threads) throws IOException {
    if (outsideFiles.isPresent()) {
      builder().adopt(missing, outsideFiles.orElseThrow(), hasWeights, threads);
      return;
    }
    List<StoredRows> added =
        Arrays.stream(missing)
            .mapToObj(
                each -> new StoredRows(each, adoption.rowsOf(each).orElseThrow(), input.weighted()))
            .toList();
    if (Loader.keepsRows(input)) {
      added.forEach(rows -> rowsToSave.put(rows.partition(), rows));
    }
    builder().draft(added, hasWeights, threads);
  }

  /** A step that sends nothing, and reports an inventory. */
  private final class BuildStep implements Step {

    private final int[] owned;
    private final Sequel.Body work;

    BuildStep(int[] owned, Sequel.Body work) {

      this.owned = owned;
      this.work = work;
    }

    @Override
    public void run(TaskThreads threads) throws IOException {
      work.run(threads);
    }

    @Override
    public boolean sendsMessages() {
      return false;
    }

    @Override
    public byte[] finish(TaskThreads threads) {
      return Wire.encode(Inventory.class, inventory(owned));
    }

    @Override
    public byte[] combine(byte[] report, byte[] other) {
      return Wire.combine(Inventory.class, report, other, Inventory::with);
    }

    @Override
    public Optional<Activity> activity() {
      return Optional.of(Activity.of(Loader.LAYING_OUT));
    }
  }
}
