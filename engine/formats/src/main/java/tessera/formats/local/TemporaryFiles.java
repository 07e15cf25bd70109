package tessera.formats.local;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Nameless files for data that is too large to keep in memory. */
public final class TemporaryFiles {
  private static final Path DIRECTORY = chooseDirectory();

  private TemporaryFiles() {}

  /** The file is gone once it is closed or the process ends. */
  public static FileChannel open() throws IOException {
    Path file = Files.createTempFile(DIRECTORY, "tessera", "");
    return FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Many systems keep {@code /tmp} in memory, and {@code /var/tmp} on a disk. */
  private static Path chooseDirectory() {
    Path usual = Path.of(System.getProperty("java.io.tmpdir"));
    Path onDisk = Path.of("/var/tmp");
    try {
      boolean inMemory =
          usual.equals(Path.of("/tmp")) && Files.getFileStore(usual).type().equals("tmpfs");
      return inMemory && Files.isWritable(onDisk) ? onDisk : usual;
    } catch (IOException _) {
      return usual;
    }
  }
}
