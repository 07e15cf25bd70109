package tessera.formats.parsed;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import tessera.formats.compression.Compression;
import tessera.internal.ByteSink;
import tessera.internal.ByteSource;
import tessera.protocol.encoding.ByteWriter;

/**
 * A zstd frame in a saved input. It holds blocks, each after its length, and then a length of 0.
 */
public final class SavedBlocks {
  /** Takes a block, whose array is used again for the next. */
  @FunctionalInterface
  public interface Visitor {
    void accept(ByteSource block) throws IOException;
  }

  private final DataOutputStream frame;
  private long storedBytes;

  /** Begins a frame. */
  public SavedBlocks(OutputStream part) throws IOException {
    OutputStream counted =
        ByteWriter.streamTo(
            (bytes, offset, length) -> {
              part.write(bytes, offset, length);
              storedBytes += length;
            });
    frame = new DataOutputStream(Compression.ZSTD.compress(counted, Compression.Effort.FASTEST));
  }

  /** The block must not be empty. */
  public void add(ByteSink block) {
    try {
      frame.writeInt(block.length());
      frame.write(block.array(), 0, block.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns how many bytes of the part the frame takes. */
  public long finish() throws IOException {
    frame.writeInt(0);
    frame.close();
    return storedBytes;
  }

  public static void read(InputStream stored, Visitor visitor) throws IOException {
    try (var in = new DataInputStream(Compression.ZSTD.decompress(stored))) {
      byte[] buffer = {};
      for (int length = in.readInt(); length > 0; length = in.readInt()) {
        buffer = buffer.length < length ? new byte[length] : buffer;
        in.readFully(buffer, 0, length);
        visitor.accept(new ByteSource(buffer, 0, length));
      }
    }
  }
}
