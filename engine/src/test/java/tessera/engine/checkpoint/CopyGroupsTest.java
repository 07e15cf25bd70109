package tessera.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.engine.wire.Member;

class CopyGroupsTest {
  @Test
  void everyPieceHasThreeHoldersOrAsManyAsThereAreWorkers() {
    for (int count = 1; count < 40; count++) {
      for (int self = 0; self < count; self++) {
        assertThat(CopyGroups.holdersFor(workers(count, 1), self))
            .doesNotHaveDuplicates()
            .doesNotContain(self)
            .hasSize(Math.min(3, count) - 1);
      }
    }
  }

  @Test
  void copiesLieInAsManyRacksAsThereAre() {
    for (int racks = 2; racks <= 5; racks++) {
      List<Member> workers = workers(6 * racks, racks);
      for (int self = 0; self < workers.size(); self++) {
        Stream<Integer> holders =
            Stream.concat(Stream.of(self), CopyGroups.holdersFor(workers, self).stream());
        assertThat(holders.map(holder -> workers.get(holder).rack()).distinct())
            .hasSize(Math.min(3, racks));
      }
    }
  }

  private static List<Member> workers(int count, int racks) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Member("w" + i, i, "h" + i + ":1", "rack-" + i % racks, 1, 1 << 30))
        .toList();
  }
}
