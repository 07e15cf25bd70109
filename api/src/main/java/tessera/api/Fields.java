package tessera.api;

/**
 * One record of a file, as a parser of {@link Records} sees it. Columns are numbered from 0 in the
 * order that the job declared them. In Parquet, a name such as {@code page.title} is a field of a
 * struct, and a field of a list of structs, such as {@code outlinks.url}, is read as a list. The
 * object is reused for the next record.
 *
 * <p>A getter throws {@link BadRecordException} if the value is null or is not of the type asked
 * for.
 */
public interface Fields {
  /** The location of the record's file. */
  String file();

  /**
   * Unique within the file: the byte offset in the uncompressed text, or a Parquet row's number
   * from 1.
   */
  long position();

  /** Whether the value is a Parquet null, or an empty field without quotes. A line never is. */
  boolean isNull(int column);

  /** Text as UTF-8, or a Parquet number as its digits. */
  String getString(int column);

  /** The same without copying or decoding. The slice is valid until the next record. */
  ByteSlice getBytes(int column);

  /**
   * The same for an id, as a graph with text ids spells it: a number of Parquet or JSON such as 2.0
   * is {@code 2}, unless it is so large that it may have lost digits.
   */
  default ByteSlice getId(int column) {
    return getBytes(column);
  }

  /** A signed decimal number or a Parquet integer. A Parquet uint64 is given as its 64 bits. */
  long getLong(int column);

  double getDouble(int column);

  /** A Parquet boolean, or one of true, false, t, f, 1 and 0, in any case. */
  boolean getBoolean(int column);

  /** The elements of a Parquet list, as the columns of a record. Valid until the next record. */
  Fields getList(int column);

  /** How many columns there are, or how many elements in a {@linkplain #getList list}. */
  int size();

  /** A Parquet list of numbers, in a new array. A null element is NaN. */
  double[] getDoubles(int column);
}
