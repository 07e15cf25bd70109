package tessera.graph.names;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.api.Output;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.SplitRead;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.published.ShardReader;
import tessera.core.spi.FileStore;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.step.Handover;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.core.task.Scope;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.Grouping;
import tessera.formats.edges.LinkRules;
import tessera.formats.edges.NamedVertexFiles;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.input.ListedIds;
import tessera.graph.input.NameForm;
import tessera.graph.load.FileRows;
import tessera.graph.load.GraphFiles;
import tessera.graph.load.GraphTable;
import tessera.graph.load.RowSource;
import tessera.graph.load.RowStage;
import tessera.graph.saved.SavedGraph;
import tessera.graph.saved.SourceTables;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A {@link GraphTable}, and a dictionary if its vertices have names. <b>With numbers as ids every
 * call goes straight to that table</b>, so go there to follow a load. Every graph has this wrapper
 * because a saved graph or a list of vertices can give names, and only the driver looks at those.
 */
public final class AnyIdGraphTable implements KernelInput {
  /** Where the ids come from. */
  private enum Kind {
    /** The files have numbers, and that is all. */
    NUMBERS,
    /** The files have numbers, and a list gives each a name, as in Common Crawl's graphs. */
    NUMBERED_NAMES,
    /** The files have names: see {@link NamedRows}. */
    TEXT,
    /** The vertices are {@link Groups} of the names in the files. */
    GROUPS
  }

  // The first byte of each command.
  static final byte EDGES_STEP = 0;
  static final byte NAMES_STEP = 1;

  private static final String READ_LIST = "reading the list of names";

  private record Recorded(Kind kind, Optional<NameScan.Recorded> names, byte[] edges) {}

  private final Graph graph;
  private final GraphInput input;
  private final FileStore store;
  private final LocalFiles localFiles;
  private final NamedVertexFiles namedVertices;
  final GraphTable edges;

  // A worker's side of each kind of load. The driver's sides are made for each epoch.
  private final NamedRows namedRows;
  private final Groups groups;
  final WorkerNames names;
  private volatile Optional<Scope> epoch = Optional.empty();

  /**
   * @param tableOf makes the table, given the source of the rows if the files have numbers
   */
  public AnyIdGraphTable(
      Graph graph,
      GraphInput input,
      FileStore store,
      LocalFiles localFiles,
      Function<RowSource, GraphTable> tableOf) {
    this.graph = graph;
    this.input = input;
    this.store = store;
    this.localFiles = localFiles;
    namedVertices = new NamedVertexFiles(store);
    edges = tableOf.apply(new FileRows(input, filesOf(input)));
    StageRunner runner = edges.runner();
    runner.define(
        MergeBuckets.KIND,
        (command, machine) ->
            new MergeBuckets(
                Wire.decode(MergeBuckets.Plan.class, command),
                store,
                NameBlock.bytesFor(input),
                localFiles,
                machine));
    NameScan.define(
        runner,
        READ_LIST,
        /* weighted= */ false,
        /* numbered= */ true,
        (_, _) -> (split, writer, task) -> readList(split, writer, task.thread()));
    namedRows = new NamedRows(input, filesOf(input), localFiles, "");
    namedRows.define(runner, edges::rowOutput);
    groups = new Groups(input, filesOf(input.asSaved()), localFiles);
    groups.define(edges);
    names = new WorkerNames(edges, localFiles);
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
    Load load = new Load(steps, before);
    SourceTables sources =
        before.isPresent()
            ? SourceTables.in(before.get().counts())
            : SourceTables.of(input, load.files.saved(), store);
    return sources.addTo(load.run());
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    byte[] command = Arrays.copyOfRange(common, 1, common.length);
    if (common[0] == EDGES_STEP) {
      return edges.step(placement, worker, command, own);
    }
    if (input.keptName().isEmpty()) {
      namedRows.release();
    }
    groups.release();
    return names.step(placement, worker, command);
  }

  @Override
  public boolean prepare(Handover handover, TaskThreads threads) throws IOException {
    return edges.prepare(handover, names::isServedBy, threads);
  }

  @Override
  public byte[] handOver(byte[] request) {
    return edges.handOver(request);
  }

  @Override
  public Optional<KeyRanges> keys() {
    return edges.keys();
  }

  @Override
  public void connect(ShardReader.Nodes nodes) {
    epoch = Optional.of(nodes.scope());
  }

  @Override
  public void beginWaiting(TaskThread thread) {
    names.beginWaiting(thread, this::asRemoteRead);
  }

  @Override
  public void endWaiting() {
    names.endWaiting();
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    boolean writesIds = input.edgeOptions().outputFormat() != Output.Format.BINARY;
    if (names.exist()
        && writesIds
        && placement.machines().stream().map(Placement.Machine::host).distinct().count() > 1) {
      epoch.ifPresent(scope -> names.bringNear(placement.partitionsOf(worker), scope));
    }
    return names.exist()
        ? edges.attach(tables, placement, worker, this::idsFor)
        : edges.attach(tables, placement, worker);
  }

  @Override
  public byte[] answer(ByteBuffer question) {
    byte[] request = new byte[question.remaining()];
    question.get(request);
    return names.answer(request);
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

  @Override
  public String nameOf(String key) {
    return names.nameOf(key);
  }

  @Override
  public long bytes() {
    return edges.bytes() + names.heapBytes();
  }

  /**
   * On a worker, for a kept graph: each saved number's id in this load, if its names were numbered
   * anew.
   */
  public Optional<LongUnaryOperator> renumbering() {
    return namedRows.renumbering();
  }

  /** What the {@link GraphTable} recorded, within what {@link #load} returned. */
  static Loaded edgesIn(Loaded loaded) {
    return new Loaded(
        loaded.counts(), Wire.decode(Recorded.class, loaded.layout()).edges, loaded.sizes());
  }

  private GraphFiles filesOf(GraphInput read) {
    return GraphFiles.of(read, Storage.links(store, read.edgeOptions()), store);
  }

  private byte[] asRemoteRead(byte[] request) {
    return KernelInput.request(graph, request.length).put(request).array();
  }

  private TextIds idsFor(KernelRun run) {
    Speller speller = names.speller(run.thread(), this::asRemoteRead);
    ListedIds listed =
        new ListedIds(
            graph
                .input()
                .under(store.rules())
                .normalizingIf(speller.dictionary.layout.form() == NameForm.NORMAL),
            store);
    return new TextIds(speller, edges, run, listed);
  }

  private SplitRead.Outcome readList(SplitRead task, ChunkWriter writer, TaskThread thread)
      throws IOException {
    SortKeys sortKeys = new SortKeys();
    WorkerNames.Check check = checkOf(task.split().location());
    int checksum =
        namedVertices.readNames(
            task.split(),
            (vertex, name, start, end) -> {
              thread.checkAborted();
              if (input.edgeOptions().grouping().isEmpty()) {
                check.requireWritable(name, start, end);
              }
              writer.add(sortKeys.numbered(vertex, name, start, end));
            });
    // The graph's loader reads the same list, and counts its bad records.
    return new SplitRead.Outcome(checksum, BadRecords.NONE, new byte[0]);
  }

  private WorkerNames.Check checkOf(String location) {
    return new WorkerNames.Check(location, input.edgeOptions().outputFormat());
  }

  /** The rows of pages whose hosts can be found. */
  private final class WithHosts implements RowSource {
    private final NamedRows.Numbered pages;

    WithHosts(NamedRows.Numbered pages) {
      this.pages = pages;
    }

    @Override
    public Scanned scan(Stages stages) throws IOException {
      return pages.scan(stages);
    }

    @Override
    public Optional<Names> names() throws IOException {
      Numbering numbering = pages.names.numbering;
      return Optional.of(new Names(numbering.buckets(), numbering.firstIds()));
    }

    @Override
    public List<RowStage> again(Stages stages, byte[] recorded) throws IOException {
      return pages.again(stages, recorded);
    }

    @Override
    public long distributeHosts(Stages stages) throws IOException {
      return groups.new Numbered(stages, pages).distribute();
    }
  }

  /** The driver's work in one epoch. */
  private final class Load {
    private final Steps steps;
    private final Stages stages;
    private final Optional<Loaded> before;
    private final Optional<Recorded> recorded;
    private final GraphFiles files;

    Load(Steps steps, Optional<Loaded> before) {
      this.steps = steps;
      this.before = before;
      stages = GraphTable.stagesOf(steps.tagged(EDGES_STEP));
      recorded = before.map(loaded -> Wire.decode(Recorded.class, loaded.layout()));
      // An earlier epoch may have ended before its check did.
      files =
          before.isEmpty()
              ? filesOf(input)
                  .checkedAgainst(
                      input,
                      saved -> SavedNames.of(saved.manifest()).form(),
                      stages.isResumed() ? _ -> {} : steps::note,
                      steps)
              : filesOf(input);
    }

    Loaded run() throws IOException {
      if (recorded.filter(each -> each.kind == Kind.NUMBERS).isPresent()) {
        return loadEdges(Kind.NUMBERS, Optional.empty(), new FileRows(input, files));
      }
      Optional<SavedGraph> saved = files.saved();
      SavedNames savedNames =
          saved.map(each -> SavedNames.of(each.manifest())).orElse(SavedNames.NONE);
      boolean hasNames = !savedNames.blocks().isEmpty();
      boolean grouped = input.edgeOptions().grouping().isPresent();
      Optional<NamedVertexFiles.Layout> parts =
          hasNames ? Optional.empty() : namedVertices.detect(input.files(), input.vertexFiles());
      if (parts.isPresent()
          || savedNames.numbered()
          || (!hasNames && (saved.isPresent() || input.ids() == GraphInput.Ids.NUMBERS))) {
        input.edgeOptions().links().refuseForNumbers(input.location());
      }
      if (parts.isPresent() || savedNames.numbered()) {
        if (grouped) {
          throw new BadInputException(
              input.location() + ": --by needs URLs as ids, and this graph has numbers with names");
        }
        return loadNumberedNames(parts, savedNames);
      } else if (input.ids() == GraphInput.Ids.NUMBERS && !hasNames) {
        return loadEdges(Kind.NUMBERS, Optional.empty(), new FileRows(input, files));
      } else if (saved.isPresent() && !hasNames) {
        throw new BadInputException(
            input.location()
                + ": this saved graph has numbers as ids; leave out --ids text and --by");
      } else if (hasNames
          && input.edgeOptions().idChoice() == EdgeOptions.IdChoice.STATED_NUMBERS
          && !store.rules().isEarlier()) {
        throw new BadInputException(
            input.location() + ": this saved graph has text ids; leave out --ids numbers");
      } else if (grouped && (hasNames || !input.changes().locations().isEmpty())) {
        return loadGroups(savedNames);
      }
      return loadText(savedNames);
    }

    private Loaded loadNumberedNames(Optional<NamedVertexFiles.Layout> parts, SavedNames saved)
        throws IOException {
      Optional<FileInput> list = parts.map(NamedVertexFiles.Layout::vertices);
      String location = list.map(FileInput::name).orElse(input.location());
      NameScan scan =
          new NameScan(
              stages,
              READ_LIST,
              bytes ->
                  list.isPresent()
                      ? List.of(files.reader().ofLists().split(list.get(), bytes))
                      : List.of(),
              LinkRules.Reading.NONE,
              new MergeBuckets.Command(location, true),
              saved,
              recordedNames(Kind.NUMBERED_NAMES));
      if (before.isEmpty()) {
        stages.use(scan.numbering.buckets());
      }
      GraphFiles numbered = parts.isPresent() ? files.with(parts.get().edges(), list) : files;
      Loaded loaded =
          loadEdges(Kind.NUMBERED_NAMES, Optional.of(scan), new FileRows(input, numbered));
      // Changes may add as many vertices as they drop.
      boolean doubtful =
          loaded.counts().getOrDefault("vertices", 0L) != scan.numbering.keys()
              || !input.changes().locations().isEmpty()
              || mayBeUnwritable(saved);
      announce(
          scan.numbering.locate(NameForm.AS_WRITTEN),
          scan,
          Optional.of(location).filter(_ -> doubtful && before.isEmpty()));
      return loaded;
    }

    private Loaded loadText(SavedNames saved) throws IOException {
      NamedRows.Numbered rows =
          new NamedRows(input, files, localFiles, "")
              .number(stages, saved, recordedNames(Kind.TEXT));
      Loaded loaded = loadEdges(Kind.TEXT, Optional.of(rows.names), new WithHosts(rows));
      if (input.keptName().isPresent()) {
        // Columns are read through it, also in an epoch that has read no rows.
        rows.distributeShifts(stages);
      }
      announce(
          rows.names.numbering.locate(formAfter(saved)),
          rows.names,
          Optional.of(input.location()).filter(_ -> mayBeUnwritable(saved) && before.isEmpty()));
      return loaded;
    }

    /**
     * What a graph records of such ids settles it only for a kept graph without changes. Changes
     * may drop the id, and the files of a graph that 0.1.0 saved look as if it had none.
     */
    private boolean mayBeUnwritable(SavedNames saved) {
      return !saved.blocks().isEmpty()
          && input.edgeOptions().outputFormat() != Output.Format.BINARY
          && (input.keptName().isEmpty() || !input.changes().locations().isEmpty());
    }

    private NameForm formAfter(SavedNames saved) {
      Optional<Grouping> grouping = input.edgeOptions().grouping();
      if (grouping.isPresent()) {
        return grouping.get() instanceof Grouping.ByHost
                || grouping.get() instanceof Grouping.ByDomain
            ? NameForm.HOSTS
            : NameForm.AS_WRITTEN;
      }
      return saved.blocks().isEmpty() && input.edgeOptions().links().reading().normalize()
          ? NameForm.NORMAL
          : saved.form();
    }

    private Loaded loadGroups(SavedNames saved) throws IOException {
      Groups grouping = new Groups(input, files, localFiles);
      NamedRows.Numbered pages = grouping.pages.number(stages, saved, recordedNames(Kind.GROUPS));
      Groups.Numbered rows = grouping.new Numbered(stages, pages);
      Loaded loaded = loadEdges(Kind.GROUPS, Optional.of(pages.names), rows);
      announce(rows.numbering.locate(formAfter(saved)), pages.names, Optional.empty());
      return loaded;
    }

    private Optional<NameScan.Recorded> recordedNames(Kind found) {
      requireSame(found);
      return recorded.flatMap(Recorded::names);
    }

    private void requireSame(Kind found) {
      if (recorded.filter(each -> each.kind != found).isPresent()) {
        throw Scan.changed(input.location());
      }
    }

    private Loaded loadEdges(Kind found, Optional<NameScan> scan, RowSource rows)
        throws IOException {
      requireSame(found);
      Optional<Loaded> edgesBefore = before.map(AnyIdGraphTable::edgesIn);
      Loaded built = edges.load(steps.tagged(EDGES_STEP), stages, rows, edgesBefore);
      Recorded all = new Recorded(found, scan.map(each -> each.recorded), built.layout());
      return new Loaded(built.counts(), Wire.encode(Recorded.class, all), built.sizes());
    }

    /** What was read is kept only to spare a recovery the parsing, so it yields to a full disk. */
    private void announce(Dictionary.Layout layout, NameScan read, Optional<String> checked) {
      read.dropOn(
          WorkerNames.announce(
              steps.tagged(NAMES_STEP), layout, checked.map(AnyIdGraphTable.this::checkOf)));
    }
  }
}
