package tessera.graph.load;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.core.step.Step;
import tessera.core.step.TaskThreads;
import tessera.graph.ids.Bits;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PartitionGroup;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** At the start of a later epoch: drops what a worker no longer owns, and says what it lacks. */
record InventoryStep(LocalGraph graph, Placement placement, int worker) implements Step {
  /**
   * What workers hold.
   *
   * @param missing the partitions whose owners lack them
   * @param known the groups whose keys every other partition has, if there is such a partition
   */
  record Report(int[] missing, long[] groups, Optional<long[]> known) {
    Report with(Report other) {
      return new Report(
          IntStream.concat(Arrays.stream(missing), Arrays.stream(other.missing)).toArray(),
          Bits.concatenate(groups, other.groups),
          known.isEmpty()
              ? other.known
              : known.map(own -> Arrays.stream(own).filter(other::isKnown).toArray()));
    }

    boolean isKnown(long group) {
      return known.isEmpty() || Arrays.binarySearch(known.get(), group) >= 0;
    }
  }

  @Override
  public void run(TaskThreads threads) {}

  @Override
  public byte[] finish(TaskThreads threads) {
    graph.keepOnly(partition -> placement.ownerOf(partition) == worker);
    return Wire.encode(
        Report.class,
        new Report(
            Arrays.stream(placement.partitionsOf(worker)).filter(p -> !graph.holds(p)).toArray(),
            graph.groups().stream().mapToLong(PartitionGroup::identity).toArray(),
            graph.groups().isEmpty() ? Optional.empty() : Optional.of(graph.knownGroups())));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.encode(
        Report.class, Wire.decode(Report.class, report).with(Wire.decode(Report.class, other)));
  }
}
