package tessera.core.worker;

import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Divides memory among the heaps of jobs that have no budget. Each gets what it has reserved. The
 * rest is shared max-min fairly (Bertsekas and Gallager, "Data Networks"): first up to some
 * headroom over each reservation, and then up to the whole heap.
 */
final class HeapShares {
  /**
   * A job that has outgrown a heap reserves only a little more. With this it starts again less
   * often.
   */
  static final double HEADROOM = 1.5;

  private HeapShares() {}

  /**
   * Each job's heap, in the order of the reservations. Beyond those, they take at most the memory.
   */
  static long[] divide(long memoryBytes, long wholeHeapBytes, long[] reserved) {
    long[] heaps = LongStream.of(reserved).map(bytes -> Math.min(bytes, wholeHeapBytes)).toArray();
    long[] ample =
        fill(memoryBytes, heaps, job -> Math.min((long) (HEADROOM * heaps[job]), wholeHeapBytes));
    return fill(memoryBytes, ample, _ -> wholeHeapBytes);
  }

  /** Raises the smallest heaps to the highest common level that fits, but none above its limit. */
  private static long[] fill(long memoryBytes, long[] heaps, IntToLongFunction limit) {
    LongFunction<long[]> raised =
        level ->
            IntStream.range(0, heaps.length)
                .mapToLong(job -> Math.clamp(level, heaps[job], limit.applyAsLong(job)))
                .toArray();
    long level = 0;
    for (long step = Long.highestOneBit(Math.max(1, memoryBytes)); step > 0; step /= 2) {
      level += LongStream.of(raised.apply(level + step)).sum() <= memoryBytes ? step : 0;
    }
    return raised.apply(level);
  }
}
