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
import tessera.formats.records.OutputLimits;
import tessera.formats.records.Printable;
import tessera.formats.records.ShortStrings;
import tessera.internal.ByteSink;
import tessera.protocol.encoding.Bytes;

/** Encodes the values of one column chunk, a page at a time, and finds their bounds. */
sealed interface ColumnValues {
  static ColumnValues of(Row.Type type) {
    return type == Row.Type.TEXT ? new Texts() : new Numbers(type);
  }

  /** It is settled once a page has been written. */
  Encoding encoding();

  /** Takes a field as {@code ColumnFormat.Encoder} does, and returns the memory that it needs. */
  int add(long number, byte[] text);

  /** Writes the values since the last page. */
  void writePage(ByteSink page);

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
    /** Longer bounds would swell the footer. */
    private static final int MAX_BOUND_BYTES = 2 << 10;

    private final Numbers prefixLengths = new Numbers(Row.Type.INT32);
    private final Numbers suffixLengths = new Numbers(Row.Type.INT32);
    private final ByteSink suffixes = new ByteSink(0);
    private final ByteSink least = new ByteSink(ShortStrings.PADDING);
    private final ByteSink greatest = new ByteSink(ShortStrings.PADDING);
    private ByteSink value = new ByteSink(ShortStrings.PADDING);
    private ByteSink before = new ByteSink(ShortStrings.PADDING);
    private boolean isAscii;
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
      int end = (int) range;
      ByteSink free = before;
      before = value;
      value = free;
      value.clear();
      ShortStrings.append(text, start, end - start, value);
      int shared = sharedWith(before);
      isAscii = OutputLimits.isPrintableAscii(text, isAscii ? start + shared : start, end);
      if (!isAscii) {
        requireUtf8(text, start, end);
      }
      if (sharedWithLeast < 0 || shared <= sharedWithLeast) {
        sharedWithLeast = widen(least, sharedWithLeast < 0, -1);
      }
      if (sharedWithGreatest < 0 || shared <= sharedWithGreatest) {
        sharedWithGreatest = widen(greatest, sharedWithGreatest < 0, 1);
      }
      int rest = end - start - shared;
      if (!settled) {
        ascents += compareWith(before) > 0 ? 1 : -5;
      }
      ShortStrings.append(text, start + shared, rest, suffixes);
      return prefixLengths.add(shared, text) + suffixLengths.add(rest, text) + rest;
    }

    /** Makes the value a bound if it lies on that side of it. Returns what the two then share. */
    private int widen(ByteSink bound, boolean isFirst, int side) {
      if (isFirst || Integer.signum(compareWith(bound)) == side) {
        bound.clear();
        ShortStrings.append(value.array(), 0, value.length(), bound);
      }
      return sharedWith(bound);
    }

    private int compareWith(ByteSink other) {
      return Arrays.compareUnsigned(
          value.array(), 0, value.length(), other.array(), 0, other.length());
    }

    private int sharedWith(ByteSink other) {
      return ShortStrings.shared(
          value.array(), 0, other.array(), 0, Math.min(value.length(), other.length()));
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
      settled = true;
      if (encoding() == Encoding.PLAIN) {
        spellOut(page);
      } else {
        prefixLengths.writePage(page);
        suffixLengths.writePage(page);
        page.write(suffixes.array(), 0, suffixes.length());
      }
      suffixes.clear();
      value.clear();
    }

    private void spellOut(ByteSink page) {
      for (int i = 0, last = 0, suffix = 0; i < prefixLengths.count; i++) {
        int shared = (int) prefixLengths.values[i];
        int rest = (int) suffixLengths.values[i];
        page.writeInt(Integer.reverseBytes(shared + rest));
        page.write(page.array(), last, shared);
        last = page.length() - shared;
        page.write(suffixes.array(), suffix, rest);
        suffix += rest;
      }
      prefixLengths.count = 0;
      suffixLengths.count = 0;
    }

    @Override
    public Statistics takeBounds() {
      boolean known =
          sharedWithLeast >= 0 && Math.max(least.length(), greatest.length()) <= MAX_BOUND_BYTES;
      sharedWithLeast = -1;
      sharedWithGreatest = -1;
      Statistics bounds = new Statistics();
      return known ? bounds.setMin_value(least.toArray()).setMax_value(greatest.toArray()) : bounds;
    }
  }
}
