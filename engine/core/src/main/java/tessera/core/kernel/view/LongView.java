package tessera.core.kernel.view;

import tessera.api.LongTable;
import tessera.api.PendingRead;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.partition.NumberPartition;
import tessera.protocol.encoding.Bytes;

/** A table of longs, as one kernel sees it. */
public final class LongView extends NumberView<long[]> implements LongTable.View {
  public LongView(KernelRun run, LongTable table) {
    super(run, table);
  }

  @Override
  public long get(long key) {
    return reads().get(key);
  }

  @Override
  public void update(long key, long value) {
    updates().update(key, value);
  }

  @Override
  public void put(long key, long value) {
    updates().put(new long[] {key, value});
  }

  @Override
  public PendingRead<long[]> fetch(long... keys) {
    long[] values = new long[keys.length];
    if (own() instanceof DensePartition dense && dense.hasManyOf(keys)) {
      int[] others = dense.readOwn(keys, values);
      long[] rest = new long[others.length];
      for (int i = 0; i < rest.length; i++) {
        rest[i] = keys[others[i]];
      }
      return fetch(rest, values, (i, answer, at) -> values[others[i]] = Bytes.getLong(answer, at));
    }
    return fetch(keys, values, (i, answer, at) -> values[i] = Bytes.getLong(answer, at));
  }

  @Override
  public void forEach(LongTable.Visitor visitor) {
    own().forEach(fromBits(visitor));
  }

  @Override
  public void forEachChanged(LongTable.Visitor visitor) {
    own().forEachChanged(fromBits(visitor));
  }

  private NumberPartition.Visitor fromBits(LongTable.Visitor visitor) {
    return (key, values, at) -> {
      visited();
      visitor.visit(key, values[at]);
    };
  }
}
