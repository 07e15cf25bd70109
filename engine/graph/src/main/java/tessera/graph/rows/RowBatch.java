package tessera.graph.rows;

import java.util.Arrays;
import java.util.function.Consumer;
import tessera.graph.ids.Bits;

/**
 * Some rows, by column. Row {@code r} has the edges from {@code starts[r]} up to {@code starts[r +
 * 1]}. The arrays are replaced as they grow, and are usually longer than their contents.
 */
public final class RowBatch {
  /** Whether {@link #weights} is in use. If not, every edge weighs 1. */
  public final boolean weighted;

  public int rows;
  public long[] sources = new long[0];
  public int[] starts = new int[1];
  public long[] targets = new long[0];
  public double[] weights = new double[0];

  public RowBatch(boolean weighted) {
    this.weighted = weighted;
  }

  public int edges() {
    return starts[rows];
  }

  /** Rows and edges together: the unit in which batches, blocks and buffers are bounded. */
  public int size() {
    return rows + edges();
  }

  /** That of a sorted batch that has rows. */
  Extent extent() {
    return new Extent(sources[0], sources[rows - 1]);
  }

  public void clear() {
    rows = 0;
  }

  /** Makes room for so many more rows and edges. */
  public void reserve(int moreRows, int moreEdges) {
    if (sources.length < rows + moreRows) {
      sources = Arrays.copyOf(sources, rows + rows / 2 + moreRows + moreRows / 4);
      starts = Arrays.copyOf(starts, sources.length + 1);
    }
    if (moreEdges > 0 && targets.length < edges() + moreEdges) {
      targets = Arrays.copyOf(targets, edges() + edges() / 2 + moreEdges + moreEdges / 4);
      weights = Arrays.copyOf(weights, weighted ? targets.length : 0);
    }
  }

  /** Makes room for the edges that its rows claim, and one more. Their values are meaningless. */
  void reserveEdges() {
    if (targets.length <= edges()) {
      targets = new long[edges() + edges() / 4 + 1];
      weights = new double[weighted ? targets.length : 0];
    }
  }

  /** Replaces its rows by the sources and degrees of some of another's, without room for edges. */
  void outline(RowBatch other, int fromRow, int toRow) {
    clear();
    reserve(toRow - fromRow, 0);
    rows = toRow - fromRow;
    System.arraycopy(other.sources, fromRow, sources, 0, rows);
    for (int row = 1, first = other.starts[fromRow]; row <= rows; row++) {
      starts[row] = other.starts[fromRow + row] - first;
    }
  }

  /** Appends edges. Consecutive ones with the same source share a row. */
  public void addEdges(long[] from, long[] to, double[] weighing, int offset, int count) {
    reserve(count + 1, count);
    int first = edges();
    System.arraycopy(to, offset, targets, first, count);
    if (weighted) {
      System.arraycopy(weighing, offset, weights, first, count);
    }
    int row = rows;
    long previous = row > 0 ? sources[row - 1] : ~from[offset];
    for (int i = 0; i < count; i++) {
      // Without a branch: the row is written every time, and kept only if its source is new.
      long source = from[offset + i];
      sources[row] = source;
      starts[row] = first + i;
      long difference = source ^ previous;
      row += (int) ((difference | -difference) >>> 63);
      previous = source;
    }
    rows = row;
    starts[row] = first + count;
  }

  /**
   * Appends one or more rows of another batch. The first joins the last row if it has its source.
   */
  public void addRows(RowBatch other, int fromRow, int toRow) {
    int firstEdge = other.starts[fromRow];
    int count = other.starts[toRow] - firstEdge;
    reserve(toRow - fromRow, count);
    System.arraycopy(other.targets, firstEdge, targets, edges(), count);
    if (weighted) {
      System.arraycopy(other.weights, firstEdge, weights, edges(), count);
    }
    int shift = edges() - firstEdge;
    int at = rows > 0 && sources[rows - 1] == other.sources[fromRow] ? rows - 1 : rows;
    System.arraycopy(other.sources, fromRow, sources, at, toRow - fromRow);
    rows = at + toRow - fromRow;
    System.arraycopy(other.starts, fromRow + 1, starts, at + 1, toRow - fromRow);
    for (int row = at + 1; row <= rows; row++) {
      starts[row] += shift;
    }
  }

  /** Appends a row with some edges of another batch. */
  void addRow(long source, RowBatch other, int firstEdge, int count) {
    reserve(1, count);
    int at = edges();
    System.arraycopy(other.targets, firstEdge, targets, at, count);
    if (weighted) {
      System.arraycopy(other.weights, firstEdge, weights, at, count);
    }
    sources[rows] = source;
    starts[++rows] = at + count;
  }

  /** Counts more edges in the last row, or else in a new one. The caller makes room. */
  void extend(long source, int count) {
    int end = edges() + count;
    rows += rows > 0 && sources[rows - 1] == source ? 0 : 1;
    sources[rows - 1] = source;
    starts[rows] = end;
  }

  /** Appends a row without edges. */
  public void addVertex(long id) {
    reserve(1, 0);
    sources[rows] = id;
    starts[rows + 1] = starts[rows];
    rows++;
  }

  /** Passes itself on, or pieces if it is larger than this. It must have a row. */
  void cut(int maxSize, RowBatch piece, Consumer<RowBatch> pieces) {
    if (size() > maxSize) {
      cut(0, rows, maxSize, piece, pieces);
    } else {
      pieces.accept(this);
    }
  }

  /** Copies some rows into {@code piece}, at most {@code maxSize} at a time. Long rows are cut. */
  public void cut(int fromRow, int toRow, int maxSize, RowBatch piece, Consumer<RowBatch> pieces) {
    for (int row = fromRow; row < toRow; ) {
      int end = row;
      while (end < toRow && end + 1 - row + starts[end + 1] - starts[row] <= maxSize) {
        end++;
      }
      if (end > row) {
        piece.clear();
        piece.addRows(this, row, end);
        pieces.accept(piece);
      }
      for (int edge = starts[row]; end == row && edge < starts[row + 1]; edge += maxSize - 1) {
        piece.clear();
        piece.addRow(sources[row], this, edge, Math.min(maxSize - 1, starts[row + 1] - edge));
        pieces.accept(piece);
      }
      row = Math.max(end, row + 1);
    }
  }

  /**
   * Writes each edge's source to an array that is longer than {@link #edges}, as a prefix sum of
   * the differences between rows. A loop over each row's edges would mispredict its end in nearly
   * every row.
   */
  void spreadSources(long[] byEdge) {
    int edges = edges();
    Arrays.fill(byEdge, 0, edges, 0);
    long previous = 0;
    for (int row = 0; row < rows; row++) {
      byEdge[starts[row]] += sources[row] - previous;
      previous = sources[row];
    }
    long sum = 0;
    for (int edge = 0; edge < edges; edge++) {
      byEdge[edge] = sum += byEdge[edge];
    }
  }

  /** Replaces the first of some positions by the ids that they stand for. */
  static void replace(long[] positions, int count, long[] ids) {
    for (int i = 0; i < count; i++) {
      positions[i] = ids[(int) positions[i]];
    }
  }

  /** In a sorted batch, the first row from {@code fromRow} on whose source is above the id. */
  public int firstRowAbove(long id, int fromRow) {
    return Bits.firstAbove(sources, fromRow, rows, id);
  }

  /** In a sorted batch, the first row whose source is not below the id. */
  public int firstRowFrom(long id) {
    return id == 0 ? 0 : firstRowAbove(id - 1, 0);
  }
}
