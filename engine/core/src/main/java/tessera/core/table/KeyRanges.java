package tessera.core.table;

import tessera.core.table.dense.DenseKeys;

/** Where an input table put its keys. */
public interface KeyRanges {
  /** The partition where this key is or would be. */
  int partitionOf(long key);

  /** The keys of a partition that this worker owns. */
  DenseKeys keysOf(int partition);
}
