package tessera.graph;

import java.util.List;
import tessera.api.DoubleTable;
import tessera.api.Input;
import tessera.api.Tables;

/**
 * The {@code id value} results of an earlier graph job, as text or Parquet. They are not held in
 * memory: a kernel reads its share from the files, and sends what it wants to keep as updates. They
 * must not change while the job runs.
 *
 * @param idsOnly whether the files are a list of ids, without values
 * @param mayBeOutput whether they may be the output that the job will replace
 */
public record VertexValues(
    int index, String name, String location, boolean idsOnly, boolean mayBeOutput)
    implements Input<VertexValues.View> {
  /** Adds earlier results to a job's tables. */
  public static VertexValues declare(Tables tables, String name, String location) {
    return tables.input(index -> new VertexValues(index, name, location, false, false));
  }

  /** The same for earlier results of this very job, which its output may replace. */
  public static VertexValues declareReplaceable(Tables tables, String name, String location) {
    return tables.input(index -> new VertexValues(index, name, location, false, true));
  }

  /**
   * Adds a list of ids, one a line. The value of each is a whole number that is a hash of the id,
   * which tells apart text ids that the graph lacks. It is negative for a number that is no vertex
   * because of its sign, although its 64 bits may be those of one.
   */
  public static VertexValues declareIds(Tables tables, String name, String location) {
    return tables.input(index -> new VertexValues(index, name, location, true, false));
  }

  @Override
  public List<String> locations() {
    return List.of(location);
  }

  /** One partition's share of the files, which has nothing to do with the ids that it owns. */
  public interface View {
    /**
     * Reads the share, with ids of the kind that a graph has. The shares of all partitions hold
     * each line exactly once. A text id that the graph lacks is visited as -1, which is no vertex.
     * The result of a negative id is left out if the graph's ids are unsigned, as is that of an id
     * from 2^63 if they are signed.
     */
    void forEach(VertexIds ids, DoubleTable.Visitor visitor);

    /** The same for a list of ids, each of which may have a weight after it. */
    void forEachWeighted(VertexIds ids, WeightedVisitor visitor);
  }

  /** Takes one line of a list. */
  @FunctionalInterface
  public interface WeightedVisitor {
    /**
     * The hash is as {@link VertexValues#declareIds} describes it. The weight is finite and not
     * negative, and 1 where the line has none.
     */
    void visit(long id, long hash, double weight);
  }
}
