package tessera.core.table.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.ObjectTable;

/** A partition of any keys and values. They stay encoded, except while two values merge. */
public final class ObjectPartition<K, V> extends LogPartition {
  /** How much a bin grows before it is combined again, so that all combining takes linear time. */
  private static final int GROWTH = 3;

  private static final int MAX_GROWTH_BYTES = 256 << 20;

  private static final int BATCH = 128;

  /** A shorter message has less than a cache line for each bin. */
  private static final int MIN_WARMING_BYTES = 4 << 10;

  /** Sorted writes are committed so many bytes at a time. */
  private static final int SORTED_BATCH_BYTES = 64 << 10;

  private final ObjectTable<K, V> table;

  /**
   * This round's writes, by shard of the index (radix partitioning). A write is only appended. A
   * bin is combined when it has grown enough, and at the commit, while it and its shard are in the
   * cache.
   */
  private final @Nullable WriteBuffer[] bins = new WriteBuffer[LogIndex.SHARDS];

  /** The length at which each bin is next combined, if that is more than the least. */
  private final int[] limits = new int[LogIndex.SHARDS];

  /** Replaced after each commit, to free its scratch space. */
  private WriteCombiner<?> combiner;

  private final int minBinBytes;

  /** The bytes are this partition's share of its worker's heap. */
  public ObjectPartition(ObjectTable<K, V> table, long heapBytes, TableMemory memory, long code) {
    super(table.lifetime(), /* valueLongs= */ 0, memory, code);
    minBinBytes = Math.clamp(heapBytes / BIN_HEAP_FRACTION / LogIndex.SHARDS, 64 << 10, 512 << 10);
    this.table = table;
    combiner = WriteCombiner.of(table);
  }

  /** A copy of the key's frozen value. */
  public @Nullable V get(byte[] key) {
    if (hasRuns()) {
      byte[] value = reader().valueOf(key, 0, key.length);
      return value == null
          ? null
          : TableCodecs.readValue(table, table.valueCodec(), value, 0, value.length);
    }
    long address = frozen.find(key, 0, key.length);
    return address == LogIndex.ABSENT
        ? null
        : valueOf(frozen.log().slab(address), Log.offset(address));
  }

  /** The same, still encoded and not copied: the buffer's remaining bytes, for this round only. */
  public @Nullable ByteBuffer getEncoded(byte[] key, int keyAt, int keyLength) {
    if (hasRuns()) {
      byte[] value = reader().valueOf(key, keyAt, keyLength);
      return value == null ? null : ByteBuffer.wrap(value);
    }
    long address = frozen.find(key, keyAt, keyLength);
    if (address == LogIndex.ABSENT) {
      return null;
    }
    byte[] slab = frozen.log().slab(address);
    int from = LogRecord.valueAt(slab, Log.offset(address));
    return ByteBuffer.wrap(slab, from, LogRecord.valueLength(slab, Log.offset(address)));
  }

  /** Takes a value that is still encoded, and stays where it is for this round only. */
  @FunctionalInterface
  public interface ValueVisitor {
    /** The array is null if the key, given by its place in a batch, has no value. */
    void visit(int key, byte @Nullable [] bytes, int at, int length);
  }

  /** Visits the frozen values of the keys, in order. Their cache misses overlap. */
  public void getAll(KeyBatch keys, ValueVisitor visitor) {
    if (hasRuns()) {
      Reader reader = reader();
      for (int key = 0; key < keys.size(); key++) {
        byte[] value = reader.valueOf(keys.bytes(), keys.start(key), keys.length(key));
        visitor.visit(key, value, 0, value == null ? 0 : value.length);
      }
      return;
    }
    for (int first = 0; first < keys.size(); first += BATCH) {
      int end = Math.min(keys.size(), first + BATCH);
      long[] found = frozen.findAll(keys, first, end);
      for (int key = first; key < end; key++) {
        long address = found[key - first];
        if (address == LogIndex.ABSENT) {
          visitor.visit(key, null, 0, 0);
        } else {
          byte[] slab = frozen.log().slab(address);
          int at = Log.offset(address);
          visitor.visit(key, slab, LogRecord.valueAt(slab, at), LogRecord.valueLength(slab, at));
        }
      }
    }
  }

  public void forEach(BiConsumer<K, V> visitor) {
    forEachRecord(
        (slab, at) -> {
          K key =
              TableCodecs.readKey(
                  table, slab, LogRecord.keyAt(slab, at), LogRecord.keyLength(slab, at));
          visitor.accept(key, valueOf(slab, at));
        });
  }

  /** Takes a key that is still encoded. */
  @FunctionalInterface
  public interface KeyVisitor {
    void visit(byte[] bytes, int at, int length);
  }

  public void forEachKey(KeyVisitor visitor) {
    forEachRecord(
        (slab, at) ->
            visitor.visit(slab, LogRecord.keyAt(slab, at), LogRecord.keyLength(slab, at)));
  }

  /** Adds writes from a message, which has them as a {@link WriteBuffer} does. */
  public synchronized void receive(byte[] bytes, int from, int byteCount) {
    for (int shard = 0; byteCount >= MIN_WARMING_BYTES && shard < bins.length; shard++) {
      WriteBuffer bin = bins[shard];
      if (bin != null) {
        bin.warm(bin.length(), byteCount / bins.length);
      }
    }
    for (int at = from, end = from + byteCount, size; at < end; at += size) {
      size = WriteBuffer.checkedSize(bytes, at, end);
      int shard = LogIndex.shard(WriteBuffer.hash(bytes, at));
      WriteBuffer bin = bins[shard];
      if (bin == null) {
        bin = new WriteBuffer();
        bins[shard] = bin;
      }
      if (bin.length() + size > Math.max(minBinBytes, limits[shard])) {
        combiner.combine(bin);
        long length = bin.length() + size;
        limits[shard] = Math.toIntExact(Math.min(GROWTH * length, length + MAX_GROWTH_BYTES));
      }
      bin.append(bytes, at, size);
    }
    took(byteCount);
  }

  @Override
  boolean applyWrites() {
    Committer committer = new Committer(frozen);
    for (int shard = 0; shard < bins.length; shard++) {
      WriteBuffer bin = bins[shard];
      if (bin != null) {
        int written = shard;
        combiner.commit(bin, committer, keys -> frozen.expectWrites(written, keys));
        bin.endRound();
      }
    }
    Arrays.fill(limits, 0);
    combiner = WriteCombiner.of(table);
    return true;
  }

  @Override
  boolean applySorted(MergedCursor writes, Committer committer, boolean asRun) {
    WriteBuffer batch = new WriteBuffer();
    int keyAt = 0;
    long combinedBytes = 0;
    while (writes.next()) {
      if (writes.isAtNewKey()) {
        if (batch.length() >= SORTED_BATCH_BYTES) {
          combiner.commit(batch, committer, _ -> {});
        }
        keyAt = batch.length();
        combinedBytes = 0;
      } else if (batch.length() - keyAt >= GROWTH * Math.max(SORTED_BATCH_BYTES, combinedBytes)) {
        // A busy key has a write from each time that the partition spilled. Combining moves keys
        // out of their order, so the others go first.
        combiner.commit(partOf(batch, 0, keyAt), committer, _ -> {});
        batch = keyAt == 0 ? batch : partOf(batch, keyAt, batch.length());
        combiner.combine(batch);
        keyAt = 0;
        combinedBytes = batch.length();
      }
      batch.appendRecord(writes.bytes, writes.at);
    }
    combiner.commit(batch, committer, _ -> {});
    return true;
  }

  private static WriteBuffer partOf(WriteBuffer writes, int from, int to) {
    WriteBuffer part = new WriteBuffer();
    for (int at = from, size; at < to; at += size) {
      size = WriteBuffer.size(writes.array(), at);
      part.append(writes.array(), at, size);
    }
    return part;
  }

  @Override
  void moveWrites(RecordSorter sorter) {
    for (WriteBuffer bin : bins) {
      if (bin != null) {
        combiner.combine(bin);
        for (int at = 0; at < bin.length(); at += WriteBuffer.size(bin.array(), at)) {
          sorter.add(bin.array(), at + WriteBuffer.HASH_BYTES);
        }
      }
    }
  }

  private V valueOf(byte[] slab, int at) {
    return TableCodecs.readValue(table, table.valueCodec(), slab, at);
  }

  @Override
  void dropWrites() {
    Arrays.fill(bins, null);
    Arrays.fill(limits, 0);
    combiner = WriteCombiner.of(table);
  }

  @Override
  long pendingBytes() {
    long bytes = 0;
    for (WriteBuffer bin : bins) {
      bytes += bin == null ? 0 : bin.bytes();
    }
    return bytes;
  }

  @Override
  long wasteOfPending(TableMemory heap) {
    return heap.wasteOf(pendingBytes(), bins.length);
  }

  @Override
  long growthBytes() {
    long bytes = 0;
    for (WriteBuffer bin : bins) {
      bytes += bin == null ? 0 : bin.length() + (long) INDEX_BYTES_PER_KEY * bin.count();
    }
    return bytes;
  }
}
