package tessera.formats.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import tessera.api.BadInputException;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.TablePart;
import tessera.core.spi.FileStore;
import tessera.formats.expressions.Values;

/** Finds the rows of a split that its table has deleted. */
public final class DeletedRows {
  private DeletedRows() {}

  /** Their positions in the file, from 0. */
  public static BitSet of(OpenSplit input) throws IOException {
    BitSet deleted = new BitSet();
    LongConsumer delete = row -> deleted.set(Math.toIntExact(row));
    RecordFiles files = new RecordFiles(input.store);
    for (TablePart.Deletes deletes : input.split.part().map(TablePart::deletes).orElse(List.of())) {
      switch (deletes) {
        case TablePart.IcebergVector _ ->
            TableLog.iceberg().readVector(input.store, deletes, delete);
        case TablePart.DeltaVector _ -> TableLog.delta().readVector(input.store, deletes, delete);
        case TablePart.Positions(String location, String ofFile) ->
            files.read(
                whole(input.store, location),
                new Rows(
                    List.of("file_path", "pos"),
                    (values, _) -> {
                      if (values.getFirst().equals(Optional.of(ofFile))) {
                        delete.accept((Long) values.getLast().orElseThrow());
                      }
                    }));
        case TablePart.Equalities(String location, List<String> columns) -> {
          Set<List<Optional<Object>>> keys = new HashSet<>();
          TablePart part = input.split.part().orElseThrow();
          files.read(
              withColumnsOf(part, whole(input.store, location)),
              new Rows(columns, (values, _) -> keys.add(values)));
          files.read(
              withColumnsOf(part, input.split),
              new Rows(
                  columns,
                  (values, row) -> {
                    if (keys.contains(values)) {
                      delete.accept(row);
                    }
                  }));
        }
      }
    }
    return deleted;
  }

  private static Split whole(FileStore store, String location) throws IOException {
    FileStore.Entry file = store.describe(location).orElseThrow(() -> Scan.missing(location));
    return new Split(location, 0, file.bytes(), file.bytes(), file.version(), List.of());
  }

  private static Split withColumnsOf(TablePart part, Split split) {
    return new Split(
        split.location(),
        split.start(),
        split.end(),
        split.bytes(),
        split.version(),
        List.of(),
        split.settings(),
        Optional.of(new TablePart(part.snapshot(), part.columns(), List.of())));
  }

  private record Rows(List<String> columns, ObjLongConsumer<List<Optional<Object>>> visitor)
      implements RecordSink {
    @Override
    public Selection select(Schema schema) {
      List<Integer> chosen = schema.resolve(columns);
      if (chosen.stream().anyMatch(column -> schema.typeOf(column) == ValueType.OTHER)) {
        throw new BadInputException(
            schema.location()
                + ": rows are deleted by a type of column that Tessera cannot read; compact the table");
      }
      return new Selection(chosen, 0, 0, Integer.MAX_VALUE, "");
    }

    @Override
    public void accept(RecordBatch batch) {
      for (int record = 0; record < batch.count(); record++) {
        List<Optional<Object>> values = new ArrayList<>();
        for (int at = 0; at < columns.size(); at++) {
          RecordBatch.Column column = batch.column(at);
          // A key may be any bytes, which UTF-8 would not keep apart.
          values.add(
              Optional.ofNullable(
                  column.type == ValueType.TEXT && !column.missing[record]
                      ? new String(
                          batch.bytes(),
                          column.starts[record],
                          column.ends[record] - column.starts[record],
                          ISO_8859_1)
                      : Values.widened(batch.valueAt(at, record))));
        }
        visitor.accept(values, batch.position(record) - 1);
      }
    }
  }
}
