package tessera.core.process;

/** What a node and its child process send each other. Nothing is lost while both live. */
sealed interface PipeMessage {
  /** Either way: a message of the child's role. */
  record Work(byte[] message) implements PipeMessage {}

  /**
   * To the child: drop the present job, if there is one.
   *
   * @param checkThreads whether code has run here that may have started threads of its own
   */
  record Reset(long serial, boolean checkThreads) implements PipeMessage {}

  /**
   * From the child: all of its tasks have ended, and it is clean unless a thread or memory is left.
   */
  record ResetDone(long serial, boolean clean) implements PipeMessage {}

  /** To the child: give unused heap back to the system. */
  record ReleaseMemory() implements PipeMessage {}

  /** From a child that has a job and nothing else to say. */
  record Alive() implements PipeMessage {}
}
