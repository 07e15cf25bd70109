package tessera.core.kernel.output;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.OutputServices;

/**
 * Unformatted fields that may yet have to be written. They fill a small buffer, which spills to a
 * temporary file in chunks of whole fields.
 */
final class HeldFields implements Closeable {
  private static final int CHUNK_BYTES = 256 << 10;

  private final OutputServices services;
  private final List<Integer> spilledLengths = new ArrayList<>();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private @Nullable SeekableByteChannel spilled;

  HeldFields(OutputServices services) {
    this.services = services;
  }

  /** Where to put a field. If this throws, all earlier fields can still be replayed. */
  ByteBuffer roomFor(int bytes) throws IOException {
    if (buffer.remaining() < bytes) {
      spill();
      buffer =
          buffer.capacity() >= bytes
              ? buffer.clear()
              : ByteBuffer.allocate(Math.max(bytes, CHUNK_BYTES));
    }
    return buffer;
  }

  private void spill() throws IOException {
    if (buffer.position() == 0) {
      return;
    }
    if (spilled == null) {
      spilled = services.temporaryFile();
    }
    for (ByteBuffer rest = buffer.duplicate().flip(); rest.hasRemaining(); ) {
      spilled.write(rest);
    }
    spilledLengths.add(buffer.position());
  }

  /** Hands over every chunk, oldest first. */
  void replay(Consumer<ByteBuffer> reader) throws IOException {
    if (spilled != null) {
      spilled.position(0);
      ByteBuffer chunk = ByteBuffer.allocate(buffer.capacity());
      for (int length : spilledLengths) {
        for (chunk.clear().limit(length); chunk.hasRemaining(); ) {
          if (spilled.read(chunk) < 0) {
            throw new EOFException("a temporary file was cut short");
          }
        }
        reader.accept(chunk.flip());
      }
    }
    reader.accept(buffer.flip());
  }

  @Override
  public void close() throws IOException {
    if (spilled != null) {
      spilled.close();
    }
  }
}
