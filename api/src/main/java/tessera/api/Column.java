package tessera.api;

import java.util.Optional;

/**
 * A column of an {@link Output}. Its name and type go into Parquet files. In any format, a line
 * whose fields are not of the declared types fails the job.
 *
 * @param list whether it holds all the fields of a line that remain, if any. Only the last may
 */
public record Column(String name, Type type, boolean list) {
  /**
   * What a declaration allows: the {@link Row.Type} of the same name, or those of an {@link #ID}.
   */
  public enum Type {
    /** By {@code add(long)}. */
    INT64,
    /** By {@code addUnsigned}. */
    UINT64,
    /** By {@code addInt32}. */
    INT32,
    /** By {@code addUnsignedInt32}. */
    UINT32,
    /** By {@code add(double)}. */
    DOUBLE,
    /** By {@code add(String)}, or as bytes. */
    TEXT,
    /**
     * An integer or text, for ids that keep the type that they have in the input. In a list, they
     * have the type of the first column, which must be an id too.
     */
    ID,
    /** Any one type, for a job that learns it only when it runs. Not for a list. */
    ANY;

    /** The one type that the column's fields have; none for {@link #ID} or {@link #ANY}. */
    public Optional<Row.Type> rowType() {
      return switch (this) {
        case INT64 -> Optional.of(Row.Type.INT64);
        case UINT64 -> Optional.of(Row.Type.UINT64);
        case INT32 -> Optional.of(Row.Type.INT32);
        case UINT32 -> Optional.of(Row.Type.UINT32);
        case DOUBLE -> Optional.of(Row.Type.DOUBLE);
        case TEXT -> Optional.of(Row.Type.TEXT);
        case ID, ANY -> Optional.empty();
      };
    }
  }

  public Column {
    if (list && type == Type.ANY) {
      throw new IllegalArgumentException(name + ": a list needs a type");
    }
    if (!name.matches("[A-Za-z_][A-Za-z0-9_]*")) {
      throw new IllegalArgumentException(
          "a column's name is letters, digits and underscores, not \"" + name + "\"");
    }
  }

  public Column(String name, Type type) {
    this(name, type, false);
  }

  /** A last column for lines of varying length. In Parquet it is a list of this column's type. */
  public Column asList() {
    return new Column(name, type, true);
  }

  public static Column int64(String name) {
    return new Column(name, Type.INT64);
  }

  public static Column float64(String name) {
    return new Column(name, Type.DOUBLE);
  }

  public static Column text(String name) {
    return new Column(name, Type.TEXT);
  }

  public static Column id(String name) {
    return new Column(name, Type.ID);
  }

  @Override
  public String toString() {
    return name + " " + type + (list ? "..." : "");
  }
}
