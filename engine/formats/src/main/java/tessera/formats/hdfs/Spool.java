package tessera.formats.hdfs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.spi.LocalDisk;
import tessera.formats.local.UnlinkedFiles;

/**
 * A copy of the chunks that were sent, in a nameless temporary file, so that they can be sent
 * again. It is only for speed, so it gives up when it grows too large or the disk refuses.
 */
final class Spool implements AutoCloseable {
  private static final long MOST_BYTES = 256 << 20;

  private static final LocalDisk DISK = new UnlinkedFiles(temporaryDirectory());

  private final LocalFile file = new LocalFiles(DISK).create();
  private final List<LocalFile.Block<byte[]>> chunks = new ArrayList<>();
  private boolean whole = true;

  /** Whether it still has every chunk. */
  boolean isWhole() {
    return whole;
  }

  int chunks() {
    return chunks.size();
  }

  /** Adds a chunk as long as every other. */
  void add(byte[] chunk) {
    if (!whole || file.bytes() + chunk.length > MOST_BYTES) {
      close();
      return;
    }
    try {
      chunks.add(file.append(chunk, 0, chunk.length));
    } catch (LocalFile.DiskException _) {
      close();
    }
  }

  void read(int index, byte[] chunk) throws IOException {
    try {
      chunks.get(index).copyTo(chunk, 0);
    } catch (LocalFile.DiskException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    whole = false;
    file.close();
  }

  /** Many systems keep {@code /tmp} in memory, and {@code /var/tmp} on a disk. */
  private static Path temporaryDirectory() {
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
