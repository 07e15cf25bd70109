package tessera.graph.leiden;

import tessera.api.DoubleAggregate;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Mailbox;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

/**
 * What all {@link Level}s share.
 *
 * @param coarse the graph of every level but the first
 * @param tops for each original vertex, the vertex that holds it in the latest level, less its own
 *     id
 * @param starts to each vertex of the next level, its community and its volume
 * @param vertices how many vertices a round moved, joined or retired; after the first start, how
 *     many hubs have neighbours
 * @param blocked how many stayed alone beside a neighbour that had the same turn
 * @param volume a sum of weights
 * @param gain a part of the modularity
 */
record Hierarchy(
    Graph original,
    BuiltGraph coarse,
    LongTable tops,
    Mailbox starts,
    LongAggregate vertices,
    LongAggregate blocked,
    LongAggregate volume,
    DoubleAggregate gain) {
  static Hierarchy declare(Tables tables, Graph graph) {
    String name = graph.name();
    var edges = BuiltGraph.Edges.of(GraphInput.Use.FOLLOW).bothWays().merging(Merge.sum());
    return new Hierarchy(
        graph,
        BuiltGraph.declare(tables, name + "-coarse", edges, Communities.MEMORY),
        tables.longs(name + "-tops", graph.vertices(), Merge.sum()),
        tables.mailbox(name + "-starts", Partitioner.hash(), 2, Lifetime.JOB),
        tables.longAggregate(name + "_moved", Merge.sum()),
        tables.longAggregate(name + "_blocked", Merge.sum()),
        tables.longAggregate(name + "_volume", Merge.sum()),
        tables.doubleAggregate(name + "_gain", Merge.exactSum(1)));
  }

  /** For each of the partition's original vertices, the vertex that holds it. */
  long[] topsOf(Partition partition) {
    long[] all = new long[partition.of(original).size()];
    int[] index = {0};
    partition
        .of(original)
        .forEachVertex(vertex -> all[index[0]++] = vertex.id() + vertex.get(tops));
    return all;
  }

  /** Moves the tops up to their groups. One that has retired is in no table, and so stays. */
  void climb(Partition partition, LongTable groups) {
    long[] offsets = partition.of(groups).fetch(topsOf(partition)).await();
    int[] index = {0};
    partition.of(original).forEachVertex(vertex -> vertex.update(tops, offsets[index[0]++]));
  }
}
