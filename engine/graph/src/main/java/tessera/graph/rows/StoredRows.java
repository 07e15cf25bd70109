package tessera.graph.rows;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;

/** A partition's rows, as the blocks that the shuffle left with its owner. */
public final class StoredRows implements PartitionRows {
  private final int partition;
  private final boolean weighted;
  private final RowLimits limits;

  /** The blocks of each precedence, in the order of {@link RowMerge}. */
  private final SortedMap<Integer, List<StoredBlock>> levels;

  /** If more blocks overlap than a merge can hold, they are first merged in groups into a file. */
  public StoredRows(int partition, List<StoredBlock> blocks, RowStore store, TaskThread thread) {
    this.partition = partition;
    weighted = store.weighted();
    limits = store.limits();
    levels =
        blocks.stream()
            .sorted(RowMerge.ORDER)
            .collect(
                Collectors.groupingBy(StoredBlock::precedence, TreeMap::new, Collectors.toList()));
    for (var level : levels.entrySet()) {
      while (RowMerge.overlap(level.getValue()) > limits.mergeSize()) {
        level.setValue(mergeInGroups(level.getValue(), level.getKey(), store.newFile(), thread));
      }
    }
  }

  @Override
  public int partition() {
    return partition;
  }

  @Override
  public long edges() {
    return levels.values().stream().flatMap(List::stream).mapToLong(StoredBlock::edges).sum();
  }

  @Override
  public RowCursor open(TaskThread thread) {
    RowCursor merged = merge(levels.getOrDefault(0, List.of()), thread);
    for (var level : levels.tailMap(1).entrySet()) {
      boolean removes = level.getKey() == StoredBlock.REMOVAL;
      merged = new RowOverlay(merged, merge(level.getValue(), thread), removes, weighted);
    }
    return merged;
  }

  @Override
  public long[] sampleTargets(long stride) {
    // Some hundreds of blocks are read at most, and more of each block's edges are taken instead.
    long edgeStride = Math.min(stride, 31);
    long edgesToSkip = 0;
    LongStream.Builder targets = LongStream.builder();
    RowBlocks codec = new RowBlocks();
    RowBatch batch = new RowBatch(weighted);
    for (StoredBlock block : levels.values().stream().flatMap(List::stream).toList()) {
      if (edgesToSkip < block.edges()) {
        block.read(codec, batch);
        long step = Math.max(edgeStride, Math.min(stride, block.edges() / 64));
        for (long edge = edgesToSkip % step; edge < block.edges(); edge += step) {
          targets.add(batch.targets[(int) edge]);
          edgesToSkip += stride;
        }
      }
      edgesToSkip -= block.edges();
    }
    return targets.build().toArray();
  }

  private RowCursor merge(List<StoredBlock> blocks, TaskThread thread) {
    return new RowMerge(blocks, weighted, limits.windowSize(), thread);
  }

  /** Sorts as many blocks together as the buffer holds, which divides their overlap by so many. */
  private List<StoredBlock> mergeInGroups(
      List<StoredBlock> blocks, int precedence, LocalFile file, TaskThread thread) {
    List<StoredBlock> merged = new ArrayList<>();
    RowBlocks codec = new RowBlocks();
    RowBatch batch = new RowBatch(weighted);
    RunWriter runs = new RunWriter(limits, weighted);
    Consumer<RowBatch> output =
        rows -> merged.add(StoredBlock.write(rows, precedence, codec, file));
    for (StoredBlock block : blocks) {
      thread.checkAborted();
      block.read(codec, batch);
      runs.expectDisorder();
      runs.add(batch, 0, batch.rows, output);
    }
    runs.flush(output);
    merged.sort(RowMerge.ORDER);
    return merged;
  }
}
