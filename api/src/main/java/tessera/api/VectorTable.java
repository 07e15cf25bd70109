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

    /** Visits this partition's entries, in no particular order. */
    void forEach(Visitor visitor);
  }

  /** Takes one entry. The array is valid only during the call. */
  @FunctionalInterface
  public interface Visitor {
    void visit(long key, double[] value);
  }
}
