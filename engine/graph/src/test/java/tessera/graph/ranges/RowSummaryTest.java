package tessera.graph.ranges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.rows.Extent;
import tessera.graph.rows.RowSample;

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

  @Test
  void scatteredLinksWithinASiteOfManyPartitionsCountAsExternal() {
    // Site 0 has 8 of the 2,048 partitions' ids, and only its pages link beyond their neighbours.
    long[] sources = LongStream.range(0, 2048).map(partition -> 1000 * partition).toArray();
    long[] targets = Arrays.stream(sources).map(id -> id < 8000 ? id + 4000 : id + 1).toArray();
    RowSample sample =
        new RowSample(
            new Extent(0, 2_048_000),
            Optional.empty(),
            0,
            1 << 30,
            false,
            19,
            sources,
            targets,
            0,
            new long[0],
            new long[0]);
    RowSummary.Held held =
        RowSummary.of(List.of(sample), 0, 128, 2048, RowSummary.Detail.COUNT).workers().getFirst();

    assertThat(Arrays.stream(held.points()).filter(id -> id < 8000).count())
        .isCloseTo(8L * (1 + PartitionGroup.EXTERNAL_COST), within(2L));
  }

  private static RowSummary counted(long least, long most, long vertices) {
    return new RowSummary(List.of(), least, most, 0, false, 23, new long[(int) (vertices >> 23)]);
  }
}
