package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.ScanStep;
import tessera.core.input.Split;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.spi.FileStore;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Work;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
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
import tessera.graph.load.GraphTable;
import tessera.graph.load.RowSource;
import tessera.graph.load.RowStage;
import tessera.graph.rows.RowOutput;
import tessera.graph.rows.RowWriter;
import tessera.graph.saved.SavedGraph;
import tessera.graph.values.ListedIds;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A {@link GraphTable}, and a dictionary if its vertices have names. <b>With numbers as ids every
 * call goes straight to that table</b>, so go there to follow a load. Every graph has this wrapper
 * because a saved graph or a list of vertices can give names, and only the driver looks at those.
 */
public final class AnyIdGraphTable implements KernelInput {
  /** Text makes an input ten times as large. With more splits than this, they are made larger. */
  private static final int MANY_SPLITS = 1 << 14;

  /** Where the ids come from. It is the first byte of the commands that load the edges. */
  private enum Kind {
    /** The files have numbers, and that is all. */
    NUMBERS,
    /** The files have numbers, and a list gives each a name, as in Common Crawl's graphs. */
    NUMBERED_NAMES,
    /** The files have names, which the dictionary numbers. */
    TEXT,
    /** The dictionary numbers the {@link Groups} of another graph's names. */
    GROUPS
  }

  // The first bytes of the other commands.
  private static final byte DICTIONARY_STEP = -1;
  private static final byte GROUPS_STEP = -2;
  private static final byte PAGES_STEP = -3;

  private static final String TRANSLATE = "numbering rows";

  /** {@code pages} is the load of the graph that {@link Groups} starts from. */
  private record Recorded(
      Kind kind, Optional<DictionaryLoader.Recorded> names, Optional<Loaded> pages, byte[] edges) {
    static Recorded in(Loaded loaded) {
      return Wire.decode(Recorded.class, loaded.layout());
    }
  }

  private final Graph graph;
  private final GraphInput input;
  private final EdgeReader reader;
  private final FileStore store;
  private final NamedVertexFiles namedVertices;
  private final BiFunction<GraphInput, RowSource, GraphTable> tableOf;
  private final DictionaryWorker dictionary;
  private final Optional<Groups> groups;
  private final GraphTable edges;

  /** On a worker, what the edges' last step was for. Every epoch has one before any kernel runs. */
  private volatile Kind kind = Kind.NUMBERS;

  private volatile Map<String, String> hotNames = Map.of();

  public AnyIdGraphTable(
      Graph graph,
      GraphInput input,
      FileStore store,
      LocalFiles files,
      BiFunction<GraphInput, RowSource, GraphTable> tableOf) {
    this.graph = graph;
    this.input = input;
    this.store = store;
    this.tableOf = tableOf;
    reader = Storage.links(store, input.edgeOptions());
    namedVertices = new NamedVertexFiles(store);
    dictionary = new DictionaryWorker(new ForDictionary(), store, files);
    groups =
        input
            .edgeOptions()
            .grouping()
            .map(_ -> new AnyIdGraphTable(graph, input.asSaved(), store, files, tableOf))
            .map(pages -> new Groups(input, pages, dictionary));
    // That of a worker, whose commands say which rows they are about.
    edges =
        tableOf.apply(
            input, new Rows(GraphFiles.of(input, reader, store), 0, 0, new double[0], false));
  }

  /** The input as it is, or only its numbered edges if its files give the vertices names. */
  public static GraphInput edgesOf(GraphInput input, FileStore store) throws IOException {
    return new NamedVertexFiles(store)
        .detect(input.files(), input.vertexFiles())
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
    return new Load(steps, before).run();
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    byte[] command = Arrays.copyOfRange(common, 1, common.length);
    return switch (common[0]) {
      case DICTIONARY_STEP -> dictionary.step(placement, worker, command, own);
      case GROUPS_STEP ->
          dictionary.answering(
              (threads, report) -> groups.orElseThrow().offerParts(worker, threads, report));
      case PAGES_STEP -> groups.orElseThrow().pages().step(placement, worker, command, own);
      default -> {
        kind = Kind.values()[common[0]];
        yield edges.step(placement, worker, command, own);
      }
    };
  }

  @Override
  public Optional<KeyRanges> keys() {
    return edges.keys();
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return kind == Kind.NUMBERS
        ? edges.attach(tables, placement, worker)
        : edges.attach(tables, placement, worker, this::idsFor);
  }

  @Override
  public byte[] answer(ByteBuffer question) {
    byte[] request = new byte[question.remaining()];
    question.get(request);
    return kind == Kind.NUMBERS ? edges.answer(question) : dictionary.answer(request);
  }

  @Override
  public String name() {
    return graph.name();
  }

  @Override
  public List<HotKey> hotKeys() {
    return edges.hotKeys().stream()
        .map(hot -> new HotKey(name(), nameOf(hot.key()), hot.updates()))
        .toList();
  }

  /** It knows the names of the vertices that most of this worker's edges lead to. */
  @Override
  public String nameOf(String key) {
    return hotNames.getOrDefault(key, key);
  }

  @Override
  public long bytes() {
    return edges.bytes();
  }

  DictionaryWorker dictionary() {
    return dictionary;
  }

  GraphTable edges() {
    return edges;
  }

  private TextIds idsFor(KernelRun run) {
    UnaryOperator<byte[]> envelope =
        request -> KernelInput.request(graph, request.length).put(request).array();
    return new TextIds(
        dictionary.dictionary(run.thread(), envelope),
        edges.keysOf(run.partition()),
        run,
        new ListedIds(graph.input().under(store.rules()), store));
  }

  /** The driver's work in one epoch. */
  private final class Load {
    private final Steps steps;
    private final Optional<Loaded> before;
    private final Optional<Recorded> recorded;
    private final GraphFiles files;
    private Optional<DictionaryLoader.Recorded> names = Optional.empty();
    private Optional<Loaded> pages = Optional.empty();

    Load(Steps steps, Optional<Loaded> before) {
      this.steps = steps;
      this.before = before;
      recorded = before.map(Recorded::in);
      GraphFiles listed = GraphFiles.of(input, reader, store);
      files = before.isEmpty() ? listed.checkedAgainst(input, steps::note) : listed;
    }

    Loaded run() throws IOException {
      if (recorded.filter(each -> each.kind == Kind.NUMBERS).isPresent()) {
        return loadEdges(Kind.NUMBERS, new FileRows(input, files));
      }
      Optional<SavedGraph> saved = files.saved();

      SavedNames savedNames =
          saved.map(each -> SavedNames.of(each.manifest())).orElse(SavedNames.NONE);
      boolean hasNames = !savedNames.blocks().isEmpty();
      Optional<NamedVertexFiles.Layout> parts =
          hasNames ? Optional.empty() : namedVertices.detect(input.files(), input.vertexFiles());
      if (parts.isPresent() || savedNames.numbered()) {
        return loadNumberedNames(parts, savedNames);
      } else if (input.ids() == GraphInput.Ids.NUMBERS && !hasNames) {
        return loadEdges(Kind.NUMBERS, new FileRows(input, files));
      } else if (saved.isPresent() && !hasNames) {
        throw new BadInputException(
            input.location()
                + ": this saved graph has numbers as ids; leave out --ids text and --by");
      } else if (groups.isPresent() && (hasNames || !input.changes().locations().isEmpty())) {
        return loadGroups(groups.get());
      }
      return loadText(savedNames);
    }

    private Loaded loadNumberedNames(Optional<NamedVertexFiles.Layout> parts, SavedNames saved)
        throws IOException {
      if (groups.isPresent()) {
        throw new BadInputException(
            input.location() + ": --by needs URLs as ids, and this graph has numbers with names");
      }
      Optional<FileInput> list = parts.map(NamedVertexFiles.Layout::vertices);
      String location = list.map(FileInput::name).orElse(input.location());
      DictionaryLoader loader = loader(location, true, saved);
      long keys =
          number(
                  loader,
                  bytes -> list.isPresent() ? List.of(reader.split(list.get(), bytes)) : List.of())
              .keys();
      GraphFiles numbered = parts.isPresent() ? files.with(parts.get().edges(), list) : files;
      Loaded loaded = loadEdges(Kind.NUMBERED_NAMES, new FileRows(input, numbered));
      // Changes may add as many vertices as they drop.
      loader.finish(
          loaded.counts().getOrDefault("vertices", 0L) != keys
              || !input.changes().locations().isEmpty());
      return loaded;
    }

    private Loaded loadText(SavedNames saved) throws IOException {
      DictionaryLoader loader = loader(input.location(), false, saved);
      DictionaryLoader.Recorded read = number(loader, this::splitText);
      Rows rows =
          new Rows(
              files, read.loadId(), read.badRecords(), loader.speeds(), !saved.blocks().isEmpty());
      Loaded loaded = loadEdges(Kind.TEXT, rows);
      loader.finish(false);
      return loaded;
    }

    private Loaded loadGroups(Groups grouping) throws IOException {
      pages =
          Optional.of(
              grouping.pages().load(steps.tagged(PAGES_STEP), recorded.flatMap(Recorded::pages)));
      DictionaryLoader.Recorded ofPages = Recorded.in(pages.get()).names.orElseThrow();
      DictionaryLoader loader = loader(input.location(), false, SavedNames.NONE);
      loader.collect(
          ofPages.loadId(), () -> grouping.lookUp(steps.tagged(GROUPS_STEP)), ofPages.keys());
      Rows rows = new Rows(files, ~ofPages.loadId(), ofPages.badRecords(), new double[0], false);
      rows.ofGroups = true;
      Loaded loaded = loadEdges(Kind.GROUPS, rows);
      loader.finish(false);
      return loaded;
    }

    private DictionaryLoader loader(String location, boolean numbered, SavedNames saved) {
      return new DictionaryLoader(steps.tagged(DICTIONARY_STEP), location, numbered, saved);
    }

    private DictionaryLoader.Recorded number(DictionaryLoader loader, Scan.Source source)
        throws IOException {
      names =
          Optional.of(
              recorded.isEmpty()
                  ? loader.load(source)
                  : loader.reload(
                      source,
                      recorded.get().names.orElseThrow(() -> Scan.changed(input.location()))));
      return names.get();
    }

    private Loaded loadEdges(Kind found, RowSource rows) throws IOException {
      if (recorded.filter(each -> each.kind != found).isPresent()) {
        throw Scan.changed(input.location());
      }
      Loaded built =
          tableOf
              .apply(input, rows)
              .load(
                  steps.tagged((byte) found.ordinal()),
                  before.map(
                      each -> new Loaded(each.counts(), Recorded.in(each).edges, each.sizes())));
      Recorded all = new Recorded(found, names, pages, built.layout());
      return new Loaded(built.counts(), Wire.encode(Recorded.class, all), built.sizes());
    }

    /** All files but a saved graph's, whose rows are read once its names have their ids. */
    private List<List<Split>> splitText(long splitBytes) throws IOException {
      List<List<Split>> usual = files.split(splitBytes);
      List<List<Split>> inputs =
          usual.stream().mapToInt(List::size).sum() > MANY_SPLITS
              ? files.split(4 * splitBytes)
              : usual;
      return IntStream.range(0, inputs.size())
          .mapToObj(each -> GraphFiles.isSaved(each) ? List.<Split>of() : inputs.get(each))
          .toList();
    }
  }

  /**
   * Gives the graph's loader rows with the dictionary's ids: those of the chunks or the groups, and
   * then any of a saved graph. Its fields are for the driver.
   */
  private final class Rows implements RowSource {
    private final long fingerprint;
    private final long badRecords;
    private final double[] speeds;
    private final boolean fromSavedGraph;
    private final FileRows numbered;
    private boolean ofGroups;

    Rows(
        GraphFiles files,
        long fingerprint,
        long badRecords,
        double[] speeds,
        boolean fromSavedGraph) {
      numbered =
          new FileRows(
              input,
              files.edgesAlone(),
              fingerprint,
              rows -> {
                if (kind == Kind.TEXT) {
                  dictionary.function().addTo(rows);
                }
              });
      this.speeds = speeds;
      this.fingerprint = fingerprint;
      this.badRecords = badRecords;
      this.fromSavedGraph = fromSavedGraph;
    }

    @Override
    public Scanned scan(Stages stages) throws IOException {
      Stage translated = translate(stages);
      long skipped =
          badRecords
              + groups
                  .map(each -> each.checkBadRecords(stages.summaries(translated), stages))
                  .orElse(0L);
      Map<String, Long> counts = Map.of("bad_records", skipped);
      List<RowStage> rows = new ArrayList<>(List.of(new RowStage(translated, List.of())));
      if (!fromSavedGraph) {
        return new Scanned(rows, new byte[0], counts, speeds);
      }
      Scanned saved = numbered.scan(stages);
      rows.addAll(saved.rows());
      return new Scanned(
          rows, saved.recorded(), counts, speeds.length > 0 ? speeds : saved.speeds());
    }

    @Override
    public List<RowStage> again(Stages stages, byte[] recorded) throws IOException {
      // A chunk's sites lie all over the order of the ids, so any chunk may feed any partition.
      List<RowStage> rows = new ArrayList<>(List.of(new RowStage(translate(stages), List.of())));
      if (fromSavedGraph) {
        rows.addAll(numbered.again(stages, recorded));
      }
      return rows;
    }

    @Override
    public void define(StageRunner runner, Function<Placement.Machine, RowOutput> outputs) {
      numbered.define(runner, outputs);
      runner.define(
          TRANSLATE,
          (command, machine) -> {
            int lanes = Wire.decode(Integer.class, command);
            RowOutput output = outputs.apply(machine);
            Work work =
                task -> {
                  RowWriter writer = output.writer(task);
                  long skipped = 0;
                  if (kind == Kind.GROUPS) {
                    skipped = groups.orElseThrow().translate(task.index(), writer, task.thread());
                  } else {
                    dictionary.translate(task.index() % lanes, lanes, writer, input.weighted());
                  }
                  writer.finish();
                  return Wire.encode(Long.class, skipped);
                };
            return work.atMost(output.maxThreads());
          });
    }

    /** Its tasks read what their workers hold in this epoch, so earlier results are of no use. */
    private Stage translate(Stages stages) {
      Placement placement = stages.placement();
      int lanes =
          placement.machines().stream().mapToInt(Placement.Machine::threads).max().orElse(1);
      IntUnaryOperator workerOf = ofGroups ? placement::ownerOf : task -> task / lanes;
      int tasks = ofGroups ? placement.partitions() : lanes * placement.workers();
      Stage stage =
          Stage.of(TRANSLATE, Wire.encode(Integer.class, lanes), tasks)
              .identifiedBy(fingerprint)
              .preferring(workerOf);
      stages.drop(stage);
      stages.place(stage, workerOf);
      return stage;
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
        SortKeys sortKeys = new SortKeys();
        int checksum =
            namedVertices.readNames(
                task.split(),
                (vertex, name, start, end) -> {
                  thread.checkAborted();
                  writer.addName(sortKeys.numbered(vertex, name, start, end));
                });
        // The graph's loader reads the same list, and counts its bad records.
        return new ScanStep.Outcome(checksum, BadRecords.NONE, new byte[0]);
      }
      Columns ofEdges = input.weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS;
      Columns columns = GraphFiles.columnsOf(task.input(), ofEdges);
      ReadSummary summary =
          reader.readText(
              columns == Columns.IDS
                  ? new ListedIds(input, store).withSyntax(task.split())
                  : task.split(),
              columns,
              edges -> {
                thread.checkAborted();
                writer.add(edges, GraphFiles.precedenceOf(task.input()));
              });
      return new ScanStep.Outcome(
          summary.checksum(),
          summary.badRecords(),
          Wire.encode(ReadSummary.class, summary.withoutBadRecords()));
    }

    @Override
    public void collect(Function<TaskThread, ChunkWriter> writers, TaskThreads threads)
        throws IOException {
      groups.orElseThrow().collect(writers, threads);
    }

    @Override
    public void label(Dictionary names, int[] checkedPartitions, String location) {

      try {
        for (int partition : checkedPartitions) {
          DenseKeys vertices = edges.keysOf(partition);
          for (int index = 0; index < vertices.count(); index++) {
            names.nextName(vertices.id(index));
          }
        }
        Map<String, String> byNumber = new HashMap<>();
        for (HotKey hot : edges.hotKeys()) {
          byNumber.put(hot.key(), names.nameOf(Long.parseUnsignedLong(hot.key())).text());
        }
        hotNames = byNumber;
      } catch (Dictionary.NoSuchId missing) {
        throw new BadInputException(
            location + ": has no name for the vertex " + Long.toUnsignedString(missing.id));
      }
    }
  }
}
