package tessera.graph.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PredictiveCodingTest {
  private static final int KEYS = 1001;
  private static final int START = 3;

  private final SplittableRandom random = new SplittableRandom(1);
  private final char[] history = new char[KEYS];
  private final byte[] bytes = new byte[START + BitPacking.maxBytes(KEYS)];

  @Test
  void anyValuesArriveUnchangedWhateverWasSentBefore() {
    long[] extremes = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, 2047, 2048};
    for (int round = 0; round < 2000; round++) {
      long[] values = new long[KEYS];
      int leastShift = random.nextInt(Long.SIZE);
      int extremeOneIn = 1 + random.nextInt(100);
      Arrays.setAll(
          values,
          _ ->
              random.nextInt(extremeOneIn) == 0
                  ? extremes[random.nextInt(extremes.length)]
                  : random.nextLong() >>> random.nextInt(leastShift, Long.SIZE));
      random.nextBytes(bytes);

      int end = PredictiveCoding.pack(values, 0, history, bytes, START);

      assertThat(unpackInParts(Arrays.copyOf(bytes, end))).isEqualTo(values);
      PredictiveCoding.remember(values, 0, KEYS, history, 0);
    }
  }

  @Test
  void convergedValuesTakeTenBitsLessHoweverTheirSizesDiffer() {
    long[] values = new long[KEYS];
    Arrays.setAll(
        values, key -> (1L << 50 | random.nextLong(1L << 50)) >> (key % 2 == 0 ? 11 : 31));
    PredictiveCoding.remember(values, 0, KEYS, history, 0);
    assertThat(PredictiveCoding.savesBits(values, 0, history)).isTrue();

    int end = PredictiveCoding.pack(values, 0, history, bytes, 0);

    assertThat(end * Byte.SIZE).isLessThan(KEYS * ((40 + 20) / 2 - 10));
  }

  @Test
  void differencesAreNotUsedAtFirstOrAfterValuesHaveFallenToZero() {
    long[] values = random.longs(KEYS, 1, 1L << 30).toArray();
    assertThat(PredictiveCoding.savesBits(values, 0, history)).isFalse();

    PredictiveCoding.remember(values, 0, KEYS, history, 0);
    assertThat(PredictiveCoding.savesBits(new long[KEYS], 0, history)).isFalse();
  }

  private long[] unpackInParts(byte[] message) {
    long[] values = new long[KEYS];
    long[] part = new long[KEYS];
    int bit = START * Byte.SIZE;
    for (int key = 0; key < KEYS; ) {
      int count = Math.min(KEYS - key, 8 * random.nextInt(20));
      bit = PredictiveCoding.unpack(message, bit, history, key, part, count);
      System.arraycopy(part, 0, values, key, count);
      key += count;
    }
    return values;
  }
}
