package tessera.jobs.pagerank;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeedsTest {
  private static final long MOST = 100_000;

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "1000, 10000000, 3", "300000, 100000000, 6", "1000000, 1000000, 10"})
  void slicesFollowTheDistinctSeedsAndNotTheLines(long distinct, long lines, int mostSlices) {
    List<Long> counts = new ArrayList<>();

    long total =
        Seeds.countInSlices(
            lines,
            MOST,
            slice -> {
              counts.add(LongStream.range(0, distinct).filter(slice::contains).count());
              return counts.getLast();
            });

    assertThat(total).isEqualTo(distinct);
    assertThat(counts).hasSizeLessThanOrEqualTo(mostSlices).allMatch(count -> count < 1.1 * MOST);
  }
}
