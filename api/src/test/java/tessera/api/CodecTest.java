package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CodecTest {
  @Test
  void everyNanGivesTheSameBytes() {
    assertThat(Codec.FLOATS.encode(new float[] {Float.intBitsToFloat(0xffc00000)}))
        .isEqualTo(Codec.FLOATS.encode(new float[] {Float.NaN}));
    assertThat(Codec.DOUBLES.encode(new double[] {Double.longBitsToDouble(0xfff8L << 48)}))
        .isEqualTo(Codec.DOUBLES.encode(new double[] {Double.NaN}));
  }

  @Test
  void floatsKeepTheirBits() {
    assertThat(Codec.FLOATS.encode(new float[] {-0f, 1.5f}))
        .containsExactly(8, 0x80, 0, 0, 0, 0x3f, 0xc0, 0, 0);
  }
}
