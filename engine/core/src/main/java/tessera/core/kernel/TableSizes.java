package tessera.core.kernel;

import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The bytes of each of a worker's tables, for its reports of progress. Those are made on the event
 * loop at every tick, so each measures a bounded number of partitions, in turn. For one thread.
 */
final class TableSizes {
  static final int PARTITIONS_AT_ONCE = 4096;

  private final List<IntToLongFunction> tables;
  private final int[] partitions;
  private final long[] measured;
  private final long[] totals;
  private int next;

  /** Each function gives the bytes of a partition of one table. */
  TableSizes(List<IntToLongFunction> tables, int[] partitions) {
    this.tables = tables;
    this.partitions = partitions;
    measured = new long[tables.size() * partitions.length];
    totals = new long[tables.size()];
  }

  void refresh() {
    for (int left = Math.min(measured.length, PARTITIONS_AT_ONCE); left > 0; left--) {
      int table = next / partitions.length;
      long bytes = tables.get(table).applyAsLong(partitions[next % partitions.length]);
      totals[table] += bytes - measured[next];
      measured[next] = bytes;
      next = (next + 1) % measured.length;
    }
  }

  long bytesOf(int table) {
    return totals[table];
  }
}
