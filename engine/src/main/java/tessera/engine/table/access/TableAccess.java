package tessera.engine.table.access;

/** One lane's updates to a table and reads of it, across all the kernels that the lane runs. */
interface TableAccess {
  /** Called on a kernel's thread when it has returned. */
  default void endKernel() {}

  /** Sends what is still held back, and forgets what was read. */
  void endRound();

  /** Roughly; callable from any thread. */
  long bytes();
}
