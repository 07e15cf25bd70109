package tessera.engine.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class StallsTest {
  @Test
  void stallsThatKeepComingCountAndAFewLongPausesDoNot() {
    assertThat(percent(_ -> 350)).isEqualTo(71);
    assertThat(percent(tick -> tick % 10 == 0 ? 30_000 : 100)).isZero();
  }

  private static int percent(IntUnaryOperator millisBeforeTick) {
    Stalls stalls = new Stalls();
    long nanos = 0;
    for (int tick = 0; tick < 100; tick++) {
      nanos += 1_000_000L * millisBeforeTick.applyAsInt(tick);
      stalls.tick(nanos);
    }
    return stalls.percent();
  }
}
