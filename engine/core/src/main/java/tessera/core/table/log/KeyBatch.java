package tessera.core.table.log;

import java.util.Arrays;

/** Encoded keys that lie in one array, to be placed or looked up together. */
public final class KeyBatch {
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
}
