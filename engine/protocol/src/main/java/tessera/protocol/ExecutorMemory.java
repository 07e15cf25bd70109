package tessera.protocol;

/** How a job's {@code --memory} is divided in an executor that runs so many threads. */
public record ExecutorMemory(long bytes, int threads, boolean serves) {
  /** For the JVM's classes and compiled code, the libraries for stores, and network buffers. */
  private static final long JVM_BYTES = 160 << 20;

  /**
   * A serving job runs until all its code is compiled, and one late compilation can take this much
   * on top of the rest.
   */
  private static final long SERVING_BYTES = 48 << 20;

  /** For a kernel's stack, its codecs' buffers, and the JVM's own threads beside it. */
  private static final long THREAD_BYTES = 8 << 20;

  /** The collector's tables grow with the heap. */
  private static final int COLLECTOR_FRACTION = 16;

  /** At least half of the budget. */
  public long heapBytes() {
    return Math.max(bytes / 2, bytes - offHeapBytes()) >> 20 << 20;
  }

  /** With the heap this makes up the budget, or more if the budget is too small for a JVM. */
  public long offHeapBytes() {
    return JVM_BYTES
        + (serves ? SERVING_BYTES : 0)
        + THREAD_BYTES * threads
        + bytes / COLLECTOR_FRACTION;
  }
}
