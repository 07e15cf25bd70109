package tessera.core.table.dense;

import org.jspecify.annotations.Nullable;

/**
 * The array that holds one version of a dense partition. It is <em>wide</em> if it goes by element,
 * and <em>narrow</em> if it goes by position in a subset, outside of which all is the identity.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record DenseValues(long[] array, @Nullable KeySubset subset) {
  public static DenseValues wide(long[] array) {
    return new DenseValues(array, null);
  }

  /** Where an element's value is. */
  public int positionOf(int element) {
    return subset == null ? element : subset.positionOf(element);
  }

  /** How many values the array has for the elements below one, to within 64. */
  public int positionsBelow(int element) {
    return subset == null ? element : subset.firstIn(element / Long.SIZE);
  }
}
