package tessera.server.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeltaTest {
  @Test
  void storedDeltaKeepsItsMeaningAndFitsOnlyItsOwnValue() {
    byte[] stored =
        HexFormat.of().parseHex("12" + "f9b5cbcf03" + "04" + "0431320206" + "08363738390000");

    assertThat(Delta.apply("-345-".getBytes(US_ASCII), stored))
        .asString(US_ASCII)
        .isEqualTo("123456789");
    assertThatThrownBy(() -> Delta.apply("-346-".getBytes(US_ASCII), stored))
        .hasMessageContaining("checksum");
  }

  @Test
  void anyValueIsMadeFromAnyOther() {
    Random random = new Random(1);
    for (int pair = 0; pair < 20_000; pair++) {
      byte[] earlier = mostlyZeros(random);
      byte[] value = mostlyZeros(random);

      assertThat(Delta.apply(earlier, Delta.between(earlier, value))).isEqualTo(value);
    }
  }

  /** Short and repetitive, so that matches meet each other and both ends. */
  private static byte[] mostlyZeros(Random random) {
    byte[] bytes = new byte[random.nextInt(100)];
    for (int at = 0; at < bytes.length; at++) {
      bytes[at] = (byte) (random.nextInt(12) == 0 ? 1 : 0);
    }
    return bytes;
  }
}
