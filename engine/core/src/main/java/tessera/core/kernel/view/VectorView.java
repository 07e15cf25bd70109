package tessera.core.kernel.view;

import tessera.api.PendingRead;
import tessera.api.VectorTable;
import tessera.core.table.access.NumberUpdates;

/** A table of vectors, as one kernel sees it. */
public final class VectorView extends NumberView implements VectorTable.View {
  private final VectorTable table;

  /** Room for a value, or for a key and a value. */
  private final long[] bits;

  public VectorView(KernelRun run, VectorTable table) {
    super(run, table);
    this.table = table;
    bits = new long[1 + table.length()];
  }

  @Override
  public void get(long key, double[] into) {
    checkLength(into);
    reads().read(key, bits);
    convert(bits, 0, into);
  }

  @Override
  public void update(long key, double[] value) {
    checkLength(value);
    updates().update(key, value);
  }

  @Override
  public void update(long key, int index, double value) {
    if (index < 0 || index >= table.length()) {
      throw new IllegalArgumentException(
          "table \"%s\" holds vectors of %d elements, which have no index %d"
              .formatted(table.name(), table.length(), index));
    }
    updates().update(key, index, merger.toBits(value));
  }

  @Override
  public void put(long key, double[] value) {
    checkLength(value);
    NumberUpdates updates = updates();
    bits[0] = key;
    merger.toBits(value, bits, 1);
    updates.put(bits);
  }

  @Override
  public PendingRead<double[][]> fetch(long... keys) {
    return fetch(
        keys,
        batch -> {
          double[][] vectors = new double[batch.size()][];
          for (int i = 0; i < vectors.length; i++) {
            vectors[i] = batch.vector(i);
          }
          return vectors;
        });
  }

  @Override
  public void forEach(VectorTable.Visitor visitor) {
    double[] value = new double[table.length()];
    own()
        .forEach(
            (key, values, at) -> {
              visited();
              convert(values, at, value);
              visitor.visit(key, value);
            });
  }

  private void convert(long[] values, int at, double[] into) {
    for (int i = 0; i < into.length; i++) {
      into[i] = merger.toDouble(values[at + i]);
    }
  }

  private void checkLength(double[] vector) {
    if (vector.length != table.length()) {
      throw new IllegalArgumentException(
          "table \"%s\" holds vectors of %d elements, not %d"
              .formatted(table.name(), table.length(), vector.length));
    }
  }
}
