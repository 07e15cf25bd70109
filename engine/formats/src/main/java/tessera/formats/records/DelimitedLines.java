package tessera.formats.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Splitting;
import tessera.core.input.Dialect.Trait;

/**
 * Turns lines of fields with spaces or tabs between them into batches, without copying. Blank lines
 * and those that start with the comment sign are skipped.
 */
final class DelimitedLines implements LineParser {
  private static final String WHOLE_QUOTES = "no tab within quotes (--csv reads those)";

  private static final String TAB_BEFORE_WEIGHT =
      "a tab before the weight, as in the first line (--separator tab makes the number part of the target)";

  private static final String ONE_SEPARATOR =
      "no tab, since spaces separate the first lines (add --separator space if both separate, or --separator tab)";

  private final Selection selection;
  private final int[] columns;
  private final Splitting splitting;

  /** How many fields the first lines have, or 0. */
  private final int usualFields;

  /** Whether a line with fewer would shift the columns. */
  private final boolean needsAllTabs;

  /**
   * Whether spaces were bound and not stated, so that a line with a tab may have ids with spaces.
   */
  private final boolean doubtsTabs;

  /** Whether tabs separate a crawl's first lines, so that a space does only before a URL. */
  private final boolean hasUrlsBetweenTabs;

  /** Whether a job wrote the lines, and so put a tab after a lone id that has a space. */
  private final boolean endsLoneIds;

  private final Content content;

  private final int comment;
  private final boolean hasMarkers;
  private final boolean trim;
  private final boolean unquotes;
  private final boolean refusesCutQuotes;

  /**
   * Whether the first line has a weight after a tab, and nothing states that all lines have tabs.
   */
  private final boolean doubtsSpacedWeights;

  private final boolean checksComments;
  private final RecordSink sink;
  private final boolean hasWeights;
  private final String location;
  private final BadRecordLog log;
  private final RecordBatch batch;
  private final FieldRanges fields = new FieldRanges();
  private final FieldRanges words = new FieldRanges();

  DelimitedLines(
      Selection selection,
      Splitting splitting,
      Dialect dialect,
      OpenSplit input,
      RecordSink sink,
      BadRecordLog log) {
    content = sink.content();
    usualFields = dialect.fields();
    needsAllTabs = splitting == Splitting.TABS_IF_ANY && content.choosesColumns();
    doubtsTabs =
        splitting == Splitting.BLANKS
            && usualFields > 0
            && !content.numericIds()
            && input.split.settings().syntax().separator().isEmpty()
            && !(content.areLinks() && dialect.has(Trait.TABS));
    hasUrlsBetweenTabs = dialect.ids() == Dialect.Ids.ONLY_URLS && dialect.has(Trait.TABS);
    endsLoneIds = dialect.isStated() && splitting == Splitting.TABS_IF_ANY;
    comment = dialect.comment();
    hasMarkers = content.hasMarkers() && !dialect.isStated();
    this.selection = selection;
    this.splitting = splitting;
    trim = dialect.padded() && !content.keepsSpaces();
    unquotes =
        dialect.padded()
            && !input.rules.isEarlier()
            && content.kind() != Content.Kind.LITERAL_PROSE;
    refusesCutQuotes = unquotes && content.areLinks() && splitting != Splitting.BLANKS;
    hasWeights = usualFields == 3;
    doubtsSpacedWeights =
        Doubts.mayHaveSpacedWeights(dialect, content, input.split.settings())
            && dialect.firstLine().isPresent()
            && (hasWeights || !dialect.ids().haveUrls());
    location = input.split.location();
    checksComments = !input.rules.isEarlier() && sink.checksComments();
    this.log = log;
    this.sink = sink;
    columns = selection.columns().stream().mapToInt(Integer::intValue).toArray();
    batch = new RecordBatch(Collections.nCopies(columns.length, ValueType.TEXT), log, sink);
    batch.keepsMarks = !hasMarkers;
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
    boolean marked = text[start] < 0 && TextWindow.isByteOrderMark(text, start) && hasMarkers;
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
    String expected = faultOf(text, first);
    if (expected != null) {
      // The sink may reject earlier records, which must be logged first.
      batch.flush();
      log.addText(base + start, expected, text, start, next);
      return next;
    }
    // In this order, since an empty string in quotes is no null.
    fill(text, next);
    if (unquotes) {
      unquote(text);
    }
    batch.addLine(base + start, start, next, fields);
    return next;
  }

  /** What the line that was split lacks to be a record, if anything. */
  private @Nullable String faultOf(byte[] text, int start) {
    if (doubtsTabs
        && (fields.count > usualFields || !selection.accepts(fields.count))
        && fitsAtTabs(text, start)) {
      // A link may have a weight, or a further column, in what tabs would make part of an id.
      if (!content.areLinks()) {
        var _ = fields.splitAtTabs(text, start, trim);
      } else if (!content.choosesColumns()
          || !content.idsIn(fields.toStrings(text)).stream().allMatch(FirstLines::isUrl)) {
        return ONE_SEPARATOR;
      }
    }
    // Quotes around both of just two fields would leave no link.
    if (refusesCutQuotes && (fields.count > 2 || selection.accepts(1)) && cutsQuotes(text)) {
      return WHOLE_QUOTES;
    } else if (doubtsSpacedWeights && fields.count == 2 && endsInNumber(text)) {
      if (!hasWeights) {
        throw new BadInputException(location + ": " + Doubts.doubtAboutWeight(secondField(text)));
      }
      return TAB_BEFORE_WEIGHT;
    }
    return selection.accepts(fields.count) ? null : selection.layout();
  }

  /** Whether tabs give the line fewer fields than blanks did, and as many as it should have. */
  private boolean fitsAtTabs(byte[] text, int start) {
    var _ = words.splitAtTabs(text, start, trim);
    return words.count > 1
        && words.count < fields.count
        && (selection.accepts(fields.count)
            ? words.count == usualFields
            : selection.accepts(words.count));
  }

  private boolean endsInNumber(byte[] text) {
    return ByteSearch.indexOf(text, fields.starts[1], fields.ends[1], (byte) ' ') < fields.ends[1]
        && Doubts.endsInNumber(secondField(text));
  }

  private String secondField(byte[] text) {
    return new String(text, fields.starts[1], fields.ends[1] - fields.starts[1], UTF_8);
  }

  /** Whether one field only opens a quote, and a later one only closes it. */
  private boolean cutsQuotes(byte[] text) {
    boolean open = false;
    for (int field = 0; field < fields.count; field++) {
      int start = fields.starts[field];
      int last = fields.ends[field] - 1;
      if (start > last) {
        continue;
      } else if (open && text[last] == '"' && (start == last || text[start] != '"')) {
        return true;
      }
      open |=
          text[start] == '"' && ByteSearch.indexOf(text, start + 1, last + 1, (byte) '"') > last;
    }
    return false;
  }

  private void unquote(byte[] text) {
    for (int field = 0; field < fields.count; field++) {
      if (text[fields.starts[field]] == '"') {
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
              || (hasMarkers
                  && FieldRanges.isNullMarker(text, column.starts[record], column.ends[record]));
    }
  }

  /** Finds a line's fields, of which a blank one has none, and returns where the next begins. */
  private int split(byte[] text, int start) {
    if (splitting == Splitting.BLANKS) {
      return fields.splitAtBlanks(text, start);
    }
    int next = fields.splitAtTabs(text, start, trim);
    if (splitting == Splitting.TABS_IF_ENOUGH) {
      boolean enough = fields.count > 1 && selection.accepts(fields.count) && !isBlank(text, start);
      return enough ? next : fields.splitAtBlanks(text, start);
    }
    if (isBlank(text, start)
        || (fields.count == 1 && splitting == Splitting.TABS_IF_ANY && spacesSeparate(text, start))
        || (needsAllTabs && fields.count < usualFields && hasSpacesForTabs(text, start))) {
      return fields.splitAtBlanks(text, start);
    }
    fields.dropEmptyBeyond(
        endsLoneIds && fields.count == 2 ? selection.fewestFields() : selection.mostFields());
    return next;
  }

  /** Of a line that has no tab. */
  private boolean spacesSeparate(byte[] text, int start) {
    if (!hasUrlsBetweenTabs || text[start] == comment) {
      return true;
    }
    var _ = words.splitAtBlanks(text, start);
    return words.toStrings(text).stream().skip(1).anyMatch(FirstLines::isUrl);
  }

  /** Whether a line that has too few tabs makes up for them with spaces between numbers or URLs. */
  private boolean hasSpacesForTabs(byte[] text, int start) {
    var _ = words.splitAtBlanks(text, start);
    return words.count == usualFields
        && fields.toStrings(text).stream()
            .allMatch(
                field ->
                    field.contains(" ")
                        ? Stream.of(field.split(" +", -1))
                            .allMatch(word -> FirstLines.isNumber(word) || FirstLines.isUrl(word))
                        : !field.isEmpty());
  }

  private static boolean isBlank(byte[] text, int start) {
    int at = start;
    while (text[at] == ' ' || text[at] == '\t') {
      at++;
    }
    return text[at] == '\n' || (text[at] == '\r' && text[at + 1] == '\n');
  }
}
