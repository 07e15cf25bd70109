package tessera.engine.table.partition;

import tessera.engine.table.primitive.Fold;

/** A partition with long keys, whose values are each a fixed number of a {@link Fold}'s bits. */
public interface NumberPartition extends TablePartition {
  /** The first element of the key's frozen value, or the identity. */
  long get(long key);

  /** Copies the key's frozen value, or identities, and says whether the key is present. */
  boolean read(long key, long[] into, int at);

  boolean contains(long key);

  void forEach(Visitor visitor);

  /** Visits what the last commit added or changed. Only for values of one element. */
  void forEachChanged(Visitor visitor);

  /** Merges entries, each a little-endian key and value, into the pending version. */
  void merge(byte[] entries, int at, int count);

  /** Marks little-endian keys, whose frozen values the commit will drop. */
  void remove(byte[] keys, int at, int count);

  /** Takes one entry, whose value starts at {@code values[at]}. */
  @FunctionalInterface
  interface Visitor {
    void visit(long key, long[] values, int at);
  }
}
