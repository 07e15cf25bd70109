package tessera.storage.parquet;

import java.util.Arrays;
import java.util.List;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.schema.MessageType;
import tessera.api.BadInputException;
import tessera.storage.links.LinkSource.Columns;
import tessera.storage.links.LinkSource.Sink;

/** Turns row groups into batches of links. The columns are the ids, then perhaps a number. */
final class Rows {
  private static final int BATCH_LINKS = 4096;

  private final String location;
  private final Columns wanted;
  private final int idColumns;
  private final long[][] ids = new long[2][BATCH_LINKS];
  private final double[] numbers = new double[BATCH_LINKS];
  private List<Column> columns = List.of();
  private long firstRow;
  private long rowsLeft;
  private int count;

  Rows(String location, Columns wanted) {
    this.location = location;
    this.wanted = wanted;
    idColumns = wanted == Columns.IDS || wanted == Columns.VALUES ? 1 : 2;
  }

  Rows begin(PageReadStore group, MessageType schema) {
    columns = schema.getColumns().stream().map(column -> new Column(column, group)).toList();
    firstRow = group.getRowIndexOffset().orElse(0L);
    rowsLeft = group.getRowCount();
    count = 0;
    return this;
  }

  /** Reads the group's next batch, if there is one. */
  boolean fill() {
    firstRow += count;
    count = Math.clamp(rowsLeft, 0, BATCH_LINKS);
    rowsLeft -= count;
    for (int column = 0; column < idColumns; column++) {
      readIds(columns.get(column), ids[column]);
    }
    if (columns.size() > idColumns) {
      readNumbers(columns.getLast());
    } else if (wanted == Columns.WEIGHTED_LINKS) {
      Arrays.fill(numbers, 1);
    }
    return count > 0;
  }

  void handTo(Sink sink) {
    sink.accept(ids[0], ids[1], numbers, count);
  }

  private void readIds(Column column, long[] into) {
    for (int i = 0; i < count; i++) {
      if (column.isNull()) {
        throw expected(i, "an id", "null");
      }
      into[i] = column.id();
      column.next();
    }
  }

  private void readNumbers(Column column) {
    for (int i = 0; i < count; i++) {
      if (column.isNull() && wanted == Columns.VALUES) {
        throw expected(i, "a value", "null");
      }
      double number = column.isNull() ? 1 : column.number();
      if (wanted == Columns.WEIGHTED_LINKS && !(Double.isFinite(number) && number >= 0)) {
        throw expected(i, "a finite weight that is not negative", Double.toString(number));
      }
      // Adding zero turns a weight of -0.0 into 0.0, as in text. A value is kept as it is.
      numbers[i] = wanted == Columns.VALUES ? number : number + 0.0;
      column.next();
    }
  }

  private BadInputException expected(int index, String what, String found) {
    return new BadInputException(
        location + ": row " + (firstRow + index + 1) + ": expected " + what + ", found " + found);
  }
}
