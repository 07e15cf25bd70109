package tessera.core.table;

import tessera.core.table.dense.DenseKeys;

/** Where an input table put its keys. */
public interface KeyRanges {
  /** The partition where this key is or would be. */
  int partitionOf(long key);

  /** The keys of a partition that this worker owns. */
  DenseKeys keysOf(int partition);

  /** What an owned partition needs on the heap, apart from the dense tables on its keys. */
  default long requiredBytes(int partition) {
    return 0;
  }

  /** How much of {@link #requiredBytes} is for a single key, and so no smaller on more workers. */
  default long undividedBytes(int partition) {
    return 0;
  }
}
