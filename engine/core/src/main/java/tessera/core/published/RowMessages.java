package tessera.core.published;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tessera.core.step.TaskThread;
import tessera.internal.ByteSink;
import tessera.protocol.rows.ByteInput;

/**
 * Carries batches of rows to their shards. A batch that is too long for one message, which is a
 * single row, goes in fragments that may arrive in any order.
 *
 * <pre>number of the batch | its length | offset of the fragment | fragment</pre>
 */
final class RowMessages {
  private static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
  static final int FRAGMENT_BYTES = TaskThread.MAX_MESSAGE_BYTES - HEADER_BYTES;

  private record Partial(byte[] bytes, AtomicInteger arrived) {}

  private final Map<Long, Partial> partial = new ConcurrentHashMap<>();
  private final AtomicLong nextNumber;

  RowMessages(int self) {
    nextNumber = new AtomicLong((long) self << Integer.SIZE);
  }

  /** Empties the batch. */
  void send(ByteSink batch, int shard, TaskThread thread) {
    long number = nextNumber.getAndIncrement();
    for (int offset = 0; offset < batch.length(); offset += FRAGMENT_BYTES) {
      int length = Math.min(FRAGMENT_BYTES, batch.length() - offset);
      thread
          .message(shard, HEADER_BYTES + length)
          .putLong(number)
          .putInt(batch.length())
          .putInt(offset)
          .put(batch.array(), offset, length);
      thread.send();
    }
    batch.clear();
  }

  /** Passes on the batch that a message completes, if any. Called on several threads at once. */
  void receive(ByteBuffer message, Consumer<ByteInput> batches) {
    long number = message.getLong();
    int total = message.getInt();
    int offset = message.getInt();
    int length = message.remaining();
    if (length == total) {
      int start = message.arrayOffset() + message.position();
      batches.accept(new ByteInput(message.array(), start, start + length));
      return;
    }
    Partial batch =
        partial.computeIfAbsent(number, _ -> new Partial(new byte[total], new AtomicInteger()));
    message.get(batch.bytes, offset, length);
    if (batch.arrived.addAndGet(length) == total) {
      partial.remove(number);
      batches.accept(new ByteInput(batch.bytes));
    }
  }
}
