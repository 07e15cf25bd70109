package tessera.formats.expressions;

import java.time.Instant;
import java.util.regex.Pattern;
import tessera.api.BadRecordException;

/**
 * A value from a file that states no types for its columns. Its spelling decides how it compares,
 * so the answer does not depend on the records around it.
 *
 * @param isLiteral whether digits are known to be a number, as they are in JSON without quotes
 */
public record Untyped(String text, boolean isLiteral) {
  private static final Pattern LEADING_ZERO = Pattern.compile("\\s*0\\d");
  private static final Pattern DIGITS_OF_TIME = Pattern.compile("[12]\\d{7,}(\\.\\d+)?");

  /** For a format that has numbers and booleans of its own, but writes times as strings. */
  public static Object ifTime(String text) {
    return Times.mayBeTime(text) ? new Untyped(text, false) : text;
  }

  /** Orders this and a string, or another of its kind. */
  int compareWith(Object other, boolean needsOrder) {
    String otherText = other.toString();
    int asText = Values.compareText(text, otherText);
    if (asText == 0) {
      return 0;
    }
    Object theirs = Values.guess(otherText);
    Object ours = theirs instanceof String ? text : Values.guess(text);
    if ((theirs instanceof Instant && isNoCode(this, ours))
        || (ours instanceof Instant && isNoCode(other, theirs))) {
      throw new BadRecordException("two numbers or two times to compare, and not one of each");
    } else if (needsOrder
        && (theirs instanceof Instant
            ? ours instanceof String && Times.isUnclearBeside(text, otherText)
            : theirs instanceof String
                && Times.mayBeTime(text)
                && Times.isUnclearBeside(otherText, text)
                && Values.guess(text) instanceof Instant)) {
      throw new BadRecordException("times such as 2027-01-31 23:59:00+01:00 to compare");
    } else if (ours instanceof String || Values.Type.of(ours) != Values.Type.of(theirs)) {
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

  /** Whether a value is surely a number, or may be a time such as 20270104 or 1799020800. */
  private static boolean isNoCode(Object value, Object guess) {
    return guess instanceof Number
        && ((value instanceof Untyped field && field.isLiteral)
            || DIGITS_OF_TIME.matcher(value.toString()).matches());
  }

  @Override
  public String toString() {
    return text;
  }
}
