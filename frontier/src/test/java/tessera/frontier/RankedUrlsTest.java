package tessera.frontier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RankedUrlsTest {
  @Test
  void nanComesLastAndZerosTie() {
    double[] ranks = {Double.NaN, -0.0, 0.0, -3, 2};

    assertThat(
            IntStream.range(0, ranks.length)
                .mapToObj(position -> RankedUrls.entry(ranks[position], position))
                .sorted()
                .map(BTree.Entry::id))
        .containsExactly(4, 1, 2, 3, 0);
  }
}
