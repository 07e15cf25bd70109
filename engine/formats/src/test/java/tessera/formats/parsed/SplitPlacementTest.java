package tessera.formats.parsed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.core.input.Split;
import tessera.protocol.Placement;

class SplitPlacementTest {
  private static final Placement FOUR_HOSTS =
      new Placement(
          new int[] {3, 2, 1, 0},
          IntStream.range(0, 4).mapToObj(i -> new Placement.Machine("host" + i, 1, 1)).toList());

  @Test
  void evenlyStoredSplitsAreAllReadLocally() {
    int[] partitions = assign(split -> "host" + split / 8);
    for (int split = 0; split < partitions.length; split++) {
      assertThat(FOUR_HOSTS.ownerOf(partitions[split])).isEqualTo(split / 8);
    }
  }

  @Test
  void hostThatStoresEverythingReadsLittleMoreThanItsShare() {
    assertThat(IntStream.of(assign(_ -> "host0")).filter(partition -> partition == 3)).hasSize(10);
  }

  private static int[] assign(IntFunction<String> host) {
    return SplitPlacement.assign(
        IntStream.range(0, 32)
            .mapToObj(i -> new Split("file" + i, 0, 100, 100, "", List.of(host.apply(i))))
            .toList(),
        FOUR_HOSTS);
  }
}
