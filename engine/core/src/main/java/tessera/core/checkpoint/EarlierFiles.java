package tessera.core.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tessera.core.store.DatasetDirectory;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage.ExpectedFile;
import tessera.protocol.SavedFileName;
import tessera.protocol.spi.Scheduler;

/**
 * Looks for a worker's copies of the earlier files that a checkpoint builds on, while the new file
 * is written. If the disk gives no answer in time, a serving job writes their contents again, on
 * the disks that work. That may be much, so it first waits a while. Used by the task that saves.
 */
final class EarlierFiles {
  /** How long a listing may outlast the write, at least. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(500).toNanos();

  /** A serving job also waits for as long as it would take to write the files again, at 25 MB/s. */
  private static final int NANOS_PER_BYTE = 40;

  private static final long MOST_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  private final Scope scope;
  private final Scheduler scheduler;
  private final DatasetDirectory directory;
  private CompletableFuture<Optional<List<SavedFileName>>> listing =
      completedFuture(Optional.empty());
  private long expectedBytes;

  /** For the slow listings in a row, which share one patience. */
  private long waitedNanos;

  EarlierFiles(Scope scope, Scheduler scheduler, DatasetDirectory directory) {
    this.scope = scope;
    this.scheduler = scheduler;
    this.directory = directory;
  }

  /** Begins to look, unless the disk still owes the last answer. */
  CompletableFuture<Optional<List<SavedFileName>>> lookFor(List<ExpectedFile> expected) {
    if (expected.isEmpty()) {
      return completedFuture(Optional.of(List.of()));
    } else if (!listing.isDone()) {
      return completedFuture(Optional.empty());
    }
    var found = new CompletableFuture<Optional<List<SavedFileName>>>();
    listing = found;
    expectedBytes = expected.stream().mapToLong(ExpectedFile::bytes).sum();
    scope.start(
        "list",
        () -> {
          try {
            found.complete(Optional.of(directory.missingOrShort(expected)));
          } catch (IOException | UncheckedIOException _) {
            // The worker's sweep reports a disk that cannot be read.
            found.complete(Optional.empty());
          }
        });
    return found;
  }

  /** Those that are gone or cut short; empty if the disk does not say so in time. */
  Optional<List<SavedFileName>> awaitMissing(
      CompletableFuture<Optional<List<SavedFileName>>> found, boolean replaceable) {
    long fromNanos = scope.nowNanos();
    if (!found.isDone()) {
      long nanos =
          replaceable
              ? PATIENCE_NANOS
              : Math.min(PATIENCE_NANOS + NANOS_PER_BYTE * expectedBytes, MOST_PATIENCE_NANOS)
                  - waitedNanos;
      var inTime = found.copy();
      scheduler.schedule(
          Duration.ofNanos(Math.max(0, nanos)), () -> inTime.complete(Optional.empty()));
      scope.await(inTime);
    }
    Optional<List<SavedFileName>> missing = found.getNow(Optional.empty());
    long delayNanos = scope.nowNanos() - fromNanos;
    waitedNanos = missing.isPresent() && delayNanos > SLOW_NANOS ? waitedNanos + delayNanos : 0;
    return missing;
  }
}
