package tessera.graph.names;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import tessera.formats.records.ShortStrings;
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

  private static final long HTTP = Bytes.getLong(ascii("http://\0"), 0);
  private static final long HTTPS = Bytes.getLong(SCHEMES[2], 0);
  private static final long ONES = 0x0101010101010101L;
  private static final int STRIDE = 4 * Long.BYTES;

  private final ByteString result = new ByteString();

  /** Where the labels of the last host end, after the place just before the first. */
  private int[] labelEnds = new int[8];

  private int labels;

  // The last key up to its scheme, and its name, which begins with so much site.
  private final ByteString lastKeySite = new ByteString();
  private final ByteString name = new ByteString();
  private int siteLength;

  /** The key of a padded name. The result is overwritten by the next call. */
  ByteString toKey(byte[] name, int start, int end) {
    int hostEnd = toKeyOfSite(name, start, end);
    int site = result.length();
    System.arraycopy(name, hostEnd, result.resize(site + end - hostEnd), site, end - hostEnd);
    return result;
  }

  /**
   * Replaces a padded name by its key, which has the same end, and returns where that starts. Two
   * bytes before the name may be overwritten.
   */
  int toKeyInPlace(byte[] text, int start, int end) {
    int hostEnd = toKeyOfSite(text, start, end);
    int keyStart = hostEnd - result.length();
    int last = result.length() - Long.BYTES;
    if (last < 0 || last > STRIDE) {
      System.arraycopy(result.array(), 0, text, keyStart, result.length());
    } else {
      // Words that overlap cost less than a copy of an unforeseen length.
      for (int word = 0; word <= STRIDE; word += Long.BYTES) {
        int at = Math.min(word, last);
        Bytes.putLong(text, keyStart + at, Bytes.getLong(result.array(), at));
      }
    }
    return keyStart;
  }

  /** Whether a padded name has a scheme, and so a host. */
  static boolean isUrl(byte[] name, int start, int end) {
    return schemeOf(name, start, end) != 0;
  }

  /** As {@link #toKeyInPlace}, for a name that is no URL. */
  static int toKeyOfOther(byte[] text, int start) {
    Bytes.putChar(text, start - MAX_GROWTH, END_OF_HOST);
    return start - MAX_GROWTH;
  }

  /** After {@link #toKeyInPlace}: how much of that key stands for the scheme and the host. */
  int siteBytesInPlace() {
    return result.length();
  }

  /** Sets the result to a name's key up to its scheme, and returns where the name's host ends. */
  private int toKeyOfSite(byte[] name, int start, int end) {
    int scheme = schemeOf(name, start, end);
    int hostStart = start + SCHEMES[scheme].length;
    int hostLength = findLabels(name, hostStart, scheme == 0 ? start : end) - hostStart;
    byte[] key = result.resize(hostLength + MAX_GROWTH);
    reverseLabels(name, key, 0);
    key[hostLength] = END_OF_HOST;
    key[hostLength + 1] = (byte) scheme;
    return hostStart + hostLength;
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
      int hostLength = findLabels(bytes, 0, key.length());
      byte[] scheme = SCHEMES[bytes[hostLength + 1]];
      lastKeySite.set(bytes, 0, hostLength + MAX_GROWTH);
      siteLength = scheme.length + hostLength;
      System.arraycopy(scheme, 0, name.resize(siteLength), 0, scheme.length);
      reverseLabels(bytes, name.array(), scheme.length);
    }
    int rest = key.length() - lastKeySite.length();
    ShortStrings.copy(
        bytes, lastKeySite.length(), name.resize(siteLength + rest), siteLength, rest);
    return name;
  }

  /** After {@link #toName}: how much of that key stood for the name's scheme and host. */
  int siteBytes() {
    return lastKeySite.length();
  }

  private static int schemeOf(byte[] name, int start, int end) {
    long word = Bytes.getLong(name, start) & ByteString.lowBytes(Math.min(end - start, Long.BYTES));
    return isZero((word ^ HTTP) << Byte.SIZE) + 2 * isZero(word ^ HTTPS);
  }

  private static int isZero(long value) {
    return Long.numberOfLeadingZeros(value) / Long.SIZE;
  }

  /** Notes the labels of the host that starts here, and returns its end: a slash, or the limit. */
  private int findLabels(byte[] text, int start, int limit) {
    labelEnds[0] = start - 1;
    labels = 0;
    for (int at = start; ; at += STRIDE) {
      long marks =
          dotsAndSlashes(text, at)
              | dotsAndSlashes(text, at + 8) << 8
              | dotsAndSlashes(text, at + 16) << 16
              | dotsAndSlashes(text, at + 24) << 24
              | 1L << Math.min(limit - at, STRIDE);
      for (int rest = (int) marks; rest != 0; rest &= rest - 1) {
        int end = at + Integer.numberOfTrailingZeros(rest);
        if (++labels == labelEnds.length) {
          labelEnds = Arrays.copyOf(labelEnds, 2 * labels);
        }
        labelEnds[labels] = end;
        if (end == limit || text[end] == END_OF_HOST) {
          return end;
        }
      }
    }
  }

  /** A bit for each of eight bytes. The two characters differ only in their lowest bit. */
  private static long dotsAndSlashes(byte[] text, int at) {
    long others = (Bytes.getLong(text, at) | ONES) ^ (ONES * END_OF_HOST);
    return (((others - ONES) & ~others & (ONES << 7)) * 0x0002040810204081L) >>> 56;
  }

  /** Writes the labels that were last found, and overwrites some padding after them. */
  private void reverseLabels(byte[] from, byte[] to, int offset) {
    for (int label = labels, at = offset; label > 0; label--) {
      int start = labelEnds[label - 1] + 1;
      int length = labelEnds[label] - start;
      for (int word = 0; word < STRIDE; word += Long.BYTES) {
        Bytes.putLong(to, at + word, Bytes.getLong(from, start + word));
      }
      if (length > STRIDE) {
        System.arraycopy(from, start, to, at, length);
      }
      at += length;
      to[at++] = '.';
    }
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
