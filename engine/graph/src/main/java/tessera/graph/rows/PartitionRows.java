package tessera.graph.rows;

import java.io.IOException;
import tessera.core.step.TaskThread;

/** The rows of one partition, on its owner's own disk: what the layout is built from. */
public interface PartitionRows {
  int partition();

  /** How many edges there are at most. It is exact unless changes replace some rows. */
  long edges();

  /** Reads the rows. Several threads may each open a cursor, any number of times. */
  RowCursor open(TaskThread thread) throws IOException;

  /** The same for a reader of sources, degrees and weights alone, at less cost. */
  RowCursor openWithoutTargets(TaskThread thread) throws IOException;

  /**
   * The targets of about one edge in {@code stride}, in no order, for the cost of reading a few
   * blocks.
   */
  long[] sampleTargets(long stride) throws IOException;
}
