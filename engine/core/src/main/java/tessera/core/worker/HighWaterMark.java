package tessera.core.worker;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Partitioner;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Reply;
import tessera.protocol.Since;
import tessera.protocol.Wire;

/**
 * The latest version of the metadata store that a worker has seen, kept on its disk. With it the
 * worker ignores a deposed leader, and a leader learns that its store has been rolled back. The
 * latest that may have been confirmed tells whether the records in a store are complete. The disk's
 * id is kept beside it, as the name of an empty file, which has no content to damage. Runs on the
 * event loop.
 */
public final class HighWaterMark {
  private static final Logger LOG = LoggerFactory.getLogger(HighWaterMark.class);
  private static final String DISK = "disk=";
  private static final int WRITE_INTERVAL_TICKS = Ticks.PER_SECOND;

  /** The versions and a checksum of them. */
  private record Stored(MetadataVersion version, long check, @Since(12) MetadataVersion confirmed) {
    static Stored of(MetadataVersion version, MetadataVersion confirmed) {
      long more = confirmed.equals(MetadataVersion.NONE) ? 0 : checkOf(confirmed);
      return new Stored(version, checkOf(version) + 31 * more, confirmed);
    }

    private static long checkOf(MetadataVersion version) {
      return Partitioner.mix(
          Partitioner.mix(Partitioner.mix(version.term()) + version.revision()) + version.author());
    }
  }

  private final FileStore files;
  private final String stateDirectory;
  private final String location;
  private final Scope scope;
  private final Runnable onProblem;
  private Stored mark = Stored.of(MetadataVersion.NONE, MetadataVersion.NONE);
  private Stored saved = mark;
  private final List<Consumer<Reply>> awaitingWrite = new ArrayList<>();
  private boolean writing;
  private int restingTicks;
  private volatile String writeProblem = "";
  private volatile long disk;
  private volatile boolean diskIsSaved;

  /**
   * {@code newDisk} becomes the disk's id if it has none. {@code onProblem} runs when writes begin
   * to fail.
   */
  public HighWaterMark(
      Environment environment, String stateDirectory, long newDisk, Runnable onProblem) {
    this.stateDirectory = stateDirectory;
    disk = newDisk;
    this.onProblem = onProblem;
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
          findDisk();
          try {
            Stored stored = Wire.decode(Stored.class, files.read(location, 0, 128));
            if (stored.equals(Stored.of(stored.version, stored.confirmed))) {
              scope.post(() -> mark = saved = stored);
            }
          } catch (NoSuchFileException _) {
            // A new disk has seen nothing.
          }
        },
        then);
  }

  private void findDisk() {
    try {
      Optional<String> found =
          files.list(stateDirectory).stream()
              .map(FileStore.Entry::name)
              .filter(name -> name.matches(DISK + "[0-9a-f]{16}"))
              .min(String::compareTo);
      found.ifPresent(name -> disk = HexFormat.fromHexDigitsToLong(name.substring(DISK.length())));
      diskIsSaved = found.isPresent();
    } catch (IOException e) {
      LOG.warn("cannot list {}, so it counts as a new disk: {}", stateDirectory, e.toString());
    }
  }

  public long disk() {
    return disk;
  }

  public MetadataVersion seen() {
    return mark.version;
  }

  public MetadataVersion confirmed() {
    return mark.confirmed;
  }

  /** Why the file cannot be written, in words that follow the worker's name; or empty. */
  public String writeProblem() {
    return writeProblem;
  }

  /** Takes a leader's version, unless it is older. Returns whether it did. */
  public boolean advanceTo(MetadataVersion version, MetadataVersion confirmed) {
    if (version.term() < seen().term() || version.revision() < seen().revision()) {
      return false;
    }
    mark =
        Stored.of(version, confirmed.revision() > confirmed().revision() ? confirmed : confirmed());
    writeIfDue();
    return true;
  }

  /** Takes a leader's version as {@link #advanceTo} does, and answers once it is on the disk. */
  public void save(MetadataVersion version, Consumer<Reply> leader) {
    if (advanceTo(version, MetadataVersion.NONE)) {
      awaitingWrite.add(leader);
      writeIfDue();
    } else {
      leader.accept(Reply.error("it has seen a later record"));
    }
  }

  public void tick() {
    restingTicks = Math.max(0, restingTicks - 1);
    writeIfDue();
  }

  private void writeIfDue() {
    if (!writing
        && (!awaitingWrite.isEmpty()
            || (restingTicks == 0 && !(mark.equals(saved) && writeProblem.isEmpty())))) {
      write();
    }
  }

  private void write() {
    Stored version = mark;
    List<Consumer<Reply>> waiting = List.copyOf(awaitingWrite);
    awaitingWrite.clear();
    writing = true;
    scope.start(
        "mark",
        () -> {
          try {
            if (!diskIsSaved) {
              files.write(
                  stateDirectory + "/" + DISK + HexFormat.of().toHexDigits(disk), new byte[0]);
              diskIsSaved = true;
            }
            files.write(location + ".new", Wire.encode(Stored.class, version));
            files.move(Map.of(location + ".new", location));
            writeProblem = "";
            scope.post(() -> saved = version);
          } catch (IOException e) {
            boolean first = writeProblem.isEmpty();
            writeProblem = "cannot write to its disk: " + e.getMessage();
            if (first) {
              scope.post(onProblem);
            }
            throw e;
          }
        },
        () -> {
          writing = false;
          restingTicks = WRITE_INTERVAL_TICKS;
          Reply reply = saved.equals(version) ? new Reply.Accepted() : Reply.error(writeProblem);
          waiting.forEach(leader -> leader.accept(reply));
          writeIfDue();
        });
  }
}
