package tessera.core.records;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;

/**
 * Requests to a store, one at a time, and whether they show it to be away: they have failed or gone
 * unanswered for two seconds. Runs on the event loop.
 */
final class StoreRequests {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRequests.class);
  private static final int PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

  /** A new process first has to load the store's libraries. */
  private static final int STARTING_TICKS = 10 * Ticks.PER_SECOND;

  /** What a task does. */
  @FunctionalInterface
  interface Work<T> {
    T run() throws IOException;
  }

  private final Scope scope;
  private final LongSupplier ticks;
  private final Runnable changed;
  private Optional<String> failure = Optional.empty();
  private boolean busy;

  /** When the first request began that has not been followed by a success. */
  private long sinceTick;

  private long endedTick;

  /** {@code ticks} counts from the start of the process. {@code changed} follows each request. */
  StoreRequests(Scope scope, LongSupplier ticks, Runnable changed) {
    this.scope = scope;
    this.ticks = ticks;
    this.changed = changed;
  }

  long idleTicks() {
    return ticks.getAsLong() - endedTick;
  }

  boolean isReady() {
    return !busy && (failure.isEmpty() || idleTicks() >= (isAway() ? Ticks.PER_SECOND : 1));
  }

  boolean hasFailed() {
    return failure.isPresent();
  }

  boolean isAway() {
    long now = ticks.getAsLong();
    return now - sinceTick > PATIENCE_TICKS && (hasFailed() || (busy && now > STARTING_TICKS));
  }

  String problem() {
    return failure.orElse("it does not answer");
  }

  <T> void start(String name, Work<T> work, Consumer<T> done, Runnable failed) {
    Consumer<T> succeeded =
        result -> {
          failure = Optional.empty();
          done.accept(result);
        };
    prepare(name, work, succeeded, failed);
  }

  /** The same for a request whose success does not show that the next will succeed. */
  <T> void prepare(String name, Work<T> work, Consumer<T> done, Runnable failed) {
    busy = true;
    sinceTick = hasFailed() ? sinceTick : ticks.getAsLong();
    scope.start(
        name,
        () -> {
          try {
            T result = work.run();
            scope.post(() -> end(() -> done.accept(result)));
          } catch (IOException | RuntimeException e) {
            scope.post(() -> end(() -> fail(e, failed)));
          }
        });
  }

  private void fail(Exception cause, Runnable failed) {
    if (!hasFailed()) {
      LOG.warn("cannot keep the records in the store: {}", cause.toString());
    }
    failure = Optional.of(cause.toString());
    failed.run();
  }

  private void end(Runnable action) {
    busy = false;
    endedTick = ticks.getAsLong();
    action.run();
    changed.run();
  }
}
