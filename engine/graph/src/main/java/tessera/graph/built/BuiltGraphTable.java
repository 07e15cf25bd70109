package tessera.graph.built;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFiles;
import tessera.core.kernel.BuiltInput;
import tessera.core.published.ShardReader;
import tessera.core.stage.Stages;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.graph.Graph;
import tessera.graph.layout.BlockSizes;
import tessera.graph.load.GraphTable;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;

/**
 * A {@code BuiltGraph} in one process. Each build has a {@link GraphTable} of its own, and each of
 * that table's commands begins with the build's number. A worker keeps the table that it was last
 * told of, so a survivor still has its layout unless a later build had begun.
 */
public final class BuiltGraphTable implements BuiltInput {
  /** The name, among the counts, of the build's number. */
  private static final String BUILD = "build";

  private static final Loaded EMPTY = new Loaded(Map.of(), new byte[0]);

  /** The job's other graphs and its mailboxes have a claim on the rest of the heap. */
  private static final double MAX_HEAP_SHARE = 0.6;

  private static final double MIN_HEAP_SHARE = 0.2;

  private record Build(long number, GraphTable table, LocalFiles files, long heapBytes) {}

  private final Graph graph;
  private final LocalFiles files;
  private final long tableBytesPerVertex;
  private final MailRows rows;
  private volatile @Nullable OwnedTables tables;
  private volatile @Nullable Build held;

  /** Whether this epoch's driver has named the build that is held. */
  private volatile boolean named;

  public BuiltGraphTable(Graph graph, LocalFiles files, long tableBytesPerVertex) {
    this.graph = graph;
    this.files = files;
    this.tableBytesPerVertex = tableBytesPerVertex;
    rows = new MailRows(graph.builtFrom().orElseThrow(), () -> Objects.requireNonNull(tables));
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) {
    return EMPTY;
  }

  @Override
  public Loaded build(Steps all, long number) throws IOException {
    Steps steps = stepsOf(number, all);
    Stages stages = GraphTable.stagesOf(steps);
    if (MailRows.areEmpty(stages)) {
      empty(all);
      return EMPTY;
    }
    Loaded loaded = newTable(files.section()).load(steps, stages, rows, Optional.empty());
    Map<String, Long> counts = new TreeMap<>(loaded.counts());
    counts.put(BUILD, number);
    return new Loaded(counts, loaded.layout());
  }

  @Override
  public void empty(Steps steps) {
    steps.run(new byte[0], Map.of());
  }

  @Override
  public void reload(Steps steps, Loaded built) throws IOException {
    Long number = built.counts().get(BUILD);
    if (number == null) {
      empty(steps);
    } else {
      newTable(files.section()).load(stepsOf(number, steps), Optional.of(built));
    }
  }

  private static Steps stepsOf(long number, Steps all) {
    return all.wrapping(
        command ->
            ByteBuffer.allocate(Long.BYTES + command.length).putLong(number).put(command).array());
  }

  private GraphTable newTable(LocalFiles own) {
    return new GraphTable(graph, graph.input(), rows, BlockSizes.DEFAULT, own, tableBytesPerVertex);
  }

  /** An empty command says that the graph is empty. */
  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    named = true;
    if (common.length == 0) {
      drop();
      return Step.reporting(Boolean.class, true, Boolean::logicalAnd);
    }
    long number = ByteBuffer.wrap(common).getLong();
    List<Placement.Machine> machines = new ArrayList<>(placement.machines());
    Placement.Machine machine = machines.get(worker);
    Build build = held;
    if (build == null || build.number != number) {
      drop();
      LocalFiles section = files.section();
      build = new Build(number, newTable(section), section, shareOf(machine.heapBytes()));
      held = build;
    }
    machines.set(worker, new Placement.Machine(machine.host(), machine.threads(), build.heapBytes));
    byte[] command = Arrays.copyOfRange(common, Long.BYTES, common.length);
    return build.table.step(new Placement(placement.owners(), machines), worker, command, own);
  }

  private long shareOf(long heapBytes) {
    return (long)
        Math.max(MIN_HEAP_SHARE * heapBytes, MAX_HEAP_SHARE * heapBytes - files.heapBytes());
  }

  private void drop() {
    Optional.ofNullable(held).ifPresent(build -> build.files.close());
    held = null;
  }

  @Override
  public void connect(ShardReader.Nodes nodes) {
    named = false;
    tables = null;
  }

  private Optional<GraphTable> present() {
    return Optional.ofNullable(held).filter(_ -> named).map(Build::table);
  }

  @Override
  public Optional<KeyRanges> keys() {
    return present().flatMap(GraphTable::keys).or(() -> Optional.of(new EmptyGraph()));
  }

  @Override
  public Views attach(OwnedTables owned, Placement placement, int worker) {
    tables = owned;
    return present()
        .map(table -> table.attach(owned, placement, worker))
        .orElse(_ -> new EmptyGraph());
  }

  @Override
  public long bytes() {
    return present().map(GraphTable::bytes).orElse(0L);
  }

  @Override
  public List<HotKey> hotKeys() {
    return present().map(GraphTable::hotKeys).orElse(List.of());
  }

  @Override
  public String name() {
    return graph.name();
  }
}
