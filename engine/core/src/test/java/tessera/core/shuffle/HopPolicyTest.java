package tessera.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HopPolicyTest {
  private static final long LIGHT = 1 << 20;
  private static final long HEAVY = 1 << 30;

  @Test
  void lightRoundsTakeTwoHopsAndOneHeavyRoundInFourKeepsThemAllDirect() {
    HopPolicy hopPolicy = hopPolicy(64);
    assertThat(hopPolicy.columns()).isEqualTo(1);
    hopPolicy.measured(LIGHT);
    assertThat(hopPolicy.columns()).isEqualTo(8);

    hopPolicy.measured(HEAVY);
    for (int round = 0; round < 4; round++) {
      assertThat(hopPolicy.columns()).isEqualTo(1);
      hopPolicy.measured(LIGHT);
    }
    assertThat(hopPolicy.columns()).isEqualTo(8);
  }

  @Test
  void aFewWorkersAlwaysExchangeDirectly() {
    IntStream.rangeClosed(1, 16)
        .mapToObj(HopPolicyTest::hopPolicy)
        .forEach(
            hopPolicy -> {
              hopPolicy.measured(0);
              assertThat(hopPolicy.columns()).isEqualTo(1);
            });
  }

  @Test
  void manyWorkersRelayEveryRound() {
    HopPolicy hopPolicy = hopPolicy(600);
    for (long bytes : new long[] {LIGHT, 600 * HEAVY, 600 * HEAVY}) {
      hopPolicy.measured(bytes);
      assertThat(hopPolicy.columns()).isEqualTo(25);
    }
  }

  private static HopPolicy hopPolicy(int workers) {
    return new HopPolicy(
        new Grid(workers, ShuffleSettings.DEFAULT.columns(workers, workers)),
        ShuffleSettings.DEFAULT.costs());
  }
}
