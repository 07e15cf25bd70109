package tessera.graph.ranges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowSummaryTest {
  @Test
  void denseIdsAreCountedInAnyIntervalWithoutAnotherSample() {
    RowSummary dense = counted(500, 12_000_000_499L, 11_700_000_000L).ifDense(128).orElseThrow();
    long inInterval =
        Arrays.stream(dense.vertexSample())
            .filter(id -> id >= 7_000_000_000L && id < 7_094_000_000L)
            .count();
    assertThat(inInterval << dense.vertexShift()).isBetween(93_900_000L, 94_100_000L);
    assertThat(dense.vertices()).isBetween(12_000_000_000L, 12_000_100_000L);
  }

  @Test
  void idsWithGapsAreNotTakenForDense() {
    assertThat(counted(0, 12_000_000_000L, 9_000_000_000L).ifDense(128)).isEmpty();
    assertThat(counted(0, -1, 9_000_000_000L).ifDense(128)).isEmpty();
    assertThat(counted(0, -1000, 9_000_000_000L).ifDense(128)).isEmpty();
  }

  private static RowSummary counted(long least, long most, long vertices) {
    return new RowSummary(List.of(), least, most, 0, false, 23, new long[(int) (vertices >> 23)]);
  }
}
