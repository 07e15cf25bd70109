package tessera.graph;

import java.util.List;
import tessera.api.DoubleTable;
import tessera.api.Input;
import tessera.api.Tables;

/**
 * The {@code id value} results of an earlier graph job, as text or Parquet. They are not held in
 * memory: a kernel reads its share from the files, and sends what it wants to keep as updates. They
 * must not change while the job runs, but may be the output that it will replace.
 */
public record VertexValues(int index, String name, String location)
    implements Input<VertexValues.View> {
  /** Adds earlier results to a job's tables. */
  public static VertexValues declare(Tables tables, String name, String location) {
    return tables.input(index -> new VertexValues(index, name, location));
  }

  @Override
  public List<String> locations() {
    return List.of(location);
  }

  @Override
  public boolean mayBeOutput() {
    return true;
  }

  /** One partition's share of the files, which has nothing to do with the ids that it owns. */
  @FunctionalInterface
  public interface View {
    /**
     * Reads the share, with ids of the kind that a graph has. The shares of all partitions hold
     * each line exactly once. A text id that the graph lacks is visited as -1, which is no vertex.
     */
    void forEach(VertexIds ids, DoubleTable.Visitor visitor);
  }
}
