package tessera.api;

/** A table of long keys and double values. Made by {@link Tables#doubles}. */
public record DoubleTable(
    int index, String name, Keys keys, Merge.OfDoubles merge, Lifetime lifetime) implements Table {
  /** The table as one kernel sees it. */
  public interface View extends LongKeyed {
    /** The key's value, or the merge's identity if it has none. */
    double get(long key);

    /** Sends an update, which is merged into the key's value by the next round. */
    void update(long key, double value);

    /**
     * Replaces the key's value by the next round. Of several puts in a round, the greatest wins.
     */
    void put(long key, double value);

    /** Starts to read many keys, as {@link #get} would. The array may be reused at once. */
    PendingRead<double[]> fetch(long... keys);

    /** Visits this partition's entries, in no particular order. */
    void forEach(Visitor visitor);

    /** Visits this partition's entries that the previous round added or changed. */
    void forEachChanged(Visitor visitor);

    /** The values of {@link #ownKeys}, to read and to change. */
    double[] ownValues();
  }

  /** Takes one entry. */
  @FunctionalInterface
  public interface Visitor {
    void visit(long key, double value);
  }
}
