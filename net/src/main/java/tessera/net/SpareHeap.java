package tessera.net;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Gives unused heap back to the system. Left to itself, the collector keeps whatever loading once
 * needed, which is twice what a graph's edges take afterwards.
 */
final class SpareHeap {
  private static final long WORTH_RELEASING_BYTES = 512 << 20;
  private static final String LEAST_FREE = "MinHeapFreeRatio";
  private static final String MOST_FREE = "MaxHeapFreeRatio";

  private SpareHeap() {}

  /**
   * Takes a collection's time, during which other threads go on if the launcher's flags are set.
   */
  static synchronized void release() {
    Runtime runtime = Runtime.getRuntime();
    if (runtime.totalMemory() - runtime.freeMemory() < WORTH_RELEASING_BYTES) {
      return;
    }
    HotSpotDiagnosticMXBean flags =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String leastFree = flags.getVMOption(LEAST_FREE).getValue();
    String mostFree = flags.getVMOption(MOST_FREE).getValue();
    // Only for this collection: tables that grow would otherwise be squeezed again and again.
    flags.setVMOption(LEAST_FREE, "0");
    flags.setVMOption(MOST_FREE, "15");
    System.gc();
    flags.setVMOption(MOST_FREE, mostFree);
    flags.setVMOption(LEAST_FREE, leastFree);
  }
}
