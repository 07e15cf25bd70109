package tessera.formats.codecs;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import tessera.formats.compression.BulkInput;

/**
 * The content of one or more zstd frames, for one thread. zstd-jni's own stream takes a file that
 * is cut short early in a later frame for a whole one. Besides its buffer, this holds the frame's
 * window: from 4 MiB to 128 MiB.
 */
final class ZstdFrames extends BulkInput {
  private static final int INPUT_BYTES = 1 << 16;

  /**
   * An empty frame that asks for a window of 4 MiB (RFC 8878, section 3.1.1). The decoder then
   * keeps a ring buffer of twice the default window, so fewer matches take its slow path around the
   * end.
   */
  private static final byte[] EMPTY_FRAME = HexFormat.of().parseHex("28b52ffd0060010000");

  private final InputStream compressed;
  private final ZstdDecompressCtx decoder = new ZstdDecompressCtx();
  private final ByteBuffer input = ByteBuffer.allocate(INPUT_BYTES).put(EMPTY_FRAME).flip();
  private boolean betweenFrames = true;

  /** After filling the output, the decoder may have more to give without further input. */
  private boolean drained = true;

  ZstdFrames(InputStream compressed) {
    this.compressed = compressed;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    ByteBuffer output = ByteBuffer.wrap(into, offset, length);
    while (length > 0 && output.position() == offset) {
      if (drained && !input.hasRemaining() && !refill()) {
        if (betweenFrames) {
          return -1;
        }
        throw new IOException("it is cut short");
      }
      betweenFrames = decoder.decompressByteBufferStream(output, input);
      drained = betweenFrames || output.hasRemaining();
    }
    return output.position() - offset;
  }

  private boolean refill() throws IOException {
    int count = compressed.read(input.array());
    input.clear().limit(Math.max(0, count));
    return count >= 0;
  }

  @Override
  public void close() {
    decoder.close();
  }
}
