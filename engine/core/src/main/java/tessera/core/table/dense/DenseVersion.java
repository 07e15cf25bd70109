package tessera.core.table.dense;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;

/**
 * The frozen or the pending {@link DenseValues} of a partition. Any thread may read the frozen one.
 * Writers hold the partition's monitor.
 *
 * <pre>
 * empty, with no array --is written within a subset--> narrow
 * empty or narrow --is written anywhere--> wide
 * narrow --is read as a wide array--> narrow, with a wide copy
 * any --is discarded--> stale: all is the identity, but the arrays do not say so yet
 * </pre>
 */
final class DenseVersion {
  private final int elements;
  private final long identity;
  private volatile long @Nullable [] wide;
  private @Nullable DenseValues narrow;
  private boolean stale;
  private volatile int widenings;

  DenseVersion(int elements, long identity) {
    this.elements = elements;
    this.identity = identity;
  }

  /** How many wide arrays it has made since it was restored. */
  int widenings() {
    return widenings;
  }

  boolean isWide() {
    return narrow == null && wide != null;
  }

  boolean isNarrowTo(KeySubset subset) {
    return narrow != null && narrow.subset() == subset;
  }

  /** For reading, by element. */
  long[] wide() {
    long[] known = wide;
    return known != null ? known : widen();
  }

  private synchronized long[] widen() {
    long[] values = wide;
    if (values == null) {
      values = newArray(elements);
      if (narrow instanceof DenseValues(long[] array, KeySubset subset) && subset != null) {
        subset.copyTo(values, array);
      }
      widenings = widenings + 1;
      wide = values;
    }
    return values;
  }

  /** For reading, in the form that it has. An empty one becomes narrow if it is given a subset. */
  synchronized DenseValues values(@Nullable KeySubset ifEmpty) {
    if (narrow == null && wide == null && ifEmpty != null) {
      narrow = new DenseValues(newArray(ifEmpty.positions()), ifEmpty);
    }
    return narrow != null ? narrow : DenseValues.wide(wide());
  }

  /** For writing anywhere. */
  long[] writableWide() {
    if (stale || narrow != null) {
      clearIfStale();
      var _ = wide();
      narrow = null;
    }
    return wide();
  }

  /** For writing, in the form that it has. */
  DenseValues writable() {
    clearIfStale();
    return narrow != null ? narrow : DenseValues.wide(wide());
  }

  /** Only while all is the identity. */
  void narrowTo(KeySubset subset) {
    wide = null;
    if (!isNarrowTo(subset)) {
      narrow = new DenseValues(newArray(subset.positions()), subset);
      stale = false;
    }
  }

  /** For a sum. It stays narrow if the other is narrow in the same way. */
  void add(DenseVersion other) {
    DenseValues added = other.values(null);
    long[] from = added.array();
    if (added.subset() != (narrow == null ? null : narrow.subset())) {
      if (added.subset() instanceof KeySubset subset) {
        subset.addTo(writableWide(), from);
        return;
      }
      var _ = writableWide();
    }
    long[] into = narrow != null ? narrow.array() : wide();
    if (stale) {
      System.arraycopy(from, 0, into, 0, from.length);
    } else {
      for (int i = 0; i < from.length; i++) {
        into[i] += from[i];
      }
    }
    stale = false;
  }

  /** Makes all the identity. Clearing can wait, since the array may be overwritten instead. */
  void discard() {
    narrow = wide == null ? narrow : null;
    stale = true;
  }

  /**
   * The same at once, for a wide one in which only the elements of a bitmap may differ from that.
   */
  void clear(long[] written) {
    long[] values = wide();
    for (int word = 0; word < written.length; word++) {
      if (written[word] != 0) {
        int from = word * Long.SIZE;
        Arrays.fill(values, from, Math.min(from + Long.SIZE, elements), identity);
      }
    }
  }

  /** Makes it readable. */
  void endWriting() {
    clearIfStale();
    if (narrow != null && narrow.array()[0] != identity) {
      throw new Violation("a value was merged into a key outside the round's subset");
    }
  }

  /** For writing a saved version, which says nothing about the rounds to come. */
  long[] restorable() {
    long[] values = writableWide();
    widenings = 0;
    return values;
  }

  private void clearIfStale() {
    long[] values = narrow != null ? narrow.array() : wide;
    if (stale && values != null) {
      Arrays.fill(values, identity);
    }
    stale = false;
  }

  private long[] newArray(int length) {
    long[] values = new long[length];
    if (identity != 0) {
      Arrays.fill(values, identity);
    }
    return values;
  }
}
