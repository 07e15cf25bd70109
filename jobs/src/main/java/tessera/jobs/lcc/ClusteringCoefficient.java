package tessera.jobs.lcc;

import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.Neighbours;
import tessera.jobs.output.VertexOutput;

/**
 * LDBC Graphalytics' LCC. A vertex's neighbours are the other vertices that it has an edge to or
 * from. With d of them, its coefficient is the number of directed edges among them divided by d(d -
 * 1), or 0 if d is less than 2. Repeated edges count once, and self-loops not at all.
 *
 * <p>Vertices are ordered by degree, and each edge is stored at its lower end, so that even a hub
 * has a short list (Schank and Wagner, 2005). {@link Triangles} then finds each triangle once.
 */
public final class ClusteringCoefficient implements Job {
  /** For the table of oriented edges, its checkpoint, and the kernels' copies of it. */
  private static final Graph.Reservation MEMORY = new Graph.Reservation(64, 32, 24);

  @Override
  public Program declare(Tables tables, Options options) {
    Graph graph =
        Graph.declare(
            tables,
            "links",
            GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(tables.output()),
            MEMORY);
    Neighbours targets = Neighbours.declare(tables, graph);
    LongTable degrees = tables.longs("degrees", graph.vertices(), Merge.sum(), Lifetime.ROUND);
    ObjectTable<Long, long[]> higher =
        tables.objects(
            "higher", graph.vertices(), Codec.LONGS, ClusteringCoefficient::join, Lifetime.ROUND);
    LongTable neighbours = tables.longs("neighbours", graph.vertices(), Merge.sum());
    LongTable edgesAmong = tables.longs("edges-among", graph.vertices(), Merge.sum());

    Kernel<Codec.Nothing> countDegrees =
        tables.kernel(
            "count-degrees",
            partition -> {
              LongTable.View table = partition.of(degrees);
              partition
                  .of(graph)
                  .forEachVertex(
                      vertex -> {
                        vertex.update(degrees, vertex.outDegree());
                        vertex.forEachEdge((target, _) -> table.update(target, 1));
                      });
            });
    Kernel<Codec.Nothing> orient =
        tables.kernel(
            "orient",
            partition -> {
              OrientedEdges edges = new OrientedEdges();
              targets.gather(
                  partition,
                  degrees,
                  (vertex, theirs, _) -> edges.add(vertex, vertex.get(degrees), theirs));
              edges.forEachList(partition.of(higher)::update);
            });
    Kernel<Codec.Nothing> countTriangles =
        tables.kernel(
            "triangles",
            partition ->
                new Triangles(partition.of(higher))
                    .count(partition.of(neighbours), partition.of(edgesAmong)));
    Kernel<Codec.Nothing> write =
        VertexOutput.declare(
            tables,
            graph,
            (line, vertex) -> {
              double d = (double) vertex.get(neighbours);
              return line.add(d < 2 ? 0 : vertex.get(edgesAmong) / (d * (d - 1)));
            });

    return controller -> {
      controller.round(countDegrees);
      controller.round(orient);
      controller.round(countTriangles);
      controller.pass(write);
    };
  }

  /** Merges two sorted lists, and keeps repeats: a neighbour linked both ways occurs twice. */
  private static long[] join(long[] one, long[] other) {
    long[] both = new long[one.length + other.length];
    for (int i = 0, j = 0; i + j < both.length; ) {
      boolean first = j == other.length || (i < one.length && one[i] <= other[j]);
      int at = i + j;
      both[at] = first ? one[i++] : other[j++];
    }
    return both;
  }
}
