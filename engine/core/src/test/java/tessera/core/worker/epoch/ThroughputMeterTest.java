package tessera.core.worker.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.protocol.Health;

class ThroughputMeterTest {
  @Test
  void samplesThatTheWorkFilledOnlyInPartAreLeftOut() {
    assertThat(after(0, 3, 13, 23, 25, 0, 0)).isEqualTo(new Health.Usage(2, 20));
  }

  @Test
  void stallInTheMiddleCountsButWaitingAtTheEndDoesNot() {
    assertThat(after(3, 13, 13, 23, 25, 25, 25, 0)).isEqualTo(new Health.Usage(3, 20));
  }

  private static Health.Usage after(long... counts) {
    ThroughputMeter meter = new ThroughputMeter();
    Health.Usage total = Health.Usage.NONE;
    for (long count : counts) {
      total = meter.sample(1, count);
    }
    return total;
  }
}
