package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;
import tessera.api.Output;
import tessera.formats.records.DeltaPacking;
import tessera.formats.records.OutputLimits;
import tessera.formats.records.ShortStrings;
import tessera.graph.GraphInput;
import tessera.internal.ByteSink;
import tessera.internal.Varints;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.rows.TextPage;

/**
 * One block of the dictionary: names in the order of their keys, as a page that Parquet output
 * copies. See journal/decisions/names-as-pages.md.
 *
 * <pre>
 * how many names there are
 * the differences between their numbers, unless all are 1
 * whether the page may be copied, and then its least and greatest name
 * the page, in DELTA_BYTE_ARRAY, perhaps compressed by a {@link Packer}
 * </pre>
 */
final class NameBlock {
  /** A lookup reads a whole block, and each takes about a hundred bytes of its holder's heap. */
  private static final int USUAL_BYTES = 16 << 10;

  /**
   * These compress a tenth better, but a lookup costs nine times as much. Up to 128 KiB, zstd
   * searches less.
   */
  private static final int COPIED_BYTES = 144 << 10;

  final int count;
  final TextPage.@Nullable Encoded encoded;

  private final byte[] stored;
  private final int from;
  private final int to;
  private final int plainBytes;

  /** Each name's number less the first's. Empty if they are consecutive. */
  private final long[] offsets;

  /**
   * Reads the block that is the rest of a buffer, and keeps its array.
   *
   * @param span its last number less its first
   */
  NameBlock(ByteBuffer block, long span, int plainBytes) {
    this.plainBytes = plainBytes;
    stored = block.array();
    count = (int) Varints.read(block);
    offsets = new long[span == count - 1 ? 0 : count];
    for (int i = 1; i < offsets.length; i++) {
      offsets[i] = offsets[i - 1] + Varints.read(block);
    }
    boolean copyable = block.get() != 0;
    byte[] least = copyable ? readBound(block) : stored;
    byte[] greatest = copyable ? readBound(block) : stored;
    from = block.arrayOffset() + block.position();
    to = block.arrayOffset() + block.limit();
    encoded =
        copyable
            ? new TextPage.Encoded(count, stored, from, to, plainBytes, least, greatest)
            : null;
  }

  /**
   * How large a job's blocks should be. One that follows no edges has hardly any ids to spell but
   * its partitions' own, in order. A graph that is kept may serve any job.
   */
  static int bytesFor(GraphInput input) {
    boolean copied =
        input.edgeOptions().outputFormat() == Output.Format.PARQUET
            && !input.use().follows()
            && input.use() != GraphInput.Use.SAVE
            && input.kept().target().isEmpty();
    return copied ? COPIED_BYTES : USUAL_BYTES;
  }

  private static byte[] readBound(ByteBuffer block) {
    byte[] bound = new byte[(int) Varints.read(block)];
    block.get(bound);
    return bound;
  }

  int unpackedBytes() {
    return entriesStart()
        + NameCursor.ENTRY_BYTES * (count + 1)
        + Long.BYTES * offsets.length
        + NameCursor.FOOTER_BYTES;
  }

  /** Returns an array that begins with what a {@link NameCursor} reads: the buffer, if it fits. */
  byte[] unpack(Packer packer, byte[] buffer) {
    byte[] into = buffer.length < unpackedBytes() ? new byte[unpackedBytes()] : buffer;
    if (to - from == plainBytes) {
      System.arraycopy(stored, from, into, 0, plainBytes);
    } else {
      packer.decompress(stored, from, to - from, into);
    }
    ByteBuffer page = ByteBuffer.wrap(into);
    int[] shared = DeltaPacking.readInts(page);
    int[] rests = DeltaPacking.readInts(page);
    int at = entriesStart();
    for (int i = 0, start = page.position(); i < count; i++, at += NameCursor.ENTRY_BYTES) {
      Bytes.putLong(into, at, (long) start << Integer.SIZE | shared[i]);
      start += rests[i];
    }
    Bytes.putLong(into, at, (long) plainBytes << Integer.SIZE);
    at += NameCursor.ENTRY_BYTES;
    for (long offset : offsets) {
      Bytes.putLong(into, at, offset);
      at += Long.BYTES;
    }
    Bytes.putLong(into, at, (long) count << Integer.SIZE | entriesStart());
    return into;
  }

  private int entriesStart() {
    return plainBytes + ShortStrings.PADDING;
  }

  /**
   * Writes ascending keys into a section of a result, as blocks that are found by their numbers.
   */
  static final class Writer {

    /** What a name counts for besides its rest. */
    private static final int LENGTH_BYTES = 2;

    final KeyIndex.Builder index = new KeyIndex.Builder();

    private final Packer packer;
    private final Packer.Section section;
    private final boolean numbered;
    private final int blockBytes;
    private final SortKeys sortKeys = new SortKeys();
    private final DeltaPacking packing = new DeltaPacking();
    private final ByteSink head = new ByteSink(0);
    private final ByteSink page = new ByteSink(0);

    // The unfinished block.
    private long[] numbers = {};
    private long[] sharedLengths = {};
    private long[] restLengths = {};
    private final ByteSink rests = new ByteSink(0);
    private final ByteString least = new ByteString();
    private final ByteString greatest = new ByteString();
    private int count;

    private final ByteString lastName = new ByteString();

    /** A key that shares so much with the last is of its site. Their names then end as they do. */
    private int siteBytes;

    /** How much longer the keys of that site are than their names. */
    private int growth;

    /** The keys are {@link SortKeys#numbered}, or else those of {@link SortKeys#toKey}. */
    Writer(Packer packer, Packer.Section section, boolean numbered, int blockBytes) {
      this.blockBytes = blockBytes;
      this.packer = packer;
      this.section = section;
      this.numbered = numbered;
    }

    /** Adds a key that shares so many bytes with the one before. */
    void add(long number, ByteString key, int shared) {
      if (rests.length() + LENGTH_BYTES * count >= blockBytes) {
        flush();
      }
      if (count > 0 && shared >= siteBytes) {
        append(number, shared - growth, key.array(), shared, key.length() - shared);
      } else {
        addFirstOfSite(number, key, shared);
      }
    }

    /** The names of one site ascend, so only its first and its last can be bounds. */
    private void addFirstOfSite(long number, ByteString key, int sharedOfKey) {
      ByteString name = numbered ? sortKeys.withoutNumber(key) : sortKeys.toName(key);
      siteBytes = numbered ? Integer.MAX_VALUE : sortKeys.siteBytes();
      growth = key.length() - name.length();
      int shared = 0;
      if (count == 0) {
        index.add(number, key.array(), 0, Cuts.deepest(sharedOfKey));
        greatest.resize(0);
      } else {
        raiseGreatest();
        int common = Math.min(lastName.length(), name.length());
        shared = ShortStrings.shared(lastName.array(), 0, name.array(), 0, common);
      }
      if (count == 0 || name.compareTo(least) < 0) {
        least.set(name.array(), 0, name.length());
      }
      append(number, shared, name.array(), shared, name.length() - shared);
    }

    private void raiseGreatest() {
      if (lastName.compareTo(greatest) > 0) {
        greatest.set(lastName.array(), 0, lastName.length());
      }
    }

    private void append(long number, int shared, byte[] text, int start, int rest) {
      if (count == numbers.length) {
        numbers = Arrays.copyOf(numbers, 2 * count + 64);
        sharedLengths = Arrays.copyOf(sharedLengths, numbers.length);
        restLengths = Arrays.copyOf(restLengths, numbers.length);
      }
      numbers[count] = number;
      sharedLengths[count] = shared;
      restLengths[count++] = rest;
      ShortStrings.append(text, start, rest, rests);
      ShortStrings.copy(text, start, lastName.resize(shared + rest), shared, rest);
    }

    void flush() {
      if (count == 0) {
        return;
      }
      raiseGreatest();
      writeHead();
      page.clear();
      packing.writeTexts(sharedLengths, restLengths, count, rests, page);
      packer.write(head, page, numbers[0], numbers[count - 1], section);
      rests.clear();
      count = 0;
    }

    private void writeHead() {
      head.clear();
      head.writeVarint(count);
      boolean hasGaps = numbers[count - 1] - numbers[0] != count - 1;
      for (int i = 1; hasGaps && i < count; i++) {
        head.writeVarint(numbers[i] - numbers[i - 1]);
      }
      boolean copyable =
          Math.max(least.length(), greatest.length()) <= TextPage.MAX_BOUND_BYTES && isUtf8();
      head.writeBoolean(copyable);
      if (copyable) {
        head.writeWithLength(least.array(), 0, least.length());
        head.writeWithLength(greatest.array(), 0, greatest.length());
      }
    }

    private boolean isUtf8() {
      if (OutputLimits.isPrintableAscii(rests.array(), 0, rests.length())) {
        return true;
      }
      ByteString name = new ByteString();
      try {
        for (int i = 0, start = 0; i < count; i++) {
          int shared = (int) sharedLengths[i];
          int rest = (int) restLengths[i];
          ShortStrings.copy(rests.array(), start, name.resize(shared + rest), shared, rest);
          OutputLimits.require(Output.Format.PARQUET, name.array(), 0, name.length());
          start += rest;
        }
        return true;
      } catch (BadRecordException _) {
        return false;
      }
    }
  }
}
