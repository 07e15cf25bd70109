package tessera.graph.names;

/**
 * Chooses where sorted keys are cut, so that runs end their blocks where buckets will end, although
 * nobody knows the buckets yet. A block that spans two buckets is fetched and decoded by both.
 *
 * <p>The <em>depth</em> of the gap between two keys is the length in bits of the shortest string
 * that separates them, which is where they part in a binary trie. Each cut is at the shallowest gap
 * in a window of allowed sizes, as in prefix B-trees (Bayer and Unterauer, 1977). The shallowest
 * gap in a bucket's wide window is nearly always the shallowest in a block's narrow one too, and it
 * has the same separator whichever keys lie beside it.
 */
final class Cuts {
  /** In place of a key's byte, if the key ends before it. */
  static final int NO_BYTE = -1;

  private Cuts() {}

  /** The unsigned byte of a key at an index of its array. */
  static int byteAt(byte[] key, int index, int end) {
    return index < end ? key[index] & 0xff : NO_BYTE;
  }

  /** Of the gap between two keys that share so many bytes, and then have these. */
  static int depth(int shared, int lesser, int greater) {
    return shared << 4 | (Integer.numberOfLeadingZeros((lesser ^ greater) & 0x1ff) - 23);
  }

  /** No gap between keys that share so many bytes is deeper, and its separator serves for all. */
  static int deepest(int shared) {
    return depth(shared, 0, 1);
  }

  /** How many bytes the keys beside a gap share. */
  static int shared(int depth) {
    return depth >>> 4;
  }

  /** The separator is the shared bytes and then this one, given the greater key's. */
  static byte lastByte(int depth, byte greater) {
    return (byte) (greater & (0xff00 >>> (depth & 15)));
  }

  /** The index of the least depth in a range. */
  static int shallowest(int[] depths, int from, int to) {
    long least = Long.MAX_VALUE;
    for (int i = from; i < to; i++) {
      least = Math.min(least, (long) depths[i] << Integer.SIZE | i);
    }
    return (int) least;
  }
}
