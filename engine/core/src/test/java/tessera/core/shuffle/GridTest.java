package tessera.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GridTest {
  /** Changing to direct exchange would have every worker dial every other, in a recovery. */
  @Test
  void jobKeepsItsGridUntilHalfItsWorkersAreGone() {
    ShuffleSettings settings = ShuffleSettings.DEFAULT;

    assertThat(settings.columns(100, 132)).isEqualTo(settings.columns(132, 132)).isGreaterThan(1);
    assertThat(settings.columns(60, 132)).isOne();
  }

  @Test
  void aShortLastRowDoublesNoRelaysWork() {
    for (int workers = 576; workers <= 625; workers++) {
      Grid grid = new Grid(workers, 25);
      for (int relay = 0; relay < workers; relay++) {
        assertThat(grid.sources(relay, Grid.TO_RELAY).length).isLessThanOrEqualTo(26);
      }
    }
  }

  @Test
  void anyNumberOfWorkersReachEachOtherInTwoHopsAmongFewNeighbours() {
    for (int workers :
        IntStream.concat(IntStream.range(1, 70), IntStream.of(599, 1000)).toArray()) {
      Grid grid = new Grid(workers, (int) Math.ceil(Math.sqrt(workers)));
      for (int from = 0; from < workers; from++) {
        int[][] targets = {grid.targets(from, Grid.TO_RELAY), grid.targets(from, Grid.TO_OWNER)};
        assertThat(targets[0].length + targets[1].length).isLessThan(2 * grid.columns());
        for (int to = 0; to < workers; to++) {
          int next = grid.next(from, to);
          boolean counted =
              from == to || Arrays.binarySearch(targets[grid.hop(from, to)], next) >= 0;
          if (!counted || grid.hop(next, to) != Grid.TO_OWNER) {
            throw new AssertionError(from + " cannot reach " + to + " among " + workers);
          }
        }
      }
    }
  }
}
