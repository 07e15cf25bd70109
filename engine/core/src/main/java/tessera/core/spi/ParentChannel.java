package tessera.core.spi;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A child process's end of the pipe to the node that {@linkplain Launcher launched} it. */
public interface ParentChannel {
  /** Starts handing the node's messages to the receiver, on the event loop. Called once. */
  void listen(Consumer<byte[]> receiver);

  /** Never blocks. Takes at most {@link Launcher#MAX_MESSAGE_BYTES}. */
  void send(byte[] message);

  /** Whether this process has threads or children that the core did not start. */
  boolean hasForeignThreads();

  /**
   * Once a job's tasks have ended, frees what its code has left on the heap. The result is false if
   * something still holds so much that the next job would miss it.
   */
  default CompletableFuture<Boolean> freeHeap() {
    return CompletableFuture.completedFuture(true);
  }
}
