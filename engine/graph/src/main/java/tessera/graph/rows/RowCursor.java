package tessera.graph.rows;

import java.io.IOException;

/**
 * A stream of rows that ascend by source, as unsigned numbers. Within a batch a source has one row.
 * A batch's last row may continue as the first row of the next batch, and so on through any number
 * of batches: that is how a batch stays small whatever the degrees.
 */
public interface RowCursor {
  /** Moves to the next batch, which has at least one row. False at the end. */
  boolean next() throws IOException;

  /** The current batch. It is valid until {@link #next}, and must not be changed. */
  RowBatch batch();
}
