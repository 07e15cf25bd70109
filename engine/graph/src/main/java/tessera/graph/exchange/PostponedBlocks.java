package tessera.graph.exchange;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.graph.layout.GroupedRows;

/**
 * A bounded queue of source blocks whose values have been computed, but not yet merged along their
 * internal edges. Any thread can do that, at any time before the commit, so the work is kept for
 * when threads would be idle: while the last kernels run, and while totals cross the network.
 *
 * <p>Safe to use from several threads.
 */
final class PostponedBlocks {
  /** A block's internal edges, and its sources' values by slot. */
  record Block(int partition, List<GroupedRows> edges, long[] values) {}

  private final Queue<long[]> spareArrays;
  private final int maxPerPartition;
  private final Map<Integer, Queue<Block>> byPartition = new TreeMap<>();

  /** Merging holds a partition's monitor, so a second thread on it would only wait. */
  private final BitSet beingMerged = new BitSet();

  /**
   * Makes an empty queue.
   *
   * @param spareArrays one array of values for each block that may be postponed
   * @param threads no partition may fill more than one thread's share of the queue
   */
  PostponedBlocks(List<long[]> spareArrays, int threads) {
    this.spareArrays = new ArrayDeque<>(spareArrays);
    maxPerPartition = Math.ceilDiv(spareArrays.size(), threads);
  }

  /** Keeps the block if there is room, and then returns an array to use in place of its values. */
  synchronized Optional<long[]> offer(Block block) {
    Queue<Block> queue = byPartition.computeIfAbsent(block.partition, _ -> new ArrayDeque<>());
    if (spareArrays.isEmpty() || queue.size() == maxPerPartition) {
      return Optional.empty();
    }
    queue.add(block);
    return Optional.of(spareArrays.remove());
  }

  synchronized boolean isEmpty() {
    return byPartition.values().stream().allMatch(Queue::isEmpty);
  }

  /**
   * Merges one block. Returns false if none is left, except in partitions that other threads are
   * merging into. So the queue is empty once every thread has called this until it returned false.
   */
  boolean mergeNext(Consumer<Block> merge) {
    Optional<Block> block = take();
    block.ifPresent(merge.andThen(this::release));
    return block.isPresent();
  }

  /** From the longest queue, so that all end together. */
  private synchronized Optional<Block> take() {
    Optional<Block> block =
        byPartition.values().stream()
            .filter(queue -> !queue.isEmpty() && !beingMerged.get(queue.element().partition))
            .max(Comparator.comparingInt(Queue::size))
            .map(Queue::remove);
    block.ifPresent(taken -> beingMerged.set(taken.partition));
    return block;
  }

  private synchronized void release(Block block) {
    beingMerged.clear(block.partition);
    spareArrays.add(block.values);
  }
}
