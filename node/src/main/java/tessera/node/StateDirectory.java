package tessera.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Supplier;
import tessera.api.BadInputException;
import tessera.node.cluster.DurableFiles;

/** One node's disk: locked against a second process, and stamped with its cluster and its name. */
final class StateDirectory implements Closeable {
  private static final String FORMAT = "1";

  private final Path path;
  private final FileChannel lock;

  private StateDirectory(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  static StateDirectory lock(Path directory) throws IOException {
    Path path = directory.toAbsolutePath().normalize();
    if (Files.exists(path) && !Files.isDirectory(path)) {
      throw new BadInputException(path + " is not a directory");
    }
    Files.createDirectories(path);
    FileChannel lock =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!acquire(lock)) {
      lock.close();
      throw new BadInputException(
          path + " is in use by another process; give each node its own state directory");
    }
    return new StateDirectory(path, lock);
  }

  private static boolean acquire(FileChannel lock) throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  Path path() {
    return path;
  }

  /**
   * Returns the node's name, after stamping a new directory or checking an old one's stamp.
   *
   * @param wantedName empty to take the directory's name, or a fresh one if it has none
   */
  String claim(String cluster, String role, String wantedName, Supplier<String> freshName)
      throws IOException {
    Path stamp = path.resolve("node.properties");
    if (!Files.exists(stamp)) {
      String name = wantedName.isEmpty() ? freshName.get() : wantedName;
      DurableFiles.write(
          stamp,
          "format=" + FORMAT + "\ncluster=" + cluster + "\nrole=" + role + "\nname=" + name + "\n");
      DurableFiles.sync(Objects.requireNonNullElse(path.getParent(), path));
      return name;
    }
    Properties owner = DurableFiles.readProperties(stamp);
    String name = owner.getProperty("name", "");
    if (!FORMAT.equals(owner.getProperty("format")) || name.isEmpty()) {
      throw refusal("was written by another version of Tessera");
    }
    if (!cluster.equals(owner.getProperty("cluster"))) {
      throw refusal("belongs to another cluster");
    }
    if (!role.equals(owner.getProperty("role"))
        || !(wantedName.isEmpty() || wantedName.equals(name))) {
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
