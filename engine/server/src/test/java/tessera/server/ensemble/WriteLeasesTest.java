package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteLeasesTest {
  private static final long LATER = WriteLeases.LENGTH.toNanos();
  private static final Set<Integer> ALL = Set.of(0, 1, 2);

  private final WriteLeases leases = new WriteLeases();

  @BeforeEach
  void takeBothLeases() {
    leases.granted(1, 0);
    leases.granted(2, 0);
  }

  @Test
  void writesAreCoveredOnlyWhileTheFirstSuccessorServes() {
    leases.ended(1, 1);
    leases.ended(1, LATER);
    leases.asked(1, 77);
    leases.asked(1, 77);
    assertThat(leases.coverAllWrites(ALL)).isTrue();
    assertThat(leases.coverAllWrites(Set.of(0, 2))).isFalse();

    leases.asked(1, 78);
    assertThat(leases.coverAllWrites(ALL)).isFalse();
  }

  @Test
  void endAfterEitherLeaseProvesNothing() {
    leases.granted(1, LATER);
    leases.ended(1, LATER);
    leases.asked(1, 77);

    assertThat(leases.coverAllWrites(ALL)).isFalse();
  }

  @Test
  void memberThatRestartsKnowsNothing() {
    leases.ended(1, 1);
    leases.clear();
    leases.asked(1, 77);

    assertThat(leases.coverAllWrites(ALL)).isFalse();
  }
}
