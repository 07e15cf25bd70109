package tessera.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Derived;
import tessera.api.DoubleTable;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.Partition;
import tessera.api.PendingRead;
import tessera.api.Tables;
import tessera.core.input.LocalFile;
import tessera.core.input.ScratchSpace;
import tessera.internal.IdNumbering;

/**
 * Moves values against a graph's edges: each vertex reads the values of its edges' targets, as the
 * previous round left them. On a graph loaded with {@link GraphInput#bothWays}, those are all of
 * its neighbours. Needs {@link GraphInput.Use#FOLLOW} or {@link GraphInput.Use#BOTH}.
 *
 * <p>A partition fetches each distinct target in another partition once in a call, however many of
 * its edges lead there, or a few times if memory is short. The index for that is built at first
 * use, and kept in a local file unless the heap has room. A call holds 8 bytes for each of the
 * partition's vertices, and for each edge of the one with the most: see {@link Graph.Reservation}.
 */
public final class Neighbours {
  private static final int KEYS_PER_FETCH = 1 << 17;

  /** Values are looked up for so many edges at once, so that their cache misses overlap. */
  private static final int EDGES_PER_BATCH = 1 << 10;

  /** What indexing a segment holds for each edge, if all lead to different remote targets. */
  private static final int INDEXED_EDGE_BYTES = 64;

  /** A vertex's values are in one array, and the JVM has none longer. */
  private static final int MAX_DEGREE = Integer.MAX_VALUE - 8;

  /** Takes one vertex and its neighbours' values. */
  @FunctionalInterface
  public interface Visitor<A> {
    /**
     * Visits a vertex, even one without edges.
     *
     * @param values one for each edge, in the order of {@link Graph.Vertex#forEachEdge}. The
     *     visitor may change the array, but not keep it
     * @param count how many of the values are this vertex's
     */
    void visit(Graph.Vertex vertex, A values, int count);
  }

  /**
   * Consecutive edges of one partition, in the order of their sources.
   *
   * @param remote their distinct targets in other partitions, ascending, so that their owners read
   *     memory in order
   * @param edges the position of each edge's target: its index if it is one of the partition's own
   *     vertices, and otherwise their number plus its position in {@code remote}
   */
  private record Segment(LocalFile.Block<long[]> remote, LocalFile.Block<int[]> edges) {}

  /** Starts to read some keys, and gives the bits of their values once they have come. */
  private interface Fetch extends Function<long[], Supplier<long[]>> {}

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
        tables.derived(graph.name() + "-neighbours", partition -> new Index(partition.of(graph))));
  }

  /** Visits this partition's vertices, each with its neighbours' values in the table. */
  public void gather(Partition partition, LongTable table, Visitor<long[]> visitor) {
    Fetch fetch = keys -> partition.of(table).fetch(keys)::await;
    gather(partition, table.keys(), fetch, vertex -> vertex.get(table), visitor);
  }

  /** The same for doubles. */
  public void gather(Partition partition, DoubleTable table, Visitor<double[]> visitor) {
    double[] values = new double[partition.get(indexes).greatestDegree];
    gather(
        partition,
        table.keys(),
        keys -> {
          PendingRead<double[]> read = partition.of(table).fetch(keys);
          return () -> Arrays.stream(read.await()).mapToLong(Double::doubleToRawLongBits).toArray();
        },
        vertex -> Double.doubleToRawLongBits(vertex.get(table)),
        (vertex, bits, count) -> {
          for (int i = 0; i < count; i++) {
            values[i] = Double.longBitsToDouble(bits[i]);
          }
          visitor.visit(vertex, values, count);
        });
  }

  private void gather(
      Partition partition,
      Keys keys,
      Fetch fetch,
      ToLongFunction<Graph.Vertex> readOwn,
      Visitor<long[]> visitor) {
    Index index = partition.get(indexes);
    Graph.View own = partition.of(graph);
    long[] byTarget = new long[own.size() + index.mostRemote];
    if (keys.equals(graph.vertices())) {
      int[] next = {0};
      own.forEachVertex(vertex -> byTarget[next[0]++] = readOwn.applyAsLong(vertex));
    } else {
      fetchInto(IntStream.range(0, own.size()).mapToLong(own::idAt).toArray(), fetch, byTarget, 0);
    }
    own.forEachVertex(new Gathering(index, fetch, byTarget, visitor));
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

  /** One visit of a partition's vertices, in order. */
  private static final class Gathering implements Consumer<Graph.Vertex> {
    private final Iterator<Segment> segments;
    private final Fetch fetch;
    private final long[] byTarget;
    private final int firstRemote;
    private final Visitor<long[]> visitor;
    private final long[] values;

    // The current segment's edges, and how many have been looked up.
    private int[] edges = {};
    private int edge;

    // The values of some of them, and how many have been passed on.
    private final long[] batch = new long[EDGES_PER_BATCH];
    private int batchLength;
    private int taken;

    Gathering(Index index, Fetch fetch, long[] byTarget, Visitor<long[]> visitor) {
      this.fetch = fetch;
      this.byTarget = byTarget;
      this.visitor = visitor;
      segments = index.segments.iterator();
      firstRemote = byTarget.length - index.mostRemote;
      values = new long[index.greatestDegree];
    }

    @Override
    public void accept(Graph.Vertex vertex) {
      int degree = (int) vertex.outDegree();
      for (int done = 0, count; done < degree; done += count, taken += count) {
        if (taken == batchLength) {
          nextBatch();
        }
        count = Math.min(degree - done, batchLength - taken);
        System.arraycopy(batch, taken, values, done, count);
      }
      visitor.visit(vertex, values, degree);
    }

    private void nextBatch() {
      if (edge == edges.length) {
        Segment segment = segments.next();
        fetchInto(segment.remote.read(new long[0]), fetch, byTarget, firstRemote);
        edges = segment.edges.read(new int[0]);
        edge = 0;
      }
      batchLength = Math.min(EDGES_PER_BATCH, edges.length - edge);
      for (int i = 0; i < batchLength; i++) {
        batch[i] = byTarget[edges[edge + i]];
      }
      edge += batchLength;
      taken = 0;
    }
  }

  /** Keeps one request ahead, so that the owners answer while this thread copies. */
  private static void fetchInto(long[] keys, Fetch fetch, long[] into, int at) {
    Supplier<long[]> next = fetch.apply(batchAt(keys, 0));
    for (int from = 0; from < keys.length; from += KEYS_PER_FETCH) {
      Supplier<long[]> current = next;
      if (keys.length - from > KEYS_PER_FETCH) {
        next = fetch.apply(batchAt(keys, from + KEYS_PER_FETCH));
      }
      System.arraycopy(
          current.get(), 0, into, at + from, Math.min(KEYS_PER_FETCH, keys.length - from));
    }
  }

  private static long[] batchAt(long[] keys, int from) {
    return Arrays.copyOfRange(keys, from, from + Math.min(KEYS_PER_FETCH, keys.length - from));
  }

  /** One partition's edges, in segments that are small enough for a kernel's buffers. */
  static final class Index {
    final List<Segment> segments = new ArrayList<>();
    int greatestDegree;
    int mostRemote;

    // The segment that is being built, and how many edges come after it.
    private int[] edges = {};
    private int length;
    private IdNumbering numbering = new IdNumbering();
    private long edgesLeft;

    Index(Graph.View view) {
      view.forEachVertex(
          vertex -> {
            if (vertex.outDegree() > MAX_DEGREE) {
              throw new BadInputException(
                  "vertex %s has %d edges, and this job can read the neighbours of at most %d; remove some of its edges"
                      .formatted(view.ids().format(vertex.id()), vertex.outDegree(), MAX_DEGREE));
            }
            greatestDegree = Math.max(greatestDegree, (int) vertex.outDegree());
            edgesLeft += vertex.outDegree();
          });
      if (view.size() == 0) {
        return;
      }
      ScratchSpace storage = (ScratchSpace) view;
      int maxEdges =
          Math.clamp(storage.bufferBytes() / INDEXED_EDGE_BYTES, EDGES_PER_BATCH, 1 << 28);
      int size = view.size();
      // A partition has every vertex in one range of ids.
      long firstId = view.idAt(0);
      long span = view.idAt(size - 1) - firstId;
      Graph.EdgeVisitor add =
          (target, _) -> {
            if (length == 0) {
              edges = new int[(int) Math.min(maxEdges, edgesLeft)];
              edgesLeft -= edges.length;
            }
            int own = Long.compareUnsigned(target - firstId, span) <= 0 ? view.indexOf(target) : -1;
            edges[length++] = own >= 0 ? own : ~numbering.add(target);
            if (length == edges.length) {
              endSegment(size, storage.derivedFile());
            }
          };
      view.forEachVertex(vertex -> vertex.forEachEdge(add));
    }

    private void endSegment(int firstRemote, LocalFile file) {
      long[] remote = numbering.toArray();
      Arrays.sort(remote);
      int[] positions = new int[remote.length];
      for (int position = 0; position < remote.length; position++) {
        positions[numbering.find(remote[position])] = firstRemote + position;
      }
      Arrays.setAll(edges, edge -> edges[edge] < 0 ? positions[~edges[edge]] : edges[edge]);
      segments.add(new Segment(file.adopt(remote), file.adopt(edges)));
      mostRemote = Math.max(mostRemote, remote.length);
      numbering = new IdNumbering();
      edges = new int[0];
      length = 0;
    }
  }
}
