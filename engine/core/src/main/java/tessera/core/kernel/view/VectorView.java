package tessera.core.kernel.view;

import tessera.api.PendingRead;
import tessera.api.VectorTable;

/** A table of vectors, as one kernel sees it. */
public final class VectorView extends RowView<double[]> implements VectorTable.View {
  public VectorView(KernelRun run, VectorTable table) {
    super(run, table);
  }

  @Override
  public void update(long key, int index, double value) {
    if (index < 0 || index >= handle.length()) {
      throw new IllegalArgumentException(
          "table \"%s\" holds vectors of %d elements, which have no index %d"
              .formatted(handle.name(), handle.length(), index));
    }
    updates().update(key, index, merger.toBits(value));
  }

  @Override
  public PendingRead<double[][]> fetch(long... keys) {
    double[][] vectors = new double[keys.length][];
    return fetch(
        keys,
        vectors,
        (i, answer, at) -> {
          vectors[i] = new double[format.length()];
          format.fromBytes(answer, at, vectors[i], 0);
        });
  }
}
