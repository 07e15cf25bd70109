package tessera.graph.ids;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.core.input.ArrayInput;
import tessera.core.input.ArrayOutput;
import tessera.core.table.dense.DenseKeys;
import tessera.protocol.encoding.Bytes;

/**
 * Distinct ids, indexed from 0 in unsigned order. Never changes.
 *
 * <p>An id is kept as the number of absent ids between it and the first of its <em>frame</em> of
 * 64, in as few bytes as the list needs: none if its ids are consecutive. An id is found by a
 * binary search, which a directory of equal intervals narrows to about one id unless they cluster.
 * Where ids are dense, the directory is a bitmap with ranks, and needs no search.
 */
public class IdIndex implements DenseKeys {
  /** What the directory takes for each id. It is built only once many have been looked up. */
  public static final int DIRECTORY_BYTES = Integer.BYTES;

  private static final int FRAME_BITS = 6;
  private static final int IN_FRAME = (1 << FRAME_BITS) - 1;

  /** A bitmap takes a quarter of a byte for each possible id. */
  private static final int MAX_SPAN_PER_ID = 4 * DIRECTORY_BYTES;

  /** Its fields are final, so it is safe to share. */
  private sealed interface Directory {}

  /** The index of the first id in each interval. */
  private record Intervals(int[] starts) implements Directory {}

  /** For each 32 possible ids: how many ids come before, and in the lower half a bit for each. */
  private record Bitmap(long[] words) implements Directory {
    /** An offset beyond the span falls in the last word, which is empty. There is no branch. */
    int indexOf(long offset) {
      long word = words[(int) Math.min(offset >>> 5, words.length - 1)];
      int upToIt = (int) word << ~(int) offset;
      return ((int) (word >>> Integer.SIZE) + Integer.bitCount(upToIt) - 1) | ~(upToIt >> 31);
    }
  }

  private final int count;
  private final long[] frameIds;
  private final byte[] gaps;
  private final int gapBytes;
  private final long gapMask;
  private final long first;
  private final long span;

  /** Intervals for each possible id, times 2^64. */
  private final long scale;

  // A race loses a count, or builds the directory twice.
  private int searches;
  private @Nullable Directory directory;

  /** Packs the first {@code count} ids. */
  public IdIndex(long[] ids, int count) {
    this.count = count;
    frameIds = new long[Math.ceilDiv(count, 1 << FRAME_BITS)];
    long union = 0;
    for (int frame = 0; frame < frameIds.length; frame++) {
      int from = frame << FRAME_BITS;
      int last = Math.min(count - 1, from + IN_FRAME);
      frameIds[frame] = ids[from];
      union |= ids[last] - ids[from] - (last - from);
    }
    gapBytes = Math.ceilDiv(Bits.toHold(union), Byte.SIZE);
    gapMask = Bits.mask(Byte.SIZE * gapBytes);
    gaps = new byte[Math.toIntExact((long) count * gapBytes + Long.BYTES)];
    for (int from = 0; gapBytes > 0 && from < count; from += 1 << FRAME_BITS) {
      packFrame(ids, from, Math.min(count - 1, from + IN_FRAME), gaps, gapBytes);
    }
    first = count == 0 ? 0 : ids[0];
    span = count == 0 ? 0 : ids[count - 1] - first;
    scale = (long) (0x1p62 * count / ((span >>> 1) + 1.0)) << 1;
  }

  /** Reads what {@link #write} wrote. */
  protected IdIndex(ArrayInput in) throws IOException {
    count = in.integer();
    gapBytes = in.integer();
    gapMask = in.number();
    first = in.number();
    span = in.number();
    scale = in.number();
    frameIds = in.array(long[]::new);
    gaps = in.array(byte[]::new);
  }

  /** Shares the other's arrays. */
  protected IdIndex(IdIndex other) {
    count = other.count;
    frameIds = other.frameIds;
    gaps = other.gaps;
    gapBytes = other.gapBytes;
    gapMask = other.gapMask;
    first = other.first;
    span = other.span;
    scale = other.scale;
    directory = other.directory;
  }

  /** Without the directory. */
  public void write(ArrayOutput out) throws IOException {
    out.numbers(count, gapBytes, gapMask, first, span, scale);
    out.array(frameIds);
    out.array(gaps);
  }

  @Override
  public final int count() {
    return count;
  }

  @Override
  public final long id(int index) {
    long gap = Bytes.getLong(gaps, Objects.checkIndex(index, count) * gapBytes) & gapMask;
    return frameIds[index >>> FRAME_BITS] + (index & IN_FRAME) + gap;
  }

  @Override
  public final int indexOf(long id) {
    Directory known = directoryAfter(1);
    if (known instanceof Intervals(int[] starts)) {
      int interval = intervalOf(id);
      return search(id, starts[interval], starts[interval + 1]);
    }
    return known instanceof Bitmap bitmap ? bitmap.indexOf(id - first) : search(id);
  }

  @Override
  public final void indexesOf(long[] ids, int wanted, int[] indexes) {
    Directory known = directoryAfter(wanted);
    if (known instanceof Bitmap bitmap) {
      for (int i = 0; i < wanted; i++) {
        indexes[i] = bitmap.indexOf(ids[i] - first);
      }
    } else if (known instanceof Intervals intervals) {
      guess(intervals, ids, wanted, indexes);
    } else {
      Arrays.setAll(indexes, i -> i < wanted ? search(ids[i]) : indexes[i]);
    }
  }

  /** Guesses in loops without branches, whose cache misses overlap, and then checks the guesses. */
  private void guess(Intervals known, long[] ids, int wanted, int[] indexes) {
    for (int i = 0; i < wanted; i++) {
      indexes[i] = known.starts[intervalOf(ids[i])];
    }
    for (int step = 0; step < 2; step++) {
      for (int i = 0; i < wanted; i++) {
        indexes[i] = Math.min(indexes[i] + Bits.isBelow(id(indexes[i]), ids[i]), count - 1);
      }
    }
    for (int i = 0; i < wanted; i++) {
      if (id(indexes[i]) != ids[i]) {
        indexes[i] = indexOf(ids[i]);
      }
    }
  }

  /** Frees the directory, until many ids have been looked up again. */
  public final void dropDirectory() {
    directory = null;
    searches = 0;
  }

  /** As {@link #indexOf}, but never builds the directory. */
  public final int search(long id) {
    int from = Math.max(0, Bits.firstAbove(frameIds, 0, frameIds.length, id) - 1) << FRAME_BITS;
    return search(id, from, Math.min(count, from + IN_FRAME + 1));
  }

  /** Without the directory. */
  public long bytes() {
    return (long) Long.BYTES * frameIds.length + gaps.length;
  }

  private int search(long id, int from, int to) {
    int at = from;
    for (int left = to - from; left > 1; left -= left / 2) {
      at += left / 2 & Bits.isBelow(id, id(at + left / 2)) - 1;
    }
    return at < to && id(at) == id ? at : -1;
  }

  /** An id outside the span falls in the last interval. There is no branch. */
  private int intervalOf(long id) {
    long offset = Math.min(id - first ^ Long.MIN_VALUE, span ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
    return (int) Math.unsignedMultiplyHigh(offset, scale);
  }

  private @Nullable Directory directoryAfter(int moreSearches) {
    Directory known = directory;
    if (known == null && count > 0 && (searches += moreSearches) > frameIds.length) {
      known =
          Long.compareUnsigned(span, (long) MAX_SPAN_PER_ID * count) < 0 ? bitmap() : intervals();
      directory = known;
    }
    return known;
  }

  private Intervals intervals() {
    int[] starts = new int[intervalOf(first + span) + 2];
    for (int index = 0; index < count; index++) {
      starts[intervalOf(id(index)) + 1]++;
    }
    for (int interval = 1; interval < starts.length; interval++) {
      starts[interval] += starts[interval - 1];
    }
    return new Intervals(starts);
  }

  private Bitmap bitmap() {
    long[] words = new long[(int) (span >>> 5) + 2];
    for (int from = 0; from < count; from += 1 << FRAME_BITS) {
      markFrame(from, Math.min(count - 1, from + IN_FRAME), words);
    }
    long before = 0;
    for (int word = 0; word < words.length; word++) {
      int own = Long.bitCount(words[word]);
      words[word] |= before << Integer.SIZE;
      before += own;
    }
    return new Bitmap(words);
  }

  // A long loop in a method that is seldom called would be compiled late, and twice.

  private static void packFrame(long[] ids, int from, int last, byte[] gaps, int gapBytes) {
    for (int i = from; i <= last; i++) {
      Bytes.putLong(gaps, i * gapBytes, ids[i] - ids[from] - (i - from));
    }
  }

  private void markFrame(int from, int last, long[] words) {
    for (int index = from; index <= last; index++) {
      long offset = id(index) - first;
      words[(int) (offset >>> 5)] |= 1L << (offset & 31);
    }
  }
}
