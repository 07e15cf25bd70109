package tessera.protocol.rows;

import tessera.api.Partitioner;
import tessera.protocol.encoding.Bytes;

/**
 * Where a key lies in a published table. Rows are sorted by the 64-bit hash of their keys. The
 * range of hashes is cut evenly into shards, a shard's range into segments, and a segment's into
 * blocks. So a key's block follows from arithmetic, and nobody holds an index in memory.
 *
 * <p>{@link Partitioner#hash} cuts the same hashes evenly too, so for any number of partitions, a
 * partition's rows are consecutive.
 */
public final class TableLayout {
  private TableLayout() {}

  /** Text is hashed as {@code Codec.STRING.hash} does it: FNV-1a over its length and its bytes. */
  public static long hash(boolean text, byte[] key, int offset, int length) {
    if (!text) {
      return Partitioner.mix(Bytes.getLong(key, offset));
    }
    long hash = 0xcbf29ce484222325L;
    int rest = length;
    for (; rest >= 0x80; rest >>>= 7) {
      hash = add(hash, rest | 0x80);
    }
    hash = add(hash, rest);
    for (int at = offset; at < offset + length; at++) {
      hash = add(hash, key[at]);
    }
    return Partitioner.mix(hash);
  }

  private static long add(long hash, int next) {
    return (hash ^ (next & 0xff)) * 0x100000001b3L;
  }

  /**
   * Which of so many equal parts of a range has a position, given as an unsigned fraction of 2^64.
   */
  public static int partOf(long position, int parts) {
    return (int) (Math.multiplyHigh(position, parts) + (position >> 63 & parts));
  }

  /** The position within that part. */
  public static long within(long position, int parts) {
    return position * parts;
  }

  /** The first position of a part. That of the part after the last wraps round to 0. */
  public static long startOf(int part, int parts) {
    long width = Long.divideUnsigned(-1L, parts);
    long remainder = Long.remainderUnsigned(-1L, parts) + 1;
    return width * part + (remainder * part + parts - 1) / parts;
  }
}
