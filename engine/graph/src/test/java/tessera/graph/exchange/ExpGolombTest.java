package tessera.graph.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.core.step.TaskThread;
import tessera.graph.layout.KeyBlock;

class ExpGolombTest {
  private final Random random = new Random(1);

  @Test
  void valuesOfAnySizesComeBack() {
    for (int trial = 0; trial < 5000; trial++) {
      int most = random.nextInt(54);
      int spread = 1 + random.nextInt(most + 1);
      int zeros = random.nextInt(64 - most);
      roundTrip(
          random
              .longs(1 + random.nextInt(200))
              .map(value -> most == 0 ? 0 : value >> (63 - most + random.nextInt(spread)) << zeros)
              .toArray());
    }
  }

  @Test
  void theWorstValuesFitAMessage() {
    long[] values = new long[KeyBlock.MAX_KEYS];
    Arrays.setAll(values, i -> i % 64 == 0 ? 0 : 1 - (1L << 53));
    assertThat(roundTrip(values)).isLessThan(TaskThread.MAX_MESSAGE_BYTES - 100);
  }

  @Test
  void smallMultiplesOfAPowerOfTwoTakeFewBits() {
    long[] values = random.longs(4000, -16, 16).map(value -> value << 30).toArray();
    assertThat(roundTrip(values)).isLessThan(4000 * 7 / 8);
  }

  @Test
  void valuesThatAreTooLargeAreLeftAlone() {
    for (long large : new long[] {1L << 53, Long.MIN_VALUE, Long.MAX_VALUE}) {
      long[] values = {1, large};
      assertThat(ExpGolomb.prepare(values, 0, 2)).isEmpty();
      assertThat(values).containsExactly(1, large);
    }
  }

  private int roundTrip(long[] values) {
    long[] prepared = LongStream.concat(LongStream.of(7), LongStream.of(values)).toArray();
    ExpGolomb code = ExpGolomb.prepare(prepared, 1, values.length).orElseThrow();
    byte[] bytes = new byte[3 + code.bytes()];
    random.nextBytes(bytes);
    code.write(prepared, 1, bytes, 3);
    Decoder decoder = ExpGolomb.decoder(bytes, 3);
    long[] decoded = new long[values.length];
    for (int done = 0; done < values.length; done += 24) {
      long[] some = new long[Math.min(24, values.length - done)];
      decoder.next(some, some.length);
      System.arraycopy(some, 0, decoded, done, some.length);
    }
    assertThat(decoded).isEqualTo(values);
    return code.bytes();
  }
}
