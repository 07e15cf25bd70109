package tessera.formats.hdfs;

import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Limits on silence that grow while this machine is overloaded. Hadoop's client needs several
 * threads to run for each answer, so a starved process would otherwise take its own slowness for a
 * server's.
 */
final class Patience {
  /** A worker with one job, and its DataNode, keep up to so many tasks ready for each core. */
  private static final double USUAL_TASKS_PER_CORE = 3;

  /** In a container the load may be that of a much larger machine. */
  private static final double MAX_FACTOR = 6;

  private Patience() {}

  /** Whether it is now too long since a moment of {@link System#nanoTime}. */
  static boolean hasRunOut(long sinceNanos, Duration limit) {
    long waitedNanos = System.nanoTime() - sinceNanos;
    if (waitedNanos <= limit.toNanos()) {
      return false;
    }
    var system = ManagementFactory.getOperatingSystemMXBean();
    return hasRunOut(
        waitedNanos, limit, system.getSystemLoadAverage() / system.getAvailableProcessors());
  }

  /** Whether a wait is too long on a machine with this load, which is negative if unknown. */
  static boolean hasRunOut(long waitedNanos, Duration limit, double tasksPerCore) {
    return waitedNanos
        > Math.clamp(tasksPerCore / USUAL_TASKS_PER_CORE, 1, MAX_FACTOR) * limit.toNanos();
  }
}
