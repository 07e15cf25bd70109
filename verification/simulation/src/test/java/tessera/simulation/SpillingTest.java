package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables with so little memory that they are mostly in sorted runs. */
// Simulated time cannot end a loop that never waits.
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpillingTest {
  @ParameterizedTest
  @ValueSource(longs = {Simulation.FIRST_SPILLING_SEED, Simulation.FIRST_LOST_SPILLING_SEED})
  void everyPromiseHoldsWhateverFails(long first) {
    Seeds seeds = Seeds.run(first, first + 149, 5);
    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            "a file of sorted runs was filled",
            "a checkpoint was taken while runs were read in place",
            "event: recovery",
            "faults during a recovery",
            "outside updates acknowledged");
  }

  @Test
  void frontierKeepsItsPromisesWhateverFails() {
    Seeds seeds = Seeds.run(Simulation.FIRST_FRONTIER_SEED, Simulation.FIRST_FRONTIER_SEED + 59, 5);
    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            "a file of sorted runs was filled",
            "a full frontier refused a URL",
            "event: recovery",
            "URLs leased");
  }
}
