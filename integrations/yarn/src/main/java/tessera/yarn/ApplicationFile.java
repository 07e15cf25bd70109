package tessera.yarn;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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

  /** The application's id, and the location of its {@link StagingDirectory}. */
  record Contents(String id, String staging) {}

  boolean exists() {
    return Files.exists(path());
  }

  void create(Contents contents) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("application", contents.id);
    properties.setProperty("staging", contents.staging);
    StringWriter text = new StringWriter();
    properties.store(text, "The YARN application that runs this cluster.");

    Path draft = directory.resolve(NAME + "." + contents.id);
    DurableFiles.write(draft, text.toString());
    try {
      publish(draft);
    } catch (FileAlreadyExistsException _) {
      throw new BadInputException(
          "another \"tessera yarn up\" has just begun in %s; wait for it, or choose another directory"
              .formatted(directory));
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
    // The staging directory will be deleted, so it must be the one that was made for this.
    if (!id.matches("application_\\d+_\\d+") || !staging.endsWith("/" + id)) {
      throw new BadInputException(path() + " is damaged");
    }
    return new Contents(id, staging);
  }

  /**
   * Deletes the cluster's settings and keys, and this file, if they are still the application's.
   */
  void clear(String id) throws IOException {
    if (exists() && read().id.equals(id)) {
      for (String name : ClusterDirectory.ENTRIES) {
        deleteTree(directory.resolve(name));
      }
      Files.deleteIfExists(path());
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
