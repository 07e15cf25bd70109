package tessera.core.worker;

import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Tells when a worker's own child processes compete for the machine's cores, as they do when
 * several jobs start on one core. Each then finds its threads and its probes delayed, although
 * nothing is wrong with the machine. Runs on the event loop.
 */
final class ProcessorContention {
  private static final long PERIOD_NANOS = 500_000_000;

  /** Delays that began under contention take a moment to clear. */
  private static final long LINGERING_NANOS = 3_000_000_000L;

  /**
   * Of the cores, for all children together. The kernel and a hypervisor may take the rest. A
   * machine that is slow enough to be named cannot give its worker this much.
   */
  private static final double MIN_TOTAL_SHARE = 0.4;

  /** The same for all but the busiest child. */
  private static final double MIN_OTHERS_SHARE = 0.1;

  private final int cores;
  private Map<Long, Long> cpuNanosByPid = Map.of();
  private long measuredNanos;
  private long contendedUntilNanos;

  ProcessorContention(int cores, long nowNanos) {
    this.cores = cores;
    measuredNanos = nowNanos;
    contendedUntilNanos = nowNanos;
  }

  boolean isMeasurementDue(long nowNanos) {
    return nowNanos - measuredNanos >= PERIOD_NANOS;
  }

  /** Takes the processor time that each child has used since it started. */
  void measured(long nowNanos, Map<Long, Long> latest) {
    LongSummaryStatistics used =
        latest.entrySet().stream()
            .mapToLong(
                each ->
                    Math.max(0, each.getValue() - cpuNanosByPid.getOrDefault(each.getKey(), 0L)))
            .summaryStatistics();
    double capacity = (double) cores * (nowNanos - measuredNanos);
    if (used.getSum() >= MIN_TOTAL_SHARE * capacity
        && used.getSum() - used.getMax() >= MIN_OTHERS_SHARE * capacity) {
      contendedUntilNanos = nowNanos + LINGERING_NANOS;
    }
    cpuNanosByPid = latest;
    measuredNanos = nowNanos;
  }

  boolean isContended(long nowNanos) {
    return nowNanos - contendedUntilNanos < 0;
  }
}
