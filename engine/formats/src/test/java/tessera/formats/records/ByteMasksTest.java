package tessera.formats.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteMasksTest {
  private final Random random = new Random(1);
  private final ByteMasks masks = new ByteMasks();
  private final byte[] text = new byte[40_000 + ShortStrings.PADDING];

  @Test
  void everyBlankOfARangeIsFound() {
    for (int attempt = 0; attempt < 30; attempt++) {
      random.nextBytes(text);
      int from = random.nextInt(40_000);
      int to = random.nextInt(from, 40_001);
      masks.findBlanks(text, from, to);
      for (int at = from; at < to; at++) {
        if (text[at] != '!') {
          assertThat(isSet(at)).isEqualTo((text[at] & 0xff) <= ' ');
        }
      }
    }
  }

  @Test
  void aByteBeyondAsciiIsNeverOverlookedAndSparesDistantLines() {
    for (int attempt = 0; attempt < 200; attempt++) {
      Arrays.fill(text, (byte) 'a');
      int odd = random.nextInt(20_000);
      text[odd] = (byte) 0xc3;
      int from = random.nextInt(odd + 1);
      masks.findBlanks(text, from, 40_000);

      assertThat(masks.isAscii(random.nextInt(from, odd + 1), random.nextInt(odd, 40_000)))
          .isFalse();
      assertThat(masks.isAscii(30_000, 39_999)).isTrue();
    }
  }

  @Test
  void punctuationIsFound() {
    random.nextBytes(text);
    masks.findPunctuation(text, 40_000);
    for (int at = 0; at < 40_000; at++) {
      int next = text[at] & 0xff;
      assertThat(isSet(at)).isEqualTo(next == '_' || (next < '@' && !Character.isDigit(next)));
    }
  }

  private boolean isSet(int at) {
    return (masks.from(at & -Long.BYTES) >>> at % Long.BYTES & 1) != 0;
  }
}
