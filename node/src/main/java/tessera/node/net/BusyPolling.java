package tessera.node.net;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides when a process's waiting threads poll instead of sleeping. A light step is mostly a chain
 * of thread wake-ups, and a thread that polls needs none. They poll only while steps follow each
 * other closely and the machine has idle cores, and stop soon after the last step began. See
 * journal/light-rounds.md.
 */
final class BusyPolling {
  /** Steps that begin this close together are light. Also how long polling lasts after one. */
  static final long LIGHT_STEP_NANOS = 10_000_000;

  static final long LOAD_SAMPLE_NANOS = 20_000_000;

  /** An executor has four threads that poll, which a smaller machine cannot spare. */
  private static final int LEAST_CORES = 8;

  private final LongSupplier clock;
  private final BooleanSupplier idleCores;
  private final LongAdder spentNanos = new LongAdder();
  private long stepNanos;
  private long sampledNanos;
  private boolean hasIdleCores;
  private volatile long untilNanos;

  BusyPolling(LongSupplier clock, BooleanSupplier idleCores) {
    this.clock = clock;
    this.idleCores = idleCores;
    untilNanos = clock.getAsLong();
    stepNanos = untilNanos - LIGHT_STEP_NANOS;
    sampledNanos = untilNanos - LOAD_SAMPLE_NANOS;
  }

  static BusyPolling ofThisMachine() {
    int cores = Runtime.getRuntime().availableProcessors();
    boolean allowed = cores >= LEAST_CORES && !"false".equals(System.getProperty("tessera.poll"));
    return new BusyPolling(System::nanoTime, () -> allowed && runnableThreads() <= cores);
  }

  /** On the loop. */
  void stepBegan() {
    long now = clock.getAsLong();
    boolean light = now - stepNanos < LIGHT_STEP_NANOS;
    stepNanos = now;
    if (light && now - sampledNanos >= LOAD_SAMPLE_NANOS) {
      sampledNanos = now;
      hasIdleCores = idleCores.getAsBoolean();
    }
    untilNanos = light && hasIdleCores ? now + LIGHT_STEP_NANOS : now;
  }

  boolean isOn() {
    return clock.getAsLong() - untilNanos < 0;
  }

  /** The processor time that polling has taken, which says nothing of the machine's speed. */
  long spentNanos() {
    return spentNanos.sum();
  }

  /** Returns when the future is done, or else when polling stops. */
  void poll(Future<?> future) {
    long startNanos = threadNanos();
    while (!future.isDone() && isOn()) {
      Thread.yield();
    }
    spentNanos.add(threadNanos() - startNanos);
  }

  /** For one event loop. */
  SelectStrategy newSelectStrategy() {
    return new SelectStrategy() {
      private boolean polling;
      private long startNanos;

      @Override
      public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
        int ready = hasTasks || isOn() ? selectNow.get() : SELECT;
        boolean idle = ready == 0 && !hasTasks;
        if (idle != polling) {
          long nanos = threadNanos();
          spentNanos.add(polling ? nanos - startNanos : 0);
          startNanos = nanos;
          polling = idle;
        }
        if (!idle) {
          return ready;
        }
        Thread.yield();
        return CONTINUE;
      }
    };
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** On the whole machine, pollers included. Only Linux says; elsewhere no core counts as idle. */
  private static int runnableThreads() {
    try (FileInputStream in = new FileInputStream("/proc/loadavg")) {
      // As in "0.20 0.18 0.12 3/80 11206".
      String text = new String(in.readNBytes(64), StandardCharsets.US_ASCII);
      int slash = text.indexOf('/');
      int count = Integer.parseInt(text.substring(text.lastIndexOf(' ', slash) + 1, slash));
      // This thread is running, so a sandbox that says 0 does not count them.
      return count > 0 ? count : Integer.MAX_VALUE;
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      return Integer.MAX_VALUE;
    }
  }
}
