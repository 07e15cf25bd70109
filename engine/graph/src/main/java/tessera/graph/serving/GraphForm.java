package tessera.graph.serving;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import tessera.api.FileInput;
import tessera.core.input.LocalFiles;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.saved.Parts;
import tessera.core.saved.SavedForm;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.upgrade.EarlierLoad;
import tessera.formats.edges.EdgeOptions;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.ids.Partitioning;
import tessera.graph.provider.GraphProvider;
import tessera.graph.saved.GraphManifest;
import tessera.graph.saved.Import;
import tessera.graph.saved.PageWriter;
import tessera.graph.saved.PartFiles;
import tessera.graph.upgrade.EarlierGraph;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A graph is saved as the job {@code import} would save it, after its changes, filters and
 * grouping. A part is one partition's file of rows, and then its file of names. The job's table is
 * an ordinary one, whose input is that saved graph in a {@link GraphParts}.
 */
final class GraphForm implements SavedForm {
  private static final byte LOAD_STEP = 0;
  private static final byte CHECK_STEP = 1;

  /**
   * @param weighted whether the weights were kept
   * @param rules by which its names were spelt, and so those must be that a user lists or types
   * @param fixed how the vertices were numbered and cut, if tables on them were saved before the
   *     graph was
   */
  record Description(
      long vertices,
      long edges,
      boolean weighted,
      InputRules rules,
      Optional<EarlierGraph.Numbering> fixed) {}

  /** A part's summary: a manifest that lists it alone, if it has anything. */
  record Summary(long rowBytes, GraphManifest manifest) {}

  private final Graph graph;
  private final long tableBytesPerVertex;

  GraphForm(Graph graph, long tableBytesPerVertex) {
    this.graph = graph;
    this.tableBytesPerVertex = tableBytesPerVertex;
  }

  @Override
  public Parser parser(FileStore files, LocalFiles localFiles) {
    return new GraphParser(files, localFiles);
  }

  @Override
  public KernelInput table(Parts parts, LocalFiles localFiles) {
    GraphInput declared = graph.input();
    GraphParts files = new GraphParts(graph, parts);
    GraphInput input =
        new GraphInput(
            FileInput.of(files.directory),
            Optional.empty(),
            Optional.empty(),
            declared.undirected(),
            declared.weighted(),
            declared.use(),
            // If the rules were applied, the saved graph has names, and so text ids.
            declared.idsWithoutRules(),
            declared.relativeWeights() ? EdgeOptions.NONE.withRelativeWeights() : EdgeOptions.NONE,
            GraphInput.Changes.NONE);
    return GraphProvider.tableOf(
        graph,
        input,
        files,
        localFiles,
        tableBytesPerVertex,
        () -> files.description().fixed.map(EarlierGraph.Numbering::partitioning));
  }

  private final class GraphParser implements Parser {
    private final KernelInput table;
    private final InputRules rules;
    private final EarlierGraph earlierGraph;
    private Optional<EarlierGraph.Numbering> fixed = Optional.empty();

    GraphParser(FileStore files, LocalFiles localFiles) {
      GraphInput input = graph.input().under(files.rules()).toBeSaved();
      rules = files.rules();
      earlierGraph = new EarlierGraph(graph.input(), files, localFiles);
      table =
          GraphProvider.tableOf(
              new Graph(graph.index(), graph.name(), input, Graph.Reservation.NONE),
              input,
              files,
              localFiles,
              /* tableBytesPerVertex= */ 0,
              () -> fixed.map(EarlierGraph.Numbering::partitioning));
    }

    @Override
    public KernelInput table() {
      return table;
    }

    @Override
    public Parsed parse(Steps steps, Optional<EarlierLoad> earlier) throws IOException {
      if (earlier.isPresent()) {
        fixed = Optional.of(earlierGraph.check(earlier.get(), steps.tagged(CHECK_STEP)));
      }
      Loaded loaded = table.load(steps.tagged(LOAD_STEP), Optional.empty());
      earlierGraph.checkAgain();
      Map<String, Long> found = loaded.counts();
      var description =
          new Description(
              found.getOrDefault("vertices", 0L),
              found.getOrDefault("edges", 0L),
              graph.input().weighted(),
              rules,
              fixed);
      long edges = description.edges * (graph.input().undirected() ? 2 : 1);
      Map<String, Long> sizes = Map.of("vertices", description.vertices, "edges", edges);
      return new Parsed(
          earlier
              .map(then -> then.requireSameSizes(sizes, graph.input().location()))
              .orElse(Map.of("bad_records", found.getOrDefault("bad_records", 0L))),
          Wire.encode(Description.class, description));
    }

    @Override
    public Step step(Placement placement, int worker, byte[] common, byte[] own)
        throws IOException {
      byte[] command = Arrays.copyOfRange(common, 1, common.length);
      return common[0] == CHECK_STEP
          ? earlierGraph.step(placement, worker, command, own)
          : table.step(placement, worker, command, own);
    }

    @Override
    public Writer writer(Placement placement, int worker, byte[] description) {
      Optional<Partitioning> counted =
          Wire.decode(Description.class, description)
              .fixed
              .filter(EarlierGraph.Numbering::countsNames)
              .map(EarlierGraph.Numbering::partitioning);
      return (partition, thread, part) ->
          Wire.encode(Summary.class, write(partition, counted, placement, worker, thread, part));
    }

    private Summary write(
        int partition,
        Optional<Partitioning> counted,
        Placement placement,
        int worker,
        TaskThread thread,
        OutputStream part)
        throws IOException {
      KernelRun run = KernelRun.withoutTables(partition, thread, placement, worker);
      Graph.View own = (Graph.View) table.attach(run.tables(), placement, worker).view(run);
      GraphManifest manifest =
          PartFiles.write(
              own,
              graph.input().weighted(),
              () -> counted.isPresent() ? idsIn(counted.get(), partition) : Import.verticesOf(own),
              partition,
              () -> new PageWriter(part),
              () -> new PageWriter(part));
      return new Summary(PartFiles.rowBytes(manifest), manifest);
    }
  }

  /**
   * Every number in a partition's range. Changes leave names that are no vertex's, and without
   * those, the later names would get other numbers than the job's tables know them by.
   */
  private static LongStream idsIn(Partitioning partitioning, int partition) {
    int range = partitioning.ranges().rangeOfPartition(partition);
    return range < 0
        ? LongStream.empty()
        : LongStream.rangeClosed(
            partitioning.starts()[range],
            Math.min(partitioning.mostIn(range), partitioning.most()));
  }
}
