package tessera.core.kernel.output;

import java.io.Closeable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.spi.LocalDisk;

/**
 * Unformatted fields that may yet have to be written. They fill a small buffer, which spills to a
 * temporary file in chunks of whole fields.
 */
final class HeldFields implements Closeable {
  private static final int CHUNK_BYTES = 256 << 10;

  private final LocalFile file;
  private final List<LocalFile.Block<byte[]>> spilled = new ArrayList<>();
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  HeldFields(LocalDisk disk) {
    file = new LocalFiles(disk).create();
  }

  /** Where to put a field. If this throws, all earlier fields can still be replayed. */
  ByteBuffer roomFor(int bytes) {
    if (buffer.remaining() < bytes) {
      if (buffer.position() > 0) {
        spilled.add(file.append(buffer.array(), 0, buffer.position()));
      }
      buffer =
          buffer.capacity() >= bytes
              ? buffer.clear()
              : ByteBuffer.allocate(Math.max(bytes, CHUNK_BYTES));
    }
    return buffer;
  }

  /** Hands over every chunk, oldest first. */
  void replay(Consumer<ByteBuffer> reader) {
    byte[] chunk = new byte[spilled.isEmpty() ? 0 : buffer.capacity()];
    spilled.forEach(block -> reader.accept(ByteBuffer.wrap(block.read(chunk), 0, block.length())));
    reader.accept(buffer.flip());
  }

  @Override
  public void close() {
    file.close();
  }
}
