package tessera.engine.table.dense;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.api.Lifetime;
import tessera.engine.step.Snapshot;
import tessera.engine.table.partition.NumberPartition;
import tessera.engine.table.primitive.Bytes;
import tessera.engine.table.primitive.Fold;

/**
 * A partition with a value for each key, in arrays. The pending array holds only this round's
 * updates, and bitmaps with a bit for each element let a quiet round pass over 64 at a time.
 */
public final class DensePartition implements NumberPartition {
  private static final int BATCH = 256;
  private static final int MAX_ELEMENTS = Integer.MAX_VALUE - Long.SIZE;

  private final String name;
  private final DenseKeys ownKeys;
  private final Fold fold;
  private final int width;
  private final Lifetime lifetime;
  private final DenseChain chain;
  private final long[] wanted = new long[BATCH];
  private final int[] found = new int[BATCH];
  private final int[] positions = new int[BATCH];

  // The range from the first key to the last, which rules out most foreign keys without a lookup.
  private final long firstKey;
  private final long keySpan;
  private long[] frozen;
  private long[] pending;
  private long[] touched;
  private long @Nullable [] removed;
  private boolean allTouched;

  /** What the last commit changed; in a table of one round, all that may not be the identity. */
  private long[] changed;

  public DensePartition(String name, DenseKeys ownKeys, Fold fold, int width, Lifetime lifetime) {
    this.name = name;
    this.ownKeys = ownKeys;
    this.fold = fold;
    this.width = width;
    this.lifetime = lifetime;
    if ((long) ownKeys.count() * width > MAX_ELEMENTS) {
      throw new IllegalArgumentException(
          "table \"%s\" has %d keys of %d elements in one partition, which no array holds; use more workers or shorter vectors"
              .formatted(name, ownKeys.count(), width));
    }
    firstKey = ownKeys.count() == 0 ? 0 : ownKeys.id(0);
    keySpan = ownKeys.count() == 0 ? 0 : ownKeys.id(ownKeys.count() - 1) - firstKey;
    int elements = ownKeys.count() * width;
    frozen = identities(new long[elements]);
    pending = identities(new long[elements]);
    touched = new long[Math.ceilDiv(elements, Long.SIZE)];
    changed = new long[touched.length];
    chain = new DenseChain(fold.identity(), touched.length);
  }

  /** The frozen values by key index. Read only, and only until this round's commit. */
  public long[] frozen() {
    return frozen;
  }

  /**
   * The pending values by key index, for merging into most of them. Hold this partition's monitor
   * from this call to the last write.
   */
  public long[] pendingForAll() {
    allTouched = true;
    return pending;
  }

  /** Merges one update to a key's element. Hold this partition's monitor. */
  public void mergeAt(int element, long bits) {
    pending[element] = fold.apply(pending[element], bits);
    touched[element >>> 6] |= 1L << element;
  }

  @Override
  public long size() {
    return ownKeys.count();
  }

  @Override
  public long get(long key) {
    int index = ownKeys.indexOf(key);
    return index < 0 ? fold.identity() : frozen[index * width];
  }

  @Override
  public boolean read(long key, long[] into, int at) {
    int index = ownKeys.indexOf(key);
    if (index < 0) {
      Arrays.fill(into, at, at + width, fold.identity());
    } else {
      System.arraycopy(frozen, index * width, into, at, width);
    }
    return index >= 0;
  }

  @Override
  public boolean contains(long key) {
    return ownKeys.indexOf(key) >= 0;
  }

  @Override
  public void forEach(Visitor visitor) {
    for (int index = 0; index < ownKeys.count(); index++) {
      visitor.visit(ownKeys.id(index), frozen, index * width);
    }
  }

  @Override
  public void forEachChanged(Visitor visitor) {
    for (int word = 0; word < changed.length; word++) {
      for (long rest = changed[word]; rest != 0; rest &= rest - 1) {
        int index = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
        if (lifetime == Lifetime.JOB || frozen[index] != fold.identity()) {
          visitor.visit(ownKeys.id(index), frozen, index);
        }
      }
    }
  }

  @Override
  public synchronized void merge(byte[] entries, int at, int count) {
    int stride = (1 + width) * Long.BYTES;
    // Finding and merging are separate loops, so that each has many cache misses in flight.
    for (int done = 0; done < count; done += BATCH) {
      int batch = Math.min(BATCH, count - done);
      int start = at + done * stride;
      for (int i = 0; i < batch; i++) {
        wanted[i] = Bytes.getLong(entries, start + i * stride);
      }
      ownKeys.indexesOf(wanted, batch, found);
      for (int element = 0; element < width; element++) {
        int first = start + (1 + element) * Long.BYTES;
        for (int i = 0; i < batch; i++) {
          mergeAt(indexFound(i) * width + element, Bytes.getLong(entries, first + i * stride));
        }
      }
    }
  }

  /**
   * Merges those entries whose keys are this partition's, moves the others to the front, and counts
   * those. An entry is a key followed by the elements of its value.
   */
  public synchronized int mergeOwnKeys(long[] entries, int count) {
    int stride = 1 + width;
    int left = 0;
    for (int done = 0; done < count; done += BATCH) {
      int batch = Math.min(BATCH, count - done);
      int candidates = 0;
      for (int i = done; i < done + batch; i++) {
        long key = entries[i * stride];
        wanted[candidates] = key;
        positions[candidates] = i * stride;
        candidates += Long.compareUnsigned(key - firstKey, keySpan) <= 0 ? 1 : 0;
      }
      ownKeys.indexesOf(wanted, candidates, found);
      int next = done * stride;
      for (int i = 0; i < candidates; i++) {
        if (found[i] >= 0) {
          int at = positions[i];
          while (next < at) {
            entries[left++] = entries[next++];
          }
          for (int element = 0; element < width; element++) {
            mergeAt(found[i] * width + element, entries[at + 1 + element]);
          }
          next = at + stride;
        }
      }
      while (next < (done + batch) * stride) {
        entries[left++] = entries[next++];
      }
    }
    return left / stride;
  }

  private int indexFound(int place) {
    int index = found[place];
    if (index < 0) {
      throw new IllegalArgumentException(
          "table \"%s\" holds only the keys of its input table, and %s is not one"
              .formatted(name, Long.toUnsignedString(wanted[place])));
    }
    return index;
  }

  @Override
  public synchronized void remove(byte[] keys, int at, int count) {
    if (removed == null) {
      removed = new long[touched.length];
    }
    for (int i = 0; i < count; i++) {
      int index = ownKeys.indexOf(Bytes.getLong(keys, at + i * Long.BYTES));
      for (int element = index * width; index >= 0 && element < (index + 1) * width; element++) {
        removed[element >>> 6] |= 1L << element;
      }
    }
  }

  @Override
  public synchronized boolean commit() {
    if (allTouched && touched.length > 0) {
      Arrays.fill(touched, -1);
      touched[touched.length - 1] = -1L >>> -frozen.length;
    }
    allTouched = false;
    chain.detach();
    if (lifetime == Lifetime.JOB) {
      return foldPending();
    }
    swapVersions();
    return true;
  }

  private boolean foldPending() {
    long identity = fold.identity();
    boolean withinBound = true;
    for (int word = 0; word < touched.length; word++) {
      long gone = removed == null ? 0 : removed[word];
      long differing = 0;
      for (long rest = touched[word] | gone; rest != 0; rest &= rest - 1) {
        int element = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
        long before = frozen[element];
        long after = fold.apply((gone & 1L << element) == 0 ? before : identity, pending[element]);
        frozen[element] = after;
        pending[element] = identity;
        differing |= (after == before ? 0L : 1L) << element;
        withinBound &= !fold.exceeds(after);
      }
      changed[word] = differing;
    }
    Arrays.fill(touched, 0);
    if (removed != null) {
      Arrays.fill(removed, 0);
    }
    chain.noteChanges(changed);
    return withinBound;
  }

  private void swapVersions() {
    long[] stale = frozen;
    long[] staleElements = changed;
    frozen = pending;
    changed = touched;
    pending = stale;
    for (int word = 0; word < staleElements.length; word++) {
      if (staleElements[word] != 0) {
        int from = word * Long.SIZE;
        Arrays.fill(stale, from, Math.min(from + Long.SIZE, stale.length), fold.identity());
      }
    }
    touched = staleElements;
    Arrays.fill(touched, 0);
  }

  @Override
  public synchronized Snapshot snapshot(int table, int partition) {
    if (lifetime == Lifetime.JOB) {
      return chain.next(frozen, changed).asSnapshot(table, partition);
    }
    return chain.replaceWith(frozen, changed).asSnapshot(table, partition);
  }

  @Override
  public synchronized void restore(InputStream segment) throws IOException {
    DenseChain.read(segment, frozen, changed, lifetime);
  }

  @Override
  public long bytes() {
    return 2L * Long.BYTES * frozen.length + chain.bytes();
  }

  private long[] identities(long[] values) {
    Arrays.fill(values, fold.identity());
    return values;
  }
}
