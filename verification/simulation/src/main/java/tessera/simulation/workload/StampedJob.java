package tessera.simulation.workload;

import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.charset.StandardCharsets;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.testkit.world.World;

/**
 * Writes a graph's vertices in a pass whose runs are often slow, so that many are lent or run
 * twice. No two runs are alike: each has a stamp, and some change tables or follow edges when they
 * are nearly done.
 *
 * <p>A line has an id, its value and degree, the partition, the stamp, and what the run added to
 * tables for this vertex.
 */
final class StampedJob implements Program {
  /** Holds the sum of the stamps, and that of the tables. */
  static final String TOTALS = "totals";

  private final World world;
  private final int runsForEachEffect;
  private final Graph links;
  private final LongTable values;
  private final LongTable marks;
  private final LongTable tally;
  private final LongAggregate sum;
  private final Output output;
  private final Kernel<Codec.Nothing> fill;
  private final Kernel<Codec.Nothing> write;
  private final Kernel<Codec.Nothing> audit;

  StampedJob(World world, int runsForEachEffect, Tables tables, Options options) {
    this.world = world;
    this.runsForEachEffect = runsForEachEffect;
    links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW));
    values = tables.longs("values", links.vertices(), Merge.sum());
    marks = tables.longs("marks", links.vertices(), Merge.sum());
    tally = tables.longs("tally", Partitioner.hash(), Merge.sum());
    sum = tables.longAggregate("sum", Merge.sum());
    output = tables.output();
    fill = tables.kernel("fill", this::fill);
    write = tables.kernel("write", this::write);
    audit = tables.kernel("audit", this::audit);
  }

  static long valueOf(String id) {
    return Partitioner.mix(id.hashCode()) >> id.hashCode();
  }

  @Override
  public void run(Controller controller) {
    controller.expectRounds(1);
    controller.round(fill);
    controller.pass(write);
    long stamps = controller.get(sum);
    controller.pass(audit);
    String totals = stamps + " " + controller.get(sum);
    controller.write(output, TOTALS, totals.getBytes(StandardCharsets.UTF_8));
  }

  private void fill(Partition partition) {
    Graph.View own = partition.of(links);
    own.forEachVertex(vertex -> vertex.update(values, valueOf(own.ids().format(vertex.id()))));
  }

  private void write(Partition partition) {
    long stamp = world.random().bits() >>> 20;
    boolean hasEffect = world.random().oneIn(runsForEachEffect);
    Graph.View own = partition.of(links);
    dawdle();
    own.forEachVertex(
        vertex -> {
          partition.update(sum, stamp);
          long added =
              hasEffect && vertex.index() == own.size() - 1
                  ? needOwner(partition, vertex, stamp)
                  : 0;
          own.ids()
              .write(partition.of(output), vertex.id())
              .add(vertex.get(values))
              .add(vertex.outDegree())
              .add(partition.index())
              .add(stamp)
              .add(added)
              .endLine();
        });
    dawdle();
  }

  /** Returns what it was to add to tables. As a careless kernel might, it goes on if it cannot. */
  private long needOwner(Partition partition, Graph.Vertex vertex, long stamp) {
    int kind = world.random().below(3);
    long[] unseen = {vertex.outDegree()};
    try {
      switch (kind) {
        case 0 -> vertex.update(marks, stamp);
        case 1 -> partition.of(tally).update(stamp, stamp);
        default -> vertex.forEachEdge((_, _) -> unseen[0]--);
      }
    } catch (RuntimeException e) {
      if (world.random().oneIn(2)) {
        throw e;
      }
    }
    return kind < 2 ? stamp : unseen[0];
  }

  private void dawdle() {
    world.compute(world.random().oneIn(5) ? world.random().span(SECOND, 6 * SECOND) : SECOND / 50);
  }

  private void audit(Partition partition) {
    partition.of(marks).forEach((_, value) -> partition.update(sum, value));
    partition.of(tally).forEach((_, value) -> partition.update(sum, value));
  }
}
