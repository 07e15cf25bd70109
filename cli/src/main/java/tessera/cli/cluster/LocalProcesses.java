package tessera.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * The processes of a cluster on one machine, however they were started.
 *
 * <p>Each creates a file named by its pid, and keeps it locked while it runs. The system drops the
 * lock when the process dies, so a pid that was reused is never taken for ours, and never killed.
 */
public record LocalProcesses(Path cluster) {
  /** Keeps this process's lock from being collected. */
  private static final List<FileLock> HELD = new ArrayList<>();

  private static final String FOLDER = "processes";

  /** A live process, and its state directory. */
  record Entry(long pid, Path state) {
    /** A killed process keeps its lock, but not its command, while its memory is freed. */
    boolean dying() {
      return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isEmpty();
    }
  }

  public void sign(Path state) throws IOException {
    Path directory = Files.createDirectories(cluster.resolve(FOLDER));
    long pid = ProcessHandle.current().pid();
    Path draft = directory.resolve(pid + ".new");
    Files.deleteIfExists(draft);
    FileChannel file = FileChannel.open(draft, CREATE, WRITE);
    HELD.add(file.lock());
    file.write(ByteBuffer.wrap(state.toRealPath().toString().getBytes(StandardCharsets.UTF_8)));
    Files.move(draft, directory.resolve(pid + ".pid"), StandardCopyOption.ATOMIC_MOVE);
  }

  /** The live processes but for this one. Forgets the dead. */
  List<Entry> call() throws IOException {
    List<Entry> alive = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(cluster.resolve(FOLDER), "*.pid")) {
      for (Path file : files) {
        long pid = Long.parseLong(file.getFileName().toString().replace(".pid", ""));
        if (pid != ProcessHandle.current().pid()) {
          stateIfAlive(file).ifPresent(state -> alive.add(new Entry(pid, state)));
        }
      }
    } catch (NoSuchFileException _) {
      // Nothing has ever run here.
    }
    return alive;
  }

  /**
   * Kills the others, waits until they are gone, and says how many there were. Nothing gentler is
   * needed: whatever a process has confirmed is on disk already.
   */
  int killAll() throws IOException {
    // Controllers first, so that none sees its workers die and records a recovery.
    List<Entry> alive = call().stream().sorted(Comparator.comparing(Entry::state)).toList();
    Stream<ProcessHandle> nodes =
        alive.stream().flatMap(entry -> ProcessHandle.of(entry.pid).stream());
    List<ProcessHandle> children = nodes.flatMap(ProcessHandle::children).toList();
    for (List<Entry> left = alive; !left.isEmpty(); left = call()) {
      for (Entry entry : left) {
        if (!ProcessHandle.of(entry.pid).map(ProcessHandle::destroyForcibly).orElse(false)
            && call().contains(entry)) {
          throw new IOException("cannot stop process " + entry.pid + "; is it another user's?");
        }
      }
      LockSupport.parkNanos(2_000_000);
    }
    awaitEnd(children);
    return alive.size();
  }

  /**
   * Waits for the children of nodes that have ended. One that has no command line any more is
   * already exiting.
   */
  static void awaitEnd(List<ProcessHandle> children) {
    for (ProcessHandle child : children) {
      while (child.isAlive() && child.info().command().isPresent()) {
        LockSupport.parkNanos(2_000_000);
      }
    }
  }

  private static synchronized Optional<Path> stateIfAlive(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
        return Optional.of(Path.of(Files.readString(file)));
      }
      Files.deleteIfExists(file);
      return Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
