package tessera.api;

/**
 * A table of long keys and rows of numbers, all of one length and merged element by element.
 *
 * <pre>{@code
 * FloatRows factors = tables.floatRows("factors", Partitioner.hash(), 128, Merge.sum(), Lifetime.JOB);
 * // In a kernel:
 * float[] rows = partition.of(factors).pull(keys, new float[keys.length * 128]).await();
 * partition.of(factors).push(keys, steps);
 * }</pre>
 *
 * @param <A> the type of array in which kernels hold rows
 */
public sealed interface RowTable<A> extends Table permits VectorTable, FloatRows, IntRows {
  /** How many elements a row has. */
  int length();

  /** The table as one kernel sees it. An array of keys or of updates may be reused at once. */
  interface View<A> extends LongKeyed {
    /** Fills the array with the key's row, or with the merge's identity if it has none. */
    void get(long key, A into);

    /** Sends an update, which is merged into the key's row by the next round. */
    void update(long key, A row);

    /**
     * Replaces the key's row by the next round. Of several puts in a round, the one that is
     * greatest at the first element where they differ wins.
     */
    void put(long key, A row);

    /**
     * Starts to read many keys, as {@link #get} would.
     *
     * @param into must be left alone until {@code await} has returned it. The row of {@code
     *     keys[i]} then begins at {@code i * length}. It may be longer than needed
     */
    PendingRead<A> pull(long[] keys, A into);

    /** Sends an update to each key, from rows that are laid out as {@link #pull} gives them. */
    void push(long[] keys, A rows);

    /** Visits this partition's entries, in no particular order. */
    void forEach(Visitor<A> visitor);

    /** The rows of {@link #ownKeys}, one after another, to read and to change. */
    A ownValues();
  }

  /** Takes one entry. The array is valid only during the call. */
  @FunctionalInterface
  interface Visitor<A> {
    void visit(long key, A row);
  }
}
