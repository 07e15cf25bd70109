package tessera.graph.rows;

/** Takes one task's batches of sorted rows, and passes them on in order, at once or at its end. */
@FunctionalInterface
public interface RowSink {
  /** It does not keep the batch. */
  void add(RowBatch rows);

  /** Passes on what it has held back. */
  default void finish() {}
}
