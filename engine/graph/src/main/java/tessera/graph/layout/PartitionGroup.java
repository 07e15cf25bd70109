package tessera.graph.layout;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import tessera.core.input.LocalFile;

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

  /**
   * What it costs a job, in edges, that a worker's rows mention a vertex. It is counted at the
   * vertex and at a source that mentions it: for a far target, that is a total to be received and
   * to be sent in each round. A near one bears both, for being visited, saved and written.
   */
  public static final int MENTION_COST = 8;

  /**
   * What an edge costs in addition if it leaves its partition, and so must be sorted and binned.
   */
  public static final int EXTERNAL_COST = 4;

  /**
   * By partition, its work in edges, from the true counts of far totals. Those that the group sends
   * are divided among its members by their external edges.
   */
  public Map<Integer, Long> costs() {
    double sent = (double) external.targetBlocks().stream().mapToLong(TargetBlock::keyCount).sum();
    long allExternal = members.stream().mapToLong(EdgePartition::externalEdges).sum();
    double perExternalEdge =
        EXTERNAL_COST + MENTION_COST * sent / (double) Math.max(1, allExternal);
    Map<Integer, Long> costs = new TreeMap<>();
    for (EdgePartition each : members) {
      long mentions = each.routing().totals() + 2L * each.vertices().count();
      long leaving = Math.round(perExternalEdge * (double) each.externalEdges());
      costs.put(each.partition(), each.edges() + leaving + MENTION_COST * mentions);
    }
    return costs;
  }

  /** For a worker's log: the counts that its work follows. */
  public String describe() {
    var vertices = members.stream().mapToLong(each -> each.vertices().count()).summaryStatistics();
    return "%d partitions: %d edges, %d external; %d vertices, at most %d in one; %d sources; %d keys sent, %d received; cost %d; %d MiB, %d on the heap"
        .formatted(
            members.size(),
            edges,
            members.stream().mapToLong(EdgePartition::externalEdges).sum(),
            vertices.getSum(),
            vertices.getMax(),
            members.stream().mapToLong(EdgePartition::sources).sum(),
            external.targetBlocks().stream().mapToLong(TargetBlock::keyCount).sum(),
            members.stream().mapToLong(each -> each.routing().totals()).sum(),
            costs().values().stream().mapToLong(Long::longValue).sum(),
            files.all().stream().mapToLong(LocalFile::bytes).sum() >> 20,
            files.all().stream().mapToLong(LocalFile::heapBytes).sum() >> 20);
  }

  /** About how much of its files is for its members. */
  public long bytesOfMembers() {
    double share =
        (double) members.stream().mapToLong(EdgePartition::edges).sum()
            / (double) Math.max(1, edges);
    return (long) (share * (double) files.all().stream().mapToLong(LocalFile::bytes).sum());
  }

  /** The same group, of whose members only these are left. */
  public PartitionGroup keeping(IntPredicate partitions) {
    List<EdgePartition> kept =
        members.stream().filter(each -> partitions.test(each.partition())).toList();
    return new PartitionGroup(identity, kept, edges, external, files);
  }

  public boolean isWorthKeeping() {
    return !members.isEmpty()
        && isWorthKeeping(members.stream().mapToLong(EdgePartition::edges).sum(), edges);
  }

  /**
   * Whether carrying the edges of partitions that have left costs less than making a new group of
   * the rest. It takes most of them, so no two workers keep groups of one identity that have any
   * keys.
   */
  public static boolean isWorthKeeping(long keptEdges, long allEdges) {
    return 3 * keptEdges >= 2 * allEdges;
  }
}
