package tessera.formats.generate;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.function.LongFunction;
import tessera.formats.generate.GraphShape.Site;
import tessera.protocol.encoding.Decimal;

/**
 * Gives each vertex of a generated graph a URL of about 70 bytes. For one thread.
 *
 * <p>The vertices of one site share a host. Host names and paths are drawn at random, so the order
 * of the URLs has nothing to do with the order of the numbers. The last run of digits in a URL is
 * the vertex's number, so no two are equal, and results can be compared with the numbered graph's.
 */
final class Urls {
  private static final int MOST_EXTRA_WORDS = 15;

  /** The room that {@link #append} needs. */
  static final int MAX_BYTES = 136 + 10 * MOST_EXTRA_WORDS + Decimal.ROOM_BYTES;

  private static final byte[][] SCHEMES = choices("https://,https://,https://,http://");
  private static final byte[][] SUBDOMAINS = choices("www.,www.,www.,www.,,,blog.,shop.");
  private static final byte[][] DOMAINS =
      choices(".com,.com,.com,.com,.com,.com,.com,.org,.net,.de,.co.uk,.ru,.fr,.jp,.edu,.com.br");
  private static final byte[][] ENDINGS = choices(".html,.html,/,,,.php,?ref=home,/index.html");
  private static final byte[] CONSONANTS = "bcdfghklmnprstvw".getBytes(US_ASCII);
  private static final byte[] VOWELS = "aeioueao".getBytes(US_ASCII);
  private static final int VOCABULARY = 1 << 12;

  /** A site's vertices are spread over about one directory for each so many. */
  private static final int VERTICES_PER_DIRECTORY = 40;

  private final LongFunction<Site> sites;
  private final boolean longTail;
  private final CounterRandom hosts;
  private final CounterRandom paths;
  private final byte[][] words = new byte[VOCABULARY][];

  /** The two sites last used: most targets are in their source's. */
  private Site site = new Site(0, 0);

  private Site previous = site;

  /** With {@code longTail}, some URLs are several times as long, and the mean is 80 bytes. */
  Urls(LongFunction<Site> sites, boolean longTail, CounterRandom random) {
    this.sites = sites;
    this.longTail = longTail;
    hosts = random.fork(0);
    paths = random.fork(1);
    CounterRandom spelling = random.fork(2);
    for (int word = 0; word < VOCABULARY; word++) {
      long roll = spelling.roll(word);
      words[word] = new byte[3 + (int) (roll >>> 58) % 7];
      for (int i = 0; i < words[word].length; i++, roll >>>= 4) {
        words[word][i] = i % 2 == 0 ? CONSONANTS[(int) roll & 15] : VOWELS[(int) roll & 7];
      }
    }
  }

  /** Writes a vertex's URL at {@code start}, and returns where it ends. */
  int append(long vertex, byte[] text, int start) {
    if (!site.holds(vertex)) {
      Site next = previous.holds(vertex) ? previous : sites.apply(vertex);
      previous = site;
      site = next;
    }
    long host = hosts.roll(site.start());
    int end = pick(SCHEMES, host, text, start);
    end = pick(SUBDOMAINS, host >>> 2, text, end);
    end = pick(words, host >>> 10, text, end);
    end = pick(words, host >>> 22, text, end);
    if ((host & 1L << 34) != 0) {
      text[end++] = '-';
      end = pick(words, host >>> 35, text, end);
    }
    end = pick(DOMAINS, host >>> 5, text, end);

    long path = paths.roll(vertex);
    long directory = (path >>> 40) % (1 + (site.end() - site.start()) / VERTICES_PER_DIRECTORY);
    text[end++] = '/';
    end = pick(words, paths.roll(host + directory % 16), text, end);
    if (directory >= 16) {
      text[end++] = '/';
      end = pick(words, paths.roll(host - directory), text, end);
    }
    text[end++] = '/';
    for (int word = 0; word < 2 + (path >>> 36 & 1); word++) {
      end = pick(words, path >>> 12 * word, text, end);
      text[end++] = '-';
    }
    if (longTail && (path >>> 37 & 7) == 0) {
      for (long word = paths.roll(path) & MOST_EXTRA_WORDS; word > 0; word--) {
        end = pick(words, paths.roll(path + word), text, end);
        text[end++] = '-';
      }
    }
    return pick(ENDINGS, host >>> 47, text, Decimal.writeUnsigned(text, end, vertex));
  }

  /** Copies the choice that the low bits name. The number of choices is a power of two. */
  private static int pick(byte[][] choices, long bits, byte[] text, int start) {
    byte[] choice = choices[(int) bits & (choices.length - 1)];
    System.arraycopy(choice, 0, text, start, choice.length);
    return start + choice.length;
  }

  private static byte[][] choices(String commaSeparated) {
    return Arrays.stream(commaSeparated.split(",", -1))
        .map(choice -> choice.getBytes(US_ASCII))
        .toArray(byte[][]::new);
  }
}
