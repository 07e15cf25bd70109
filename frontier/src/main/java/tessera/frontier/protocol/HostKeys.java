package tessera.frontier.protocol;

import java.util.Locale;
import java.util.regex.Pattern;
import tessera.formats.urls.HostNames;

/**
 * The keys of queues. All the spellings of a host share the queue of its {@link HostNames name},
 * whether the host comes from a URL or is given as a key. Any other key is the crawler's own word,
 * such as {@code Shard1} or {@code 1.5}, and is taken as it is.
 */
public final class HostKeys {
  public static final int MOST_CHARACTERS = 255;

  /** A domain, an IPv4 address of four parts, or an IPv6 address. */
  private static final Pattern SURELY_HOST =
      Pattern.compile(".+\\.[^.0-9][^.]*\\.*|([^.]+\\.){3}[^.]+\\.*|\\[.*]");

  private static final Pattern OTHER_DOTS = Pattern.compile("[\u3002\uff0e\uff61]|%2e");

  private HostKeys() {}

  /** The key of the host that a key spells, if it is taken for a host. */
  public static String asHost(String key) {
    return key.length() > MOST_CHARACTERS || key.chars().anyMatch(c -> c >= 'A' && c <= 'Z')
        ? key
        : fitting(HostNames.of(key), key);
  }

  /** Whether a key could spell a host of another name, but is as likely a word: {@code v1.}. */
  public static boolean isAmbiguous(String key) {
    return !asHost(key).equals(key)
        && !SURELY_HOST.matcher(OTHER_DOTS.matcher(key).replaceAll(".")).matches();
  }

  /**
   * The key of a URL whose key is taken for a host. One that only repeats the URL's {@link
   * #spelling} means the URL's host, which in {@code http://a\@b/} is a.
   */
  public static String asHost(String key, String url) {
    return key.equals(spelling(url))
        ? fitting(HostNames.inUrl(url).orElseGet(() -> asHost(key)), key)
        : asHost(key);
  }

  /**
   * The host as it is spelt, in lower case, or empty. {@code java.net.URI} refuses much that
   * crawlers do meet.
   */
  public static String spelling(String url) {
    int colon = url.indexOf(':');
    if (!url.startsWith("://", colon)) {
      return "";
    }
    int start = colon + 3;
    int end = start;
    for (; end < url.length() && "/?#".indexOf(url.charAt(end)) < 0; end++) {
      start = url.charAt(end) == '@' ? end + 1 : start;
    }
    String authority = url.substring(start, end);
    int stop = authority.startsWith("[") ? authority.indexOf(']') + 1 : authority.indexOf(':');
    String host = stop < 0 ? authority : authority.substring(0, stop);
    return host.contains(" ") ? "" : host.toLowerCase(Locale.ROOT);
  }

  private static String fitting(String name, String otherwise) {
    return name.length() <= MOST_CHARACTERS ? name : otherwise;
  }
}
