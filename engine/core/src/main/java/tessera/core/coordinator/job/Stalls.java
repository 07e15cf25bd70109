package tessera.core.coordinator.job;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import tessera.protocol.Event.Field;
import tessera.protocol.Status;

/**
 * Records a {@code stall} event for each step that spent most of its time waiting for a few
 * workers, so that they are still named afterwards. It decides nothing. Runs on the event loop.
 */
final class Stalls {
  private static final long LEAST_MILLIS = 1000;
  private static final int MOST_NAMED = 8;

  /** The step as it was last seen waiting for few workers, and its age when that began. */
  private record Stall(Status.OpenStep step, List<String> workers, long fromMillis) {}

  private final BiConsumer<String, List<Field>> events;
  private final int members;
  private Optional<Stall> current = Optional.empty();

  Stalls(BiConsumer<String, List<Field>> events, int members) {
    this.events = events;
    this.members = members;
  }

  /** Takes the step that is open now, and the workers that it waits for. */
  void observe(Optional<Status.OpenStep> open, List<Status.Waiting> awaited) {
    Optional<Long> number = open.map(Status.OpenStep::number);
    if (!current.map(stall -> stall.step.number()).equals(number)) {
      current.ifPresent(this::report);
      current = Optional.empty();
    }
    if (open.isPresent() && !awaited.isEmpty() && awaited.size() <= members / 2) {
      List<String> workers = awaited.stream().map(Status.Waiting::worker).toList();
      long fromMillis = current.map(Stall::fromMillis).orElse(open.get().millis());
      // When a paused worker wakes, others may briefly be the last.
      boolean settled = current.filter(Stalls::isWorthReporting).isPresent();
      current =
          Optional.of(new Stall(open.get(), settled ? current.get().workers : workers, fromMillis));
    }
  }

  private static boolean isWorthReporting(Stall stall) {
    return stall.step.millis() - stall.fromMillis >= Math.max(LEAST_MILLIS, stall.fromMillis);
  }

  private void report(Stall stall) {
    if (isWorthReporting(stall)) {
      List<String> named = stall.workers.stream().limit(MOST_NAMED).toList();
      events.accept(
          "stall",
          List.of(
              Field.of("workers", String.join(", ", named)),
              Field.of("place", stall.step.place()),
              Field.seconds("seconds", (stall.step.millis() - stall.fromMillis) * 1_000_000)));
    }
  }
}
