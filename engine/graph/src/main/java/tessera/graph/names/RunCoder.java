package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import tessera.core.stage.Block;
import tessera.formats.records.ShortStrings;
import tessera.internal.ByteSink;
import tessera.internal.Varints;
import tessera.protocol.encoding.Bytes;

/**
 * Packs a block of a run for a disk or a network, and unpacks it into {@link FrontCoder} entries.
 * For one thread. See journal/decisions/coding-of-runs.md.
 *
 * <p>A key is a prefix of the key before it, a <em>middle</em>, and a short <em>tail</em> that ends
 * that key too. The middles, end to end, go through a {@link WordCoder}.
 *
 * <pre>
 * varints    how many keys, and the bytes of codes, of literals, of gaps and of plain lengths
 * codes
 * literals   in a frame of zstd
 * lengths    the gaps; a byte a key for the prefixes, the middles and the tails; the high bytes of
 *            the first two, for each key whose third says LONG. In a frame if the keys are short
 * </pre>
 *
 * A block's tag is the length of its entries, with {@link #PACKED} unless it holds just those.
 */
final class RunCoder {
  private static final long PACKED = 1L << Integer.SIZE;
  private static final int MAX_TAIL = 2 * Long.BYTES;
  private static final int LONG = 0x80;

  /** Longer keys have uneven lengths, and compressing those costs more than sending them. */
  private static final int SHORT_ENTRY_BYTES = 24;

  /** One in so many samples is kept for the trial of a vocabulary. */
  private static final int SAMPLES_PER_TRIAL = 8;

  /** A vocabulary takes about as long as it spares zstd, and must leave at most this share. */
  private static final double WORTHWHILE_SHARE = 0.95;

  private final Packer packer;
  private final WordCoder words;

  private final ByteSink middles = new ByteSink(0);
  private final ByteSink lengths = new ByteSink(0);
  private final ByteSink packed = new ByteSink(0);

  /** A bit for the last byte of each middle. */
  private long[] marks = {};

  /** What the keys would take as entries. */
  private int entryBytes;

  private byte[] stored = {};
  private byte[] streams = {};
  private byte[] text = {};

  /**
   * Some ascending keys in a padded array.
   *
   * @param shared how long a prefix each has in common with the one before; 0 for the first
   */
  record Keys(byte[] text, int[] starts, int[] ends, int[] shared, int count) {
    /** The keys of some entries. */
    static Keys of(byte[] entries) {
      ByteSink text = new ByteSink(0);
      int[] starts = new int[entries.length / 2];
      int[] ends = new int[starts.length];
      int[] shared = new int[starts.length];
      int count = 0;
      ByteString key = new ByteString();
      for (int at = 0; at < entries.length; count++) {
        shared[count] = FrontCoder.lengthAt(entries, at);
        at = key.readNext(entries, at);
        starts[count] = text.length();
        ShortStrings.append(key.array(), 0, key.length(), text);
        ends[count] = text.length();
      }
      return new Keys(text.array(), starts, ends, shared, count);
    }

    /** Of all keys without their prefixes. */
    int restBytes() {
      int sum = 0;
      for (int i = 0; i < count; i++) {
        sum += ends[i] - starts[i] - shared[i];
      }
      return sum;
    }

    void addTo(FrontCoder entries) {
      for (int i = 0; i < count; i++) {
        entries.add(text, starts[i], ends[i], shared[i]);
      }
    }
  }

  RunCoder(Packer packer, Vocabulary vocabulary) {
    this.packer = packer;
    words = new WordCoder(vocabulary);
  }

  /** The words of some blocks of entries, or none if they save little in other blocks. */
  static Vocabulary learn(List<byte[]> samples) {
    try (Packer packer = new Packer()) {
      RunCoder without = new RunCoder(packer, Vocabulary.NONE);
      Vocabulary.Counts counts = new Vocabulary.Counts();
      for (int sample = 0; sample < samples.size(); sample++) {
        if (sample % SAMPLES_PER_TRIAL != 0) {
          without.split(Keys.of(samples.get(sample)));
          ByteSink text = without.middles;
          without.words.count(text.array(), text.length(), without.marks, counts);
        }
      }
      Vocabulary learnt = counts.commonest();
      RunCoder with = new RunCoder(packer, learnt);
      double gain = 0;
      for (int sample = 0; sample < samples.size(); sample += SAMPLES_PER_TRIAL) {
        Keys keys = Keys.of(samples.get(sample));
        gain += WORTHWHILE_SHARE * without.pack(keys).length() - with.pack(keys).length();
      }
      return gain > 0 ? learnt : Vocabulary.NONE;
    }
  }

  /** The result is overwritten by the next call. */
  ByteSink pack(Keys keys) {
    split(keys);
    words.encode(middles.array(), middles.length(), marks);
    packed.clear();
    packed.writeVarint(keys.count);
    packed.writeVarint(words.codes.length());
    packed.writeVarint(words.literals.length());
    packed.writeVarint(words.gaps.length());
    ByteSink all = words.gaps;
    all.write(lengths.array(), 0, lengths.length());
    int plain = entryBytes < SHORT_ENTRY_BYTES * keys.count ? 0 : all.length();
    packed.writeVarint(plain);
    packed.write(words.codes.array(), 0, words.codes.length());
    packer.compress(words.literals, packed);
    if (plain == 0) {
      packer.compress(all, packed);
    }
    packed.write(all.array(), 0, plain);
    return packed;
  }

  /** Of the block that was last packed. */
  long tag() {
    return PACKED | entryBytes;
  }

  static int entryBytesOf(Block block) {
    return (int) block.tag();
  }

  /** Writes a block's entries from the start of an array that has padding after them. */
  void read(Block block, byte[] entries) {
    int length = block.bytes().length();
    if ((block.tag() & PACKED) == 0) {
      block.bytes().copyTo(entries, 0);
    } else {
      stored = atLeast(length, stored);
      unpack(block.bytes().read(stored), length, entryBytesOf(block), entries);
    }
  }

  void unpack(byte[] block, int length, int plainBytes, byte[] entries) {
    ByteBuffer head = ByteBuffer.wrap(block);
    int keys = (int) Varints.read(head);
    int codeBytes = (int) Varints.read(head);
    int literalBytes = (int) Varints.read(head);
    int lengthsStart = literalBytes + (int) Varints.read(head);
    int plain = (int) Varints.read(head);
    int frame = head.position() + codeBytes;
    streams = atLeast(lengthsStart + 5 * keys, streams);
    packer.decompress(block, frame, length - plain - frame, streams);
    System.arraycopy(block, length - plain, streams, literalBytes, plain);
    byte[] allMiddles = streams;
    if (codeBytes > 0) {
      text = atLeast(plainBytes, text);
      words.decode(block, head.position(), frame, streams, literalBytes, text);
      allMiddles = text;
    }
    join(allMiddles, streams, lengthsStart, keys, entries);
  }

  /** Sets the middles, their marks, and the lengths. */
  private void split(Keys keys) {
    int count = keys.count;
    byte[] from = keys.text;
    int[] starts = keys.starts;
    int[] ends = keys.ends;
    int[] prefixes = keys.shared;
    int most = keys.restBytes();
    middles.clear();
    middles.reserve(most + ShortStrings.PADDING);
    lengths.clear();
    lengths.reserve(5 * count);
    marks = marks.length <= most / Long.SIZE ? new long[2 * most / Long.SIZE + 1] : marks;
    Arrays.fill(marks, 0, most / Long.SIZE + 1, 0);
    byte[] into = middles.array();
    byte[] columns = lengths.array();
    int at = 0;
    int high = 3 * count;
    int lengthBytes = 0;
    for (int i = 0, lastEnd = 0, lastRest = 0; i < count; i++) {
      int shared = prefixes[i];
      int end = ends[i];
      int rest = end - starts[i] - shared;
      int tail = Math.min(sharedTail(from, lastEnd, end), Math.min(rest, lastRest));
      int middle = rest - tail;
      ShortStrings.copy(from, end - rest, into, at, middle);
      at += middle;
      int last = Math.max(0, at - 1);
      marks[last >>> 6] |= 1L << last;
      columns[i] = (byte) shared;
      columns[count + i] = (byte) middle;
      columns[2 * count + i] = (byte) tail;
      if ((shared | middle) > 0xff) {
        columns[2 * count + i] = (byte) (tail | LONG);
        columns[high++] = (byte) (shared >>> Byte.SIZE);
        columns[high++] = (byte) (middle >>> Byte.SIZE);
      }
      lengthBytes += FrontCoder.sizeOf(shared) + FrontCoder.sizeOf(rest);
      lastEnd = end;
      lastRest = rest;
    }
    middles.truncate(at);
    lengths.truncate(high);
    entryBytes = most + lengthBytes;
  }

  /** How many bytes before two places are equal, up to {@link #MAX_TAIL}. */
  private static int sharedTail(byte[] text, int one, int other) {
    if (Math.min(one, other) < MAX_TAIL) {
      return 0;
    }
    int last = equalBytesBefore(text, one, other);
    return last + (-(last / Long.BYTES) & equalBytesBefore(text, one - 8, other - 8));
  }

  private static int equalBytesBefore(byte[] text, int one, int other) {
    long differing = Bytes.getLong(text, one - 8) ^ Bytes.getLong(text, other - 8);
    return Long.numberOfLeadingZeros(differing) >>> 3;
  }

  private static void join(byte[] middles, byte[] columns, int first, int count, byte[] entries) {
    int high = first + 3 * count;
    for (int i = first, from = 0, end = 0; i < first + count; i++) {
      int shared = columns[i] & 0xff;
      int middle = columns[count + i] & 0xff;
      int tail = columns[2 * count + i];
      if (tail < 0) {
        tail &= LONG - 1;
        shared |= (columns[high++] & 0xff) << Byte.SIZE;
        middle |= (columns[high++] & 0xff) << Byte.SIZE;
      }
      long tailLow = Bytes.getLong(entries, end - tail);
      long tailHigh = Bytes.getLong(entries, end - tail + Long.BYTES);
      int at = FrontCoder.writeLengths(shared, middle + tail, entries, end);
      ShortStrings.copy(middles, from, entries, at, middle);
      from += middle;
      Bytes.putLong(entries, at + middle, tailLow);
      Bytes.putLong(entries, at + middle + Long.BYTES, tailHigh);
      end = at + middle + tail;
    }
  }

  private static byte[] atLeast(int length, byte[] buffer) {
    return buffer.length < length + ShortStrings.PADDING
        ? new byte[2 * length + ShortStrings.PADDING]
        : buffer;
  }
}
