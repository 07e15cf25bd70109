package tessera.core.table.log;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Lifetime;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.LongCopies;
import tessera.core.table.primitive.LongMap;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.RowMerger;
import tessera.core.table.primitive.UpdateMap;
import tessera.protocol.encoding.Bytes;

/** A partition of any long keys. The pending version is only this round's updates and removals. */
public final class HashedPartition extends LogPartition implements NumberPartition {
  private static final int BATCH = 128;

  private final Merger merger;
  private final int width;
  private final long spareBytes;
  private final RowMerger rows;

  /** How far a value is from the start of its record. */
  private final int valueOffset;

  private UpdateMap updates;

  /** After each key, the commit notes whether it was also updated. */
  private LongMap removals = new LongMap(LongMap.Use.PENDING, 1);

  /** The greatest value that this round has put at each key. */
  private volatile @Nullable LongMap puts;

  /** A key and its value, on their way into the log. */
  private final byte[] entry;

  private final long[] merged;

  /** Whether the commit has so far left every exact sum within its bound. */
  private boolean withinBound;

  /** Whether the commit adds to {@link #changed}. */
  private boolean listsChanges;

  /** The bytes are this partition's share of its worker's heap. */
  public HashedPartition(
      Merger merger, int width, Lifetime lifetime, long heapBytes, TableMemory memory, long code) {
    super(lifetime, width, memory, code);
    this.merger = merger;
    this.width = width;
    spareBytes = heapBytes / BIN_HEAP_FRACTION;
    rows = new RowMerger(merger, width);
    valueOffset = LogRecord.sizeFor(Long.BYTES, width * Long.BYTES) - width * Long.BYTES;
    updates = UpdateMap.of(LongMap.Use.PENDING, merger, width, spareBytes);
    entry = new byte[(1 + width) * Long.BYTES];
    merged = new long[width];
  }

  @Override
  public long get(long key) {
    if (hasRuns()) {
      byte[] value = spilledValue(reader(), key);
      return value == null ? merger.identity() : Bytes.getLong(value, 0);
    }
    long address = frozen.find(key);
    return address == LogIndex.ABSENT ? merger.identity() : element(address, 0);
  }

  @Override
  public boolean read(long key, long[] into, int at) {
    if (hasRuns()) {
      return readSpilled(key, 0, into, at, width);
    }
    long address = frozen.find(key);
    if (address == LogIndex.ABSENT) {
      Arrays.fill(into, at, at + width, merger.identity());
      return false;
    }
    copyValue(address, into, at);
    return true;
  }

  @Override
  public boolean readSlice(long key, int firstElement, long[] into) {
    if (hasRuns()) {
      return readSpilled(key, firstElement, into, 0, into.length);
    }
    long address = frozen.find(key);
    boolean present = address != LogIndex.ABSENT;
    Arrays.setAll(into, i -> present ? element(address, firstElement + i) : merger.identity());
    return present;
  }

  @Override
  public void readAll(long[] keys, int from, int to, byte[] answer) {
    if (hasRuns()) {
      readAllSpilled(keys, from, to, answer);
      return;
    }
    for (int first = from; first < to; first += BATCH) {
      int end = Math.min(to, first + BATCH);
      long[] found = frozen.findAll(keys, first, end, width);
      for (int i = first; i < end; i++) {
        answer(found[i - first], answer, i * (width * Long.BYTES + 1));
      }
    }
  }

  private void answer(long address, byte[] answer, int at) {
    if (address == LogIndex.ABSENT) {
      for (int i = 0; i < width; i++) {
        Bytes.putLong(answer, at + i * Long.BYTES, merger.identity());
      }
    } else if (width == 1) {
      Bytes.putLong(answer, at, element(address, 0));
    } else {
      System.arraycopy(
          frozen.log().slab(address),
          Log.offset(address) + valueOffset,
          answer,
          at,
          width * Long.BYTES);
    }
    answer[at + width * Long.BYTES] = (byte) (address == LogIndex.ABSENT ? 0 : 1);
  }

  private void readAllSpilled(long[] keys, int from, int to, byte[] answer) {
    Reader reader = reader();
    for (int i = from; i < to; i++) {
      int at = i * (width * Long.BYTES + 1);
      byte[] value = spilledValue(reader, keys[i]);
      if (value == null) {
        answer(LogIndex.ABSENT, answer, at);
      } else {
        System.arraycopy(value, 0, answer, at, value.length);
        answer[at + value.length] = 1;
      }
    }
  }

  private boolean readSpilled(long key, int firstElement, long[] into, int at, int count) {
    byte[] value = spilledValue(reader(), key);
    if (value == null) {
      Arrays.fill(into, at, at + count, merger.identity());
    } else {
      LongCopies.fromBytes(value, firstElement * Long.BYTES, into, at, count);
    }
    return value != null;
  }

  private static byte @Nullable [] spilledValue(Reader reader, long key) {
    byte[] encoded = new byte[Long.BYTES];
    Bytes.putLong(encoded, 0, key);
    return reader.valueOf(encoded, 0, Long.BYTES);
  }

  @Override
  public boolean contains(long key) {
    if (hasRuns()) {
      return spilledValue(reader(), key) != null;
    }
    return frozen.find(key) != LogIndex.ABSENT;
  }

  @Override
  public void forEach(Visitor visitor) {
    forEachRecord(decodingFor(visitor));
  }

  @Override
  public void forEachChanged(Visitor visitor) {
    if (lifetime == Lifetime.ROUND && changed.size() == 0) {
      forEach(visitor);
    } else if (changedRun != null) {
      LogRecord.Visitor decoding = decodingFor(visitor);
      for (RunCursor records = new RunCursor(changedRun); records.next(); ) {
        if (LogRecord.isChangedValue(records.bytes, records.at)) {
          decoding.visit(records.bytes, records.at);
        }
      }
    } else {
      long[] value = new long[width];
      for (int i = lifetime == Lifetime.ROUND ? 1 : 0; i < changed.size(); i++) {
        read(changed.get(i), value, 0);
        visitor.visit(changed.get(i), value, 0);
      }
    }
  }

  private LogRecord.Visitor decodingFor(Visitor visitor) {
    long[] value = new long[width];
    return (bytes, at) -> {
      LongCopies.fromBytes(bytes, at + valueOffset, value, 0, width);
      visitor.visit(Bytes.getLong(bytes, at + valueOffset - Long.BYTES), value, 0);
    };
  }

  private void copyValue(long address, long[] into, int at) {
    byte[] slab = frozen.log().slab(address);
    int from = Log.offset(address) + valueOffset;
    LongCopies.fromBytes(slab, from, into, at, width);
  }

  private long element(long address, int index) {
    byte[] slab = frozen.log().slab(address);
    return Bytes.getLong(slab, Log.offset(address) + valueOffset + index * Long.BYTES);
  }

  @Override
  public synchronized void merge(long[] entries, int count) {
    updates.mergeAll(entries, count);
    took((long) count * entry.length);
  }

  @Override
  public synchronized void mergeElements(long[] entries, int count) {
    for (int next = 0; next < 3 * count; next += 3) {
      updates.mergeElement(
          entries[next], Objects.checkIndex((int) entries[next + 1], width), entries[next + 2]);
    }
    took((long) count * entry.length);
  }

  @Override
  public synchronized void remove(long[] keys, int count) {
    long before = removals.bytes();
    for (int i = 0; i < count; i++) {
      addRemoval(keys[i]);
    }
    took((long) count * entry.length + removals.bytes() - before);
  }

  private void addRemoval(long key) {
    int at = removals.add(key);
    removals.slots()[Math.max(at, ~at) + 1] = 0;
  }

  /** Takes entries that replace their keys' frozen values. Of several, the greatest does. */
  public synchronized void put(long[] entries, int count) {
    LongMap greatest =
        Objects.requireNonNullElseGet(puts, () -> new LongMap(LongMap.Use.PUTTING, width));
    puts = greatest;
    long before = greatest.bytes();
    for (int i = 0; i < count; i++) {
      greatest.putIfGreater(entries, i * (1 + width), merger);
    }
    // The maps of all partitions double at about the same time, so each is counted as it does.
    took((long) count * entry.length + greatest.bytes() - before);
  }

  private void drainPuts(ObjIntConsumer<long[]> sink) {
    LongMap greatest = puts;
    puts = null;
    if (greatest != null) {
      greatest.drain(sink);
    }
  }

  @Override
  void beginCommit(boolean kept) {
    if (kept && lifetime == Lifetime.ROUND && width == 1) {
      changed.add(0);
    }
    withinBound = true;
    listsChanges = width == 1 && (kept || lifetime == Lifetime.JOB);
  }

  @Override
  boolean applyWrites() {
    // A put is a removal and an update.
    drainPuts(
        (entries, count) -> {
          updates.mergeAll(entries, count);
          for (int i = 0; i < count; i++) {
            addRemoval(entries[i * (1 + width)]);
          }
        });
    boolean allNew = frozen.size() == 0;
    int keysPerShard = width == 1 ? updates.size() / LogIndex.SHARDS : 0;
    int[] shard = {-1};
    updates.drain(
        (entries, count) -> {
          if (shard[0] != LogMap.shardOf(entries[0])) {
            shard[0] = LogMap.shardOf(entries[0]);
            frozen.expectWrites(shard[0], keysPerShard);
          }
          commitUpdates(entries, count, allNew);
        });
    for (int at = removals.firstFrom(0); at >= 0; at = removals.after(at)) {
      if (removals.slots()[at + 1] == 0) {
        Bytes.putLong(entry, 0, removals.slots()[at]);
        frozen.remove(entry, 0, Long.BYTES);
      }
    }
    updates.endRound();
    removals.endRound();
    return withinBound;
  }

  private void commitUpdates(long[] entries, int count, boolean allNew) {
    int stride = 1 + width;
    long[] keys = new long[Math.min(BATCH, count)];
    for (int done = 0; done < count; done += BATCH) {
      int batch = Math.min(BATCH, count - done);
      for (int i = 0; i < batch; i++) {
        keys[i] = entries[(done + i) * stride];
      }
      long[] found = allNew ? null : frozen.findAll(keys, 0, batch, width);
      for (int i = 0; i < batch; i++) {
        if (commitUpdate(entries, (done + i) * stride, found == null ? LogIndex.ABSENT : found[i])
            && listsChanges) {
          changed.add(keys[i]);
        }
      }
    }
  }

  /** Returns whether the entry added or changed its key. */
  private boolean commitUpdate(long[] entries, int at, long found) {
    int removal = removals.size() == 0 ? -1 : removals.find(entries[at]);
    long[] value = entries;
    int from = at + 1;
    if (removal >= 0) {
      removals.slots()[removal + 1] = 1;
    } else if (found != LogIndex.ABSENT) {
      copyValue(found, merged, 0);
      rows.merge(merged, 0, entries, from);
      value = merged;
      from = 0;
    }
    checkBound(value, from);
    encode(entries[at], value, from);
    return frozen.putIfChanged(found, entry, 0, Long.BYTES, entry, Long.BYTES, width * Long.BYTES);
  }

  private void checkBound(long[] value, int from) {
    for (int i = 0; merger.isExact() && i < width; i++) {
      withinBound &= !merger.exceeds(value[from + i]);
    }
  }

  private void encode(long key, long[] value, int from) {
    Bytes.putLong(entry, 0, key);
    LongCopies.toBytes(value, from, entry, Long.BYTES, width);
  }

  @Override
  void moveWrites(RecordSorter sorter) {
    updates.drain((entries, count) -> move(WriteBuffer.UPDATE, entries, count, sorter));
    drainPuts((entries, count) -> move(WriteBuffer.PUT, entries, count, sorter));
    for (int at = removals.firstFrom(0); at >= 0; at = removals.after(at)) {
      Bytes.putLong(entry, 0, removals.slots()[at]);
      sorter.add(WriteBuffer.REMOVE, entry, 0, Long.BYTES, entry, 0, 0);
    }
  }

  private void move(int operation, long[] entries, int count, RecordSorter sorter) {
    for (int at = 0; at < count * (1 + width); at += 1 + width) {
      encode(entries[at], entries, at + 1);
      sorter.add(operation, entry, 0, Long.BYTES, entry, Long.BYTES, width * Long.BYTES);
    }
  }

  @Override
  boolean applySorted(MergedCursor writes, Committer committer, boolean asRun) {
    NumberWrites ofKey = new NumberWrites(rows);
    for (boolean more = writes.next(); more; ) {
      long key = Bytes.getLong(writes.bytes, writes.keyAt());
      more = ofKey.readFrom(writes);
      if (commitWrites(key, ofKey, committer) && listsChanges && !asRun) {
        changed.add(key);
      }
    }
    return withinBound;
  }

  /** Returns whether the writes added or changed their key. */
  private boolean commitWrites(long key, NumberWrites writes, Committer committer) {
    Bytes.putLong(entry, 0, key);
    if (!writes.hasValue) {
      committer.remove(entry, 0, Long.BYTES);
      return false;
    }
    long[] value = writes.value;
    if (committer.seek(entry, 0, Long.BYTES) && !writes.replaces) {
      LongCopies.fromBytes(committer.bytes, committer.at + valueOffset, merged, 0, width);
      rows.merge(merged, 0, value, 0);
      value = merged;
    }
    checkBound(value, 0);
    encode(key, value, 0);
    return committer.put(entry, Long.BYTES, width * Long.BYTES);
  }

  @Override
  void dropWrites() {
    updates = UpdateMap.of(LongMap.Use.PENDING, merger, width, spareBytes);
    removals = new LongMap(LongMap.Use.PENDING, 1);
    puts = null;
  }

  @Override
  long pendingBytes() {
    LongMap greatest = puts;
    return updates.bytes() + removals.bytes() + (greatest == null ? 0 : greatest.bytes());
  }

  @Override
  long wasteOfPending(TableMemory heap) {
    LongMap greatest = puts;
    return heap.wasteOf(updates.bytes(), width == 1 ? LogIndex.SHARDS : 1)
        + heap.wasteOf(removals.bytes(), 1)
        + (greatest == null ? 0 : heap.wasteOf(greatest.bytes(), 1));
  }

  @Override
  long growthBytes() {
    LongMap greatest = puts;
    long writes =
        (long) updates.size()
            + updates.waiting()
            + removals.size()
            + (greatest == null ? 0 : greatest.size());
    // A changed key is listed too.
    return writes * (valueOffset + entry.length + INDEX_BYTES_PER_KEY);
  }
}
