package tessera.core.spi;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import tessera.protocol.ProcessExit;

/** Starts a node's child processes. They end with the node, however it ends. */
public interface Launcher {
  /** The most bytes in one message between a node and its child. */
  int MAX_MESSAGE_BYTES = 256 << 20;

  /**
   * From the event loop. Returns at once; a process that cannot be started is reported as an exit.
   */
  Child launch(Options options, Listener listener);

  /** Whether children run under a debugger, and so may be silent for any length of time. */
  default boolean isDebugging() {
    return false;
  }

  /** Samples the stacks of a child's running threads, and counts each. Blocks for that long. */
  default Map<String, Long> profile(long pid, Duration duration) throws IOException {
    throw new IOException("these processes cannot be profiled");
  }

  /** What a child process does. */
  enum Role {
    /** Runs a job's {@code declare} and its program, beside the leading controller. */
    DRIVER,
    /** Runs a job's kernels and holds its tables, beside a worker. */
    EXECUTOR,
    /** Serves a job's outside clients in a protocol of its own, beside every controller. */
    SIDECAR
  }

  /**
   * What is fixed when a process starts.
   *
   * @param heapBytes 0 for the role's default
   */
  record Options(Role role, long heapBytes, boolean vectorApi) {}

  /** A child process. No method blocks. */
  interface Child {
    /** 0 until the process has started. */
    long pid();

    /** Messages arrive in order, and wait if the process has yet to start. */
    void send(byte[] message);

    /** Names the job that the process's output is logged under. */
    void logAs(String job);

    /**
     * The most heap that it may have, also if its options left that open; 0 if that is not known.
     */
    long heapBytes();

    /** Its resident memory, without mapped files; 0 where that cannot be measured. */
    long residentBytes();

    /** The processor time that it has used. */
    long cpuNanos();

    /** Ends the process at once, along with any that it has started. */
    void kill();
  }

  /** Called on the event loop. */
  interface Listener {
    void received(byte[] message);

    /** The last call, also after a kill. */
    void exited(ProcessExit exit);
  }
}
