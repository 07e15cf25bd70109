package tessera.formats.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.Split;

/** Looks at an input as one table, before it is loaded. */
public final class TableCheck {
  private TableCheck() {}

  /**
   * Throws if no file has one of these columns. A file that lacks one reads it as null, so a
   * misspelt name would otherwise go unnoticed. A column is usually in the first file or, if it is
   * new, in the last.
   */
  public static void requireColumns(
      RecordFiles files, List<Split> splits, List<String> columns, RecordSink reader)
      throws IOException {
    List<Split> order =
        Stream.concat(splits.stream().limit(1), splits.reversed().stream()).distinct().toList();
    Finder finder = new Finder(columns, reader);
    for (int at = 0; at < order.size() && !finder.unseen.isEmpty(); at++) {
      files.sample(List.of(order.get(at)), finder);
    }
    if (!finder.unseen.isEmpty() && finder.first != null) {
      throw new BadInputException(
          "%s: no file of the input has the column \"%s\"; this one has %s; choose among them with --columns"
              .formatted(finder.first.location(), finder.unseen.getFirst(), finder.first));
    }
  }

  /** Crosses off the columns that a file has. In JSON, any record may be the first to have one. */
  private static final class Finder implements RecordSink {
    final List<String> unseen;
    @Nullable Schema first;

    private final RecordSink reader;

    Finder(List<String> columns, RecordSink reader) {
      this.reader = reader;
      unseen =
          new ArrayList<>(
              columns.stream().filter(name -> !name.matches("[0-9]+")).distinct().toList());
    }

    @Override
    public List<String> optionalColumns(Schema.Format format) {
      return unseen;
    }

    @Override
    public TextLayout textLayout() {
      return reader.textLayout();
    }

    @Override
    public boolean hasNumericIds() {
      return reader.hasNumericIds();
    }

    @Override
    public boolean explodesLists() {
      return true;
    }

    /** Text that lacks a column is refused when it is read. */
    @Override
    public Selection select(Schema schema) {
      first = first == null ? schema : first;
      unseen.removeIf(
          name -> !schema.isTyped() || !schema.isAbsent(schema.find(name).orElseThrow()));
      if (unseen.isEmpty() || schema.format() != Schema.Format.JSON) {
        throw new EndOfSample();
      }
      return new Selection(
          unseen.stream().map(name -> schema.find(name).orElseThrow()).toList(),
          0,
          0,
          Integer.MAX_VALUE,
          "");
    }

    @Override
    public void beginMatrix(MatrixMarket matrix, String location) {}

    @Override
    public void accept(RecordBatch batch) {
      for (int column = unseen.size() - 1; column >= 0; column--) {
        boolean[] missing = batch.column(column).missing;
        if (IntStream.range(0, batch.count()).anyMatch(record -> !missing[record])) {
          unseen.remove(column);
          throw new EndOfSample();
        }
      }
    }
  }
}
