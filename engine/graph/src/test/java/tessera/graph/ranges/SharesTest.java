package tessera.graph.ranges;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.protocol.Placement;

class SharesTest {
  @Test
  void likeMachinesCountAlikeAndOneFastOneGetsNoMore() {
    assertThat(Shares.trusted(new double[] {0.9, 1, 1.1, 0.5, 1, 0.85, 1.9, 1.05}))
        .containsExactly(1, 1, 1, 0.5, 1, 1, 1, 1);
  }

  @Test
  void mixedMachinesCountByTheirSpeedsUpToTheUpperQuartile() {
    assertThat(Shares.trusted(new double[] {0.5, 0.6, 0.75, 0.9, 1, 1.3, 1.6, 2}))
        .containsExactly(0.5, 0.6, 0.75, 0.9, 1, 1.3, 1.3, 1.3);
  }

  @Test
  void speedIsTheMeanOfTheStagesThatWereTimed() {
    double[] untimed = {1, 1, 1};
    double[] first = {0.3, 1, 1};
    double[] second = {1, 1, 0.8};
    double[] third = {0.09, 0.125, 1.25};

    assertThat(Shares.mean(List.of(first, second, third)))
        .containsExactly(new double[] {0.3, 0.5, 1}, within(1e-9));
    assertThat(Shares.mean(List.of(first, untimed, untimed))).containsExactly(first);
    assertThat(Shares.mean(List.of(untimed, untimed))).containsExactly(untimed);
  }

  @Test
  void fastWorkerGetsMoreOnlyIfThatFitsItsHeap() {
    Placement placement = on(2, 0, 1);
    double[] speeds = {1, 3};

    assertThat(Shares.fair(placement, speeds, 100_000_000)).containsExactly(0.25, 0.75);
    assertThat(Shares.fair(placement, speeds, 150_000_000)).containsExactly(0.5, 0.5);
  }

  @Test
  void oddPartitionBringsNoMoreWork() {
    assertThat(Shares.fair(on(2, 0, 0, 0, 1, 1), new double[0], 1)).containsExactly(0.5, 0.5);
  }

  private static Placement on(int workers, int... owners) {
    return new Placement(
        owners, Collections.nCopies(workers, new Placement.Machine("host", 1, 1L << 30)));
  }
}
