package tessera.formats.parquet;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.Output;
import tessera.api.Row;
import tessera.formats.records.DeltaPacking;
import tessera.formats.records.OutputLimits;
import tessera.formats.records.Printable;
import tessera.formats.records.ShortStrings;
import tessera.internal.ByteSink;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.rows.TextPage;

/** Encodes the values of one column chunk, a page at a time, and finds their bounds. */
sealed interface ColumnValues {
  static ColumnValues of(Row.Type type) {
    return type == Row.Type.TEXT ? new Texts() : new Numbers(type);
  }

  /** It is settled once a page has been written. */
  Encoding encoding();

  /**
   * Takes a field as {@code ColumnFormat.Encoder} does, and returns how much more memory the page
   * needs.
   */
  int add(long number, byte[] text);

  /** Writes the values since the last page. */
  void writePage(ByteSink page);

  /** Whether a {@link TextPage} may be copied among its own. */
  default boolean takesPages() {
    return false;
  }

  /** Settles the encoding as that of such a page. */
  default void beforeCopy() {}

  /** Widens the bounds. All values before that page have been written. */
  default void copied(TextPage.Encoded page) {}

  /** Returns the bounds of the chunk's pages, and begins another chunk. */
  Statistics takeBounds();

  /**
   * Integers as their differences, and doubles as they are. Those would be smaller as split byte
   * streams, which Spark cannot read.
   */
  final class Numbers implements ColumnValues {
    private final Row.Type type;
    private final int bits;
    private final DeltaPacking packing = new DeltaPacking();
    private long[] values = {};
    private int count;
    private long leastRank = Long.MAX_VALUE;
    private long greatestRank = Long.MIN_VALUE;

    Numbers(Row.Type type) {
      this.type = type;
      bits = type == Row.Type.INT32 || type == Row.Type.UINT32 ? Integer.SIZE : Long.SIZE;
    }

    @Override
    public Encoding encoding() {
      return type == Row.Type.DOUBLE ? Encoding.PLAIN : Encoding.DELTA_BINARY_PACKED;
    }

    @Override
    public int add(long number, byte[] text) {
      if (count == values.length) {
        values = Arrays.copyOf(values, 2 * count + 1);
      }
      values[count++] = number;
      return Long.BYTES;
    }

    @Override
    public void writePage(ByteSink page) {
      widenBounds();
      if (type == Row.Type.DOUBLE) {
        int at = page.reserve(count * Long.BYTES);
        ByteBuffer.wrap(page.array())
            .position(at)
            .order(ByteOrder.LITTLE_ENDIAN)
            .asLongBuffer()
            .put(values, 0, count);
      } else {
        packing.write(values, count, bits, page);
      }
      count = 0;
    }

    private void widenBounds() {
      for (int i = 0; i < count; i++) {
        leastRank = Math.min(leastRank, rank(values[i]));
        greatestRank = Math.max(greatestRank, rank(values[i]));
      }
    }

    /** Ranks are in the order of their values, as signed numbers. A rank's rank is the value. */
    private long rank(long value) {
      return switch (type) {
        case DOUBLE -> value ^ ((value >> 63) >>> 1);
        case UINT64 -> value ^ Long.MIN_VALUE;
        case UINT32 -> Integer.toUnsignedLong((int) value);
        case INT32 -> (int) value;
        default -> value;
      };
    }

    @Override
    public Statistics takeBounds() {
      long least = rank(leastRank);
      long greatest = rank(greatestRank);
      boolean known = leastRank <= greatestRank;
      leastRank = Long.MAX_VALUE;
      greatestRank = Long.MIN_VALUE;
      if (type == Row.Type.DOUBLE) {
        // The format gives NaN no order, and wants both zeros within the bounds if one is.
        known &= Double.longBitsToDouble(least) <= Double.longBitsToDouble(greatest);
        least = least == 0 ? Long.MIN_VALUE : least;
        greatest = greatest == Long.MIN_VALUE ? 0 : greatest;
      }
      Statistics bounds = new Statistics();
      return known ? bounds.setMin_value(plain(least)).setMax_value(plain(greatest)) : bounds;
    }

    private byte[] plain(long value) {
      byte[] bytes = new byte[Long.BYTES];
      Bytes.putLong(bytes, 0, value);
      return Arrays.copyOf(bytes, bits / Byte.SIZE);
    }
  }

  /**
   * Strings, which are front-coded if most of the first page's ascend. Of sorted URLs, that leaves
   * zstd well under half. In any other order it would hide whole repeats from zstd.
   */
  final class Texts implements ColumnValues {

    /** Values are coded a batch at a time, in short loops that the compiler soon settles. */
    private static final int BATCH_BYTES = 16 << 10;

    private static final int BATCH_VALUES = 256;

    /** The last value that was coded, and then those that are not yet. */
    private final ByteSink batch = new ByteSink(ShortStrings.PADDING);

    /** Where each of those starts, and where the last ends. */
    private final int[] starts = new int[BATCH_VALUES + 2];

    private int uncoded;

    // The page's coded values.
    private long[] prefixLengths = {};
    private long[] suffixLengths = {};
    private final ByteSink suffixes = new ByteSink(0);
    private int count;

    private final DeltaPacking packing = new DeltaPacking();
    private final ByteSink least = new ByteSink(ShortStrings.PADDING);
    private final ByteSink greatest = new ByteSink(ShortStrings.PADDING);
    private boolean settled;

    /** Over the first page: the values above the one before, less five times the others. */
    private int ascents;

    // What the last value shares with each bound, or -1. If the next shares more with it than that,
    // it is on the same side of the bound.
    private int sharedWithLeast = -1;
    private int sharedWithGreatest = -1;

    @Override
    public Encoding encoding() {
      return ascents > 0 ? Encoding.DELTA_BYTE_ARRAY : Encoding.PLAIN;
    }

    @Override
    public int add(long range, byte[] text) {
      int start = (int) (range >>> Integer.SIZE);
      ShortStrings.append(text, start, (int) range - start, batch);
      starts[++uncoded + 1] = batch.length();
      return Math.max(uncoded - BATCH_VALUES, batch.length() - BATCH_BYTES) < 0 ? 0 : codeBatch();
    }

    /** Returns the memory that its values now need. */
    private int codeBatch() {
      if (prefixLengths.length < count + uncoded) {
        prefixLengths = Arrays.copyOf(prefixLengths, 2 * count + uncoded);
        suffixLengths = Arrays.copyOf(suffixLengths, prefixLengths.length);
      }
      byte[] text = batch.array();
      if (!OutputLimits.isPrintableAscii(text, starts[1], batch.length())) {
        for (int value = 1; value <= uncoded; value++) {
          requireUtf8(text, starts[value], starts[value + 1]);
        }
      }
      for (int value = 1; !settled && value <= uncoded; value++) {
        ascents +=
            Arrays.compareUnsigned(
                        text,
                        starts[value],
                        starts[value + 1],
                        text,
                        starts[value - 1],
                        starts[value])
                    > 0
                ? 1
                : -5;
      }
      int bytes = 2 * Long.BYTES * uncoded - suffixes.length();
      frontCode(text);
      widenBounds();
      int last = batch.length() - starts[uncoded];
      System.arraycopy(text, starts[uncoded], text, 0, last);
      keep(last);
      count += uncoded;
      uncoded = 0;
      return bytes + suffixes.length();
    }

    private void keep(int lastLength) {
      batch.truncate(lastLength);
      starts[1] = lastLength;
    }

    private void frontCode(byte[] text) {
      for (int i = 0; i < uncoded; i++) {
        int start = starts[i + 1];
        int length = starts[i + 2] - start;
        int shared =
            ShortStrings.shared(text, starts[i], text, start, Math.min(length, start - starts[i]));
        prefixLengths[count + i] = shared;
        int rest = length - shared;
        suffixLengths[count + i] = rest;
        ShortStrings.append(text, start + shared, rest, suffixes);
      }
    }

    private void widenBounds() {
      for (int value = 1; value <= uncoded; value++) {
        long shared = prefixLengths[count + value - 1];
        if (sharedWithLeast < 0 || shared <= sharedWithLeast) {
          sharedWithLeast = widen(least, value, sharedWithLeast < 0, -1);
        }
        if (sharedWithGreatest < 0 || shared <= sharedWithGreatest) {
          sharedWithGreatest = widen(greatest, value, sharedWithGreatest < 0, 1);
        }
      }
    }

    /** Makes a value a bound if it lies on that side of it. Returns what the two then share. */
    private int widen(ByteSink bound, int value, boolean isFirst, int side) {
      byte[] text = batch.array();
      int start = starts[value];
      int end = starts[value + 1];
      widen(bound, text, start, end, isFirst, side);
      return ShortStrings.shared(
          text, start, bound.array(), 0, Math.min(end - start, bound.length()));
    }

    /** Other readers refuse a whole column of strings if one is not UTF-8. */
    private static void requireUtf8(byte[] text, int start, int end) {
      try {
        OutputLimits.require(Output.Format.PARQUET, text, start, end);
      } catch (BadRecordException _) {
        throw new BadInputException(
            "Parquet cannot hold %s, which is not valid UTF-8; write text or tsv"
                .formatted(Printable.quoted(text, start, end)));
      }
    }

    @Override
    public void writePage(ByteSink page) {
      codeBatch();
      settled = true;
      if (encoding() == Encoding.PLAIN) {
        spellOut(page);
      } else {
        packing.writeTexts(prefixLengths, suffixLengths, count, suffixes, page);
      }
      suffixes.clear();
      count = 0;
      keep(0);
    }

    @Override
    public boolean takesPages() {
      return !settled || ascents > 0;
    }

    @Override
    public void beforeCopy() {
      settled = true;
      ascents = 1;
    }

    @Override
    public void copied(TextPage.Encoded page) {
      widen(least, page.least(), sharedWithLeast < 0, -1);
      widen(greatest, page.greatest(), sharedWithGreatest < 0, 1);
      sharedWithLeast = 0;
      sharedWithGreatest = 0;
    }

    private static void widen(ByteSink bound, byte[] text, boolean isFirst, int side) {
      widen(bound, text, 0, text.length, isFirst, side);
    }

    private static void widen(
        ByteSink bound, byte[] text, int start, int end, boolean isFirst, int side) {
      if (isFirst
          || Integer.signum(
                  Arrays.compareUnsigned(text, start, end, bound.array(), 0, bound.length()))
              == side) {
        bound.clear();
        ShortStrings.append(text, start, end - start, bound);
      }
    }

    private void spellOut(ByteSink page) {
      for (int i = 0, last = 0, suffix = 0; i < count; i++) {
        int shared = (int) prefixLengths[i];
        int rest = (int) suffixLengths[i];
        page.writeInt(Integer.reverseBytes(shared + rest));
        page.write(page.array(), last, shared);
        last = page.length() - shared;
        page.write(suffixes.array(), suffix, rest);
        suffix += rest;
      }
    }

    @Override
    public Statistics takeBounds() {
      boolean known =
          sharedWithLeast >= 0
              && Math.max(least.length(), greatest.length()) <= TextPage.MAX_BOUND_BYTES;
      sharedWithLeast = -1;
      sharedWithGreatest = -1;
      Statistics bounds = new Statistics();
      return known ? bounds.setMin_value(least.toArray()).setMax_value(greatest.toArray()) : bounds;
    }
  }
}
