import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Compares ways for an owner to merge updates to random keys, with no engine around them. Each
 * thread has one partition of 2.5M keys, and takes 31M updates in runs of 1,024.
 *
 * <p>Run it as {@code java -XX:+UseTransparentHugePages MergeMethods.java THREADS}.
 */
public final class MergeMethods {
  private static final int KEYS = 2_500_000;
  private static final int RUNS = 30_000;
  private static final int RUN = 1024;
  private static final int SLOT_BITS = 22;
  private static final int BATCH = 256;

  private final long[] slots = new long[2 << SLOT_BITS];
  private final int[] places = new int[BATCH];
  private final int[] waiting = new int[BATCH];
  private final boolean branchFree;
  private final int binBits;
  private final int binLongs;
  private final long[] bins;
  private final int[] lengths;
  long warmed;

  private MergeMethods(boolean branchFree, int binBits, int bufferBits) {
    this.branchFree = branchFree;
    this.binBits = binBits;
    binLongs = (2 << bufferBits - binBits) + 8;
    bins = new long[binBits == 0 ? 0 : binLongs << binBits];
    lengths = new int[1 << binBits];
  }

  public static void main(String[] arguments) throws InterruptedException {
    int threads = Integer.parseInt(arguments[0]);
    int[][] binnings = {{0, 0}, {6, 20}, {6, 22}, {8, 20}, {8, 22}};
    for (int repeat = 0; repeat < 3; repeat++) {
      for (int[] binning : binnings) {
        for (boolean branchFree : new boolean[] {false, true}) {
          double[] nanos = new double[threads];
          var running =
              IntStream.range(0, threads)
                  .mapToObj(
                      i ->
                          Thread.ofPlatform()
                              .start(
                                  () ->
                                      nanos[i] =
                                          new MergeMethods(branchFree, binning[0], binning[1])
                                              .time(i)))
                  .toList();
          for (Thread thread : running) {
            thread.join();
          }
          System.out.printf(
              "%3d bins of %d entries in all, %s: %.1f ns%n",
              1 << binning[0],
              1 << binning[1],
              branchFree ? "branch-free" : "branching",
              Arrays.stream(nanos).average().orElseThrow());
        }
      }
    }
  }

  /** Processor time for each update, the making of its key included. */
  private double time(long seed) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long[] run = new long[2 * RUN];
    for (int done = 0; done < RUNS; done++) {
      fill(run, (seed << 32) + (long) done * RUN);
      if (binBits == 0) {
        merge(run, 0, run.length);
      } else {
        bin(run);
      }
    }
    for (int bin = 0; binBits > 0 && bin < lengths.length; bin++) {
      mergeBin(bin);
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    if (IntStream.range(0, 1 << SLOT_BITS).mapToLong(i -> slots[2 * i + 1]).sum() != RUNS * RUN) {
      throw new AssertionError("updates were lost");
    }
    return (double) nanos / RUNS / RUN;
  }

  private static void fill(long[] run, long first) {
    for (int i = 0; i < RUN; i++) {
      run[2 * i] = 1 + Math.unsignedMultiplyHigh(mix(first + i), KEYS);
      run[2 * i + 1] = 1;
    }
  }

  private void bin(long[] run) {
    for (int at = 0; at < run.length; at += 2) {
      int bin = (int) (mix(run[at]) >>> -binBits);
      int to = bin * binLongs + lengths[bin];
      bins[to] = run[at];
      bins[to + 1] = run[at + 1];
      if ((lengths[bin] += 2) == binLongs) {
        mergeBin(bin);
      }
    }
  }

  private void mergeBin(int bin) {
    int longs = slots.length >> binBits;
    long seen = 0;
    for (int at = bin * longs; at < (bin + 1) * longs; at += 8) {
      seen += slots[at];
    }
    warmed = seen;
    merge(bins, bin * binLongs, bin * binLongs + lengths[bin]);
    lengths[bin] = 0;
  }

  private void merge(long[] entries, int from, int to) {
    for (int first = from; first < to; first += 2 * BATCH) {
      int count = Math.min(BATCH, (to - first) / 2);
      for (int i = 0; i < count; i++) {
        waiting[i] = first + 2 * i;
        places[i] = 2 * (int) (mix(entries[first + 2 * i]) >>> -SLOT_BITS);
      }
      if (binBits == 0) {
        long seen = 0;
        for (int i = 0; i < count; i++) {
          seen += slots[places[i]] + slots[(places[i] + 4) & (slots.length - 1)];
        }
        warmed = seen;
      }
      while (count > 0) {
        count = branchFree ? probeOnce(entries, count) : probe(entries, count);
      }
    }
  }

  private int probe(long[] entries, int count) {
    for (int i = 0; i < count; i++) {
      long key = entries[waiting[i]];
      int at = places[i];
      while (slots[at] != key && slots[at] != 0) {
        at = (at + 2) & (slots.length - 1);
      }
      slots[at] = key;
      slots[at + 1] += entries[waiting[i] + 1];
    }
    return 0;
  }

  private int probeOnce(long[] entries, int count) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int entry = waiting[i];
      int at = places[i];
      long key = entries[entry];
      long held = slots[at];
      long other = (held | -held) & ((held ^ key) | -(held ^ key));
      long mine = ~other >> 63;
      slots[at] = held | key & mine;
      slots[at + 1] += entries[entry + 1] & mine;
      waiting[left] = entry;
      places[left] = (at + 2) & (slots.length - 1);
      left += (int) (other >>> 63);
    }
    return left;
  }

  private static long mix(long bits) {
    long mixed = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
