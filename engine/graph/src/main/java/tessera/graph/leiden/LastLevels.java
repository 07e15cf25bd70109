package tessera.graph.leiden;

import java.util.stream.LongStream;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.Mailbox;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.graph.Graph;

/**
 * Gathers a small coarse graph in one partition, which finishes it as a {@link SmallGraph}. That
 * saves hundreds of rounds. It also finds better communities, since a few large vertices that move
 * at once spoil each other's gains.
 */
final class LastLevels {

  private final Level level;
  private final Graph graph;

  /** To each vertex: its community. */
  private final Mailbox vertices;

  /** To each source: a target and a weight. */
  private final Mailbox edges;

  private final Aggregate<Communities.Result> found;
  private final Kernel<Codec.Nothing> gather;
  private final Kernel<Objective> finish;
  private final Kernel<Codec.Nothing> climb;

  LastLevels(Tables tables, Hierarchy hierarchy, Level level) {

    this.level = level;
    graph = hierarchy.coarse().graph();
    String name = graph.name();
    Partitioner first = (_, _) -> 0;
    vertices = tables.mailbox(name + "-gathered-vertices", first, 1);
    edges = tables.mailbox(name + "-gathered-edges", first, 2);
    found =
        tables.aggregate(
            name + "-found", Codec.ofRecord(Communities.Result.class), Communities.Result::plus);
    gather = tables.kernel(name + "-gather", this::gather);
    finish = tables.kernel(name + "-finish", Codec.ofRecord(Objective.class), this::finish);
    climb =
        tables.kernel(
            name + "-climb", partition -> hierarchy.climb(partition, level.groups.offsets()));
  }

  /** Returns what the level's vertices add to the result. */
  Communities.Result run(Controller controller, Objective objective) {
    controller.pass(gather);
    controller.round(finish, objective);
    Communities.Result result = controller.get(found).orElseThrow();
    controller.pass(climb);
    return result;
  }

  private void gather(Partition partition) {
    partition
        .of(graph)
        .forEachVertex(
            vertex -> {
              long id = vertex.id();
              partition.of(vertices).send(id, id + vertex.get(level.communities.offsets()));
              vertex.forEachEdge(
                  (target, weight) -> partition.of(edges).send(id, target, (long) weight));
            });
  }

  private void finish(Partition partition, Objective objective) {
    if (partition.index() > 0) {
      return;
    }
    Tally ids = new Tally();
    LongStream.Builder communities = LongStream.builder();
    for (var reader = partition.of(vertices).read(); reader.nextKey() && reader.nextMessage(); ) {
      ids.add(reader.key(), 0);
      communities.add(reader.get(0));
    }
    SmallGraph whole = new SmallGraph(objective, ids.size);
    for (var reader = partition.of(edges).read(); reader.nextKey(); whole.endRow()) {
      while (reader.nextMessage()) {
        whole.add(ids.placeOf(reader.get(0)), (double) reader.get(1));
      }
    }
    int[] labels = communities.build().mapToInt(ids::placeOf).toArray();
    // A second iteration costs little here, and gains much where communities are weak.
    whole.finish(labels);
    partition.update(found, whole.finish(labels));
    // Any of the level's ids will do for a community, as long as no other has it.
    for (int vertex = 0; vertex < labels.length; vertex++) {
      long id = ids.labels[vertex];
      partition.of(level.groups.offsets()).update(id, ids.labels[labels[vertex]] - id);
    }
  }
}
