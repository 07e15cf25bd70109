package tessera.graph.saved;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import tessera.graph.ids.RadixSort;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.RowCursor;
import tessera.internal.ByteSink;

/**
 * Writes a file of rows. A frame holds blocks, each after its length, and then a length of 0. Each
 * row's targets are sorted, so that the gaps between them are small.
 */
final class FrameWriter {
  private static final int BLOCK_SIZE = 1 << 15;

  /** Before compression. */
  private static final int FRAME_BYTES = 8 << 20;

  private final PageWriter file;
  private final boolean weighted;
  private final RowBlocks codec = new RowBlocks();
  private final RowBatch block;
  private final RadixSort sort = new RadixSort();
  private final long[] weightBits = new long[BLOCK_SIZE];
  private final ByteSink page = new ByteSink(0);
  private long firstSource;

  FrameWriter(PageWriter file, boolean weighted) {
    block = new RowBatch(weighted);
    this.weighted = weighted;
    this.file = file;
  }

  List<GraphManifest.Frame> write(RowCursor rows) throws IOException {
    List<GraphManifest.Frame> frames = new ArrayList<>();
    for (boolean more = rows.next(); more; ) {
      for (; more && file.frameContent() < FRAME_BYTES; more = rows.next()) {
        rows.batch().cut(0, rows.batch().rows, BLOCK_SIZE, block, _ -> writeBlock());
      }
      page.writeInt(0);
      endPage();
      frames.add(file.endFrame());
    }
    return frames;
  }

  private void endPage() {
    try {
      file.write(page, firstSource, new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    page.clear();
  }

  private void writeBlock() {
    if (page.length() >= PageWriter.PAGE_BYTES) {
      endPage();
    }
    if (page.length() == 0) {
      firstSource = block.sources[0];
    }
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
    page.writeInt(length);
    page.write(codec.encoded(), 0, length);
  }
}
