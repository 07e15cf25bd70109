package tessera.formats.edges;

import java.util.BitSet;
import java.util.List;
import tessera.formats.records.RecordSink.Naming;

/**
 * Finds a header that is not its file's first line, as where {@code sort} has moved it or files
 * were joined. Anywhere in text, a link is in doubt if its ids are the names of a source and a
 * target. In a crawl it is also if they are words, and one is the name of a column. A link with a
 * URL never is.
 *
 * @param crawl whether the input's first links have URLs
 * @param headerBytes the length of a line that may be a copy of the file's own header, or 0
 */
record StrayHeaders(boolean crawl, int headerBytes) {
  /** Where both {@code http://} and {@code https://} have a slash, which no name has. */
  private static final int SLASH = 6;

  /** Built when an id first needs it, which in most crawls none does. */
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
        || mayBeNames(text, line, sourceEnd, sourceEnd + 1, targetEnd);
  }

  /** False for nearly every link, and for none that {@link #areNames}. */
  boolean mayBeNames(byte[] text, int source, int sourceEnd, int target, int targetEnd) {
    return (sourceEnd - source <= SLASH || text[source + SLASH] != '/')
        && (Names.mayHave(text, source, sourceEnd)
            || (crawl && Names.mayHave(text, target, targetEnd)));
  }

  boolean areNames(String source, String target) {
    Naming naming = EdgeColumnNames.ofLinks(List.of(source, target));
    return naming == Naming.KNOWN || (crawl && naming != Naming.UNKNOWN);
  }
}
