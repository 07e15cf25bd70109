package tessera.core.kernel.view;

import java.lang.reflect.Array;
import tessera.api.PendingRead;
import tessera.api.RowTable;
import tessera.core.table.access.NumberUpdates;
import tessera.core.table.primitive.RowFormat;

/** A table of rows, as one kernel sees it. */
public sealed class RowView<A> extends NumberView<A> implements RowTable.View<A>
    permits VectorView {
  final RowTable<A> handle;
  final RowFormat<A> format;

  /** Room for a value, or for a key and a value. */
  private final long[] bits;

  public RowView(KernelRun run, RowTable<A> handle) {
    super(run, handle);
    this.handle = handle;
    format = run.tables().numbers(handle).format();
    bits = new long[1 + format.width()];
  }

  @Override
  public void get(long key, A into) {
    checkRow(handle, into);
    reads().read(key, bits);
    format.fromBits(bits, 0, into, 1);
  }

  @Override
  public void update(long key, A row) {
    checkRow(handle, row);
    updates().update(key, format, row, 0);
  }

  @Override
  public void put(long key, A row) {
    checkRow(handle, row);
    NumberUpdates updates = updates();
    bits[0] = key;
    format.toBits(row, 0, bits, 1);
    updates.put(bits);
  }

  @Override
  public PendingRead<A> pull(long[] keys, A into) {
    checkRoom(keys, into);
    return fetch(keys, into, (i, answer, at) -> format.fromBytes(answer, at, into, i));
  }

  @Override
  public void push(long[] keys, A rows) {
    checkRoom(keys, rows);
    NumberUpdates updates = updates();
    for (int i = 0; i < keys.length; i++) {
      updates.update(keys[i], format, rows, i);
    }
  }

  @Override
  public void forEach(RowTable.Visitor<A> visitor) {
    A row = format.newRows(1);
    own()
        .forEach(
            (key, values, at) -> {
              visited();
              format.fromBits(values, at, row, 1);
              visitor.visit(key, row);
            });
  }

  /** Throws unless the array is as long as one of the table's rows. */
  public static <A> void checkRow(RowTable<A> table, A row) {
    if (Array.getLength(row) != table.length()) {
      throw new IllegalArgumentException(
          "table \"%s\" holds vectors of %d elements, not %d"
              .formatted(table.name(), table.length(), Array.getLength(row)));
    }
  }

  private void checkRoom(long[] keys, A rows) {
    long needed = (long) keys.length * handle.length();
    if (Array.getLength(rows) < needed) {
      throw new IllegalArgumentException(
          "%d rows of table \"%s\" have %d elements, but the array has only %d"
              .formatted(keys.length, handle.name(), needed, Array.getLength(rows)));
    }
  }
}
