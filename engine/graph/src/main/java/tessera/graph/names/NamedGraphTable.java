package tessera.graph.names;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.FileStore;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.NamedVertexFiles;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.load.FileRows;
import tessera.graph.load.RowSource;
import tessera.graph.view.GraphTable;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;

/**
 * A graph whose files may turn out to give its vertices names. No option says so, and only the node
 * that directs the load looks. If they do, the graph is a numeric {@link GraphTable} beside a
 * {@link NameTable}. If not, every call goes to the table that the job's options describe.
 */
public final class NamedGraphTable implements KernelInput {
  /** In a load's counts, how many vertices have names. It is absent if none do. */
  private static final String NAMES = "names";

  private static final long SPLIT_BYTES = 32 << 20;

  // The first byte of a command says whose step it is.
  private static final byte UNNAMED_GRAPH = 0;
  private static final byte NAMED_GRAPH = 1;
  private static final byte NAME_TABLE = 2;

  private final Graph graph;
  private final EdgeReader source;
  private final NamedVertexFiles files;
  private final KernelInput unnamed;
  private final Function<RowSource, GraphTable> numeric;
  private final GraphTable edges;
  private final NameTable names;

  /** On a worker, what the last step was for. Every epoch has one before any kernel runs. */
  private volatile boolean named;

  /** {@code numeric} makes a table of edges between numbers. */
  public NamedGraphTable(
      Graph graph, FileStore store, KernelInput unnamed, Function<RowSource, GraphTable> numeric) {
    this.graph = graph;
    this.unnamed = unnamed;
    this.numeric = numeric;
    source = Storage.links(store, graph.input().edgeOptions());
    files = new NamedVertexFiles(store);
    // A worker only reads the splits that it is given, so it need not know where the parts are.
    edges = numeric.apply(new FileRows(graph.input(), source));
    names = new NameTable(files, edges);
  }

  /** The input as it is, or only its numbered edges if its files give the vertices names. */
  public static GraphInput edgesOf(GraphInput input, FileStore store) throws IOException {
    return new NamedVertexFiles(store)
        .detect(input.files(), input.vertices())
        .map(
            layout ->
                new GraphInput(
                    layout.edges(),
                    Optional.empty(),
                    input.undirected(),
                    input.weighted(),
                    input.use(),
                    GraphInput.Ids.NUMBERS))
        .orElse(input);
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    GraphInput input = graph.input();
    Optional<NamedVertexFiles.Layout> layout =
        recorded.isPresent() && !recorded.get().counts().containsKey(NAMES)
            ? Optional.empty()
            : files.detect(input.files(), input.vertices());
    if (layout.isEmpty()) {
      return unnamed.load(steps.tagged(UNNAMED_GRAPH), recorded);
    }
    NamedVertexFiles.Layout parts = layout.get();
    Loaded loaded =
        numeric
            .apply(new FileRows(input, parts.edges(), Optional.of(parts.vertices()), source))
            .load(steps.tagged(NAMED_GRAPH), recorded);
    NameTable.load(
        steps.tagged(NAME_TABLE),
        source.split(parts.vertices(), SPLIT_BYTES),
        parts.vertices().name(),
        Arrays.hashCode(loaded.layout()),
        recorded.isEmpty());
    Map<String, Long> counts = new TreeMap<>(loaded.counts());
    counts.put(NAMES, counts.getOrDefault("vertices", 0L));
    return new Loaded(counts, loaded.layout(), loaded.sizes());
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    named = common[0] != UNNAMED_GRAPH;
    byte[] command = Arrays.copyOfRange(common, 1, common.length);
    return common[0] == NAME_TABLE
        ? names.step(placement, worker, command, own)
        : current().step(placement, worker, command, own);
  }

  @Override
  public Optional<KeyRanges> keys() {
    return current().keys();
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    if (!named) {
      return unnamed.attach(tables, placement, worker);
    }
    return edges
        .attach(tables, placement, worker, run -> new NamedIds(names, graph, placement, run))
        .answering(question -> NamedIds.answer(names, question));
  }

  @Override
  public String name() {
    return graph.name();
  }

  @Override
  public List<HotKey> hotKeys() {
    return current().hotKeys();
  }

  @Override
  public long bytes() {
    return current().bytes() + names.bytes();
  }

  private KernelInput current() {
    return named ? edges : unnamed;
  }
}
