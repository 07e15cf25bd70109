package tessera.formats.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  /** So many take tens of megabytes, and about as long to read as the split's own keys. */
  private static final int MANY_KEYS = 1 << 18;

  private DeletedRows() {}

  /** Their positions in the file, from 0. */
  public static BitSet of(OpenSplit input) throws IOException {
    BitSet deleted = new BitSet();
    LongConsumer delete = row -> deleted.set(Math.toIntExact(row));
    RecordFiles files = new RecordFiles(input.store);
    Map<List<String>, Set<List<Optional<Object>>>> keysByColumns = new LinkedHashMap<>();
    for (TablePart.Deletes deletes : input.split.part().map(TablePart::deletes).orElse(List.of())) {
      switch (deletes) {
        case TablePart.IcebergVector _ ->
            TableLog.iceberg().readVector(input.store, deletes, delete);
        case TablePart.DeltaVector _ -> TableLog.delta().readVector(input.store, deletes, delete);
        case TablePart.Positions(String location, String ofFile) -> {
          byte[] path = ofFile.getBytes(UTF_8);
          Optional<Object> wanted = Optional.of(keyOf(path, 0, path.length));
          files.read(
              whole(input.store, location),
              new Rows(
                  List.of("file_path", "pos"),
                  (values, _) -> {
                    if (values.getFirst().equals(wanted)) {
                      delete.accept((Long) values.getLast().orElseThrow());
                    }
                  }));
        }
        case TablePart.Equalities(String location, List<String> columns) -> {
          var keys = keysByColumns.computeIfAbsent(columns, _ -> new HashSet<>());
          files.read(
              withColumnsOf(input.split, whole(input.store, location)),
              new Rows(columns, (values, _) -> keys.add(values)));
          if (keys.size() >= MANY_KEYS) {
            findEqual(input, columns, keys, delete);
            keysByColumns.remove(columns);
          }
        }
      }
    }
    for (var keys : keysByColumns.entrySet()) {
      findEqual(input, keys.getKey(), keys.getValue(), delete);
    }
    return deleted;
  }

  private static void findEqual(
      OpenSplit input, List<String> columns, Set<List<Optional<Object>>> keys, LongConsumer found)
      throws IOException {
    new RecordFiles(input.store)
        .read(
            withColumnsOf(input.split, input.split),
            new Rows(
                columns,
                (values, row) -> {
                  if (keys.contains(values)) {
                    found.accept(row);
                  }
                }));
  }

  /** A key may be any bytes, which UTF-8 would not keep apart. */
  private static String keyOf(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, ISO_8859_1);
  }

  private static Split whole(FileStore store, String location) throws IOException {
    FileStore.Entry file = store.describe(location).orElseThrow(() -> Scan.missing(location));
    return new Split(location, 0, file.bytes(), file.bytes(), file.version(), List.of());
  }

  private static Split withColumnsOf(Split data, Split split) {
    return new Split(
        split.location(),
        split.start(),
        split.end(),
        split.bytes(),
        split.version(),
        List.of(),
        split.settings(),
        data.part().map(part -> new TablePart(part.snapshot(), part.columns(), List.of())));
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
          values.add(
              Optional.ofNullable(
                  column.type == ValueType.TEXT && !column.missing[record]
                      ? keyOf(batch.bytes(), column.starts[record], column.ends[record])
                      : Values.widened(batch.valueAt(at, record))));
        }
        visitor.accept(values, batch.position(record) - 1);
      }
    }
  }
}
