package tessera.api;

/** A table of long keys and vectors of one length. Made by {@link Tables#vectors}. */
public record VectorTable(
    int index, String name, Keys keys, int length, Merge.OfDoubles merge, Lifetime lifetime)
    implements Table {
  /** The table as one kernel sees it. */
  public interface View extends LongKeyed {
    /** Fills the array with the key's vector, or with the merge's identity if it has none. */
    void get(long key, double[] into);

    /** Sends an update. The array may be reused at once. */
    void update(long key, double[] value);

    /** Sends an update to one element. Only that element travels. */
    void update(long key, int index, double value);

    /**
     * Replaces the key's vector by the next round. Of several puts in a round, the one that is
     * greatest at the first element where they differ wins. The array may be reused at once.
     */
    void put(long key, double[] value);

    /** Starts to read many keys, as {@link #get} would. The array may be reused at once. */
    PendingRead<double[][]> fetch(long... keys);

    /** Visits this partition's entries, in no particular order. */
    void forEach(Visitor visitor);
  }

  /** Takes one entry. The array is valid only during the call. */
  @FunctionalInterface
  public interface Visitor {
    void visit(long key, double[] value);
  }
}
