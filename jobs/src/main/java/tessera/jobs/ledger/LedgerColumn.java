package tessera.jobs.ledger;

import java.util.List;
import java.util.function.LongBinaryOperator;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.Tables;

/** One of the ledger's five tables, and its merge written out again for the audit. */
record LedgerColumn(LongTable table, boolean counts, long identity, LongBinaryOperator operator) {
  /** In the order of the output's fields. */
  static List<LedgerColumn> declareAll(Tables tables) {
    Partitioner keys = Partitioner.hash();
    LongBinaryOperator xor = (a, b) -> a ^ b;
    return List.of(
        new LedgerColumn(tables.longs("count", keys, Merge.sum()), true, 0, Long::sum),
        new LedgerColumn(tables.longs("sum", keys, Merge.sum()), false, 0, Long::sum),
        new LedgerColumn(tables.longs("min", keys, Merge.min()), false, Long.MAX_VALUE, Math::min),
        new LedgerColumn(tables.longs("max", keys, Merge.max()), false, Long.MIN_VALUE, Math::max),
        new LedgerColumn(tables.longs("xor", keys, Merge.ofLongs(0, xor)), false, 0, xor));
  }

  /** What an update with this value sends here. */
  long entry(long value) {
    return counts ? 1 : value;
  }
}
