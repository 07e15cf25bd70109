package tessera.core.kernel.output;

import java.io.IOException;
import java.io.OutputStream;
import tessera.core.kernel.view.KernelRun;

/**
 * Finds the parts of one worker's round that the store takes far more slowly than it took the
 * others, as when one DataNode or connection is bad. Such a part is given up, and its kernel is run
 * a second time, since a new file gets new ones. That needs no other worker, and works for kernels
 * that cannot be lent.
 */
public final class Stragglers {
  private static final long LEAST_NANOS = 1_000_000_000;
  private static final int SLOWER = 4;

  /** What the store seems to throw when a part is given up. */
  public static final class GivenUp extends IOException {
    private static final long serialVersionUID = 1;

    private GivenUp() {
      super("the store took a part far more slowly than the others");
    }
  }

  // Of the longest file that was written at the usual speed.
  private long mostNanos;
  private long mostBytes;
  private double storeNanosPerByte;

  /** Whether a second run was slow too. Then the whole store is, and no more are given up. */
  private boolean futile;

  /** One run of a kernel, on its thread. */
  public final class Run {
    private final KernelRun kernel;
    private final boolean last;
    private final long startNanos;
    private long storeNanos;

    /** Written only by the kernel's thread. */
    volatile long bytes;

    /** What it took apart from the store, once it has finished. */
    long ownNanos;

    /** {@code last} says that the kernel may not be run again. */
    public Run(KernelRun kernel, boolean last) {
      this.kernel = kernel;
      this.last = last;
      startNanos = kernel.thread().nowNanos();
    }

    void write(OutputStream file, byte[] array, int offset, int length) throws IOException {
      kernel.checkWanted();
      long before = kernel.thread().nowNanos();
      file.write(array, offset, length);
      storeNanos += kernel.thread().nowNanos() - before;
      bytes = Math.addExact(bytes, length);
      if (storeNanos > LEAST_NANOS && !kernel.changesTables() && givesUp(this)) {
        throw new GivenUp();
      }
    }

    void finished() {
      ownNanos = kernel.thread().nowNanos() - startNanos - storeNanos;
      add(this, ownNanos + storeNanos);
    }
  }

  private synchronized void add(Run run, long nanos) {
    if (run.bytes >= mostBytes && !straggles(run)) {
      mostBytes = run.bytes;
      storeNanosPerByte = (double) run.storeNanos / (double) Math.max(1, run.bytes);
      mostNanos = nanos;
    }
  }

  private synchronized boolean givesUp(Run run) {
    // Its rest, if it is as long as the others, would take longer than a whole run.
    boolean pays =
        straggles(run)
            && (double) (mostBytes - run.bytes) * (double) run.storeNanos / (double) run.bytes
                > (double) mostNanos;
    futile |= pays && run.last;
    return pays && !futile;
  }

  private boolean straggles(Run run) {
    return mostBytes > 0
        && run.storeNanos > LEAST_NANOS + mostNanos
        && (double) run.storeNanos > SLOWER * storeNanosPerByte * (double) run.bytes;
  }
}
