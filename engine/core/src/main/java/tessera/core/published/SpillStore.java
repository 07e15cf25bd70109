package tessera.core.published;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.OutputServices;

/**
 * Chunks of bytes: the first few in memory, and the rest in a temporary file. Safe for any thread.
 */
final class SpillStore {
  /** The JDK copies through a native buffer as large as the call, which each thread then keeps. */
  private static final int MAX_BYTES_A_CALL = 1 << 18;

  /** The position is an index into the chunks in memory, or an offset in the file. */
  record Chunk(boolean spilled, long position, int length, int crc) {}

  private final OutputServices services;
  private final List<byte[]> held = new ArrayList<>();
  private long freeMemoryBytes;
  private @Nullable SeekableByteChannel file;
  private long fileBytes;
  private boolean closed;

  SpillStore(OutputServices services, long memoryBytes) {
    this.services = services;
    freeMemoryBytes = memoryBytes;
  }

  synchronized Chunk add(byte[] bytes, int length) throws IOException {
    if (length <= freeMemoryBytes) {
      freeMemoryBytes -= length;
      held.add(Arrays.copyOf(bytes, length));
      return new Chunk(false, held.size() - 1, length, 0);
    }
    SeekableByteChannel channel = file().position(fileBytes);
    for (int done = 0; done < length; ) {
      done += channel.write(slice(bytes, done, length));
    }
    fileBytes += length;
    return new Chunk(true, fileBytes - length, length, checksum(bytes, length));
  }

  /** The result must not be changed. */
  synchronized byte[] read(Chunk chunk) throws IOException {
    if (!chunk.spilled) {
      return held.get((int) chunk.position);
    }
    byte[] bytes = new byte[chunk.length];
    SeekableByteChannel channel = file().position(chunk.position);
    for (int done = 0, count = 0; done < bytes.length && count >= 0; done += count) {
      count = channel.read(slice(bytes, done, bytes.length));
    }
    if (checksum(bytes, bytes.length) != chunk.crc) {
      throw new IOException("a temporary file of published rows is corrupt");
    }
    return bytes;
  }

  synchronized void close() {
    closed = true;
    held.clear();
    try (SeekableByteChannel _ = file) {
      file = null;
    } catch (IOException _) {
      // The file has no name, so it goes with the process at the latest.
    }
  }

  private SeekableByteChannel file() throws IOException {
    if (closed) {
      throw new IOException("the temporary file of published rows is closed");
    }
    if (file == null) {
      file = services.temporaryFile();
    }
    return file;
  }

  private static ByteBuffer slice(byte[] bytes, int from, int to) {
    return ByteBuffer.wrap(bytes, from, Math.min(to - from, MAX_BYTES_A_CALL));
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
