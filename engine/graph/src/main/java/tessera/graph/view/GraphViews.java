package tessera.graph.view;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import tessera.api.DoubleTable;
import tessera.api.RowTable;
import tessera.api.Table;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.PreparedExchange;
import tessera.core.kernel.loan.LendableInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.TaskThreads;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTables;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.primitive.Merger;
import tessera.graph.Graph;
import tessera.graph.VertexIds;
import tessera.graph.exchange.Changes;
import tessera.graph.exchange.Inbound;
import tessera.graph.exchange.Outbound;
import tessera.graph.exchange.Reach;
import tessera.graph.exchange.RoundMemory;
import tessera.graph.exchange.RowRoutes;
import tessera.graph.exchange.RowScatter;
import tessera.graph.exchange.Scatter;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgeMerger;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.rows.StoredRows;
import tessera.protocol.Placement;

/** A loaded graph, joined to the tables on its vertices for one epoch. */
public final class GraphViews implements KernelInput.Views, PreparedExchange {
  /** One of the times that a group's kernels send to a table in a round. */
  private record Sending(int table, int ordinal, Reach reach, long group) {
    static final Comparator<Sending> ORDER =
        Comparator.comparingInt(Sending::table)
            .thenComparingInt(Sending::ordinal)
            .thenComparing(Sending::reach)
            .thenComparingLong(Sending::group);
  }

  private final Graph graph;
  final LocalGraph local;
  private final BlockSizes sizes;
  private final Function<KernelRun, VertexIds> ids;
  private final IntFunction<StoredRows> rows;
  private final OwnedTables tables;
  private final Placement placement;
  private final int worker;
  private final RoundMemory memory;
  private final boolean sendsChanges;

  private final Map<Sending, Scatter> scatters = new TreeMap<>(Sending.ORDER);
  private final Map<Sending, RowScatter> rowScatters = new ConcurrentSkipListMap<>(Sending.ORDER);
  private final AtomicLong bytesInScatters = new AtomicLong();

  // By table.
  private final Map<Integer, Inbound> inbounds = new ConcurrentSkipListMap<>();
  private final Map<Integer, RowRoutes> rowRoutes = new ConcurrentSkipListMap<>();
  private final Map<Integer, Changes> changes = new ConcurrentSkipListMap<>();

  public GraphViews(
      Graph graph,
      LocalGraph local,
      BlockSizes sizes,
      Function<KernelRun, VertexIds> ids,
      IntFunction<StoredRows> rows,
      OwnedTables tables,
      Placement placement,
      int worker) {
    this.graph = graph;
    this.local = local;
    // Building another graph makes new views within an epoch.
    local.deleteDerivedFile();
    this.sizes = sizes;
    this.ids = ids;
    this.rows = rows;
    this.tables = tables;
    this.placement = placement;
    this.worker = worker;
    memory = new RoundMemory(local, sizes);
    // Within a machine, sending a byte costs less than saving it. A product with a weight is
    // rounded, so that of a change is not the change of the product.
    sendsChanges =
        local.partitions().stream().noneMatch(each -> each.vertices().hasWeights())
            && placement.machines().stream().map(Placement.Machine::host).distinct().count() > 1;
  }

  @Override
  public Graph.View view(KernelRun run) {
    return new GraphView(this, graph, local.partition(run.partition()), run, ids.apply(run));
  }

  @Override
  public Optional<LendableInput> lendable() {
    return Optional.of(
        new LentVertices(
            local, (partition, run) -> new GraphView(this, graph, partition, run, ids.apply(run))));
  }

  @Override
  public Optional<PreparedExchange> exchange() {
    return Optional.of(this);
  }

  @Override
  public long bytes() {
    return bytesInScatters.get()
        + memory.bytes()
        + rowScatters.values().stream().mapToLong(RowScatter::bytes).sum()
        + inbounds.values().stream().mapToLong(Inbound::bytes).sum();
  }

  long bufferBytes() {
    return local.unusedBytes() / 2 / placement.machines().get(worker).threads();
  }

  StoredRows rowsOf(int partition) {
    return rows.apply(partition);
  }

  /** For a kernel that has sent to the table so many times before in this round. */
  synchronized Changes changes(Table table, int earlier) {
    Inbound inbound = inbound(table.index());
    if (earlier > 0) {
      throw inbound.misuse();
    }
    return changes.computeIfAbsent(table.index(), _ -> new Changes(local, inbound, memory));
  }

  /** The scatter for a kernel that has sent to the table so many times before in this round. */
  synchronized Scatter scatter(Table table, int earlier, Reach reach, EdgePartition partition) {
    PartitionGroup group = local.groupOf(partition.partition());
    return scatters.computeIfAbsent(
        new Sending(table.index(), earlier, reach, group.identity()),
        _ -> {
          int index = table.index();
          Merger merger = numbers(index).merger();
          Scatter scatter =
              new Scatter(
                  group,
                  sizes,
                  new EdgeMerger(
                      merger, partition.vertices().hasWeights() && table instanceof DoubleTable),
                  new Outbound(placement, worker, prefix(index), reach, inbound(index)),
                  memory);
          bytesInScatters.addAndGet(scatter.bytes());
          return scatter;
        });
  }

  /** The same for a table of rows. */
  synchronized RowScatter rowScatter(
      Table table, int earlier, Graph.Scope scope, EdgePartition partition, boolean weighted) {
    PartitionGroup group = local.groupOf(partition.partition());
    return rowScatters.computeIfAbsent(
        new Sending(table.index(), earlier, Reach.of(scope), group.identity()),
        _ -> new RowScatter(group, scope, sizes, weighted, rowRoutes(table.index())));
  }

  private RowRoutes rowRoutes(int table) {
    return rowRoutes.computeIfAbsent(
        table, _ -> new RowRoutes(local, numbers(table), placement, worker, prefix(table)));
  }

  @Override
  public void send(TaskThreads threads) throws IOException {
    changes.values().forEach(Changes::endRound);
    for (Scatter scatter : scatters.values()) {
      scatter.send(threads);
    }
    for (RowScatter scatter : rowScatters.values()) {
      scatter.send(threads);
    }
  }

  @Override
  public void mergeInternal(TaskThreads threads, Costs costs) throws IOException {
    for (Scatter scatter : scatters.values()) {
      scatter.mergeInternal(threads, costs);
    }
    local.deleteRoundFiles();
    for (Changes each : changes.values()) {
      each.prepareNextRound(threads);
    }
  }

  @Override
  public void receive(ByteBuffer message) {
    int table = ShuffleMessages.readBelow(message, tables.all().size());
    if (numbers(table).declaration() instanceof RowTable<?>) {
      rowRoutes(table).receive(message);
    } else {
      inbound(table).receive(message);
    }
  }

  @Override
  public void finish(int partition) {
    inbounds.values().forEach(inbound -> inbound.finish(partition));
  }

  private Inbound inbound(int table) {
    return inbounds.computeIfAbsent(
        table, _ -> new Inbound(local, numbers(table), sizes, sendsChanges));
  }

  private byte[] prefix(int table) {
    ByteBuffer prefix =
        ByteBuffer.allocate(ShuffleMessages.HEADER_BYTES + Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    return ShuffleMessages.Kind.PREPARED.begin(prefix, graph.index()).putInt(table).array();
  }

  private NumberTable numbers(int table) {
    return (NumberTable) tables.all().get(table);
  }
}
