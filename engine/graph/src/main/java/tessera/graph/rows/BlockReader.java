package tessera.graph.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.internal.Varints;

/**
 * Reads a block of {@link RowBlocks} a row at a time. Its targets stay encoded until then, so a
 * merge can have thousands of large blocks open, and a part can be cut out without decoding it. One
 * thread uses an instance for many blocks, none of which has gaps.
 */
final class BlockReader {
  private static final int TRANSLATED_AT_ONCE = 512;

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

  private int end;
  private long @Nullable [] ids;

  // The ids of the targets that the rows up to an end do not repeat.
  private long[] translated = {};
  private int translatedEnd;
  private int nextTranslated;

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

  /**
   * In a block just opened: goes to the first of these sources, and says whether it has any.
   *
   * @param byPosition the ids, if its rows have positions in their place
   */
  boolean select(Extent wanted, long @Nullable [] byPosition) {
    ids = byPosition;
    translatedEnd = 0;
    int first = outline.firstRowFrom(wanted.first());
    end = outline.firstRowAbove(wanted.last(), first);
    if (first == end) {
      return false;
    }
    skipTowards(first);
    if (row < first) {
      for (RowBatch skipped = new RowBatch(false); row < first; skipped.clear()) {
        appendRow(0, skipped);
      }
    }
    return true;
  }

  /** The next row's. */
  long source() {
    long source = outline.sources[row];
    return ids == null ? source : ids[(int) source];
  }

  /** The next row's. */
  int degree() {
    return outline.starts[row + 1] - outline.starts[row];
  }

  /**
   * Adds the next row to a batch, or to its last row if that has this source. Returns whether any
   * of the {@linkplain #select selected} rows is left.
   */
  boolean appendRow(long source, RowBatch batch) {
    int degree = degree();
    int first = batch.edges();
    int known = repeating ? (int) repeats[row] : 0;
    batch.reserve(1, degree);
    batch.extend(source, degree);
    long[] targets = batch.targets;
    System.arraycopy(repeated, 0, targets, first, known);
    if (ids == null) {
      decode(outline.sources[row], targets, first + known, first + degree);
    } else {
      if (row >= translatedEnd) {
        translate(ids);
      }
      System.arraycopy(translated, nextTranslated, targets, first + known, degree - known);
      nextTranslated += degree - known;
    }
    if (batch.weighted) {
      int offset = weightsAt + outline.starts[row] * Double.BYTES;
      RowBlocks.readWeights(bytes, offset, batch.weights, first, degree);
    }
    if (++row == end) {
      ids = null;
      return false;
    }
    int kept = repeating ? (int) repeats[row] : 0;
    if (kept > known) {
      repeated = repeated.length < kept ? Arrays.copyOf(repeated, kept + kept / 4) : repeated;
      System.arraycopy(targets, first + known, repeated, known, kept - known);
    }
    return true;
  }

  /** Many rows' targets are looked up in one short loop, so that the cache misses overlap. */
  private void translate(long[] byPosition) {
    int count = 0;
    for (translatedEnd = row; translatedEnd < end && count < TRANSLATED_AT_ONCE; translatedEnd++) {
      int own = outline.starts[translatedEnd + 1] - outline.starts[translatedEnd];
      own -= repeating ? (int) repeats[translatedEnd] : 0;
      if (translated.length < count + own) {
        translated = Arrays.copyOf(translated, count + own + own / 4 + TRANSLATED_AT_ONCE / 4);
      }
      decode(outline.sources[translatedEnd], translated, count, count += own);
    }
    RowBatch.replace(translated, count, byPosition);
    nextTranslated = 0;
  }

  private void decode(long source, long[] targets, int from, int to) {
    byte[] block = bytes;

    int next = at;
    int nibble = 2 * lengthsAt + number - from;
    for (int edge = from; edge < to; edge++) {
      int length = (block[(nibble + edge) >> 1] >> (4 * ((nibble + edge) & 1))) & 15;
      targets[edge] = source + Varints.unzigzag(RowBlocks.numberAt(block, next, length));
      next += length;
    }
    at = next;
    number += to - from;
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
