package tessera.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HopsTest {
  private static final long LIGHT = 1 << 20;
  private static final long HEAVY = 1 << 30;

  @Test
  void lightRoundsTakeTwoHopsAndOneHeavyRoundInFourKeepsThemAllDirect() {
    Hops hops = hops(64);
    assertThat(hops.columns()).isEqualTo(1);
    hops.measured(LIGHT);
    assertThat(hops.columns()).isEqualTo(8);

    hops.measured(HEAVY);
    for (int round = 0; round < 4; round++) {
      assertThat(hops.columns()).isEqualTo(1);
      hops.measured(LIGHT);
    }
    assertThat(hops.columns()).isEqualTo(8);
  }

  @Test
  void aFewWorkersAlwaysExchangeDirectly() {
    IntStream.rangeClosed(1, 16)
        .mapToObj(HopsTest::hops)
        .forEach(
            hops -> {
              hops.measured(0);
              assertThat(hops.columns()).isEqualTo(1);
            });
  }

  @Test
  void manyWorkersNeverDo() {
    Hops hops = hops(600);
    hops.measured(600 * HEAVY);
    assertThat(hops.columns()).isEqualTo(25);
  }

  private static Hops hops(int workers) {
    return new Hops(
        new Grid(workers, Tuning.DEFAULT.columns(workers, workers)), Tuning.DEFAULT.costs());
  }
}
