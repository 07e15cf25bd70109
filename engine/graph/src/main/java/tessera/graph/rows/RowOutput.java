package tessera.graph.rows;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tessera.core.stage.Task;

/**
 * Makes the {@link RowWriter}s of one step on one worker, and keeps their buffers between tasks.
 */
public final class RowOutput {
  private final RowLimits limits;
  private final boolean weighted;
  private final boolean addsReverses;
  private final int partitions;
  private final Queue<RowWriter.Buffers> free = new ConcurrentLinkedQueue<>();

  /**
   * Has no buffers yet.
   *
   * @param addsReverses whether each edge is also written the other way
   * @param partitions about how many will read the rows
   */
  public RowOutput(RowLimits limits, boolean weighted, boolean addsReverses, int partitions) {
    this.limits = limits;
    this.weighted = weighted;
    this.addsReverses = addsReverses;
    this.partitions = partitions;
  }

  /** A task has one writer at most. */
  public RowWriter writer(Task task) {
    RowWriter.Buffers buffers =
        Objects.requireNonNullElseGet(
            free.poll(), () -> new RowWriter.Buffers(limits, weighted, partitions));
    return new RowWriter(task, buffers, addsReverses, free::add);
  }

  RowLimits limits() {
    return limits;
  }

  public boolean weighted() {
    return weighted;
  }

  /** How many tasks may write at once. */
  public int maxThreads() {
    return limits.threads();
  }
}
