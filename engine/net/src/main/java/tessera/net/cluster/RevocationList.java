package tessera.net.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The serials of the certificates that this process knows to be revoked. The set only grows, so
 * nodes can pass theirs to each other in any order and all end with the same. Safe for any thread.
 */
public final class RevocationList {
  private final Set<Long> serials = ConcurrentHashMap.newKeySet();
  private final List<Consumer<List<Long>>> listeners = new CopyOnWriteArrayList<>();

  public boolean contains(long serial) {
    return serials.contains(serial);
  }

  public int size() {
    return serials.size();
  }

  public List<Long> all() {
    return List.copyOf(serials);
  }

  /** Tells the listeners, on this thread, of those that were not known. */
  public void addAll(Collection<Long> revoked) {
    List<Long> added = revoked.stream().filter(serials::add).toList();
    if (!added.isEmpty()) {
      listeners.forEach(listener -> listener.accept(added));
    }
  }

  public void addListener(Consumer<List<Long>> listener) {
    listeners.add(listener);
  }

  public void removeListener(Consumer<List<Long>> listener) {
    listeners.remove(listener);
  }

  /**
   * Reads what an earlier process left in the file, and keeps it up to date. A restarted node then
   * refuses a revoked one even before it has heard from any other.
   */
  public void keepIn(Path file) throws IOException {
    read(file);
    addListener(added -> startDaemon("save-revoked", () -> save(file)));
  }

  /** Reads the file that another process keeps, now and once a second from now on. */
  public void follow(Path file) throws IOException {
    read(file);
    startDaemon("follow-revoked", () -> reread(file));
  }

  /** Reads a file of {@link #noteIn}, but for lines that are damaged. */
  void readNotes(Path file) {
    try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
      addAll(
          lines
              .filter(line -> line.matches("[0-9a-f]{16}"))
              .map(HexFormat::fromHexDigitsToLong)
              .toList());
    } catch (IOException | UncheckedIOException e) {
      // There are none yet. Every node that this process talks to tells it of revocations.
    }
  }

  /** Appends a line for each new serial. Any number of clients, also Python's, share the file. */
  void noteIn(Path file) {
    addListener(
        added -> {
          try {
            Files.write(
                file, added.stream().map(HexFormat.of()::toHexDigits).toList(), CREATE, APPEND);
          } catch (IOException e) {
            // Credentials are often mounted read-only. This process still knows.
          }
        });
  }

  private static void startDaemon(String name, Runnable action) {
    Thread thread = new Thread(action, name);
    thread.setDaemon(true);
    thread.start();
  }

  private void reread(Path file) {
    while (true) {
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      try {
        read(file);
      } catch (IOException e) {
        // Every node that this process talks to tells it of revocations too.
      }
    }
  }

  private void read(Path file) throws IOException {
    DurableFiles.readSealed(file)
        .map(line -> Stream.of(line.split(" ")).map(HexFormat::fromHexDigitsToLong).toList())
        .ifPresent(this::addAll);
  }

  private synchronized void save(Path file) {
    try {
      DurableFiles.writeSealed(
          file, serials.stream().map(HexFormat.of()::toHexDigits).collect(Collectors.joining(" ")));
    } catch (IOException e) {
      LoggerFactory.getLogger(RevocationList.class)
          .warn(
              "cannot save {}; after a restart, other nodes will supply it: {}",
              file,
              e.toString());
    }
  }
}
