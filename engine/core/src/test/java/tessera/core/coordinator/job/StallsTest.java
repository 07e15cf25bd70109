package tessera.core.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.protocol.Activity;
import tessera.protocol.Event.Field;
import tessera.protocol.Status;

class StallsTest {
  private final List<List<Field>> events = new ArrayList<>();
  private final Stalls stalls = new Stalls((_, fields) -> events.add(fields), 4);

  @Test
  void aWorkerThatIsPausedTwiceRunningIsNamedBothTimes() {
    for (int step = 1; step <= 2; step++) {
      see(step, 100, "a", "b", "c", "d");
      see(step, 300, "b");
      see(step, 2300, "b");
      see(step, 2400, "c");
    }
    stalls.observe(Optional.empty(), List.of());

    assertThat(events).containsExactly(stall("b", 1, 2100), stall("b", 2, 2100));
  }

  @Test
  void theTailOfALongStepAndABriefWaitAreNoStalls() {
    see(1, 9000, "a", "b", "c");
    see(1, 10_000, "a");
    see(1, 13_000, "a");
    see(2, 100, "a");
    see(2, 900, "a");
    see(3, 0, "a", "b", "c", "d");

    assertThat(events).isEmpty();
  }

  private void see(long step, long millis, String... awaited) {
    stalls.observe(
        Optional.of(new Status.OpenStep("round " + step, step, 50, millis)),
        Stream.of(awaited).map(name -> new Status.Waiting(name, Activity.NONE, millis)).toList());
  }

  private static List<Field> stall(String worker, int round, long millis) {
    return List.of(
        Field.of("workers", worker),
        Field.of("place", "round " + round),
        Field.seconds("seconds", millis * 1_000_000));
  }
}
