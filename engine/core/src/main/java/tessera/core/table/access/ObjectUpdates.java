package tessera.core.table.access;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThread;
import tessera.core.table.EncodedTable;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.log.KeyBatch;
import tessera.core.table.log.TableCodecs;
import tessera.core.table.log.WriteBuffer;
import tessera.core.table.log.WriteCombiner;

/**
 * One thread's writes to a table of objects. They are encoded into a buffer, so the caller may go
 * on changing its keys and values. A full buffer is combined, and is sent unless that has freed
 * most of it.
 */
public final class ObjectUpdates<K, V> implements TableAccess {
  private static final int ROOM =
      TaskThread.MAX_MESSAGE_BYTES - ShuffleMessages.HEADER_BYTES - Integer.BYTES;

  private static final int CACHED_BYTES = 384 << 10;

  /** A prime, so as not to fall into step with the kernel's own loops. */
  private static final int WRITES_PER_HOT_KEY_SAMPLE = 251;

  private final EncodedTable<K, V> table;
  private final Outbox outbox;
  private final long maxBytes;
  private final FlushGuard flushGuard = new FlushGuard();
  private final WriteBuffer buffer = new WriteBuffer();

  /** Replaced after each round, to free its scratch space. */
  private WriteCombiner<?> combiner;

  private int unsampled;

  /** How many writes the last flush left in the buffer. */
  private int kept;

  /**
   * How long the buffer may get. While combining saves little, a shorter one stays in the cache.
   */
  private long limit;

  // By write, while the buffer is being sent. The places end with that of the buffer's end.
  private int[] places = {};
  private final KeyBatch keys = new KeyBatch(0);

  ObjectUpdates(EncodedTable<K, V> table, Outbox outbox, long maxBytes) {
    this.table = table;
    this.outbox = outbox;
    this.maxBytes = maxBytes;
    limit = maxBytes;
    combiner = WriteCombiner.of(table.declared());
  }

  /** The operation is one of those in {@link WriteBuffer}. A removal has no value. */
  public void add(int operation, K key, @Nullable V value) {
    int at = buffer.add(table.declared(), operation, key, value);
    if (operation != WriteBuffer.REMOVE && ++unsampled == WRITES_PER_HOT_KEY_SAMPLE) {
      table.sample().add(WriteBuffer.hash(buffer.array(), at), TableCodecs.label(key), unsampled);
      unsampled = 0;
      outbox.thread().checkAborted();
    }
    if (buffer.length() >= limit) {
      int before = buffer.length();
      limit = flush(limit / 3) > before - before / 8 ? Math.min(maxBytes, CACHED_BYTES) : maxBytes;
    }
  }

  /** Returns the bytes that were left after combining. */
  private int flush(long bytesToKeep) {
    outbox.thread().checkAborted();
    flushGuard.begin();
    if (buffer.count() > kept) {
      combiner.combine(buffer);
    }
    int combined = buffer.length();
    if (combined > bytesToKeep) {
      send();
    }
    kept = buffer.count();
    flushGuard.end();
    return combined;
  }

  private void send() {
    byte[] writes = buffer.array();
    int count = buffer.count();
    if (places.length <= count) {
      places = new int[count + count / 4 + 1];
    }
    keys.clear();
    keys.setBytes(writes);
    for (int i = 0, at = 0; i < count; i++) {
      keys.add(WriteBuffer.keyAt(writes, at), WriteBuffer.keyLength(writes, at));
      at += WriteBuffer.size(writes, at);
      places[i + 1] = at;
    }
    int[] partitions = table.partitionsOf(keys);
    keys.setBytes(new byte[0]);
    int[] order = outbox.sorter().orderOf(partitions, count);
    for (int from = 0; from < count; ) {
      from = sendMessage(partitions, order, from);
    }
    buffer.clear();
  }

  /** Sends writes of one partition from this place in the order, and returns where they end. */
  private int sendMessage(int[] partitions, int[] order, int from) {
    byte[] writes = buffer.array();
    int partition = partitions[order[from]];
    int length = 0;
    int to = from;
    for (; to < order.length && partitions[order[to]] == partition; to++) {
      int size = places[order[to] + 1] - places[order[to]];
      if (to > from && size > ROOM - length) {
        break;
      }
      length += size;
    }
    int owner = outbox.placement().ownerOf(partition);
    ByteBuffer message =
        outbox.begin(owner, ShuffleMessages.Kind.UPDATES, table.index(), Integer.BYTES + length);
    int next = ShuffleMessages.skip(message.putInt(partition), length);
    for (int i = from; i < to; i++) {
      int size = places[order[i] + 1] - places[order[i]];
      System.arraycopy(writes, places[order[i]], message.array(), next, size);
      next += size;
    }
    outbox.send();
    return to;
  }

  /** Combines now, so that a merge that fails is reported with the partition that wrote. */
  @Override
  public void endKernel() {
    if (buffer.count() > kept) {
      flush(maxBytes);
    }
  }

  @Override
  public void endRound() {
    flush(0);
    buffer.endRound();
    combiner = WriteCombiner.of(table.declared());
  }

  @Override
  public long bytes() {
    return buffer.bytes() + 3L * Integer.BYTES * places.length;
  }
}
