package tessera.engine.kernel.view;

import tessera.api.VectorTable;

/** A table of vectors, as one kernel sees it. */
public final class VectorView extends NumberView implements VectorTable.View {
  private final VectorTable table;
  private final long[] bits;

  public VectorView(KernelRun run, VectorTable table) {
    super(run, table);
    this.table = table;
    bits = new long[table.length()];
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
      into[i] = fold.toDouble(values[at + i]);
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
