package tessera.formats.parsed;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Records;
import tessera.core.spi.InputRules;
import tessera.formats.records.BatchFields;
import tessera.formats.records.Content;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.TableCheck;
import tessera.formats.records.ValueType;

/** Passes the records of one split through a job's parser, and on to a visitor. */
class ParsingSink<T> implements RecordSink {
  private final Records.Source<T> source;
  private final boolean confirmsComments;
  private final Runnable beforeBatch;
  private final Consumer<? super T> visitor;
  private RecordForm.Header header = new RecordForm.Header("", List.of());
  private InputRules rules = InputRules.CURRENT;
  private boolean refusesOpenQuotes;
  private boolean recordsMayLackLast;

  /**
   * @param confirmsComments whether a comment is skipped even if it could be a record
   */
  ParsingSink(
      Records.Source<T> source,
      boolean confirmsComments,
      Runnable beforeBatch,
      Consumer<? super T> visitor) {
    this.confirmsComments = confirmsComments;
    this.source = source;
    this.beforeBatch = beforeBatch;
    this.visitor = visitor;
  }

  @Override
  public Content content() {
    Content.Kind split =
        source
            .prose()
            .map(
                quotes ->
                    quotes == Records.Quotes.LITERAL
                        ? Content.Kind.LITERAL_PROSE
                        : Content.Kind.PROSE)
            .orElse(Content.Kind.RECORDS);
    Content.Kind kind = namedColumns().isEmpty() ? Content.Kind.LINES : split;
    return new Content(kind, false, source.files().columns(), source.columns().size(), rules);
  }

  @Override
  public List<String> optionalColumns(Schema.Format format) {
    return hasProse() ? List.of() : namedColumns();
  }

  private boolean hasProse() {
    return source.prose().isPresent();
  }

  @Override
  public void useRules(InputRules given) {
    rules = given;
  }

  @Override
  public Naming naming(List<String> names) {
    List<String> needed = source.optionalLast() ? allButLast() : source.columns();
    boolean known =
        !rules.isEarlier()
            && needed.size() > 1
            && needed.stream().allMatch(name -> names.stream().anyMatch(name::equalsIgnoreCase));
    return known ? Naming.KNOWN : Naming.UNKNOWN;
  }

  @Override
  public boolean checksComments() {
    return source.files().syntax().comment().isEmpty() && !namedColumns().isEmpty();
  }

  @Override
  public void requireComment(RecordBatch batch) {
    List<String> names = header.names();
    var fields =
        new BatchFields(header.file(), names, batch, IntStream.range(0, names.size()).toArray());
    fields.moveTo(0);
    if (!confirmsComments && !namesColumn(fields) && parses(fields)) {
      // A file whose header is detected is a list beside the input, to which no option need apply.
      String advice =
          source.files().header() == FileInput.Header.DETECTED
              ? "put a space after the # if it is a comment, or else use commas and name the file *.csv"
              : "if such lines are comments, add --comment '#' or put a space after the #; if they are records, use a *.csv, or for --input add --comment with a character that starts no line";
      throw new BadInputException(
          "%s: the line %s may be a comment or a record; %s"
              .formatted(batch.placeOf(header.file(), 0), batch.show(0), advice));
    }
  }

  /** As the header {@code #id text} does. */
  private boolean namesColumn(Fields fields) {
    return !fields.isNull(0)
        && source.columns().stream()
            .anyMatch(name -> fields.getString(0).equalsIgnoreCase("#" + name));
  }

  private boolean parses(Fields fields) {
    try {
      var _ = source.parser().apply(fields);
      return true;
    } catch (RuntimeException _) {
      return false;
    }
  }

  List<String> namedColumns() {
    return source.files().columns().isEmpty() ? source.columns() : source.files().columns();
  }

  @Override
  public Selection select(Schema schema) {
    List<Integer> columns = choose(schema);
    recordsMayLackLast =
        (source.optionalLast() || (hasProse() && columns.size() > 1))
            && schema.format() == Schema.Format.JSON;
    refusesOpenQuotes =
        schema.format() == Schema.Format.TEXT
            && source.prose().equals(Optional.of(Records.Quotes.UNKNOWN));
    for (int column : columns) {
      ValueType type = schema.typeOf(column);
      if (type == ValueType.NESTED || type == ValueType.OTHER || type == ValueType.TIME) {
        throw new BadInputException(
            "%s: Tessera reads text, numbers, booleans and lists of those, and column %s is none of them; the file has %s"
                .formatted(schema.location(), schema.nameOf(column), schema));
      }
    }
    header =
        new RecordForm.Header(schema.location(), columns.stream().map(schema::nameOf).toList());
    int fields = schema.hasNames() ? schema.fields().size() : Collections.max(columns) + 1;
    // Without a header, a field too many may be a value that was cut in two, unless the user chose.
    boolean exact = schema.hasNames() || source.files().columns().isEmpty();
    String layout = (exact ? "" : "at least ") + fields + (fields == 1 ? " field" : " fields");
    return new Selection(columns, 0, fields, exact ? fields : Integer.MAX_VALUE, layout);
  }

  /** In place of {@link #select}, for records that were saved. */
  final void begin(RecordForm.Header selected) {
    header = selected;
    recordsMayLackLast = (source.optionalLast() || hasProse()) && selected.names().size() > 1;
  }

  final RecordForm.Header header() {
    return header;
  }

  private List<Integer> choose(Schema schema) {
    if (!source.files().columns().isEmpty()) {
      return schema.resolve(source.files().columns());
    }
    if (source.columns().isEmpty()) {
      return List.of(schema.format() == Schema.Format.PARQUET ? onlyTextColumn(schema) : 0);
    }
    if (!schema.hasNames()) {
      return IntStream.range(0, source.columns().size()).boxed().toList();
    }
    // A later line of JSON may still have it.
    List<String> names =
        mayLackLast(schema) && schema.format() != Schema.Format.JSON
            ? allButLast()
            : source.columns();
    if (names.stream().anyMatch(name -> schema.find(name).isEmpty())) {
      throw new BadInputException(
          "%s: the job reads %s, but the file has %s; name others with --columns"
              .formatted(schema.location(), String.join(",", source.columns()), schema));
    }
    return names.stream().map(name -> schema.find(name).getAsInt()).toList();
  }

  private List<String> allButLast() {
    return source.columns().subList(0, source.columns().size() - 1);
  }

  boolean allows(TableCheck.Absence absence) {
    return mayLackLast(absence.first()) && Collections.disjoint(absence.columns(), allButLast());
  }

  /** Any other column might be the last under another name. */
  private boolean mayLackLast(Schema schema) {
    return source.optionalLast()
        && schema.find(source.columns().getLast()).stream().allMatch(schema::isAbsent)
        && IntStream.range(0, schema.fields().size())
            .allMatch(
                column ->
                    schema.isPandasIndex(column)
                        || allButLast().stream().anyMatch(schema.nameOf(column)::equalsIgnoreCase));
  }

  private static int onlyTextColumn(Schema schema) {
    List<ValueType> types = schema.fields().stream().map(Schema.Field::type).toList();
    if (Collections.frequency(types, ValueType.TEXT) != 1) {
      throw new BadInputException(
          "%s has %s; name the one that holds the text with --columns"
              .formatted(schema.location(), schema));
    }
    return types.indexOf(ValueType.TEXT);
  }

  @Override
  public void accept(RecordBatch batch) {
    beforeBatch.run();
    String file = header.file();
    List<String> names = header.names();
    int last = names.size() - 1;
    var all = new BatchFields(file, names, batch, IntStream.rangeClosed(0, last).toArray());
    var fewer = new BatchFields(file, names, batch, IntStream.range(0, last).toArray());
    for (int record = 0; record < batch.count(); record++) {
      boolean leftOut =
          recordsMayLackLast && batch.column(last).missing[record] && !batch.isNull(record, last);
      BatchFields fields = leftOut ? fewer : all;
      fields.moveTo(record);
      T parsed;
      try {
        if (refusesOpenQuotes) {
          refuseOpenQuotes(fields);
        }
        parsed = source.parser().apply(fields);
      } catch (BadRecordException e) {
        batch.reject(record, fields.lastColumn(), String.valueOf(e.getMessage()));
        continue;
      } catch (NumberFormatException _) {
        batch.reject(record, fields.lastColumn(), "a number");
        continue;
      } catch (BadInputException e) {
        throw new BadInputException(batch.placeOf(file, record) + ": " + e.getMessage());
      } catch (RuntimeException e) {
        throw new IllegalStateException(
            "%s: the parser threw %s on the record %s; throw BadRecordException to skip it, within --max-bad-records"
                .formatted(batch.placeOf(file, record), e, batch.show(record)),
            e);
      }
      visitor.accept(parsed);
    }
  }

  /** To skip the record would not do, as the rest of its text would pass for other records. */
  private static void refuseOpenQuotes(Fields fields) {
    for (int column = 0; column < fields.size(); column++) {
      ByteSlice text = fields.isNull(column) ? new ByteSlice() : fields.getBytes(column);
      if (text.length() > 0
          && text.array()[text.offset()] == '"'
          && !fields
              .getString(column)
              .substring(1)
              .replace("\"\"", "")
              .replace("\\\"", "")
              .contains("\"")) {
        throw new BadInputException(
            "a field opens a quote and does not close it; add --csv --separator tab if quotes enclose tabs and line breaks, as from pandas, or else --literal-quotes");
      }
    }
  }
}
