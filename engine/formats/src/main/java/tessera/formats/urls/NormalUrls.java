package tessera.formats.urls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.ByteSlice;

/**
 * Gives the spellings of one URL one form, by the rules of RFC 3986, sections 6.2.2 and 6.2.3, and
 * with the {@linkplain HostNames name of its host}. It does nothing that could merge two pages,
 * such as sorting a query. Normalizing again changes nothing.
 */
public final class NormalUrls {
  /** Describes what has a normal form. */
  public static final String EXPECTED = "an http, https or ftp URL";

  private static final Map<String, String> DEFAULT_PORTS =
      Map.of("http", "80", "https", "443", "ftp", "21");
  private static final Pattern PARTS =
      Pattern.compile(
          "(?s)(?<scheme>[a-zA-Z]+):[/\\\\]{2}(?<user>[^/\\\\?#]*@)?(?<host>\\[[^\\]/\\\\?#]*]|[^:/\\\\?#@]+)"
              + "(?::0*(?<port>[0-9]{1,5})|:)?(?<path>[/\\\\][^?#]*)?(?<query>\\?[^#]*)?(?:#.*)?");
  private static final Pattern SCHEME = Pattern.compile("[a-zA-Z][-+.a-zA-Z0-9]*:");
  private static final Pattern PATH_START = Pattern.compile("[/\\\\?#]");
  private static final Pattern LINE_BREAKS = Pattern.compile("[\\t\\r\\n]");
  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final String UNRESERVED =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~";

  /** What every client escapes before it fetches a URL. */
  private static final Pattern NEVER_SENT = Pattern.compile("[ \"<>\\P{ASCII}]+");

  /** The bytes that stand for themselves in a path or a query. */
  private static final boolean[] PLAIN = new boolean[256];

  static {
    (UNRESERVED + "/?:@!$&'()*+,;=[]").chars().forEach(each -> PLAIN[each] = true);
  }

  private NormalUrls() {}

  /** Points the slice at the URL's normal form. Returns false, and leaves it, if there is none. */
  public static boolean normalize(ByteSlice url) {
    int end = endIfNormal(url.array(), url.offset(), url.offset() + url.length());
    if (end >= 0) {
      url.set(url.array(), url.offset(), end - url.offset());
      return true;
    }
    return rebuild(textOf(url), url);
  }

  /** The URL's normal form, if it has one. */
  public static Optional<String> of(String url) {
    byte[] bytes = url.getBytes(UTF_8);
    ByteSlice slice = new ByteSlice().set(bytes, 0, bytes.length);
    return normalize(slice) ? Optional.of(slice.toString()) : Optional.empty();
  }

  /**
   * The URL that a reference in a page means (RFC 3986, section 5.2). An absolute one stays as it
   * is. A relative one loses its fragment, and is escaped only where it could not be fetched
   * otherwise.
   */
  public static String resolve(String base, String reference) {
    String given = reference.trim();
    String page = SCHEME.matcher(given).lookingAt() ? "" : withPlainPath(base).orElse("");
    if (page.isEmpty()) {
      return given;
    }
    int authority = page.indexOf("//");
    int query = (page + "?").indexOf('?');
    int kept =
        given.isEmpty()
            ? page.length()
            : switch (given.charAt(0)) {
              case '#' -> page.length();
              case '?' -> query;
              case '/' -> given.startsWith("//") ? authority : page.indexOf('/', authority + 2);
              default -> page.lastIndexOf('/', query) + 1;
            };
    return withPlainPath(page.substring(0, kept) + asRequested(given)).orElse(given);
  }

  /**
   * What a page's links are resolved against: its stated base, unless that is no URL with a host.
   */
  public static String baseOf(String page, String stated) {
    return withPlainPath(resolve(page, stated)).orElse(page);
  }

  private static String asRequested(String reference) {
    int path =
        reference.startsWith("//")
            ? 2 + PATH_START.split(reference.substring(2), 2)[0].length()
            : 0;
    return reference.substring(0, path)
        + NEVER_SENT
            .matcher(reference.substring(path))
            .replaceAll(run -> HEX.withPrefix("%").formatHex(run.group().getBytes(UTF_8)));
  }

  /** With a path that starts with a slash and has no dot segments, and without a fragment. */
  private static Optional<String> withPlainPath(String url) {
    String text = LINE_BREAKS.matcher(url.trim()).replaceAll("");
    Matcher parts = PARTS.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    int hostEnd = parts.end("host");
    String origin = text.substring(0, hostEnd) + PATH_START.split(text.substring(hostEnd), 2)[0];
    String path = Objects.requireNonNullElse(parts.group("path"), "/").replace('\\', '/');
    return Optional.of(
        origin.replace('\\', '/')
            + withoutDotSegments(path)
            + Objects.requireNonNullElse(parts.group("query"), ""));
  }

  /** Where the fragment or the end is, if all before it is surely normal; otherwise -1. */
  private static int endIfNormal(byte[] text, int start, int limit) {
    if (limit - start < 9
        || text[start] != 'h'
        || text[start + 1] != 't'
        || text[start + 2] != 't'
        || text[start + 3] != 'p') {
      return -1;
    }
    int colon = text[start + 4] == 's' ? start + 5 : start + 4;
    int at = HostNames.endOfUsual(text, colon + 3, limit);
    if (text[colon] != ':'
        || text[colon + 1] != '/'
        || text[colon + 2] != '/'
        || at == limit
        || text[at] != '/'
        || !HostNames.endsAsName(text, colon + 3, at)) {
      return -1;
    }
    while (at < limit
        && PLAIN[text[at] & 0xff]
        && (text[at - 1] << 8 | text[at]) != ('/' << 8 | '.')) {
      at++;
    }
    return at == limit || text[at] == '#' ? at : -1;
  }

  /** A character for each byte, without what a browser strips. */
  private static String textOf(ByteSlice url) {
    return LINE_BREAKS
        .matcher(new String(url.array(), url.offset(), url.length(), ISO_8859_1).trim())
        .replaceAll("");
  }

  private static boolean rebuild(String url, ByteSlice into) {
    Matcher parts = PARTS.matcher(url);
    String scheme = parts.matches() ? parts.group("scheme").toLowerCase(Locale.ROOT) : "";
    if (!DEFAULT_PORTS.containsKey(scheme)) {
      return false;
    }
    byte[] spelt = parts.group("host").getBytes(ISO_8859_1);
    ByteSlice name = HostNames.of(new ByteSlice().set(spelt, 0, spelt.length));
    String host = new String(name.array(), name.offset(), name.length(), ISO_8859_1);
    if (!host.chars().allMatch(each -> PLAIN[each])) {
      return false;
    }
    String port = parts.group("port");
    String path = Objects.requireNonNullElse(parts.group("path"), "/").replace('\\', '/');
    String normal =
        scheme
            + "://"
            + escaped(Objects.requireNonNullElse(parts.group("user"), ""))
            + host
            + (port == null || port.equals(DEFAULT_PORTS.get(scheme)) ? "" : ":" + port)
            + withoutDotSegments(escaped(path))
            + escaped(Objects.requireNonNullElse(parts.group("query"), ""));
    into.set(normal.getBytes(ISO_8859_1), 0, normal.length());
    return true;
  }

  /** Escapes all that must be, in upper case, and nothing that is unreserved. */
  private static String escaped(String part) {
    StringBuilder normal = new StringBuilder(part.length());
    for (int at = 0; at < part.length(); at++) {
      int next = part.charAt(at);
      boolean plain = PLAIN[next];
      if (next == '%'
          && at + 2 < part.length()
          && HexFormat.isHexDigit(part.charAt(at + 1))
          && HexFormat.isHexDigit(part.charAt(at + 2))) {
        next = HexFormat.fromHexDigits(part, at + 1, at + 3);
        plain = UNRESERVED.indexOf(next) >= 0;
        at += 2;
      }
      if (plain) {
        normal.append((char) next);
      } else {
        normal.append('%').append(HEX.toHexDigits((byte) next));
      }
    }
    return normal.toString();
  }

  private static String withoutDotSegments(String path) {
    if (!path.contains("/.")) {
      return path;
    }
    List<String> kept = new ArrayList<>();
    boolean dots = false;
    for (String segment : path.substring(1).split("/", -1)) {
      dots = segment.equals(".") || segment.equals("..");
      if (!dots) {
        kept.add(segment);
      } else if (segment.equals("..") && !kept.isEmpty()) {
        kept.removeLast();
      }
    }
    return "/" + String.join("/", kept) + (dots && !kept.isEmpty() ? "/" : "");
  }
}
