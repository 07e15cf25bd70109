package tessera.core.table.access;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tessera.core.table.OwnedTable;
import tessera.core.table.SharedReads;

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

  void ask(int worker, ByteBuffer question, long expectedBytes, Consumer<ByteBuffer> reader) {
    while (unanswered.size() >= MAX_UNANSWERED) {
      awaitOldest();
    }
    unanswered.add(
        new Asked(shared.ask(outbox.thread(), worker, question.array(), expectedBytes), reader));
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
