package tessera.server;

import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/**
 * Writes a log on a thread of its own, so that a disk that hangs, or a pipe that nobody reads,
 * holds up no other. What does not fit in its queue is dropped, and counted.
 */
final class BackgroundLog extends Handler {
  static final int MOST_ENTRIES = 10_000;

  /** How long a process that is ending waits for its last entries. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Handler target;
  private final BlockingQueue<Runnable> writes = new ArrayBlockingQueue<>(MOST_ENTRIES);
  private final AtomicLong dropped = new AtomicLong();

  BackgroundLog(Handler target) {
    this.target = target;
    Thread.ofPlatform().daemon().name("log").start(this::write);
  }

  @Override
  public void publish(LogRecord entry) {
    if (!writes.offer(() -> target.publish(entry))) {
      dropped.incrementAndGet();
    }
  }

  private void write() {
    try {
      while (true) {
        writes.take().run();
        if (writes.isEmpty() && dropped.get() > 0) {
          String text = dropped.getAndSet(0) + " entries were dropped while this log was stuck";
          LogRecord notice = new LogRecord(Level.WARNING, text);
          notice.setLoggerName(Logs.class.getName());
          target.publish(notice);
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts the log's thread", e);
    }
  }

  /** Waits a little for what has been published. */
  @Override
  public void flush() {
    CountDownLatch written = new CountDownLatch(1);
    try {
      if (writes.offer(written::countDown)) {
        var _ = written.await(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    // Not waited for if the queue is full, nor for long: the target may hang.
    var _ = writes.offer(target::close);
    flush();
  }
}
