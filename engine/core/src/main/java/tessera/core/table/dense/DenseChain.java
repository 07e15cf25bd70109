package tessera.core.table.dense;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.core.table.partition.Segment;
import tessera.protocol.WireException;

/**
 * The saved form of a {@link DensePartition}: one whole segment, then deltas until they add up to
 * half of it or grow too many.
 *
 * <p>A segment is the number of elements, a list of blocks with values, and a list of blocks that
 * only name what the last round changed. A block is a bitmap word's place, the word, and a {@link
 * PackedBlock} of the elements that it names. Since format 11, a {@linkplain DenseValues narrow}
 * version is saved by position, and its segment is known by having fewer elements.
 */
final class DenseChain {
  private static final int MAX_SEGMENTS = 128;
  private static final long[] BITS = LongStream.range(0, Long.SIZE).map(bit -> 1L << bit).toArray();

  private final long identity;
  private final long[] unsaved;
  private int segments;
  private long deltaElements;

  /** Whether the newest segment names changes, which a quiet round must then take back. */
  private boolean savedChanges;

  // The latest segment, and what it reads besides the partition's own values.
  private volatile @Nullable PackedSegment latest;
  private final long[] pinnedElements;
  private final long[] pinnedChanges;

  DenseChain(long identity, int words) {
    this.identity = identity;
    unsaved = new long[words];
    pinnedElements = new long[words];
    pinnedChanges = new long[words];
  }

  void noteChanges(int word, long changed) {
    unsaved[word] |= changed;
  }

  /** Must be called before the values that the last segment was made from are changed. */
  void detach() {
    PackedSegment segment = latest;
    if (segment != null) {
      segment.prepare();
    }
  }

  /** Makes the next segment a whole one. */
  void restart() {
    segments = 0;
  }

  /** The next segment of a table that lasts. */
  Segment next(long[] values, long[] changed) {
    long count = Arrays.stream(unsaved).map(Long::bitCount).sum();
    if (segments > 0 && count == 0 && !savedChanges) {
      return Segment.NONE;
    }
    savedChanges = Arrays.stream(changed).anyMatch(word -> word != 0);
    System.arraycopy(changed, 0, pinnedChanges, 0, changed.length);
    deltaElements += count;
    boolean whole = segments % MAX_SEGMENTS == 0 || 2 * deltaElements > values.length;
    if (whole) {
      Arrays.fill(pinnedElements, -1);
      deltaElements = 0;
    } else {
      System.arraycopy(unsaved, 0, pinnedElements, 0, unsaved.length);
    }
    Arrays.fill(unsaved, 0);
    segments = whole ? 1 : segments + 1;
    return segmentOf(values, whole, pinnedChanges);
  }

  /**
   * The only segment of a table of one round. The exceptions take the place of the changes, and
   * must not change.
   */
  Segment replaceWith(long[] values, long[] elements, long[] exceptions) {
    System.arraycopy(elements, 0, pinnedElements, 0, elements.length);
    return segmentOf(values, true, exceptions);
  }

  /** The same for a narrow version, which has no exceptions. */
  Segment replaceWith(long[] narrow) {
    Arrays.fill(pinnedElements, 0);
    Arrays.fill(pinnedElements, 0, Math.ceilDiv(narrow.length, Long.SIZE), -1);
    return segmentOf(narrow, true, new long[0]);
  }

  private Segment segmentOf(long[] values, boolean whole, long[] changes) {
    PackedSegment segment = new PackedSegment(() -> new Packer(values, whole, changes), whole);
    latest = segment;
    return new Segment(whole ? Integer.MAX_VALUE : 0, 0, segment, segment::release);
  }

  long bytes() {
    PackedSegment segment = latest;
    return 5L * Long.BYTES * unsaved.length + (segment == null ? 0 : segment.bytes());
  }

  /** One pass over a segment's two lists. */
  private final class Packer implements PackedSegment.Packer {
    private final long[] values;
    private final boolean whole;
    private final long[] changes;
    private final long[] block = new long[Long.SIZE];
    private final BitOutput out;
    private int listsDone;
    private int word;
    private int previous = -1;

    Packer(long[] values, boolean whole, long[] changes) {
      this.values = values;
      this.whole = whole;
      this.changes = changes;
      out = new BitOutput(whole ? values.length : 256);
      out.writeSized(values.length);
    }

    @Override
    public BitOutput output() {
      return out;
    }

    @Override
    public boolean fill() {
      while (out.hasRoom()) {
        if (listsDone == 2) {
          out.finish();
          return false;
        }
        long[] words = listsDone == 0 ? pinnedElements : changes;
        word = nextNonZero(words, word);
        if (word < words.length) {
          writeBlock();
          word++;
        } else {
          out.writeFlag(false);
          listsDone++;
          word = 0;
          previous = -1;
        }
      }
      return true;
    }

    private void writeBlock() {
      boolean withValues = listsDone == 0;
      long elements = changesOrValues(withValues);
      if (elements != 0) {
        writeWord(word - previous - 1, elements, out);
        if (withValues) {
          PackedBlock.write(block, Long.bitCount(elements), out);
        }
        previous = word;
      }
    }

    private long changesOrValues(boolean withValues) {
      if (!withValues) {
        return changes[word];
      }
      return gather(values, word, whole ? present(values, word) : pinnedElements[word], block);
    }
  }

  private static int nextNonZero(long[] words, int from) {
    int at = from;
    while (at < words.length && words[at] == 0) {
      at++;
    }
    return at;
  }

  /** Which of a word's elements are not the identity. In this form the compiler vectorises it. */
  private long present(long[] values, int word) {
    int from = word * Long.SIZE;
    int length = Math.min(Long.SIZE, values.length - from);
    long elements = 0;
    for (int i = 0; i < length; i++) {
      long difference = values[from + i] ^ identity;
      elements |= ((difference | -difference) >> 63) & BITS[i];
    }
    return elements;
  }

  private static long gather(long[] values, int word, long elements, long[] block) {
    int count = 0;
    for (long rest = elements; rest != 0; rest &= rest - 1) {
      block[count++] = values[word * Long.SIZE + Long.numberOfTrailingZeros(rest)];
    }
    return elements;
  }

  private static void writeWord(int skipped, long elements, BitOutput out) {
    out.writeFlag(true);
    out.writeSized(skipped);
    out.writeFlag(elements == -1);
    if (elements != -1) {
      out.write(elements, Long.SIZE);
    }
  }

  /**
   * Applies a segment to a partition's values and sets a bitmap from each of its two lists.
   *
   * @param arrays gives the values for a segment of so many elements, if it can be the partition's
   */
  void read(InputStream segment, LongFunction<long[]> arrays, long[] saved, long[] changed)
      throws IOException {
    BitInput in = new BitInput(segment);
    in.refill();
    long length = in.readSized();
    long[] values = arrays.apply(length);
    if (length != values.length) {
      throw new WireException("a segment holds " + length + " values, not " + values.length);
    }
    Arrays.fill(saved, 0);
    Arrays.fill(changed, 0);
    long[] block = new long[Long.SIZE];
    readBlocks(
        in,
        values.length,
        (word, elements) -> {
          PackedBlock.read(in, block, Long.bitCount(elements));
          int next = 0;
          for (long rest = elements; rest != 0; rest &= rest - 1) {
            values[word * Long.SIZE + Long.numberOfTrailingZeros(rest)] = block[next++];
          }
          saved[word] = elements;
        });
    readBlocks(in, values.length, (word, elements) -> changed[word] = elements);
    in.refill();
  }

  private interface BlockReader {
    void read(int word, long elements);
  }

  private static void readBlocks(BitInput in, int length, BlockReader reader) throws IOException {
    for (long word = 0; in.readFlag(); word++) {
      in.refill();
      word += in.readSized() & 0xffffffffL;
      long elements = in.readFlag() ? -1 : in.read(Long.SIZE);
      if (elements == 0 || (word + 1) * Long.SIZE - Long.numberOfLeadingZeros(elements) > length) {
        throw new WireException("a segment names values beyond its " + length);
      }
      reader.read((int) word, elements);
    }
  }
}
