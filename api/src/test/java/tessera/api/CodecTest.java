package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Random;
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

  @Test
  void halvesOfSurrogatePairsAreKept() {
    String alphabet = "a?é" + (char) 0xd83d + (char) 0xde00 + (char) 0xfffd + (char) 0xd7ff;
    Random random = new Random(1);
    for (int attempt = 0; attempt < 2000; attempt++) {
      StringBuilder chars = new StringBuilder();
      random
          .ints(random.nextInt(6), 0, alphabet.length())
          .forEach(i -> chars.append(alphabet.charAt(i)));
      String text = chars.toString();
      assertThat(Codec.STRING.decode(Codec.STRING.encode(text))).isEqualTo(text);
    }
  }

  @Test
  void wellFormedTextIsUtf8() {
    String text = "a?é😀";
    assertThat(Codec.STRING.encode(text))
        .isEqualTo(Codec.BYTES.encode(text.getBytes(StandardCharsets.UTF_8)));
  }

  @Test
  void keysThatCompareAsEqualButAreNotStayApart() {
    var codec = Codec.mapOf(Codec.STRING.as(BigDecimal::new, BigDecimal::toString), Codec.LONG);
    Map<BigDecimal, Long> map = Map.of(new BigDecimal("1.0"), 1L, new BigDecimal("1.00"), 2L);
    assertThat(codec.decode(codec.encode(map))).hasToString("{1.0=1, 1.00=2}");
  }

  @Test
  void recordRefusesAMapWhoseOrderWouldLoseAKey() {
    Ranking ranking = new Ranking(Map.of(new Page("a", 1), 1L, new Page("b", 1), 2L));
    assertThatThrownBy(() -> Codec.ofRecord(Ranking.class).encode(ranking))
        .hasMessageContaining("compare as equal");
  }

  private record Ranking(Map<Page, Long> pages) {}

  private record Page(String url, int score) implements Comparable<Page> {
    @Override
    public int compareTo(Page other) {
      return Integer.compare(score, other.score);
    }
  }
}
