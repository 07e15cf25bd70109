package tessera.graph.rows;

import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import tessera.core.stage.Result;
import tessera.core.step.TaskThread;

/**
 * All of a partition's rows: numbered, in the order of their sources and with changes applied. They
 * are a task's result, and the layout is made from them.
 */
public final class StoredRows {
  private final int partition;
  private final boolean weighted;
  private final List<StoredBlock> blocks;

  /** The same rows, perhaps only as their {@link Outline}. */
  private final List<StoredBlock> outline;

  /** Of a result that a {@link RowMerger} wrote. */
  public StoredRows(int partition, Result result, boolean weighted) {
    this(
        partition,
        StoredBlock.of(result.blocks(StoredBlock.SECTION)),
        StoredBlock.of(result.blocks(Outline.SECTION)),
        weighted);
  }

  /** Of all blocks of such a result, in order. */
  public StoredRows(int partition, List<StoredBlock> blocks, boolean weighted) {
    this(partition, blocks, List.of(), weighted);
  }

  private StoredRows(
      int partition, List<StoredBlock> blocks, List<StoredBlock> outline, boolean weighted) {
    this.outline = outline.isEmpty() || weighted ? blocks : outline;
    this.partition = partition;
    this.weighted = weighted;
    this.blocks = blocks;
  }

  public int partition() {
    return partition;
  }

  public long edges() {
    return blocks.stream().mapToLong(StoredBlock::edges).sum();
  }

  /** Without the blocks whose sources are all lower than this one. */
  public StoredRows from(long source) {
    return new StoredRows(
        partition,
        blocks.stream().dropWhile(block -> Long.compareUnsigned(block.last(), source) < 0).toList(),
        weighted);
  }

  /** Reads the rows. Several threads may each open a cursor. */
  public RowCursor open(TaskThread thread) {
    return open(true, thread::checkAborted);
  }

  /**
   * The same, for a reader that checks for itself whether to stop.
   *
   * @param withTargets if not, it gives sources, degrees and weights alone, at less cost
   * @param beforeEach may throw, and the cursor can then go on where it was
   */
  public RowCursor open(boolean withTargets, Runnable beforeEach) {
    Iterator<StoredBlock> unread = (withTargets ? blocks : outline).iterator();
    RowBlocks codec = new RowBlocks();
    RowBatch batch = new RowBatch(weighted);
    return new RowCursor() {
      @Override
      public boolean next() {
        beforeEach.run();
        if (!unread.hasNext()) {
          return false;
        }
        unread.next().read(codec, withTargets, batch);
        return true;
      }

      @Override
      public RowBatch batch() {
        return batch;
      }
    };
  }

  /**
   * The targets of about one edge in {@code stride}, in no order, for the cost of reading a few
   * blocks.
   */
  public long[] sampleTargets(long stride) {
    // Some hundreds of blocks are read at most, and more of each block's edges are taken instead.
    long edgeStride = Math.min(stride, 31);
    long edgesToSkip = 0;
    LongStream.Builder targets = LongStream.builder();
    RowBlocks codec = new RowBlocks();
    RowBatch batch = new RowBatch(weighted);
    for (StoredBlock block : blocks) {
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
}
