package tessera.formats.hdfs;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.formats.local.TemporaryFiles;

/**
 * A copy of the chunks that were sent, in a nameless temporary file, so that they can be sent
 * again. It is only for speed, so it gives up when it grows too large or the disk refuses.
 */
final class Spool implements AutoCloseable {
  private static final long MOST_BYTES = 256 << 20;

  private @Nullable FileChannel file;
  private int chunks;
  private boolean whole = true;

  /** Whether it still has every chunk. */
  boolean isWhole() {
    return whole;
  }

  int chunks() {
    return chunks;
  }

  /** Adds a chunk as long as every other. */
  void add(byte[] chunk) {
    if (!whole || (chunks + 1L) * chunk.length > MOST_BYTES) {
      close();
      return;
    }
    try {
      if (file == null) {
        file = TemporaryFiles.open();
      }
      for (ByteBuffer rest = ByteBuffer.wrap(chunk); rest.hasRemaining(); ) {
        file.write(rest);
      }
      chunks++;
    } catch (IOException _) {
      close();
    }
  }

  void read(int index, byte[] chunk) throws IOException {
    for (ByteBuffer rest = ByteBuffer.wrap(chunk); rest.hasRemaining(); ) {
      if (Objects.requireNonNull(file).read(rest, (long) index * chunk.length + rest.position())
          < 0) {
        throw new EOFException();
      }
    }
  }

  @Override
  public void close() {
    whole = false;
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException _) {
      // Nothing in it is needed any more.
    }
  }
}
