package tessera.core.step;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One of a worker's threads. Its methods throw {@link Aborted} once the epoch has ended. */
public interface TaskThread {
  /** The most bytes in one message. */
  int MAX_MESSAGE_BYTES = 60 << 10;

  /** From 0; no two threads have the same one at once, so it can index scratch space. */
  int index();

  /**
   * Begins a message for a worker, perhaps this one. Write from 1 to {@code maxBytes} bytes at the
   * buffer's position, leave the position at the end, and call {@link #send} before beginning
   * another. May wait for the receiver to catch up, so hold no lock.
   *
   * @return a little-endian buffer that is backed by an array
   */
  ByteBuffer message(int worker, int maxBytes);

  /** Ends the message. One for this worker is received before the call returns. */
  void send();

  /**
   * Says that this thread will have nothing more for a worker for a while, so that its messages can
   * travel now. May wait as {@link #message} does.
   */
  default void flush(int worker) {}

  /**
   * Sends a read request for another worker's frozen tables. Pass the future to {@link #await};
   * several may be outstanding.
   */
  CompletableFuture<byte[]> ask(int worker, byte[] request);

  /** Waits for an answer. Hold no lock. */
  <T> T await(CompletableFuture<T> answer);

  /** Lets time pass, which counts as waiting for others. Hold no lock. */
  default void sleep(Duration pause) {}

  /**
   * Hands over work that mostly waits, so that this thread can take its next item. {@link
   * TaskThreads#forEach} returns only when it has ended, and throws what it threw.
   *
   * @param resource is closed afterwards, even if the work never runs
   */
  default void inBackground(Closeable resource, Runnable work) throws IOException {
    try (resource) {
      work.run();
    }
  }

  /** Work that goes on when its epoch ends. */
  @FunctionalInterface
  interface Detached {
    /** From any task: breaks it out of blocking I/O, and waits until it has ended. */
    void stop();
  }

  /** Starts work that takes this thread's place, but outlives the epoch. It must throw nothing. */
  default Detached detach(Runnable work) {
    work.run();
    return () -> {};
  }

  /** As {@link #await}, but the time counts as this thread's own work. */
  default void awaitDetached(CompletableFuture<?> ended) {
    await(ended);
  }

  /** For detached work: as {@link #checkAborted}, but only if another thread's work has failed. */
  default void checkFailed() {
    checkAborted();
  }

  /** The worker's monotonic time. */
  long nowNanos();

  /** Says where this thread is, such as a round and partition, should its process end there. */
  default void at(String place) {}

  /** Long loops call this every few milliseconds: a recovery waits for them to stop. */
  void checkAborted();
}
