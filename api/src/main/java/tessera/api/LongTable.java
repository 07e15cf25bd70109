package tessera.api;

/** A table of long keys and long values. Made by {@link Tables#longs}. */
public record LongTable(int index, String name, Keys keys, Merge.OfLongs merge, Lifetime lifetime)
    implements Table {
  /** The table as one kernel sees it. */
  public interface View extends LongKeyed {
    /** The key's value, or the merge's identity if it has none. */
    long get(long key);

    /** Sends an update, which is merged into the key's value by the next round. */
    void update(long key, long value);

    /**
     * Replaces the key's value by the next round. Of several puts in a round, the greatest wins.
     */
    void put(long key, long value);

    /** Starts to read many keys, as {@link #get} would. The array may be reused at once. */
    PendingRead<long[]> fetch(long... keys);

    /** Visits this partition's entries, in no particular order. */
    void forEach(Visitor visitor);

    /** Visits this partition's entries that the previous round added or changed. */
    void forEachChanged(Visitor visitor);

    /** The values of {@link #ownKeys}, to read and to change. */
    long[] ownValues();
  }

  /** Takes one entry. */
  @FunctionalInterface
  public interface Visitor {
    void visit(long key, long value);
  }
}
