package tessera.internal.volume;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** What one machine had mounted at one moment. Directories are absolute paths. Methods block. */
public interface Mounts {
  /** Of a store that has no mounts, so that every absence in it is an answer. */
  Mounts NONE =
      new Mounts() {
        @Override
        public String host() {
          return "";
        }

        @Override
        public Optional<Volume> volumeOf(String directory) {
          return Optional.empty();
        }

        @Override
        public List<String> mountPointsIn(String directory) {
          return List.of();
        }

        @Override
        public boolean isEmpty(String directory) {
          return true;
        }
      };

  /** The machine's name. */
  String host();

  /**
   * Follows links. Empty if this process finds no directory there. Throws if the machine itself
   * knows that a file system belongs there, and has not mounted it.
   */
  Optional<Volume> volumeOf(String directory) throws IOException;

  /** The mount points at any depth below a directory, as paths that begin with its name. */
  List<String> mountPointsIn(String directory) throws IOException;

  /**
   * The ctime of a file or directory in microseconds, which drivers pass on and no copy keeps. It
   * is 0 if this process finds nothing there, or an empty directory.
   */
  default long changeTimeOf(String path) {
    return 0;
  }

  /** Whether a directory that exists has no entries. It does not read a large one whole. */
  boolean isEmpty(String directory) throws IOException;
}
