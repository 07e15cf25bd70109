package tessera.core.job;

import java.io.IOException;
import java.util.Map;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.protocol.Wire;

/**
 * Tells files that have gone from a mount that the leader lacks. They look alike to the driver, so
 * it asks the workers.
 */
public final class MountCheck {
  private MountCheck() {}

  /** In the driver: throws if it finds nothing at a path where a worker finds files. */
  public static void require(String location, FileStore files, Steps steps) throws IOException {
    if (location.startsWith("/")
        && !hasFiles(files, location)
        && Wire.decode(Boolean.class, steps.run(Wire.encode(String.class, location), Map.of()))) {
      throw new IOException(
          "workers see %s, but the leading controller does not; mount it there"
              .formatted(location));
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
      FileStore.Entry first = Glob.expand(files, location).getFirst();
      return !first.directory() || !files.list(first.location()).isEmpty();
    } catch (BadInputException _) {
      return false;
    }
  }
}
