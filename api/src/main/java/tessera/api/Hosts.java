package tessera.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** Finds the host of a URL, as RFC 3986 delimits it. */
public final class Hosts {
  private Hosts() {}

  /**
   * A placement for {@link Tables#objects} that keeps the URLs of a site in one partition, so that
   * most links stay inside it. Text without a host is placed by all of its bytes. The largest site
   * must fit on one worker.
   */
  public static long hash(String url) {
    byte[] text = url.getBytes(UTF_8);
    ByteSlice slice = new ByteSlice().set(text, 0, text.length);
    narrowToHost(slice);
    return KeyHash.of(slice.array(), slice.offset(), slice.length());
  }

  /**
   * As {@link #hash}, but spreads the URLs of some sites over all partitions. A round lasts as long
   * as its largest partition, so name the sites that have more than a thread's share of the work.
   *
   * @param largeHosts such as {@code en.wikipedia.org}
   */
  public static ToLongFunction<String> spreading(Collection<String> largeHosts) {
    long[] large = largeHosts.stream().mapToLong(host -> hash("//" + host)).sorted().toArray();
    return url -> {
      long site = hash(url);
      return Arrays.binarySearch(large, site) < 0 ? site : site + url.hashCode();
    };
  }

  /**
   * Points the slice at the URL's host as it is spelt there, in lower case and without user or
   * port. A graph's {@code GraphInput.byHost} also merges the other spellings of a host.
   *
   * @throws BadRecordException if it has none
   */
  public static ByteSlice of(ByteSlice url) {
    if (!narrowToHost(url)) {
      throw new BadRecordException("a URL with a host");
    }
    return url;
  }

  private static boolean narrowToHost(ByteSlice url) {
    byte[] text = url.array();
    int limit = url.offset() + url.length();
    int start = authorityStart(text, url.offset(), limit);
    int end = start;
    int port = -1;
    boolean lowerCase = true;
    for (; end < limit && text[end] != '/' && text[end] != '?' && text[end] != '#'; end++) {
      switch (text[end]) {
        case '@' -> start = end + 1;
        case ':' -> port = port < start ? end : port;
        // The colons were those of an IPv6 address.
        case ']' -> port = -1;
        default -> lowerCase &= text[end] >= 0 && (text[end] < 'A' || text[end] > 'Z');
      }
    }
    end = port < start ? end : port;
    if (end == start) {
      return false;
    }
    byte[] host = lowerCase ? text : lowerCase(Arrays.copyOfRange(text, start, end));
    url.set(host, lowerCase ? start : 0, lowerCase ? end - start : host.length);
    return true;
  }

  /** Just after the {@code //} that follows the scheme, if any; otherwise the limit. */
  private static int authorityStart(byte[] text, int start, int limit) {
    int at = start;
    while (at < limit && (Character.isLetterOrDigit(text[at]) || "+-.".indexOf(text[at]) >= 0)) {
      at++;
    }
    at = at > start && at < limit && text[at] == ':' ? at + 1 : start;
    return at + 1 < limit && text[at] == '/' && text[at + 1] == '/' ? at + 2 : limit;
  }

  /** Bytes that are not UTF-8 are kept, so that two hosts never become one by being decoded. */
  private static byte[] lowerCase(byte[] host) {
    String decoded = new String(host, UTF_8);
    if (Arrays.equals(decoded.getBytes(UTF_8), host)) {
      return decoded.toLowerCase(Locale.ROOT).getBytes(UTF_8);
    }
    for (int i = 0; i < host.length; i++) {
      host[i] = (byte) (host[i] >= 'A' && host[i] <= 'Z' ? host[i] - 'A' + 'a' : host[i]);
    }
    return host;
  }
}
