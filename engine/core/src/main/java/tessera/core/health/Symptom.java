package tessera.core.health;

import java.util.List;
import java.util.regex.Pattern;
import tessera.core.input.LocalFile;
import tessera.core.input.Scan;
import tessera.protocol.Failure;

/**
 * What a failure says about its cause. Only its kind, message and stack reach the leader, and one
 * process cannot know whether others would fail too. {@link Retries} says what follows from each.
 */
public enum Symptom {
  /** A bug or bad input, which any machine would meet. */
  OWN,
  MEMORY,
  /** The machine's own disk is full, failing or hung, or has damaged a temporary file. */
  LOCAL_DISK,
  /** A store or a peer is out of reach. */
  UNREACHABLE,
  /** A directory, an input file or a NameNode that the job was admitted with is unknown here. */
  UNKNOWN_STORE,
  /** A store says that a file is not there or not allowed, or a native library does not load. */
  REFUSED,
  /** The job's own code threw an {@code IOException}. */
  OWN_IO;

  // The error for a bad record may quote any text, but neither begins nor ends with it.
  private static final Pattern UNKNOWN =
      Pattern.compile(
          "; use shared storage, hdfs:// or s3://$|^\\S*: (not a known NameNode: |name the NameNode)");
  private static final Pattern NOT_THERE =
      Pattern.compile(": (no such file or directory|permission denied)$");

  /** Had the file really gone, the driver would find that out in the next epoch. */
  private static final String LISTED_BUT_MISSING = Scan.MISSING;

  private static final Pattern DEFINITE =
      Pattern.compile(
          "(NoSuchFile|FileNotFound|AccessDenied|AccessControl|NotDirectory)Exception"
              + "|File name too long|(Not|Is) a directory|Too many levels of symbolic links");
  private static final Pattern NATIVE_LIBRARY =
      Pattern.compile(
          "UnsatisfiedLinkError|zstd\\.util\\.Native|SnappyLoader|initialize class \\S*(zstd|snappy)");

  /** A store's client library may throw from its own frames. */
  private static final Pattern STORE_CLIENT = Pattern.compile("tessera\\.formats\\.(hdfs|s3)\\.");

  private static final Pattern ENGINE_FRAME =
      Pattern.compile("[ /]tessera\\.(core|formats|graph|net|protocol|server|testkit)\\.");

  /** The symptom of a failure in an executor, or else in the driver. */
  public static Symptom of(Failure failure, boolean onWorker) {
    String message = failure.message();
    return switch (failure.kind()) {
      case VIOLATION -> OWN;
      case MEMORY -> MEMORY;
      case BAD_INPUT ->
          UNKNOWN.matcher(message).find() || (onWorker && message.endsWith(LISTED_BUT_MISSING))
              ? UNKNOWN_STORE
              : onWorker && NOT_THERE.matcher(message).find() ? REFUSED : OWN;
      case ERROR -> onWorker && NATIVE_LIBRARY.matcher(failure.stack()).find() ? REFUSED : OWN;
      case STORAGE -> {
        if (LocalFile.DiskException.isIn(message)) {
          yield LOCAL_DISK;
        }
        yield isThrownByTheJob(failure.stack())
            ? OWN_IO
            : DEFINITE.matcher(message).find() ? REFUSED : UNREACHABLE;
      }
    };
  }

  /** Whether the first cause's innermost frame, the JDK's aside, is not the engine's. */
  private static boolean isThrownByTheJob(String stack) {
    // A cause that was made where it was wrapped has no frames of its own.
    return !STORE_CLIENT.matcher(stack).find()
        && List.of(stack.split("\nCaused by: ", -1)).reversed().stream()
            .flatMap(String::lines)
            .filter(line -> line.startsWith("\tat "))
            .filter(line -> !line.startsWith("\tat java.") && !line.startsWith("\tat jdk."))
            .findFirst()
            .filter(frame -> !ENGINE_FRAME.matcher(frame).find())
            .isPresent();
  }
}
