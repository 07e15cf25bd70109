package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import tessera.core.step.TaskThreads;
import tessera.graph.GraphInput;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgePartition;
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
 * </pre>
 *
 * <p>The partitions that a worker is given at one time make one draft. The end of an epoch costs it
 * only the keys and replies that were on their way, and it stays as long as a group would.
 */
public final class GraphBuilder {
  final GraphInput input;
  final LocalGraph graph;
  final List<GroupBuilder> drafts = new ArrayList<>();
  private final BlockSizes sizes;

  public GraphBuilder(GraphInput input, BlockSizes sizes, LocalGraph graph) {
    this.input = input;
    this.sizes = sizes;
    this.graph = graph;
  }

  public LocalGraph graph() {
    return graph;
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
        .toArray();
  }

  /** Finishes the earlier drafts as far as their keys, and makes one of these ascending rows. */
  public void draft(List<StoredRows> added, boolean hasWeights, TaskThreads all)
      throws IOException {
    long heapBytes = graph.budget().heapBytes();
    TaskThreads threads = all.atMost(MemoryBudget.loadingThreads(heapBytes));
    if (!added.isEmpty()) {
      BlockSizes bounded = sizes.within(heapBytes / 4 / threads.count());
      drafts.add(new GroupBuilder(input, hasWeights, bounded, graph, added));
    }
    for (int i = 0; i < drafts.size(); i++) {
      drafts.get(i).draft(drafts.subList(0, i), threads);
    }
  }

  /** Of a worker that owns these partitions. */
  public Inventory inventory(int[] partitions, boolean shortOfDisk) {
    List<EdgePartition> complete = graph.partitions();
    List<EdgePartition> numbered = new ArrayList<>(complete);
    drafts.forEach(draft -> numbered.addAll(draft.members()));
    Map<Integer, Long> costs = new TreeMap<>();
    graph.groups().forEach(group -> costs.putAll(group.costs()));
    return new Inventory(
        missing(partitions),
        drafts.stream()
            .flatMapToInt(draft -> draft.owned.stream().filter(p -> !draft.numbered.containsKey(p)))
            .toArray(),
        LongStream.concat(
                graph.groups().stream().mapToLong(PartitionGroup::identity),
                drafts.stream().mapToLong(GroupBuilder::identity))
            .toArray(),
        numbered.stream().map(each -> each.routing().groups()).reduce(GraphBuilder::common),
        drafts.size(),
        drafts.stream().mapToLong(GroupBuilder::progress).sum(),
        complete.stream().mapToLong(each -> each.vertices().count()).sum(),
        complete.stream().mapToLong(EdgePartition::edges).sum(),
        costs,
        shortOfDisk);
  }

  private static long[] common(long[] ascending, long[] other) {
    return Arrays.stream(ascending).filter(each -> Arrays.binarySearch(other, each) >= 0).toArray();
  }
}
