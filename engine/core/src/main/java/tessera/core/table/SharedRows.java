package tessera.core.table;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import tessera.core.table.primitive.LongList;
import tessera.core.table.primitive.LongMap;
import tessera.core.table.primitive.PairMap;

/**
 * The rows of one table that a worker's kernels have asked other workers for in this round. Each is
 * asked for once, and kernels share it even while it is on its way, so traffic follows the workers
 * and not the partitions. That costs a lookup and memory, so it is done only while a sample of the
 * keys shows that they repeat.
 */
public final class SharedRows {
  /** One key in so many is sampled. */
  private static final int SAMPLING = 32;

  private static final int MAX_KEYS_PER_REPEAT = 3;

  /** Where some wanted rows are or will be, in the order in which they were added. */
  public static final class Places {
    private final List<CompletableFuture<byte[]>> answers = new ArrayList<>();
    private final LongList offsets = new LongList();

    public CompletableFuture<byte[]> answer(int row) {
      return answers.get(row);
    }

    public int offset(int row) {
      return (int) offsets.get(row);
    }
  }

  private final int rowBytes;
  private final long maxRows;

  /** For each key, the number of its answer and its offset there. */
  private final LongMap asked = new LongMap(LongMap.Use.CACHING, 1);

  private final List<CompletableFuture<byte[]>> answers = new ArrayList<>();

  // Of this round.
  private final LongMap sample = new LongMap(LongMap.Use.CACHING, 0);
  private long wanted;
  private long sampled;
  private long repeats;

  private boolean paidBefore;

  SharedRows(int rowBytes, long maxBytes) {
    this.rowBytes = rowBytes;
    maxRows = maxBytes / (rowBytes + 6 * Long.BYTES);
  }

  /** Counts the first few keys as wanted, and says whether they should be shared. */
  public synchronized boolean isWorthSharing(long[] keys, int count) {
    for (int i = 0; i < count; i++) {
      if (PairMap.hash(keys[i]) % SAMPLING == 0) {
        if (sample.size() > maxRows / SAMPLING) {
          sample.clear();
        }
        sampled++;
        repeats += sample.add(keys[i]) < 0 ? 0 : 1;
      }
    }
    wanted += count;
    return paidBefore || pays() || wanted <= Math.max(SAMPLING * SAMPLING, maxRows / SAMPLING);
  }

  private boolean pays() {
    return repeats * MAX_KEYS_PER_REPEAT > sampled;
  }

  /**
   * Adds the places of some keys of one owner, until so many are new. Returns where it stopped.
   *
   * @param ask sends one request for the new keys, and must not wait
   */
  public synchronized int add(
      IntToLongFunction keyAt,
      int from,
      int to,
      int mostNew,
      Places places,
      Function<long[], CompletableFuture<byte[]>> ask) {
    if (asked.size() > maxRows) {
      forget();
    }
    LongList missing = new LongList();
    LongList found = new LongList();
    while (from + found.size() < to && missing.size() < mostNew) {
      long key = keyAt.applyAsLong(from + found.size());
      int at = asked.add(key);
      if (at < 0) {
        at = ~at;
        asked.slots()[at + 1] =
            ((long) answers.size() << Integer.SIZE) + (long) missing.size() * rowBytes;
        missing.add(key);
      }
      found.add(asked.slots()[at + 1]);
    }
    if (missing.size() > 0) {
      answers.add(ask.apply(missing.toArray()));
    }
    for (int i = 0; i < found.size(); i++) {
      places.answers.add(answers.get((int) (found.get(i) >>> Integer.SIZE)));
      places.offsets.add(found.get(i));
    }
    return from + found.size();
  }

  private void forget() {
    asked.endRound();
    answers.clear();
  }

  synchronized void endRound() {
    paidBefore = wanted > 0 ? pays() : paidBefore;
    wanted = 0;
    sampled = 0;
    repeats = 0;
    sample.endRound();
    forget();
  }
}
