package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.core.step.TaskThreads;
import tessera.graph.GraphInput;
import tessera.graph.files.PartitionFiles;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.MemoryBudget;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.rows.StoredRows;

/**
 * Derives one worker's {@link LocalGraph} from its built partitions, through any number of epochs.
 *
 * <pre>
 * missing --its rows are here--&gt; in a draft --every group's keys have come--&gt; numbered
 * numbered --the draft has every reply, and its target blocks--&gt; in a group
 * missing --an earlier job has kept its files--&gt; in a group
 * </pre>
 *
 * <p>The partitions that a worker is given at one time make one draft. The end of an epoch costs it
 * only the keys and replies that were on their way, and it stays as long as a group would.
 *
 * <p>Ahead of a move, drafts are made and files are read {@linkplain LocalGraph#besideRounds beside
 * the rounds}. Rounds read only the {@link LocalGraph}, to which nothing is added before the next
 * epoch. That keeps whatever suits the owners that it has, even if they are not the planned ones.
 */
public final class GraphBuilder {

  final GraphInput input;
  final LocalGraph graph;
  final List<GroupBuilder> drafts = new ArrayList<>();
  private final BlockSizes sizes;
  private final PartitionFiles files;

  /** Groups that were adopted beside rounds, and wait for the next epoch. */
  private final List<PartitionGroup> adopted = new ArrayList<>();

  public GraphBuilder(GraphInput input, BlockSizes sizes, LocalGraph graph) {
    this.input = input;
    this.sizes = sizes;
    this.graph = graph;
    files = new PartitionFiles(input, graph);
  }

  public LocalGraph graph() {
    return graph;
  }

  public PartitionFiles files() {
    return files;
  }

  /** Reads the files of missing partitions. */
  public void adopt(
      int[] partitions, PartitionFiles.Source source, boolean hasWeights, TaskThreads threads)
      throws IOException {
    if (partitions.length > 0) {
      adopted.addAll(new GroupReader(this, source, hasWeights).read(partitions, loading(threads)));
    }
    if (!graph.isBesideRounds()) {
      settle();
    }
  }

  /** Every epoch begins with this. It deletes what is not worth keeping without the others. */
  public void keepOnly(IntPredicate partitions) {
    graph.keepOnly(partitions);
    keepUnfinished(each -> partitions.test(each) && !graph.holds(each));
    settle();
  }

  /** Those of these partitions that are in no group or draft. */
  public int[] missing(int[] partitions) {
    return Arrays.stream(partitions)
        .filter(each -> !graph.holds(each) && !isUnfinished(each))
        .toArray();
  }

  /**
   * What would be missing in an epoch in which the worker owned these ascending partitions. It
   * gives up what it has begun for other plans, and may run beside rounds.
   */
  public int[] missingOnceItOwns(int[] partitions) {
    IntPredicate owned = each -> Arrays.binarySearch(partitions, each) >= 0;
    BitSet staying = new BitSet();
    graph.groups().stream()
        .map(group -> group.keeping(owned))
        .filter(PartitionGroup::isWorthKeeping)
        .forEach(group -> group.members().forEach(each -> staying.set(each.partition())));
    keepUnfinished(each -> owned.test(each) && !staying.get(each));
    return Arrays.stream(partitions)
        .filter(each -> !staying.get(each) && !isUnfinished(each))
        .toArray();
  }

  private boolean isUnfinished(int partition) {
    return drafts.stream().anyMatch(draft -> draft.owned.get(partition))
        || adopted.stream()
            .flatMap(group -> group.members().stream())
            .anyMatch(each -> each.partition() == partition);
  }

  private void keepUnfinished(IntPredicate partitions) {
    adopted.replaceAll(group -> group.keeping(partitions));
    adopted.stream().filter(each -> !each.isWorthKeeping()).forEach(each -> each.files().close());
    adopted.removeIf(each -> !each.isWorthKeeping());
    for (Iterator<GroupBuilder> each = drafts.iterator(); each.hasNext(); ) {
      GroupBuilder draft = each.next();
      if (!draft.keepOnly(partitions)) {
        each.remove();
        draft.discard();
      }
    }
  }

  private void settle() {
    if (!adopted.isEmpty()) {
      List<PartitionGroup> added = List.copyOf(adopted);
      adopted.clear();
      graph.add(added);
    }
  }

  /** Finishes the earlier drafts as far as their keys, and makes one of these ascending rows. */
  public void draft(List<StoredRows> added, boolean hasWeights, TaskThreads all)
      throws IOException {
    TaskThreads threads = loading(all);
    if (!added.isEmpty()) {
      BlockSizes bounded = sizes.within(graph.sortingBytes() / threads.count());
      drafts.add(new GroupBuilder(input, hasWeights, bounded, graph, added));
    }
    for (int i = 0; i < drafts.size(); i++) {
      drafts.get(i).draft(drafts.subList(0, i), threads);
    }
  }

  /** Whether {@link #draft} has work without any new rows. */
  public boolean hasPausedDraft() {
    return drafts.stream().anyMatch(each -> !each.isDrafted);
  }

  /** Of a worker that owns these partitions. */
  public Inventory inventory(int[] partitions, int[] shortOfDisk) {
    List<EdgePartition> complete = graph.partitions();
    List<EdgePartition> routed =
        Stream.concat(complete.stream(), drafts.stream().flatMap(draft -> draft.members().stream()))
            .filter(each -> each.routing().groups().length > 0)
            .toList();
    BitSet withoutKeys = new BitSet();
    complete.forEach(each -> withoutKeys.set(each.partition()));
    drafts.forEach(draft -> withoutKeys.or(draft.owned));
    routed.forEach(each -> withoutKeys.clear(each.partition()));
    Map<Integer, Long> costs = new TreeMap<>();
    graph.groups().forEach(group -> costs.putAll(group.costs()));
    return new Inventory(
        missing(partitions),
        withoutKeys.stream().toArray(),
        LongStream.concat(
                graph.groups().stream().mapToLong(PartitionGroup::identity),
                drafts.stream().mapToLong(GroupBuilder::identity))
            .toArray(),
        routed.stream().map(each -> each.routing().groups()).reduce(GraphBuilder::common),
        drafts.size(),
        drafts.stream().mapToLong(GroupBuilder::progress).sum(),
        complete.stream().mapToLong(each -> each.vertices().count()).sum(),
        complete.stream().mapToLong(EdgePartition::edges).sum(),
        costs,
        shortOfDisk);
  }

  /** How many bytes of a new group with so many sources may stay on the heap. */
  long roomFor(long sources) {
    long claimed =
        drafts.stream().mapToLong(draft -> draft.claimedBytes).sum()
            + adopted.stream().mapToLong(PartitionGroup::bytesOfMembers).sum();
    return Math.max(0, graph.makeRoom(sources) - claimed);
  }

  Regrouping regrouping(GroupFiles into, TaskThreads threads) {
    long sortBytes = Math.min(graph.unusedBytes() / 2, graph.budget().heapBytes() / 8);
    return new Regrouping(input, sizes.within(sortBytes / threads.count()), graph.ranges(), into);
  }

  private TaskThreads loading(TaskThreads all) {
    return all.atMost(MemoryBudget.loadingThreads(4 * graph.sortingBytes()));
  }

  private static long[] common(long[] ascending, long[] other) {
    return Arrays.stream(ascending).filter(each -> Arrays.binarySearch(other, each) >= 0).toArray();
  }
}
