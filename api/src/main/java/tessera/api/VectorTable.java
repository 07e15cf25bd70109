package tessera.api;

/** A table of long keys and rows of doubles. Made by {@link Tables#vectors}. */
public record VectorTable(
    int index, String name, Keys keys, int length, Merge.OfDoubles merge, Lifetime lifetime)
    implements RowTable<double[]> {
  /** The table as one kernel sees it. */
  public interface View extends RowTable.View<double[]> {
    @Override
    void get(long key, double[] into);

    @Override
    void update(long key, double[] row);

    /** Sends an update to one element. Only that element travels. */
    void update(long key, int index, double value);

    @Override
    void put(long key, double[] row);

    /** As {@link #pull}, with an array for each key. */
    PendingRead<double[][]> fetch(long... keys);

    /** Visits this partition's entries, in no particular order. */
    default void forEach(Visitor visitor) {
      forEach((RowTable.Visitor<double[]>) visitor);
    }
  }

  /** Takes one entry. The array is valid only during the call. */
  @FunctionalInterface
  public interface Visitor extends RowTable.Visitor<double[]> {
    @Override
    void visit(long key, double[] row);
  }
}
