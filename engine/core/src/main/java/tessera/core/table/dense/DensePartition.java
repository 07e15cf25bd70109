package tessera.core.table.dense;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.api.Lifetime;
import tessera.core.step.Snapshot;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.partition.Segment;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.RowMerger;
import tessera.protocol.encoding.Bytes;

/**
 * A partition with a value for each key, in arrays. The pending array holds only this round's
 * updates, and bitmaps with a bit for each element let a quiet round pass over 64 at a time. A
 * table of one round may be {@linkplain DenseValues narrow}.
 */
public final class DensePartition implements NumberPartition {
  private static final int BATCH = 256;
  private static final long[] NONE = {};
  private static final int MAX_ELEMENTS = Integer.MAX_VALUE - Long.SIZE;
  private static final int MAX_WIDENINGS = 4;

  private final String name;
  private final DenseKeys ownKeys;
  private final Merger merger;
  private final RowMerger rows;
  private final int width;
  private final Lifetime lifetime;
  private final DenseChain chain;
  private final long[] wanted = new long[BATCH];
  private final int[] found = new int[BATCH];
  private final int[] positions = new int[BATCH];
  private final int[] otherPositions = new int[BATCH];

  // The range from the first key to the last, in which no other partition has a key.
  private final long firstKey;
  private final long keySpan;

  /** Made on first use, if it suits the keys. A race builds it twice, and its fields are final. */
  private @Nullable KeyBitmap bitmap;

  private final int elements;
  private DenseVersion frozen;
  private DenseVersion pending;

  /** Whether this round has called {@link #addFrozen}, as the next then probably will. */
  private boolean addedFrozen;

  /** Whether this round has chosen the form of the pending version, or written to it. */
  private boolean begun;

  private long[] touched;
  private long @Nullable [] removed;
  private boolean allTouched;
  private boolean keeping;
  private boolean clearing;

  /** How many marks there have been since the last commit. It cannot return past one. */
  private int marks;

  /** What the last commit changed; in a table of one round, all that may not be the identity. */
  private long[] changed;

  /**
   * In a table of one round, the last round changed exactly what is not the identity, unless it
   * kept the table. These are then the exceptions to that rule. Empty if there are none.
   */
  private long[] exceptions = NONE;

  /** Whether the last round only kept the table. The exceptions are then found when needed. */
  private boolean onlyKept;

  public DensePartition(
      String name, DenseKeys ownKeys, Merger merger, int width, Lifetime lifetime) {
    this.name = name;
    this.ownKeys = ownKeys;
    this.merger = merger;
    this.width = width;
    rows = new RowMerger(merger, width);
    this.lifetime = lifetime;
    if ((long) ownKeys.count() * width > MAX_ELEMENTS) {
      throw new IllegalArgumentException(
          "table \"%s\" has %d keys of %d elements in one partition, which no array holds; use more workers or shorter vectors"
              .formatted(name, ownKeys.count(), width));
    }
    firstKey = ownKeys.count() == 0 ? 0 : ownKeys.id(0);
    keySpan = ownKeys.count() == 0 ? 0 : ownKeys.id(ownKeys.count() - 1) - firstKey;
    elements = ownKeys.count() * width;
    frozen = new DenseVersion(elements, ownKeys.subset(), merger.identity());
    pending = new DenseVersion(elements, ownKeys.subset(), merger.identity());
    touched = new long[Math.ceilDiv(elements, Long.SIZE)];
    changed = new long[touched.length];
    chain = new DenseChain(merger.identity(), touched.length);
  }

  public long firstKey() {
    return firstKey;
  }

  /** The last key less the first, unsigned. */
  public long keySpan() {
    return keySpan;
  }

  public long keyAt(int index) {
    return ownKeys.id(index);
  }

  /** The frozen values by key index. Read only, and only until this round's commit. */
  public long[] frozen() {
    return frozen.wide();
  }

  /**
   * The same in the form that they have.
   *
   * @param inSubset whether the caller expects to read only the {@link DenseKeys#subset}
   */
  public DenseValues frozenValues(boolean inSubset) {
    return frozen.values(inSubset && narrowingPays());
  }

  /**
   * The pending values by key index, for merging into most of them. Hold this partition's monitor
   * from this call to the last write.
   */
  public long[] pendingForAll() {
    allTouched = true;
    return pendingAnywhere();
  }

  /**
   * Announces writes through {@link #pendingValues}. If those to the {@link DenseKeys#subset} come
   * first in a round, the pending version may become narrow, so that the round passes over no other
   * key's value.
   */
  public synchronized void expectWrites(boolean inSubset) {
    if (!begun && inSubset && narrowingPays()) {
      pending.narrow();
    } else if (!pending.isWide() && !(inSubset && pending.isNarrow())) {
      var _ = pending.writableWide();
    }
    begun = true;
  }

  /** As {@link #pendingForAll}, for writes that have been announced. */
  public DenseValues pendingValues() {
    allTouched = true;
    return pending.writable();
  }

  /** A job that keeps needing wide arrays would only allocate them again and again. */
  private boolean narrowingPays() {
    return ownKeys.subset() instanceof KeySubset subset
        && lifetime == Lifetime.ROUND
        && width == 1
        && subset.positions() <= elements / 2
        && frozen.widenings() + pending.widenings() <= MAX_WIDENINGS;
  }

  private long[] pendingAnywhere() {
    begun = true;
    return pending.writableWide();
  }

  /**
   * For a sum: adds each frozen value to the pending one. It is quickest as a round's first write.
   */
  public synchronized void addFrozen() {
    pending.add(frozen);
    begun = true;
    addedFrozen = true;
    allTouched = true;
  }

  /** Merges one update to a key's element. Hold this partition's monitor. */
  public void mergeAt(int element, long bits) {
    long[] values = pendingAnywhere();
    values[element] = merger.apply(values[element], bits);
    touched[element >>> 6] |= 1L << element;
  }

  /** Merges an update to all of a key's elements. Hold this partition's monitor. */
  public void mergeRow(int index, long[] bits, int from) {
    rows.merge(pendingAnywhere(), index * width, bits, from);
    int end = (index + 1) * width;
    for (int element = index * width; element < end; element = (element | 63) + 1) {
      touched[element >>> 6] |= (-1L >>> Math.max(0, Long.SIZE - (end - element))) << element;
    }
  }

  /** Removes and updates some keys, by index. Hold this partition's monitor. */
  public void replace(long[] values, BitSet indexes) {
    if (removed == null) {
      removed = new long[touched.length];
    }
    for (int from = indexes.nextSetBit(0), to; from >= 0; from = indexes.nextSetBit(to)) {
      to = indexes.nextClearBit(from);
      for (int element = from * width; element < to * width; element++) {
        removed[element >>> 6] |= 1L << element;
        mergeAt(element, values[element]);
      }
    }
  }

  /** Whether this round has written to it other than through {@link #pendingForAll}. */
  public synchronized boolean hasSingleWrites() {
    long written = 0;
    for (int word = 0; word < touched.length; word++) {
      written |= touched[word] | (removed == null ? 0 : removed[word]);
    }
    return keeping || written != 0;
  }

  @Override
  public long size() {
    return ownKeys.count();
  }

  @Override
  public long get(long key) {
    int index = ownKeys.indexOf(key);
    return index < 0 ? merger.identity() : frozen()[index * width];
  }

  @Override
  public boolean read(long key, long[] into, int at) {
    int index = ownKeys.indexOf(key);
    if (index < 0) {
      Arrays.fill(into, at, at + width, merger.identity());
    } else {
      System.arraycopy(frozen(), index * width, into, at, width);
    }
    return index >= 0;
  }

  @Override
  public boolean readSlice(long key, int firstElement, long[] into) {
    int index = ownKeys.indexOf(key);
    Arrays.setAll(
        into, i -> index < 0 ? merger.identity() : frozen()[index * width + firstElement + i]);
    return index >= 0;
  }

  @Override
  public void readAll(long[] keys, int from, int to, byte[] answer) {
    int[] indexes = new int[Math.min(BATCH, to - from)];
    for (int first = from; first < to; first += BATCH) {
      int count = Math.min(BATCH, to - first);
      long[] batch = Arrays.copyOfRange(keys, first, first + count);
      indexesOf(batch, count, indexes);
      if (width == 1 && elements > 0) {
        readSingles(indexes, batch, answer, first * (Long.BYTES + 1));
        continue;
      }
      for (int i = 0; i < count; i++) {
        int at = (first + i) * (width * Long.BYTES + 1);
        for (int element = 0; element < width; element++, at += Long.BYTES) {
          Bytes.putLong(
              answer,
              at,
              indexes[i] < 0 ? merger.identity() : frozen()[indexes[i] * width + element]);
        }
        answer[at] = (byte) (indexes[i] < 0 ? 0 : 1);
      }
    }
  }

  /** Reading is a loop of its own, so that it has many cache misses in flight. */
  private void readSingles(int[] indexes, long[] values, byte[] answer, int start) {
    long[] all = frozen();
    for (int i = 0; i < values.length; i++) {
      values[i] = all[Math.max(0, indexes[i])];
    }
    for (int i = 0, at = start; i < values.length; i++, at += Long.BYTES + 1) {
      Bytes.putLong(answer, at, indexes[i] < 0 ? merger.identity() : values[i]);
      answer[at + Long.BYTES] = (byte) (~indexes[i] >>> 31);
    }
  }

  /** Whether a sample says that {@link #readOwn} will repay its pass over the keys. */
  public boolean hasManyOf(long[] keys) {
    int balance = 0;
    for (int i = 0; i < keys.length; i += 1 + keys.length / Integer.SIZE) {
      balance += Long.compareUnsigned(keys[i] - firstKey, keySpan) <= 0 ? 3 : -1;
    }
    return balance > 0 && elements > 0;
  }

  /**
   * Reads the values, of one element, of those keys that it has. Returns the places of the others.
   */
  public int[] readOwn(long[] keys, long[] values) {
    int[] indexes = new int[keys.length];
    indexesOf(keys, keys.length, indexes);
    long[] all = frozen();
    int others = 0;
    for (int i = 0; i < keys.length; i++) {
      int index = indexes[i];
      values[i] = all[index & ~(index >> 31)];
      indexes[others] = i;
      others += index >>> 31;
    }
    return Arrays.copyOf(indexes, others);
  }

  private void indexesOf(long[] keys, int count, int[] indexes) {
    if (!KeyBitmap.suits(ownKeys.count(), keySpan)) {
      ownKeys.indexesOf(keys, count, indexes);
      return;
    }
    KeyBitmap known = bitmap;
    if (known == null) {
      known = new KeyBitmap(ownKeys);
      bitmap = known;
    }
    known.indexesOf(keys, count, indexes);
  }

  @Override
  public boolean contains(long key) {
    return ownKeys.indexOf(key) >= 0;
  }

  @Override
  public void forEach(Visitor visitor) {
    for (int index = 0; index < ownKeys.count(); index++) {
      visitor.visit(ownKeys.id(index), frozen(), index * width);
    }
  }

  @Override
  public void forEachChanged(Visitor visitor) {
    for (int word = 0; word < changed.length && !onlyKept; word++) {
      long keys = lifetime == Lifetime.JOB ? changed[word] : present(word);
      keys ^= exceptions.length == 0 ? 0 : exceptions[word];
      for (long rest = keys; rest != 0; rest &= rest - 1) {
        int index = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
        visitor.visit(ownKeys.id(index), frozen(), index);
      }
    }
  }

  /** Which of 64 elements of a table of one round are not the identity. */
  private long present(int word) {
    long present = 0;
    for (long rest = changed[word]; rest != 0; rest &= rest - 1) {
      int element = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
      present |= (frozen()[element] == merger.identity() ? 0L : 1L) << element;
    }
    return present;
  }

  @Override
  public synchronized void merge(long[] entries, int count) {
    int stride = 1 + width;
    // Finding and merging are separate loops, so that each has many cache misses in flight.
    for (int done = 0; done < count; done += BATCH) {
      int batch = findBatch(entries, done, count, stride);
      for (int i = 0; i < batch; i++) {
        positions[i] = (done + i) * stride;
      }
      mergeFound(entries, batch);
    }
  }

  @Override
  public synchronized void mergeElements(long[] entries, int count) {
    for (int done = 0; done < count; done += BATCH) {
      int batch = findBatch(entries, done, count, 3);
      for (int i = 0, at = 3 * done; i < batch; i++, at += 3) {
        int element = Objects.checkIndex((int) entries[at + 1], width);
        mergeAt(indexFound(i) * width + element, entries[at + 2]);
      }
    }
  }

  /** Looks up the keys of the next batch of entries, and returns how many there are. */
  private int findBatch(long[] entries, int done, int count, int stride) {
    int batch = Math.min(BATCH, count - done);
    for (int i = 0; i < batch; i++) {
      wanted[i] = entries[(done + i) * stride];
    }
    indexesOf(wanted, batch, found);
    return batch;
  }

  /** Merges the entries at the first few {@link #positions} into the keys that were found. */
  private void mergeFound(long[] entries, int count) {
    if (width == 1) {
      for (int i = 0; i < count; i++) {
        mergeAt(indexFound(i), entries[positions[i] + 1]);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      mergeRow(indexFound(i), entries, positions[i] + 1);
    }
  }

  /**
   * Merges those entries whose keys are this partition's, moves the others to the front, and counts
   * those. An entry is a key followed by the elements of its value.
   */
  public synchronized int mergeOwnKeys(long[] entries, int count) {
    if (ownKeys.count() == 0) {
      // It has no range, though its fields describe one that holds the key 0.
      return count;
    }
    int stride = 1 + width;
    int left = 0;
    for (int done = 0; done < count; done += BATCH) {
      int batch = Math.min(BATCH, count - done);
      int candidates = 0;
      int others = 0;
      for (int at = done * stride; at < (done + batch) * stride; at += stride) {
        long key = entries[at];
        long offset = key - firstKey;
        // Unsigned offset > keySpan, without a branch: the borrow of keySpan - offset.
        int outside =
            (int) (((~keySpan & offset) | (~(keySpan ^ offset) & (keySpan - offset))) >>> 63);
        wanted[candidates] = key;
        positions[candidates] = at;
        otherPositions[others] = at;
        candidates += 1 - outside;
        others += outside;
      }
      indexesOf(wanted, candidates, found);
      mergeFound(entries, candidates);
      for (int i = 0; i < others; i++, left += stride) {
        if (width == 1) {
          entries[left] = entries[otherPositions[i]];
          entries[left + 1] = entries[otherPositions[i] + 1];
        } else {
          System.arraycopy(entries, otherPositions[i], entries, left, stride);
        }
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
  public synchronized void remove(long[] keys, int count) {
    if (removed == null) {
      removed = new long[touched.length];
    }
    for (int i = 0; i < count; i++) {
      int index = ownKeys.indexOf(keys[i]);
      for (int element = index * width; index >= 0 && element < (index + 1) * width; element++) {
        removed[element >>> 6] |= 1L << element;
      }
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
    marks = 0;
    if (allTouched) {
      setAll(touched);
    }
    keeping &= !clearing;
    if (clearing && lifetime == Lifetime.JOB) {
      removed = setAll(new long[touched.length]);
    }
    allTouched = false;
    chain.detach();
    boolean hasExceptions = lifetime == Lifetime.ROUND && keeping && width == 1;
    onlyKept =
        hasExceptions && removed == null && Arrays.stream(touched).allMatch(word -> word == 0);
    exceptions = hasExceptions && !onlyKept ? new long[touched.length] : NONE;
    boolean withinBound = true;
    if (lifetime == Lifetime.JOB || keeping) {
      withinBound = foldPending();
    } else {
      swapVersions();
    }
    addedFrozen = false;
    begun = false;
    keeping = false;
    clearing = false;
    if (removed != null) {
      Arrays.fill(removed, 0);
    }
    return withinBound;
  }

  private long[] setAll(long[] bitmap) {
    Arrays.fill(bitmap, -1);
    if (bitmap.length > 0) {
      bitmap[bitmap.length - 1] = -1L >>> -elements;
    }
    return bitmap;
  }

  private boolean foldPending() {
    long identity = merger.identity();
    boolean withinBound = true;
    for (int word = 0; word < touched.length; word++) {
      long gone = removed == null ? 0 : removed[word];
      if ((touched[word] | gone | changed[word]) == 0) {
        continue;
      }
      long[] values = frozen.writableWide();
      long[] updates = pending.writableWide();
      long differing = 0;
      for (long rest = touched[word] | gone; rest != 0; rest &= rest - 1) {
        int element = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
        long before = values[element];
        long after =
            merger.apply((gone & 1L << element) == 0 ? before : identity, updates[element]);
        values[element] = after;
        updates[element] = identity;
        differing |= (after == before ? 0L : 1L) << element;
        withinBound &= !merger.exceeds(after);
      }
      changed[word] = lifetime == Lifetime.JOB ? differing : changed[word] | differing;
      if (exceptions.length > 0) {
        exceptions[word] = differing ^ present(word);
      }
      touched[word] = 0;
      chain.noteChanges(word, changed[word]);
    }
    return withinBound;
  }

  private void swapVersions() {
    DenseVersion stale = frozen;
    long[] staleElements = changed;
    pending.endWriting();
    frozen = pending;
    changed = touched;
    pending = stale;
    if (addedFrozen || !stale.isWide()) {
      stale.discard();
    } else {
      stale.clear(staleElements);
    }
    touched = staleElements;
    Arrays.fill(touched, 0);
  }

  @Override
  public synchronized Snapshot snapshot(int table, int partition) {
    if (lifetime == Lifetime.JOB) {
      return chain.next(frozen(), changed).asSnapshot(table, partition);
    }
    if (onlyKept) {
      long[] present = new long[changed.length];
      Arrays.setAll(present, this::present);
      return chain.replaceWith(frozen(), changed, present).asSnapshot(table, partition);
    } else if (frozen.isNarrow() && exceptions.length == 0) {
      return chain.replaceWith(frozen.values(true).array()).asSnapshot(table, partition);
    }
    return chain.replaceWith(frozen(), changed, exceptions).asSnapshot(table, partition);
  }

  @Override
  public synchronized Snapshot renew(int table, int partition, int position) {
    chain.restart();
    return Segment.NONE.asSnapshot(table, partition);
  }

  @Override
  public synchronized void restore(InputStream segment) throws IOException {
    if (lifetime == Lifetime.JOB) {
      chain.read(segment, _ -> frozen.writableWide(), new long[changed.length], changed);
      return;
    }
    onlyKept = false;
    exceptions = new long[changed.length];
    chain.read(segment, frozen::restorable, changed, exceptions);
    if (frozen.isNarrow()) {
      exceptions = NONE;
      setAll(changed);
    }
  }

  @Override
  public synchronized void mark(boolean undoable) {
    marks++;
  }

  @Override
  public synchronized boolean revert(int age) {
    if (age >= marks) {
      return false;
    }
    marks = 0;
    pending.discard();
    begun = false;
    Arrays.fill(touched, 0);
    removed = null;
    allTouched = false;
    keeping = false;
    clearing = false;
    chain.restart();
    return true;
  }

  public boolean hasKeys(DenseKeys keys) {
    return ownKeys.equals(keys);
  }

  @Override
  public long bytes() {
    return 2L * Long.BYTES * elements + chain.bytes();
  }
}
