package tessera.graph.layout;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * Partitions that one worker loaded together, and whose external edges it combines. A worker that
 * takes over lost partitions makes a new group of them, and leaves its others as they are.
 *
 * @param identity a fingerprint of its partitions and of all its blocks of keys, so receivers need
 *     not care who built it, or in which epoch
 * @param members those of the partitions that the worker still owns; the others send nothing
 * @param edges how many it was built from
 */
public record PartitionGroup(
    long identity,
    List<EdgePartition> members,
    long edges,
    ExternalEdges external,
    GroupFiles files) {

  PartitionGroup keeping(IntPredicate partitions) {
    List<EdgePartition> kept =
        members.stream().filter(each -> partitions.test(each.partition())).toList();
    return new PartitionGroup(identity, kept, edges, external, files);
  }

  boolean isWorthKeeping() {
    return !members.isEmpty()
        && isWorthKeeping(members.stream().mapToLong(EdgePartition::edges).sum(), edges);
  }

  /**
   * Whether carrying the edges of partitions that have left costs less than building the rest
   * again. It takes most of them, so no two workers keep groups of one identity that have any keys.
   */
  public static boolean isWorthKeeping(long keptEdges, long allEdges) {
    return 3 * keptEdges >= 2 * allEdges;
  }
}
