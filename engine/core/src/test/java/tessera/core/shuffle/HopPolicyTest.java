package tessera.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HopPolicyTest {
  private static final long LIGHT = 1 << 20;
  private static final long HEAVY = 1 << 30;

  @Test
  void lightRoundsTakeTwoHopsAndOneHeavyRoundInFourKeepsThemAllDirect() {
    HopPolicy hopPolicy = hopPolicy(64);
    assertThat(hopPolicy.columns()).isEqualTo(1);
    hopPolicy.measured(LIGHT, 1);
    assertThat(hopPolicy.columns()).isEqualTo(8);

    hopPolicy.measured(HEAVY, 1);
    for (int round = 0; round < 4; round++) {
      assertThat(hopPolicy.columns()).isEqualTo(1);
      hopPolicy.measured(LIGHT, 1);
    }
    assertThat(hopPolicy.columns()).isEqualTo(8);
  }

  @Test
  void aFewWorkersAlwaysExchangeDirectly() {
    IntStream.rangeClosed(1, 16)
        .mapToObj(HopPolicyTest::hopPolicy)
        .forEach(
            hopPolicy -> {
              hopPolicy.measured(0, 1);
              assertThat(hopPolicy.columns()).isEqualTo(1);
            });
  }

  @Test
  void manyWorkersRelayLightRoundsHoweverQuickShortcutsAre() {
    assertThat(ways(2 << 20, _ -> 1)).isEqualTo("R".repeat(30));
  }

  @Test
  void manyWorkersKeepShortcutsThatAreQuicker() {
    assertThat(ways(20 << 20, _ -> 80)).isEqualTo("RssssRssssssssssssssssRsssssss");
  }

  @Test
  void manyWorkersGiveUpShortcutsThatAreSlower() {
    assertThat(ways(20 << 20, _ -> 120)).isEqualTo("RssssRRRRRsRRRRRRRRRRRRRRRRsRR");
  }

  @Test
  void shortcutsThatStallAreLeftAtOnceAndTriedAgain() {
    assertThat(ways(20 << 20, round -> round == 8 ? 500 : 80)).startsWith("RssssRsssRRRRRsssss");
  }

  /** The way of each round on 600 workers, if a relayed one takes 100. */
  private static String ways(long bytesEach, IntUnaryOperator timeWithShortcuts) {
    HopPolicy hopPolicy = hopPolicy(600);
    StringBuilder ways = new StringBuilder();
    for (int round = 0; round < 30; round++) {
      boolean relayed = hopPolicy.columns() == 25;
      ways.append(relayed ? 'R' : 's');
      hopPolicy.measured(600 * bytesEach, relayed ? 100 : timeWithShortcuts.applyAsInt(round));
    }
    return ways.toString();
  }

  private static HopPolicy hopPolicy(int workers) {
    return new HopPolicy(
        new Grid(workers, ShuffleSettings.DEFAULT.columns(workers, workers)),
        ShuffleSettings.DEFAULT.costs());
  }
}
