package tessera.core.table;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import tessera.core.step.TaskThread;

/**
 * A worker's requests for large values in one round. Kernels that make the same request share its
 * answer, even while that is on its way: the owner's version cannot change until the round ends.
 */
public final class SharedReads {
  /** Smaller answers cost little more than looking up their requests would. */
  private static final int MIN_ANSWER_TO_REQUEST = 16;

  /**
   * Until an answer has been shared, this fraction of the room is used, and then of the requests.
   */
  private static final int TRIAL_FRACTION = 32;

  private record Request(int worker, ByteBuffer bytes) {}

  private final Map<Request, CompletableFuture<byte[]>> answers = new ConcurrentHashMap<>();
  private final AtomicLong bytes = new AtomicLong();
  private final Map<Integer, SharedRows> rowsByTable = new ConcurrentSkipListMap<>();
  private final long maxBytes;
  private final int rowTables;
  private volatile boolean hasShared;

  SharedReads(long maxBytes, int rowTables) {
    this.rowTables = rowTables;
    this.maxBytes = maxBytes;
  }

  /** Rows are shared key by key. */
  public SharedRows rowsOf(NumberTable table) {
    return rowsByTable.computeIfAbsent(
        table.index(), _ -> new SharedRows(table.answerBytesEach(), maxBytes / rowTables));
  }

  /** As {@link TaskThread#ask}. Neither the request nor the answer may be changed. */
  public CompletableFuture<byte[]> ask(
      TaskThread thread, int worker, byte[] request, long expectedBytes) {
    if (expectedBytes < (long) MIN_ANSWER_TO_REQUEST * request.length) {
      return thread.ask(worker, request);
    }
    Request key = new Request(worker, ByteBuffer.wrap(request));
    CompletableFuture<byte[]> answer = answers.get(key);
    if (answer != null) {
      hasShared = true;
      return answer;
    }
    if (bytes.get() > maxBytes) {
      forget();
    }
    answer = thread.ask(worker, request);
    if (hasShared
        || bytes.get() < maxBytes / TRIAL_FRACTION
        || key.hashCode() % TRIAL_FRACTION == 0) {
      answers.put(key, answer);
      var _ = answer.thenAccept(arrived -> bytes.addAndGet(request.length + arrived.length));
    }
    return answer;
  }

  /** Must be called after a round's last kernel. */
  public void clear() {
    rowsByTable.values().forEach(SharedRows::endRound);
    forget();
  }

  private void forget() {
    answers.clear();
    bytes.set(0);
  }
}
