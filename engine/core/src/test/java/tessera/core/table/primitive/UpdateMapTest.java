package tessera.core.table.primitive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Merge;

class UpdateMapTest {
  /** Rounds are large, small and empty, so that maps grow, shrink and are given up. */
  @ParameterizedTest
  @CsvSource({"1, 0, false", "1, 16000000, false", "1, 100000, true", "2, 0, true", "19, 0, false"})
  void eachKeyLeavesOnceWithTheMergeOfItsUpdates(int width, long spareBytes, boolean custom) {
    Merger merger =
        Merger.ofLongs("table", custom ? Merge.ofLongs(1, (a, b) -> a * b) : Merge.sum());
    UpdateMap map = UpdateMap.of(LongMap.Use.PENDING, merger, width, spareBytes);
    Random random = new Random(width);
    long[] batch = new long[100 * (1 + width)];
    for (int batches : new int[] {1500, 1, 0, 0, 0, 0, 40, 900}) {
      Map<Long, Long> expected = new HashMap<>();
      for (int done = 0; done < batches; done++) {
        Arrays.setAll(batch, _ -> random.nextLong() | 1);
        for (int at = 0; at < batch.length; at += 1 + width) {
          int number = random.nextInt(100_000) >> random.nextInt(18);
          batch[at] = number == 1 ? PairMap.keyOf(0) : (long) number << 30;
          expected.merge(batch[at], batch[at + width], merger::apply);
        }
        map.mergeAll(batch, 100);
        map.mergeElement(done % 50, width - 1, 3);
        expected.merge(done % 50L, 3L, merger::apply);
      }
      map.drain(
          (entries, count) -> {
            for (int at = 0; at < count * (1 + width); at += 1 + width) {
              assertThat(expected.remove(entries[at])).isEqualTo(entries[at + width]);
            }
            Arrays.fill(entries, -1);
          });
      map.endRound();
      assertThat(expected).isEmpty();
    }
    IntStream.range(0, UpdateMap.MAX_IDLE_ROUNDS).forEach(_ -> map.endRound());
    assertThat(map.bytes()).isLessThan(1 << 20);
  }
}
