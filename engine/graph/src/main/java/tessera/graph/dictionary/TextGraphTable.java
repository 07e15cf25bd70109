package tessera.graph.dictionary;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tessera.core.kernel.KernelInput;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThreads;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.ReadSummary;
import tessera.graph.Graph;
import tessera.graph.ids.Ranges;
import tessera.graph.load.RowSource;
import tessera.graph.rows.RowStore;
import tessera.graph.view.GraphTable;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** A graph with text ids on one node: a dictionary in front of a numeric {@link GraphTable}. */
public final class TextGraphTable implements KernelInput {
  /** What is recorded of a load. */
  private record Layout(DictionaryLoader.Recorded dictionary, byte[] edges) {}

  /** The first byte of a command says whose step it is. */
  private static final byte DICTIONARY = 0;

  private static final byte EDGES = 1;

  private final Graph graph;
  private final TextInput input;
  private final DictionaryWorker dictionary;
  private final NumberedEdges numbered = new NumberedEdges();
  private final GraphTable edges;

  /** {@code numeric} makes the table that holds the edges once they are numbers. */
  public TextGraphTable(Graph graph, EdgeReader source, Function<RowSource, GraphTable> numeric) {
    this.graph = graph;
    input = new TextInput(graph.input(), source);
    dictionary = new DictionaryWorker(input);
    edges = numeric.apply(numbered);
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    DictionaryLoader loader = new DictionaryLoader(input, steps.tagged(DICTIONARY));
    Optional<Layout> earlier = recorded.map(each -> Wire.decode(Layout.class, each.layout()));
    DictionaryLoader.Recorded names =
        earlier.isEmpty() ? loader.load() : loader.reload(earlier.get().dictionary);

    numbered.describe(names, loader.splitHolders());
    Loaded loaded =
        edges.load(
            steps.tagged(EDGES),
            recorded.map(
                each -> new Loaded(each.counts(), earlier.orElseThrow().edges, each.sizes())));

    Ranges ranges = GraphTable.rangesOf(loaded);
    loader.replicate(
        IntStream.range(0, ranges.count()).mapToLong(ranges::last).toArray(), ranges::partitionOf);
    if (recorded.isPresent()) {
      return recorded.get();
    }
    Map<String, Long> counts = new TreeMap<>(loaded.counts());
    counts.putAll(loader.summary().counts());
    return new Loaded(
        counts, Wire.encode(Layout.class, new Layout(names, loaded.layout())), loaded.sizes());
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    byte[] command = Arrays.copyOfRange(common, 1, common.length);
    return common[0] == DICTIONARY
        ? dictionary.step(placement, worker, command, own)
        : edges.step(placement, worker, command, own);
  }

  @Override
  public Optional<KeyRanges> keys() {
    return edges.keys();
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    Dictionary names = dictionary.dictionary();
    Views numeric = edges.attach(tables, placement, worker, run -> new TextIds(names, graph, run));
    return numeric.answering(names::answer);
  }

  @Override
  public String name() {
    return graph.name();
  }

  /** A hot vertex's name is mostly on another worker, so it is shown by its number. */
  @Override
  public List<HotKey> hotKeys() {
    return edges.hotKeys().stream()
        .map(hot -> new HotKey(hot.table(), "#" + hot.key(), hot.updates()))
        .toList();
  }

  @Override
  public long bytes() {
    return dictionary.bytes() + edges.bytes();
  }

  /** The splits as numbers, each in the memory of the worker that read it. */
  private final class NumberedEdges implements RowSource {
    private int edgeSplits;
    private long fingerprint;
    private int[] holders = new int[0];

    void describe(DictionaryLoader.Recorded names, int[] splitHolders) {
      holders = splitHolders;
      edgeSplits = names.edgeSplits();
      fingerprint = names.fingerprint();
    }

    @Override
    public Scanned scan(Steps steps) {
      Map<Integer, byte[]> own = new TreeMap<>();
      for (int worker = 0; worker < steps.placement().workers(); worker++) {
        int holder = worker;
        int[] held = IntStream.range(0, holders.length).filter(i -> holders[i] == holder).toArray();
        own.put(worker, Wire.encode(int[].class, held));
      }
      steps.run(Wire.encode(int[].class, new int[] {edgeSplits}), own);
      return new Scanned(new byte[0], fingerprint, ReadSummary.EMPTY.counts());
    }

    @Override
    public void rescan(Steps steps, byte[] recorded, Predicate<RowStore.Extent> wanted) {
      scan(steps);
    }

    @Override
    public Step step(Placement placement, int worker, byte[] common, byte[] own, RowStore store) {
      int withEdges = Wire.decode(int[].class, common)[0];
      int[] splits = Wire.decode(int[].class, own);
      return new Step() {
        @Override
        public void send(TaskThreads threads) throws IOException {
          threads.forEach(
              splits.length,
              (thread, i) -> {
                RowStore.Writer writer = store.writer(0, thread);
                dictionary
                    .split(splits[i])
                    .forEachBatch(
                        splits[i] < withEdges
                            ? writer::addEdges
                            : (ids, _, _, count) -> writer.addVertices(ids, count));
                writer.finish();
              });
        }

        @Override
        public byte[] finish(TaskThreads threads) {
          return new byte[0];
        }

        @Override
        public byte[] combine(byte[] report, byte[] other) {
          return report;
        }
      };
    }
  }
}
