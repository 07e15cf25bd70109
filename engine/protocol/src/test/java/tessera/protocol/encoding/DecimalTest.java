package tessera.protocol.encoding;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DecimalTest {
  @Test
  void integersAroundEveryPowerOfTwoAndTenAreSpelledAsByTheJdk() {
    byte[] text = new byte[Decimal.ROOM_BYTES];
    LongStream.concat(
            LongStream.iterate(1, power -> 2 * power).limit(64),
            LongStream.iterate(1, power -> 10 * power).limit(20))
        .flatMap(power -> LongStream.of(power - 1, power, power + 1, -power))
        .forEach(
            value -> {
              assertThat(new String(text, 0, Decimal.writeSigned(text, 0, value), US_ASCII))
                  .isEqualTo(Long.toString(value));
              assertThat(new String(text, 0, Decimal.writeUnsigned(text, 0, value), US_ASCII))
                  .isEqualTo(Long.toUnsignedString(value));
            });
  }
}
