package tessera.api;

import java.util.List;
import java.util.stream.IntStream;

/**
 * One row of a published table: a line of its job's output. Column 0 is the key. Asking for a
 * column as a type that it does not have throws {@link IllegalArgumentException}.
 *
 * <p>As in its line, each element of a {@linkplain Column#asList list} counts as a column.
 */
public interface Row {
  /**
   * The size limit of a row. A number takes 8 bytes, and a text its UTF-8 and one to three more.
   */
  int MAX_BYTES = 4 << 20;

  /** The type of a column, which follows from the method of {@link Output.Lines} that wrote it. */
  enum Type {
    INT64,
    UINT64,
    INT32,
    UINT32,
    DOUBLE,
    TEXT;

    public boolean isInteger() {
      return this != DOUBLE && this != TEXT;
    }

    public boolean isUnsigned() {
      return this == UINT64 || this == UINT32;
    }
  }

  /** How many columns the row has, the key included. */
  int size();

  Type type(int column);

  /** An integer column. A {@link Type#UINT64} from 2^63 up is given as its 64 bits. */
  long getLong(int column);

  /** Any numeric column. */
  double getDouble(int column);

  /** Any column, as a text file of the output would spell it. */
  String getText(int column);

  /** The same in UTF-8. The bytes of a text column are as written, even if they are not valid. */
  byte[] getBytes(int column);

  /** A Long, Double or String; or a BigInteger, for an unsigned number from 2^63 up. */
  Object get(int column);

  /** The elements of the list that begins at a column, each as {@link #get} gives it. */
  default List<Object> getList(int column) {
    return IntStream.range(column, size()).mapToObj(this::get).toList();
  }

  /** Writes the row as one line, with each field in its own type. */
  void writeTo(Output.Lines lines);
}
