package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StratifiedSampleTest {
  @Test
  void membersAscendAndAreCountedAtAnySize() {
    long[][] shapes = {{1, 1}, {7, 7}, {100, 99}, {1000, 3}, {1L << 40, Integer.MAX_VALUE}};
    for (long[] shape : shapes) {
      StratifiedSample sample = new StratifiedSample(shape[0], shape[1], 1);
      for (long index = Math.max(0, shape[1] - 100); index < shape[1]; index++) {
        long member = sample.member(index);
        assertThat(member).isBetween(index, sample.member(index + 1) - 1);
        assertThat(sample.countBelow(member)).isEqualTo(index);
        assertThat(sample.countBelow(member + 1)).isEqualTo(index + 1);
      }
    }
  }

  @Test
  void itDoesNotFollowAPeriodOfTheInput() {
    StratifiedSample sample = new StratifiedSample(80_000, 10_000, 1);
    assertThat(LongStream.range(0, 10_000).filter(at -> sample.member(at) % 8 == 0).count())
        .isCloseTo(1250, within(150L));
  }
}
