package tessera.core.table.primitive;

import java.util.function.ObjIntConsumer;

/**
 * One round's updates, merged by key. They go in and come out as <em>entries</em> at the front of
 * an array, each a key followed by its value.
 */
public sealed interface UpdateMap permits PairMap, RowMap {
  /** A job that takes turns between a few kernels keeps its buffers. */
  int MAX_IDLE_ROUNDS = 3;

  /**
   * A map for values of so many longs.
   *
   * @param spareBytes what it may take to be faster, beyond what its keys and values need
   */
  static UpdateMap of(LongMap.Use use, Merger merger, int width, long spareBytes) {
    return width == 1 ? new PairMap(use, merger, spareBytes) : new RowMap(use, merger, width);
  }

  void mergeAll(long[] entries, int count);

  /** Merges an update to one element of a key's value. */
  void mergeElement(long key, int index, long bits);

  /** How many keys it has, without those that only {@link #waiting} updates have. */
  int size();

  /** How many updates it has taken and not yet merged. */
  int waiting();

  /** Hands over every entry, and clears. The sink may overwrite the array. */
  void drain(ObjIntConsumer<long[]> sink);

  /** Once it is drained: gives up room that recent rounds have not needed. */
  void endRound();

  /** Roughly; callable from any thread. */
  long bytes();
}
