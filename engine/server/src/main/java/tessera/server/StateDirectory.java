package tessera.server;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.core.job.Arguments;
import tessera.formats.Storage;
import tessera.net.cluster.DurableFiles;
import tessera.net.cluster.RevocationList;

/**
 * One node's disk: locked against a second process, and stamped with its cluster and its name.
 *
 * <p>Checkpoints are looked for under a worker's name, so that must outlast damage. The stamp has a
 * checksum, and is also the name of an empty file, which has no content to damage. With neither,
 * the directory is stamped as a new one; nothing else in it is trusted without its own checksum.
 */
final class StateDirectory implements Closeable {
  private static final String FORMAT = "2";
  private static final String OWNER = "owner=";
  private static final String STAMP = "node.properties";
  private static final String LOCATION = "location";

  final Path path;
  private final FileChannel lock;
  private boolean repaired;

  private StateDirectory(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  static StateDirectory lock(Path directory) throws IOException {
    Path path = resolve(directory);
    DurableFiles.createDirectory(path);
    FileChannel lock =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!acquire(lock)) {
      lock.close();
      throw new BadInputException(
          path + " is in use by another process; give each node its own state directory");
    }
    return new StateDirectory(path, lock);
  }

  /**
   * Where the system says that a path leads. A node whose state lies where {@code link/../x} leads
   * if it is shortened by name must not come back with an empty disk.
   */
  private static Path resolve(Path directory) throws IOException {
    Path byName = directory.toAbsolutePath().normalize();
    Path real = Path.of(Arguments.resolve("/", directory.toAbsolutePath().toString()));
    if (real.equals(byName) || isStamped(real) || !isStamped(byName)) {
      return real;
    }
    System.err.printf(
        "%s leads to %s, but this node's state is in %s, which it goes on using; give that path.%n",
        directory, real, byName);
    return byName;
  }

  private static boolean isStamped(Path path) throws IOException {
    return Files.isDirectory(path)
        && (Files.exists(path.resolve(STAMP)) || ownerByFileName(path).isPresent());
  }

  private static boolean acquire(FileChannel lock) throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  /**
   * Returns the node's name, after stamping a new directory or checking an old one's stamp.
   *
   * @param wantedName empty to take the directory's name, or a fresh one if it has none
   */
  String claim(String cluster, String role, String wantedName, String freshName)
      throws IOException {
    Path stamp = path.resolve(STAMP);
    Optional<String> sealed = DurableFiles.readSealed(stamp);
    Optional<String> known = sealed.isPresent() ? sealed : ownerByFileName(path);
    String name =
        known
            .map(owner -> nameOf(owner, cluster, role, wantedName))
            .orElse(wantedName.isEmpty() ? freshName : wantedName);
    if (sealed.isEmpty()) {
      repaired = Files.exists(stamp);
      String owner = OWNER + String.join(",", FORMAT, cluster, role, name);
      Files.write(path.resolve(owner), new byte[0]);
      DurableFiles.writeSealed(stamp, owner);
      DurableFiles.sync(Objects.requireNonNullElse(path.getParent(), path));
    }
    return name;
  }

  /**
   * Refuses a copy of a directory that is still where it was last used. The two would have the same
   * records and addresses, so each could take the other's workers, and delete their files.
   */
  void refuseIfCopied() throws IOException {
    Path here = path.toRealPath();
    Optional<String> last = DurableFiles.readSealed(here.resolve(LOCATION));
    if (last.equals(Optional.of(here.toUri().toString()))) {
      return;
    }
    Path original = last.map(URI::create).map(Path::of).orElse(here);
    if (DurableFiles.readSealed(original.resolve(STAMP))
            .equals(DurableFiles.readSealed(here.resolve(STAMP)))
        && !Files.isSameFile(original, here)) {
      throw new BadInputException(
          ("%s is a copy of %s, and could take over that cluster's workers."
                  + " If the copy is to replace it, remove or rename the original; for a second cluster, use backup and restore")
              .formatted(here, original));
    }
    DurableFiles.writeSealed(here.resolve(LOCATION), here.toUri().toString());
  }

  static Path revokedIn(Path state) {
    return state.resolve("revoked");
  }

  /**
   * Starts the log, shuts other users out and has revoked certificates remembered through a
   * restart, once the directory is known to be this node's.
   */
  void start(RevocationList revoked) throws IOException {
    Logs.toConsoleAnd(path);
    Storage.files().tryMakePrivate(path.toString());
    revoked.keepIn(revokedIn(path));
    if (repaired) {
      LoggerFactory.getLogger(StateDirectory.class)
          .warn("{}/node.properties was damaged, and is written again; check this disk", path);
    }
  }

  private static Optional<String> ownerByFileName(Path path) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(OWNER))
          .findFirst();
    }
  }

  private String nameOf(String owner, String cluster, String role, String wantedName) {
    String[] fields = owner.split(",", -1);
    if (fields.length != 4 || !fields[0].equals(OWNER + FORMAT)) {
      throw new BadInputException(
          path
              + " was written by another version of Tessera; use that, or another state directory");
    }
    if (!cluster.equals(fields[1])) {
      throw refusal("belongs to another cluster");
    }
    String name = fields[3];
    if (!role.equals(fields[2]) || !(wantedName.isEmpty() || wantedName.equals(name))) {
      throw refusal("belongs to " + name);
    }
    return name;
  }

  private BadInputException refusal(String reason) {
    return new BadInputException(path + " " + reason + "; choose another state directory");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
