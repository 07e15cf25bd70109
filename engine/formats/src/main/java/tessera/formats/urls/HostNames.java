package tessera.formats.urls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.formats.optional.OptionalLibraries;

/**
 * Gives each host one name, which is the one that a browser would look up (WHATWG URL Standard,
 * "host parsing"), without a final dot. A spelling that a browser would refuse is only put in lower
 * case, so that it is never taken for another host. Naming a name again changes nothing.
 */
public final class HostNames {
  /** Beyond this a name is none in DNS, and punycode takes quadratic time. */
  private static final int LONGEST_CHARACTERS = 253;

  private static final Pattern FORBIDDEN =
      Pattern.compile("[\\x00-\\x20#%/:<>?@\\[\\\\\\]^|\\x7f]");
  private static final Pattern ESCAPE = Pattern.compile("%(\\p{XDigit}{2})");
  private static final Pattern ZERO_GROUPS = Pattern.compile("(?:^|:)0(?::0)+(?::|$)");

  /** What a byte of an authority calls for. Most call for nothing. */
  private static final byte[] KINDS = new byte[256];

  private static final byte USUAL = 0;
  private static final byte UNUSUAL = 1;
  private static final byte ENDS_AUTHORITY = 2;

  static {
    Arrays.fill(KINDS, UNUSUAL);
    "abcdefghijklmnopqrstuvwxyz0123456789.-_".chars().forEach(each -> KINDS[each] = USUAL);
    "/\\?#".chars().forEach(each -> KINDS[each] = ENDS_AUTHORITY);
  }

  /** Loads the library at the first name that is not ASCII. */
  private static final class International {
    @SuppressWarnings("unchecked")
    static final Function<String, Optional<String>> TO_ASCII =
        OptionalLibraries.instance(Function.class, "tessera.formats.domains.InternationalNames");
  }

  private HostNames() {}

  /**
   * Points the slice at the name of the URL's host.
   *
   * @throws BadRecordException if it has none
   */
  public static ByteSlice inUrl(ByteSlice url) {
    if (!narrowToName(url)) {
      throw new BadRecordException("a URL with a host");
    }
    return url;
  }

  /** The name of the URL's host, if it has one. */
  public static Optional<String> inUrl(String url) {
    ByteSlice slice = sliceOf(url);
    return narrowToName(slice) ? Optional.of(slice.toString()) : Optional.empty();
  }

  /** Points the slice at the name of the host that it spells. */
  public static ByteSlice of(ByteSlice host) {
    byte[] text = host.array();
    int end = host.offset() + host.length();
    if (end == host.offset()
        || (endOfUsual(text, host.offset(), end) == end && endsAsName(text, host.offset(), end))) {
      return host;
    }
    byte[] name = nameOf(Arrays.copyOfRange(text, host.offset(), end));
    return host.set(name, 0, name.length);
  }

  /** The name of a host. */
  public static String of(String host) {
    return of(sliceOf(host)).toString();
  }

  private static ByteSlice sliceOf(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return new ByteSlice().set(bytes, 0, bytes.length);
  }

  private static boolean narrowToName(ByteSlice url) {
    byte[] text = url.array();
    int limit = url.offset() + url.length();
    int start = authorityStart(text, url.offset(), limit);
    int end = endOfUsual(text, start, limit);
    if (end > start && endsAuthority(text, end, limit) && endsAsName(text, start, end)) {
      url.set(text, start, end - start);
      return true;
    }
    int port = -1;
    for (; !endsAuthority(text, end, limit); end++) {
      switch (text[end]) {
        case '@' -> start = end + 1;
        case ':' -> port = port < start ? end : port;
        // The colons were those of an IPv6 address.
        case ']' -> port = -1;
        default -> {}
      }
    }
    end = port < start ? end : port;
    if (end > start) {
      of(url.set(text, start, end - start));
    }
    return end > start;
  }

  /** Just after the two slashes that follow the scheme, if any; otherwise the limit. */
  static int authorityStart(byte[] text, int start, int limit) {
    int at = start;
    while (at < limit && isInScheme(text[at])) {
      at++;
    }
    at = at > start && at < limit && text[at] == ':' ? at + 1 : start;
    return at + 1 < limit && isSlash(text[at]) && isSlash(text[at + 1]) ? at + 2 : limit;
  }

  private static boolean isInScheme(byte next) {
    return next == '+'
        || (next >= 'A' && next <= 'Z')
        || (next != '_' && KINDS[next & 0xff] == USUAL);
  }

  private static boolean isSlash(byte next) {
    return next == '/' || next == '\\';
  }

  static boolean endsAuthority(byte[] text, int at, int limit) {
    return at == limit || KINDS[text[at] & 0xff] == ENDS_AUTHORITY;
  }

  static int endOfUsual(byte[] text, int start, int limit) {
    int at = start;
    while (at < limit && KINDS[text[at] & 0xff] == USUAL) {
      at++;
    }
    return at;
  }

  /**
   * Whether the last label starts with a letter, so that this is no address and has no final dot.
   */
  static boolean endsAsName(byte[] text, int start, int end) {
    int label = end;
    while (label > start && text[label - 1] != '.') {
      label--;
    }
    return label < end && text[label] >= 'a';
  }

  private static byte[] nameOf(byte[] spelling) {
    String bytes = new String(spelling, ISO_8859_1);
    Optional<String> name = bytes.startsWith("[") ? ipv6(bytes) : domain(bytes);
    if (name.isPresent()) {
      return name.get().getBytes(UTF_8);
    }
    // Bytes that are not UTF-8 are kept, so that two hosts never become one by being decoded.
    for (int i = 0; i < spelling.length; i++) {
      spelling[i] += (byte) (spelling[i] >= 'A' && spelling[i] <= 'Z' ? 'a' - 'A' : 0);
    }
    return spelling;
  }

  /**
   * Takes a character for each byte. What is not UTF-8 becomes U+FFFD, which no domain may have.
   */
  private static Optional<String> domain(String bytes) {
    String unescaped =
        ESCAPE
            .matcher(bytes)
            .replaceAll(
                escape ->
                    Matcher.quoteReplacement(
                        Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
    String text = new String(unescaped.getBytes(ISO_8859_1), UTF_8);
    if (text.length() > LONGEST_CHARACTERS + 1) {
      return Optional.empty();
    }
    Optional<String> ascii =
        text.chars().allMatch(each -> each < 0x80)
            ? Optional.of(text.toLowerCase(Locale.ROOT))
            : International.TO_ASCII.apply(text);
    return ascii
        .map(HostNames::withoutFinalDots)
        .filter(name -> !name.isEmpty() && !FORBIDDEN.matcher(name).find())
        .map(HostNames::ipv4OrSame);
  }

  private static String withoutFinalDots(String name) {
    int end = name.length();
    while (end > 0 && name.charAt(end - 1) == '.') {
      end--;
    }
    return name.substring(0, end);
  }

  private static String ipv4OrSame(String name) {
    try {
      return Character.isDigit(name.charAt(0))
          ? Inet4Address.ofPosixLiteral(name).getHostAddress()
          : name;
    } catch (IllegalArgumentException _) {
      return name;
    }
  }

  /** As RFC 5952 writes it. The JDK leaves in the longest run of zeros. */
  private static Optional<String> ipv6(String literal) {
    InetAddress address;
    try {
      // A zone names one of this machine's interfaces, which must not matter.
      address = Inet6Address.ofLiteral(literal.replace('%', ' '));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
    String full = address.getHostAddress();
    if (address instanceof Inet4Address) {
      return Optional.of(full);
    }
    String shortest =
        ZERO_GROUPS
            .matcher(full)
            .results()
            .max(Comparator.comparingInt(run -> run.group().replace(":", "").length()))
            .map(run -> full.substring(0, run.start()) + "::" + full.substring(run.end()))
            .orElse(full);
    return Optional.of("[" + shortest + "]");
  }
}
