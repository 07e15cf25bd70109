package tessera.core.table;

import java.util.Arrays;
import tessera.core.table.dense.DenseKeys;

/** Dense keys from an ascending array. */
public record ListedKeys(long[] keys) implements DenseKeys {
  @Override
  public int count() {
    return keys.length;
  }

  @Override
  public long id(int index) {
    return keys[index];
  }

  @Override
  public int indexOf(long key) {
    return Math.max(-1, Arrays.binarySearch(keys, key));
  }
}
