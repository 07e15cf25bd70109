package tessera.net;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Gives unused heap back to the system. Left to itself, the collector keeps whatever loading once
 * needed, which is twice what a graph's edges take afterwards.
 */
final class SpareHeap {
  private static final long WORTH_RELEASING_BYTES = 512 << 20;

  /** When the worker is short of memory, this much growth is worth a collection. */
  private static final long WORTH_SHRINKING_BYTES = 64 << 20;

  private static final String LEAST_FREE = "MinHeapFreeRatio";
  private static final String MOST_FREE = "MaxHeapFreeRatio";

  /** In percent. With the usual 40, a heap that is 60% live grows to its limit and is all used. */
  private static final int LEAST_FREE_OF_A_FULL_HEAP = 4;

  /** The JVM's own setting, once it has been changed. */
  private static int usualLeastFree = -1;

  /** The heap's size after the latest collection here. */
  private static long shrunkBytes = WORTH_SHRINKING_BYTES;

  private SpareHeap() {}

  /**
   * Takes a collection's time, during which other threads go on if the launcher's flags are set. A
   * heap that stays over a third full grows only as far as it must, until the next call.
   *
   * @param needed whether other processes need the memory. What counts then is the heap's size,
   *     since one that garbage has swollen is nearly empty after each collection
   * @param keptBytes about so much more stays, since a page's first use can cost 2 s a GB
   */
  static synchronized void release(boolean needed, long keptBytes) {
    boolean collect =
        usedBytes() >= WORTH_RELEASING_BYTES
            || (needed && Runtime.getRuntime().totalMemory() > shrunkBytes + WORTH_SHRINKING_BYTES);
    if (!collect && usualLeastFree < 0) {
      return;
    }
    HotSpotDiagnosticMXBean flags =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (usualLeastFree < 0) {
      usualLeastFree = Integer.parseInt(flags.getVMOption(LEAST_FREE).getValue());
    }
    if (collect) {
      String mostFree = flags.getVMOption(MOST_FREE).getValue();
      // Only for this collection: tables that grow would otherwise be squeezed again and again.
      flags.setVMOption(LEAST_FREE, "0");
      flags.setVMOption(
          MOST_FREE, String.valueOf(15 + 85 * keptBytes / (usedBytes() + keptBytes + 1)));
      System.gc();
      flags.setVMOption(MOST_FREE, mostFree);
      shrunkBytes = Runtime.getRuntime().totalMemory();
    }
    boolean full =
        usedBytes() > Math.max(WORTH_RELEASING_BYTES, Runtime.getRuntime().maxMemory() / 3);
    int leastFree = full ? Math.min(usualLeastFree, LEAST_FREE_OF_A_FULL_HEAP) : usualLeastFree;
    flags.setVMOption(LEAST_FREE, String.valueOf(leastFree));
  }

  /** Releases what others need. {@code onBegin} runs once any earlier release has ended. */
  static synchronized void shrink(Runnable onBegin) {
    onBegin.run();
    release(true, 0);
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
