package tessera.graph.assign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SharesTest {
  @Test
  void smallDifferencesInSpeedLeaveSharesEven() {
    assertThat(Shares.of(new int[] {8, 8, 0, 16}, new double[] {0.95, 1.05, 1, 1}, false))
        .containsExactly(0.25, 0.25, 0, 0.5);
  }

  @Test
  void slowWorkerGetsLess() {
    double[] shares = Shares.of(new int[] {8, 8, 8, 8}, new double[] {1, 0.5, 1, 1}, false);

    assertThat(shares[1] / shares[0]).isCloseTo(0.55, within(0.001));
    assertThat(Arrays.stream(shares).sum()).isCloseTo(1, within(1e-9));
  }

  @Test
  void tightMemoryLimitsWhatTheOthersTakeOver() {
    double[] shares = Shares.of(new int[] {8, 8, 8, 8}, new double[] {3, 0.1, 1, 1}, true);

    assertThat(shares)
        .containsExactly(new double[] {0.25625, 0.23125, 0.25625, 0.25625}, within(1e-9));
  }
}
