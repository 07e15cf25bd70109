package tessera.formats.records;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import tessera.formats.records.RecordSink.Separators;

/**
 * Turns lines of fields with spaces or tabs between them into batches, without copying. Blank lines
 * and those that start with the comment sign are skipped.
 */
final class DelimitedLines implements LineParser {
  private final Selection selection;
  private final int[] columns;
  private final Separators separators;
  private final int guessedWidth;
  private final int comment;
  private final boolean readsNullMarker;
  private final boolean trim;
  private final boolean unquotes;
  private final boolean unquotesWords;
  private final boolean checksComments;
  private final RecordSink sink;
  private final BadRecordLog log;
  private final RecordBatch batch;
  private final FieldRanges fields = new FieldRanges();
  private final FieldRanges words = new FieldRanges();

  /**
   * @param guessedWidth how many fields the first lines have, if only those spoke for tabs; or 0
   */
  DelimitedLines(
      Selection selection,
      Separators separators,
      int guessedWidth,
      TextDialect dialect,
      OpenSplit input,
      RecordSink sink,
      BadRecordLog log) {
    this.guessedWidth = guessedWidth;
    comment = dialect.comment();
    readsNullMarker = sink.readsNullMarker();
    this.selection = selection;
    this.separators = separators;
    trim = dialect.padded() && !sink.keepsSpaces();
    unquotes = dialect.padded() && !input.rules.isEarlier() && !sink.keepsQuotes();
    unquotesWords = !TextDialect.isNamedAsOutput(input.split.location());
    checksComments = !input.rules.isEarlier() && sink.checksComments();
    this.log = log;
    this.sink = sink;
    columns = selection.columns().stream().mapToInt(Integer::intValue).toArray();
    batch = new RecordBatch(Collections.nCopies(columns.length, ValueType.TEXT), log, sink);
  }

  @Override
  public void parse(byte[] text, int start, int limit, long base) {
    batch.borrow(text);
    for (int position = start; position < limit; ) {
      position = parseLine(text, position, base);
    }
    batch.flush();
  }

  private int parseLine(byte[] text, int start, long base) {
    boolean marked =
        text[start] < 0
            && TextWindow.isByteOrderMark(text, start)
            && sink.skipsInnerByteOrderMarks();
    int first = marked ? start + TextWindow.BYTE_ORDER_MARK_BYTES : start;
    int next = split(text, first);
    if (fields.count == 0) {
      return next;
    } else if (text[first] == comment && sink.isComment(text, first, next)) {
      if (checksComments
          && selection.accepts(fields.count)
          && FieldRanges.mayStartWithId(text, first)) {
        batch.flush();
        fill(text, next);
        batch.locate(base + start, start, next);
        sink.requireComment(batch);
      }
      return next;
    }
    if (!selection.accepts(fields.count)) {
      // The sink may reject earlier records, which must be logged first.
      batch.flush();
      log.addText(base + start, selection.layout(), text, start, next);
      return next;
    }
    // In this order, since an empty string in quotes is no null.
    fill(text, next);
    if (unquotes) {
      unquote(text, first);
    }
    batch.addLine(base + start, start, next, fields);
    return next;
  }

  private void unquote(byte[] text, int line) {
    for (int field = 0; field < fields.count; field++) {
      int start = fields.starts[field];
      if (text[start] == '"'
          && (unquotesWords
              || separators != Separators.BLANKS
              || text[fields.ends[field]] == '\t'
              || (start > line && text[start - 1] == '\t'))) {
        fields.unquote(text, field);
        for (int i = 0; i < columns.length; i++) {
          if (columns[i] == field) {
            batch.column(i).starts[batch.count()] = fields.starts[field];
          }
        }
      }
    }
  }

  /** Puts the fields of the line that ends before this place after the batch's last record. */
  private void fill(byte[] text, int next) {
    int record = batch.count();
    for (int i = 0; i < columns.length; i++) {
      RecordBatch.Column column = batch.column(i);
      boolean present = columns[i] < fields.count;
      column.starts[record] = present ? fields.starts[columns[i]] : next;
      column.ends[record] = present ? fields.ends[columns[i]] : next;
      column.missing[record] =
          column.starts[record] == column.ends[record]
              || (readsNullMarker
                  && FieldRanges.isNullMarker(text, column.starts[record], column.ends[record]));
    }
  }

  /** Finds a line's fields, of which a blank one has none, and returns where the next begins. */
  private int split(byte[] text, int start) {
    if (separators == Separators.BLANKS) {
      return fields.splitAtBlanks(text, start);
    }
    int next = fields.splitAtTabs(text, start, trim);
    if (separators == Separators.TABS_IF_ENOUGH) {
      boolean enough = fields.count > 1 && selection.accepts(fields.count) && !isBlank(text, start);
      return enough ? next : fields.splitAtBlanks(text, start);
    }
    if (isBlank(text, start)
        || (fields.count == 1 && separators == Separators.TABS_IF_ANY)
        || (fields.count < guessedWidth && hasSpacesForTabs(text, start))) {
      return fields.splitAtBlanks(text, start);
    }
    fields.dropEmptyBeyond(selection.mostFields());
    return next;
  }

  private boolean hasSpacesForTabs(byte[] text, int start) {
    int next = words.splitAtBlanks(text, start);
    return words.count == guessedWidth
        && TabsOrBlanks.hasSpacesForTabs(
            new String(text, start, next - start, StandardCharsets.ISO_8859_1));
  }

  private static boolean isBlank(byte[] text, int start) {
    int at = start;
    while (text[at] == ' ' || text[at] == '\t') {
      at++;
    }
    return text[at] == '\n' || (text[at] == '\r' && text[at + 1] == '\n');
  }
}
