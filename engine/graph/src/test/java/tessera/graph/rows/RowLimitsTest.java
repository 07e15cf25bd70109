package tessera.graph.rows;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.protocol.Placement;

class RowLimitsTest {
  private static final long HEAP_BYTES = 256 << 20;

  /** A merge holds its rows three times, at about 20 bytes for a weighted edge. */
  private static final int MERGED_EDGE_BYTES = 60;

  @ParameterizedTest
  @ValueSource(ints = {1, 32, 1024})
  void mergesFitAQuarterOfTheHeapAndBlocksStayLargeWithAnyNumberOfThreads(int threads) {
    RowLimits limits = RowLimits.of(new Placement.Machine("host", threads, HEAP_BYTES));
    assertThat(limits.threads() * limits.mergeSize() * MERGED_EDGE_BYTES)
        .isLessThan(HEAP_BYTES / 4);
    // The heap lists every block.
    assertThat(limits.blockSize()).isGreaterThan(1000);
  }
}
