package tessera.core.table.log;

import java.util.Arrays;
import tessera.api.KeyHash;

/** Encoded keys that lie in one array, to be placed or looked up together. */
public final class KeyBatch {
  private static final long EMPTY_HASH = KeyHash.of(new byte[0], 0, 0);
  private static final long FNV_PRIME = 0x100000001b3L;

  private byte[] bytes = {};

  /** A start and a length for each key. */
  private int[] spans;

  private int size;

  public KeyBatch(int expectedSize) {
    spans = new int[2 * Math.max(1, expectedSize)];
  }

  /** Says which array has the keys. */
  public void setBytes(byte[] array) {
    bytes = array;
  }

  public void add(int start, int length) {
    if (2 * size == spans.length) {
      spans = Arrays.copyOf(spans, 2 * spans.length);
    }
    spans[2 * size] = start;
    spans[2 * size + 1] = length;
    size++;
  }

  public void clear() {
    size = 0;
  }

  public int size() {
    return size;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int start(int key) {
    return spans[2 * key];
  }

  public int length(int key) {
    return spans[2 * key + 1];
  }

  /**
   * {@link KeyHash#of} for each key. Every byte of that hash waits for a multiplication, so four
   * keys are hashed side by side, as far as the shortest goes.
   */
  public long[] placementHashes() {
    long[] hashes = new long[size];
    int key = 0;
    for (; key + 4 <= size; key += 4) {
      int common =
          Math.min(
              Math.min(length(key), length(key + 1)), Math.min(length(key + 2), length(key + 3)));
      hashFour(key, common, hashes);
      for (int each = key; each < key + 4; each++) {
        for (int at = start(each) + common, end = start(each) + length(each); at < end; at++) {
          hashes[each] = step(hashes[each], bytes[at]);
        }
      }
    }
    for (; key < size; key++) {
      hashes[key] = KeyHash.of(bytes, start(key), length(key));
    }
    return hashes;
  }

  private void hashFour(int key, int length, long[] hashes) {
    byte[] array = bytes;
    int first = start(key);
    int second = start(key + 1);
    int third = start(key + 2);
    int fourth = start(key + 3);
    long a = EMPTY_HASH;
    long b = a;
    long c = a;
    long d = a;
    for (int i = 0; i < length; i++) {
      a = step(a, array[first + i]);
      b = step(b, array[second + i]);
      c = step(c, array[third + i]);
      d = step(d, array[fourth + i]);
    }
    hashes[key] = a;
    hashes[key + 1] = b;
    hashes[key + 2] = c;
    hashes[key + 3] = d;
  }

  private static long step(long hash, byte next) {
    return (hash ^ (next & 0xff)) * FNV_PRIME;
  }
}
