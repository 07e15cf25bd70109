package tessera.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.core.shuffle.Grid;
import tessera.protocol.Member;

class ReplicaSetTest {
  @Test
  void everyCheckpointFileHasThreeHoldersOrAsManyAsThereAreWorkers() {
    for (int count = 1; count < 40; count++) {
      for (Grid grid : grids(count)) {
        for (int self = 0; self < count; self++) {
          ReplicaSet holders = ReplicaSet.of(workers(count, _ -> "one"), grid, self);
          assertThat(holders.copies()).doesNotHaveDuplicates().startsWith(self);
          assertThat(holders.copies()).hasSize(Math.min(3, count));
          assertThat(holders.striped()).doesNotHaveDuplicates();
          assertThat(holders.striped().size()).isIn(0, 4, 5, 6);
        }
      }
    }
  }

  @Test
  void copiesLieInAsManyRacksAsThereAreAndNoTwoStripesShareOne() {
    for (int racks = 2; racks <= 9; racks++) {
      int count = 6 * racks;
      for (IntFunction<String> rack :
          List.<IntFunction<String>>of(i -> "r" + i % (count / 6), i -> "r" + i / 6)) {
        List<Member> workers = workers(count, rack);
        for (Grid grid : grids(count)) {
          for (int self = 0; self < count; self++) {
            ReplicaSet holders = ReplicaSet.of(workers, grid, self);
            assertThat(holders.copies().stream().map(rack::apply).distinct())
                .hasSize(Math.min(3, racks));
            assertThat(holders.striped().stream().map(rack::apply)).doesNotHaveDuplicates();
          }
        }
      }
    }
  }

  @Test
  void sixteenWorkersStripeWithinThreeGroups() {
    List<Member> workers = workers(16, _ -> "one");

    assertThat(
            IntStream.range(0, 16)
                .mapToObj(
                    self -> Set.copyOf(ReplicaSet.of(workers, new Grid(16, 1), self).striped()))
                .distinct()
                .map(Set::size))
        .containsExactlyInAnyOrder(6, 5, 5);
  }

  @Test
  void sparesOnAGridAreFirstThoseThatNeedNoNewPath() {
    assertThat(ReplicaSet.spares(25, new Grid(25, 5), 4))
        .startsWith(4, 0, 1, 2, 3, 9, 14, 19, 24, 5);
  }

  @Test
  void rackLabelDoesNotPutTwoCopiesOrStripesOnOneMachine() {
    for (int machines = 3; machines <= 8; machines++) {
      List<Member> workers = new ArrayList<>();
      for (int i = 0; i < 3 * machines; i++) {
        workers.add(new Member("w" + i, i, "h" + i % machines + ":" + i, "one", 1, 1 << 30));
      }
      for (Grid grid : grids(workers.size())) {
        for (int self = 0; self < workers.size(); self++) {
          ReplicaSet holders = ReplicaSet.of(workers, grid, self);
          assertThat(holders.copies().stream().map(each -> workers.get(each).host()))
              .hasSize(3)
              .doesNotHaveDuplicates();
          assertThat(holders.striped().stream().map(each -> workers.get(each).host()))
              .doesNotHaveDuplicates();
        }
      }
    }
  }

  @Test
  void everyFileHasACopyInARackThatIsTooSmallToBeInEveryGroup() {
    List<Member> workers = workers(12, i -> i < 2 ? "small" : "large");
    for (int self = 0; self < workers.size(); self++) {
      assertThat(
              ReplicaSet.of(workers, new Grid(12, 1), self).copies().stream()
                  .map(each -> workers.get(each).rack()))
          .contains("small", "large");
    }
  }

  @Test
  void onAGridHoldersAreNeighboursAndADeathChangesFewOfThem() {
    for (int count : new int[] {81, 256, 577, 583, 600}) {
      List<Member> before = workers(count, _ -> "");
      List<Member> after = new ArrayList<>(before);
      after.set(7, after.removeLast());
      int columns = grids(count).getLast().columns();
      int changed = 0;
      for (int self = 0; self < count - 1; self++) {
        ReplicaSet holders = ReplicaSet.of(before, new Grid(count, columns), self);
        assertThat(holders.striped()).hasSize(6).startsWith(self);
        for (int holder :
            Stream.concat(holders.copies().stream(), holders.striped().stream()).toList()) {
          assertThat(holder / columns == self / columns || holder % columns == self % columns)
              .isTrue();
        }
        changed += holders.equals(ReplicaSet.of(after, new Grid(count - 1, columns), self)) ? 0 : 1;
      }
      assertThat(changed).isLessThan(2 * columns);
    }
  }

  private static List<Grid> grids(int count) {
    return List.of(new Grid(count, 1), new Grid(count, (int) Math.ceil(Math.sqrt(count))));
  }

  private static List<Member> workers(int count, IntFunction<String> rack) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Member("w" + i, i, "h" + i + ":1", rack.apply(i), 1, 1 << 30))
        .toList();
  }
}
