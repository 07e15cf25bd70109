package tessera.core.table.log;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Objects;
import tessera.api.Lifetime;
import tessera.core.step.Snapshot;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.partition.Segment;
import tessera.core.table.primitive.LongList;
import tessera.core.table.primitive.LongMap;
import tessera.core.table.primitive.Merger;
import tessera.protocol.encoding.Bytes;

/** A partition of any long keys. The pending version is only this round's updates and removals. */
public final class HashedPartition implements NumberPartition {
  private static final int BATCH = 128;

  private final Merger merger;
  private final int width;
  private final Lifetime lifetime;
  private final LogMap frozen = new LogMap();
  private final LogChain chain = new LogChain(frozen);

  private final LongMap updates;
  private final LongMap removals = new LongMap(LongMap.Use.PENDING, 0);

  /**
   * The keys that the last round changed. In a table of one round that is all of them, and this is
   * empty, unless that round kept the table: then they follow one placeholder, which says so.
   */
  private final LongList changed = new LongList();

  private final Marks marks = new Marks(frozen, chain, changed);

  /** A key and its value, on their way into the log. */
  private final byte[] entry;

  private boolean keeping;
  private boolean clearing;

  /** Whether the commit has so far left every exact sum within its bound. */
  private boolean withinBound;

  public HashedPartition(Merger merger, int width, Lifetime lifetime) {
    this.merger = merger;
    this.width = width;
    this.lifetime = lifetime;
    updates = new LongMap(LongMap.Use.PENDING, width);
    entry = new byte[(1 + width) * Long.BYTES];
  }

  @Override
  public long size() {
    return frozen.size();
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
      byte[] slab = frozen.log().slab(address);
      System.arraycopy(
          slab, LogRecord.valueAt(slab, Log.offset(address)), answer, at, width * Long.BYTES);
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
    int from = LogRecord.valueAt(slab, Log.offset(address));
    for (int i = 0; i < width; i++) {
      into[at + i] = Bytes.getLong(slab, from + i * Long.BYTES);
    }
  }

  private long element(long address, int index) {
    byte[] slab = frozen.log().slab(address);
    return Bytes.getLong(slab, LogRecord.valueAt(slab, Log.offset(address)) + index * Long.BYTES);
  }

  @Override
  public synchronized void merge(long[] entries, int count) {
    updates.mergeAll(entries, count, merger);
  }

  @Override
  public synchronized void mergeElements(long[] entries, int count) {
    for (int next = 0; next < 3 * count; next += 3) {
      int at = updates.add(entries[next]);
      long[] slots = updates.slots();
      if (at < 0) {
        at = ~at;
        Arrays.fill(slots, at + 1, at + 1 + width, merger.identity());
      }
      int element = at + 1 + Objects.checkIndex((int) entries[next + 1], width);
      slots[element] = merger.apply(slots[element], entries[next + 2]);
    }
  }

  @Override
  public synchronized void remove(long[] keys, int count) {
    for (int i = 0; i < count; i++) {
      removals.add(keys[i]);
    }
  }

  @Override
  public synchronized void keep() {
    keeping = true;
  }

  @Override
  public synchronized void clear() {
    clearing = true;
  }

  @Override
  public synchronized boolean commit() {
    marks.beforeCommit();
    changed.clear();
    keeping &= !clearing;
    if (clearing || (lifetime == Lifetime.ROUND && !keeping)) {
      frozen.clear();
    } else if (lifetime == Lifetime.ROUND && width == 1) {
      changed.add(0);
    }
    for (int at = removals.firstFrom(0); at >= 0; at = removals.after(at)) {
      long key = removals.slots()[at];
      if (updates.find(key) < 0) {
        Bytes.putLong(entry, 0, key);
        frozen.remove(entry, 0, Long.BYTES);
      }
    }
    withinBound = true;
    boolean allNew = frozen.size() == 0;
    updates.drainByGroup(
        LogIndex.SHARDS,
        LogMap::shardOf,
        (entries, from, to) -> commitUpdates(entries, from, to, allNew));
    keeping = false;
    clearing = false;
    updates.endRound();
    removals.endRound();
    frozen.clean(chain.wantedTail());
    return withinBound;
  }

  private void commitUpdates(long[] entries, int from, int to, boolean allNew) {
    int stride = 1 + width;
    frozen.expectWrites(LogMap.shardOf(entries[from]), (to - from) / stride);
    long[] keys = new long[Math.min(BATCH, (to - from) / stride)];
    for (int first = from, count; first < to; first += count * stride) {
      count = Math.min(BATCH, (to - first) / stride);
      for (int i = 0; i < count; i++) {
        keys[i] = entries[first + i * stride];
      }
      long[] found = allNew ? null : frozen.findAll(keys, 0, count, width);
      for (int i = 0; i < count; i++) {
        commitUpdate(entries, first + i * stride, found == null ? LogIndex.ABSENT : found[i]);
      }
    }
  }

  private void commitUpdate(long[] slots, int at, long found) {
    long key = slots[at];
    boolean present = found != LogIndex.ABSENT;
    boolean kept = present && (removals.size() == 0 || removals.find(key) < 0);
    boolean differs = !present;
    for (int i = 0; i < width; i++) {
      long before = present ? element(found, i) : 0;
      long after = kept ? merger.apply(before, slots[at + 1 + i]) : slots[at + 1 + i];
      Bytes.putLong(entry, (1 + i) * Long.BYTES, after);
      differs |= after != before;
      withinBound &= !merger.exceeds(after);
    }
    if (differs) {
      Bytes.putLong(entry, 0, key);
      frozen.put(found, entry, 0, Long.BYTES, entry, Long.BYTES, width * Long.BYTES);
      if ((lifetime == Lifetime.JOB || keeping) && width == 1) {
        changed.add(key);
      }
    }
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
  public synchronized void mark(boolean undoable) {
    marks.add(undoable);
  }

  @Override
  public synchronized boolean revert(int age) {
    keeping = false;
    clearing = false;
    updates.endRound();
    removals.endRound();
    boolean reverted = marks.revert(age);
    chain.restart();
    return reverted;
  }

  @Override
  public long bytes() {
    return frozen.bytes() + updates.bytes() + removals.bytes() + changed.bytes() + marks.bytes();
  }
}
