package tessera.formats.local;

import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;

/**
 * Small reads that a disk can serve side by side. The caller runs them itself for as long as the
 * page cache answers, and calls in more threads whenever one has been slow.
 */
final class OverlappedReads {
  private static final long SLOW_NANOS = 80_000;
  private static final int HELPERS_PER_SLOW_READ = 4;
  private static final int MAX_HELPERS = 16;

  /** Drops a task if all its threads are busy. */
  private static final Executor HELPERS =
      new ThreadPoolExecutor(
          0,
          MAX_HELPERS,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("read-", 0).factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final int count;
  private final IntConsumer read;
  private final AtomicInteger next = new AtomicInteger();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();

  /** The caller, and the helpers that have begun. It ends when the last has left. */
  private final Phaser readers = new Phaser(1);

  private OverlappedReads(int count, IntConsumer read) {
    this.count = count;
    this.read = read;
  }

  /** Returns, or throws what a read threw, only once no read is running. */
  static void run(int count, IntConsumer read) {
    new OverlappedReads(count, read).run();
  }

  private void run() {
    int helpers = 0;
    for (long start = System.nanoTime(), end; readNext(); start = end) {
      end = System.nanoTime();
      if (end - start > SLOW_NANOS) {
        int wanted = Math.min(MAX_HELPERS, helpers + HELPERS_PER_SLOW_READ);
        for (; helpers < Math.min(wanted, count - next.get() - 1); helpers++) {
          HELPERS.execute(this::help);
        }
      }
    }
    readers.awaitAdvance(readers.arriveAndDeregister());
    switch (failure.get()) {
      case null -> {}
      case Error error -> throw error;
      case Throwable other -> throw (RuntimeException) other;
    }
  }

  private void help() {
    if (readers.register() >= 0) {
      while (readNext()) {}
      readers.arriveAndDeregister();
    }
  }

  private boolean readNext() {
    int item = next.getAndIncrement();
    if (item >= count || failure.get() != null) {
      return false;
    }
    try {
      read.accept(item);
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
    }
    return true;
  }
}
