package tessera.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Every number is written as the JDK writes it, within the room that is asked for. */
class DecimalTest {
  private static final long SAMPLES = Long.getLong("samples", 300_000);
  private static final int START = 3;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] text = new byte[START + Decimal.ROOM_BYTES];

  @Test
  void integersOfEveryLength() {
    check(Long.MIN_VALUE);
    check(Long.MAX_VALUE);
    for (long power = 1, digits = 0; digits < 20; power *= 10, digits++) {
      for (long near = power - 2; near < power + 2; near++) {
        check(near);
        check(-near);
      }
    }
    for (long i = 0; i < SAMPLES; i++) {
      check(i);
      check(random.nextLong() >> random.nextInt(Long.SIZE));
    }
  }

  @Test
  void doublesAtEveryPowerOfTwoAndOfTen() {
    for (double special : new double[] {0, Double.NaN, Double.MAX_VALUE, 2e23, 9.5e-5}) {
      checkNeighbours(special);
    }
    for (int exponent = -1074; exponent <= 1023; exponent++) {
      checkNeighbours(Math.scalb(1.0, exponent));
    }
    for (int exponent = -324; exponent <= 308; exponent++) {
      for (int digit = 1; digit < 10; digit++) {
        checkNeighbours(Double.parseDouble(digit + "e" + exponent));
      }
    }
  }

  @Test
  void doublesWithRandomBits() {
    for (long i = 0; i < SAMPLES; i++) {
      check(Double.longBitsToDouble(random.nextLong()));
    }
  }

  /** These have exact products and ties, which random bits never give. */
  @Test
  void doublesWithFewDigitsOrFewBits() {
    for (long i = 0; i < SAMPLES; i++) {
      long few = random.nextLong() >>> random.nextInt(1, Long.SIZE);
      check(Math.scalb((double) few, random.nextInt(-90, 40)));
      checkNeighbours(Double.parseDouble(few + "e" + random.nextInt(-30, 30)));
    }
  }

  private void checkNeighbours(double value) {
    check(Math.nextDown(value));
    check(value);
    check(-value);
    check(Math.nextUp(value));
  }

  private void check(double value) {
    assertWritten(Decimal.writeDouble(text, START, value), Double.toString(value));
  }

  private void check(long value) {
    assertWritten(Decimal.writeSigned(text, START, value), Long.toString(value));
    assertWritten(Decimal.writeUnsigned(text, START, value), Long.toUnsignedString(value));
  }

  private void assertWritten(int end, String expected) {
    String written = new String(text, START, end - START, StandardCharsets.ISO_8859_1);
    if (!written.equals(expected)) {
      assertThat(written).isEqualTo(expected);
    }
  }
}
