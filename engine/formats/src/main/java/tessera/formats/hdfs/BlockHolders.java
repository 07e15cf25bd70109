package tessera.formats.hdfs;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/**
 * The DataNodes that hold a range of a file. They are kept apart by block, because a line may run
 * from one block into the next, and a copy of the one is no help with the other.
 */
record BlockHolders(List<List<DatanodeInfo>> byBlock) {
  static final BlockHolders UNKNOWN = new BlockHolders(List.of());

  static BlockHolders of(LocatedBlocks blocks) {
    return new BlockHolders(
        blocks.getLocatedBlocks().stream()
            .map(block -> List.<DatanodeInfo>of(block.getLocations()))
            .toList());
  }

  Set<DatanodeInfo> all() {
    return that(_ -> true);
  }

  Set<DatanodeInfo> that(Predicate<DatanodeInfo> test) {
    return byBlock.stream().flatMap(List::stream).filter(test).collect(Collectors.toSet());
  }

  /** Whether these DataNodes have a copy of every block between them. */
  boolean canDoWith(Collection<DatanodeInfo> nodes) {
    return byBlock.stream().allMatch(block -> block.stream().anyMatch(nodes::contains));
  }

  /** The holders of a block that only these DataNodes have, if there is such a block. */
  Optional<List<DatanodeInfo>> confinedTo(Set<DatanodeInfo> nodes) {
    return byBlock.stream().filter(block -> !block.isEmpty() && nodes.containsAll(block)).findAny();
  }
}
