package tessera.formats.records;

import java.util.ArrayList;
import java.util.List;

/**
 * The columns that a sink wants of one file.
 *
 * @param columns their positions in the file, in the order that batches will have them
 * @param textColumns how many of them, from the first, are wanted as text even if they are integers
 * @param fewestFields a line with fewer fields is a bad record; a column beyond its last is missing
 * @param mostFields a line with more is a bad record
 * @param layout a good line, as an error describes it
 */
public record Selection(
    List<Integer> columns, int textColumns, int fewestFields, int mostFields, String layout) {
  /** The types of a batch's columns, for a file that has types. */
  public List<ValueType> typesIn(Schema schema, RecordSink sink) {
    List<ValueType> types = new ArrayList<>();
    for (int column : columns) {
      ValueType stored =
          sink.explodesLists() ? schema.field(column).element() : schema.typeOf(column);
      types.add(types.size() < textColumns ? ValueType.TEXT : stored);
    }
    return types;
  }

  boolean accepts(int fields) {
    return fields >= fewestFields && fields <= mostFields;
  }
}
