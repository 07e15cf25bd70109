package tessera.formats.codecs;

import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import tessera.formats.compression.BulkInput;

/**
 * The content of one or more zstd frames, for one thread. zstd-jni's own stream takes a file that
 * is cut short early in a later frame for a whole one. Besides its two buffers, this holds the
 * frame's window: from 4 MiB to 128 MiB.
 */
final class ZstdFrames extends BulkInput {
  private static final int INPUT_BYTES = 1 << 16;

  /** The size of zstd's largest block. */
  private static final int OUTPUT_BYTES = 1 << 17;

  /**
   * An empty frame that asks for a window of 4 MiB (RFC 8878, section 3.1.1). The decoder then
   * keeps a ring buffer of twice the default window, so fewer matches take its slow path around the
   * end.
   */
  private static final byte[] EMPTY_FRAME = HexFormat.of().parseHex("28b52ffd0060010000");

  private final InputStream compressed;
  private final byte[] chunk = new byte[INPUT_BYTES];
  private final ZstdDecompressCtx decoder = new ZstdDecompressCtx();
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer input = arena.allocate(INPUT_BYTES).asByteBuffer().limit(0);
  private final ByteBuffer output = arena.allocate(OUTPUT_BYTES).asByteBuffer().limit(0);
  private boolean betweenFrames = true;
  private boolean closed;

  ZstdFrames(InputStream compressed) {
    this.compressed = compressed;
    input.clear().put(EMPTY_FRAME).flip();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    while (!output.hasRemaining()) {
      // After filling the output, the decoder may have more to give without further input.
      boolean drained = betweenFrames || output.limit() < OUTPUT_BYTES;
      if (drained && !input.hasRemaining() && !refill()) {
        if (betweenFrames) {
          return -1;
        }
        throw new IOException("it is cut short");
      }
      betweenFrames = decoder.decompressDirectByteBufferStream(output.clear(), input);
      output.flip();
    }
    int count = Math.min(length, output.remaining());
    output.get(into, offset, count);
    return count;
  }

  private boolean refill() throws IOException {
    int count = compressed.read(chunk);
    input.clear().put(chunk, 0, Math.max(0, count)).flip();
    return count >= 0;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      decoder.close();
      arena.close();
    }
  }
}
