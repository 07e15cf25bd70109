package tessera.graph;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import tessera.api.Derived;
import tessera.api.DoubleTable;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.Partition;
import tessera.api.PendingRead;
import tessera.api.Tables;
import tessera.internal.IdNumbering;

/**
 * Moves values against a graph's edges: each vertex reads the values of its edges' targets, as the
 * previous round left them. On a graph loaded with {@link GraphInput#bothWays}, those are all of
 * its neighbours. Needs {@link GraphInput.Use#FOLLOW} or {@link GraphInput.Use#BOTH}.
 *
 * <p>A partition fetches each distinct target in another partition once in a call, however many of
 * its edges lead there. The index for that is built at first use, and takes 4 bytes an edge and 8
 * for each such target.
 */
public final class Neighbours {
  private static final int KEYS_PER_FETCH = 1 << 17;

  /** Values are looked up for so many edges at once, so that their cache misses overlap. */
  private static final int EDGES_PER_BATCH = 1 << 10;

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
   * @param remote the distinct targets in other partitions, ascending, so that their owners read
   *     memory in order
   * @param edges the position of each edge's target: its index if it is one of the partition's own
   *     vertices, and otherwise their number plus its position in {@code remote}
   */
  private record Index(long[] remote, int[] edges, int greatestDegree) {}

  /** Copies the targets' values for a range of edges to the front of an array. */
  @FunctionalInterface
  private interface Lookup<A> {
    void copy(int firstEdge, int count, A into);
  }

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
    Graph.View own = partition.of(graph);
    long[] byTarget = new long[own.size() + index.remote.length];
    fetchAll(
        own,
        index,
        table.keys(),
        partition.of(table)::fetch,
        byTarget,
        (vertex, at) -> byTarget[at] = vertex.get(table));
    Lookup<long[]> lookup =
        (firstEdge, count, into) -> {
          for (int i = 0; i < count; i++) {
            into[i] = byTarget[index.edges[firstEdge + i]];
          }
        };
    own.forEachVertex(new Gathering<>(index, long[]::new, lookup, visitor));
  }

  /** Visits this partition's vertices, each with its neighbours' values in the table. */
  public void gather(Partition partition, DoubleTable table, Visitor<double[]> visitor) {
    Index index = partition.get(indexes);
    Graph.View own = partition.of(graph);
    double[] byTarget = new double[own.size() + index.remote.length];
    fetchAll(
        own,
        index,
        table.keys(),
        partition.of(table)::fetch,
        byTarget,
        (vertex, at) -> byTarget[at] = vertex.get(table));
    Lookup<double[]> lookup =
        (firstEdge, count, into) -> {
          for (int i = 0; i < count; i++) {
            into[i] = byTarget[index.edges[firstEdge + i]];
          }
        };
    own.forEachVertex(new Gathering<>(index, double[]::new, lookup, visitor));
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
          for (int i = 0; i < count; i++) {
            values[i] = value.applyAsDouble(values[i]);
          }
          if (graph.input().weighted()) {
            next[0] = 0;
            vertex.forEachEdge((_, weight) -> values[next[0]++] *= weight);
          }
          vertex.update(to, values, count);
        });
  }

  /** One visit of a partition's vertices, in order. {@code A} is an array of values. */
  private static final class Gathering<A> implements Consumer<Graph.Vertex> {
    private final int edges;
    private final Lookup<A> lookup;
    private final Visitor<A> visitor;
    private final A values;

    // The values of the edges in one range.
    private final A batch;
    private int batchStart;
    private int batchEnd;

    private int edge;

    Gathering(Index index, IntFunction<A> allocate, Lookup<A> lookup, Visitor<A> visitor) {
      this.lookup = lookup;
      this.visitor = visitor;
      edges = index.edges.length;
      values = allocate.apply(index.greatestDegree);
      batch = allocate.apply(EDGES_PER_BATCH);
    }

    @Override
    public void accept(Graph.Vertex vertex) {
      int degree = (int) vertex.outDegree();
      if (degree > EDGES_PER_BATCH) {
        lookup.copy(edge, degree, values);
      } else if (degree > 0) {
        if (edge + degree > batchEnd) {
          batchStart = edge;
          batchEnd = edge + Math.min(EDGES_PER_BATCH, edges - edge);
          lookup.copy(edge, batchEnd - edge, batch);
        }
        System.arraycopy(batch, edge - batchStart, values, 0, degree);
      }
      edge += degree;
      visitor.visit(vertex, values, degree);
    }
  }

  /**
   * Reads the value of every position of the index into an array.
   *
   * @param readOwn stores the value of one of the partition's vertices, if the table is on them
   */
  private <A> void fetchAll(
      Graph.View own,
      Index index,
      Keys keys,
      Function<long[], PendingRead<A>> fetch,
      A into,
      ObjIntConsumer<Graph.Vertex> readOwn) {
    fetchInto(index.remote, fetch, into, own.size());
    if (keys.equals(graph.vertices())) {
      int[] next = {0};
      own.forEachVertex(vertex -> readOwn.accept(vertex, next[0]++));
    } else {
      fetchInto(IntStream.range(0, own.size()).mapToLong(own::idAt).toArray(), fetch, into, 0);
    }
  }

  /** Keeps one request ahead, so that the owners answer while this thread copies. */
  private static <A> void fetchInto(
      long[] keys, Function<long[], PendingRead<A>> fetch, A into, int at) {
    PendingRead<A> next = fetch.apply(batchAt(keys, 0));
    for (int from = 0; from < keys.length; from += KEYS_PER_FETCH) {
      PendingRead<A> current = next;
      if (keys.length - from > KEYS_PER_FETCH) {
        next = fetch.apply(batchAt(keys, from + KEYS_PER_FETCH));
      }
      System.arraycopy(
          current.await(), 0, into, at + from, Math.min(KEYS_PER_FETCH, keys.length - from));
    }
  }

  private static long[] batchAt(long[] keys, int from) {
    return Arrays.copyOfRange(keys, from, from + Math.min(KEYS_PER_FETCH, keys.length - from));
  }

  private static Index index(Graph.View view) {
    int size = view.size();
    int[] degrees = new int[size];
    int[] next = {0};
    view.forEachVertex(vertex -> degrees[next[0]++] = Math.toIntExact(vertex.outDegree()));
    int[] edges = new int[Arrays.stream(degrees).sum()];
    // A partition has every vertex in one range of ids.
    long firstId = size == 0 ? 0 : view.idAt(0);
    long span = size == 0 ? 0 : view.idAt(size - 1) - firstId;
    IdNumbering numbering = new IdNumbering();
    next[0] = 0;
    Graph.EdgeVisitor number =
        (target, _) -> {
          int own = Long.compareUnsigned(target - firstId, span) <= 0 ? view.indexOf(target) : -1;
          edges[next[0]++] = own >= 0 ? own : ~numbering.add(target);
        };
    view.forEachVertex(vertex -> vertex.forEachEdge(number));

    long[] remote = numbering.toArray();
    Arrays.sort(remote);
    int[] positions = new int[remote.length];
    for (int position = 0; position < remote.length; position++) {
      positions[numbering.find(remote[position])] = size + position;
    }
    Arrays.setAll(edges, edge -> edges[edge] < 0 ? positions[~edges[edge]] : edges[edge]);
    return new Index(remote, edges, Arrays.stream(degrees).max().orElse(0));
  }
}
