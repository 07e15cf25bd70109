package tessera.graph.load;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.graph.ids.Bits;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PartitionGroup;

/**
 * What some workers hold at the start of a later epoch.
 *
 * @param missing the partitions whose owners lack them
 * @param known the groups whose keys every other partition has, if there is such a partition
 */
record Inventory(int[] missing, long[] groups, Optional<long[]> known) {
  static Inventory of(LocalGraph graph, int[] ownPartitions) {
    return new Inventory(
        Arrays.stream(ownPartitions).filter(partition -> !graph.holds(partition)).toArray(),
        graph.groups().stream().mapToLong(PartitionGroup::identity).toArray(),
        graph.groups().isEmpty() ? Optional.empty() : Optional.of(graph.knownGroups()));
  }

  Inventory with(Inventory other) {
    return new Inventory(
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
