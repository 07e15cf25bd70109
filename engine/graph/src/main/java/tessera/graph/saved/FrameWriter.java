package tessera.graph.saved;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.formats.compression.Compression;
import tessera.graph.ids.RadixSort;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.RowCursor;

/**
 * Writes a file of rows. A frame holds blocks, each after its length, and then a length of 0. Each
 * row's targets are sorted, so that the gaps between them are small.
 */
final class FrameWriter {
  private static final int BLOCK_SIZE = 1 << 15;

  /** Before compression. */
  private static final int FRAME_BYTES = 8 << 20;

  private final OutputStream file;
  private final List<Manifest.Frame> frames = new ArrayList<>();
  private final List<byte[]> blocks = new ArrayList<>();
  private final RowBlocks codec = new RowBlocks();
  private final RowBatch block = new RowBatch(true);
  private final RadixSort sort = new RadixSort();
  private final long[] weightBits = new long[BLOCK_SIZE];
  private long blockBytes;

  FrameWriter(OutputStream file) {
    this.file = file;
  }

  /** The rows must be weighted. */
  List<Manifest.Frame> write(RowCursor rows) throws IOException {
    while (rows.next()) {
      rows.batch().cut(0, rows.batch().rows, BLOCK_SIZE, block, _ -> addBlock());
      if (blockBytes >= FRAME_BYTES) {
        endFrame();
      }
    }
    if (!blocks.isEmpty()) {
      endFrame();
    }
    return frames;
  }

  private void addBlock() {
    for (int edge = 0; edge < block.edges(); edge++) {
      weightBits[edge] = Double.doubleToRawLongBits(block.weights[edge]);
    }
    for (int row = 0; row < block.rows; row++) {
      sort.sort(block.targets, weightBits, block.starts[row], block.starts[row + 1]);
    }
    for (int edge = 0; edge < block.edges(); edge++) {
      block.weights[edge] = Double.longBitsToDouble(weightBits[edge]);
    }
    int length = codec.encode(block, true);
    blocks.add(Arrays.copyOf(codec.encoded(), length));
    blockBytes += length;
  }

  private void endFrame() throws IOException {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (var out =
        new DataOutputStream(Compression.ZSTD.compress(frame, Compression.Effort.FASTEST))) {
      for (byte[] each : blocks) {
        out.writeInt(each.length);
        out.write(each);
      }
      out.writeInt(0);
    }
    byte[] stored = frame.toByteArray();
    file.write(stored);
    frames.add(new Manifest.Frame(stored.length, Manifest.checksum(stored, stored.length)));
    blocks.clear();
    blockBytes = 0;
  }
}
