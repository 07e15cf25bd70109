package tessera.graph.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedIdsTest {
  @Test
  void idsOfAnyDensityComeBackWithTheirRepeats() {
    Random random = new Random(1);
    for (int trial = 0; trial < 3000; trial++) {
      long first = trial % 3 == 0 ? Long.MAX_VALUE - 50 : random.nextLong() >>> 1;
      long mask = Bits.mask(random.nextInt(trial % 2 == 0 ? 12 : 64));
      LongStream drawn = random.longs(random.nextInt(500)).map(bits -> first + (bits & mask));
      long[] ids = Bits.sortUnsigned((trial % 4 == 0 ? drawn : drawn.distinct()).toArray());

      long[] unpacked = new long[ids.length];
      PackedIds.of(ids, 0, ids.length).unpack(unpacked);

      assertThat(unpacked).isEqualTo(ids);
    }
  }
}
