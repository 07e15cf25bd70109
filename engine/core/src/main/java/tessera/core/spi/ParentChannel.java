package tessera.core.spi;

import java.util.function.Consumer;

/** A child process's end of the pipe to the node that {@linkplain Launcher launched} it. */
public interface ParentChannel {
  /** Starts handing the node's messages to the receiver, on the event loop. Called once. */
  void listen(Consumer<byte[]> receiver);

  /** Never blocks. Takes at most {@link Launcher#MAX_MESSAGE_BYTES}. */
  void send(byte[] message);

  /** Whether this process has threads or children that the core did not start. */
  boolean hasForeignThreads();
}
