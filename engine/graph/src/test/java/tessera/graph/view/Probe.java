package tessera.graph.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.api.DoubleTable;
import tessera.api.FloatRows;
import tessera.api.IntRows;
import tessera.api.Keys;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.RowTable;
import tessera.api.Table;
import tessera.api.VectorTable;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.PreparedExchange;
import tessera.core.kernel.view.IllegalCall;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.OwnedTables;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.access.ThreadContext;
import tessera.core.table.primitive.RowFormat;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.ids.Bits;
import tessera.graph.layout.Vertices;
import tessera.graph.load.GraphTable;
import tessera.graph.view.ListedEdges.Edge;
import tessera.protocol.Placement;

/**
 * Checks all that workers hold against the list of edges, by running rounds on them and comparing
 * every vertex's results with those of a plain loop.
 */
final class Probe {
  /** Its unit is 2^-20. */
  private static final double BOUND = 0x1p40;

  private static final double SCALE = 0x1p20;

  private static final class Expected {
    long degree;
    double weight;
    long followed;
  }

  /** What a vertex is sent, in each table. */
  private static final class Received {
    long sum;
    long exact;
    double least = Double.POSITIVE_INFINITY;
  }

  private final Map<Long, Expected> expected = new HashMap<>();
  private final List<Edge> edges = new ArrayList<>();
  private final GraphInput input;
  private final LongTable sums;
  private final DoubleTable exact;
  private final DoubleTable least;
  private final DoubleTable changing;
  private final VectorTable exactRows;
  private final FloatRows leastRows;
  private final IntRows sumRows;
  private long sentUnits;
  private long sentRowUnits;

  Probe(ListedEdges source, GraphInput input) {
    this.input = input;
    for (Edge edge : source.edges) {
      double weight = input.weighted() ? edge.weight() : 1;
      edges.add(new Edge(edge.source(), edge.target(), weight));
      if (input.undirected()) {
        edges.add(new Edge(edge.target(), edge.source(), weight));
      }
    }
    for (Edge edge : edges) {
      vertex(edge.target());
      vertex(edge.source()).degree++;
      vertex(edge.source()).weight += edge.weight();
      vertex(edge.source()).followed += mark(edge.target(), edge.weight());
    }
    source.vertices.forEach(listed -> vertex(listed.source()));
    Keys keys = new Graph(0, "links", input, Graph.Reservation.NONE).vertices();
    sums = new LongTable(0, "sums", keys, Merge.sum(), Lifetime.ROUND);
    exact = new DoubleTable(1, "exact", keys, Merge.exactSum(BOUND), Lifetime.ROUND);
    least = new DoubleTable(2, "least", keys, Merge.min(), Lifetime.ROUND);
    changing = new DoubleTable(3, "changing", keys, Merge.exactSum(BOUND), Lifetime.ROUND);
    exactRows = new VectorTable(4, "exactRows", keys, 5, Merge.exactSum(BOUND), Lifetime.ROUND);
    leastRows = new FloatRows(5, "leastRows", keys, 1, Merge.min(), Lifetime.ROUND);
    sumRows = new IntRows(6, "sumRows", keys, 35, Merge.sum(), Lifetime.ROUND);
  }

  long vertices() {
    return expected.size();
  }

  /**
   * In the second round some partitions send nothing, and the values of the first must not stay.
   * The third leaves out the sinks. Returns the bytes that each sent between workers. Three more
   * then send a series of changes, as if between machines.
   */
  List<Long> check(FakeSteps steps) {
    Placement placement = steps.placement();
    List<OwnedTables> tables = new ArrayList<>();
    List<KernelInput.Views> views = new ArrayList<>();
    for (int worker = 0; worker < placement.workers(); worker++) {
      GraphTable graph = steps.workers.get(worker);
      tables.add(
          new OwnedTables(
              List.of(sums, exact, least, changing, exactRows, leastRows, sumRows),
              placement,
              worker,
              _ -> graph));
      views.add(graph.attach(tables.getLast(), onSeparateHosts(placement), worker));
    }
    List<Long> bytes = new ArrayList<>();
    for (int round = 1; round <= 6; round++) {
      long before = steps.remoteBytes;
      sentUnits = 0;
      sentRowUnits = 0;
      int number = round;
      steps.run(
          worker -> new Round(number, placement, worker, tables.get(worker), views.get(worker)));
      Map<Long, Received> received = receivedIn(round, steps.workers.getFirst());
      long seen = 0;
      for (int partition = 0; partition < placement.partitions(); partition++) {
        int owner = placement.ownerOf(partition);
        seen += check(steps.workers.get(owner), partition, tables.get(owner), received);
        if (round > 3) {
          assertThat(tables.get(owner).numbers(changing).dense(partition).frozen())
              .isEqualTo(tables.get(owner).numbers(exact).dense(partition).frozen());
        } else {
          checkRows(tables.get(owner), partition);
        }
      }
      assertThat(seen).isEqualTo(vertices());
      if (input.use() != GraphInput.Use.FOLLOW && !input.weighted() && round != 2) {
        assertThat(sentUnits)
            .isEqualTo(
                edges.stream()
                    .mapToLong(
                        edge -> Math.abs((long) Math.rint(value(edge.source(), number) * SCALE)))
                    .sum());
      }
      if (round <= 3) {
        assertThat(sentRowUnits).isEqualTo(sentUnits);
        bytes.add(steps.remoteBytes - before);
      }
    }
    return bytes;
  }

  /** The first and the last element of each row get what a table of single numbers does. */
  private void checkRows(OwnedTables tables, int partition) {
    int count = (int) tables.numbers(sums).dense(partition).size();
    long[] units = new long[5 * count];
    float[] floats = new float[count];
    int[] ints = new int[35 * count];
    for (int i = 0; i < count; i++) {
      units[5 * i] = -bits(tables, exact, partition, i);
      units[5 * i + 4] = -units[5 * i];
      floats[i] =
          (float) tables.numbers(least).merger().toDouble(bits(tables, least, partition, i));
      ints[35 * i] = (int) bits(tables, sums, partition, i);
      ints[35 * i + 34] = -ints[35 * i];
    }
    assertArrayEquals(units, tables.numbers(exactRows).dense(partition).frozen());
    assertArrayEquals(ints, rowsOf(tables, sumRows, partition, count));
    float[] found = rowsOf(tables, leastRows, partition, count);
    for (int i = 0; i < count; i++) {
      assertEquals(
          floats[i],
          found[i],
          input.weighted() && Float.isFinite(floats[i]) ? 2 * Math.ulp(floats[i]) : 0);
    }
  }

  private static <A> A rowsOf(OwnedTables tables, RowTable<A> table, int partition, int count) {
    RowFormat<A> format = tables.numbers(table).format();
    A rows = format.newRows(count);
    format.fromBits(tables.numbers(table).dense(partition).frozen(), 0, rows, count);
    return rows;
  }

  private static Placement onSeparateHosts(Placement placement) {
    List<Placement.Machine> machines = new ArrayList<>();
    for (Placement.Machine each : placement.machines()) {
      machines.add(
          new Placement.Machine("host" + machines.size(), each.threads(), each.heapBytes()));
    }
    return new Placement(placement.owners(), machines);
  }

  private int check(GraphTable graph, int partition, OwnedTables tables, Map<Long, Received> all) {
    Vertices vertices = graph.keysOf(partition);
    for (int index = 0; index < vertices.count(); index++) {
      long id = vertices.id(index);
      Expected wanted = expected.get(id);
      assertThat(graph.partitionOf(id)).isEqualTo(partition);
      assertThat(vertices.indexOf(id)).isEqualTo(vertices.search(id)).isEqualTo(index);
      assertThat((long) vertices.outDegree(index)).isEqualTo(wanted.degree);
      assertThat(vertices.outWeight(index)).isCloseTo(wanted.weight, within(1e-9 * wanted.weight));
      if (input.use() != GraphInput.Use.FOLLOW) {
        Received received = all.getOrDefault(id, new Received());
        assertThat(bits(tables, sums, partition, index)).isEqualTo(received.sum);
        assertThat(bits(tables, exact, partition, index)).isEqualTo(received.exact);
        assertThat(tables.numbers(least).merger().toDouble(bits(tables, least, partition, index)))
            .isEqualTo(received.least);
      }
      if (input.use() != GraphInput.Use.SEND_ALONG) {
        long[] followed = {0};
        graph
            .local()
            .partition(partition)
            .forEachEdge(index, (target, weight) -> followed[0] += mark(target, weight));
        assertThat(followed[0]).isEqualTo(wanted.followed);
      }
    }
    return vertices.count();
  }

  private static long bits(OwnedTables tables, Table table, int partition, int index) {
    return tables.numbers(table).dense(partition).frozen()[index];
  }

  private Map<Long, Received> receivedIn(int round, GraphTable graph) {
    Map<Long, Received> all = new HashMap<>();
    for (Edge edge : edges) {
      boolean inScope =
          scopeOf(round) == Graph.Scope.ALL_VERTICES || vertex(edge.target()).degree > 0;
      if (inScope && sends(graph.partitionOf(edge.source()), round)) {
        Received received = all.computeIfAbsent(edge.target(), _ -> new Received());
        double weighed = value(edge.source(), round) * edge.weight();
        received.sum += Bits.fold(round, edge.source());
        received.exact += (long) Math.rint(weighed * SCALE);
        received.least = Math.min(received.least, weighed);
      }
    }
    return all;
  }

  private Expected vertex(long id) {
    return expected.computeIfAbsent(id, _ -> new Expected());
  }

  private static boolean sends(int partition, int round) {
    return round != 2 || partition % 3 > 0;
  }

  private static Graph.Scope scopeOf(int round) {
    return round < 3 ? Graph.Scope.ALL_VERTICES : Graph.Scope.SOURCES;
  }

  /** Of either sign, and of up to 20 to 35 bits in an exact sum. */
  private static double value(long id, int round) {
    return Math.scalb((double) Bits.fold(round, id), (int) (Bits.fold(id, round) >>> 60) - 63);
  }

  private static long mark(long value, double weight) {
    return Bits.fold(value, Double.doubleToLongBits(weight));
  }

  /** Sends three values from each vertex along its edges. */
  private final class Round implements Step {
    private final int number;
    private final Placement placement;
    private final int worker;
    private final OwnedTables tables;
    private final KernelInput.Views views;
    private final PreparedExchange exchange;

    Round(
        int number, Placement placement, int worker, OwnedTables tables, KernelInput.Views views) {
      this.number = number;
      this.placement = placement;
      this.worker = worker;
      this.tables = tables;
      this.views = views;
      exchange = views.exchange().orElseThrow();
    }

    @Override
    public void run(TaskThreads threads) throws IOException {
      int[] partitions = placement.partitionsOf(worker);
      threads.forEach(partitions.length, (thread, item) -> runKernel(partitions[item], thread));
      exchange.send(threads);
      exchange.mergeInternal(threads, (_, _) -> {});
    }

    private void runKernel(int partition, TaskThread thread) {
      if (input.use() != GraphInput.Use.FOLLOW && sends(partition, number)) {
        ThreadContext threadContext = new ThreadContext(tables, placement, worker, thread.index());
        Graph.View view =
            (Graph.View)
                views.view(
                    new KernelRun(partition, thread, tables, threadContext, new IllegalCall()));
        view.sendAlong(sums, scopeOf(number), vertex -> Bits.fold(number, vertex.id()));
        view.sendAlong(
            exact,
            scopeOf(number),
            vertex -> value(vertex.id(), number),
            sent -> sentUnits += (long) (sent * SCALE));
        view.sendAlong(least, scopeOf(number), vertex -> value(vertex.id(), number), _ -> {});
        if (number > 3) {
          view.sendChanges(
              changing, scopeOf(number), vertex -> value(vertex.id(), number), _ -> {});
        } else {
          sendRows(view);
        }
      }
    }

    private void sendRows(Graph.View view) {
      view.sendAlong(
          exactRows,
          scopeOf(number),
          (vertex, row) -> {
            row[4] = value(vertex.id(), number);
            row[0] -= row[4];
          },
          sent -> sentRowUnits += (long) (sent[4] * SCALE));
      view.sendAlong(
          leastRows,
          scopeOf(number),
          (vertex, row) -> row[0] = (float) value(vertex.id(), number),
          _ -> {});
      view.sendAlong(
          sumRows,
          scopeOf(number),
          (vertex, row) -> {
            row[0] = (int) Bits.fold(number, vertex.id());
            row[34] = -row[0];
          },
          _ -> {});
    }

    @Override
    public void receive(ByteBuffer message) {
      exchange.receive(afterHeader(message));
    }

    @Override
    public byte[] finish(TaskThreads threads) {
      for (int partition : placement.partitionsOf(worker)) {
        exchange.finish(partition);
        tables.all().forEach(table -> table.commit(partition));
      }
      return new byte[0];
    }

    @Override
    public byte[] combine(byte[] report, byte[] other) {
      return report;
    }

    private static ByteBuffer afterHeader(ByteBuffer message) {
      return message.position(message.position() + ShuffleMessages.HEADER_BYTES);
    }
  }
}
