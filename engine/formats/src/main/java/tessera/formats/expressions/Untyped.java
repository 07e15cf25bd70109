package tessera.formats.expressions;

import java.util.regex.Pattern;

/**
 * A value from a file that states no types for its columns. Its spelling decides how it compares,
 * so the answer does not depend on the records around it.
 *
 * @param isLiteral whether digits are known to be a number, as they are in JSON without quotes
 */
public record Untyped(String text, boolean isLiteral) {
  private static final Pattern LEADING_ZERO = Pattern.compile("\\s*0\\d");

  /** For a format that has numbers and booleans of its own, but writes times as strings. */
  public static Object ifTime(String text) {
    return Times.mayBeTime(text) ? new Untyped(text, false) : text;
  }

  /** Orders this and a string, or another of its kind. */
  int compareWith(Object other) {
    String otherText = other.toString();
    int asText = Values.compareText(text, otherText);
    if (asText == 0) {
      return 0;
    }
    Object theirs = Values.guess(otherText);
    Object ours = theirs instanceof String ? text : Values.guess(text);
    if (ours instanceof String || Values.Type.of(ours) != Values.Type.of(theirs)) {
      return asText;
    }
    int order = Values.compare(ours, theirs);
    if (!(ours instanceof Number)
        || isLiteral
        || (other instanceof Untyped field && field.isLiteral)) {
      return order;
    }
    // Digits are a code if they meet a string, or if only zeros before them differ.
    boolean padded =
        LEADING_ZERO.matcher(text).lookingAt() || LEADING_ZERO.matcher(otherText).lookingAt();
    return other instanceof String || (order == 0 && padded) ? asText : order;
  }

  @Override
  public String toString() {
    return text;
  }
}
