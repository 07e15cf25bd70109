package tessera.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import tessera.api.BadInputException;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.DoubleTable;
import tessera.api.Input;
import tessera.api.Kept;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.RowTable;
import tessera.api.Tables;

/**
 * A directed graph that is loaded before the program starts and never changes, or that of a {@link
 * BuiltGraph}. Its vertices are range-partitioned by id, and an edge lives with its source. Ids are
 * ordered as unsigned numbers, whatever their type in the files, and no value is reserved.
 *
 * @param builtFrom for the engine: what a built graph is loaded from
 */
public record Graph(
    int index,
    String name,
    GraphInput input,
    Reservation reservation,
    Optional<BuiltGraph.Messages> builtFrom)
    implements Input<Graph.View> {
  /** One that is read from files. */
  public Graph(int index, String name, GraphInput input, Reservation reservation) {
    this(index, name, input, reservation, Optional.empty());
  }

  /**
   * The memory that a job needs for a partition besides its tables of numbers on the vertices: for
   * {@link Derived} values, tables of objects and its kernels' arrays. Edges leave so much of the
   * heap free, and a job that cannot have it is refused before its first round.
   *
   * @param bytesPerEdgeOfHub for each edge of the partition's vertex with the most
   * @param later what only {@code tessera plan} adds
   */
  public record Reservation(
      long bytesPerVertex, long bytesPerEdge, long bytesPerEdgeOfHub, Later later) {
    public static final Reservation NONE = new Reservation(0, 0, 0);

    /**
     * The most that a job takes for the graphs that it builds from this one. A run checks each of
     * those when it is built, by its true size.
     *
     * @param bytesPerVertex of this graph
     * @param bytesOnOneWorker what more workers do not divide
     */
    public record Later(long bytesPerVertex, long bytesOnOneWorker) {}

    /** For a job that builds no graph from this one. */
    public Reservation(long bytesPerVertex, long bytesPerEdge, long bytesPerEdgeOfHub) {
      this(bytesPerVertex, bytesPerEdge, bytesPerEdgeOfHub, new Later(0, 0));
    }
  }

  /** Adds a graph to a job's tables. */
  public static Graph declare(Tables tables, String name, GraphInput input) {
    return declare(tables, name, input, Reservation.NONE);
  }

  /** The same, for a job that keeps more for the graph than tables of numbers. */
  public static Graph declare(
      Tables tables, String name, GraphInput input, Reservation reservation) {
    if (input.edgeOptions().links().shaping().reweighs() && !input.weighted()) {
      throw new BadInputException(
          "--internal-weight: this job uses no weights, so it takes only 0, which leaves those links out");
    }
    return tables.input(index -> new Graph(index, name, input, reservation));
  }

  /**
   * Keys for a table with one entry for each vertex, held in arrays beside the vertex's edges.
   * Every vertex is always present, at first with the merge's identity, to which a removal returns
   * it. Updating a key that is not a vertex fails the job. For a table of objects, this is the same
   * as {@link #ranges}.
   */
  public Keys vertices() {
    return new Keys.Dense(this);
  }

  /** Keys for a table of any ids, each in the partition where a vertex with that id would be. */
  public Keys ranges() {
    return new Keys.Colocated(this);
  }

  /** How many distinct ids the edges and the vertex list hold. */
  public long vertexCount(Controller controller) {
    return controller.count(this, Count.VERTICES);
  }

  /** How many edges were loaded, repeats included. */
  public long edgeCount(Controller controller) {
    return controller.count(this, Count.EDGES);
  }

  @Override
  public List<String> locations() {
    if (builtFrom.isPresent()) {
      return List.of();
    }
    List<String> all =
        new ArrayList<>(input.keptName().isPresent() ? List.of() : input.files().locations());
    input.vertices().ifPresent(all::add);
    input.edgeOptions().links().reading().redirects().ifPresent(all::add);
    all.addAll(input.changes().locations());
    return List.copyOf(all);
  }

  @Override
  public Optional<String> manifestName() {
    return Optional.of("graph.manifest");
  }

  @Override
  public Kept kept() {
    return input.kept();
  }

  /** Which vertices take part in {@link View#sendAlong}. */
  public enum Scope {
    ALL_VERTICES,

    /**
     * Only those that have edges. The others are neither visited nor sent anything, which saves
     * time and network traffic in proportion to the edges that lead to them. Their entries in the
     * table stay empty, and so take no room in a checkpoint. What they would have been sent affects
     * no other vertex, so an iteration may need it only in its last round.
     */
    SOURCES
  }

  /** One partition's vertices and their edges, as a kernel sees them. */
  public interface View {
    /** Visits this partition's vertices in the order of their ids. */
    default void forEachVertex(Consumer<Vertex> visitor) {
      forEachVertex(Scope.ALL_VERTICES, visitor);
    }

    /** The same for only some of them. The others cost next to nothing. */
    void forEachVertex(Scope scope, Consumer<Vertex> visitor);

    /** Whether the id is one of this partition's vertices. */
    default boolean hasVertex(long id) {
      return indexOf(id) >= 0;
    }

    /** How many vertices this partition has. */
    int size();

    /**
     * A vertex's index in this partition, from 0 in the order of the ids, or -1 if it is not here.
     * With indexes, a {@link Derived} value can be plain arrays.
     */
    int indexOf(long id);

    /** The id of the vertex at an index. */
    long idAt(int index);

    /** As {@link Vertex#get}, by index, for a loop that does not know its tables beforehand. */
    IntToDoubleFunction valuesOf(DoubleTable table);

    /** Writes ids to the output and parses them from options, whatever {@code --ids} is. */
    VertexIds ids();

    /**
     * Computes a value for each vertex and sends it as an update to the target of each of the
     * vertex's edges, multiplied by the edge's weight if the graph is weighted. It does what a loop
     * of updates would, many times faster. Vertices are visited in no particular order, and the
     * value of one without edges is ignored. Needs {@link GraphInput.Use#SEND_ALONG} and a table on
     * this graph's {@link Graph#vertices}.
     */
    default void sendAlong(DoubleTable table, ToDoubleFunction<Vertex> value) {
      sendAlong(table, Scope.ALL_VERTICES, value, _ -> {});
    }

    /**
     * The same, among only some of the vertices. Degrees still count all edges.
     *
     * @param sent if the table is an exact sum, is given numbers that add up exactly to the
     *     magnitudes of the updates along all edges, those that leave the scope included. Passing
     *     them to an aggregate with the same merge costs far less than an update for each vertex
     */
    void sendAlong(
        DoubleTable table, Scope scope, ToDoubleFunction<Vertex> value, DoubleConsumer sent);

    /** As for doubles, but weights play no part. */
    default void sendAlong(LongTable table, ToLongFunction<Vertex> value) {
      sendAlong(table, Scope.ALL_VERTICES, value);
    }

    /** As for doubles, but weights play no part. */
    void sendAlong(LongTable table, Scope scope, ToLongFunction<Vertex> value);

    /**
     * As for single numbers, but sends a whole row in one pass over the edges. Each element gets
     * what it would in a table of its own, and the bound of an exact sum holds for each apart.
     * Weights play no part for ints. A row may have up to 4,096 elements. The rows are held until
     * the round ends. For a table of doubles, add their bytes to the graph's {@link Reservation}.
     *
     * @param value is given a vertex and a row of zeros, and fills in what the vertex sends
     */
    default <A> void sendAlong(RowTable<A> table, BiConsumer<Vertex, A> value) {
      sendAlong(table, Scope.ALL_VERTICES, value, _ -> {});
    }

    /**
     * The same, among only some of the vertices.
     *
     * @param sent as for doubles, with a number for each element
     */
    <A> void sendAlong(
        RowTable<A> table, Scope scope, BiConsumer<Vertex, A> value, Consumer<double[]> sent);

    /**
     * As {@link #sendAlong(DoubleTable, ToDoubleFunction)}, and with the same bits, for an
     * iteration that converges. When consecutive rounds call it, only the change in each value
     * travels between machines, which takes far fewer bytes. Along weighted edges, values travel
     * whole.
     *
     * <p>The table must be an exact sum that lasts for a round. In a round that calls this, the
     * kernel of every partition must call it once, with the same scope, and nothing else may write
     * to the table or keep it. A job is failed before a breach of that can change its result.
     *
     * @param value the whole value, and not its change. Multiples of a power of two take fewer bits
     */
    default void sendChanges(DoubleTable table, ToDoubleFunction<Vertex> value) {
      sendChanges(table, Scope.ALL_VERTICES, value, _ -> {});
    }

    /** The same, among only some of the vertices. {@code sent} is told of the whole values. */
    void sendChanges(
        DoubleTable table, Scope scope, ToDoubleFunction<Vertex> value, DoubleConsumer sent);

    /**
     * Visits the edges of one of this partition's vertices. They ascend by target, and then by
     * weight, in every run. Needs {@link GraphInput.Use#FOLLOW}.
     */
    void forEachEdge(long vertex, EdgeVisitor visitor);

    /** How many edges leave the vertex at an index. */
    long outDegreeAt(int index);

    /**
     * The target of one edge of the vertex at an index, counting from 0 in the order of {@link
     * #forEachEdge}.
     */
    long targetAt(int index, long position);

    /** The weight of that edge. */
    double weightAt(int index, long position);

    /** Copies all edges of the vertex at an index, in that order, into arrays from a place on. */
    void copyEdges(int index, long[] targets, double[] weights, int at);
  }

  /** A vertex being visited. Valid only during the call, and only with tables on its own graph. */
  public interface Vertex {
    long id();

    /** Its {@linkplain View#indexOf index} in its partition. */
    int index();

    /** How many edges leave the vertex, repeats and self-loops included. */
    long outDegree();

    /** The summed weights of the vertex's edges; the same on every run. */
    double outWeight();

    /** The vertex's value, as the previous round left it. */
    long get(LongTable table);

    /** The vertex's value, as the previous round left it. */
    double get(DoubleTable table);

    /** Fills the array with the vertex's row, as the previous round left it. */
    <A> void get(RowTable<A> table, A into);

    /** Sends an update to this vertex itself. The array may be reused at once. */
    <A> void update(RowTable<A> table, A row);

    /** Sends an update to this vertex itself. */
    void update(LongTable table, long value);

    /** Sends an update to this vertex itself. */
    void update(DoubleTable table, double value);

    /** Sends the first {@code count} values as updates to this vertex, faster than one by one. */
    void update(DoubleTable table, double[] values, int count);

    /**
     * Visits the vertex's edges, by target and then weight. Needs {@link GraphInput.Use#FOLLOW}.
     */
    void forEachEdge(EdgeVisitor visitor);
  }

  /** Takes one edge. */
  @FunctionalInterface
  public interface EdgeVisitor {
    void visit(long target, double weight);
  }
}
