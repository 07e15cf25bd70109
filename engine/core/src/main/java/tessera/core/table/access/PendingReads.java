package tessera.core.table.access;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTable;
import tessera.core.table.SharedReads;
import tessera.core.table.SharedRows;

/** One thread's remote reads, of which a bounded number are unanswered at once. */
final class PendingReads {
  private static final int MAX_UNANSWERED = 64;

  private record Asked(CompletableFuture<byte[]> answer, Consumer<ByteBuffer> reader) {}

  private final Outbox outbox;
  private final SharedReads shared;
  private final Queue<Asked> unanswered = new ArrayDeque<>();

  PendingReads(Outbox outbox, SharedReads shared) {
    this.shared = shared;
    this.outbox = outbox;
  }

  /** A read request for a table, with room for exactly this many more bytes. */
  static ByteBuffer about(OwnedTable<?> table, int bytes) {
    return ByteBuffer.allocate(Integer.BYTES + bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(table.index());
  }

  /** An answer that is expected to be large is shared with others who ask the same. */
  void ask(int worker, ByteBuffer question, long expectedBytes, Consumer<ByteBuffer> reader) {
    makeRoom();
    unanswered.add(
        new Asked(shared.ask(outbox.thread(), worker, question.array(), expectedBytes), reader));
  }

  void makeRoom() {
    awaitUntil(() -> unanswered.size() < MAX_UNANSWERED);
  }

  /** After {@link #makeRoom}. It does not wait. */
  CompletableFuture<byte[]> askAtOnce(int worker, ByteBuffer question) {
    CompletableFuture<byte[]> answer = outbox.thread().ask(worker, question.array());
    unanswered.add(new Asked(answer, _ -> {}));
    return answer;
  }

  SharedRows rowsOf(NumberTable table) {
    return shared.rowsOf(table);
  }

  byte[] askAndAwait(int worker, ByteBuffer question, long expectedBytes) {
    return outbox
        .thread()
        .await(shared.ask(outbox.thread(), worker, question.array(), expectedBytes));
  }

  /** Reads answers, oldest first, until the condition holds. */
  void awaitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      awaitOldest();
    }
  }

  /** No read may outlast its round: the owner would answer it while it commits. */
  void awaitAll() {
    awaitUntil(unanswered::isEmpty);
  }

  private void awaitOldest() {
    Asked oldest = unanswered.remove();
    byte[] answer = outbox.thread().await(oldest.answer());
    oldest.reader().accept(ByteBuffer.wrap(answer).order(ByteOrder.LITTLE_ENDIAN));
  }
}
