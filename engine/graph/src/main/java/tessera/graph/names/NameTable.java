package tessera.graph.names;

import java.util.Arrays;
import tessera.api.Partitioner;
import tessera.protocol.encoding.Bytes;

/**
 * Numbers distinct byte strings from 0, in the order of their arrival. For one thread.
 *
 * <p>The strings lie end to end in one array, each between its length in two bytes and its number
 * in four. The hash table uses linear probing, and a slot has a string's hash in its high half and
 * its start in the low one. Equal hashes are always followed by a comparison of the bytes.
 */
final class NameTable {
  /** Beside its bytes, a name takes its length and number, up to four slots, and its sorting. */
  static final int OVERHEAD_BYTES = 56;

  /** So many names are looked up together, so that their cache misses overlap. */
  private static final int GROUP = 64;

  private static final int FIRST_SLOTS = 1 << 9;
  private static final int FRAME_BYTES = Short.BYTES + Integer.BYTES;

  /** A lookup may load so many bytes after a string's start, however short the string is. */
  private static final int SLACK_BYTES = 2 * GROUP;

  /** Names are hashed and compared in strides of two words, and the first six without a loop. */
  private static final int STRIDE = 2 * Long.BYTES;

  private static final int UNROLLED = 6;
  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private final long[] seeds = new long[2 * UNROLLED];
  private final int expectedBytes;
  private final int[] hashes = new int[GROUP];
  private final int[] candidates = new int[GROUP];
  private long[] slots = new long[FIRST_SLOTS];
  private byte[] text = new byte[FIRST_SLOTS];
  private int used;
  private int size;

  /** Keeps the loads that warm the cache from being optimised away. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /** The array grows beyond so many bytes only as far as it must. */
  NameTable(int expectedBytes) {
    this.expectedBytes = expectedBytes;
  }

  int size() {
    return size;
  }

  /** The memory that it takes to hold and to sort the names. */
  long bytes() {
    return used + (long) (OVERHEAD_BYTES - FRAME_BYTES) * size;
  }

  /**
   * Writes the number of each name, and adds those that are new. A name is a range of the array,
   * and has {@link ByteString#PADDING} readable bytes after it.
   */
  void addAll(byte[] bytes, int[] starts, int[] ends, int count, int[] numbers) {
    for (int first = 0; first < count; first += GROUP) {
      int names = Math.min(GROUP, count - first);
      if (2 * (size + names) > slots.length) {
        growSlots();
      }
      hashAll(bytes, starts, ends, first, names);
      prefetch(names);
      for (int i = 0; i < names; i++) {
        numbers[first + i] = add(bytes, starts[first + i], ends[first + i], hashes[i]);
      }
    }
  }

  /** Holds the names. {@link ByteString#PADDING} readable bytes follow each. */
  byte[] text() {
    return text;
  }

  /** Where the first name starts. Two bytes before each name may be overwritten. */
  static int firstStart() {
    return Short.BYTES;
  }

  /** Where the name starts that came after the one that ends here. */
  static int nextStart(int end) {
    return end + FRAME_BYTES;
  }

  static int lengthAt(byte[] text, int start) {
    return Bytes.getInt(text, start - Short.BYTES) & 0xffff;
  }

  /** The number of the name that ends here. */
  static int numberAt(byte[] text, int end) {
    return Bytes.getInt(text, end);
  }

  /**
   * Begins anew, and keeps the memory.
   *
   * @param seed should differ between inputs, since anyone can put URLs into a crawl that collide
   */
  void clear(long seed) {
    Arrays.setAll(seeds, index -> Partitioner.mix(Partitioner.mix(seed) + index + 1));
    Arrays.fill(slots, 0);
    used = 0;
    size = 0;
  }

  private void hashAll(byte[] bytes, int[] starts, int[] ends, int first, int names) {
    for (int i = 0; i < names; i++) {
      hashes[i] =
          (int) ((hash(bytes, starts[first + i], ends[first + i]) * MIXER) >>> Integer.SIZE);
    }
  }

  /** A short name repeats its last stride, which costs less than a loop whose end is unforeseen. */
  private long hash(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length < STRIDE) {
      long first = Bytes.getLong(bytes, start) & ByteString.lowBytes(Math.min(length, Long.BYTES));
      long second =
          Bytes.getLong(bytes, start + Long.BYTES)
              & ByteString.lowBytes(Math.max(length - Long.BYTES, 0));
      return length + ByteString.foldedProduct(first ^ seeds[0], second ^ seeds[1]);
    }
    int last = end - STRIDE;
    long hash =
        length
            + mix(bytes, start, seeds[0], seeds[1])
            + mix(bytes, Math.min(start + STRIDE, last), seeds[2], seeds[3])
            + mix(bytes, Math.min(start + 2 * STRIDE, last), seeds[4], seeds[5])
            + mix(bytes, Math.min(start + 3 * STRIDE, last), seeds[6], seeds[7])
            + mix(bytes, Math.min(start + 4 * STRIDE, last), seeds[8], seeds[9])
            + mix(bytes, last, seeds[10], seeds[11]);
    for (int at = start + (UNROLLED - 1) * STRIDE; at < last; at += STRIDE) {
      hash = mix(bytes, at, seeds[0], hash);
    }
    return hash;
  }

  private static long mix(byte[] bytes, int at, long firstSeed, long secondSeed) {
    long first = Bytes.getLong(bytes, at) ^ firstSeed;
    long second = Bytes.getLong(bytes, at + Long.BYTES) ^ secondSeed;
    return (first * second) ^ Math.multiplyHigh(first, second);
  }

  /** Whether two strings of one length are equal, in the same strides as the hash. */
  private static boolean areEqual(byte[] one, int start, byte[] other, int otherStart, int length) {
    if (length < STRIDE) {
      return ByteString.shared(one, start, other, otherStart, length) == length;
    }
    int shift = otherStart - start;
    int last = start + length - STRIDE;
    long differing =
        difference(one, other, start, shift)
            | difference(one, other, Math.min(start + STRIDE, last), shift)
            | difference(one, other, Math.min(start + 2 * STRIDE, last), shift)
            | difference(one, other, Math.min(start + 3 * STRIDE, last), shift)
            | difference(one, other, Math.min(start + 4 * STRIDE, last), shift)
            | difference(one, other, last, shift);
    for (int at = start + (UNROLLED - 1) * STRIDE; at < last; at += STRIDE) {
      differing |= difference(one, other, at, shift);
    }
    return differing == 0;
  }

  private static long difference(byte[] one, byte[] other, int at, int shift) {
    return (Bytes.getLong(one, at) ^ Bytes.getLong(other, at + shift))
        | (Bytes.getLong(one, at + Long.BYTES) ^ Bytes.getLong(other, at + shift + Long.BYTES));
  }

  /** Java has no prefetch instruction, but loads that nothing waits for have the same effect. */
  private void prefetch(int names) {
    long[] table = slots;
    for (int i = 0; i < names; i++) {
      long slot = table[hashes[i] & (table.length - 1)];
      // Without a branch: the start if the hashes are equal, and otherwise 0.
      long differing = (slot >>> Integer.SIZE) ^ Integer.toUnsignedLong(hashes[i]);
      candidates[i] = (int) slot & (int) ((differing - 1) >> 63);
    }
    byte[] all = text;
    int sum = 0;
    for (int i = 0; i < names; i++) {
      sum += all[candidates[i]] + all[candidates[i] + 44] + all[candidates[i] + 88];
    }
    touched = sum;
  }

  private int add(byte[] bytes, int start, int end, int hash) {
    long[] table = slots;
    int position = hash & (table.length - 1);
    for (long slot = table[position]; slot != 0; slot = table[position]) {
      if ((int) (slot >>> Integer.SIZE) == hash) {
        int from = (int) slot;
        if (lengthAt(text, from) == end - start
            && areEqual(text, from, bytes, start, end - start)) {
          return numberAt(text, from + end - start);
        }
      }
      position = (position + 1) & (table.length - 1);
    }
    table[position] = (long) hash << Integer.SIZE | append(bytes, start, end - start);
    return size++;
  }

  private int append(byte[] bytes, int start, int length) {
    int at = used + Short.BYTES;
    used += length + FRAME_BYTES;
    if (used + SLACK_BYTES > text.length) {
      growText();
    }
    Bytes.putInt(text, at - Short.BYTES, length);
    System.arraycopy(bytes, start, text, at, length);
    Bytes.putInt(text, at + length, size);
    return at;
  }

  /** In few steps, since each touches new memory. */
  private void growText() {
    int needed = used + SLACK_BYTES;
    text =
        Arrays.copyOf(
            text, Math.max(needed + needed / 8, (int) Math.min(4L * needed, expectedBytes)));
  }

  private void growSlots() {
    long[] grown = new long[2 * slots.length];
    for (long slot : slots) {
      if (slot != 0) {
        int position = (int) (slot >>> Integer.SIZE) & (grown.length - 1);
        while (grown[position] != 0) {
          position = (position + 1) & (grown.length - 1);
        }
        grown[position] = slot;
      }
    }
    slots = grown;
  }
}
