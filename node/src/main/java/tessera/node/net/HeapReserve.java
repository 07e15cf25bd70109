package tessera.node.net;

import java.lang.ref.SoftReference;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Shelters the loop from a kernel that fills the heap.
 *
 * <p>An action that runs out of memory half way cannot be resumed. So an action starts only while a
 * softly held block exists; without it, the loop waits for the kernel to fail and drop what it
 * held. The collector gives the block up before it fails any allocation, which gives an action that
 * is under way a head start on the kernel. If it loses even so, the process starts afresh.
 */
final class HeapReserve {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Few, or the worker would be evicted for silence before it can say that a kernel failed. */
  private static final int ATTEMPTS = 5;

  /** A heap that stays full holds a large job, not a runaway one, and the loop has to go on. */
  private static final long RESPITE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final int bytes;
  private SoftReference<byte[]> block;
  private long respiteEndNanos = System.nanoTime();

  HeapReserve(int bytes) {
    this.bytes = bytes;
    block = new SoftReference<>(new byte[bytes]);
    // Linking a call needs memory too.
    LockSupport.parkNanos(0);
  }

  void restore() {
    if (block.get() != null || System.nanoTime() - respiteEndNanos < 0) {
      return;
    }
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      // First, or the block would take back its own room just before the kernel claims it again.
      LockSupport.parkNanos(PAUSE_NANOS);
      if (allocate()) {
        return;
      }
    }
    respiteEndNanos = System.nanoTime() + RESPITE_NANOS;
  }

  private boolean allocate() {
    try {
      block = new SoftReference<>(new byte[bytes]);
      return true;
    } catch (OutOfMemoryError e) {
      return false;
    }
  }
}
