package tessera.net.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Reader;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.protocol.encoding.Bytes;

/** Small files that say who a cluster or a node is. Only their owner can read them. */
public final class DurableFiles {
  private static final int STICKY = 01000;

  private DurableFiles() {}

  /** After a loss of power the file is as it was before, or whole. */
  public static void write(Path file, String text) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.deleteIfExists(draft);
    Files.createFile(
        draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(draft, text);
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Makes a directory that the user has named, if it is not there. Refuses a file. */
  public static Path createDirectory(Path directory) throws IOException {
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new BadInputException(directory + " is a file, not a directory");
    }
    return Files.createDirectories(directory);
  }

  public static boolean isMissingOrEmpty(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return !Files.exists(directory);
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.findAny().isEmpty();
    }
  }

  /** Makes a directory, or takes one that is there, which only its owner can enter. */
  static void createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  /**
   * As {@link #createDirectory}, and lets only its owner enter, unless it is for all users, as /tmp
   * is. A volume may have another owner, so a failure of that is only logged.
   */
  static void createDirectoryForOwner(Path directory) throws IOException {
    createDirectory(directory);
    try {
      if (((Integer) Files.getAttribute(directory, "unix:mode") & STICKY) != 0) {
        throw new IOException("it is for all users");
      }
      createPrivateDirectory(directory);
    } catch (IOException | UnsupportedOperationException e) {
      LoggerFactory.getLogger(DurableFiles.class)
          .warn("other users may be able to read {}: {}", directory, e.toString());
    }
  }

  /** Writes one line, and after it a line with its checksum. */
  public static void writeSealed(Path file, String line) throws IOException {
    write(file, sealed(line));
  }

  /** The line that {@link #writeSealed} wrote; empty if the file is missing or damaged. */
  public static Optional<String> readSealed(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    String text = new String(Files.readAllBytes(file), UTF_8);
    return text.lines().findFirst().filter(line -> sealed(line).equals(text));
  }

  private static String sealed(String line) {
    byte[] bytes = line.getBytes(UTF_8);
    return "%s\nchecksum=%08x\n".formatted(line, Bytes.checksum(bytes, bytes.length));
  }

  /** Forces a file's content, or a directory's names, to the disk. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  public static Properties readProperties(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file, UTF_8)) {
      properties.load(reader);
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw new BadInputException(file + " is damaged: " + e.getMessage());
    }
    return properties;
  }
}
