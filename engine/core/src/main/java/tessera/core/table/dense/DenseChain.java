package tessera.core.table.dense;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.core.step.Snapshot;
import tessera.core.table.partition.Segment;
import tessera.protocol.WireException;

/**
 * The saved form of a {@link DensePartition}: one whole segment, then deltas until they add up to
 * half of it or grow too many. In a table of one round every segment names all values, and those
 * after the first hold them as differences from a {@link Baseline}.
 *
 * <p>A segment is the number of elements, a list of blocks with values, and a list of blocks that
 * only name what the last round changed. A block is a bitmap word's place, the word, and a {@link
 * PackedBlock} of the elements that it names.
 */
final class DenseChain {
  private static final int MAX_SEGMENTS = 128;

  /** Each is nearly a pass over the partition for a restore, and stays on the disks till then. */
  private static final int MAX_ROUND_SEGMENTS = 6;

  /** Added to a segment's number of elements if it holds differences. */
  private static final long DIFFERENCES = 1L << Integer.SIZE;

  private final long identity;
  private final long[] unsaved;
  private int segments;
  private long deltaElements;
  private boolean baselineAllowed;

  /** Belongs to the latest segment until that is packed. */
  private volatile @Nullable Baseline baseline;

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

  void allowBaseline(boolean allowed) {
    baselineAllowed = allowed;
    if (!allowed) {
      baseline = null;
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
    return segmentOf(whole, out -> write(values, whole, null, pinnedChanges, out));
  }

  /**
   * The next segment of a table of one round. The exceptions take the place of the changes, and
   * must not change.
   */
  Segment replaceWith(long[] values, long[] elements, long[] exceptions) {
    // An ended epoch's writer may still be packing the last one.
    detach();
    System.arraycopy(elements, 0, pinnedElements, 0, elements.length);
    Baseline last = baseline;
    Baseline from =
        last != null && segments % MAX_ROUND_SEGMENTS != 0 && last.isCloseTo(values, identity)
            ? last
            : null;
    // A quiet round must not cost a pass over all values.
    boolean keeps =
        baselineAllowed && 2 * Arrays.stream(elements).map(Long::bitCount).sum() > values.length;
    Baseline next = !keeps ? null : last == null ? new Baseline(values.length) : last;
    baseline = next;
    segments = from == null ? 1 : segments + 1;
    return segmentOf(
        from == null,
        out -> {
          write(values, true, from, exceptions, out);
          if (next != null) {
            next.remember(values);
          }
        });
  }

  private Segment segmentOf(boolean whole, Snapshot.Content content) {
    PackedSegment segment = new PackedSegment(content);
    latest = segment;
    return new Segment(whole ? Integer.MAX_VALUE : 0, 0, segment, segment::release);
  }

  long bytes() {
    PackedSegment segment = latest;
    Baseline kept = baseline;
    return 5L * Long.BYTES * unsaved.length
        + (kept == null ? 0 : kept.bytes())
        + (segment == null ? 0 : segment.bytes());
  }

  private void write(
      long[] values, boolean whole, @Nullable Baseline from, long[] changes, OutputStream stream)
      throws IOException {
    BitOutput out = new BitOutput(stream, whole ? values.length : 256);
    out.writeSized(values.length + (from == null ? 0 : DIFFERENCES));
    long[] block = new long[Long.SIZE];
    for (int word = 0, previous = -1; word < pinnedElements.length; word++) {
      if (pinnedElements[word] == 0) {
        continue;
      }
      long elements = whole ? gatherPresent(values, word, block) : gather(values, word, block);
      if (elements != 0) {
        writeWord(word - previous - 1, elements, out);
        if (from == null) {
          PackedBlock.write(block, Long.bitCount(elements), out);
        } else {
          from.write(block, word, elements, out);
        }
        previous = word;
      }
    }
    out.writeFlag(false);
    for (int word = 0, previous = -1; word < changes.length; word++) {
      if (changes[word] != 0) {
        writeWord(word - previous - 1, changes[word], out);
        previous = word;
      }
    }
    out.writeFlag(false);
    out.finish();
  }

  private long gatherPresent(long[] values, int word, long[] block) {
    int from = word * Long.SIZE;
    int length = Math.min(Long.SIZE, values.length - from);
    long elements = 0;
    for (int i = 0, count = 0; i < length; i++) {
      long difference = values[from + i] ^ identity;
      long present = (difference | -difference) >>> 63;
      block[count] = values[from + i];
      count += (int) present;
      elements |= present << i;
    }
    return elements;
  }

  private long gather(long[] values, int word, long[] block) {
    int count = 0;
    for (long rest = pinnedElements[word]; rest != 0; rest &= rest - 1) {
      block[count++] = values[word * Long.SIZE + Long.numberOfTrailingZeros(rest)];
    }
    return pinnedElements[word];
  }

  private static void writeWord(int skipped, long elements, BitOutput out) throws IOException {
    out.makeRoom();
    out.writeFlag(true);
    out.writeSized(skipped);
    out.writeFlag(elements == -1);
    if (elements != -1) {
      out.write(elements, Long.SIZE);
    }
  }

  /** Applies a segment to a partition's values and sets a bitmap from each of its two lists. */
  void read(InputStream segment, long[] values, long[] saved, long[] changed) throws IOException {
    BitInput in = new BitInput(segment);
    in.refill();
    long length = in.readSized();
    boolean differences = length == values.length + DIFFERENCES;
    if (length != values.length && !differences) {
      throw new WireException("a segment holds " + length + " values, not " + values.length);
    }
    Arrays.fill(saved, 0);
    Arrays.fill(changed, 0);
    long[] block = new long[Long.SIZE];
    readBlocks(
        in,
        values.length,
        (word, elements) -> {
          saved[word] = elements;
          if (differences) {
            Baseline.read(in, block, word, elements, values);
            return;
          }
          PackedBlock.read(in, block, Long.bitCount(elements));
          int next = 0;
          for (long rest = elements; rest != 0; rest &= rest - 1) {
            values[word * Long.SIZE + Long.numberOfTrailingZeros(rest)] = block[next++];
          }
        });
    for (int at = 0; differences && at < values.length; at++) {
      values[at] = (saved[at >>> 6] & (1L << at)) == 0 ? identity : values[at];
    }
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
