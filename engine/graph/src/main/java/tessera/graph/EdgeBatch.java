package tessera.graph;

import tessera.api.BadInputException;
import tessera.core.input.ScratchSpace;

/**
 * The edges of some of a partition's vertices, in arrays, so that a kernel can fetch the values of
 * all their targets at once. Unlike {@link Neighbours} it keeps no index, and so suits rounds that
 * visit only some vertices. It takes 40 bytes for each edge of the vertex with the most.
 *
 * <pre>{@code
 * for (var batch = new EdgeBatch(partition.of(graph), indexes); batch.next(); ) {
 *   long[] values = partition.of(table).fetch(batch.targets()).await();
 *   for (int row = 0; row < batch.rows(); row++) {
 *     use(batch.index(row), values, batch.start(row), batch.start(row + 1));
 *   }
 * }
 * }</pre>
 */
public final class EdgeBatch {
  /** A fetch asks every worker, and a request costs as much as some thousands of keys. */
  private static final int MAX_EDGES = 200_000;

  private static final int MIN_EDGES = 1 << 12;

  /** With what a kernel fetches and derives. */
  private static final int BYTES_PER_EDGE = 256;

  private static final int MAX_DEGREE = Integer.MAX_VALUE - 2 * MAX_EDGES;

  private final Graph.View graph;
  private final int[] indexes;
  private final int edges;
  private final int[] starts;
  private long[] targets = {};
  private double[] weights = {};
  private int first;
  private int rows;

  /** Before the first batch of the vertices at these indexes. */
  public EdgeBatch(Graph.View graph, int[] indexes) {
    this.graph = graph;
    this.indexes = indexes;
    long bytes = indexes.length == 0 ? 0 : ((ScratchSpace) graph).bufferBytes();
    edges = Math.clamp(bytes / BYTES_PER_EDGE, MIN_EDGES, MAX_EDGES);
    starts = new int[Math.min(edges, indexes.length) + 1];
  }

  /** Moves on to the next vertices, if any are left. */
  public boolean next() {
    first += rows;
    rows = 0;
    for (int most = Math.min(edges, indexes.length - first);
        rows < most && starts[rows] < edges;
        rows++) {
      long degree = graph.outDegreeAt(index(rows));
      if (degree > MAX_DEGREE) {
        throw new BadInputException(
            "vertex %s has %d edges, and this job can take at most %d; remove some of its edges"
                .formatted(graph.ids().format(graph.idAt(index(rows))), degree, MAX_DEGREE));
      }
      starts[rows + 1] = starts[rows] + (int) degree;
    }
    targets = new long[starts[rows]];
    if (weights.length < targets.length) {
      weights = new double[targets.length + Math.min(targets.length, edges) / 8];
    }
    for (int row = 0; row < rows; row++) {
      graph.copyEdges(index(row), targets, weights, starts[row]);
    }
    return rows > 0;
  }

  /** How many vertices the batch has. */
  public int rows() {
    return rows;
  }

  /** The index in the partition of one of them. */
  public int index(int row) {
    return indexes[first + row];
  }

  /** Where a vertex's edges begin in the arrays. They end where those of the next row begin. */
  public int start(int row) {
    return starts[row];
  }

  /** The target of each edge, and nothing more. The caller may change them. */
  public long[] targets() {
    return targets;
  }

  /** Begins with the weight of each edge. The caller may change them. */
  public double[] weights() {
    return weights;
  }
}
