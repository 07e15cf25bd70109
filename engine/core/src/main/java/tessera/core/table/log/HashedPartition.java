package tessera.core.table.log;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Objects;
import tessera.api.Lifetime;
import tessera.core.step.Snapshot;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.partition.Segment;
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
  private final LongMap removals = new LongMap(LongMap.Use.PENDING, 1);

  /** A key and its value, on their way into the log. */
  private final byte[] entry;

  private final long[] merged;

  /** Whether the commit has so far left every exact sum within its bound. */
  private boolean withinBound;

  /** The bytes are this partition's share of its worker's heap. */
  public HashedPartition(Merger merger, int width, Lifetime lifetime, long heapBytes) {
    super(lifetime);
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
    long address = frozen.find(key);
    return address == LogIndex.ABSENT ? merger.identity() : element(address, 0);
  }

  @Override
  public boolean read(long key, long[] into, int at) {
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
    long address = frozen.find(key);
    boolean present = address != LogIndex.ABSENT;
    Arrays.setAll(into, i -> present ? element(address, firstElement + i) : merger.identity());
    return present;
  }

  @Override
  public void readAll(long[] keys, int from, int to, byte[] answer) {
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

  @Override
  public boolean contains(long key) {
    return frozen.find(key) != LogIndex.ABSENT;
  }

  @Override
  public void forEach(Visitor visitor) {
    long[] value = new long[width];
    frozen.forEach(
        address -> {
          copyValue(address, value, 0);
          visitor.visit(frozen.keyAt(address), value, 0);
        });
  }

  @Override
  public void forEachChanged(Visitor visitor) {
    if (lifetime == Lifetime.ROUND && changed.size() == 0) {
      forEach(visitor);
      return;
    }
    long[] value = new long[width];
    for (int i = lifetime == Lifetime.ROUND ? 1 : 0; i < changed.size(); i++) {
      read(changed.get(i), value, 0);
      visitor.visit(changed.get(i), value, 0);
    }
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
  }

  @Override
  public synchronized void mergeElements(long[] entries, int count) {
    for (int next = 0; next < 3 * count; next += 3) {
      updates.mergeElement(
          entries[next], Objects.checkIndex((int) entries[next + 1], width), entries[next + 2]);
    }
  }

  @Override
  public synchronized void remove(long[] keys, int count) {
    for (int i = 0; i < count; i++) {
      int at = removals.add(keys[i]);
      removals.slots()[Math.max(at, ~at) + 1] = 0;
    }
  }

  @Override
  boolean applyWrites(boolean kept) {
    if (kept && lifetime == Lifetime.ROUND && width == 1) {
      changed.add(0);
    }
    withinBound = true;
    boolean allNew = frozen.size() == 0;
    boolean listsChanges = width == 1 && (kept || lifetime == Lifetime.JOB);
    int keysPerShard = width == 1 ? updates.size() / LogIndex.SHARDS : 0;
    int[] shard = {-1};
    updates.drain(
        (entries, count) -> {
          if (shard[0] != LogMap.shardOf(entries[0])) {
            shard[0] = LogMap.shardOf(entries[0]);
            frozen.expectWrites(shard[0], keysPerShard);
          }
          commitUpdates(entries, count, allNew, listsChanges);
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

  private void commitUpdates(long[] entries, int count, boolean allNew, boolean listsChanges) {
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
    for (int i = 0; merger.isExact() && i < width; i++) {
      withinBound &= !merger.exceeds(value[from + i]);
    }
    Bytes.putLong(entry, 0, entries[at]);
    LongCopies.toBytes(value, from, entry, Long.BYTES, width);
    return frozen.putIfChanged(found, entry, 0, Long.BYTES, entry, Long.BYTES, width * Long.BYTES);
  }

  @Override
  public synchronized Snapshot snapshot(int table, int partition) {
    return chain.next(changed.toArray()).asSnapshot(table, partition);
  }

  @Override
  public synchronized Snapshot renew(int table, int partition, int position) {
    chain.restart();
    return Segment.NONE.asSnapshot(table, partition);
  }

  @Override
  public synchronized void restore(InputStream segment) throws IOException {
    LogSegment.read(segment, width, frozen, changed, () -> frozen.clean(0));
  }

  @Override
  public synchronized boolean revert(int age) {
    boolean reverted = super.revert(age);
    chain.restart();
    return reverted;
  }

  @Override
  void dropWrites() {
    updates = UpdateMap.of(LongMap.Use.PENDING, merger, width, spareBytes);
    removals.endRound();
  }

  @Override
  long pendingBytes() {
    return updates.bytes() + removals.bytes();
  }
}
