package tessera.core.table;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tessera.core.step.TaskThread;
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

  /** A smaller sample may miss repeats by chance, so in one any repeat counts. */
  private static final int MIN_SAMPLE = 256;

  private static final int MAX_KEYS_PER_REPEAT = 3;

  private static final int BATCH = 128;

  /**
   * Where some wanted rows are or will be.
   *
   * @param locations for each row, the number of its answer and its offset there
   */
  public record Places(int count, long[] locations, CompletableFuture<?>[] answers) {
    /** Waits for it if need be. */
    public byte[] answer(int row, TaskThread thread) {
      CompletableFuture<?> answer = answers[(int) (locations[row] >>> Integer.SIZE)];
      return (byte[]) (answer.isDone() ? answer.resultNow() : thread.await(answer));
    }

    public int offset(int row) {
      return (int) locations[row];
    }
  }

  private final int rowBytes;
  private final long maxRows;

  /** The location of each key. */
  private final LongMap asked = new LongMap(LongMap.Use.CACHING, 1);

  /** Its elements are set only once, since {@link Places} share it. */
  private CompletableFuture<?>[] answers = {};

  private int answerCount;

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
    return sampled < MIN_SAMPLE ? repeats > 0 : repeats * MAX_KEYS_PER_REPEAT > sampled;
  }

  /**
   * Finds the places of some keys of one owner, from the first until so many are new.
   *
   * @param ask sends one request for the new keys, and must not wait
   */
  public synchronized Places add(
      long[] keys, int first, int mostNew, Function<long[], CompletableFuture<byte[]>> ask) {
    if (asked.size() > maxRows) {
      forget();
    }
    LongList missing = new LongList();
    long[] locations = new long[(int) Math.min(keys.length - first, 16L * mostNew)];
    int count = 0;
    for (; count < locations.length && missing.size() < mostNew; count++) {
      if (count % BATCH == 0) {
        asked.warm(keys, first + count, Math.min(BATCH, locations.length - count), 1);
      }
      int at = asked.add(keys[first + count]);
      if (at < 0) {
        at = ~at;
        asked.slots()[at + 1] =
            ((long) answerCount << Integer.SIZE) + (long) missing.size() * rowBytes;
        missing.add(keys[first + count]);
      }
      locations[count] = asked.slots()[at + 1];
    }
    if (missing.size() > 0) {
      answers =
          answerCount < answers.length ? answers : Arrays.copyOf(answers, 2 * answerCount + 1);
      answers[answerCount++] = ask.apply(missing.toArray());
    }
    return new Places(count, locations, answers);
  }

  private void forget() {
    asked.endRound();
    answers = new CompletableFuture<?>[0];
    answerCount = 0;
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
