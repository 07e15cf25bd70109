package tessera.engine.table.log;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.api.Lifetime;
import tessera.engine.step.Snapshot;
import tessera.engine.table.partition.NumberPartition;
import tessera.engine.table.primitive.Bytes;
import tessera.engine.table.primitive.Fold;
import tessera.engine.table.primitive.LongList;
import tessera.engine.table.primitive.LongMap;

/** A partition of any long keys. The pending version is only this round's updates and removals. */
public final class HashedPartition implements NumberPartition {
  private final Fold fold;
  private final int width;
  private final Lifetime lifetime;
  private final LogMap frozen = new LogMap();
  private final LogChain chain = new LogChain(frozen);

  /**
   * By shard of the frozen index, so that a commit works on one shard at a time. Made on first use.
   */
  private final @Nullable PendingBin[] updates = new PendingBin[LogIndex.SHARDS];

  private final LongMap removals = new LongMap(LongMap.Use.PENDING, 0);
  private final LongList changed = new LongList();

  /** A key and its value, on their way into the log. */
  private final byte[] entry;

  public HashedPartition(Fold fold, int width, Lifetime lifetime) {
    this.fold = fold;
    this.width = width;
    this.lifetime = lifetime;
    entry = new byte[(1 + width) * Long.BYTES];
  }

  @Override
  public long size() {
    return frozen.size();
  }

  @Override
  public long get(long key) {
    long address = frozen.find(key);
    return address == LogIndex.ABSENT ? fold.identity() : element(address, 0);
  }

  @Override
  public boolean read(long key, long[] into, int at) {
    long address = frozen.find(key);
    if (address == LogIndex.ABSENT) {
      Arrays.fill(into, at, at + width, fold.identity());
      return false;
    }
    copyValue(address, into, at);
    return true;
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
          byte[] slab = frozen.log().slab(address);
          copyValue(address, value, 0);
          visitor.visit(Bytes.getLong(slab, LogRecord.keyAt(slab, Log.offset(address))), value, 0);
        });
  }

  @Override
  public void forEachChanged(Visitor visitor) {
    if (lifetime == Lifetime.ROUND) {
      forEach(visitor);
      return;
    }
    long[] value = new long[width];
    for (int i = 0; i < changed.size(); i++) {
      read(changed.get(i), value, 0);
      visitor.visit(changed.get(i), value, 0);
    }
  }

  private void copyValue(long address, long[] into, int at) {
    for (int i = 0; i < width; i++) {
      into[at + i] = element(address, i);
    }
  }

  private long element(long address, int index) {
    byte[] slab = frozen.log().slab(address);
    return Bytes.getLong(slab, LogRecord.valueAt(slab, Log.offset(address)) + index * Long.BYTES);
  }

  @Override
  public synchronized void merge(byte[] entries, int at, int count) {
    for (int i = 0, next = at; i < count; i++, next += entry.length) {
      long key = Bytes.getLong(entries, next);
      binOf(key).add(key, entries, next);
    }
  }

  private PendingBin binOf(long key) {
    int shard = LogMap.shardOf(key);
    PendingBin bin = updates[shard];
    if (bin == null) {
      bin = new PendingBin(fold, width);
      updates[shard] = bin;
    }
    return bin;
  }

  @Override
  public synchronized void remove(byte[] keys, int at, int count) {
    for (int i = 0; i < count; i++) {
      removals.add(Bytes.getLong(keys, at + i * Long.BYTES));
    }
  }

  @Override
  public synchronized boolean commit() {
    changed.clear();
    if (lifetime == Lifetime.ROUND) {
      frozen.clear();
    }
    for (int at = removals.firstFrom(0); at >= 0; at = removals.after(at)) {
      long key = removals.slots()[at];
      if (binOf(key).mergeBuffer().find(key) < 0) {
        Bytes.putLong(entry, 0, key);
        frozen.remove(entry, 0, Long.BYTES);
      }
    }
    boolean withinBound = true;
    for (PendingBin bin : updates) {
      withinBound &= bin == null || commitAll(bin.mergeBuffer());
    }
    removals.endRound();
    frozen.clean(chain.wantedTail());
    return withinBound;
  }

  private boolean commitAll(LongMap merged) {
    boolean withinBound = true;
    for (int at = merged.firstFrom(0); at >= 0; at = merged.after(at)) {
      withinBound &= commitUpdate(merged.slots(), at);
    }
    merged.endRound();
    return withinBound;
  }

  private boolean commitUpdate(long[] slots, int at) {
    long key = slots[at];
    long found = frozen.find(key);
    boolean present = found != LogIndex.ABSENT;
    boolean kept = present && (removals.size() == 0 || removals.find(key) < 0);
    boolean differs = !present;
    boolean withinBound = true;
    for (int i = 0; i < width; i++) {
      long before = present ? element(found, i) : 0;
      long after = kept ? fold.apply(before, slots[at + 1 + i]) : slots[at + 1 + i];
      Bytes.putLong(entry, (1 + i) * Long.BYTES, after);
      differs |= after != before;
      withinBound &= !fold.exceeds(after);
    }
    if (differs) {
      Bytes.putLong(entry, 0, key);
      frozen.put(found, entry, 0, Long.BYTES, entry, Long.BYTES, width * Long.BYTES);
      if (lifetime == Lifetime.JOB && width == 1) {
        changed.add(key);
      }
    }
    return withinBound;
  }

  @Override
  public synchronized Snapshot snapshot(int table, int partition) {
    return chain.next(changed.toArray()).asSnapshot(table, partition);
  }

  @Override
  public synchronized void restore(InputStream segment) throws IOException {
    LogSegment.read(segment, width, frozen, changed, () -> frozen.clean(0));
  }

  @Override
  public long bytes() {
    long pending = Arrays.stream(updates).mapToLong(bin -> bin == null ? 0 : bin.bytes()).sum();
    return frozen.bytes() + pending + removals.bytes() + changed.bytes();
  }
}
