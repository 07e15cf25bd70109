package tessera.core.table.access;

/** One thread's updates to a table and reads of it, across all the kernels that the thread runs. */
interface TableAccess {
  /** Called on a kernel's thread when it has returned. */
  default void endKernel() {}

  /** Sends what is still held back, and forgets what was read. */
  void endRound();

  /** Roughly; callable from any thread. */
  long bytes();
}
