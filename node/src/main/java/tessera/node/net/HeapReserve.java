package tessera.node.net;

import java.lang.ref.SoftReference;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Shelters the loop from a kernel that fills the heap.
 *
 * <p>An action that runs out of memory half way cannot be resumed. So an action starts only while a
 * softly held block exists: the collector gives that up before it fails any allocation, which lets
 * the action finish. Without the block the loop waits for the kernel to fail and drop what it held.
 */
final class HeapReserve {
  private static final int BYTES = (int) Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int ATTEMPTS = 100;

  private SoftReference<byte[]> block = new SoftReference<>(null);

  /** Returns once the block exists, or throws if the heap stays full. */
  void restore() {
    for (int attempt = 1; block.get() == null; attempt++) {
      try {
        block = new SoftReference<>(new byte[BYTES]);
      } catch (OutOfMemoryError e) {
        if (attempt >= ATTEMPTS) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }
}
