package tessera.jobs.kmeans;

import java.util.BitSet;
import java.util.Locale;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.ExactTotal;
import tessera.api.Kernel;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Points;
import tessera.api.State;
import tessera.api.Tables;

/** Writes each point's cluster, which is by the centroids as they are written. */
final class Labels {
  private final Lloyd lloyd;
  private final Output output;
  private final boolean withDistances;
  private final Aggregate<long[]> occupied;

  // Of all that a partition has written so far.
  private final State<BitSet> used;
  private final State<ExactTotal> spent;

  private final Kernel<Progress> write;
  private final Kernel<Integer> label;
  private final Kernel<Codec.Nothing> tally;

  Labels(Tables tables, Lloyd lloyd, Output output, boolean withDistances) {
    this.lloyd = lloyd;
    this.output = output;
    this.withDistances = withDistances;
    occupied = tables.aggregate("occupied", Codec.LONGS, Labels::union);
    used =
        tables.state(
            "used", Codec.LONGS.as(BitSet::valueOf, BitSet::toLongArray), _ -> new BitSet());
    spent = tables.state("spent", ExactTotal.CODEC, _ -> new ExactTotal());
    write = tables.kernel("write", Progress.CODEC, this::writeHeld);
    label =
        tables.kernel(
            "label",
            Codec.INT,
            (partition, part) ->
                lloyd.stream(partition, part, 1, (batch, found) -> write(partition, batch, found)));
    tally = tables.kernel("tally", this::tally);
  }

  /** How many rounds the writing takes. One part takes a pass, and none. */
  int rounds(Controller controller) {
    return lloyd.parts(controller) > 1 ? lloyd.parts(controller) : 0;
  }

  /** Returns how many clusters have points. */
  int write(Controller controller, Progress last) {
    if (!lloyd.training.isSampled()) {
      controller.pass(write, last);
      return countOccupied(controller);
    }
    long count = lloyd.training.points().count(controller);
    int rounds = rounds(controller);
    if (rounds == 0) {
      controller.pass(label, 0);
    } else {
      controller.expectRounds(last.moves() + rounds);
      controller.note(
          String.format(Locale.ROOT, "%d rounds assign all %,d vectors", rounds, count));
      for (int part = 0; part < rounds; part++) {
        controller.round(label, part);
      }
    }
    controller.pass(tally);
    double cost = controller.get(lloyd.cost).orElseThrow().value();
    controller.note(String.format(Locale.ROOT, "the cost of all %,d vectors is %s", count, cost));
    return countOccupied(controller);
  }

  private int countOccupied(Controller controller) {
    return BitSet.valueOf(controller.get(occupied).orElseThrow()).cardinality();
  }

  private void writeHeld(Partition partition, Progress progress) {
    Points.View own = partition.of(lloyd.training.points());
    CentroidTable.Rounded rounded = partition.get(lloyd.table.rounded);
    Found found = new Found(1);
    found.begin(own);
    lloyd.assignments.search(
        partition,
        rounded.centroids(),
        progress.rounded(rounded.moved()),
        (point, _) -> found.add(point));
    write(partition, own, found);
    tally(partition);
  }

  private void write(Partition partition, Points.View points, Found found) {
    Output.Lines lines = partition.of(output);
    BitSet clusters = partition.get(used);
    ExactTotal cost = partition.get(spent);
    for (int place = 0; place < points.size(); place++) {
      int cluster = found.cluster(place, 0);
      double distance = lloyd.training.metric().distance(found.squaredDistance(place, 0));
      points.writeId(lines, points.first() + place).add(cluster);
      (withDistances ? lines.add(distance) : lines).endLine();
      clusters.set(cluster);
      cost.add(distance);
    }
  }

  private void tally(Partition partition) {
    partition.update(occupied, partition.get(used).toLongArray());
    partition.update(lloyd.cost, new ExactTotal().merge(partition.get(spent)));
  }

  private static long[] union(long[] bits, long[] others) {
    BitSet both = BitSet.valueOf(bits);
    both.or(BitSet.valueOf(others));
    return both.toLongArray();
  }
}
