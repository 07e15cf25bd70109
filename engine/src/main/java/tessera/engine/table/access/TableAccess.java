package tessera.engine.table.access;

/** One lane's updates to a table and reads of it, across all the kernels that the lane runs. */
interface TableAccess {
  /** Sends what is still held back, and forgets what was read. */
  void endRound();

  /** Roughly; callable from any thread. */
  long bytes();
}
