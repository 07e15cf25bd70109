package tessera.graph;

import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Mailbox;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;

/**
 * A graph that the job makes itself. Kernels add edges in any number of rounds, and the program
 * then calls {@link #build}. From then on {@link #graph} is a graph like any other. It is empty at
 * first, and may be built again and again, even from its own edges.
 *
 * <pre>{@code
 * BuiltGraph pairs = BuiltGraph.declare(tables, "pairs", Edges.of(Use.FOLLOW).bothWays());
 * var find = tables.kernel("find", partition -> pairs.builder(partition).addEdge(1, 2));
 * return controller -> {
 *   controller.round(find);
 *   pairs.build(controller);
 * };
 * }</pre>
 *
 * <p>Its ids are unsigned numbers. If they are those of another graph's vertices, write them
 * through that graph's {@link Graph.View#ids}.
 */
public final class BuiltGraph {
  /**
   * What kind of edges a graph has.
   *
   * @param repeats how the weights of edges with the same source and target make that of one edge;
   *     empty if all such edges are kept
   */
  public record Edges(
      GraphInput.Use use, boolean undirected, boolean weighted, Optional<Merge.Basic> repeats) {
    /** Directed edges without weights, which may repeat. */
    public static Edges of(GraphInput.Use use) {
      return new Edges(use, false, false, Optional.empty());
    }

    /** Each edge that is added also leads the other way. So a self-loop counts twice. */
    public Edges bothWays() {
      return new Edges(use, true, weighted, repeats);
    }

    /** Edges keep their weights. */
    public Edges withWeights() {
      return new Edges(use, undirected, true, repeats);
    }

    /** Repeated edges count once, with their greatest weight. */
    public Edges distinct() {
      return new Edges(use, undirected, weighted, Optional.of(Merge.max()));
    }

    /**
     * Edges have weights, and repeated ones become one with the merge of theirs. They are merged in
     * ascending order, so a sum has the same bits in every run.
     */
    public Edges merging(Merge.Basic weights) {
      return new Edges(use, undirected, true, Optional.of(weights));
    }
  }

  /**
   * For the engine: a graph as messages.
   *
   * @param edges to each source, a target, and the bits of a weight if the graph has weights
   * @param vertices a message to each vertex that was added by itself
   */
  public record Messages(Mailbox edges, Mailbox vertices) {
    private static Messages declare(Tables tables, String prefix, boolean weighted) {
      return new Messages(
          tables.mailbox(prefix + "-edges", Partitioner.hash(), weighted ? 2 : 1, Lifetime.JOB),
          tables.mailbox(prefix + "-vertices", Partitioner.hash(), 1, Lifetime.JOB));
    }

    private void clear(Partition partition) {
      partition.clear(edges);
      partition.clear(vertices);
    }
  }

  private final Edges kind;
  private final Messages added;
  private final Messages present;
  private final Graph graph;
  private final Kernel<Codec.Nothing> replace;

  private BuiltGraph(Tables tables, String name, Edges kind, Graph.Reservation reservation) {
    this.kind = kind;
    added = Messages.declare(tables, name + "-added", kind.weighted);
    present = Messages.declare(tables, name, kind.weighted);
    var input = new GraphInput(name, Optional.empty(), kind.undirected, kind.weighted, kind.use);
    graph = tables.input(index -> new Graph(index, name, input, reservation, Optional.of(present)));
    replace = tables.kernel("build-" + name, this::replace);
  }

  /** Adds an empty graph to a job's tables. */
  public static BuiltGraph declare(Tables tables, String name, Edges edges) {
    return declare(tables, name, edges, Graph.Reservation.NONE);
  }

  /** The same, for a job that keeps more for the graph than tables of numbers. */
  public static BuiltGraph declare(
      Tables tables, String name, Edges edges, Graph.Reservation reservation) {
    if (edges.use == GraphInput.Use.SAVE) {
      throw new IllegalArgumentException("a built graph's use is SEND_ALONG, FOLLOW or BOTH");
    }
    return new BuiltGraph(tables, name, edges, reservation);
  }

  /** The graph as it was last built. */
  public Graph graph() {
    return graph;
  }

  /** What a kernel adds to the next build through. */
  public Builder builder(Partition partition) {
    return new Builder(partition, added, kind.undirected);
  }

  /**
   * Replaces the graph by what was added since it was last built. Tables on its {@link
   * Graph#vertices} or {@link Graph#ranges} start empty. To other tables and to aggregates this is
   * a pass, and like a recovery it drops all {@code Derived} values.
   */
  public void build(Controller controller) {
    controller.build(graph, replace);
  }

  private void replace(Partition partition) {
    added.clear(partition);
    present.clear(partition);
    Builder next = new Builder(partition, present, false);
    for (Mailbox.Reader vertices = partition.of(added.vertices).read(); vertices.nextKey(); ) {
      next.addVertex(vertices.key());
    }
    for (Mailbox.Reader edges = partition.of(added.edges).read(); edges.nextKey(); ) {
      mergeRepeats(edges, next);
    }
  }

  /** Passes on the edges of the reader's key. */
  private void mergeRepeats(Mailbox.Reader edges, Builder next) {
    Merge.Basic repeats = kind.repeats.orElse(null);
    long source = edges.key();
    for (boolean more = edges.nextMessage(); more; ) {
      long target = edges.get(0);
      double weight = weightOf(edges);
      while ((more = edges.nextMessage()) && repeats != null && edges.get(0) == target) {
        weight =
            switch (repeats) {
              case SUM -> weight + weightOf(edges);
              case MIN -> weight;
              case MAX -> weightOf(edges);
            };
      }
      next.addEdge(source, target, weight);
    }
  }

  private double weightOf(Mailbox.Reader edge) {
    return kind.weighted ? Double.longBitsToDouble(edge.get(1)) : 1;
  }

  /** Adds to a graph's next build. It is valid only while its kernel runs. */
  public static final class Builder {
    private final Partition partition;
    private final Messages to;
    private final Mailbox.View edges;
    private final Mailbox.View vertices;
    private final boolean undirected;
    private final boolean weighted;

    private Builder(Partition partition, Messages to, boolean undirected) {
      this.partition = partition;
      this.to = to;
      this.undirected = undirected;
      edges = partition.of(to.edges);
      vertices = partition.of(to.vertices);
      weighted = to.edges.width() == 2;
    }

    /** Adds a vertex, which need have no edges. Repeats count once. */
    public void addVertex(long id) {
      vertices.send(id, 0);
    }

    /** Adds an edge of weight 1, and its two ends as vertices. */
    public void addEdge(long source, long target) {
      addEdge(source, target, 1);
    }

    /** The same with a weight that is finite and not negative. A graph without weights drops it. */
    public void addEdge(long source, long target, double weight) {
      send(source, target, weight);
      if (undirected) {
        send(target, source, weight);
      }
    }

    /** Adds this partition's share of a graph whose edges can be followed. */
    public void addAll(Graph from) {
      Builder copies = copying(from);
      partition
          .of(from)
          .forEachVertex(
              vertex -> {
                long id = vertex.id();
                addVertex(id);
                vertex.forEachEdge((target, weight) -> copies.addEdge(id, target, weight));
              });
    }

    /**
     * Adds this partition's share of a graph in which each vertex is replaced by its label. Edges
     * within a label become self-loops. Every partition's kernel must call it.
     *
     * @param labels a table on the vertices of that graph, whose edges can be followed
     */
    public void addContracted(Graph from, LongTable labels) {
      partition.of(from).forEachVertex(vertex -> addVertex(vertex.get(labels)));
      Builder copies = copying(from);
      forEachEdge(
          from,
          labels,
          _ -> true,
          (_, _, one, other, weight) -> copies.addEdge(one, other, weight));
    }

    /**
     * Adds this partition's share of the vertices whose values pass a test, and of the edges
     * between them. Every partition's kernel must call it, with the same test.
     *
     * @param values a table on the vertices of that graph, whose edges can be followed
     */
    public void addSubgraph(Graph from, LongTable values, LongPredicate keeps) {
      partition
          .of(values)
          .forEach(
              (id, value) -> {
                if (keeps.test(value)) {
                  addVertex(id);
                }
              });
      Builder copies = copying(from);
      forEachEdge(
          from,
          values,
          keeps,
          (source, target, _, other, weight) -> {
            if (keeps.test(other)) {
              copies.addEdge(source, target, weight);
            }
          });
    }

    /** An undirected graph has each edge's reverse already. */
    private Builder copying(Graph from) {
      return new Builder(partition, to, undirected && !from.input().undirected());
    }

    private interface ValuedEdgeVisitor {
      void visit(long source, long target, long ofSource, long ofTarget, double weight);
    }

    private void forEachEdge(
        Graph from, LongTable values, LongPredicate sources, ValuedEdgeVisitor visitor) {
      Graph.View own = partition.of(from);
      LongStream.Builder all = LongStream.builder();
      own.forEachVertex(vertex -> all.add(vertex.get(values)));
      long[] ofSources = all.build().toArray();
      int[] indexes =
          IntStream.range(0, own.size()).filter(index -> sources.test(ofSources[index])).toArray();
      for (var batch = new EdgeBatch(own, indexes); batch.next(); ) {
        long[] ofTargets = partition.of(values).fetch(batch.targets()).await();
        for (int row = 0; row < batch.rows(); row++) {
          int index = batch.index(row);
          long id = own.idAt(index);
          for (int at = batch.start(row); at < batch.start(row + 1); at++) {
            visitor.visit(
                id, batch.targets()[at], ofSources[index], ofTargets[at], batch.weights()[at]);
          }
        }
      }
    }

    private void send(long from, long other, double weight) {
      if (!weighted) {
        edges.send(from, other);
      } else if (weight >= 0 && weight <= Double.MAX_VALUE) {
        edges.send(from, other, Double.doubleToRawLongBits(Math.abs(weight)));
      } else {
        throw new IllegalArgumentException(
            "an edge's weight must be finite and not negative, and one is " + weight);
      }
    }
  }
}
