package tessera.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tessera.api.Row;
import tessera.client.RequestException.Reason;

/**
 * Reads of a published table. Each call is answered from one version. Safe for any number of
 * threads, whose single lookups are sent in batches.
 */
public abstract sealed class TableLookups permits PublishedTable, TableSnapshot {
  /** While this many batches are unanswered, another is sent only if it has enough keys. */
  private static final int MOST_OPEN_SMALL_BATCHES = 2;

  private static final int ENOUGH_KEYS = 64;
  private static final int MOST_OPEN_BATCHES = 32;

  private static final int MOST_BATCHED_KEYS = 4096;

  private record Waiting(Object key, long askedNanos, CompletableFuture<Optional<Row>> row) {}

  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Duration timeout;
  private int openBatches;

  TableLookups(Duration timeout) {
    this.timeout = timeout;
  }

  /** Each key is a Long or a String. */
  abstract CompletableFuture<List<Optional<Row>>> lookUp(List<?> keys);

  /**
   * The rows with the greatest values in column 1, greatest first, and among equals the least key
   * first. It waits for the answer. Beyond the first thousand or so it reads the whole table.
   */
  public abstract List<Row> top(int count);

  /** An unsigned key from 2^63 up is given as its 64 bits. */
  public CompletableFuture<Optional<Row>> get(long key) {
    return enqueue(key);
  }

  /**
   * If the table's keys are numbers, this one is parsed; it is absent if it is not such a number.
   */
  public CompletableFuture<Optional<Row>> get(String key) {
    return enqueue(key);
  }

  /** The rows of any number of keys, in the same order. */
  public CompletableFuture<List<Optional<Row>>> getAll(long[] keys) {
    return lookUp(Arrays.stream(keys).boxed().toList());
  }

  /** The rows of any number of keys, in the same order. */
  public CompletableFuture<List<Optional<Row>>> getAll(List<String> keys) {
    return lookUp(List.copyOf(keys));
  }

  private CompletableFuture<Optional<Row>> enqueue(Object key) {
    Waiting lookup =
        new Waiting(Objects.requireNonNull(key), System.nanoTime(), new CompletableFuture<>());
    synchronized (this) {
      waiting.add(lookup);
    }
    sendBatch();
    return lookup.row;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The batch's outcome goes to its lookups.
  private void sendBatch() {
    List<Waiting> batch = new ArrayList<>();
    synchronized (this) {
      int limit = waiting.size() < ENOUGH_KEYS ? MOST_OPEN_SMALL_BATCHES : MOST_OPEN_BATCHES;
      if (waiting.isEmpty() || openBatches >= limit) {
        return;
      }
      openBatches++;
      while (!waiting.isEmpty() && batch.size() < MOST_BATCHED_KEYS) {
        batch.add(waiting.remove());
      }
    }
    batch.forEach(this::limitTime);
    List<?> keys = batch.stream().map(Waiting::key).toList();
    lookUp(keys).whenComplete((rows, thrown) -> answer(batch, rows, thrown));
  }

  /**
   * A batch has the whole time limit, so a lookup that has waited long needs a timer of its own.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer's only effect is on the lookup.
  private void limitTime(Waiting lookup) {
    long limitNanos = NANOSECONDS.convert(timeout);
    long waitedNanos = System.nanoTime() - lookup.askedNanos;
    if (waitedNanos > limitNanos / 20) {
      lookup
          .row
          .copy()
          .orTimeout(limitNanos - waitedNanos, NANOSECONDS)
          .whenCompleteAsync(
              (row, thrown) -> {
                if (thrown instanceof TimeoutException) {
                  lookup.row.completeExceptionally(
                      new RequestException(Reason.UNREACHABLE, LeaderConnection.silence(timeout)));
                }
              });
    }
  }

  private void answer(List<Waiting> batch, List<Optional<Row>> rows, @Nullable Throwable thrown) {
    for (int i = 0; i < batch.size(); i++) {
      if (thrown == null) {
        batch.get(i).row.complete(rows.get(i));
      } else {
        batch.get(i).row.completeExceptionally(causeOf(thrown));
      }
    }
    synchronized (this) {
      openBatches--;
    }
    sendBatch();
  }

  static Throwable causeOf(Throwable thrown) {
    return thrown instanceof CompletionException && thrown.getCause() != null
        ? thrown.getCause()
        : thrown;
  }
}
