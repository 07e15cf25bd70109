package tessera.graph.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tessera.graph.ids.Bits;

class BitPackingTest {
  @Test
  void signedValuesComeBackAndSmallOnesStaySmall() {
    long[] values = {-1, 1, 0, -8, 7, 2, -3, 4, Long.MIN_VALUE, Long.MAX_VALUE, -5};
    long[] unsigned = values.clone();
    byte[] bytes = new byte[BitPacking.maxBytes(values.length)];

    Coding.makeUnsigned(unsigned, 0, values.length);
    int end = BitPacking.pack(unsigned, 0, values.length, bytes, 0);

    long[] unpacked = new long[16];
    Coding.PACKED_SIGNED.decoder(bytes, 0).next(unpacked, values.length);
    assertThat(unpacked).startsWith(values);
    assertThat(end).isEqualTo((1 + 4) + (1 + 64) + Long.BYTES);
  }

  @Test
  void valuesOfEveryWidthComeBackAndTakeOnlyTheirBits() {
    Random random = new Random(1);
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      for (int count = 1; count < 40; count++) {
        long mask = Bits.mask(bits);
        long[] values = random.longs(BitPacking.padded(count)).map(value -> value & mask).toArray();
        Arrays.fill(values, count, values.length, 0);
        byte[] bytes = new byte[3 + BitPacking.maxBytes(count)];
        random.nextBytes(bytes);
        int end = BitPacking.pack(values, 0, count, bytes, 3);

        long[] unpacked = new long[values.length];
        BitPacking.unpack(Arrays.copyOf(bytes, end), 3, unpacked, count);
        assertThat(unpacked).isEqualTo(values);
        assertThat(end - 3 - Long.BYTES)
            .isLessThanOrEqualTo(values.length / 8 * (1 + (bits > 56 ? 64 : bits)));
      }
    }
  }
}
