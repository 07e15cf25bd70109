package tessera.formats.edges;

import java.util.BitSet;
import java.util.regex.Pattern;

/**
 * Finds lines that are no links, though they have a link's fields: a header that {@code sort} has
 * moved or that joined files repeat, or what an export puts around its rows. Anywhere in text, a
 * link is in doubt if its ids are the names of a source and a target. In a crawl, so is any without
 * a URL.
 *
 * @param crawl whether the input's first links have URLs
 * @param headerBytes the length of a line that may be a copy of the file's own header, or 0
 */
record StrayHeaders(boolean crawl, int headerBytes) {
  /** With a scheme such as {@code mailto:}, or a path, alone or after a host. */
  private static final Pattern ANY_URL = Pattern.compile("^\\W*+\\w[\\w+.-]*+:\\S|^/|\\.\\w++/");

  /** A rule of dashes, or a count of rows in brackets. */
  private static final Pattern DECORATION = Pattern.compile("[-+= ]{4,}|\\([0-9]+ .*\\) ?");

  /**
   * Where both {@code http://} and {@code https://} have a slash, and {@code ftp://} has just had
   * one.
   */
  private static final int SLASH = 6;

  /** Built when an id first needs it, which in a crawl none does. */
  private static final class Names {
    private static final int MASK = (1 << 18) - 1;

    // By hash: the names, and all their beginnings.
    private static final BitSet WHOLE = new BitSet();
    private static final BitSet BEGUN = new BitSet();

    static {
      EdgeColumnNames.all()
          .forEach(
              name -> {
                int hash = 0;
                for (int at = 0; at < name.length(); at++) {
                  hash = next(hash, name.charAt(at));
                  BEGUN.set(hash);
                }
                WHOLE.set(hash);
              });
    }

    private Names() {}

    private static int next(int hash, int letter) {
      return (hash * 31 + letter) & MASK;
    }

    /** Most ids are ruled out by their first two letters. */
    static boolean mayHave(byte[] text, int start, int end) {
      int hash = 0;
      // Neo4j puts the kind of an id in brackets after its name.
      for (int at = start; at < end && text[at] != '('; at++) {
        int letter = text[at] | 0x20;
        if (letter >= 'a' && letter <= 'z') {
          hash = next(hash, letter);
          if (!BEGUN.get(hash)) {
            return false;
          }
        } else if (text[at] >= '/' && text[at] <= '9') {
          return false;
        }
      }
      return WHOLE.get(hash);
    }
  }

  /**
   * Whether a parser of plain lines must leave this one to the general parser. Its source ends at
   * one place, its first target at the second, and the line at the third.
   */
  boolean mayBe(byte[] text, int line, int sourceEnd, int targetEnd, int lineEnd) {
    return lineEnd - line == headerBytes
        || mayBeStray(text, line, sourceEnd, sourceEnd + 1, targetEnd);
  }

  /** False for nearly every link. */
  boolean mayBeStray(byte[] text, int source, int sourceEnd, int target, int targetEnd) {
    return !hasSlash(text, source, sourceEnd)
        && (crawl ? !hasSlash(text, target, targetEnd) : Names.mayHave(text, source, sourceEnd));
  }

  private static boolean hasSlash(byte[] text, int start, int end) {
    return end - start > SLASH && (text[start + SLASH] == '/' || text[start + SLASH - 1] == '/');
  }

  static boolean isUrl(String id) {
    return ANY_URL.matcher(id).find();
  }

  /** Whether it is no link even where no line is a header. */
  static boolean isDecoration(String source, String target) {
    return DECORATION.matcher(source + " " + target).matches();
  }
}
