package tessera.api;

import java.util.function.ToLongFunction;

/**
 * Places a key by {@link Codec#hash}. It gives the same numbers as {@code codec::hash}, and is
 * faster in a table, which can hash the bytes that it already has.
 */
public record KeyHash<K>(Codec<K> codec) implements ToLongFunction<K> {
  @Override
  public long applyAsLong(K key) {
    return codec.hash(key);
  }

  /** The hash of an encoded key: 64-bit FNV-1a. Saved tables depend on it. */
  public static long of(byte[] bytes, int offset, int length) {
    long hash = 0xcbf29ce484222325L;
    for (int at = offset; at < offset + length; at++) {
      hash = (hash ^ (bytes[at] & 0xff)) * 0x100000001b3L;
    }
    return hash;
  }
}
