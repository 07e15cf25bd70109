package tessera.graph.rows;

import java.util.List;
import tessera.core.stage.Result;

/**
 * Writes the sources and degrees of a partition's rows once more, in blocks of their own. The first
 * pass of a layout needs no more, and then reads a few percent of the rows' bytes.
 */
final class Outline {
  /** Of a result. Its blocks are in the form of {@link RowBlocks}, and end before the targets. */
  static final int SECTION = -3;

  /** With shorter rows it would add much to what is stored and moved. */
  private static final int MIN_MEAN_DEGREE = 16;

  private static final int MAX_ROWS = 1 << 14;
  private static final int MAX_EDGES = 1 << 30;

  private final RowBlocks codec = new RowBlocks();
  private final RowBatch unwritten = new RowBatch(false);
  private final Result.Writer output;

  Outline(Result.Writer output) {
    this.output = output;
  }

  /** Whether the rows that are merged of these blocks should have one. */
  static boolean pays(List<StoredBlock> blocks) {
    return blocks.stream().mapToLong(each -> each.edges() - MIN_MEAN_DEGREE * each.rows()).sum()
        > 0;
  }

  /** Takes every block of the rows, in order. */
  void add(RowBatch rows) {
    unwritten.reserve(rows.rows, 0);
    for (int row = 0; row < rows.rows; row++) {
      unwritten.extend(rows.sources[row], rows.starts[row + 1] - rows.starts[row]);
    }
    if (unwritten.rows >= MAX_ROWS || unwritten.edges() >= MAX_EDGES) {
      flush();
    }
  }

  void flush() {
    if (unwritten.rows > 0) {
      int length = codec.encodeOutline(unwritten) + RowBlocks.PADDING;
      Extent extent = unwritten.extent();
      output.add(SECTION, extent.first(), extent.last(), 0, codec.encoded(), 0, length);
      unwritten.clear();
    }
  }
}
