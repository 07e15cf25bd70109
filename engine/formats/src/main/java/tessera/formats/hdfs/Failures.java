package tessera.formats.hdfs;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import org.apache.hadoop.security.AccessControlException;

/** Turns Hadoop's exceptions into those that a local file system would throw. */
final class Failures {
  private Failures() {}

  static IOException translate(String location, IOException failure) {
    return switch (failure) {
      case FileNotFoundException _ -> new NoSuchFileException(location, null, firstLine(failure));
      case AccessControlException _, AccessDeniedException _ ->
          new AccessDeniedException(location, null, firstLine(failure));
      case InterruptedIOException _ -> failure;
      default -> new IOException(location + ": " + firstLine(failure), failure);
    };
  }

  /** Without the server's stack trace. */
  static String firstLine(Throwable failure) {
    return String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
  }
}
