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
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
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
 * missing --its files are here--&gt; in a group
 * </pre>
 *
 * <p>The partitions that a worker is given at one time make one draft. The end of an epoch costs it
 * only the keys and replies that were on their way, and it stays as long as a group would.
 */
public final class GraphBuilder {
  /** Takes a group of one partition, which is valid only during the call. */
  @FunctionalInterface
  public interface Taker {
    void take(PartitionGroup single, TaskThread thread) throws IOException;
  }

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

  /** Reads the files of missing partitions. They are no part of the graph until {@link #settle}. */
  public void adopt(
      int[] partitions, PartitionFiles.Source source, boolean hasWeights, TaskThreads threads)
      throws IOException {
    if (partitions.length > 0) {
      adopted.addAll(new GroupReader(this, source, hasWeights).read(partitions, loading(threads)));
    }
  }

  /** Takes in what was adopted. No round may be running. */
  public void settle() {
    if (!adopted.isEmpty()) {
      List<PartitionGroup> added = List.copyOf(adopted);
      adopted.clear();
      graph.add(added);
    }
  }

  /** Makes a group of each member of some complete ones. It may run beside rounds. */
  public void split(List<PartitionGroup> groups, TaskThreads all, Taker taker) throws IOException {
    TaskThreads threads = loading(all);
    try (LocalFile temporary = graph.files().create(graph.unusedBytes() / 4)) {
      List<PartitionGroup> singles =
          regrouping(GroupFiles.allIn(temporary), threads).split(groups, threads);
      threads.forEach(singles.size(), (thread, item) -> taker.take(singles.get(item), thread));
    }
  }

  /** The partitions of complete groups that {@link #keepOnly} would drop. */
  public BitSet droppedKeeping(IntPredicate kept) {
    BitSet dropped = new BitSet();
    for (PartitionGroup group : graph.groups()) {
      boolean stays = group.keeping(kept).isWorthKeeping();
      group
          .members()
          .forEach(each -> dropped.set(each.partition(), !stays || !kept.test(each.partition())));
    }
    return dropped;
  }

  /** Every epoch begins with this. It deletes what is not worth keeping without the others. */
  public void keepOnly(IntPredicate partitions) {
    graph.keepOnly(partitions);
    for (Iterator<GroupBuilder> each = drafts.iterator(); each.hasNext(); ) {
      GroupBuilder draft = each.next();
      if (!draft.keepOnly(partitions)) {
        each.remove();
        draft.discard();
      }
    }
  }

  /** Those of these partitions that are in no group or draft. */
  public int[] missing(int[] partitions) {
    return Arrays.stream(partitions)
        .filter(each -> !graph.holds(each) && drafts.stream().noneMatch(d -> d.owned.get(each)))
        .filter(
            each ->
                adopted.stream()
                    .allMatch(group -> group.keeping(p -> p == each).members().isEmpty()))
        .toArray();
  }

  /** Finishes the earlier drafts as far as their keys, and makes one of these ascending rows. */
  public void draft(List<StoredRows> added, boolean hasWeights, TaskThreads all)
      throws IOException {
    long heapBytes = graph.budget().heapBytes();
    TaskThreads threads = loading(all);
    if (!added.isEmpty()) {
      BlockSizes bounded = sizes.within(heapBytes / 4 / threads.count());
      drafts.add(new GroupBuilder(input, hasWeights, bounded, graph, added));
    }
    for (int i = 0; i < drafts.size(); i++) {
      drafts.get(i).draft(drafts.subList(0, i), threads);
    }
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
    return all.atMost(MemoryBudget.loadingThreads(graph.budget().heapBytes()));
  }

  private static long[] common(long[] ascending, long[] other) {
    return Arrays.stream(ascending).filter(each -> Arrays.binarySearch(other, each) >= 0).toArray();
  }
}
