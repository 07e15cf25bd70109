package tessera.formats.codecs;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4FrameInputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;
import tessera.formats.compression.BulkInput;

/**
 * The content of one or more lz4 frames. Each goes to a library by itself: lz4-java is the faster,
 * but cannot read linked blocks, and Commons Compress can miss that a later frame is cut short.
 */
final class Lz4Frames extends BulkInput {
  /** Enough for the magic number and the flags, or for a skippable frame's length. */
  private static final int HEAD_BYTES = 8;

  private static final int SKIPPABLE_MAGIC = 0x184d2a50;
  private static final int INDEPENDENT_BLOCKS = 0x20;

  private final InputStream compressed;
  private InputStream frame = InputStream.nullInputStream();

  /** The stream must support {@link InputStream#mark}. */
  Lz4Frames(InputStream compressed) {
    this.compressed = compressed;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = frame.read(into, offset, length);
    while (count < 0 && beginFrame()) {
      count = frame.read(into, offset, length);
    }
    return count;
  }

  private boolean beginFrame() throws IOException {
    frame = InputStream.nullInputStream();
    compressed.mark(HEAD_BYTES);
    ByteBuffer head =
        ByteBuffer.wrap(compressed.readNBytes(HEAD_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
    if (!head.hasRemaining()) {
      return false;
    } else if (head.remaining() < HEAD_BYTES) {
      throw new IOException("it is cut short");
    } else if ((head.getInt() & ~0xf) == SKIPPABLE_MAGIC) {
      compressed.skipNBytes(Integer.toUnsignedLong(head.getInt()));
      return true;
    }
    compressed.reset();
    frame =
        (head.get() & INDEPENDENT_BLOCKS) != 0
            ? new LZ4FrameInputStream(compressed, /* readSingleFrame= */ true)
            : new FramedLZ4CompressorInputStream(compressed, /* decompressConcatenated= */ false);
    return true;
  }
}
