package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteLeasesTest {
  private static final long LATER = WriteLeases.LENGTH.toNanos();
  private static final Set<Integer> ALL = Set.of(0, 1, 2);

  private final WriteLeases leases = new WriteLeases();

  @BeforeEach
  void takeBothLeases() {
    leases.granted(1, 11, 0);
    leases.granted(2, 12, 0);
  }

  @Test
  void writesAreCoveredOnlyWhileTheFirstSuccessorServes() {
    leases.ended(1, 1);
    leases.ended(1, LATER);
    leases.asked(1, 77);
    leases.asked(1, 77);
    assertThat(leases.coveredSince(ALL)).containsExactly(Map.of(1, 11L, 2, 12L));
    assertThat(leases.coveredSince(Set.of(0, 2))).isEmpty();

    leases.asked(1, 78);
    assertThat(leases.coveredSince(ALL)).isEmpty();
  }

  @Test
  void writesAreCoveredSinceTheDisksThatGaveTheLeases() {
    leases.ended(1, 1);
    leases.asked(1, 77);
    leases.granted(1, 21, 2);

    assertThat(leases.coveredSince(ALL)).containsExactly(Map.of(1, 11L, 2, 12L));
  }

  @Test
  void endAfterEitherLeaseProvesNothing() {
    leases.granted(1, 11, LATER);
    leases.ended(1, LATER);
    leases.asked(1, 77);

    assertThat(leases.coveredSince(ALL)).isEmpty();
  }

  @Test
  void memberThatRestartsKnowsNothing() {
    leases.ended(1, 1);
    leases.clear();
    leases.asked(1, 77);

    assertThat(leases.coveredSince(ALL)).isEmpty();
  }
}
