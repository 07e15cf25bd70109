package tessera.graph.rows;

import tessera.core.input.LocalFile;

/**
 * Reads a block of {@link RowBlocks} a few rows at a time. Its targets stay encoded until then, so
 * a merge can have thousands of large blocks open, and a part can be cut out without decoding it.
 * One thread uses an instance for many blocks, none of which has gaps.
 */
final class BlockReader {
  /** The sources and degrees of all rows, without their edges. */
  final RowBatch outline = new RowBatch(false);

  private byte[] bytes = {};
  private boolean repeating;
  private long[] repeats = {};

  // Where the lengths of the targets begin, and the weights.
  private int lengthsAt;
  private int weightsAt;

  // The next row, its first number in the column of targets, and where the bytes of that are.
  private int row;
  private int number;
  private int at;

  /** The targets that the next row repeats. */
  private long[] repeated = {};

  void open(LocalFile.Block<byte[]> block, RowBlocks codec) {
    int length = block.length();
    bytes = bytes.length < length ? new byte[length + length / 8] : bytes;
    block.copyTo(bytes, 0);
    lengthsAt = codec.readRows(bytes, outline);
    repeating = (RowBlocks.flagsOf(bytes) & RowBlocks.REPEATS) != 0;
    if (repeating) {
      repeats = repeats.length <= outline.rows ? new long[outline.sources.length + 1] : repeats;
      lengthsAt = RowBlocks.read(bytes, lengthsAt, outline.rows, repeats);
    }
    weightsAt = length - RowBlocks.PADDING - outline.edges() * Double.BYTES;
    row = 0;
    number = 0;
    at = lengthsAt + (numbersUpTo(outline.rows) + 1) / 2;
  }

  /** The next row. */
  int row() {
    return row;
  }

  /**
   * In a block just opened: passes over the rows before this one, or before the nearest that
   * repeats no targets, since no other can be read without those before it.
   */
  void skipTowards(int wanted) {
    int first = wanted;
    while (repeating && repeats[first] > 0) {
      first--;
    }
    number = numbersUpTo(first);
    at += RowBlocks.lengthOf(bytes, lengthsAt, 0, number);
    row = first;
  }

  /** The end of the next rows that have at most this size together, but of one at least. */
  int endWithin(int size, int lastEnd) {
    int low = row + 1;
    for (int high = lastEnd; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (middle - row + outline.starts[middle] - outline.starts[row] <= size) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Replaces the batch's rows by the next ones, which are one or more. */
  void read(int end, RowBlocks codec, RowBatch batch) {
    batch.outline(outline, row, end);
    batch.reserveEdges();
    int count = numbersUpTo(end);
    long[] differences = repeating ? codec.column(count) : batch.targets;
    at = RowBlocks.read(bytes, lengthsAt, number, count, at, differences);
    if (repeating) {
      System.arraycopy(repeated, 0, batch.targets, 0, (int) repeats[row]);
      RowBlocks.fillInRepeats(batch, repeats, row, differences);
      int kept = end < outline.rows ? (int) repeats[end] : 0;
      repeated = repeated.length < kept ? new long[2 * kept] : repeated;
      System.arraycopy(batch.targets, batch.starts[batch.rows - 1], repeated, 0, kept);
    } else {
      codec.addSources(batch);
    }
    RowBlocks.readWeights(bytes, weightsAt + outline.starts[row] * Double.BYTES, batch);
    number += count;
    row = end;
  }

  /**
   * After {@link #skipTowards}: makes a block of the next rows, by copying the bytes of their
   * edges. Returns its length in {@link RowBlocks#encoded}, and leaves the rows' outline in the
   * batch.
   */
  int cut(int end, RowBlocks codec, RowBatch rows) {
    rows.outline(outline, row, end);
    int flags = RowBlocks.flagsOf(bytes);
    // Only the first source can take more bytes than it did.
    byte[] into = codec.buffer(bytes.length + Long.BYTES);
    codec.writeHeader(rows.rows, rows.edges(), flags);
    int length = codec.writeRows(rows);
    if (repeating) {
      long[] own = codec.column(rows.rows);
      System.arraycopy(repeats, row, own, 0, rows.rows);
      length = RowBlocks.write(own, rows.rows, into, length);
    }
    int count = numbersUpTo(end);
    length = RowBlocks.copyLengths(bytes, lengthsAt, number, count, into, length);
    int targetBytes = RowBlocks.lengthOf(bytes, lengthsAt, number, number + count);
    System.arraycopy(bytes, at, into, length, targetBytes);
    length += targetBytes;
    if ((flags & RowBlocks.WEIGHTS) != 0) {
      int first = weightsAt + outline.starts[row] * Double.BYTES;
      System.arraycopy(bytes, first, into, length, rows.edges() * Double.BYTES);
      length += rows.edges() * Double.BYTES;
    }
    return length;
  }

  /** How many numbers the column of targets has for the next rows. */
  private int numbersUpTo(int end) {
    int count = outline.starts[end] - outline.starts[row];
    for (int each = row; repeating && each < end; each++) {
      count -= (int) repeats[each];
    }
    return count;
  }
}
