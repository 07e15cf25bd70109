package tessera.engine.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StarvationsTest {
  @Test
  void aJobIsBlamedOnlyIfOneWorkerStarvesTwiceWithNoProgressBetween() {
    Starvations starvations = new Starvations();
    assertThat(starvations.add("a", 2)).isFalse();
    assertThat(starvations.add("b", 2)).isFalse();
    assertThat(starvations.add("a", 3)).isFalse();
    assertThat(starvations.add("a", 0)).as("after a rollback").isTrue();
    assertThat(starvations.failureOf("a").message()).startsWith("round 4: a ran out of memory");
  }
}
