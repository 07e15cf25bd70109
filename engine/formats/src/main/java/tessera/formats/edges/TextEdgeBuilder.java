package tessera.formats.edges;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.Output;
import tessera.formats.records.OutputLimits;
import tessera.formats.records.Printable;
import tessera.formats.records.RecordBatch;
import tessera.formats.urls.NormalUrls;

/**
 * Fills a batch of {@link TextEdges} from ranges of one array. If ids are rewritten, it holds
 * copies of the groups' ids instead. A bad id throws {@link BadRecordException}.
 */
final class TextEdgeBuilder {
  private final @Nullable UnaryOperator<ByteSlice> grouping;
  private final Output.Format outputFormat;
  private final EdgeReader.TextSink sink;
  private final TextEdges edges = new TextEdges();
  private final ByteSlice given = new ByteSlice();
  private byte[] groups = new byte[RecordBatch.PADDING_BYTES];
  private int usedBytes;

  /** Whether the ids that are given are known to be printable ASCII, which any output holds. */
  boolean printable;

  /** Whether ids are only looked up, so that one without a normal form just matches nothing. */
  boolean onlyLooksUp;

  private final boolean normalizes;
  private final @Nullable Redirects redirects;

  /** Whether any id may be replaced by another. */
  final boolean rewrites;

  // Counts of links.
  long noUrls;
  long redirected;
  long withinGroups;

  private boolean followed;
  private int count;
  private int sourceStart;
  private int sourceEnd;
  private boolean targetHasNoGroup;

  // The range of the id that was last passed to take.
  private int idStart;
  private int idEnd;

  TextEdgeBuilder(
      Optional<Grouping> grouping,
      boolean normalizes,
      Optional<Redirects> redirects,
      Output.Format outputFormat,
      EdgeReader.TextSink sink) {
    this.normalizes = normalizes;
    this.redirects = redirects.orElse(null);
    rewrites = grouping.isPresent() || normalizes || redirects.isPresent();
    this.outputFormat = outputFormat;
    this.grouping = grouping.orElse(null);
    this.sink = sink;
  }

  /** Needed again after each {@link #flush}. */
  void setSource(byte[] text, int start, int end) {
    if (!take(text, start, end)) {
      throw new BadRecordException(NormalUrls.EXPECTED);
    }
    sourceStart = idStart;
    sourceEnd = idEnd;
  }

  /** A source before any redirect or grouping. It is valid until the next call. */
  ByteSlice page(byte[] text, int start, int end) {
    given.set(text, start, checkLength(end - start));
    if (normalizes && !NormalUrls.normalize(given)) {
      throw new BadRecordException(NormalUrls.EXPECTED);
    }
    return given;
  }

  /** Returns false, and adds nothing, if the edge lies within a group or leads to no URL. */
  boolean addEdge(byte[] text, int start, int end, double weight) {
    // What is no URL, such as an image in a data: link, is dropped however long it is.
    if (normalizes
        && end - start > TextEdges.LONGEST_ID_BYTES
        && !NormalUrls.normalize(given.set(text, start, end - start))) {
      noUrls++;
      return false;
    }
    checkLength(end - start);
    targetHasNoGroup = true;
    boolean isPage = take(text, start, end);
    targetHasNoGroup = false;
    if (!isPage) {
      noUrls++;
      return false;
    }
    redirected += followed ? 1 : 0;
    if (grouping != null && idStart == sourceStart && idEnd == sourceEnd) {
      withinGroups++;
      return false;
    }
    add(idStart, idEnd, weight);
    return true;
  }

  /** Whether the grouping has rejected an edge's target since the last call. */
  boolean takeRejectedTarget() {
    boolean rejected = targetHasNoGroup;
    targetHasNoGroup = false;
    return rejected;
  }

  /** For records that are not edges. */
  void addValue(double value) {
    add(TextEdges.NO_TARGET, TextEdges.NO_TARGET, value);
  }

  /** Adds the source alone, unless the last entry has it. */
  void addVertex() {
    add(TextEdges.NO_TARGET, TextEdges.NO_TARGET, 1);
    count -= edges.repeatsSource(count - 1) ? 1 : 0;
  }

  void flush(byte[] text) {
    edges.handTo(sink, rewrites ? groups : text, count);
    count = 0;
    usedBytes = 0;
    sourceStart = 0;
    sourceEnd = 0;
  }

  /** For a message about the id that the grouping rejected. */
  String lastId() {
    return Printable.of(given.toString());
  }

  private void add(int targetStart, int targetEnd, double weight) {
    edges.sourceStarts[count] = sourceStart;
    edges.sourceEnds[count] = sourceEnd;
    edges.targetStarts[count] = targetStart;
    edges.targetEnds[count] = targetEnd;
    edges.weights[count++] = weight;
  }

  /** A group that equals the source's gets the source's range. Returns false for what is no URL. */
  private boolean take(byte[] text, int start, int end) {
    checkLength(end - start);
    if (!rewrites) {
      if (!printable) {
        OutputLimits.require(outputFormat, text, start, end);
      }
      idStart = start;
      idEnd = end;
      return true;
    }
    given.set(text, start, end - start);
    if (normalizes && !NormalUrls.normalize(given) && !onlyLooksUp) {
      return false;
    }
    followed = redirects != null && redirects.follow(given);
    ByteSlice group = grouping == null ? given : grouping.apply(given);
    int length = checkLength(group.length());
    if (Arrays.equals(
        groups, sourceStart, sourceEnd, group.array(), group.offset(), group.offset() + length)) {
      idStart = sourceStart;
      idEnd = sourceEnd;
      return true;
    }
    if (!printable || group.array() != text) {
      OutputLimits.require(outputFormat, group.array(), group.offset(), group.offset() + length);
    }
    idStart = usedBytes;
    usedBytes += length;
    idEnd = usedBytes;
    if (usedBytes + RecordBatch.PADDING_BYTES > groups.length) {
      groups = Arrays.copyOf(groups, 2 * usedBytes + RecordBatch.PADDING_BYTES);
    }
    System.arraycopy(group.array(), group.offset(), groups, idStart, length);
    return true;
  }

  private static int checkLength(int bytes) {
    if (bytes > TextEdges.LONGEST_ID_BYTES) {
      throw new BadRecordException("ids of at most 16 KiB");
    }
    return bytes;
  }
}
