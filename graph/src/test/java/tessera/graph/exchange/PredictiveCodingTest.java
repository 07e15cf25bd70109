package tessera.graph.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PredictiveCodingTest {
  private static final int KEYS = 1001;

  private final SplittableRandom random = new SplittableRandom(1);
  private final char[] sender = new char[KEYS];
  private final char[] receiver = new char[KEYS];

  @Test
  void anyValuesArriveUnchangedWhateverWasSentBefore() {
    long[] extremes = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, 2047, 2048};
    for (int round = 0; round < 200; round++) {
      long[] values = new long[KEYS];
      Arrays.setAll(
          values,
          _ ->
              random.nextInt(4) == 0
                  ? extremes[random.nextInt(extremes.length)]
                  : random.nextLong() >> random.nextInt(Long.SIZE));
      if (random.nextInt(5) == 0) {
        PredictiveCoding.remember(values, 0, KEYS, sender, 0);
        PredictiveCoding.remember(values, 0, KEYS, receiver, 0);
        continue;
      }
      long[] sent = values.clone();
      PredictiveCoding.encode(sent, 0, sender);
      PredictiveCoding.decode(sent, KEYS, receiver, 0);

      assertThat(sent).isEqualTo(values);
      assertThat(receiver).isEqualTo(sender);
    }
  }

  @Test
  void valuesThatHaveConvergedTakeNineBitsLess() {
    long[] values = random.longs(KEYS, 1L << 29, 1L << 30).toArray();
    PredictiveCoding.remember(values, 0, KEYS, sender, 0);
    Arrays.setAll(values, i -> values[i] + random.nextInt(-1000, 1000));
    assertThat(PredictiveCoding.savesBits(values, 0, sender)).isTrue();

    PredictiveCoding.encode(values, 0, sender);

    assertThat(Arrays.stream(values)).allMatch(each -> each >= 0 && each < 1 << 21);
  }

  @Test
  void differencesAreNotUsedAtFirstOrAfterValuesHaveFallenToZero() {
    long[] values = random.longs(KEYS, 1, 1L << 30).toArray();
    assertThat(PredictiveCoding.savesBits(values, 0, sender)).isFalse();

    PredictiveCoding.remember(values, 0, KEYS, sender, 0);
    assertThat(PredictiveCoding.savesBits(new long[KEYS], 0, sender)).isFalse();
  }
}
