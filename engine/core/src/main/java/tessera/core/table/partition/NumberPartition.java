package tessera.core.table.partition;

import tessera.core.table.primitive.Merger;

/** A partition with long keys, whose values are each a fixed number of a {@link Merger}'s bits. */
public interface NumberPartition extends TablePartition {
  /** The first element of the key's frozen value, or the identity. */
  long get(long key);

  /** Copies the key's frozen value, or identities, and says whether the key is present. */
  boolean read(long key, long[] into, int at);

  boolean contains(long key);

  void forEach(Visitor visitor);

  /** Visits what the last commit added or changed. Only for values of one element. */
  void forEachChanged(Visitor visitor);

  /** As {@link #read}, but fills the array with only the elements from this one on. */
  boolean readSlice(long key, int firstElement, long[] into);

  /**
   * Reads some of an array's keys, as {@link #read} would. Each gets the same place among the
   * entries of the answer: its value in little-endian bytes, and a byte that is 1 if it is present.
   */
  void readAll(long[] keys, int from, int to, byte[] answer);

  /** Merges entries, each a key followed by its value, into the pending version. */
  void merge(long[] entries, int count);

  /** The same for entries that are each a key, the index of one element, and that element. */
  void mergeElements(long[] entries, int count);

  /** Marks keys whose frozen values the commit will drop. */
  void remove(long[] keys, int count);

  /** Takes one entry, whose value starts at {@code values[at]}. */
  @FunctionalInterface
  interface Visitor {
    void visit(long key, long[] values, int at);
  }
}
