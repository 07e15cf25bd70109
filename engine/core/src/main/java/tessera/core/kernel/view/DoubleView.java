package tessera.core.kernel.view;

import tessera.api.DoubleTable;
import tessera.api.PendingRead;
import tessera.core.table.partition.NumberPartition;
import tessera.protocol.encoding.Bytes;

/** A table of doubles, as one kernel sees it. */
public final class DoubleView extends NumberView<double[]> implements DoubleTable.View {
  public DoubleView(KernelRun run, DoubleTable table) {
    super(run, table);
  }

  @Override
  public double get(long key) {
    return merger.toDouble(reads().get(key));
  }

  @Override
  public void update(long key, double value) {
    updates().update(key, merger.toBits(value));
  }

  @Override
  public void put(long key, double value) {
    updates().put(new long[] {key, merger.toBits(value)});
  }

  @Override
  public PendingRead<double[]> fetch(long... keys) {
    double[] values = new double[keys.length];
    return fetch(
        keys, values, (i, answer, at) -> values[i] = merger.toDouble(Bytes.getLong(answer, at)));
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
      visitor.visit(key, merger.toDouble(values[at]));
    };
  }
}
