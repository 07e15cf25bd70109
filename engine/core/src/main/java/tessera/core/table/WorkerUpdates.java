package tessera.core.table;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import tessera.core.table.primitive.LongMap;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.PairMap;
import tessera.core.table.primitive.UpdateMap;

/**
 * Updates to one table that a worker's threads have each combined, combined once more, so that a
 * key which all of them update leaves the worker once. The keys are divided among <em>stripes</em>,
 * which threads fill and then send side by side.
 */
public final class WorkerUpdates {
  public static final int STRIPES = 8;

  /** After a round in which the threads had few keys in common. */
  private static final int SKIPPED_ROUNDS = 16;

  private final int stride;
  private final UpdateMap[] stripes = new UpdateMap[STRIPES];
  private final AtomicLong added = new AtomicLong();
  private int roundsToSkip;

  WorkerUpdates(Merger merger, int width) {
    stride = 1 + width;
    Arrays.setAll(stripes, _ -> UpdateMap.of(LongMap.Use.SHARING, merger, width, 0));
  }

  /** Takes entries from the front of an array, and overwrites it. Callable from any thread. */
  public void add(long[] entries, int count) {
    added.addAndGet(count);
    for (int from = 0, to = 0; from < count; from = to) {
      int stripe = stripeOf(entries[from * stride]);
      while (to < count && stripeOf(entries[to * stride]) == stripe) {
        to++;
      }
      System.arraycopy(entries, from * stride, entries, 0, (to - from) * stride);
      synchronized (stripes[stripe]) {
        stripes[stripe].mergeAll(entries, to - from);
      }
    }
  }

  /** By shard, so that what leaves a {@link PairMap} comes in long runs. */
  private static int stripeOf(long key) {
    return (int) PairMap.hash(key) & (STRIPES - 1);
  }

  /** Whether it takes more, given about how many keys it may hold. */
  public boolean isOpen(int maxKeys) {
    return roundsToSkip == 0 && (long) STRIPES * stripes[0].size() < maxKeys;
  }

  public void drain(int stripe, ObjIntConsumer<long[]> sink) {
    stripes[stripe].drain(sink);
  }

  /** Once the round's kernels have returned: says whether there is anything to {@link #drain}. */
  boolean endKernels() {
    long entries = added.getAndSet(0);
    boolean any = entries > 0;
    if (!any) {
      roundsToSkip = Math.max(0, roundsToSkip - 1);
    } else if (Arrays.stream(stripes).mapToLong(UpdateMap::size).sum() > entries - entries / 4) {
      roundsToSkip = SKIPPED_ROUNDS;
    }
    for (int stripe = 0; !any && stripe < STRIPES; stripe++) {
      stripes[stripe].endRound();
    }
    return any;
  }

  long bytes() {
    return Arrays.stream(stripes).mapToLong(UpdateMap::bytes).sum();
  }
}
