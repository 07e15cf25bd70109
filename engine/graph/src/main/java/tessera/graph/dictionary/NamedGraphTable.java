package tessera.graph.dictionary;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.ScanStep;
import tessera.core.input.Split;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.spi.FileStore;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.core.table.dense.DenseKeys;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.NamedVertexFiles;
import tessera.formats.edges.ReadSummary;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.load.FileRows;
import tessera.graph.load.GraphFiles;
import tessera.graph.load.RowSource;
import tessera.graph.rows.RowStore;
import tessera.graph.view.GraphTable;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A graph whose vertices may have names: a {@link GraphTable} of numbers, and a dictionary if it
 * needs one. The files can give names that no option asks for, and only the driver looks at them.
 */
public final class NamedGraphTable implements KernelInput {
  /** Text makes an input ten times as large. With more splits than this, they are made larger. */
  private static final int MANY_SPLITS = 1 << 14;

  /** The first byte of a command says whose step it is. */
  private enum Kind {
    /** The files have numbers, and that is all. */
    NUMBERS,
    /** The files have numbers, and a list gives each a name, as in Common Crawl's graphs. */
    NUMBERED_NAMES,
    /** The files have names, which the dictionary numbers. */
    TEXT
  }

  private static final byte DICTIONARY_STEP = -1;

  private record Recorded(Kind kind, Optional<DictionaryLoader.Recorded> names, byte[] edges) {}

  private final Graph graph;
  private final GraphInput input;
  private final EdgeReader reader;
  private final FileStore store;
  private final NamedVertexFiles namedVertices;
  private final Function<RowSource, GraphTable> tableOf;
  private final DictionaryWorker dictionary;
  private final GraphTable fromNumbers;
  private final GraphTable fromText;

  /** On a worker, what the edges' last step was for. Every epoch has one before any kernel runs. */
  private volatile Kind kind = Kind.NUMBERS;

  private volatile List<HotKey> namedHotKeys = List.of();

  public NamedGraphTable(
      Graph graph, FileStore store, LocalFiles files, Function<RowSource, GraphTable> tableOf) {
    this.graph = graph;
    this.store = store;
    this.tableOf = tableOf;
    input = graph.input();
    reader = Storage.links(store, input.edgeOptions());
    namedVertices = new NamedVertexFiles(store);
    dictionary = new DictionaryWorker(new ForDictionary(), store, files);
    fromNumbers = tableOf.apply(new FileRows(input, GraphFiles.of(input, reader, store)));
    fromText = tableOf.apply(new TranslatedRows(null));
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
  public Loaded load(Steps steps, Optional<Loaded> before) throws IOException {
    Optional<Recorded> recorded = before.map(each -> Wire.decode(Recorded.class, each.layout()));
    Optional<NamedVertexFiles.Layout> parts =
        recorded.filter(each -> each.kind != Kind.NUMBERED_NAMES).isPresent()
            ? Optional.empty()
            : namedVertices.detect(input.files(), input.vertices());
    Kind found =
        parts.isPresent()
            ? Kind.NUMBERED_NAMES
            : input.ids() == GraphInput.Ids.TEXT ? Kind.TEXT : Kind.NUMBERS;
    Steps edgeSteps = steps.tagged((byte) found.ordinal());
    Optional<Loaded> edgesBefore =
        before.map(each -> new Loaded(each.counts(), recorded.orElseThrow().edges, each.sizes()));
    if (found == Kind.NUMBERS) {
      return record(found, Optional.empty(), fromNumbers.load(edgeSteps, edgesBefore));
    }

    Steps nameSteps = steps.tagged(DICTIONARY_STEP);
    DictionaryLoader loader =
        parts.isPresent()
            ? new DictionaryLoader(nameSteps, parts.get().vertices().name(), true, List.of())
            : new DictionaryLoader(nameSteps, input.location(), false, List.of());
    Scan.Source source =
        parts.isPresent()
            ? splitBytes -> List.of(reader.split(parts.get().vertices(), splitBytes))
            : this::splitText;
    DictionaryLoader.Recorded names =
        recorded.isEmpty()
            ? loader.load(source)
            : loader.reload(source, recorded.get().names.orElseThrow());
    RowSource rows =
        parts.isPresent()
            ? new FileRows(
                input,
                new GraphFiles(
                    parts.get().edges(),
                    Optional.of(parts.get().vertices()),
                    input.changes(),
                    reader,
                    store))
            : new TranslatedRows(names);
    Loaded edges = tableOf.apply(rows).load(edgeSteps, edgesBefore);
    loader.finish(parts.isPresent() && edges.counts().getOrDefault("vertices", 0L) != names.keys());
    return record(found, Optional.of(names), edges);
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    byte[] command = Arrays.copyOfRange(common, 1, common.length);
    if (common[0] == DICTIONARY_STEP) {
      return dictionary.step(placement, worker, command, own);
    }
    kind = Kind.values()[common[0]];
    return edges().step(placement, worker, command, own);
  }

  @Override
  public Optional<KeyRanges> keys() {
    return edges().keys();
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    if (kind == Kind.NUMBERS) {
      return edges().attach(tables, placement, worker);
    }
    return edges()
        .attach(tables, placement, worker, this::idsFor)
        .answering(
            question -> {
              byte[] request = new byte[question.remaining()];
              question.get(request);
              return dictionary.answer(request);
            });
  }

  @Override
  public String name() {
    return graph.name();
  }

  @Override
  public List<HotKey> hotKeys() {
    return kind == Kind.NUMBERS ? edges().hotKeys() : namedHotKeys;
  }

  @Override
  public long bytes() {
    return edges().bytes();
  }

  private GraphTable edges() {
    return kind == Kind.TEXT ? fromText : fromNumbers;
  }

  private TextIds idsFor(KernelRun run) {
    UnaryOperator<byte[]> envelope =
        request -> KernelInput.request(graph, request.length).put(request).array();
    return new TextIds(
        dictionary.dictionary(run.thread(), envelope), edges().keysOf(run.partition()), run);
  }

  private static Loaded record(Kind kind, Optional<DictionaryLoader.Recorded> names, Loaded edges) {
    byte[] layout = Wire.encode(Recorded.class, new Recorded(kind, names, edges.layout()));
    return new Loaded(edges.counts(), layout, edges.sizes());
  }

  private List<List<Split>> splitText(long splitBytes) throws IOException {
    List<Split> edges = reader.split(input.files(), splitBytes);
    return List.of(
        edges.size() > MANY_SPLITS ? reader.split(input.files(), 4 * splitBytes) : edges,
        input.vertexFiles().isPresent()
            ? reader.split(input.vertexFiles().get(), splitBytes)
            : List.of());
  }

  /** The rows of the dictionary's chunks. Workers keep those, so no file is read again here. */
  private final class TranslatedRows implements RowSource {
    /** Null on workers. */
    private final DictionaryLoader.@Nullable Recorded names;

    TranslatedRows(DictionaryLoader.@Nullable Recorded names) {
      this.names = names;
    }

    @Override
    public Scanned scan(Steps steps) {
      DictionaryLoader.Recorded read = Objects.requireNonNull(names);
      ReadSummary.EMPTY.notes(input.files(), input.weighted()).forEach(steps::note);
      steps.run(new byte[0], Map.of());
      return new Scanned(
          new byte[0], read.splits().files(), Map.of("bad_records", read.badRecords()));
    }

    @Override
    public void rescan(Steps steps, byte[] recorded, Predicate<RowStore.Extent> wanted) {
      // A chunk's sites lie all over the order of the ids, so any chunk may feed any partition.
      steps.run(new byte[0], Map.of());
    }

    @Override
    public Step step(Placement placement, int worker, byte[] common, byte[] own, RowStore store) {
      return dictionary.translate(store);
    }
  }

  private final class ForDictionary implements DictionaryWorker.Graph {
    @Override
    public boolean weighted() {
      return input.weighted();
    }

    @Override
    public ScanStep.Outcome read(
        ScanStep.Task task, boolean numbered, ChunkWriter writer, TaskThread thread)
        throws IOException {
      if (numbered) {
        int checksum =
            namedVertices.readNames(
                task.split(),
                (vertex, name, start, end) -> {
                  thread.checkAborted();
                  writer.addNumbered(vertex, name, start, end);
                });
        // The graph's loader reads the same list, and counts its bad records.
        return new ScanStep.Outcome(checksum, BadRecords.NONE, new byte[0]);
      }
      Columns ofEdges = input.weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS;
      ReadSummary summary =
          reader.readText(
              task.split(),
              task.input() == 0 ? ofEdges : Columns.IDS,
              edges -> {
                thread.checkAborted();
                writer.add(edges, 0);
              });
      return new ScanStep.Outcome(summary.checksum(), summary.badRecords(), new byte[0]);
    }

    @Override
    public void label(Dictionary names, int[] checkedPartitions, String location) {
      try {
        for (int partition : checkedPartitions) {
          DenseKeys vertices = edges().keysOf(partition);
          for (int from = 0; from < vertices.count(); from += Dictionary.KEYS_PER_REQUEST) {
            var _ =
                names.namesOf(Dictionary.idsIn(vertices, from, Dictionary.KEYS_PER_REQUEST)).get();
          }
        }
        List<HotKey> hot = edges().hotKeys();
        long[] ids = hot.stream().mapToLong(each -> Long.parseUnsignedLong(each.key())).toArray();
        Dictionary.Names found = names.namesOf(Dictionary.ascending(ids)).get();
        namedHotKeys =
            IntStream.range(0, ids.length)
                .mapToObj(
                    i ->
                        new HotKey(name(), found.text(found.indexOf(ids[i])), hot.get(i).updates()))
                .toList();
      } catch (Dictionary.NoSuchId missing) {
        throw new BadInputException(
            location + ": has no name for the vertex " + Long.toUnsignedString(missing.id));
      }
    }
  }
}
