package tessera.graph.layout;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;

/**
 * What a worker holds of a graph under one partitioning, from epoch to epoch. No call that changes
 * it can be aborted, so it is whole wherever an epoch ends.
 */
public final class LocalGraph {
  private final Partitioning partitioning;
  private final Ranges ranges;
  private final @Nullable EdgePartition[] byPartition;
  private final List<PartitionGroup> groups = new ArrayList<>();
  private long[] knownGroups = new long[0];
  private volatile long bytes;
  private volatile List<PopularTarget> popular = List.of();

  public LocalGraph(Partitioning partitioning, int partitions) {
    this.partitioning = partitioning;
    ranges = partitioning.ranges();
    byPartition = new EdgePartition[partitions];
  }

  public Partitioning partitioning() {
    return partitioning;
  }

  public Ranges ranges() {
    return ranges;
  }

  public List<PartitionGroup> groups() {
    return groups;
  }

  public List<EdgePartition> partitions() {
    return groups.stream().flatMap(group -> group.members().stream()).toList();
  }

  public boolean holds(int partition) {
    return byPartition[partition] != null;
  }

  public EdgePartition partition(int partition) {
    return Objects.requireNonNull(byPartition[partition], "the partition is on another worker");
  }

  /** The groups, of any worker, whose keys every partition here has. Ascending. */
  public long[] knownGroups() {
    return knownGroups;
  }

  public void keepOnly(IntPredicate partitions) {
    groups.replaceAll(group -> group.keeping(partitions));
    groups.removeIf(group -> !group.isWorthKeeping());
    refresh();
  }

  /**
   * Takes in the result of an exchange of keys.
   *
   * @param routing a table for every partition, old and new
   * @param live all groups that there are now, ascending
   */
  public void update(List<PartitionGroup> added, Map<Integer, RoutingTable> routing, long[] live) {
    groups.addAll(added);
    partitions().forEach(each -> each.route(Objects.requireNonNull(routing.get(each.partition()))));
    knownGroups = live;
    refresh();
  }

  /** Callable from any thread. */
  public long bytes() {
    return bytes;
  }

  /** Callable from any thread. */
  public List<PopularTarget> popular() {
    return popular;
  }

  private void refresh() {
    popular = groups.stream().flatMap(group -> group.external().popular().stream()).toList();
    Arrays.fill(byPartition, null);
    partitions().forEach(each -> byPartition[each.partition()] = each);
    bytes = groups.stream().mapToLong(PartitionGroup::bytes).sum();
  }
}
