package tessera.internal.volume;

import java.io.IOException;
import java.util.List;
import java.util.Map;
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
   * What the machine is set up to mount at or below a directory, and has not, though {@link
   * #volumeOf} lets it pass. The sources are given by paths that begin with the directory's name.
   */
  default Map<String, String> unmountedIn(String directory) throws IOException {
    return Map.of();
  }

  /** Whether a directory that exists has no entries. It does not read a large one whole. */
  boolean isEmpty(String directory) throws IOException;
}
