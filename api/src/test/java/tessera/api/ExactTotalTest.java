package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExactTotalTest {
  @Test
  void manyTermsOfTheGreatestSignificandDoNotOverflow() {
    for (int exponent = 0; exponent < 64; exponent++) {
      double term = Math.scalb(Math.nextDown(1.0), exponent / 2) * (exponent % 2 == 0 ? 1 : -1);
      ExactTotal total = new ExactTotal();
      for (int count = 0; count < 8192; count++) {
        total.add(term);
      }

      assertThat(total.value()).isEqualTo(8192 * term);
    }
  }

  @Test
  void itIsTheTrueSumRoundedOnceAtEveryScale() {
    Random random = new Random(1);
    for (int exponent = -1090; exponent < 1000; exponent += 7) {
      ExactTotal[] parts = {new ExactTotal(), new ExactTotal()};
      BigDecimal sum = BigDecimal.ZERO;
      for (int count = 0; count < 100; count++) {
        double term = Math.scalb(random.nextDouble(-1, 1), exponent + random.nextInt(-60, 10));
        parts[random.nextInt(2)].add(term);
        sum = sum.add(new BigDecimal(term));
      }
      ExactTotal sent = ExactTotal.CODEC.decode(ExactTotal.CODEC.encode(parts[1]));

      assertThat(parts[0].merge(sent).value()).isEqualTo(sum.doubleValue());
    }
  }
}
