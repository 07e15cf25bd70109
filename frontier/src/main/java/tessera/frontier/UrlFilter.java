package tessera.frontier;

import java.util.Locale;

/**
 * Looks for a text in URLs in linear time, by the algorithm of Knuth, Morris and Pratt. A crawler
 * chooses both, and {@link String#contains} can take the product of their lengths.
 */
final class UrlFilter {
  private final String text;
  private final boolean ignoreCase;

  /** For each prefix of the text, by length, its longest proper prefix that is also its suffix. */
  private final int[] borders;

  UrlFilter(String wanted, boolean ignoreCase) {
    this.ignoreCase = ignoreCase;
    text = ignoreCase ? folded(wanted) : wanted;
    borders = new int[text.length() + 1];
    for (int at = 1; at < text.length(); at++) {
      borders[at + 1] = extend(borders[at], text.charAt(at));
    }
  }

  boolean matches(String url) {
    String searched = ignoreCase ? folded(url) : url;
    int matched = 0;
    for (int at = 0; at < searched.length() && matched < text.length(); at++) {
      matched = extend(matched, searched.charAt(at));
    }
    return matched == text.length();
  }

  /** How much of the text is matched after one more character. */
  private int extend(int matched, char next) {
    int length = matched;
    while (length > 0 && text.charAt(length) != next) {
      length = borders[length];
    }
    return text.charAt(length) == next ? length + 1 : 0;
  }

  /** The JDK takes quadratic time over capital sigmas and dotted capital Is, so those go first. */
  private static String folded(String any) {
    return any.replace('Σ', 'σ').replace('ς', 'σ').replace("İ", "i\u0307").toLowerCase(Locale.ROOT);
  }
}
