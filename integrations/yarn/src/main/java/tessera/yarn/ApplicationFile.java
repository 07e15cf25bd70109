package tessera.yarn;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Properties;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.DurableFiles;

/**
 * The file that says which application a cluster directory belongs to. Commands may run at once, so
 * only one can make it, and the directory is cleared only for the application that it names.
 */
record ApplicationFile(Path directory) {
  private static final String NAME = "yarn.properties";
  private static final String LOCK = ".yarn.lock";
  private static final String ID = "application_\\d+_\\d+";

  /**
   * The application's id, and the location of its {@link StagingDirectory}.
   *
   * @param inheritedStore the store, if that is in an earlier application's directory; or empty
   */
  record Contents(String id, String staging, String inheritedStore) {
    Contents(String id, String staging) {
      this(id, staging, "");
    }
  }

  boolean exists() {
    return Files.exists(path());
  }

  private static String textOf(Contents contents) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("application", contents.id);
    properties.setProperty("staging", contents.staging);
    if (!contents.inheritedStore.isEmpty()) {
      properties.setProperty("store", contents.inheritedStore);
    }
    StringWriter text = new StringWriter();
    properties.store(text, "The YARN application that runs this cluster.");
    return text.toString();
  }

  /**
   * Names the successor of an application that has ended, and deletes its settings and keys. The
   * store is named at every moment. The caller holds the {@link #lock}.
   */
  void replace(Contents contents) throws IOException {
    DurableFiles.write(path(), textOf(contents));
    deleteCluster();
  }

  /** Keeps other commands from taking an application that is yet to be submitted for ended. */
  FileChannel lock() throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw anotherHasBegun();
    }
    return channel;
  }

  private BadInputException anotherHasBegun() {
    return new BadInputException(
        "another \"tessera yarn up\" has just begun in %s; wait for it, or choose another directory"
            .formatted(directory));
  }

  void create(Contents contents) throws IOException {
    Path draft = directory.resolve(NAME + "." + contents.id);
    DurableFiles.write(draft, textOf(contents));
    try {
      publish(draft);
    } catch (FileAlreadyExistsException _) {
      throw anotherHasBegun();
    } finally {
      Files.deleteIfExists(draft);
    }
    DurableFiles.sync(directory);
  }

  /**
   * Only a link both claims a name and fills it in one step, but not every file system has links.
   */
  private void publish(Path draft) throws IOException {
    try {
      Files.createLink(path(), draft);
    } catch (IOException | UnsupportedOperationException _) {
      publishWithoutLink(draft);
    }
  }

  /** A move alone would first look for the name, and then replace whatever has come since. */
  void publishWithoutLink(Path draft) throws IOException {
    Files.createFile(path());
    Files.move(draft, path(), StandardCopyOption.ATOMIC_MOVE);
  }

  Contents read() throws IOException {
    if (!exists()) {
      throw new BadInputException(
          directory + " holds no cluster on YARN; start one with \"tessera yarn up\"");
    }
    Properties properties = DurableFiles.readProperties(path());
    String id = properties.getProperty("application", "");
    String staging = properties.getProperty("staging", "");
    String store = properties.getProperty("store", "");
    // The directories will be deleted, so they must be those that were made for this.
    if (!id.matches(ID)
        || !staging.endsWith("/" + id)
        || !store.matches("|.*/" + ID + "/" + StagingDirectory.STORE)) {
      throw new BadInputException(path() + " is damaged");
    }
    return new Contents(id, staging, store);
  }

  /**
   * Deletes the cluster's settings and keys, and this file, if they are still the application's.
   */
  void clear(String id) throws IOException {
    if (exists() && read().id.equals(id)) {
      deleteCluster();
      Files.deleteIfExists(directory.resolve(LOCK));
      Files.deleteIfExists(path());
    }
  }

  private void deleteCluster() throws IOException {
    for (String name : ClusterDirectory.ENTRIES) {
      deleteTree(directory.resolve(name));
    }
  }

  /** Removes symbolic links without following them. */
  private static void deleteTree(Path root) throws IOException {
    if (Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> all = Files.walk(root)) {
        for (Path each : all.toList().reversed()) {
          Files.deleteIfExists(each);
        }
      }
    }
  }

  private Path path() {
    return directory.resolve(NAME);
  }
}
