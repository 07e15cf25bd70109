package tessera.engine.kernel;

import tessera.api.DoubleTable;
import tessera.engine.table.NumberPartition;

/** A table of doubles, as one kernel sees it. */
final class DoubleView extends NumberView implements DoubleTable.View {
  DoubleView(KernelPartition kernel, DoubleTable table) {
    super(kernel, table);
  }

  @Override
  public double get(long key) {
    return fold.toDouble(reads().get(key));
  }

  @Override
  public void update(long key, double value) {
    updates().update(key, fold.toBits(value));
  }

  @Override
  public void forEach(DoubleTable.Visitor visitor) {
    own().forEach(fromBits(visitor));
  }

  @Override
  public void forEachChanged(DoubleTable.Visitor visitor) {
    own().forEachChanged(fromBits(visitor));
  }

  private NumberPartition.Visitor fromBits(DoubleTable.Visitor visitor) {
    return (key, values, at) -> {
      visited();
      visitor.visit(key, fold.toDouble(values[at]));
    };
  }
}
