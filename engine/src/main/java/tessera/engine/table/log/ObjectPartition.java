package tessera.engine.table.log;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.ObjectTable;
import tessera.engine.step.Snapshot;
import tessera.engine.table.partition.TablePartition;

/** A partition of any keys and values. They stay encoded, except while two values merge. */
public final class ObjectPartition<K, V> implements TablePartition {
  private final ObjectTable<K, V> table;
  private final LogMap frozen = new LogMap();
  private final LogChain chain = new LogChain(frozen);
  private final LogMap updates = new LogMap();
  private final LogMap removals = new LogMap();

  public ObjectPartition(ObjectTable<K, V> table) {
    this.table = table;
  }

  @Override
  public long size() {
    return frozen.size();
  }

  /** A copy of the key's frozen value. */
  public @Nullable V get(byte[] key) {
    long address = frozen.find(key, 0, key.length);
    return address == LogIndex.ABSENT ? null : valueOf(frozen, address);
  }

  /** The same, still encoded and not copied: the buffer's remaining bytes, for this round only. */
  public @Nullable ByteBuffer getEncoded(byte[] key, int keyAt, int keyLength) {
    long address = frozen.find(key, keyAt, keyLength);
    if (address == LogIndex.ABSENT) {
      return null;
    }
    byte[] slab = frozen.log().slab(address);
    int from = LogRecord.valueAt(slab, Log.offset(address));
    return ByteBuffer.wrap(slab, from, LogRecord.valueLength(slab, Log.offset(address)));
  }

  public void forEach(BiConsumer<K, V> visitor) {
    frozen.forEach(
        address -> {
          byte[] slab = frozen.log().slab(address);
          int at = Log.offset(address);
          K key =
              table
                  .keyCodec()
                  .decode(slab, LogRecord.keyAt(slab, at), LogRecord.keyLength(slab, at));
          visitor.accept(key, valueOf(frozen, address));
        });
  }

  /** Merges a value, which directly follows its key, into the pending version. */
  public synchronized void merge(byte[] bytes, int keyAt, int keyLength, int valueLength) {
    mergeInto(updates, true, bytes, keyAt, keyLength, valueLength);
    updates.clean(0);
  }

  public synchronized void remove(byte[] bytes, int keyAt, int keyLength) {
    removals.put(removals.find(bytes, keyAt, keyLength), bytes, keyAt, keyLength, bytes, 0, 0);
  }

  @Override
  public synchronized boolean commit() {
    if (table.lifetime() == Lifetime.ROUND) {
      frozen.clear();
    }
    removals.forEach(this::commitRemoval);
    updates.forEach(this::commitUpdate);
    removals.clear();
    updates.clear();
    frozen.clean(chain.wantedTail());
    return true;
  }

  private void commitRemoval(long address) {
    byte[] slab = removals.log().slab(address);
    int keyAt = LogRecord.keyAt(slab, Log.offset(address));
    int keyLength = LogRecord.keyLength(slab, Log.offset(address));
    if (updates.find(slab, keyAt, keyLength) == LogIndex.ABSENT) {
      frozen.remove(slab, keyAt, keyLength);
    }
  }

  private void commitUpdate(long address) {
    byte[] slab = updates.log().slab(address);
    int at = Log.offset(address);
    int keyAt = LogRecord.keyAt(slab, at);
    int keyLength = LogRecord.keyLength(slab, at);
    boolean kept = removals.size() == 0 || removals.find(slab, keyAt, keyLength) == LogIndex.ABSENT;
    mergeInto(frozen, kept, slab, keyAt, keyLength, LogRecord.valueLength(slab, at));
  }

  private void mergeInto(
      LogMap map, boolean kept, byte[] bytes, int keyAt, int keyLength, int valueLength) {
    long found = map.find(bytes, keyAt, keyLength);
    int valueAt = keyAt + keyLength;
    if (found == LogIndex.ABSENT || !kept) {
      map.put(found, bytes, keyAt, keyLength, bytes, valueAt, valueLength);
      return;
    }
    Codec<V> codec = table.valueCodec();
    V update = codec.decode(bytes, valueAt, valueLength);
    byte[] merged = codec.encode(table.merge().apply(valueOf(map, found), update));
    EntryLimits.checkValue(
        table, () -> table.keyCodec().decode(bytes, keyAt, keyLength), merged.length);
    byte[] slab = map.log().slab(found);
    int from = LogRecord.valueAt(slab, Log.offset(found));
    int to = from + LogRecord.valueLength(slab, Log.offset(found));
    // An update that changes nothing, such as a URL found again, leaves nothing to save.
    if (!Arrays.equals(slab, from, to, merged, 0, merged.length)) {
      map.put(found, bytes, keyAt, keyLength, merged, 0, merged.length);
    }
  }

  private V valueOf(LogMap map, long address) {
    byte[] slab = map.log().slab(address);
    int at = Log.offset(address);
    return table
        .valueCodec()
        .decode(slab, LogRecord.valueAt(slab, at), LogRecord.valueLength(slab, at));
  }

  @Override
  public synchronized Snapshot snapshot(int table, int partition) {
    return chain.next(new long[0]).asLastingSnapshot(table, partition);
  }

  @Override
  public synchronized void restore(InputStream segment) throws IOException {
    chain.restore(segment);
  }

  @Override
  public synchronized Snapshot renew(int table, int partition, int position) {
    return chain.again(position).asRenewal(table, partition, position);
  }

  @Override
  public long bytes() {
    return frozen.bytes() + updates.bytes() + removals.bytes();
  }
}
