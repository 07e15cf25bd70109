package tessera.graph.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdIndexTest {
  /** Consecutive, sparse, hashed and clustered ids, which may straddle 2^63. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "2, 64", "3000, 1", "3000, 5", "3000, 9", "3000, 52", "3000, 64"})
  void everyIdIsFoundAndNoOther(int count, int maxGapBits) {
    Random random = new Random(count + maxGapBits);
    long[] ids =
        Bits.sortUnsigned(
            LongStream.iterate(
                    Long.MIN_VALUE - 100,
                    id -> id + 1 + (random.nextLong() & Bits.mask(random.nextInt(maxGapBits + 1))))
                .limit(count)
                .toArray());
    long[] wanted =
        LongStream.concat(
                LongStream.of(0, -1),
                Arrays.stream(ids).flatMap(id -> LongStream.of(id - 1, id, id + 1)))
            .toArray();
    int[] expected = Arrays.stream(wanted).mapToInt(id -> indexIn(ids, id)).toArray();

    IdIndex index = new IdIndex(ids, count);
    int[] together = new int[wanted.length];
    index.indexesOf(wanted, wanted.length, together);
    assertThat(together).isEqualTo(expected);
    assertThat(Arrays.stream(wanted).mapToInt(index::indexOf).toArray()).isEqualTo(expected);
    assertThat(Arrays.stream(wanted).mapToInt(index::search).toArray()).isEqualTo(expected);
  }

  private static int indexIn(long[] ids, long id) {
    int floor = Bits.firstAbove(ids, 0, ids.length, id) - 1;
    return floor >= 0 && ids[floor] == id ? floor : -1;
  }
}
