package tessera.graph.names;

import java.util.Arrays;
import tessera.api.Partitioner;
import tessera.formats.records.ShortStrings;
import tessera.protocol.encoding.Bytes;

/**
 * Numbers distinct byte strings from 0, in about the order of their arrival. For one thread.
 *
 * <p>The strings lie in one array, each between its length in two bytes and its number in four. The
 * hash table uses linear probing, and a slot has a string's start below some bits of its hash.
 * Equal hashes are always followed by a comparison of the bytes.
 *
 * <p>A name that was sought moves to its first slot. So a group of names goes through a few short
 * loops that look only there, whose branches are predictable and whose cache misses overlap. What
 * is left for probing is nearly all new.
 */
final class NameTable {
  /** Beside its bytes, a name takes its length and number, up to four slots, and its sorting. */
  static final int OVERHEAD_BYTES = 56;

  /** With usual names, a quarter to a half of the slots are taken in the end. */
  private static final int BYTES_PER_SLOT = 32;

  private static final int GROUP = 128;
  private static final int FIRST_SLOTS = 1 << 9;
  private static final int FRAME_BYTES = Short.BYTES + Integer.BYTES;

  /** Names start at multiples of this, so that a slot has bits to spare. */
  private static final int ALIGNMENT = 8;

  /** The bits of a slot that are from the hash. The others reach 1 GiB. */
  private static final int TAG = -1 << 27;

  /** Names are hashed in windows of four words, and up to three without a loop. */
  private static final int WINDOW = 4 * Long.BYTES;

  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private final long[] seeds = new long[4];
  private final int expectedBytes;

  // For each name of a group: its hash, and what its first slot holds.
  private final long[] hashes = new long[GROUP];
  private final int[] candidates = new int[GROUP];

  // The names of a group whose first slot has their tag, and those that need probing.
  private final int[] likely = new int[GROUP];
  private final int[] others = new int[GROUP];

  private int[] slots = new int[FIRST_SLOTS];
  private byte[] text = new byte[FIRST_SLOTS];
  private int next = firstStart();
  private int size;
  private long bytes;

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
    return bytes;
  }

  /**
   * Writes the number of each name, and adds those that are new. A name is a range of the array,
   * and has {@link ByteString#PADDING} readable bytes after it.
   */
  void addAll(byte[] names, int[] starts, int[] ends, int count, int[] numbers) {
    for (int first = 0; first < count; first += GROUP) {
      int group = Math.min(GROUP, count - first);
      if (2 * (size + group) > slots.length) {
        growSlots();
      }
      hashAll(names, starts, ends, first, group);
      readSlots(group);
      int tagged = divide(group);
      prefetch(tagged);
      int left = compareAll(names, starts, ends, first, tagged, group - tagged, numbers);
      probeAll(names, starts, ends, first, left, numbers);
    }
  }

  /** Holds the names. {@link ByteString#PADDING} readable bytes follow each. */
  byte[] text() {
    return text;
  }

  /** Where the first name starts. Two bytes before each name may be overwritten. */
  static int firstStart() {
    return ALIGNMENT;
  }

  /** Where the name starts that came after the one that ends here. */
  static int nextStart(int end) {
    return (end + FRAME_BYTES + ALIGNMENT - 1) & -ALIGNMENT;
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
    next = firstStart();
    size = 0;
    bytes = 0;
  }

  private void hashAll(byte[] names, int[] starts, int[] ends, int first, int group) {
    for (int i = 0; i < group; i++) {
      hashes[i] = hash(names, starts[first + i], ends[first + i]);
    }
  }

  /** Windows may overlap, which costs less than a loop whose end is unforeseen. */
  private long hash(byte[] name, int start, int end) {
    int last = end - WINDOW;
    long hash = (end - start) * MIXER;
    if (last < start) {
      return hashShort(name, start, end, hash) * MIXER;
    }
    hash = hashWindow(name, start, hash);
    hash = hashWindow(name, Math.min(start + WINDOW, last), hash);
    hash = hashWindow(name, last, hash);
    return (last > start + 2 * WINDOW ? hashRest(name, start + 2 * WINDOW, last, hash) : hash)
        * MIXER;
  }

  private long hashRest(byte[] name, int start, int last, long before) {
    long hash = before;
    for (int at = start; at < last; at = Math.min(at + 2 * WINDOW, last)) {
      hash = hashWindow(name, Math.min(at + WINDOW, last), hashWindow(name, at, hash));
    }
    return hash;
  }

  private long hashWindow(byte[] name, int at, long hash) {
    return mix(Bytes.getLong(name, at) ^ seeds[0], Bytes.getLong(name, at + 24) ^ seeds[1] ^ hash)
        + mix(Bytes.getLong(name, at + 8) ^ seeds[2], Bytes.getLong(name, at + 16) ^ seeds[3]);
  }

  private long hashShort(byte[] name, int start, int end, long before) {
    long hash = before;
    for (int at = start; at < end; at += 2 * Long.BYTES) {
      long first = Bytes.getLong(name, at) & ByteString.lowBytes(Math.min(end - at, 8));
      long second =
          Bytes.getLong(name, at + 8) & ByteString.lowBytes(Math.clamp(end - at - 8, 0, 8));
      hash = mix(first ^ seeds[0], second ^ seeds[1] ^ hash);
    }
    return hash;
  }

  private static long mix(long first, long second) {
    return (first * second) ^ Math.multiplyHigh(first, second);
  }

  private void readSlots(int group) {
    int[] table = slots;
    for (int i = 0; i < group; i++) {
      candidates[i] = table[homeOf(hashes[i], table)];
    }
  }

  /** Without a branch: a name is written to both lists, and kept in one. Returns the likely. */
  private int divide(int group) {
    int tagged = 0;
    for (int i = 0; i < group; i++) {
      likely[tagged] = i;
      others[i - tagged] = i;
      // With the right tag, only a start is left, and that is not 0.
      int rest = candidates[i] ^ tagOf(hashes[i]);
      tagged += ((((rest | (rest - 1)) & TAG) >>> 1) - 1) >>> 31;
    }
    return tagged;
  }

  /** Java has no prefetch instruction, but loads that nothing waits for have the same effect. */
  private void prefetch(int tagged) {
    byte[] all = text;
    int sum = 0;
    for (int i = 0; i < tagged; i++) {
      int start = startOf(candidates[likely[i]]);
      sum += all[start] + all[start + ByteString.PADDING];
    }
    touched = sum;
  }

  /** Numbers the likely names, and returns how many others there are with those that differ. */
  private int compareAll(
      byte[] names, int[] starts, int[] ends, int first, int tagged, int untagged, int[] numbers) {
    int left = untagged;
    for (int i = 0; i < tagged; i++) {
      int name = first + likely[i];
      int number = numberIfEqual(candidates[likely[i]], names, starts[name], ends[name]);
      numbers[name] = number;
      if (number < 0) {
        others[left++] = likely[i];
      }
    }
    return left;
  }

  /** The number of a slot's name if that is the given one, and otherwise -1. */
  private int numberIfEqual(int slot, byte[] name, int start, int end) {
    int held = startOf(slot);
    int length = end - start;
    return lengthAt(text, held) == length && ShortStrings.areEqual(text, held, name, start, length)
        ? numberAt(text, held + length)
        : -1;
  }

  private void probeAll(
      byte[] names, int[] starts, int[] ends, int first, int left, int[] numbers) {
    for (int i = 0; i < left; i++) {
      int name = first + others[i];
      numbers[name] = probe(names, starts[name], ends[name], hashes[others[i]]);
    }
  }

  private int probe(byte[] name, int start, int end, long hash) {
    int[] table = slots;
    int home = homeOf(hash, table);
    for (int at = home; ; at = (at + 1) & (table.length - 1)) {
      int slot = table[at];
      int number = -1;
      if (slot == 0) {
        number = size;
        slot = tagOf(hash) | append(name, start, end - start) / ALIGNMENT;
      } else if ((slot & TAG) == tagOf(hash)) {
        number = numberIfEqual(slot, name, start, end);
      }
      if (number >= 0) {
        // No slot between the two is empty, so the displaced name is still found.
        table[at] = table[home];
        table[home] = slot;
        return number;
      }
    }
  }

  private int append(byte[] name, int start, int length) {
    int at = next;
    next = nextStart(at + length);
    if (next + ByteString.PADDING > text.length) {
      growText();
    }
    Bytes.putInt(text, at - Short.BYTES, length);
    ShortStrings.copy(name, start, text, at, length);
    Bytes.putInt(text, at + length, size++);
    bytes += length + OVERHEAD_BYTES;
    return at;
  }

  private static int homeOf(long hash, int[] table) {
    return (int) (hash >>> Integer.SIZE) & (table.length - 1);
  }

  private static int tagOf(long hash) {
    return (int) hash & TAG;
  }

  private static int startOf(int slot) {
    return (slot & ~TAG) * ALIGNMENT;
  }

  /** In few steps, since each touches new memory. */
  private void growText() {
    int needed = next + ByteString.PADDING;
    int length = Math.max(expectedBytes, needed + needed / 4);
    while (length / 4 >= needed + needed / 4) {
      length /= 4;
    }
    text = Arrays.copyOf(text, length);
  }

  /** In few steps too, since each hashes all names again. */
  private void growSlots() {
    int likelyEnough = Integer.highestOneBit(expectedBytes / BYTES_PER_SLOT);
    slots = new int[Math.clamp(likelyEnough, 2 * slots.length, 8 * slots.length)];
    for (int start = firstStart(), end; start < next; start = nextStart(end)) {
      end = start + lengthAt(text, start);
      place(start, hash(text, start, end));
    }
  }

  private void place(int start, long hash) {
    int at = homeOf(hash, slots);
    while (slots[at] != 0) {
      at = (at + 1) & (slots.length - 1);
    }
    slots[at] = tagOf(hash) | start / ALIGNMENT;
  }
}
