package tessera.core.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.core.metadata.JobMetadata.Owners;
import tessera.protocol.Member;

class AssignmentTest {
  @Test
  void aDeathMovesOnlyTheDeadWorkersPartitionsAndTheFastestTakeThem() {
    Owners before = Assignment.first(workers(0, 64), 0);
    Owners after =
        Assignment.next(
            before,
            workers(1, 64),
            w -> Optional.of(w.incarnation() <= 8 ? 0.6 : 1),
            alike(before));

    assertThat(moved(before, after)).isEqualTo(8);
    assertThat(Arrays.copyOf(loads(after), 8)).containsOnly(9);
  }

  @Test
  void loadThatLosesAWorkerSpreadsOnlyItsPartitionsAlthoughANewcomerIsIdle() {
    Owners before = Assignment.first(workers(0, 16), 0);
    Owners after = Assignment.whileLoading(before, workers(1, 17), false, 0);

    assertThat(moved(before, after)).isEqualTo(8);
    assertThat(loads(after)).containsOnly(1, 8, 9);
  }

  @Test
  void recoverySpreadsLostPartitionsAlthoughAReplacementIsIdle() {
    Owners before = Assignment.first(workers(0, 16), 128);
    Owners after = Assignment.next(before, workers(1, 17), _ -> Optional.empty(), alike(before));
    assertThat(moved(before, after)).isEqualTo(8);
    assertThat(loads(after)).containsOnly(0, 8, 9);
  }

  @Test
  void loadThatTakesNewcomersInEvensOutOrIfItHasGrownMuchGetsMorePartitions() {
    Owners before = Assignment.first(workers(0, 6), 0);

    assertThat(loads(Assignment.whileLoading(before, workers(0, 8), true, 0))).containsOnly(6);
    assertThat(loads(Assignment.whileLoading(before, workers(0, 16), true, 0))).containsOnly(8);
  }

  @Test
  void afterARestartOfAllWorkersEachHasItsOwnPartitionsAgain() {
    Owners before = Assignment.first(workers(0, 5), 0);
    List<Member> restarted =
        before.members().stream()
            .map(
                old ->
                    new Member(
                        old.name(),
                        old.incarnation() + 100,
                        old.address(),
                        old.rack(),
                        old.threads(),
                        old.heapBytes()))
            .toList();

    Owners after = Assignment.next(before, restarted, _ -> Optional.empty(), alike(before));

    assertThat(after.owners()).isEqualTo(before.owners());
  }

  @Test
  void noWorkerIsGivenMoreThanAnEvenShareHoweverFastItIs() {
    Owners before = Assignment.first(workers(0, 4), 0);
    Owners after =
        Assignment.next(
            before, workers(1, 4), w -> Optional.of(w.incarnation() == 1 ? 0.1 : 1), alike(before));

    assertThat(loads(after)).containsExactlyInAnyOrder(11, 11, 10);
  }

  @Test
  void aNewcomerGetsAnEvenShareAndNothingElseMoves() {
    Owners before = Assignment.first(workers(0, 4), 0);
    Owners after = Assignment.spread(before, workers(0, 5), _ -> 1);

    assertThat(loads(after)).containsExactly(7, 7, 6, 6, 6);
    assertThat(moved(before, after)).isEqualTo(6);
  }

  @Test
  void lastWorkerTakesADeadWorkersRankAndNoOtherRankChanges() {
    List<Member> before = workers(0, 6);
    List<Member> alive = before.stream().filter(worker -> worker.incarnation() != 1).toList();

    assertThat(new MemberRanks().rank(alive, Optional.of(before)))
        .extracting(Member::name)
        .containsExactly("w0", "w5", "w2", "w3", "w4");
  }

  @Test
  void newJobKeepsTheRanksOfThePreviousJob() {
    MemberRanks ranks = new MemberRanks();
    List<Member> alive = workers(1, 6);
    List<Member> last = ranks.rank(alive, Optional.of(workers(0, 6)));

    assertThat(ranks.rank(alive, Optional.empty())).isEqualTo(last).isNotEqualTo(alive);
  }

  @Test
  void aWorkerThatWasGivenLittleForBeingSlowIsNotTakenForIdle() {
    Owners before = Assignment.first(workers(0, 64), 0);
    double[] sizes = alike(before);
    Arrays.fill(sizes, 8, 16, 0.25);

    Owners after = Assignment.next(before, workers(1, 64), _ -> Optional.empty(), sizes);

    assertThat(loads(after)[0]).isEqualTo(8);
    assertThat(Arrays.stream(loads(after)).max()).hasValue(9);
  }

  @Test
  void slowWorkersTakeNoLostPartitionAlthoughOthersMustTakeTwo() {
    Owners before = Assignment.first(workers(0, 128), 0);
    Owners after =
        Assignment.next(
            before,
            workers(13, 128),
            w -> Optional.of(w.incarnation() < 18 ? 2.5 : 1),
            alike(before));
    assertThat(Arrays.copyOf(loads(after), 5)).containsOnly(16);
    assertThat(Arrays.stream(loads(after)).max()).hasValue(18);
  }

  @Test
  void largeInputOnAWideClusterGetsSixteenPartitionsAWorkerAndKeepsThem() {
    Owners usual = Assignment.first(workers(0, 600), 0);
    assertThat(Assignment.forInputOf(2L << 30, usual)).isEmpty();

    Owners large = Assignment.forInputOf(120L << 30, usual).orElseThrow();
    assertThat(loads(large)).containsOnly(16);
    assertThat(Assignment.forInputOf(120L << 30, large)).isEmpty();
    assertThat(loads(Assignment.whileLoading(large, large.members(), true, 0))).containsOnly(16);
  }

  @Test
  void lightInputOnAWideClusterGetsFewPartitionsAndKeepsThemWhenSomeWorkersJoin() {
    assertThat(Assignment.forLightInputOf(1 << 20, Assignment.first(workers(0, 128), 0))).isEmpty();
    Owners usual = Assignment.first(workers(0, 500), 0);
    assertThat(Assignment.forLightInputOf(40L << 30, usual)).isEmpty();
    assertThat(loads(Assignment.forLightInputOf(20L << 30, usual).orElseThrow())).containsOnly(2);

    Owners few = Assignment.forLightInputOf(9L << 30, usual).orElseThrow();
    assertThat(loads(few)).containsOnly(1);
    assertThat(Assignment.forLightInputOf(9L << 30, few)).isEmpty();
    assertThat(Assignment.whileLoading(few, workers(0, 510), true, 0).owners()).hasSize(500);
    assertThat(Assignment.whileLoading(few, workers(0, 800), true, 0).owners()).hasSize(3200);
  }

  private static double[] alike(Owners owners) {
    return Arrays.stream(owners.owners()).mapToDouble(_ -> 1).toArray();
  }

  private static List<Member> workers(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> new Member("w" + i, i, "h" + i + ":1", "", 1, 1 << 30))
        .toList();
  }

  private static int[] loads(Owners owners) {
    int[] loads = new int[owners.members().size()];
    Arrays.stream(owners.owners()).forEach(owner -> loads[owner]++);
    return loads;
  }

  private static long moved(Owners before, Owners after) {
    return IntStream.range(0, before.owners().length)
        .filter(
            p ->
                !before
                    .members()
                    .get(before.owners()[p])
                    .equals(after.members().get(after.owners()[p])))
        .count();
  }
}
