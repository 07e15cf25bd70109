package tessera.core.checkpoint;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tessera.core.store.DatasetDirectory;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage.ExpectedFile;
import tessera.protocol.SavedFileName;
import tessera.protocol.spi.Scheduler;

/**
 * Looks for a worker's copies of the earlier files that a serving job's checkpoint builds on, while
 * the new file is written. A disk that is slow or fails is passed over: the other holders look too.
 * Used by the task that saves.
 */
final class EarlierFiles {
  /** How long a listing may outlast the write. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  /** After a slow listing, none is waited for during this many times the delay that it caused. */
  private static final int AVOIDANCE_FACTOR = 10;

  private final Scope scope;
  private final Scheduler scheduler;
  private final DatasetDirectory directory;
  private CompletableFuture<List<SavedFileName>> listing = nothingMissing();
  private long noWaitBeforeNanos;

  EarlierFiles(Scope scope, Scheduler scheduler, DatasetDirectory directory) {
    this.scope = scope;
    this.scheduler = scheduler;
    this.directory = directory;
    noWaitBeforeNanos = scope.nowNanos();
  }

  /** Begins to look, unless the disk still owes the last answer. */
  CompletableFuture<List<SavedFileName>> lookFor(List<ExpectedFile> expected) {
    if (expected.isEmpty() || !listing.isDone()) {
      return nothingMissing();
    }
    CompletableFuture<List<SavedFileName>> found = new CompletableFuture<>();
    listing = found;
    scope.start(
        "list",
        () -> {
          try {
            found.complete(directory.missingOrShort(expected));
          } catch (IOException | UncheckedIOException _) {
            // The worker's sweep reports a disk that cannot be read.
            found.complete(List.of());
          }
        });
    return found;
  }

  /** Those that are gone or cut short, if the disk says so in time. */
  List<SavedFileName> awaitMissing(CompletableFuture<List<SavedFileName>> found) {
    long fromNanos = scope.nowNanos();
    if (found.isDone() || fromNanos < noWaitBeforeNanos) {
      return found.getNow(List.of());
    }
    CompletableFuture<List<SavedFileName>> inTime = found.copy();
    scheduler.schedule(PATIENCE, () -> inTime.complete(List.of()));
    List<SavedFileName> missing = scope.await(inTime);
    // A longer wait means that this process was paused.
    long delayNanos = Math.min(scope.nowNanos() - fromNanos, PATIENCE.toNanos());
    if (delayNanos > SLOW_NANOS) {
      noWaitBeforeNanos = scope.nowNanos() + AVOIDANCE_FACTOR * delayNanos;
    }
    return missing;
  }

  private static CompletableFuture<List<SavedFileName>> nothingMissing() {
    return CompletableFuture.completedFuture(List.of());
  }
}
