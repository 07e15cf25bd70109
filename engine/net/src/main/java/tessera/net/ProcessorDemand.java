package tessera.net;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.protocol.Health;
import tessera.protocol.spi.Scheduler;

/**
 * Compares the processor time that a process's tasks ask for with what they get. Runs on the event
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

  /**
   * What happened between two readings, in nanoseconds.
   *
   * @param runnable the time for which tasks were running or ready to, summed over the tasks
   * @param paused the time for which the garbage collector had stopped all threads
   * @param tasks the processor time of the task threads, or of the loop if that had more
   * @param process the processor time of all threads, the compiler's and the collector's included
   */
  record Period(long elapsed, long runnable, long paused, long tasks, long process) {
    /**
     * A task that waits for its own process is not short of processor time. So collection pauses
     * are no demand, and other threads' time counts as supply unless spare cores could provide it.
     */
    Health.Usage usage(int cores) {
      double running = 1 - Math.min(1, (double) paused / Math.max(1, elapsed));
      long spare = Math.max(0, cores * elapsed - runnable);
      return new Health.Usage((long) (runnable * running), Math.max(tasks, process - spare));
    }
  }

  private final Scheduler scheduler;
  private final Set<Thread> taskThreads;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final OperatingSystemMXBean system =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private final int cores = Runtime.getRuntime().availableProcessors();

  /** ZGC and Shenandoah report their concurrent cycles too. */
  private final List<GarbageCollectorMXBean> pausingCollectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

  private int maxTasks;
  private int samplesLeft;
  private long sampledNanos;
  private long runnableNanos;

  // As of the last reading.
  private Health.Usage total = Health.Usage.NONE;
  private Map<Thread, Long> nanosByTaskThread = Map.of();
  private long readNanos;
  private long pausedNanos;
  private long loopNanos;
  private long processNanos;

  /** The set has every live thread that runs tasks, whether or not it has one now. */
  ProcessorDemand(Scheduler scheduler, Set<Thread> taskThreads) {
    this.scheduler = scheduler;
    this.taskThreads = taskThreads;
  }

  /** Running totals of demand and supply, counting at most so many tasks at a time. */
  Health.Usage read(int maxTasks) {
    this.maxTasks = maxTasks;
    if (samplesLeft == 0) {
      sampledNanos = scheduler.nowNanos();
      scheduler.schedule(INTERVAL, this::sampleRegularly);
      // Demand was not sampled meanwhile, so that period is dropped.
      endPeriod();
    } else {
      sample();
      total = total.plus(endPeriod().usage(cores));
    }
    samplesLeft = IDLE_SAMPLES;
    return total;
  }

  private Period endPeriod() {
    long paused =
        1_000_000
            * pausingCollectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
    long loop = threads.getCurrentThreadCpuTime();
    long process = system.getProcessCpuTime();
    Period period =
        new Period(
            sampledNanos - readNanos,
            runnableNanos,
            paused - pausedNanos,
            Math.max(takeTaskNanos(), loop - loopNanos),
            process - processNanos);
    readNanos = sampledNanos;
    runnableNanos = 0;
    pausedNanos = paused;
    loopNanos = loop;
    processNanos = process;
    return period;
  }

  private long takeTaskNanos() {
    Map<Thread, Long> latest = new HashMap<>();
    long sum = 0;
    for (Thread thread : taskThreads) {
      // Negative if the thread has just ended.
      long nanos = Math.max(0, threads.getThreadCpuTime(thread.getId()));
      sum += Math.max(0, nanos - nanosByTaskThread.getOrDefault(thread, 0L));
      latest.put(thread, nanos);
    }
    nanosByTaskThread = latest;
    return sum;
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
        .limit(maxTasks)
        .count();
  }
}
