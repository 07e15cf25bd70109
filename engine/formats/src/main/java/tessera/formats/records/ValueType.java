package tessera.formats.records;

import tessera.api.Row;
import tessera.protocol.Since;

/**
 * What a column of an input file holds, which may be more than a {@link Row} can. Checkpoints store
 * these by position, so new ones go last.
 */
public enum ValueType {
  /** Bytes: any field of text or CSV, or a Parquet string. */
  TEXT("string"),
  INT32("int32"),
  UINT32("uint32"),
  INT64("int64"),
  UINT64("uint64"),
  /** A float, a double or a decimal. */
  REAL("double"),
  /** A list of numbers. */
  NUMBER_LIST("list of numbers"),
  /** A struct, a map, or a list of those or of lists. */
  NESTED("nested"),
  /** Something else that cannot be read, such as an interval. */
  OTHER("other"),
  /** It is held as the integer 0 or 1. */
  BOOLEAN("boolean"),
  /** A list of strings or of booleans. */
  LIST("list"),
  /** A date or a timestamp. */
  @Since(9)
  TIME("time");

  /** The type of a column that has nothing but nulls, as Arrow writes it to Parquet. */
  public static final ValueType ONLY_NULLS = INT32;

  private final String displayName;

  ValueType(String displayName) {
    this.displayName = displayName;
  }

  public boolean isInteger() {
    return this == INT32 || this == UINT32 || this == INT64 || this == UINT64;
  }

  /** Of a column of ids: the type in which they are written. */
  public Row.Type rowType() {
    return Row.Type.valueOf(name());
  }

  public boolean isList() {
    return this == LIST || this == NUMBER_LIST;
  }

  public boolean isNumber() {
    return isInteger() || this == REAL;
  }

  @Override
  public String toString() {
    return displayName;
  }
}
