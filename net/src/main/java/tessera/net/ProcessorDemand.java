package tessera.net;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import tessera.protocol.spi.Scheduler;

/**
 * Compares the processor time that a process's tasks ask for with what it gets. Runs on the event
 * loop.
 *
 * <p>Demand is sampled from the threads' states. The operating system's run queue statistics would
 * be exact, but they leave out a process that is stopped or frozen, and only Linux has them.
 */
final class ProcessorDemand {
  /** A prime, so that it does not keep step with a scheduler's or a quota's period. */
  private static final Duration INTERVAL = Duration.ofMillis(17);

  /** Sampling stops when nobody has asked for this many intervals. */
  private static final int IDLE_SAMPLES = 120;

  private final Scheduler scheduler;
  private final Set<Thread> taskThreads;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final OperatingSystemMXBean system =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private int mostTasks;
  private int samplesLeft;
  private long sampledNanos;
  private long runnableNanos;

  ProcessorDemand(Scheduler scheduler, Set<Thread> taskThreads) {
    this.scheduler = scheduler;
    this.taskThreads = taskThreads;
  }

  /** The demand so far, counting at most so many tasks at a time. */
  long runnableNanos(int mostTasks) {
    this.mostTasks = mostTasks;
    if (samplesLeft == 0) {
      sampledNanos = scheduler.nowNanos();
      scheduler.schedule(INTERVAL, this::sampleRegularly);
    } else {
      sample();
    }
    samplesLeft = IDLE_SAMPLES;
    return runnableNanos;
  }

  long processorNanos() {
    return system.getProcessCpuTime();
  }

  private void sampleRegularly() {
    sample();
    if (--samplesLeft > 0) {
      scheduler.schedule(INTERVAL, this::sampleRegularly);
    }
  }

  private void sample() {
    long now = scheduler.nowNanos();
    long elapsed = now - sampledNanos;
    sampledNanos = now;
    // If the sample is late, then at least the loop was ready to run.
    runnableNanos += Math.max(elapsed * runnableTasks(), elapsed - INTERVAL.toNanos());
  }

  /** Java calls a thread runnable even while it blocks in a system call, so those are left out. */
  private long runnableTasks() {
    long[] ids =
        taskThreads.stream()
            .filter(thread -> thread.getState() == Thread.State.RUNNABLE)
            .mapToLong(Thread::getId)
            .toArray();
    if (ids.length == 0) {
      return 0;
    }
    return Arrays.stream(threads.getThreadInfo(ids))
        .filter((ThreadInfo info) -> info != null && !info.isInNative())
        .limit(mostTasks)
        .count();
  }
}
