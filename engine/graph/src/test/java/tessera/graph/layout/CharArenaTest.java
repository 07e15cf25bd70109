package tessera.graph.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tessera.api.Merge;
import tessera.core.table.primitive.Fold;

class CharArenaTest {
  @Test
  void slicesShareSlabsAndNeverOverlap() {
    CharArena arena = new CharArena(16 << 20);
    int[] lengths = new SplittableRandom(1).ints(40, 0, 550_000).toArray();
    List<CharArena.Slice> slices = new ArrayList<>();
    for (int i = 0; i < lengths.length; i++) {
      CharArena.Slice slice = arena.allocate(lengths[i]);
      Arrays.fill(slice.array(), slice.start(), slice.start() + lengths[i], (char) i);
      slices.add(slice);
    }
    for (int i = 0; i < lengths.length; i++) {
      char[] expected = new char[lengths[i]];
      Arrays.fill(expected, (char) i);
      CharArena.Slice slice = slices.get(i);
      int end = slice.start() + lengths[i];
      assertThat(Arrays.equals(slice.array(), slice.start(), end, expected, 0, lengths[i]))
          .isTrue();
    }
    assertThat(slices.stream().map(CharArena.Slice::array).distinct().count()).isLessThan(10);
  }

  @Test
  void smallGraphWastesNothing() {
    assertThat(new CharArena(1000).allocate(10).array()).hasSize(10);
  }

  @Test
  void rowsSumAlikeWhereverTheyLieInASlab() {
    CharArena arena = new CharArena(16 << 20);
    int[] starts = {0, 1, 11};
    char[] slots = {1, 1, 2, 3, 1, 2, 3, 1, 2, 3, 1};
    GroupedRows first = GroupedRows.of(starts, 0, 2, slots, null, arena);
    GroupedRows second = GroupedRows.of(starts, 0, 2, slots, null, arena);
    second.renumber(new int[] {2, 4});
    long[] totals = new long[5];
    long[] values = {0, 1, 100, 10_000};
    EdgeFold sum = new EdgeFold(Fold.ofDoubles("sum", Merge.exactSum(1)), false);
    first.mergeInto(totals, values, sum);
    second.mergeInto(totals, values, sum);
    assertThat(totals).containsExactly(1, 30_304, 1, 0, 30_304);
    assertThat(second.bytes()).isEqualTo(first.bytes()).isLessThan(100);
  }
}
