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
import tessera.protocol.Request;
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

  private static final int MOST_PATHS_PER_STEP = 1000;

  /** What the driver asks the workers: at which of these globs they find files, or else data. */
  private record Question(List<String> paths, boolean onlyData) {}

  private MountCheck() {}

  /** In the driver: throws if it finds nothing at a path where a worker finds files. */
  public static void require(String location, FileStore files, Steps steps) throws IOException {
    if (location.startsWith("/") && !hasFiles(files, location)) {
      requireNoneFound(new Question(List.of(location), /* onlyData= */ false), steps);
    }
  }

  /**
   * In the driver: throws if a part of an input has no data here, but has on a worker. The driver
   * lists the input for all, so the job would leave those files out.
   */
  public static void requireWithin(String location, FileStore files, Steps steps)
      throws IOException {
    List<String> gaps = InputGaps.find(files, location);
    for (int from = 0; from < gaps.size(); from += MOST_PATHS_PER_STEP) {
      int to = Math.min(gaps.size(), from + MOST_PATHS_PER_STEP);
      requireNoneFound(new Question(gaps.subList(from, to), /* onlyData= */ true), steps);
    }
  }

  private static void requireNoneFound(Question question, Steps steps) throws IOException {
    byte[] answer = steps.run(Wire.encode(Question.class, question), Map.of());
    int found = Wire.decode(Integer.class, answer);
    if (found >= 0) {
      throw new IOException(describe(question.paths.get(found)));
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

  /** On a worker's event loop: answers a {@link Request.FindFiles}. */
  public static void answer(
      Environment environment, Request.FindFiles question, Consumer<Reply> leader) {
    FileStore files = environment.files();
    String path = question.path();
    Scope scope =
        new Scope(environment.scheduler(), failure -> leader.accept(new Reply.Refused(failure)));
    scope.start(
        "find-files",
        () ->
            scope.post(
                leader,
                (question.isInput()
                        ? InputGaps.hasData(files, path)
                        : hasFilesAtExactly(files, path))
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

  /** A worker's part: the last of the paths that has files, or -1. On a task. */
  public static Step step(FileStore files, byte[] common) throws IOException {
    Question question = Wire.decode(Question.class, common);
    int found = question.paths.size() - 1;
    for (; found >= 0; found--) {
      String path = question.paths.get(found);
      if (question.onlyData ? InputGaps.hasData(files, path) : hasFiles(files, path)) {
        break;
      }
    }
    return Step.reporting(Integer.class, found, Math::max);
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
