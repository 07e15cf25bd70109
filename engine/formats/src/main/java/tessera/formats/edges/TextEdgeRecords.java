package tessera.formats.edges;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.FileInput;
import tessera.api.Output;
import tessera.core.input.Dialect;
import tessera.core.input.Dialect.Splitting;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.RuleCounts.Count;
import tessera.formats.records.Comments;
import tessera.formats.records.LineParser;
import tessera.formats.records.Printable;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;

/** The edges of one split, with ids that are any bytes. */
final class TextEdgeRecords extends EdgeRecords {
  private static final Pattern ID = Pattern.compile("\\S+\\s*");
  private static final Pattern ID_AND_VALUE =
      Pattern.compile("\\S+\\s+[0-9]+(\\.[0-9]*)?([eE][-+]?[0-9]+)?\\s*");
  private static final Pattern MAY_START_WITH_ID = Pattern.compile("#[^#\\s]");

  /** In a crawl, an odd target may have brackets too. */
  private static final Pattern LIST_OF_URLS =
      Pattern.compile("(?s)\\[]|\\{}|.[\"']?\\w+://.*[\"',].*[\\]}]");

  private final TextEdgeBuilder edges;
  private final EdgeReader.TextSink sink;

  /** Whether the input's first links have URLs. */
  private final boolean crawl;

  /** Whether they have nothing else. */
  private final boolean onlyUrls;

  /** Of the last line that was looked at for a URL. One field may join many targets. */
  private long lastLine = -1;

  private final StrayHeaders headers;
  private final boolean statesNoHeader;

  /** Gathered until they are judged, if this split starts the file that is judged. */
  private @Nullable FirstLinks firstLinks;

  private boolean hasBegun;

  TextEdgeRecords(
      Split split,
      Columns kind,
      EdgeOptions options,
      FirstPassResults firstPass,
      EdgeReader.TextSink sink) {
    super(split, kind, options, firstPass);
    this.sink = sink;
    boolean written = kind.areEdges() || kind == Columns.VERTICES;
    edges =
        new TextEdgeBuilder(
            kind == Columns.VALUES ? Optional.empty() : options.grouping(),
            kind != Columns.VALUES && options.links().reading().normalize(),
            firstPass.redirects(),
            written ? options.outputFormat() : Output.Format.BINARY,
            sink);
    edges.onlyLooksUp = !written;
    Dialect.Ids ids = split.dialect().map(Dialect::ids).orElse(Dialect.Ids.OTHER);
    crawl = ids.haveUrls();
    onlyUrls = ids == Dialect.Ids.ONLY_URLS;
    headers = new StrayHeaders(crawl, 0);
    statesNoHeader =
        switch (split.settings().header()) {
          case ABSENT -> split.hasStatedDialect();
          case PRESENT, AFTER_COMMENTS, LAST_COMMENT -> choosesByPosition();
          case NONE, DETECTED, NAMED -> true;
        };
  }

  @Override
  public void accept(RecordBatch batch) {
    // The rows of a table count from 1.
    if (!hasBegun
        && split.isSampled()
        && hasTypedText
        && (split.start() == 0 || batch.position(0) == 1)) {
      firstLinks = new FirstLinks(new ArrayList<>(), new ArrayList<>());
    }
    hasBegun = true;
    super.accept(batch);
  }

  private void judgeFirstLinks() {
    if (firstLinks != null) {
      firstLinks.judge(split);
      firstLinks = null;
    }
  }

  @Override
  ByteSlice sourceOf(RecordBatch batch, int record) {
    return edges.page(batch.bytes(), batch.column(0).starts[record], batch.column(0).ends[record]);
  }

  @Override
  ReadSummary summary(RecordFiles.Result read) {
    judgeFirstLinks();
    count(Count.REMOVED_BY_NORMALIZE, edges.noUrls);
    count(Count.REDIRECTED, edges.redirected);
    count(Count.REMOVED_BY_GROUPING, edges.withinGroups);
    return super.summary(read);
  }

  @Override
  void setSource(RecordBatch batch, int record) {
    if (batch.isFirstLine(record) && isUnannouncedHeader(batch, record)) {
      throw new BadRecordException("an edge");
    }
    if (kind.areEdges()
        && !isTyped
        && !batch.continuesRow(record)
        && batch.position(record) != lastLine) {
      lastLine = batch.position(record);
      refuseStray(batch, record);
    }
    edges.printable = batch.isPrintable();
    edges.setSource(batch.bytes(), batch.column(0).starts[record], batch.column(0).ends[record]);
  }

  private void refuseStray(RecordBatch batch, int record) {
    RecordBatch.Column from = batch.column(0);
    RecordBatch.Column to = batch.column(1);
    if (!headers.mayBeStray(
            batch.bytes(),
            from.starts[record],
            from.ends[record],
            to.starts[record],
            to.ends[record])
        || (to.starts[record] == to.ends[record] && !onlyUrls)
        || rules.isEarlier()) {
      return;
    }
    String source = textOf(batch, record, 0);
    String target = textOf(batch, record, 1);
    String remedy =
        split.settings().header() == FileInput.Header.ABSENT
            ? "make it the first line and add --header, or add --no-header if it is a link"
            : "give the files that were joined here apart, or give --columns by position if it is a link";
    // The links below a header that starts with the target would be read backwards.
    if (!statesNoHeader
        && EdgeColumnNames.ofLinks(List.of(source, target)) == Naming.KNOWN
        && !(crawl && EdgeColumnNames.areInOrder(List.of(source, target), rules))) {
      throw new BadInputException(
          "%s: the record \"%s %s\" looks like a header; %s"
              .formatted(
                  batch.placeOf(split.location(), record),
                  Printable.of(source),
                  Printable.of(target),
                  remedy));
    } else if (crawl && StrayHeaders.isDecoration(source, target)) {
      throw new BadRecordException("a URL, as the first links have");
    } else if ((onlyUrls || (crawl && !(source + target).matches(".*[0-9].*")))
        && !statesNoHeader
        && !isWeighed(batch, record)
        && !hasUrl(batch, record)) {
      throw new BadRecordException(
          "a URL, as the first links have (for a header, %s)".formatted(remedy));
    }
  }

  private static boolean hasUrl(RecordBatch batch, int first) {
    return StrayHeaders.isUrl(textOf(batch, first, 0))
        || IntStream.range(first, batch.count())
            .takeWhile(record -> record == first || batch.continuesRow(record))
            .anyMatch(record -> StrayHeaders.isUrl(textOf(batch, record, 1)));
  }

  @Override
  boolean isNullWord(RecordBatch batch, int record, int index) {
    if (!onlyUrls) {
      return false;
    }
    int start = batch.column(index).starts[record];
    return batch.bytes()[start] == 'N'
        && (start == 0 || batch.bytes()[start - 1] != '"')
        && textOf(batch, record, index).matches("NA|NULL");
  }

  @Override
  boolean addEdge(RecordBatch batch, int record, double number) {
    if (!kind.areEdges()) {
      edges.addValue(number);
      return true;
    }
    RecordBatch.Column ids = batch.column(1);
    if (holdsList(batch, record)) {
      throw new BadRecordException(
          "one target, and not a list of them (lists are read from Parquet and JSON lines, and from text with --rows or, without brackets, --list-separator)");
    }
    if (firstLinks != null) {
      firstLinks.sources().add(textOf(batch, record, 0));
      firstLinks.targets().add(textOf(batch, record, 1));
      if (firstLinks.targets().size() == FirstLinks.WANTED) {
        judgeFirstLinks();
      }
    }
    return edges.addEdge(batch.bytes(), ids.starts[record], ids.ends[record], number);
  }

  @Override
  boolean holdsList(RecordBatch batch, int record) {
    RecordBatch.Column ids = batch.column(1);
    byte first = ids.missing[record] ? 0 : batch.bytes()[ids.starts[record]];
    return (first == '[' || first == '{')
        && !rules.isEarlier()
        && !split.hasStatedDialect()
        && (!isTyped || joined != null)
        && (onlyUrls ? LIST_OF_URLS : FirstLinks.LIST).matcher(textOf(batch, record, 1)).matches();
  }

  @Override
  public LineParser inFrontOf(
      LineParser general, Splitting splitting, int comment, int headerBytes) {
    boolean plain = options.rows() || (usualLayout && !needsThirdField);
    if (!plain || joined != null || !kind.areEdges() || edges.rewrites) {
      return general;
    }
    boolean spaces =
        splitting == Splitting.BLANKS || (splitting == Splitting.TABS_IF_ANY && !onlyUrls);
    return new PlainTextLines(
        options.rows(),
        spaces,
        onlyUrls,
        comment,
        new StrayHeaders(crawl, headerBytes),
        options.outputFormat(),
        general,
        sink);
  }

  @Override
  boolean takeRejectedTarget() {
    return edges.takeRejectedTarget();
  }

  @Override
  void addVertex() {
    edges.addVertex();
  }

  @Override
  void flush(RecordBatch batch) {
    edges.flush(batch.bytes());
  }

  /** An id that is only looked up does no harm if the line was meant as a comment. */
  @Override
  public boolean isComment(byte[] text, int start, int end) {
    String line = new String(text, start, end - start, StandardCharsets.ISO_8859_1);
    boolean isRecord =
        ((kind == Columns.IDS || kind == Columns.WEIGHTED_IDS) && ID.matcher(line).matches())
            || ((kind == Columns.VALUES
                    || (kind == Columns.WEIGHTED_IDS
                        && MAY_START_WITH_ID.matcher(line).lookingAt()))
                && ID_AND_VALUE.matcher(line).matches());
    boolean doubtful = !isRecord && MAY_START_WITH_ID.matcher(line).lookingAt();
    if (doubtful && options.rows() && checksComments()) {
      throw new BadInputException(
          split.location()
              + ": "
              + Comments.doubtAbout(Printable.quotedLine(text, start, end) + "..."));
    }
    seen.doubtfulComments |= doubtful;
    return !isRecord;
  }

  /** Not in a crawl, which one odd URL must not fail. */
  @Override
  public boolean checksComments() {
    return kind.areEdges()
        && !crawl
        && !areRedirects()
        && !rules.isEarlier()
        && split.settings().syntax().comment().isEmpty();
  }

  @Override
  public void requireComment(RecordBatch batch) {
    List<String> ids = List.of(textOf(batch, 0, 0), textOf(batch, 0, 1));
    if (naming(ids) != Naming.KNOWN
        && (!hasNumber || batch.column(2).missing[0] || isWeighed(batch, 0))) {
      throw new BadInputException(
          batch.placeOf(split.location(), 0)
              + ": "
              + Comments.doubtAbout('"' + Printable.of(String.join(" ", ids)) + '"'));
    }
  }

  /** Whether a number follows the ids, as in no header or comment. */
  private boolean isWeighed(RecordBatch batch, int record) {
    if (!hasNumber || batch.column(2).missing[record]) {
      return false;
    }
    var _ =
        fields.numberIn(
            batch.bytes(), batch.column(2).starts[record], batch.column(2).ends[record]);
    return fields.fault() == LineFields.Fault.NONE;
  }

  /** Earlier releases took it for a bad record, which a job may have skipped. */
  private boolean isUnannouncedHeader(RecordBatch batch, int record) {
    return rules.isEarlier()
        && kind.areEdges()
        && !batch.exploded
        && split.settings().columns().isEmpty()
        && split.settings().header() == FileInput.Header.ABSENT
        && !isTyped
        && EdgeColumnNames.areUsual(textOf(batch, record, 0), textOf(batch, record, 1));
  }

  private static String textOf(RecordBatch batch, int record, int index) {
    int start = batch.column(index).starts[record];
    int length = batch.column(index).ends[record] - start;
    return new String(batch.bytes(), start, length, StandardCharsets.UTF_8);
  }
}
