package tessera.graph.rows;

import tessera.core.stage.Task;

/** A number for each vertex. They may not fit in memory, so they are joined with a task's rows. */
@FunctionalInterface
public interface VertexFunction {
  /** Takes the batches as they were added. */
  @FunctionalInterface
  interface Joined {
    /** The values are those of the batch's sources, and then those of its targets. */
    void accept(RowBatch rows, int[] values);
  }

  RowSink join(Task task, Joined output);
}
