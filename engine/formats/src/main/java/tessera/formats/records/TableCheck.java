package tessera.formats.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.Split;

/** Looks at an input as one table, before it is loaded. */
public final class TableCheck {
  /** Columns that no file has, and what the first file has instead. */
  public record Absence(List<String> columns, Schema first) {
    public BadInputException refusal() {
      return new BadInputException(
          "%s: no file of the input has the column \"%s\"; this one has %s; choose among them with --columns"
              .formatted(first.location(), columns.getFirst(), first));
    }
  }

  private TableCheck() {}

  /**
   * Throws if no file has one of these columns. A file that lacks one reads it as null, so a
   * misspelt name would otherwise go unnoticed. Lists that are all empty may have any field.
   */
  public static void requireColumns(
      RecordFiles files, List<Split> splits, List<String> columns, RecordSink reader)
      throws IOException {
    Optional<Absence> absence = absent(files, splits, columns, reader);
    if (absence.isPresent()) {
      throw absence.get().refusal();
    }
  }

  /** Those of these columns that no file has, if there are any. */
  public static Optional<Absence> absent(
      RecordFiles files, List<Split> splits, List<String> columns, RecordSink reader)
      throws IOException {
    List<String> unseen =
        new ArrayList<>(columns.stream().filter(name -> !name.matches("[0-9]+")).toList());
    if (unseen.isEmpty()) {
      return Optional.empty();
    }
    Map<String, Boolean> inEmptyLists = new HashMap<>();
    Search search =
        new Search(
            reader,
            field -> {
              unseen.removeIf(field.name()::equalsIgnoreCase);
              unseen.stream()
                  .filter(name -> !field.list().isEmpty() && field.encloses(name))
                  .forEach(
                      name ->
                          inEmptyLists.merge(
                              name, field.element() == ValueType.ONLY_NULLS, Boolean::logicalAnd));
              return unseen.isEmpty();
            });
    search.run(files, splits);
    unseen.removeIf(name -> inEmptyLists.getOrDefault(name, false));
    return !search.ended && !unseen.isEmpty() && search.first != null
        ? Optional.of(new Absence(unseen, search.first))
        : Optional.empty();
  }

  /** A field that passes the test, if no file has this column. */
  public static Optional<Schema.Field> inPlaceOf(
      RecordFiles files,
      List<Split> splits,
      String column,
      Predicate<Schema.Field> test,
      RecordSink reader)
      throws IOException {
    if (column.matches("[0-9]+")) {
      return Optional.empty();
    }
    List<Schema.Field> found = new ArrayList<>();
    Search search =
        new Search(
            reader,
            field -> {
              if (found.isEmpty() && test.test(field)) {
                found.add(field);
              }
              return field.encloses(column);
            });
    search.run(files, splits);
    return found.stream().filter(_ -> !search.ended).findFirst();
  }

  /**
   * The {@linkplain Schema.Field#list list} of a column, by the first file or line that shows it,
   * if any does.
   */
  public static Optional<String> listOf(
      RecordFiles files, List<Split> splits, String column, RecordSink reader) throws IOException {
    Search search =
        new Search(
            reader,
            field ->
                field.list().isEmpty()
                    ? field.name().equalsIgnoreCase(column)
                        && field.element() != ValueType.ONLY_NULLS
                    : field.encloses(column));
    search.run(files, splits);
    return Optional.ofNullable(search.found).map(Schema.Field::list);
  }

  /**
   * Shows a test the fields of files until it passes. In JSON, any line may be the first to have
   * one.
   */
  private static final class Search implements RecordSink {
    private final RecordSink reader;
    private final Predicate<Schema.Field> test;
    @Nullable Schema first;
    Schema.@Nullable Field found;
    boolean ended;

    Search(RecordSink reader, Predicate<Schema.Field> test) {
      this.reader = reader;
      this.test = test;
    }

    /** A column is usually in the first file or, if it is new, in the last. */
    void run(RecordFiles files, List<Split> splits) throws IOException {
      List<Split> order =
          Stream.concat(splits.stream().limit(1), splits.reversed().stream())
              .limit(splits.size())
              .toList();
      for (int at = 0; at < order.size() && !ended; at++) {
        files.sample(List.of(order.get(at)), this);
      }
    }

    private void see(Schema.Field field) {
      if (test.test(field)) {
        found = field;
        ended = true;
        throw new EndOfSample();
      }
    }

    @Override
    public Content content() {
      return reader.content();
    }

    @Override
    public Naming naming(List<String> fields) {
      return reader.naming(fields);
    }

    /**
     * Text ends the search: it has no lists, and is refused when it is read if it lacks a column.
     */
    @Override
    public Selection select(Schema schema) {
      first = first == null ? schema : first;
      ended = !schema.isTyped();
      boolean json = schema.format() == Schema.Format.JSON;
      schema
          .all()
          .filter(field -> !json || field.origin() != Schema.Origin.FILE)
          .forEach(this::see);
      if (!json) {
        throw new EndOfSample();
      }
      return new Selection(List.of(), 0, 0, Integer.MAX_VALUE, "");
    }

    @Override
    public Optional<LineParser> jsonParser(JsonLines json) {
      return Optional.of(
          (text, start, limit, _) -> {
            for (int line = start, next; line < limit; line = next) {
              next = ByteSearch.indexOf(text, line, (byte) '\n') + 1;
              json.fieldsIn(text, line, next).forEach(this::see);
            }
          });
    }

    @Override
    public void beginMatrix(MatrixMarket matrix, String location) {}

    @Override
    public void accept(RecordBatch batch) {}
  }
}
