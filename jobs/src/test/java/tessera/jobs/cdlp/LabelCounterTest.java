package tessera.jobs.cdlp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelCounterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void labelsThatAreTooManyToHashAreSortedWithTheSameResult(boolean signedIds) {
    Random random = new Random(1);
    for (int count = 1; count < 300; count++) {
      long[] labels = random.longs(count + 5, -9, 9).toArray();
      long hashed = new LabelCounter(signedIds).mostFrequent(labels, count);

      assertThat(new LabelCounter(signedIds, 0).mostFrequent(labels, count)).isEqualTo(hashed);
    }
  }
}
