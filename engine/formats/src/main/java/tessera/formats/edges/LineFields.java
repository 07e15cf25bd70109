package tessera.formats.edges;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import tessera.api.Row;
import tessera.formats.edges.EdgeReader.Columns;

/** A cursor over the fields of a line that ends in a newline. It keeps the line's first fault. */
final class LineFields {
  enum Fault {
    NONE,
    SYNTAX,
    ID_TOO_LARGE,
    /** It was written from a double, which may have lost its last digits. */
    ID_ROUNDED,
    BAD_WEIGHT
  }

  private static final long[] POWERS = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  /** Any whole number of so many digits is exactly a double, and so is that power of ten. */
  private static final int EXACT_DIGITS = 15;

  private static final long EXACT_DOUBLES = 1L << 53;

  /** As many as {@code %g} and spreadsheets round a number to. */
  private static final int ROUNDED_DIGITS = 6;

  private static final Pattern DECIMAL =
      Pattern.compile("[0-9]+(\\.[0-9]+)?([eE][-+]?[0-9]{1,3})?");

  private final Columns kind;
  private final SeenIds seen;

  /** Whether a weight may be negative, since it is not used. */
  private final boolean anySign;

  /** Starts a comment anywhere in a line. */
  int comment = '#';

  /**
   * Whether an edge's id may be negative, and any id be written as {@code 7.0} or {@code 1e+05}.
   */
  boolean takesOtherSpellings;

  private byte[] text = new byte[0];
  private int position;
  private Fault fault = Fault.NONE;
  private boolean lastIdNegative;

  LineFields(Columns kind, SeenIds seen) {
    this(kind, seen, /* savesWeights= */ false);
  }

  LineFields(Columns kind, SeenIds seen, boolean savesWeights) {
    anySign = savesWeights || kind == Columns.LINKS;
    this.kind = kind;
    this.seen = seen;
  }

  void begin(byte[] line, int start) {
    text = line;
    position = start;
    fault = Fault.NONE;
    skipBlanks();
  }

  Fault fault() {
    return fault;
  }

  boolean hasNext() {
    byte next = text[position];
    return next != '\n' && next != comment && !(next == '\r' && text[position + 1] == '\n');
  }

  /** Where the next line begins. */
  int nextLine() {
    while (text[position] != '\n') {
      position++;
    }
    return position + 1;
  }

  /** The id that is all of a range. */
  long idIn(byte[] bytes, int start, int end) {
    int length = end - start;
    if (Digits.length(bytes, start) == length && Digits.isPlainId(bytes, start, length)) {
      fault = Fault.NONE;
      lastIdNegative = false;
      return Digits.plainId(bytes, start, length);
    }
    byte replaced = beginRange(bytes, start, end);
    long id = id();
    endRange(end, replaced);
    return id;
  }

  /** The number that is all of a range. */
  double numberIn(byte[] bytes, int start, int end) {
    byte replaced = beginRange(bytes, start, end);
    double number = number();
    endRange(end, replaced);
    return number;
  }

  /** Makes a line of the range, by putting a newline after it until {@link #endRange}. */
  private byte beginRange(byte[] bytes, int start, int end) {
    byte replaced = bytes[end];
    bytes[end] = '\n';
    begin(bytes, start);
    return replaced;
  }

  private void endRange(int end, byte replaced) {
    text[end] = replaced;
    if (position != end) {
      fail(Fault.SYNTAX);
    }
  }

  /** Whether the last id had a minus sign. */
  boolean isNegative() {
    return lastIdNegative;
  }

  /** Notes an id of a record that is known to be good. The edges' ids decide the graph's type. */
  void noteAccepted(long id, boolean negative) {
    if (negative && kind.areEdges()) {
      seen.add(Row.Type.INT64, id);
    } else if (negative) {
      seen.addNegativeText(id);
    } else {
      seen.addUnsignedText(id);
    }
  }

  /** Its 64 bits, whether it is signed or not. */
  long id() {
    lastIdNegative = text[position] == '-' && (takesOtherSpellings || !kind.areEdges());
    if (!lastIdNegative) {
      return unsignedId();
    }
    position++;
    long id = -unsignedId();
    if (id >= 0) {
      fail(Fault.SYNTAX);
    }
    return id;
  }

  private long unsignedId() {
    int start = position;
    long id = 0;
    while (Digits.isDigit(text[position])) {
      long word = Digits.load(text, position);
      int digits = Digits.count(word);
      long shifted = id * POWERS[digits];
      boolean overflow = Math.unsignedMultiplyHigh(id, POWERS[digits]) != 0;
      id = shifted + Digits.value(word, digits);
      if (overflow || Long.compareUnsigned(id, shifted) < 0) {
        fail(Fault.ID_TOO_LARGE);
      }
      position += digits;
    }
    if (position > start && takesOtherSpellings && !atFieldEnd()) {
      int point = position;
      position += text[point] == '.' && text[point + 1] == '0' ? 2 : 0;
      // pandas writes millions of ids as 7.0, which must cost no allocation.
      id =
          position > point && atFieldEnd() && id >= 0 && id < EXACT_DOUBLES
              ? id
              : wholeNumber(start);
    }
    endField(start);
    return id;
  }

  /**
   * An id with a point or an exponent. Where that leaves out its last digits, they may have been
   * rounded. Java, which puts no sign before the exponent, drops only zeros while a float is exact.
   * So does R, which drops them if that is shorter, and keeps more digits than spreadsheets do.
   */
  private long wholeNumber(int start) {
    double value = unusualNumber(start);
    String field = new String(text, start, position - start, StandardCharsets.ISO_8859_1);
    if (value % 1 != 0 || !DECIMAL.matcher(field).matches()) {
      fail(Fault.SYNTAX);
      return 0;
    }
    BigDecimal exact = new BigDecimal(field);
    int digits = exact.precision() - exact.scale();
    boolean byR =
        field.contains("e+") && field.length() < digits && exact.precision() < ROUNDED_DIGITS;
    boolean byJava = !field.contains("+") && value < 1 << Float.PRECISION;
    if (value >= EXACT_DOUBLES || (exact.scale() < 0 && value > 0 && !byJava && !byR)) {
      fail(Fault.ID_ROUNDED);
    } else if (exact.compareTo(BigDecimal.valueOf((long) value)) != 0) {
      fail(Fault.SYNTAX);
    }
    return (long) value;
  }

  /** Describes the ids that would not have had this fault. */
  String validIds() {
    return switch (fault) {
      case ID_TOO_LARGE -> "ids of at most 18446744073709551615";
      case ID_ROUNDED ->
          "ids below 2^53 and with all their digits if they have a decimal point or an exponent, since others may have been rounded";
      case NONE, SYNTAX, BAD_WEIGHT -> "ids that are whole numbers";
    };
  }

  boolean isValidWeight(double weight) {
    return Double.isFinite(weight) && (weight >= 0 || anySign);
  }

  /** Describes what {@link #isValidWeight} accepts. */
  String validWeight() {
    return anySign ? "a finite weight" : "a finite weight that is not negative";
  }

  double weight() {
    boolean soundSoFar = fault == Fault.NONE;
    double weight = number();
    if (soundSoFar && !isValidWeight(weight)) {
      fault = Fault.BAD_WEIGHT;
    }
    // Adding zero turns -0.0 into 0.0.
    return weight + 0.0;
  }

  /** The double nearest to a decimal number. */
  double number() {
    int start = position;
    long whole = 0;
    double scale = 1;
    int digits = 0;
    for (; Digits.isDigit(text[position]); position++, digits++) {
      whole = 10 * whole + (text[position] - '0');
    }
    if (text[position] == '.') {
      for (position++; Digits.isDigit(text[position]); position++, digits++) {
        whole = 10 * whole + (text[position] - '0');
        scale *= 10;
      }
    }
    boolean plain = digits > 0 && digits <= EXACT_DIGITS && atFieldEnd();
    double number = plain ? whole / scale : unusualNumber(start);
    endField(start);
    return number;
  }

  private double unusualNumber(int start) {
    boolean decimal = true;
    for (position = start; !atFieldEnd(); position++) {
      byte next = text[position];
      decimal &= Digits.isDigit(next) || ".eE+-".indexOf(next) >= 0;
    }
    String field = new String(text, start, position - start, StandardCharsets.ISO_8859_1);
    try {
      // Java also takes hexadecimal, and suffixes such as "1f": here those are mistakes.
      if (decimal || field.equals("Infinity") || field.equals("-Infinity") || field.equals("NaN")) {
        return Double.parseDouble(field);
      }
    } catch (NumberFormatException _) {
      // A fault like any other, below.
    }
    fail(Fault.SYNTAX);
    return Double.NaN;
  }

  private boolean atFieldEnd() {
    return text[position] == ' ' || text[position] == '\t' || !hasNext();
  }

  private void endField(int start) {
    if (position == start || !atFieldEnd()) {
      fail(Fault.SYNTAX);
    }
    skipBlanks();
  }

  private void skipBlanks() {
    while (text[position] == ' ' || text[position] == '\t') {
      position++;
    }
  }

  private void fail(Fault found) {
    if (fault == Fault.NONE) {
      fault = found;
    }
  }
}
