package tessera.core.job;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.api.BadInputException;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.task.Scope;
import tessera.protocol.Reply;
import tessera.protocol.Wire;

/**
 * Tells files that have gone from a mount that the leader lacks. They look alike to the driver, so
 * it asks the workers: by a step in an epoch, and through the leader's {@code MountPoll} outside
 * one.
 */
public final class MountCheck {
  /** Ends the name of a directory that the leader makes only to ask whether the workers see it. */
  public static final String PROBE = ".mount-probe";

  private static final Duration MOUNTING = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofSeconds(2);

  private MountCheck() {}

  /** In the driver: throws if it finds nothing at a path where a worker finds files. */
  public static void require(String location, FileStore files, Steps steps) throws IOException {
    if (location.startsWith("/")
        && !hasFiles(files, location)
        && Wire.decode(Boolean.class, steps.run(Wire.encode(String.class, location), Map.of()))) {
      throw new IOException(describe(location));
    }
  }

  public static String describe(String location) {
    return "workers see %s, but the leading controller does not; mount it there"
        .formatted(location);
  }

  /**
   * The highest path on the way to a location at which this machine finds no files, as at a mount
   * point with nothing mounted. Empty if the location has files, or is not a local path.
   */
  public static Optional<String> firstGap(FileStore files, String location) {
    Optional<String> gap = Optional.empty();
    for (String path = location;
        path.startsWith("/");
        path = path.substring(0, path.lastIndexOf('/'))) {
      try {
        Optional<FileStore.Entry> entry = files.describe(path);
        if (entry.isPresent()) {
          return isEmptyDirectory(files, entry.get()) ? Optional.of(path) : gap;
        }
      } catch (IOException | UncheckedIOException | BadInputException _) {
        // Whoever uses the location will report that.
        return gap;
      }
      gap = Optional.of(path);
    }
    return gap;
  }

  /** On a worker's event loop: answers a {@link tessera.protocol.Request.FindFiles}. */
  public static void answer(Environment environment, String path, Consumer<Reply> leader) {
    Scope scope =
        new Scope(environment.scheduler(), failure -> leader.accept(new Reply.Refused(failure)));
    scope.start(
        "find-files",
        () ->
            scope.post(
                leader,
                hasFilesAtExactly(environment.files(), path)
                    ? new Reply.Accepted()
                    : Reply.error("no files at " + path)));
  }

  /**
   * In the driver: waits a while for the paths at which it finds nothing, since after a loss of
   * power no machine may have mounted them yet. Throws as soon as any machine finds files there.
   */
  public static void requireGone(
      List<String> locations, FileStore files, Steps steps, Consumer<Duration> sleep)
      throws IOException {
    List<String> missing = new ArrayList<>();
    for (String location : locations) {
      if (location.startsWith("/") && !hasFiles(files, location)) {
        missing.add(location);
      }
    }
    for (long poll = 0; poll < MOUNTING.dividedBy(POLL) && !missing.isEmpty(); poll++) {
      if (poll == 0) {
        steps.note(
            "no files at %s; waiting up to %d s in case it is being mounted"
                .formatted(missing.getFirst(), MOUNTING.toSeconds()));
      }
      sleep.accept(POLL);
      for (String location : missing) {
        require(location, files, steps);
        if (hasFiles(files, location)) {
          throw new IOException(location + " was not mounted yet");
        }
      }
    }
  }

  /** A worker's part. On a task. */
  public static Step step(FileStore files, byte[] common) throws IOException {
    boolean found = hasFiles(files, Wire.decode(String.class, common));
    return Step.reporting(Boolean.class, found, Boolean::logicalOr);
  }

  /** A mount point with nothing mounted is an empty directory. */
  private static boolean hasFiles(FileStore files, String location) throws IOException {
    try {
      return !isEmptyDirectory(files, Glob.expand(files, location).getFirst());
    } catch (BadInputException _) {
      return false;
    }
  }

  /** Expands no glob, since {@link #firstGap} does not either. */
  private static boolean hasFilesAtExactly(FileStore files, String path) throws IOException {
    Optional<FileStore.Entry> entry = files.describe(path);
    return entry.isPresent() && !isEmptyDirectory(files, entry.get());
  }

  private static boolean isEmptyDirectory(FileStore files, FileStore.Entry entry)
      throws IOException {
    return entry.directory() && files.list(entry.location()).isEmpty();
  }
}
