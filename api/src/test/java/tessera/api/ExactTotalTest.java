package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExactTotalTest {
  @Test
  void itIsTheTrueSumRoundedOnceAtEveryScale() {
    Random random = new Random(1);
    for (int exponent = -1090; exponent < 1000; exponent += 7) {
      ExactTotal[] parts = {new ExactTotal(), new ExactTotal()};
      BigDecimal sum = BigDecimal.ZERO;
      for (int count = 0; count < 100; count++) {
        double term = Math.scalb(random.nextDouble(), exponent + random.nextInt(-60, 10));
        parts[random.nextInt(2)].add(term);
        sum = sum.add(new BigDecimal(term));
      }
      ExactTotal sent = ExactTotal.CODEC.decode(ExactTotal.CODEC.encode(parts[1]));

      assertThat(parts[0].merge(sent).value()).isEqualTo(sum.doubleValue());
    }
  }
}
