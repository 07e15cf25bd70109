package tessera.engine.kernel;

import org.jspecify.annotations.Nullable;

/**
 * Memory that is held back while kernels run. One that exhausts the heap may keep what it took, in
 * a field or a table, and saying where it failed needs memory too.
 */
final class Headroom {
  /** Several of the collector's regions, since it can allocate only in a wholly free one. */
  private static final int BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 4 << 20, 64 << 20);

  private static volatile byte @Nullable [] block;

  private Headroom() {}

  static void hold() {
    if (block == null) {
      take();
    }
  }

  static void release() {
    block = null;
  }

  private static synchronized void take() {
    if (block == null) {
      block = new byte[BYTES];
    }
  }
}
