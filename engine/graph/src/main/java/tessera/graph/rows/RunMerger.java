package tessera.graph.rows;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.core.step.TaskThread;

/**
 * Gives ids to a task's sorted runs, whose rows have positions in their place, and merges them in
 * the same pass. Every partition then reads one large piece from the task, and not a small one from
 * each run. It merges as many runs at a time as there is room for their ids.
 */
public final class RunMerger {
  private final RowWriter writer;
  private final RowLimits limits;
  private final long maxIds;
  private final TaskThread thread;
  private final RowMerge merge;

  // The runs that are yet to be merged. They have one precedence.
  private final Map<StoredBlock, long[]> idsByBlock = new LinkedHashMap<>();
  private int precedence;
  private long heldIds;
  private long heldSize;

  /** It holds at most so many ids, apart from the last run's. */
  public RunMerger(RowOutput output, RowWriter writer, long maxIds, TaskThread thread) {
    this.writer = writer;
    this.maxIds = maxIds;
    this.thread = thread;
    limits = output.limits();
    merge = new RowMerge(limits, output.weighted());
  }

  /**
   * Takes the blocks of a run, which have one precedence.
   *
   * @param ids by position, ascending. It keeps the array
   */
  public void add(List<StoredBlock> run, long[] ids) {
    if (run.isEmpty()) {
      return;
    }
    if (run.getFirst().precedence() != precedence) {
      flush();
      precedence = run.getFirst().precedence();
    }
    run.forEach(block -> idsByBlock.put(block.withExtentIn(ids), ids));
    heldIds += ids.length;
    heldSize += RowMerge.overlap(run, limits);
    if (heldIds > maxIds || heldSize > limits.mergeSize()) {
      flush();
    }
  }

  /** Writes the runs that it holds. */
  public void flush() {
    List<StoredBlock> blocks = idsByBlock.keySet().stream().sorted(RowMerge.ORDER).toList();
    long size = blocks.stream().mapToLong(StoredBlock::size).sum();
    writer.precedence(precedence);
    var input = new RowMerge.Input(blocks, idsByBlock, Extent.ALL);
    for (var rows = merge.open(input, writer.blockSizeOf(size), thread); rows.next(); ) {
      writer.addSorted(rows.batch(), size);
    }
    idsByBlock.clear();
    heldIds = 0;
    heldSize = 0;
  }
}
