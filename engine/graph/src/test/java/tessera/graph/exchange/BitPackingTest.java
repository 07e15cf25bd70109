package tessera.graph.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tessera.graph.ids.Bits;

class BitPackingTest {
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
