package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableSizesTest {
  @Test
  void fewPartitionsAreAllMeasuredForEachReport() {
    AtomicLong bytes = new AtomicLong(10);
    TableSizes sizes = new TableSizes(List.of(_ -> bytes.get(), each -> each), new int[] {3, 4});
    sizes.refresh();
    bytes.set(1);
    sizes.refresh();

    assertThat(List.of(sizes.bytesOf(0), sizes.bytesOf(1))).containsExactly(2L, 7L);
  }

  @Test
  void manyPartitionsAreMeasuredInTurn() {
    int tables = 15;
    int partitions = 32_768;
    AtomicLong calls = new AtomicLong();
    IntToLongFunction table =
        _ -> {
          calls.incrementAndGet();
          return 2;
        };
    TableSizes sizes =
        new TableSizes(
            Collections.nCopies(tables, table), IntStream.range(0, partitions).toArray());

    for (int report = 0; report < tables * partitions / TableSizes.PARTITIONS_AT_ONCE; report++) {
      sizes.refresh();
    }

    assertThat(calls).hasValue((long) tables * partitions);
    assertThat(IntStream.range(0, tables).mapToLong(sizes::bytesOf)).containsOnly(2L * partitions);
  }
}
