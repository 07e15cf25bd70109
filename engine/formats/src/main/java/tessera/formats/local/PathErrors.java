package tessera.formats.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import tessera.protocol.Fault;

/**
 * Tells a path that can never be used from a file system that is failing. The JDK gives both the
 * same exception, with the system's words in the user's language and no error number. So this looks
 * at the path.
 */
final class PathErrors {
  private static final int MAX_NAME_BYTES = 255;
  private static final int MAX_PATH_BYTES = 4095;

  /** As many as Linux follows. */
  private static final int MAX_LINKS = 40;

  interface Call<T> {
    T run() throws IOException;
  }

  private PathErrors() {}

  /** Makes a call that reads a path, and marks its failure as a refusal if the path is wrong. */
  static <T> T reading(Path path, Call<T> call) throws IOException {
    try {
      return call.run();
    } catch (FileSystemException e) {
      throw cannotBeFollowed(path) ? new Fault.Refused().tag(e) : e;
    }
  }

  /** The same for one that makes a file or a directory there. */
  static <T> T creating(Path path, Call<T> call) throws IOException {
    try {
      return call.run();
    } catch (FileSystemException e) {
      boolean wrong = cannotBeFollowed(path) || Files.isDirectory(path) || isReadOnly(path);
      throw wrong ? new Fault.Refused().tag(e) : e;
    }
  }

  private static boolean cannotBeFollowed(Path path) {
    if (bytesOf(path) > MAX_PATH_BYTES) {
      return true;
    }
    for (Path each = path; each.getFileName() != null; each = LocalFileStore.parent(each)) {
      if (bytesOf(each.getFileName()) > MAX_NAME_BYTES
          || (!each.equals(path) && Files.isRegularFile(each))
          || isLoop(each)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isLoop(Path link) {
    Path at = link;
    try {
      for (int followed = 0; followed < MAX_LINKS && Files.isSymbolicLink(at); followed++) {
        at = at.resolveSibling(Files.readSymbolicLink(at));
      }
    } catch (IOException _) {
      return false;
    }
    return Files.isSymbolicLink(at);
  }

  /**
   * Whether the nearest directory that exists can be read, and so is not failing, but not written.
   */
  private static boolean isReadOnly(Path path) {
    Path above = LocalFileStore.parent(path);
    while (above.getParent() != null && Files.notExists(above)) {
      above = above.getParent();
    }
    return Files.isReadable(above) && !Files.isWritable(above);
  }

  private static int bytesOf(Path path) {
    return path.toString().getBytes(StandardCharsets.UTF_8).length;
  }
}
