package tessera.graph.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.api.FileInput;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.spi.FileStore;
import tessera.core.step.Steps;
import tessera.formats.edges.EdgeFiles;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.records.RecordFiles;
import tessera.graph.GraphInput;
import tessera.graph.input.ChangeBatches;
import tessera.graph.input.ListedIds;
import tessera.graph.input.NameForm;
import tessera.graph.input.OptionCheck;
import tessera.graph.rows.StoredBlock;
import tessera.graph.saved.SavedGraph;

/**
 * Lists all the files of a graph for one scan. The scan's inputs are the saved graph, the edges,
 * the listed vertices, the redirects, the removed ids, and then each batch of changes; those that
 * are absent are empty.
 *
 * @param manifest that of the saved graph. It is read once, so that names and rows cannot come from
 *     two graphs if the input is replaced during a load
 * @param graph says what the lines of text hold, so that their dialects are bound here
 */
public record GraphFiles(
    FileInput edges,
    Optional<FileInput> vertices,
    GraphInput.Changes changes,
    EdgeReader reader,
    FileStore store,
    SavedGraph.Once manifest,
    Optional<OptionCheck> check,
    Optional<FileInput> redirects,
    Optional<GraphInput> graph)
    implements Scan.Source {
  private static final int SAVED = 0;
  private static final int EDGES = 1;
  private static final int VERTICES = 2;
  private static final int REDIRECTS = 3;
  private static final int REMOVED = 4;

  public GraphFiles(
      FileInput edges,
      Optional<FileInput> vertices,
      GraphInput.Changes changes,
      EdgeReader reader,
      FileStore store) {
    this(
        edges,
        vertices,
        changes,
        reader,
        store,
        new SavedGraph.Once(edges, store),
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  public static GraphFiles of(GraphInput input, EdgeReader reader, FileStore store) {
    return new GraphFiles(
        input.files(),
        input.vertexFiles(),
        input.changes(),
        reader,
        store,
        new SavedGraph.Once(input.files(), store),
        Optional.empty(),
        input.redirectFiles(),
        Optional.of(input));
  }

  /** The saved graph that {@link #edges} names, if it does. */
  public Optional<SavedGraph> saved() throws IOException {
    return manifest.get();
  }

  /** The part of that graph which is loaded. */
  Subgraph subgraph() {
    return store instanceof Subgraph.Store some ? some.subgraph() : Subgraph.WHOLE;
  }

  /** The same edges, or the same saved graph, with no vertices or changes. */
  public GraphFiles edgesAlone() {
    return new GraphFiles(
        edges,
        Optional.empty(),
        GraphInput.Changes.NONE,
        reader,
        store,
        manifest,
        check,
        Optional.empty(),
        graph);
  }

  /** Other edges and vertices, with the same changes. */
  public GraphFiles with(FileInput otherEdges, Optional<FileInput> otherVertices) {
    return new GraphFiles(
        otherEdges,
        otherVertices,
        changes,
        reader,
        store,
        new SavedGraph.Once(otherEdges, store),
        check,
        redirects,
        graph);
  }

  /**
   * For a job's first load. The first listing then refuses options that apply to none of the files,
   * and says which columns are read.
   */
  public GraphFiles checkedAgainst(
      GraphInput input,
      Function<SavedGraph, NameForm> formOf,
      Consumer<String> notes,
      Steps steps) {
    Optional<OptionCheck> first = Optional.of(new OptionCheck(input, formOf, store, notes, steps));
    return new GraphFiles(
        edges, vertices, changes, reader, store, manifest, first, redirects, graph);
  }

  /** Whether an input of the scan is read by {@link SavedGraph#read}. */
  public static boolean isSaved(int input) {
    return input == SAVED;
  }

  /** Whether it is the table of redirects, which has no edges. */
  public static boolean isRedirects(int input) {
    return input == REDIRECTS;
  }

  /** Whether it has one id a line. */
  public static boolean listsIds(int input) {
    return input == VERTICES || input == REMOVED;
  }

  /** What its records hold. */
  public static Columns columnsOf(int input, Columns ofEdges) {
    return input == VERTICES ? Columns.VERTICES : input == REMOVED ? Columns.IDS : ofEdges;
  }

  /** See {@link RecordFiles#expect}. */
  public void expect(SplitRead next) {
    if (next.input() != SAVED) {
      new RecordFiles(store).expect(next.split());
    }
  }

  /** See {@link StoredBlock#precedence}. */
  public static int precedenceOf(int input) {
    return input == REMOVED ? StoredBlock.REMOVAL : Math.max(0, input - REMOVED);
  }

  @Override
  public List<List<Split>> split(long splitBytes) throws IOException {
    Optional<SavedGraph> saved = saved();
    List<List<Split>> inputs = new ArrayList<>();
    inputs.add(saved.isPresent() ? saved.get().splits(store) : List.of());
    inputs.add(
        saved.isPresent() ? List.of() : bind(EDGES, edges, split(reader, edges, splitBytes)));
    inputs.add(
        vertices.isPresent()
            ? bind(VERTICES, vertices.get(), split(reader.ofLists(), vertices.get(), splitBytes))
            : List.of());
    inputs.add(
        redirects.isPresent()
            ? bind(
                REDIRECTS,
                redirects.get(),
                splitUnlessEmpty(reader.ofLists(), redirects.get(), splitBytes))
            : List.of());
    Optional<FileInput> removed = changes.removed().map(FileInput::of);
    inputs.add(
        removed.isPresent()
            ? bind(
                REMOVED,
                removed.get(),
                splitUnlessEmpty(reader.ofLists(), removed.get(), splitBytes))
            : List.of());
    List<ChangeBatches> batchesOfPaths = new ArrayList<>();
    for (String path : changes.paths()) {
      FileInput files = edges.withLocations(List.of(path));
      List<Split> changed =
          bind(
              EDGES,
              files,
              changes.since().isPresent()
                  ? reader.splitAdded(files, changes.since().get(), splitBytes)
                  : splitUnlessEmpty(reader, files, splitBytes));
      batchesOfPaths.add(
          store.rules().isEarlier()
              ? ChangeBatches.whole(changed)
              : ChangeBatches.of(path, changes.batchBy(), changed));
    }
    batchesOfPaths.forEach(path -> inputs.addAll(path.batches()));
    if (check.isPresent()) {
      check.get().once(saved, inputs.get(EDGES), batchesOfPaths, inputs.get(VERTICES));
    }
    return inputs;
  }

  private List<Split> bind(int input, FileInput files, List<Split> splits) throws IOException {
    if (graph.isEmpty()) {
      return splits;
    }
    boolean textIds =
        graph.get().ids() == GraphInput.Ids.TEXT
            || saved().filter(each -> each.manifest().hasNames()).isPresent();
    if (input == REDIRECTS) {
      return new EdgeFiles(new RecordFiles(store), graph.get().edgeOptions().ofRedirects())
          .bind(files, splits, Columns.LINKS, textIds);
    } else if (input == REMOVED && textIds) {
      return new ListedIds(graph.get(), store).bind(reader.ofLists(), files, splits);
    }
    Columns ofEdges = graph.get().weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS;
    return reader.bind(files, splits, columnsOf(input, ofEdges), textIds);
  }

  @Override
  public long changeTimes(List<Split> splits) throws IOException {
    return Scan.changeTimesOf(splits, store);
  }

  private static List<Split> split(EdgeReader reader, FileInput input, long splitBytes)
      throws IOException {
    return SavedGraph.refuseAmong(reader.split(input, splitBytes));
  }

  /** An empty input is a mistake, but a night may well have no changes or no removals. */
  private static List<Split> splitUnlessEmpty(EdgeReader reader, FileInput input, long splitBytes)
      throws IOException {
    return SavedGraph.refuseAmong(reader.splitIfAny(input, splitBytes));
  }
}
