package tessera.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.core.task.Ticks;

class MembershipTest {
  private final Membership membership = new Membership();

  @Test
  void deathLowersTheCopiesOfBatchCheckpointsOnlyOnceItHasLasted() {
    assertThat(copiesAfter(1, "a", "b", "c")).isEqualTo(3);
    assertThat(copiesAfter(9, "a", "b")).isEqualTo(3);
    assertThat(copiesAfter(2, "a")).isEqualTo(2);
    assertThat(copiesAfter(9, "a")).isEqualTo(1);
  }

  @Test
  void drainLowersThemAtOnceUnlessAnAbsentWorkerMakesUpForIt() {
    copiesAfter(1, "a", "b", "c", "d");
    membership.update(List.of("a", "b"), List.of("c"));
    assertThat(membership.copies()).isEqualTo(3);

    membership.update(List.of("a", "b"), List.of("c", "d"));
    assertThat(membership.copies()).isEqualTo(2);
  }

  @Test
  void timeInWhichNobodyIsHeardCountsAgainstNobody() {
    copiesAfter(1, "a", "b", "c");

    assertThat(copiesAfter(600)).isEqualTo(3);
    assertThat(copiesAfter(9, "a")).isEqualTo(3);
  }

  @Test
  void replacementUnderANewNameRaisesNothing() {
    copiesAfter(1, "a", "b");

    assertThat(copiesAfter(1, "a", "c")).isEqualTo(2);
    assertThat(membership.copies()).isEqualTo(2);
  }

  @Test
  void workerThatKeepsDyingAsItStartsStopsCounting() {
    copiesAfter(60, "a", "b", "c");
    copiesAfter(7, "a", "b");
    copiesAfter(1, "a", "b", "c");

    assertThat(copiesAfter(7, "a", "b")).isEqualTo(2);
  }

  @Test
  void restartedControllerWaitsUntilEveryWorkerCouldHaveDialledIt() {
    membership.inherit(
        new Membership.Recorded(List.of("a", "b", "c"), 3, List.of(), List.of(), false), 0);

    assertThat(copiesAfter(32, "a")).isEqualTo(3);
    assertThat(copiesAfter(2, "a")).isEqualTo(1);
  }

  @Test
  void silenceNeverLowersTheReplicationFactorUnderAnyLeader() {
    copiesAfter(1, "a", "b", "c");
    copiesAfter(3600, "a");
    Membership next = new Membership();
    next.inherit(membership.toRecord(), Membership.REDIALLED_TICKS);
    next.update(List.of("a"), List.of());

    assertThat(membership.copies()).isEqualTo(3);
    assertThat(next.copies()).isEqualTo(3);
    assertThat(next.recent()).containsExactly("a");
  }

  @Test
  void lostWorkerCountsUntilItIsDrained() {
    copiesAfter(1, "a", "b", "c", "d");
    copiesAfter(60, "a", "b", "c");
    membership.update(List.of("a", "b"), List.of("c"));
    assertThat(membership.copies()).isEqualTo(3);

    membership.remove("d");
    assertThat(membership.copies()).isEqualTo(2);
  }

  @Test
  void workerThatHasBeenReplacedIsForgotten() {
    copiesAfter(1, "a", "b", "c");
    copiesAfter(60, "a", "b", "d");
    assertThat(membership.toRecord().lost()).isEmpty();

    membership.update(List.of("a", "b"), List.of("d"));
    assertThat(membership.copies()).isEqualTo(2);
  }

  @Test
  void everyLostWorkerCountsUntilItIsDrainedUnderAnyLeader() {
    copiesAfter(1, "a", "b", "c", "d", "e", "f", "g");
    copiesAfter(60, "a", "b");
    Membership next = new Membership();
    next.inherit(membership.toRecord(), Membership.REDIALLED_TICKS);
    next.update(List.of("a", "b"), List.of());

    List.of("d", "e", "f", "g").forEach(next::remove);

    assertThat(next.copies()).isEqualTo(3);
    assertThat(next.isLost("c")).isTrue();
  }

  @Test
  void workerThatReturnsDuringItsDrainTakesNoLostOnesPlace() {
    copiesAfter(1, "a", "b", "c", "d");
    copiesAfter(60, "a", "b");
    membership.remove("c");

    for (int restart = 0; restart < 2; restart++) {
      copiesAfter(1, "a", "b", "c");
      membership.update(List.of("a", "b"), List.of("c"));
    }

    assertThat(membership.copies()).isEqualTo(3);
  }

  private int copiesAfter(int seconds, String... present) {
    for (int tick = 0; tick < seconds * Ticks.PER_SECOND; tick++) {
      membership.update(List.of(present), List.of());
      membership.tick();
    }
    return Math.min(membership.copies(), membership.recent().size());
  }
}
