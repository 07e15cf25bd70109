package tessera.graph.dictionary;

import tessera.protocol.encoding.Bytes;

/**
 * Names that are looked up in a {@link NameInterner} together, so that their cache misses overlap.
 * Each is a range of one array, which has {@link ByteString#PADDING} readable bytes after it.
 */
final class NameBatch {
  static final int CAPACITY = 128;

  private static final long FIRST_MASK = 0x9e3779b97f4a7c15L;
  private static final long SECOND_MASK = 0xd1b54a32d192ed03L;

  final int[] starts = new int[CAPACITY];
  final int[] ends = new int[CAPACITY];
  final int[] hashes = new int[CAPACITY];
  int count;

  private final long firstSeed;
  private final long secondSeed;

  /** The seed should differ between inputs: anyone can put URLs into a crawl that collide. */
  NameBatch(long seed) {
    firstSeed = foldedProduct(seed ^ FIRST_MASK, SECOND_MASK);
    secondSeed = foldedProduct(firstSeed ^ SECOND_MASK, FIRST_MASK);
  }

  void add(byte[] bytes, int start, int end) {
    starts[count] = start;
    ends[count] = end;
    hashes[count++] = hash(bytes, start, end);
  }

  /** Replaces the batch with the names from {@code from} up to {@code to}. */
  void fill(byte[] bytes, int[] allStarts, int[] allEnds, int from, int to) {
    count = 0;
    for (int i = from; i < to; i++) {
      add(bytes, allStarts[i], allEnds[i]);
    }
  }

  /** Sixteen bytes for each multiplication, in the manner of wyhash. */
  private int hash(byte[] bytes, int start, int end) {
    long state = secondSeed + end - start;
    int at = start;
    for (; end - at > 16; at += 16) {
      state =
          foldedProduct(Bytes.getLong(bytes, at) ^ firstSeed, Bytes.getLong(bytes, at + 8) ^ state);
    }
    long first = Bytes.getLong(bytes, at) & lowBytes(Math.min(end - at, 8));
    long second = Bytes.getLong(bytes, at + 8) & lowBytes(Math.max(end - at - 8, 0));
    return (int) (foldedProduct(first ^ firstSeed, second ^ state) * FIRST_MASK >>> 32);
  }

  /** A mask for 0 to 8 bytes. Two shifts, because Java takes a shift by 64 for one by 0. */
  private static long lowBytes(int count) {
    return ~(-1L << 4 * count << 4 * count);
  }

  private static long foldedProduct(long one, long other) {
    return one * other ^ Math.unsignedMultiplyHigh(one, other);
  }
}
