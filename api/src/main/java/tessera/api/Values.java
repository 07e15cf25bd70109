package tessera.api;

/**
 * The {@code id value} results of an earlier job, as text or Parquet. Made by {@link
 * Tables#values}. They are not held in memory: a kernel reads its share from the files, and sends
 * what it wants to keep as updates. They may be the very output that this job will replace.
 */
public record Values(int index, String name, String location) {
  /** One partition's share of the files, which has nothing to do with the ids that it owns. */
  @FunctionalInterface
  public interface View {
    /** Reads the share. The shares of all partitions hold each line exactly once. */
    void forEach(DoubleTable.Visitor visitor);
  }
}
