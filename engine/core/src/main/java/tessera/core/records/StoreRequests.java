package tessera.core.records;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;

/**
 * Requests to a store, one at a time, and whether they show it to be away: they have failed or gone
 * unanswered for two seconds. One that never ends is given up, and counts as failed. Runs on the
 * event loop.
 */
final class StoreRequests {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRequests.class);
  private static final int PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

  /** A new process first has to load the store's libraries. */
  private static final int STARTING_TICKS = 10 * Ticks.PER_SECOND;

  /**
   * Doubles with each request that is given up, so that a large one on a slow store gets through.
   */
  private static final Duration FIRST_LIMIT = Duration.ofSeconds(60);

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

  /** Counts the requests that have ended, so that each does so once. */
  private long ended;

  private Duration limit = FIRST_LIMIT;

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
          limit = FIRST_LIMIT;
          done.accept(result);
        };
    prepare(name, work, succeeded, failed);
  }

  /** The same for a request whose success does not show that the next will succeed. */
  <T> void prepare(String name, Work<T> work, Consumer<T> done, Runnable failed) {
    busy = true;
    sinceTick = hasFailed() ? sinceTick : ticks.getAsLong();
    long request = ended;
    scope.startWithin(
        limit,
        name,
        () -> {
          try {
            T result = work.run();
            scope.post(() -> end(request, () -> done.accept(result)));
          } catch (IOException | RuntimeException | Error e) {
            scope.post(() -> end(request, () -> fail(e.toString(), failed)));
          }
        },
        () -> end(request, () -> giveUp(failed)));
  }

  private void giveUp(Runnable failed) {
    String cause = "it did not answer in %d s".formatted(limit.toSeconds());
    limit = limit.multipliedBy(2);
    fail(cause, failed);
  }

  private void fail(String cause, Runnable failed) {
    if (!hasFailed()) {
      LOG.warn("cannot keep the records in the store: {}", cause);
    }
    failure = Optional.of(cause);
    failed.run();
  }

  private void end(long request, Runnable action) {
    if (request != ended) {
      return;
    }
    ended++;
    busy = false;
    endedTick = ticks.getAsLong();
    action.run();
    changed.run();
  }
}
