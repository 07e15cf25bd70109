package tessera.core.table.dense;

import org.jspecify.annotations.Nullable;

/**
 * One partition's keys, indexed from 0 in unsigned order. No other partition has a key between its
 * first and its last. They never change, and any thread may read them.
 */
public interface DenseKeys {
  int count();

  /** The key at an index. */
  long id(int index);

  /** The key's index, or -1 if it is not one of these. */
  int indexOf(long key);

  /** The same for many keys, which an implementation may look up faster together. */
  default void indexesOf(long[] keys, int count, int[] indexes) {
    for (int i = 0; i < count; i++) {
      indexes[i] = indexOf(keys[i]);
    }
  }

  /** The keys to which a round may confine itself, if there are such. Always the same object. */
  default @Nullable KeySubset subset() {
    return null;
  }
}
