package tessera.graph.saved;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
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
  private final boolean weighted;
  private final RowBlocks codec = new RowBlocks();
  private final RowBatch block;
  private final RadixSort sort = new RadixSort();
  private final long[] weightBits = new long[BLOCK_SIZE];

  FrameWriter(OutputStream file, boolean weighted) {
    block = new RowBatch(weighted);
    this.weighted = weighted;
    this.file = file;
  }

  List<GraphManifest.Frame> write(RowCursor rows) throws IOException {
    List<GraphManifest.Frame> frames = new ArrayList<>();
    for (boolean more = rows.next(); more; ) {
      CRC32C checksum = new CRC32C();
      DataOutputStream stored = new DataOutputStream(new CheckedOutputStream(file, checksum));
      try (var frame =
          new DataOutputStream(Compression.ZSTD.compress(stored, Compression.Effort.FASTEST))) {
        for (; more && frame.size() < FRAME_BYTES; more = rows.next()) {
          rows.batch().cut(0, rows.batch().rows, BLOCK_SIZE, block, _ -> writeBlock(frame));
        }
        frame.writeInt(0);
      }
      frames.add(new GraphManifest.Frame(stored.size(), (int) checksum.getValue()));
    }
    return frames;
  }

  private void writeBlock(DataOutputStream frame) {
    for (int edge = 0; weighted && edge < block.edges(); edge++) {
      weightBits[edge] = Double.doubleToRawLongBits(block.weights[edge]);
    }
    for (int row = 0; row < block.rows; row++) {
      sort.sort(block.targets, weightBits, block.starts[row], block.starts[row + 1]);
    }
    for (int edge = 0; weighted && edge < block.edges(); edge++) {
      block.weights[edge] = Double.longBitsToDouble(weightBits[edge]);
    }
    int length = codec.encode(block, true);
    try {
      frame.writeInt(length);
      frame.write(codec.encoded(), 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
