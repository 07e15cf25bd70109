package tessera.graph.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSortTest {
  @Test
  void sortsDenseRandomAndClusteredIdsWithTheirValues() {
    Random random = new Random(1);
    RadixSort sort = new RadixSort();
    for (int trial = 0; trial < 600; trial++) {
      long[] centres = random.longs(1 + random.nextInt(4)).toArray();
      long spread = Bits.mask(random.nextInt(65));
      long[] original = new long[random.nextInt(1 << random.nextInt(15))];
      Arrays.setAll(
          original,
          _ ->
              centres[random.nextInt(centres.length)]
                  + ((random.nextLong() & spread) >>> 20 * random.nextInt(3)));
      long[] ids = original.clone();
      int[] origins = IntStream.range(0, ids.length).toArray();

      sort.sort(ids, origins, ids.length);

      assertThat(ids).isEqualTo(Bits.sortUnsigned(original.clone()));
      assertThat(Arrays.stream(origins).mapToLong(origin -> original[origin]).toArray())
          .isEqualTo(ids);
      assertThat(Arrays.stream(origins).distinct().count()).isEqualTo(ids.length);
    }
  }
}
