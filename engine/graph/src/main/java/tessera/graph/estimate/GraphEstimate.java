package tessera.graph.estimate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.core.input.Split;
import tessera.core.kernel.InputEstimate;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.records.RecordFiles;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.load.GraphFiles;
import tessera.graph.saved.GraphManifest;
import tessera.graph.saved.SavedGraph;

/** A graph's size, from its manifest if it is a saved one, and otherwise from a sample. */
public final class GraphEstimate {
  private static final long SPLIT_BYTES = 2 << 20;

  /** On disk at the peak of a load, for rows and layout, if edges come source by source. */
  private static final int GROUPED_EDGE_BYTES = 10;

  /** Otherwise rows are longer, and are written again by the shuffle and by the merge. */
  private static final int SHUFFLED_EDGE_BYTES = 40;

  /** Crawls have from 1.1 to 2.5. */
  private static final double USUAL_VERTICES_PER_SOURCE = 1.6;

  /** Ids that span no more than this are taken to be dense. */
  private static final double MAX_VERTICES_PER_SOURCE = 3;

  private GraphEstimate() {}

  /** {@code grouped} says whether the lines come source by source. */
  private record Size(long vertices, long lines, boolean grouped, boolean named) {}

  private static Size measure(GraphInput input, FileStore files) throws IOException {
    Optional<GraphManifest> saved = SavedGraph.at(input.files(), files).map(SavedGraph::manifest);
    if (saved.isPresent()) {
      return new Size(saved.get().vertices(), saved.get().edges(), true, saved.get().hasNames());
    }
    EdgeReader reader = Storage.links(files, input.edgeOptions());
    List<Split> splits =
        reader.bind(
            input.files(),
            reader.split(input.files(), SPLIT_BYTES),
            input.weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS,
            input.ids() == GraphInput.Ids.TEXT);
    return sample(reader, splits, input.ids())
        .orElseThrow(() -> new BadInputException(input.location() + ": holds no links"));
  }

  /**
   * No sample shows which ids two inputs share. Those of the changes are all taken to be new, and a
   * list of vertices to include those of the edges.
   */
  private static Size withOtherFiles(Size base, GraphInput input, FileStore files)
      throws IOException {
    if (input.vertexFiles().isEmpty() && input.changes().paths().isEmpty()) {
      return base;
    }
    EdgeReader reader = Storage.links(files, input.edgeOptions());
    List<List<Split>> inputs = GraphFiles.of(input, reader, files).split(SPLIT_BYTES);
    List<Split> changes = new ArrayList<>();
    long vertices = base.vertices;
    for (int each = 0; each < inputs.size(); each++) {
      Columns columns = GraphFiles.columnsOf(each, Columns.LINKS);
      if (columns == Columns.VERTICES) {
        long listed =
            new RecordFiles(files).estimateRecords(inputs.get(each), _ -> Optional.empty());
        vertices = Math.max(vertices, listed);
      } else if (columns.areEdges() && GraphFiles.precedenceOf(each) > 0) {
        changes.addAll(inputs.get(each));
      }
    }
    Optional<Size> added = sample(reader, changes, base.named ? GraphInput.Ids.TEXT : input.ids());
    return new Size(
        vertices + added.map(Size::vertices).orElse(0L),
        base.lines + added.map(Size::lines).orElse(0L),
        base.grouped,
        base.named);
  }

  /** Empty if the splits hold no links. */
  private static Optional<Size> sample(EdgeReader reader, List<Split> splits, GraphInput.Ids ids)
      throws IOException {
    List<Excerpt> excerpts = Excerpt.sample(reader, splits, ids);
    long sampled = excerpts.stream().mapToLong(each -> each.sources().length).sum();
    if (sampled == 0) {
      return Optional.empty();
    }
    long edges = Math.max(reader.estimateLinks(splits), sampled);
    boolean grouped = excerpts.stream().mapToLong(Excerpt::repeats).sum() >= sampled / 3;
    long vertices = Math.round(vertices(excerpts, (double) edges / sampled, grouped));
    return Optional.of(new Size(vertices, edges, grouped, ids == GraphInput.Ids.TEXT));
  }

  public static InputEstimate of(GraphInput input, Graph.Reservation reserved, FileStore files)
      throws IOException {
    Size size = withOtherFiles(measure(input, files), input, files);
    long edges = input.undirected() ? 2 * size.lines : size.lines;
    int edgeBytes = size.grouped && !input.undirected() ? GROUPED_EDGE_BYTES : SHUFFLED_EDGE_BYTES;
    int nameBytes = size.named ? (size.grouped ? 10 : 45) : 0;
    int weightBytes = input.weighted() ? 2 * Double.BYTES : 0;
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("pages", size.vertices);
    counts.put("links", edges);
    long vertexBytes = reserved.bytesPerVertex() + (input.use().follows() ? 2 * Integer.BYTES : 0);
    return new InputEstimate(
        counts,
        edges * (edgeBytes + weightBytes) + size.lines * nameBytes,
        size.vertices,
        size.vertices * (vertexBytes + reserved.later().bytesPerVertex())
            + edges * reserved.bytesPerEdge(),
        reserved.later().bytesOnOneWorker());
  }

  /** If edges come in no order the sample is a fair one, and its distinct ids are extrapolated. */
  private static double vertices(List<Excerpt> excerpts, double scale, boolean grouped) {
    long[] ids = excerpts.stream().flatMapToLong(Excerpt::ids).toArray();
    LongSummaryStatistics extremes = Arrays.stream(ids).summaryStatistics();
    double span = 1.0 + extremes.getMax() - extremes.getMin();
    if (!grouped) {
      return Math.min(span, DistinctCount.of(ids).among(scale * ids.length));
    }
    // Otherwise sources grow in step with the input, but no sample shows the other vertices.
    double sources =
        scale * excerpts.stream().mapToLong(each -> each.sources().length - each.repeats()).sum();
    double seen = scale * Counts.of(ids).distinct();
    return Math.min(
        seen,
        span <= MAX_VERTICES_PER_SOURCE * sources ? span : USUAL_VERTICES_PER_SOURCE * sources);
  }
}
