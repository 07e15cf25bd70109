package tessera.graph.kept;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Kept;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.PreparedExchange;
import tessera.core.kernel.kept.Keeper;
import tessera.core.kernel.kept.KeptReader;
import tessera.core.kernel.loan.LendableInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.published.ShardReader;
import tessera.core.spi.FileStore;
import tessera.core.step.Handover;
import tessera.core.step.KeptInput;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.core.table.dense.DenseKeys;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.kept.BuiltForm.Reuse;
import tessera.graph.names.AnyIdGraphTable;
import tessera.graph.names.LoadResults;
import tessera.graph.rows.Extent;
import tessera.protocol.Failure;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A graph that is read from the cluster's kept ones, or is to become one, or both. The table within
 * adopts its {@link BuiltForm}, or else loads it as it would a saved graph.
 */
public final class KeptGraphTable implements KernelInput {
  // The first byte of each command.
  private static final byte OPEN_STEP = 0;
  private static final byte LOAD_STEP = 1;
  private static final byte LOADED_STEP = 2;

  /** The source is absent if the graph is read from files. */
  private record Open(Optional<KeptInput> source, Reuse reuse) {}

  /**
   * A job stays with the way in which it first loaded, since its vertices' numbers depend on that.
   */
  private record Recorded(Reuse reuse, byte[] layout) {}

  private final GraphInput input;
  private final KeptFiles files;
  private final AnyIdGraphTable table;
  private final LoadResults results;
  private final BuiltForm built;
  private volatile ShardReader.@Nullable Nodes nodes;
  private volatile @Nullable Attached attached;
  private volatile @Nullable Loaded loaded;
  private volatile boolean keepsNumbers;

  /**
   * @param tableOf makes the table within, for the input and the store that it is to read
   */
  public KeptGraphTable(
      GraphInput whole,
      FileStore store,
      BiFunction<GraphInput, FileStore, AnyIdGraphTable> tableOf) {
    input = whole.withoutVertexCondition();
    files = new KeptFiles(whole, store);
    table = tableOf.apply(input, input.keptName().isPresent() ? files : store);
    results = new LoadResults(table);
    built = new BuiltForm(input, results);
    files.selection.ifPresent(selection -> selection.define(results.edges().runner()));
  }

  /** Whether the vertices of a kept graph have names. */
  public static boolean hasNames(KeptInput graph) {
    return new KeptGraph(graph, KeptGraph.Source.NONE).hasNames();
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    Optional<KeptInput> source = input.keptName().map(steps::openKept);
    source.ifPresent(kept -> files.show(new KeptGraph(kept, KeptGraph.Source.NONE)));
    source
        .filter(_ -> files.selection.isEmpty())
        .ifPresent(_ -> files.shown().requireWritable(input));
    Optional<Recorded> first = recorded.map(each -> Wire.decode(Recorded.class, each.layout()));
    Reuse possible =
        source.isEmpty()
            ? Reuse.NOTHING
            : built.reuseOf(
                files.shown(), steps.placement().partitions(), files.selection.isEmpty());
    Reuse reuse = first.map(Recorded::reuse).orElse(possible);
    if (reuse.compareTo(possible) > 0) {
      throw new Failure.Expected(
          "the job began under another build of Tessera, whose layout of the kept graph this one cannot read; run it anew");
    }
    if (recorded.isEmpty() && input.kept().target().isEmpty() && files.shown().built().isEmpty()) {
      steps.note(
          "The graph has no layout for this build of Tessera, so every job builds one; \"run import --graph %s\" keeps a new one"
              .formatted(input.keptName().orElseThrow()));
    }
    steps.tagged(OPEN_STEP).run(Wire.encode(Open.class, new Open(source, reuse)), Map.of());
    Optional<Loaded> before =
        recorded.map(each -> new Loaded(each.counts(), first.orElseThrow().layout, each.sizes()));
    Loaded found =
        reuse == Reuse.NOTHING
            ? table.load(steps.tagged(LOAD_STEP), before)
            : built.load(steps.tagged(LOAD_STEP), files.shown(), reuse, before);
    if (input.kept().target().isPresent()) {
      steps.tagged(LOADED_STEP).run(Wire.encode(Loaded.class, found), Map.of());
    } else if (input.kept().writes()
        && files.selection.isEmpty()
        && found.counts().getOrDefault("vertices", 0L) != files.shown().order.count()) {
      throw new BadInputException(
          "--into needs the kept graph's own vertices, which this job's options alter");
    }
    return new Loaded(
        found.counts(),
        Wire.encode(Recorded.class, new Recorded(reuse, found.layout())),
        found.sizes());
  }

  @Override
  public void connect(ShardReader.Nodes epoch) {
    nodes = epoch;
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    byte[] command = Arrays.copyOfRange(common, 1, common.length);
    if (common[0] == LOAD_STEP) {
      return table.step(placement, worker, command, own);
    } else if (common[0] == LOADED_STEP) {
      loaded = Wire.decode(Loaded.class, command);
    } else {
      open(Wire.decode(Open.class, command), Objects.requireNonNull(nodes));
    }
    return Step.reporting(Boolean.class, true, Boolean::logicalAnd);
  }

  private void open(Open command, ShardReader.Nodes epoch) {
    String outage =
        "no good copy of part of the graph %s, or of a column, is within reach; \"graph list\" says which, and what the store has"
            .formatted(input.keptName().orElse(""));
    command.source.ifPresent(
        kept -> files.show(new KeptGraph(kept, new KeptReader(epoch, outage)::open)));
    keepsNumbers = command.reuse != Reuse.NOTHING;
    built.prepareToBuild();
    if (keepsNumbers) {
      built.prepareNames(files.shown(), epoch.scope());
    }
    if (command.reuse == Reuse.NAMES_AND_LAYOUT) {
      built.prepareLayout(files.shown());
    }
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    Attached views = new Attached(table.attach(tables, placement, worker), placement, worker);
    attached = views;
    return views;
  }

  /** Of the present epoch. */
  Attached attached() {
    return Objects.requireNonNull(attached);
  }

  @Override
  public boolean prepare(Handover handover, TaskThreads threads) throws IOException {
    return table.prepare(handover, threads);
  }

  @Override
  public byte[] handOver(byte[] request) {
    return table.handOver(request);
  }

  @Override
  public Optional<KeyRanges> keys() {
    return table.keys();
  }

  @Override
  public byte[] answer(ByteBuffer request) {
    return table.answer(request);
  }

  @Override
  public String name() {
    return table.name();
  }

  @Override
  public String nameOf(String key) {
    return table.nameOf(key);
  }

  @Override
  public List<HotKey> hotKeys() {
    return table.hotKeys();
  }

  @Override
  public long bytes() {
    return table.bytes() + files.selection.map(VertexSelection::bytes).orElse(0L);
  }

  /** The loaded graph on one worker, for one epoch. */
  final class Attached implements Views {
    final GraphInput input = KeptGraphTable.this.input;

    /** Present if the load has numbered a kept graph's names anew. */
    final Optional<LongUnaryOperator> renumbering = table.renumbering().filter(_ -> !keepsNumbers);

    private final Views views;
    final Placement placement;
    private final int worker;
    private final Optional<Keeper> keeper;

    private Attached(Views views, Placement placement, int worker) {
      this.views = views;
      this.placement = placement;
      this.worker = worker;
      keeper =
          Optional.of(input.kept())
              .filter(Kept::writes)
              .map(
                  kept ->
                      kept.into().isEmpty()
                          ? new GraphKeeper(this, built, Objects.requireNonNull(loaded))
                          : new ColumnKeeper(this));
    }

    @Override
    public Graph.View view(KernelRun run) {
      return (Graph.View) views.view(run);
    }

    /** For use outside any kernel. */
    Graph.View view(int partition, TaskThread thread) {
      return view(KernelRun.withoutTables(partition, thread, placement, worker));
    }

    @Override
    public Optional<LendableInput> lendable() {
      return views.lendable();
    }

    @Override
    public Optional<PreparedExchange> exchange() {
      return views.exchange();
    }

    @Override
    public Optional<Keeper> keeper() {
      return keeper;
    }

    DenseKeys verticesOf(int partition) {
      return table.keys().orElseThrow().keysOf(partition);
    }

    /** Whether a condition has left vertices of the kept graph out. */
    boolean isSubgraph() {
      return files.selection.isPresent();
    }

    Optional<Extent> idsOf(int partition) {
      return results.edges().idsOf(partition);
    }

    /** Only if the graph was read from a kept one. */
    KeptGraph source() {
      return files.shown();
    }
  }
}
