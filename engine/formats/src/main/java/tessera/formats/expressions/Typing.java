package tessera.formats.expressions;

/**
 * What states the type of an operand. Where a value is one of several, as with {@code coalesce}, it
 * has the first of their typings in this order.
 */
public enum Typing {
  /** A constant, a {@code CAST} or an operator says so, and the other side is read likewise. */
  NUMBER,
  TIME,
  BOOLEAN,

  /** The value of a directory {@code key=value}, which states no type. */
  DIRECTORY,

  /** A field of text or CSV, which states none either. */
  FIELD,

  /** Such a field that is an id, where ids are numbers. */
  NUMBER_ID,

  /** A value of JSON, which has types, but writes times as strings. */
  JSON,

  /** A text id in JSON, where it may be written as a number. */
  JSON_ID,

  /** A text id, or a {@code CAST} to {@code VARCHAR}. */
  TEXT,

  /** Each value has its type already, from a schema or as a string in the expression. */
  OWN;

  boolean isUntyped() {
    return this == DIRECTORY || this == FIELD || this == NUMBER_ID;
  }

  /** Whether a string that spells a time makes it one. */
  boolean mayHoldTimes() {
    return isUntyped() || this == JSON;
  }

  Typing or(Typing other) {
    return compareTo(other) < 0 ? this : other;
  }

  Values.Type type() {
    return switch (this) {
      case NUMBER -> Values.Type.NUMBER;
      case TIME -> Values.Type.TIME;
      case BOOLEAN -> Values.Type.BOOLEAN;
      default -> Values.Type.ANY;
    };
  }

  static Typing of(Values.Type type) {
    return switch (type) {
      case NUMBER -> NUMBER;
      case TIME -> TIME;
      case BOOLEAN -> BOOLEAN;
      case TEXT, ANY -> OWN;
    };
  }
}
