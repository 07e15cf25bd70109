package tessera.core.table.dense;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;

/**
 * The frozen or the pending {@link DenseValues} of a partition. Any thread may read the frozen one.
 * Writers hold the partition's monitor.
 *
 * <pre>
 * empty, with no array --is written within the subset--> narrow
 * empty or narrow --is written anywhere--> wide
 * narrow --is read as a wide array--> narrow, with a wide copy
 * any --is discarded--> stale: all is the identity, but the arrays do not say so yet
 * </pre>
 */
final class DenseVersion {
  private final int elements;
  private final @Nullable KeySubset subset;
  private final long identity;
  private volatile long @Nullable [] wide;
  private long @Nullable [] narrow;
  private boolean stale;
  private volatile int widenings;

  DenseVersion(int elements, @Nullable KeySubset subset, long identity) {
    this.elements = elements;
    this.subset = subset;
    this.identity = identity;
  }

  /** How many wide arrays it has made since it was restored. */
  int widenings() {
    return widenings;
  }

  boolean isWide() {
    return narrow == null && wide != null;
  }

  boolean isNarrow() {
    return narrow != null;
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
      if (narrow != null) {
        subset().copyTo(values, narrow);
      }
      widenings = widenings + 1;
      wide = values;
    }
    return values;
  }

  /** For reading, in the form that it has. */
  synchronized DenseValues values(boolean narrowIfEmpty) {
    if (narrow == null && wide == null && narrowIfEmpty) {
      narrow = newArray(subset().positions());
    }
    return narrow != null ? new DenseValues(narrow, subset) : DenseValues.wide(wide());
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
    return values(false);
  }

  /** Only while all is the identity. */
  void narrow() {
    wide = null;
    if (narrow == null) {
      narrow = newArray(subset().positions());
      stale = false;
    }
  }

  /** For a sum. It stays narrow if the other is. */
  void add(DenseVersion other) {
    DenseValues added = other.values(isNarrow());
    long[] from = added.array();
    if (added.subset() != null && narrow == null) {
      subset().addTo(writableWide(), from);
      return;
    } else if (added.subset() == null && narrow != null) {
      var _ = writableWide();
    }
    long[] into = narrow != null ? narrow : wide();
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
    if (narrow != null && narrow[0] != identity) {
      throw new Violation("a value was merged into a key outside the round's subset");
    }
  }

  /** For writing a saved version of so many values. It says nothing about the rounds to come. */
  long[] restorable(long length) {
    discard();
    if (subset != null && length == subset.positions() && length != elements) {
      narrow();
    } else {
      var _ = writableWide();
    }
    widenings = 0;
    return writable().array();
  }

  private KeySubset subset() {
    return Objects.requireNonNull(subset);
  }

  private void clearIfStale() {
    long[] values = narrow != null ? narrow : wide;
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
