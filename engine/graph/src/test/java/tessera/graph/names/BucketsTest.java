package tessera.graph.names;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BucketsTest {
  private final Random random = new Random(1);

  @Test
  void separatorIsAboveTheLesserByteAndHasTheFewestBits() {
    for (int lesser = Cuts.NO_BYTE; lesser < 255; lesser++) {
      int shortest = lesser + 1;
      for (int greater = lesser + 1; greater < 256; greater++) {
        if (Integer.numberOfTrailingZeros(greater) > Integer.numberOfTrailingZeros(shortest)) {
          shortest = greater;
        }
        assertThat(Cuts.lastByte(Cuts.depth(9, lesser, greater), (byte) greater))
            .isEqualTo((byte) shortest);
      }
    }
  }

  @Test
  void finerCutsOfOtherKeysIncludeNearlyAllBounds() {
    Buckets.Weighed coarse = Buckets.cut(samples(20_000, 100), 200, 1);
    Buckets fine = Buckets.cut(samples(60_000, 100), 1000, 1).buckets();

    assertThat(coarse.buckets().count()).isBetween(150, 270);
    assertThat(Arrays.stream(coarse.keys()).max().orElseThrow()).isLessThanOrEqualTo(16_000);
    assertThat(coarse.buckets().lowers())
        .filteredOn(lower -> !Arrays.equals(lower, fine.lowers().get(fine.of(lower))))
        .hasSizeLessThan(10);
  }

  @Test
  void manyShortRunsGetFewBuckets() {
    assertThat(Buckets.cut(samples(16_000, 320), 4000, 16_000).buckets().count()).isBetween(6, 20);
  }

  @Test
  void cellsStayAsTheyAreUnlessThePilotMissedTheirKeys() {
    Buckets cells = Buckets.even(samples(6400, 1), 200);
    assertThat(cells.count()).isBetween(190, 200);
    assertThat(cells.refine(samples(20_000, 100)).buckets().lowers()).isEqualTo(cells.lowers());

    List<Buckets.Sample> missed =
        samples(20_000, 100).stream()
            .map(
                each ->
                    new Buckets.Sample(
                        ("org." + new String(each.key(), US_ASCII)).getBytes(US_ASCII), 100))
            .toList();
    Buckets.Weighed refined = cells.refine(missed);
    assertThat(refined.buckets().lowers()).containsAll(cells.lowers());
    assertThat(Arrays.stream(refined.keys()).max().orElseThrow()).isLessThan(17_000);
  }

  private List<Buckets.Sample> samples(int count, int weight) {
    return Stream.generate(() -> "com.site" + Long.toString(random.nextLong(1L << 40), 36))
        .limit(count)
        .map(key -> new Buckets.Sample(Names.bytes(key).toArray(), weight))
        .toList();
  }
}
