package tessera.graph.dictionary;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import tessera.protocol.encoding.Bytes;

/**
 * Turns a name into the key that the dictionary sorts it by, and back. For one thread.
 *
 * <p>The key of {@code https://www.example.com/a} is {@code com.example.www}, a slash, a byte for
 * the scheme, and {@code /a}. The pages of a host, and the hosts of a domain, thus get neighbouring
 * ids, which keeps most links of a crawl inside one partition. Any other name has an empty host and
 * scheme 0, so such names keep the order of their bytes. No two names have the same key.
 */
final class SortKeys {
  /** How much longer than its name a key can be. */
  static final int MAX_GROWTH = 2;

  private static final byte[][] SCHEMES = {{}, ascii("http://"), ascii("https://")};
  private static final byte END_OF_HOST = '/';
  private static final long EVERY_BYTE = 0x0101010101010101L;
  private static final long LOW_BITS = 0x7f * EVERY_BYTE;
  private static final long HTTP = prefixOf(SCHEMES[1]);
  private static final long HTTPS = prefixOf(SCHEMES[2]);

  private final ByteString result = new ByteString();

  /** Where the labels of a host start, and then where one more would. */
  private int[] labelStarts = new int[16];

  private int labels;

  /**
   * The key of a name that has {@link ByteString#PADDING} bytes after it. The result is overwritten
   * by the next call.
   */
  ByteString toKey(byte[] name, int start, int end) {
    int scheme = schemeOf(name, start, end);
    int hostStart = start + SCHEMES[scheme].length;
    int hostEnd = findLabels(name, hostStart, scheme == 0 ? start : end);
    int hostLength = hostEnd - hostStart;
    byte[] key = result.resize(end - hostStart + MAX_GROWTH);
    copyLabelsInReverse(name, key, 0);
    key[hostLength] = END_OF_HOST;
    key[hostLength + 1] = (byte) scheme;
    System.arraycopy(name, hostEnd, key, hostLength + MAX_GROWTH, end - hostEnd);
    return result;
  }

  ByteString toKey(ByteString name) {
    return toKey(name.array(), 0, name.length());
  }

  /**
   * The key in a list of numbered names: the number, most significant byte first, and then the
   * name. The result is overwritten by the next call.
   */
  ByteString numbered(long number, byte[] name, int start, int end) {
    byte[] key = result.resize(Long.BYTES + end - start);
    Bytes.putLong(key, 0, Long.reverseBytes(number));
    System.arraycopy(name, start, key, Long.BYTES, end - start);
    return result;
  }

  /** The number that such a key begins with. */
  static long numberOf(ByteString key) {
    return ByteString.prefix(key.array(), 0, key.length());
  }

  /** The name that has this key. The result is overwritten by the next call. */
  ByteString toName(ByteString key) {
    byte[] bytes = key.array();
    int hostLength = findLabels(bytes, 0, key.length());
    byte[] scheme = SCHEMES[bytes[hostLength + 1]];
    int rest = hostLength + MAX_GROWTH;
    byte[] name = result.resize(scheme.length + key.length() - MAX_GROWTH);
    System.arraycopy(scheme, 0, name, 0, scheme.length);
    copyLabelsInReverse(bytes, name, scheme.length);
    System.arraycopy(bytes, rest, name, scheme.length + hostLength, key.length() - rest);
    return result;
  }

  private static int schemeOf(byte[] name, int start, int end) {
    long prefix = ByteString.prefix(name, start, end - start);
    return prefix == HTTPS ? 2 : (prefix & ~0xffL) == HTTP ? 1 : 0;
  }

  /** Notes the labels of a host, which ends at a slash or at the limit. Returns where it ends. */
  private int findLabels(byte[] text, int start, int limit) {
    labels = 0;
    labelStarts[0] = start;
    int end = limit;
    for (int at = start; at < end; at += Long.BYTES) {
      long word = Bytes.getLong(text, at);
      long slashes = matches(word, END_OF_HOST);
      if (slashes != 0) {
        end = Math.min(end, at + firstMatch(slashes));
      }
      for (long dots = matches(word, '.'); dots != 0 && at + firstMatch(dots) < end; ) {
        endLabel(at + firstMatch(dots));
        dots &= dots - 1;
      }
    }
    endLabel(end);
    return end;
  }

  private void endLabel(int end) {
    if (++labels == labelStarts.length) {
      labelStarts = Arrays.copyOf(labelStarts, 2 * labels);
    }
    labelStarts[labels] = end + 1;
  }

  /** Copies whole words, and so overwrites up to 8 bytes after the host. */
  private void copyLabelsInReverse(byte[] from, byte[] to, int offset) {
    int position = offset;
    for (int label = labels - 1; label >= 0; label--) {
      int start = labelStarts[label];
      int length = labelStarts[label + 1] - 1 - start;
      int copied = 0;
      do {
        Bytes.putLong(to, position + copied, Bytes.getLong(from, start + copied));
        copied += Long.BYTES;
      } while (copied < length);
      to[position + length] = '.';
      position += length + 1;
    }
  }

  /** The high bit of each byte of the word that equals the value. */
  private static long matches(long word, int value) {
    long difference = word ^ value * EVERY_BYTE;
    return ~((difference & LOW_BITS) + LOW_BITS | difference | LOW_BITS);
  }

  private static int firstMatch(long matches) {
    return Long.numberOfTrailingZeros(matches) >>> 3;
  }

  private static long prefixOf(byte[] scheme) {
    return ByteString.prefix(ByteString.of(scheme).array(), 0, scheme.length);
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
