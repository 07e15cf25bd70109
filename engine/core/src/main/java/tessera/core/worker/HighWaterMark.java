package tessera.core.worker;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Partitioner;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Wire;

/**
 * The latest version of the metadata store that a worker has seen, kept on its disk. With it the
 * worker ignores a deposed leader, and a leader learns that its store has been rolled back. The
 * disk's id is kept beside it, as the name of an empty file, which has no content to damage. Runs
 * on the event loop.
 */
public final class HighWaterMark {
  private static final Logger LOG = LoggerFactory.getLogger(HighWaterMark.class);
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);
  private static final String DISK = "disk=";

  /** The version and a checksum of it. */
  private record Stored(MetadataVersion version, long check) {
    static long checkOf(MetadataVersion version) {
      return Partitioner.mix(
          Partitioner.mix(Partitioner.mix(version.term()) + version.revision()) + version.author());
    }
  }

  private final FileStore files;
  private final String stateDirectory;
  private final String location;
  private final Scope scope;
  private final Runnable onProblem;
  private MetadataVersion seen = new MetadataVersion(0, 0, 0);
  private boolean seenNoChange;
  private boolean writing;
  private volatile String writeProblem = "";
  private volatile long disk;
  private volatile boolean diskIsSaved;

  /**
   * {@code newDisk} becomes the disk's id if it has none. {@code onProblem} runs when writes begin
   * to fail.
   */
  public HighWaterMark(
      Environment environment, String stateDirectory, long newDisk, Runnable onProblem) {
    this.onProblem = onProblem;
    this.stateDirectory = stateDirectory;
    disk = newDisk;
    files = environment.files();
    location = stateDirectory + "/mark";
    scope =
        new Scope(
            environment.scheduler(), failure -> LOG.warn("{}: {}", location, failure.message()));
  }

  /** Reads what this worker saw before it restarted, then runs the action on the event loop. */
  public void load(Runnable then) {
    scope.start(
        "mark",
        () -> {
          try {
            Stored stored = Wire.decode(Stored.class, files.read(location, 0, 64));
            if (stored.check == Stored.checkOf(stored.version)) {
              scope.post(() -> seen = stored.version);
            }
          } catch (NoSuchFileException _) {
            // A new disk has seen nothing.
            scope.post(() -> seenNoChange = true);
          } finally {
            identifyDisk();
          }
        },
        then);
  }

  private void identifyDisk() throws IOException {
    if (diskIsSaved) {
      return;
    }
    Optional<String> saved =
        files.list(stateDirectory).stream()
            .map(FileStore.Entry::name)
            .filter(name -> name.matches(DISK + "[0-9a-f]{16}"))
            .min(String::compareTo);
    if (saved.isPresent()) {
      disk = HexFormat.fromHexDigitsToLong(saved.get().substring(DISK.length()));
    } else {
      files.write(stateDirectory + "/" + DISK + HexFormat.of().toHexDigits(disk), new byte[0]);
    }
    diskIsSaved = true;
  }

  public long disk() {
    return disk;
  }

  public MetadataVersion seen() {
    return seen;
  }

  /** Whether this process began on an empty disk, and has taken at most one version since. */
  public boolean seenNoChange() {
    return seenNoChange;
  }

  /** Why the file cannot be written, in words that follow the worker's name; or empty. */
  public String writeProblem() {
    return writeProblem;
  }

  /** Takes a leader's version, unless it is older. Returns whether it did. */
  public boolean advanceTo(MetadataVersion version) {
    if (version.term() < seen.term() || version.revision() < seen.revision()) {
      return false;
    }
    boolean moved = !version.equals(seen);
    seenNoChange &= !moved || seen.term() == 0;
    seen = version;
    if (moved && !writing) {
      write();
    }
    return true;
  }

  private void write() {
    MetadataVersion version = seen;
    writing = true;
    scope.start(
        "mark",
        () -> {
          try {
            identifyDisk();
            files.write(
                location + ".new",
                Wire.encode(Stored.class, new Stored(version, Stored.checkOf(version))));
            files.move(Map.of(location + ".new", location));
            writeProblem = "";
          } catch (IOException e) {
            boolean first = writeProblem.isEmpty();
            writeProblem = "cannot write to its disk: " + e.getMessage();
            if (first) {
              scope.post(onProblem);
            }
            throw e;
          } finally {
            scope.sleep(WRITE_INTERVAL);
            scope.post(() -> written(version));
          }
        });
  }

  private void written(MetadataVersion version) {
    writing = false;
    if (!version.equals(seen) || !writeProblem.isEmpty()) {
      write();
    }
  }
}
