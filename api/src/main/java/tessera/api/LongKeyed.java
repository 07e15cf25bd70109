package tessera.api;

/**
 * What all tables with long keys offer a kernel.
 *
 * <p>Reads see the table exactly as the previous round left it, never this round's updates, not
 * even the kernel's own. Any key can be read: one on another machine costs a round trip the first
 * time in a round. Any key can be updated.
 *
 * <p>The barrier applies a round's writes to a key in this order, whoever sent them and whenever:
 * removals, then the <em>greatest</em> of the values that were {@code put}, and then all updates.
 *
 * <p>Where entries are visited in no particular order, the order can differ between runs and after
 * a recovery. Results stay identical only if they do not depend on it: sum doubles in an exact sum
 * and not a local variable, and sort before taking the first few.
 */
public interface LongKeyed {
  /** Whether the key has a value, even one that equals the merge's identity. */
  boolean contains(long key);

  /** Fetches keys with one request to each owner, so that reading them does not wait. */
  void prefetch(long... keys);

  /**
   * Removes the value that the key had before this round. A key that is both removed and updated
   * ends with the merge of this round's updates alone.
   */
  void remove(long key);

  /** How many entries this partition holds. */
  long size();

  /**
   * This partition's keys in unsigned order, which for a graph's vertices is that of their indexes.
   *
   * <p>A view's {@code ownValues} has their values in the same order, as the previous round left
   * them. It is one array for as long as the kernel runs, so a kernel that changes it sees its own
   * writes there. When the kernel returns, each value that it has changed is {@code put}, and a
   * table of one round is {@linkplain Partition#keep kept}. It is fast for a table with {@link
   * Keys.Dense} keys; any other must sort its keys first.
   */
  long[] ownKeys();
}
