package tessera.graph;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import tessera.api.Derived;
import tessera.api.DoubleTable;
import tessera.api.LongTable;
import tessera.api.Partition;
import tessera.api.PendingRead;
import tessera.api.Tables;

/**
 * Moves values against a graph's edges: each vertex reads the values of its edges' targets, as the
 * previous round left them. On a graph loaded with {@link GraphInput#bothWays}, those are all of
 * its neighbours. Needs {@link GraphInput.Use#FOLLOW} or {@link GraphInput.Use#BOTH}.
 *
 * <p>A partition fetches each distinct target once in a call, however many of its edges lead there.
 * The index for that is built at first use, and takes 4 bytes an edge and 8 a distinct target.
 */
public final class Neighbours {
  private static final int KEYS_PER_FETCH = 1 << 17;

  /** Takes one vertex and its neighbours' values. */
  @FunctionalInterface
  public interface Visitor<A> {
    /**
     * Visits a vertex, even one without edges.
     *
     * @param values one for each edge, in the order of {@link Graph.Vertex#forEachEdge}, which may
     *     differ between runs. The visitor may change the array, but not keep it
     * @param count how many of the values are this vertex's
     */
    void visit(Graph.Vertex vertex, A values, int count);
  }

  /**
   * One partition's edges, in the order of their sources.
   *
   * @param targets the distinct targets, ascending, so that their owners read memory in order
   * @param edges each edge's position in {@code targets}
   */
  private record Index(long[] targets, int[] edges, int greatestDegree) {}

  private final Graph graph;
  private final Derived<Index> indexes;

  private Neighbours(Graph graph, Derived<Index> indexes) {
    this.graph = graph;
    this.indexes = indexes;
  }

  /** Adds the index to a job's tables. Once for each graph is enough for any number of tables. */
  public static Neighbours declare(Tables tables, Graph graph) {
    if (graph.input().use() == GraphInput.Use.SEND_ALONG) {
      throw new IllegalArgumentException("reading neighbours needs GraphInput.Use.FOLLOW or BOTH");
    }
    return new Neighbours(
        graph,
        tables.derived(graph.name() + "-neighbours", partition -> index(partition.of(graph))));
  }

  /** Visits this partition's vertices, each with its neighbours' values in the table. */
  public void gather(Partition partition, LongTable table, Visitor<long[]> visitor) {
    Index index = partition.get(indexes);
    long[] fetched = new long[index.targets.length];
    fetchAll(index.targets, partition.of(table)::fetch, fetched);
    long[] values = new long[index.greatestDegree];
    forEachVertex(
        partition,
        (vertex, firstEdge, degree) -> {
          for (int i = 0; i < degree; i++) {
            values[i] = fetched[index.edges[firstEdge + i]];
          }
          visitor.visit(vertex, values, degree);
        });
  }

  /** Visits this partition's vertices, each with its neighbours' values in the table. */
  public void gather(Partition partition, DoubleTable table, Visitor<double[]> visitor) {
    Index index = partition.get(indexes);
    double[] fetched = new double[index.targets.length];
    fetchAll(index.targets, partition.of(table)::fetch, fetched);
    double[] values = new double[index.greatestDegree];
    forEachVertex(
        partition,
        (vertex, firstEdge, degree) -> {
          for (int i = 0; i < degree; i++) {
            values[i] = fetched[index.edges[firstEdge + i]];
          }
          visitor.visit(vertex, values, degree);
        });
  }

  /**
   * For each of this partition's edges, applies a function to the target's value in {@code from},
   * and sends the result as an update to the source in {@code to}, which is a table on the graph's
   * {@link Graph#vertices}.
   */
  public void sendAgainst(
      Partition partition, LongTable from, LongUnaryOperator value, LongTable to) {
    gather(
        partition,
        from,
        (vertex, values, count) -> {
          for (int i = 0; i < count; i++) {
            vertex.update(to, value.applyAsLong(values[i]));
          }
        });
  }

  /** As for longs, but multiplied by the edge's weight if the graph is weighted. */
  public void sendAgainst(
      Partition partition, DoubleTable from, DoubleUnaryOperator value, DoubleTable to) {
    int[] next = {0};
    gather(
        partition,
        from,
        (vertex, values, count) -> {
          if (graph.input().weighted()) {
            next[0] = 0;
            vertex.forEachEdge(
                (_, weight) -> vertex.update(to, value.applyAsDouble(values[next[0]++]) * weight));
          } else {
            for (int i = 0; i < count; i++) {
              vertex.update(to, value.applyAsDouble(values[i]));
            }
          }
        });
  }

  @FunctionalInterface
  private interface EdgeRangeVisitor {
    void visit(Graph.Vertex vertex, int firstEdge, int degree);
  }

  private void forEachVertex(Partition partition, EdgeRangeVisitor visitor) {
    partition
        .of(graph)
        .forEachVertex(
            new Consumer<>() {
              private int firstEdge;

              @Override
              public void accept(Graph.Vertex vertex) {
                int degree = (int) vertex.outDegree();
                visitor.visit(vertex, firstEdge, degree);
                firstEdge += degree;
              }
            });
  }

  /** Keeps one request ahead, so that the owners answer while this thread copies. */
  private static <A> void fetchAll(long[] keys, Function<long[], PendingRead<A>> fetch, A into) {
    PendingRead<A> next = fetch.apply(batchAt(keys, 0));
    for (int from = 0; from < keys.length; from += KEYS_PER_FETCH) {
      PendingRead<A> current = next;
      if (keys.length - from > KEYS_PER_FETCH) {
        next = fetch.apply(batchAt(keys, from + KEYS_PER_FETCH));
      }
      System.arraycopy(
          current.await(), 0, into, from, Math.min(KEYS_PER_FETCH, keys.length - from));
    }
  }

  private static long[] batchAt(long[] keys, int from) {
    return Arrays.copyOfRange(keys, from, from + Math.min(KEYS_PER_FETCH, keys.length - from));
  }

  private static Index index(Graph.View view) {
    int[] degrees = new int[view.size()];
    int[] next = {0};
    view.forEachVertex(vertex -> degrees[next[0]++] = Math.toIntExact(vertex.outDegree()));
    int[] edges = new int[Arrays.stream(degrees).sum()];
    IdNumbering numbering = new IdNumbering();
    next[0] = 0;
    Graph.EdgeVisitor number = (target, _) -> edges[next[0]++] = numbering.add(target);
    view.forEachVertex(vertex -> vertex.forEachEdge(number));

    long[] targets = numbering.toArray();
    Arrays.sort(targets);
    int[] positions = new int[targets.length];
    for (int position = 0; position < targets.length; position++) {
      positions[numbering.find(targets[position])] = position;
    }
    Arrays.setAll(edges, edge -> positions[edges[edge]]);
    return new Index(targets, edges, Arrays.stream(degrees).max().orElse(0));
  }
}
