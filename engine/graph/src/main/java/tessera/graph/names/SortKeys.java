package tessera.graph.names;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import tessera.protocol.encoding.Bytes;

/**
 * Turns a name into the key that it is sorted by, and back. For one thread.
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

  private final ByteString result = new ByteString();

  // The beginning of the last name, up to the slash after its host, and the same of its key.
  private final ByteString lastSite = new ByteString();
  private final ByteString lastSiteKey = new ByteString();

  // The other way: the last key up to its scheme, and its name, which begins with so much site.
  private final ByteString lastKeySite = new ByteString();
  private final ByteString name = new ByteString();
  private int siteLength;

  /** The key of a name. The result is overwritten by the next call. */
  ByteString toKey(byte[] name, int start, int end) {
    int scheme = schemeOf(name, start, end);
    int hostStart = start + SCHEMES[scheme].length;
    int hostEnd = scheme == 0 ? start : endOfHost(name, hostStart, end);
    int hostLength = hostEnd - hostStart;
    byte[] key = result.resize(end - hostStart + MAX_GROWTH);
    reverseLabels(name, hostStart, hostEnd, key, 0);
    key[hostLength] = END_OF_HOST;
    key[hostLength + 1] = (byte) scheme;
    System.arraycopy(name, hostEnd, key, hostLength + MAX_GROWTH, end - hostEnd);
    return result;
  }

  /**
   * Replaces a padded name by its key, which has the same end, and returns where that starts. Two
   * bytes before the name may be overwritten.
   */
  int toKeyInPlace(byte[] text, int start, int end) {
    int known = lastSite.length();
    if (known == 0 || !lastSite.begins(text, start, end)) {
      int scheme = schemeOf(text, start, end);
      int hostEnd = scheme == 0 ? start : endOfHost(text, start + SCHEMES[scheme].length, end);
      // With the slash after it, the host cannot be the beginning of a longer one.
      lastSite.set(text, start, scheme == 0 || hostEnd == end ? start : hostEnd + 1);
      ByteString site = toKey(text, start, hostEnd);
      lastSiteKey.set(site.array(), 0, site.length());
      known = hostEnd + 1 - start;
    }
    int keyStart = start + known - 1 - lastSiteKey.length();
    System.arraycopy(lastSiteKey.array(), 0, text, keyStart, lastSiteKey.length());
    return keyStart;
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

  /** The name in such a key. The result is overwritten by the next call. */
  ByteString withoutNumber(ByteString key) {
    result.set(key.array(), Long.BYTES, key.length());
    return result;
  }

  /** The number that such a key begins with. */
  static long numberOf(ByteString key) {
    return Long.reverseBytes(Bytes.getLong(key.array(), 0));
  }

  /** The name that has this key. The result is overwritten by the next call. */
  ByteString toName(ByteString key) {
    byte[] bytes = key.array();
    if (lastKeySite.length() == 0 || !lastKeySite.begins(bytes, 0, key.length())) {
      int hostLength = endOfHost(bytes, 0, key.length());
      byte[] scheme = SCHEMES[bytes[hostLength + 1]];
      lastKeySite.set(bytes, 0, hostLength + MAX_GROWTH);
      siteLength = scheme.length + hostLength;
      System.arraycopy(scheme, 0, name.resize(siteLength), 0, scheme.length);
      reverseLabels(bytes, 0, hostLength, name.array(), scheme.length);
    }
    int rest = key.length() - lastKeySite.length();
    System.arraycopy(bytes, lastKeySite.length(), name.resize(siteLength + rest), siteLength, rest);
    return name;
  }

  private static int schemeOf(byte[] name, int start, int end) {
    int scheme = SCHEMES.length - 1;
    while (!Arrays.equals(
        SCHEMES[scheme],
        0,
        SCHEMES[scheme].length,
        name,
        start,
        Math.min(end, start + SCHEMES[scheme].length))) {
      scheme--;
    }
    return scheme;
  }

  private static int endOfHost(byte[] text, int start, int limit) {
    int end = start;
    while (end < limit && text[end] != END_OF_HOST) {
      end++;
    }
    return end;
  }

  /** Also writes one byte after the host. */
  private static void reverseLabels(byte[] from, int start, int end, byte[] to, int offset) {
    for (int at = end, labelEnd = end; at >= start; at--) {
      if (at == start || from[at - 1] == '.') {
        System.arraycopy(from, at, to, offset + end - labelEnd, labelEnd - at);
        to[offset + end - at] = '.';
        labelEnd = at - 1;
      }
    }
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
