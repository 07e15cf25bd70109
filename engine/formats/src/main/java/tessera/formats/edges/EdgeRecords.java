package tessera.formats.edges;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.InputRules;
import tessera.formats.edges.EdgeOptions.Filter;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.RuleCounts.Count;
import tessera.formats.records.BatchFields;
import tessera.formats.records.ChosenColumns;
import tessera.formats.records.Content;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.ValueType;

/**
 * Turns the records of one split into edges, with {@link NumericEdgeRecords} or {@link
 * TextEdgeRecords}.
 */
abstract sealed class EdgeRecords implements RecordSink
    permits NumericEdgeRecords, TextEdgeRecords {
  /** See {@link EdgeOptions#savesWeights}. */
  private static final double UNUSABLE_WEIGHT = -1;

  final Split split;
  final Columns kind;
  final SeenIds seen = new SeenIds();
  final LineFields fields;
  final EdgeOptions options;

  private List<String> names = List.of();
  boolean hasNumber;

  /** The header's names of source and target, if they are known ones; otherwise none. */
  private List<String> namesOfIds = List.of();

  /** Whether the target is one field of text in a format that has lists of its own. */
  boolean hasTypedText;

  /** Is told of the choice of columns, before any record is read. */
  Consumer<ColumnChoice> chosen = _ -> {};

  InputRules rules = InputRules.CURRENT;

  /** Whether the weight is only saved, and a job that uses none would not even read its column. */
  private boolean weightMayBeAnything;

  /** Whether the file is text whose lines hold only the usual columns, in the usual order. */
  boolean usualLayout;

  /** Whether the file is CSV in which a line of two ids is an edge, and no rule can drop it. */
  boolean plainCsv;

  boolean needsThirdField;

  /** Whether the format has lists and types of its own. */
  boolean isTyped;

  /** Whether {@code ""} is no id. Writers of TSV give that for a page without links. */
  private boolean refusesEmptyIds;

  /** For each filter, the batch's columns that it sees. */
  private final List<int[]> filterColumns = new ArrayList<>();

  /** The column that is being read, whose value an error shows. */
  private int column;

  /** Whether the current row's source was bad, so that the whole row is one bad record. */
  private boolean badSource;

  /** Whether the current row's source has been handed over, with an edge or alone. */
  private boolean listed;

  /** Splits the field of targets, if {@code --list-separator} says how. */
  @Nullable JoinedTargets joined;

  /** At least as many as it has given since the last flush. */
  private int joinedEdges;

  private final FirstPassResults firstPass;
  private @Nullable RecordRules recordRules;

  /** The rule that leaves out the whole of the current row, if any does. */
  private @Nullable Count droppedBy;

  private final long[] removed = new long[Count.values().length];

  EdgeRecords(Split split, Columns kind, EdgeOptions options, FirstPassResults firstPass) {
    this.firstPass = firstPass;
    this.split = split;
    this.kind = kind;
    this.options = options;
    fields = new LineFields(kind, seen, options.savesWeights());
  }

  /** Throws {@link BadRecordException} if the id is bad, as {@link #addEdge} does. */
  abstract void setSource(RecordBatch batch, int record);

  /** Adds the source with the record's target, if it has one. Returns false if that is left out. */
  abstract boolean addEdge(RecordBatch batch, int record, double number);

  /** Adds the source as a vertex that has no edge here. */
  abstract void addVertex();

  abstract void flush(RecordBatch batch);

  /** The record's source, as {@link FirstPassResults} has ids. */
  abstract ByteSlice sourceOf(RecordBatch batch, int record);

  @SuppressWarnings("EnumOrdinal") // It is not stored.
  final long count(Count rule, long links) {
    return removed[rule.ordinal()] += links;
  }

  ReadSummary summary(RecordFiles.Result read) {
    for (Count rule : Count.values()) {
      seen.ruleCounts = seen.ruleCounts.with(rule, count(rule, 0));
    }
    return seen.summary(split.location(), read);
  }

  @Override
  public final Selection select(Schema schema) {
    Optional<String> listSeparator = split.settings().syntax().lists().filter(_ -> kind.areEdges());
    ColumnChoice choice =
        new ColumnChoice(
            schema,
            kind,
            requestedOf(schema),
            this instanceof TextEdgeRecords,
            listSeparator.isPresent(),
            options,
            rules);
    Selection selection = choice.select();
    if (choice.splitsTargets()) {
      joined = new JoinedTargets(listSeparator.orElseThrow());
    }
    if (firstPass.versions().isPresent() && schema.format() == Schema.Format.PARQUET) {
      // The first pass has no use for the links, which are most of the bytes.
      joined = null;
      Stream<Integer> tested =
          options.links().reading().columns().stream()
              .map(choice::filtered)
              .filter(
                  each -> schema.field(each).list().isEmpty() || schema.field(each).isWholeList());
      selection =
          new Selection(
              Stream.concat(selection.columns().stream().limit(1), tested).distinct().toList(),
              Math.min(1, selection.textColumns()),
              0,
              Integer.MAX_VALUE,
              "");
    }
    List<Integer> columns = selection.columns();
    if (kind.areEdges() && !options.links().reading().columns().isEmpty()) {
      recordRules = new RecordRules(options.links().reading(), schema, selection, firstPass);
    }
    names = options.filters().isEmpty() ? names : columns.stream().map(schema::nameOf).toList();
    chosen.accept(choice);
    if (schema.format() == Schema.Format.PARQUET && kind.areEdges() && split.start() == 0) {
      seen.parquetColumns = Optional.of(choice.note());
    }
    if (split.start() == 0 && !rules.isEarlier()) {
      seen.byPosition = choice.byPosition().stream().toList();
    }
    hasNumber = choice.hasNumber();
    weightMayBeAnything =
        options.savesWeights()
            && kind.areEdges()
            && schema.hasNames()
            && split.settings().columns().isEmpty();
    seen.unusedWeights |= choice.skipsWeight();
    for (Filter filter : kind.areEdges() ? options.filters() : List.<Filter>of()) {
      IntStream own = filter.columns().stream().map(choice::filtered).mapToInt(columns::indexOf);
      filterColumns.add(IntStream.concat(IntStream.of(0, 1), own).toArray());
    }
    isTyped = schema.isTyped();
    hasTypedText =
        isTyped && kind.areEdges() && firstPass.versions().isEmpty() && choice.hasTargetsInText();
    if (kind.areEdges() && schema.hasNames() && !isTyped && !options.rows()) {
      List<String> ids = columns.stream().limit(2).map(each -> schema.field(each).name()).toList();
      if (naming(ids) == Naming.KNOWN && !choosesByPosition()) {
        namesOfIds = ids;
      }
    }
    refusesEmptyIds =
        schema.format() == Schema.Format.TEXT
            && !rules.isEarlier()
            && (kind.areEdges() || kind == Columns.VERTICES);
    needsThirdField = selection.fewestFields() > 2;
    plainCsv =
        kind.areEdges()
            && joined == null
            && !needsThirdField
            && filterColumns.isEmpty()
            && recordRules == null
            && columns.subList(0, 2).equals(List.of(0, 1));
    usualLayout =
        schema.format() == Schema.Format.TEXT
            && joined == null
            && filterColumns.isEmpty()
            && recordRules == null
            && !(weightMayBeAnything && hasNumber)
            && selection.mostFields() == columns.size()
            && columns.equals(List.of(0, 1, 2).subList(0, columns.size()));
    return selection;
  }

  final boolean choosesByPosition() {
    return split.settings().columns().stream().anyMatch(ChosenColumns::isPosition);
  }

  private List<String> requestedOf(Schema schema) {
    List<String> all = schema.fields().stream().map(Schema.Field::name).toList();
    if (!areRedirects() || !schema.hasNames()) {
      return split.settings().columns();
    }
    Optional<List<Integer>> ends = EdgeColumnNames.oldAndNew(all);
    if (ends.isEmpty()) {
      throw new BadInputException(
          "%s: %s do not say which way the redirects lead; add --redirects-columns OLD,NEW, or name them from and to"
              .formatted(schema.location(), schema));
    }
    return ends.get().stream().map(all::get).toList();
  }

  /** Redirects are the edges for which no option gives the header or the columns. */
  final boolean areRedirects() {
    FileInput.Header header = split.settings().header();
    return kind.areEdges()
        && (header == FileInput.Header.DETECTED || header == FileInput.Header.NAMED)
        && split.settings().columns().isEmpty()
        && !rules.isEarlier();
  }

  @Override
  public final void useRules(InputRules rules) {
    this.rules = rules;
    fields.takesOtherSpellings = !rules.isEarlier();
  }

  @Override
  public final Content content() {
    List<String> given = split.settings().columns();
    List<String> tested = kind.areEdges() ? options.filterColumns() : List.of();
    List<String> ids = given.isEmpty() && !tested.isEmpty() ? List.of("0", "1") : given;
    return new Content(
        kindOfLines(),
        this instanceof NumericEdgeRecords,
        Stream.concat(ids.stream(), tested.stream()).toList(),
        kind.areEdges() || kind == Columns.VALUES ? 2 : 1,
        rules);
  }

  private Content.Kind kindOfLines() {
    if (kind.areEdges() && options.rows()) {
      return Content.Kind.ROWS;
    } else if (areRedirects()) {
      return Content.Kind.REDIRECTS;
    }
    return switch (kind) {
      case VERTICES -> Content.Kind.VERTICES;
      case IDS, WEIGHTED_IDS -> Content.Kind.IDS;
      case VALUES -> Content.Kind.VALUES;
      case LINKS -> Content.Kind.LINKS;
      case WEIGHTED_LINKS ->
          options.savesWeights() ? Content.Kind.LINKS : Content.Kind.WEIGHTED_LINKS;
    };
  }

  @Override
  public final Naming naming(List<String> line) {
    if (rules.isEarlier()) {
      return Naming.UNKNOWN;
    } else if (!kind.areEdges()) {
      return EdgeColumnNames.ofIds(line);
    }
    return areRedirects() ? EdgeColumnNames.ofRedirects(line) : EdgeColumnNames.ofLinks(line);
  }

  /** A file of JSON may leave out any field of any record, so its first lines do not show all. */
  @Override
  public final List<String> optionalColumns(Schema.Format format) {
    List<String> requested = split.settings().columns();
    List<String> optional = new ArrayList<>(kind.areEdges() ? options.filterColumns() : List.of());
    optional.addAll(format == Schema.Format.JSON ? requested : requested.stream().skip(2).toList());
    if (format == Schema.Format.JSON && requested.isEmpty() && kind == Columns.WEIGHTED_LINKS) {
      optional.add("weight");
    }
    return optional;
  }

  @Override
  public final boolean explodesLists() {
    return true;
  }

  @Override
  public void accept(RecordBatch batch) {
    List<BatchFields> views =
        filterColumns.stream()
            .map(columns -> new BatchFields(split.location(), names, batch, columns))
            .toList();
    for (int record = 0; record < batch.count(); record++) {
      if (joined == null) {
        take(batch, record, views, batch.isEmptyRow(record));
      } else {
        takeJoined(joined, batch, record, views);
      }
    }
    flush(batch);
  }

  /** As if each target had a line of its own. A field without any leaves its page without links. */
  private void takeJoined(
      JoinedTargets targets, RecordBatch batch, int record, List<BatchFields> views) {
    boolean whole =
        batch.isEmptyRow(record)
            || batch.column(1).type != ValueType.TEXT
            || holdsList(batch, record);
    boolean more = !whole && targets.first(batch, record);
    boolean isEmpty = whole ? batch.isEmptyRow(record) : !more;
    do {
      // There may be more edges than a batch has records.
      if (++joinedEdges == RecordBatch.CAPACITY) {
        flush(batch);
        joinedEdges = 1;
      }
      take(batch, record, views, isEmpty);
    } while (more && !badSource && targets.next());
  }

  /**
   * Whether the record is the header in other quotes or capitals, as where files were joined. The
   * readers skip exact copies.
   */
  private boolean repeatsHeader(RecordBatch batch, int record) {
    if (hasId(batch, record, 0, namesOfIds.get(1)) && hasId(batch, record, 1, namesOfIds.get(0))) {
      throw new BadInputException(
          "%s: the header comes again with source and target swapped; give the files that were joined here apart, or give --columns by position if that line is a link"
              .formatted(batch.placeOf(split.location(), record)));
    }
    return hasId(batch, record, 0, namesOfIds.get(0)) && hasId(batch, record, 1, namesOfIds.get(1));
  }

  private static boolean hasId(RecordBatch batch, int record, int index, String name) {
    RecordBatch.Column ids = batch.column(index);
    return ids.ends[record] - ids.starts[record] == name.length()
        && name.equalsIgnoreCase(
            new String(batch.bytes(), ids.starts[record], name.length(), StandardCharsets.UTF_8));
  }

  /** Whether the target is written as a list in brackets, which is a bad record. */
  boolean holdsList(RecordBatch batch, int record) {
    return false;
  }

  /** Whether an id is what R or a database writes for none, where it cannot be a page. */
  boolean isNullWord(RecordBatch batch, int record, int index) {
    return false;
  }

  private void take(RecordBatch batch, int record, List<BatchFields> views, boolean isEmpty) {
    boolean continues = batch.continuesRow(record);
    if (continues && badSource) {
      return;
    }
    listed &= continues;
    try {
      badSource = true;
      if (!namesOfIds.isEmpty() && repeatsHeader(batch, record)) {
        return;
      }
      if (recordRules != null && isDropped(recordRules, batch, record, isEmpty)) {
        badSource = false;
        return;
      }
      // A batch holds its own copy of the source of a row that began in the last.
      if (!continues || record == 0 || joined != null) {
        requireId(batch, record, 0);
        setSource(batch, record);
      }
      badSource = false;
      listed |=
          !isEmpty
              && !isNullWord(batch, record, 1)
              && passesWhere(record)
              && isKept(views, record)
              && readEdge(batch, record);
    } catch (BadRecordException e) {
      batch.reject(record, column, String.valueOf(e.getMessage()));
      // A bad link in a row costs only itself. So does any link to a page without a group,
      // because a saved graph, which is grouped later, does not know how its input was laid out.
      boolean inRow = batch.exploded || joined != null;
      listed |= (!takeRejectedTarget() || rules.isFirst()) && (badSource || !inRow);
    }
    if (!listed) {
      addVertex();
      listed = true;
    }
  }

  /** Whether the record's row counts for nothing, so that not even its source is a vertex. */
  private boolean isDropped(RecordRules tests, RecordBatch batch, int record, boolean isEmpty) {
    if (!batch.continuesRow(record)) {
      try {
        droppedBy = tests.keepsRecord(batch, record) ? null : Count.REMOVED_BY_WHERE;
      } finally {
        column = tests.lastColumn;
      }
      if (droppedBy == null && firstPass.versions().isPresent()) {
        requireId(batch, record, 0);
        firstPass
            .versions()
            .get()
            .add(sourceOf(batch, record), tests.versionOf(record), batch.position(record));
        droppedBy = Count.REMOVED_BY_LATEST;
      } else if (droppedBy == null && tests.isSuperseded(batch.position(record))) {
        droppedBy = Count.REMOVED_BY_LATEST;
      }
    }
    if (droppedBy != null && !isEmpty) {
      count(droppedBy, 1);
    }
    return droppedBy != null;
  }

  private boolean passesWhere(int record) {
    if (recordRules == null) {
      return true;
    }
    try {
      boolean kept = recordRules.keepsLink(record);
      count(Count.REMOVED_BY_WHERE, kept ? 0 : 1);
      return kept;
    } finally {
      column = recordRules.lastColumn;
    }
  }

  /** As {@link TextEdgeBuilder#takeRejectedTarget}. */
  boolean takeRejectedTarget() {
    return false;
  }

  private boolean isKept(List<BatchFields> views, int record) {
    for (int i = 0; i < views.size(); i++) {
      BatchFields view = views.get(i);
      view.moveTo(record);
      try {
        if (!options.filters().get(i).keeps().test(view)) {
          count(Count.REMOVED_BY_SKIP_IF, 1);
          return false;
        }
      } finally {
        column = view.lastColumn();
      }
    }
    return true;
  }

  private boolean readEdge(RecordBatch batch, int record) {
    double number = hasNumber ? readNumber(batch, record) : 1;
    if (kind.areEdges()) {
      requireId(batch, record, 1);
    }
    return addEdge(batch, record, number);
  }

  private void requireId(RecordBatch batch, int record, int index) {
    column = index;
    RecordBatch.Column ids = batch.column(index);
    if (ids.missing[record]
        || (refusesEmptyIds && ids.starts[record] == ids.ends[record])
        || (index == 0 && isNullWord(batch, record, 0))) {
      throw new BadRecordException("an id");
    }
  }

  @Override
  public List<String> adviceFor(String line) {
    List<String> advice = new ArrayList<>();
    String[] values =
        line.substring(1, line.length() - 1).strip().split(" *([\t,;|]|\\\\x01) *| +", -1);
    if (this instanceof NumericEdgeRecords && !line.matches("\"[-0-9.\\s,]*\"")) {
      advice.add(
          kind.areEdges() || kind == Columns.VERTICES
              ? "if the ids are not numbers, add --ids text"
              : ColumnChoice.IDS_ARE_NUMBERS);
    }
    if (kind.areEdges() && split.settings().columns().isEmpty() && values.length > 2) {
      advice.add("if there are other columns, choose source, target and weight with --columns");
      advice.add("if each line is a page and all its targets, add --rows");
    }
    if (kind.areEdges()
        && joined == null
        && (values.length < 2 || values[values.length - 1].isEmpty())) {
      advice.add("if one field holds all of a page's targets, add --list-separator");
    }
    return advice;
  }

  /** A record's weight or value. */
  private double readNumber(RecordBatch batch, int record) {
    column = kind.areEdges() ? 2 : 1;
    RecordBatch.Column values = batch.column(column);
    if (values.missing[record]) {
      boolean relative =
          (options.relativeWeights() && !options.links().shaping().unitWeights())
              || kind == Columns.WEIGHTED_IDS;
      if (kind == Columns.VALUES || (relative && batch.isNull(record, column))) {
        throw new BadRecordException(kind.mayHaveWeight() ? "a weight" : "a value");
      }
      return 1;
    }
    seen.unusedWeights |= kind == Columns.LINKS;

    double number =
        values.type == ValueType.TEXT
            ? fields.numberIn(batch.bytes(), values.starts[record], values.ends[record])
            : values.number(record);
    boolean parsed = values.type != ValueType.TEXT || fields.fault() == LineFields.Fault.NONE;
    if (!parsed || (kind.mayHaveWeight() && !fields.isValidWeight(number))) {
      if (weightMayBeAnything) {
        return UNUSABLE_WEIGHT;
      }
      throw new BadRecordException(kind.mayHaveWeight() ? fields.validWeight() : "a number");
    }
    // Adding zero turns a weight of -0.0 into 0.0. A value is kept as it is.
    return kind.mayHaveWeight() ? number + 0.0 : number;
  }
}
