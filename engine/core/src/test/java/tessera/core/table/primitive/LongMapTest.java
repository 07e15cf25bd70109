package tessera.core.table.primitive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LongMapTest {
  @Test
  void keysInTheOrderOfALargerMapDoNotPileUp() {
    LongMap source = new LongMap(LongMap.Use.PENDING, 1);
    LongStream.range(0, 100_000).forEach(source::add);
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
