package tessera.jobs.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NearPairsTest {
  @ParameterizedTest
  @ValueSource(doubles = {1 - 1e-7, 1 + 1e-7, 3.7})
  void pairIsJoinedJustIfItsCosineInDoublesIsHighEnough(double length) {
    Random random = new Random(1);
    for (int pair = 0; pair < 200; pair++) {
      double angle = random.nextDouble(6);
      float[] one = {(float) (length * Math.cos(angle)), (float) (length * Math.sin(angle))};
      float[] other = {
        (float) (length * Math.cos(angle + 0.4)), (float) (length * Math.sin(angle + 0.4))
      };
      double cosine = Math.cos(Math.atan2(one[1], one[0]) - Math.atan2(other[1], other[0]));

      assertThat(areJoined(one, other, cosine - 1e-12)).isTrue();
      assertThat(areJoined(one, other, cosine + 1e-12)).isFalse();
    }
  }

  private static boolean areJoined(float[] one, float[] other, double similarity) {
    List<Long> joined = new ArrayList<>();
    NearPairs pairs = new NearPairs(List.of(one), similarity, (number, _) -> joined.add(number));
    pairs.add(0, other);
    pairs.flush();
    return !joined.isEmpty();
  }
}
