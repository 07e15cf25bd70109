package tessera.protocol.rows;

import org.jspecify.annotations.Nullable;

/**
 * Texts that are stored together. Lines take one of them by its index, so that a file which is
 * given them all in order can copy the page, and spell none out. For one thread.
 */
public interface TextPage {
  /** Longer bounds would swell a footer. */
  int MAX_BOUND_BYTES = 2 << 10;

  /**
   * The values of a Parquet data page in {@code DELTA_BYTE_ARRAY}, which are all valid UTF-8.
   *
   * @param plainBytes if the range is shorter than this, it is one frame of zstd
   * @param least no text is less, as unsigned bytes
   */
  record Encoded(
      int count, byte[] array, int from, int to, int plainBytes, byte[] least, byte[] greatest) {}

  /** Takes a text, which is valid only during the call. */
  @FunctionalInterface
  interface Reader {
    void read(byte[] utf8, int offset, int length);
  }

  /** Null if it cannot be copied. Such a page is valid only during the call that is given it. */
  @Nullable Encoded encoded();

  /** Costs least if the indexes ascend one by one. */
  void spell(int index, Reader reader);

  /** A number that no other text has in this job, except by chance. */
  long hashOf(int index);
}
