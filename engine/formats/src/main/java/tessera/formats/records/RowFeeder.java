package tessera.formats.records;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fills batches for a format that has one whole row at hand at a time. */
public final class RowFeeder {
  /** One of the file's own columns, in the current row. */
  public interface Cell {
    /** Of a list, how many elements it has, or -1 if it is null. */
    int length();

    /** Puts its value, or that of an element which its list has, into a batch. */
    void put(int element, RecordBatch batch, RecordBatch.Column into, int index);
  }

  private final TableColumns table;
  private final List<Integer> selected;
  private final List<@Nullable Cell> cells = new ArrayList<>();
  private final RecordBatch batch;
  private @Nullable Cell list;

  /** Asks for the cell of each column that the sink selects. */
  public RowFeeder(
      Schema stored,
      OpenSplit input,
      RecordSink sink,
      BadRecordLog log,
      Function<Integer, Cell> cellOf) {
    table = new TableColumns(stored, input, sink);
    Selection selection = sink.select(table.schema());
    selected = selection.columns();
    batch = new RecordBatch(selection.typesIn(table.schema(), sink), log, sink);
    for (int column : selected) {
      Schema.Field field = table.schema().field(column);
      cells.add(field.origin() == Schema.Origin.FILE ? cellOf.apply(column) : null);
      if (sink.explodesLists() && !field.list().isEmpty() && cells.getLast() != null) {
        list = cells.getLast();
      }
    }
    batch.exploded = list != null;
  }

  /** Hands over the current row, whose number in the file counts from 1. */
  public void add(long row) {
    int elements = list == null ? 1 : list.length();
    for (int element = 0; element < Math.max(1, elements); element++) {
      for (int at = 0; at < cells.size(); at++) {
        put(at, element, batch.column(at), batch.count());
      }
      batch.markElement(element > 0, elements <= 0, elements < 0);
      batch.addRow(row);
      if (batch.count() == RecordBatch.CAPACITY) {
        batch.flush();
      }
    }
  }

  public void finish() {
    batch.flush();
  }

  private void put(int at, int element, RecordBatch.Column into, int record) {
    Cell cell = cells.get(at);
    Schema.Field field = table.schema().field(selected.get(at));
    if (cell == null) {
      table.fill(selected.get(at), batch, into, record);
    } else if (into.type.isList()) {
      RecordBatch.Column elements = into.elementsOfType(field.element());
      into.missing[record] = cell.length() < 0;
      into.starts[record] = record == 0 ? 0 : into.ends[record - 1];
      into.ends[record] = into.starts[record] + Math.max(0, cell.length());
      elements.reserve(into.ends[record]);
      for (int index = into.starts[record]; index < into.ends[record]; index++) {
        cell.put(index - into.starts[record], batch, elements, index);
      }
    } else if (element > 0 && record > 0 && field.list().isEmpty()) {
      into.repeat(record);
    } else if (!field.list().isEmpty() && element >= cell.length()) {
      into.missing[record] = true;
    } else {
      cell.put(element, batch, into, record);
    }
  }
}
