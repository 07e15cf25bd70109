package tessera.core.table.primitive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Merge;

class LongMapTest {
  private static final Merger SUM = Merger.ofLongs("table", Merge.sum());

  private static LongMap negations(int size) {
    LongMap map = new LongMap(LongMap.Use.PENDING, 1);
    LongStream.range(0, size).forEach(key -> map.mergeAll(new long[] {key, -key}, 1, SUM));
    return map;
  }

  /** The sizes include those of maps that are full, and that have just grown. */
  @ParameterizedTest
  @ValueSource(ints = {2560, 2561, 5119, 20_480})
  void drainingByGroupGivesEachEntryOnceAndEmptiesTheMap(int size) {
    LongMap map = negations(size);
    List<Long> keys = new ArrayList<>();
    map.drainByGroup(
        8,
        key -> (int) (key % 7),
        (entries, from, to) -> {
          for (int at = from; at < to; at += 2) {
            assertThat(entries[at + 1]).isEqualTo(-entries[at]);
            keys.add(entries[at]);
          }
        });
    assertThat(keys.stream().map(key -> key % 7).toList()).isSorted();
    assertThat(keys.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, size).boxed().toList());
    assertThat(keys).allMatch(key -> map.add(key) < 0);
  }

  @Test
  void keysInTheOrderOfALargerMapDoNotPileUp() {
    LongMap source = negations(100_000);
    LongMap copy = new LongMap(LongMap.Use.PENDING, 1);
    for (int at = source.firstFrom(0); copy.size() < 10_000; at = source.after(at)) {
      copy.add(source.slots()[at]);
    }
    int longestRun = 0;
    for (int at = 0, run = 0; at < copy.slots().length; at += 2) {
      run = copy.slots()[at] == 0 ? 0 : run + 1;
      longestRun = Math.max(longestRun, run);
    }
    assertThat(longestRun).isLessThan(200);
  }
}
