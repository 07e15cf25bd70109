package tessera.core.kernel.loan;

import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import tessera.api.Input;
import tessera.api.Keys;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTable;
import tessera.core.table.OwnedTables;
import tessera.core.table.dense.PackedValues;

/**
 * What a worker can lend of its partitions. None of it changes until every worker's kernels have
 * returned.
 *
 * @param inputs by index
 */
public record LentData(OwnedTables tables, Map<Integer, LendableInput> inputs) {
  /** The most that a borrower needs for it. */
  long bytesOf(int partition) {
    long bytes = 0;
    for (LendableInput input : inputs.values()) {
      bytes += (long) input.bytesPerKey() * input.keys(partition);
    }
    for (OwnedTable<?> table : tables.all()) {
      if (table instanceof NumberTable numbers
          && table.declaration().keys() instanceof Keys.Dense(Input<?> input)
          && inputs.containsKey(input.index())) {
        bytes += (long) Long.BYTES * numbers.dense(partition).frozen().length;
      }
    }
    return bytes;
  }

  LoanRequest.Slice slice(LoanRequest.Fetch fetch) {
    if (fetch.input().isPresent()) {
      LendableInput input = Objects.requireNonNull(inputs.get(fetch.input().get()));
      return slice(
          input.column(fetch.partition(), fetch.column()),
          input.keys(fetch.partition()),
          fetch.from());
    }
    var table = (NumberTable) tables.all().get(fetch.column());
    long[] values = table.dense(fetch.partition()).frozen();
    return slice(index -> values[index], values.length, fetch.from());
  }

  private static LoanRequest.Slice slice(IntToLongFunction values, int length, int from) {
    int to = from + Math.min(LoanRequest.Slice.VALUES, length - from);
    return new LoanRequest.Slice(length, PackedValues.pack(values, from, to));
  }
}
