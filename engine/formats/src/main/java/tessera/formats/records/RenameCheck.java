package tessera.formats.records;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import tessera.api.BadInputException;

/**
 * For a serving job that knows a file by its checksums, but not by its name. A name matters in two
 * ways. The job's code may read it. And the suffix says how text is cut into fields, so the split
 * is parsed as under each other suffix: one under which the job would have failed cannot have been
 * the first, and one that gives the same fields does no harm. About the rest, only the user can
 * know.
 */
final class RenameCheck {
  /** By this file, in a directory above the input file, the user says that none was renamed. */
  private static final String CONFIRMATION = "_same-names";

  private RenameCheck() {}

  /**
   * Throws if the job may have got other records from this split. The sink has read it, and is
   * given no more to keep.
   */
  static void require(RecordFormat format, OpenSplit input, RecordSink sink) throws IOException {
    Optional<String> suffix =
        format instanceof TextFormat text ? otherSuffix(text, input, sink) : Optional.empty();
    // Last, since a parser may also have refused the other fields because of the name.
    if ((suffix.isPresent() || sink.hasReadName()) && !isConfirmed(input)) {
      throw new BadInputException(
          ("%s: the input has new times or names, and %s. Put back any name that has changed, and"
                  + " resume the job. If none has, make the empty file %s in the input's directory,"
                  + " resume the job, and remove that file once it serves")
              .formatted(
                  input.split.location(),
                  suffix
                      .map(
                          "this file gave other records if it was named *%s when the job started"
                              ::formatted)
                      .orElse("the job's code reads this file's name"),
                  CONFIRMATION));
    }
  }

  /** One under which the job would have accepted other fields. */
  private static Optional<String> otherSuffix(TextFormat format, OpenSplit input, RecordSink sink)
      throws IOException {
    if (input.split.settings().csv() || sink.textLayout() == RecordSink.TextLayout.LINES) {
      return Optional.empty();
    }
    OptionalLong present = fieldsOf(format, input, new Fields(sink, false));
    for (String suffix : List.of(".txt", ".tsv", ".csv")) {
      TextFormat other =
          new TextFormat(
              format.compression(),
              suffix.equals(".csv"),
              suffix.equals(".tsv"),
              format.byteOrderMark());
      OptionalLong then =
          other.equals(format) ? present : fieldsOf(other, input, new Fields(sink, false));
      if (then.isPresent()
          && !then.equals(present)
          && fieldsOf(other, input, new Fields(sink, true)).isPresent()) {
        return Optional.of(suffix);
      }
    }
    return Optional.empty();
  }

  /** A checksum of the fields that the sink would get. Empty if the read would fail. */
  private static OptionalLong fieldsOf(TextFormat format, OpenSplit input, Fields fields)
      throws IOException {
    try {
      format.parse(input, fields, new BadRecordLog(input.split));
      return OptionalLong.of(fields.checksum.getValue());
    } catch (BadInputException | BadRecordLog.LimitExceeded _) {
      return OptionalLong.empty();
    }
  }

  private static boolean isConfirmed(OpenSplit input) throws IOException {
    String path = input.split.location();
    for (int end = path.lastIndexOf('/');
        end > 0 && path.charAt(end - 1) != '/' && path.charAt(end - 1) != ':';
        end = path.lastIndexOf('/', end - 1)) {
      if (input.store.describe(path.substring(0, end + 1) + CONFIRMATION).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Asks for what another sink does, but only sums it, and may have that sink validate it. */
  private static final class Fields implements RecordSink {
    private final RecordSink sink;
    private final boolean validates;
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
    private int columns;

    Fields(RecordSink sink, boolean validates) {
      this.sink = sink;
      this.validates = validates;
    }

    @Override
    public Selection select(Schema schema) {
      Selection selection = sink.select(schema);
      columns = selection.columns().size();
      return selection;
    }

    @Override
    public void accept(RecordBatch batch) {
      if (validates) {
        sink.validate(batch);
      }
      for (int record = 0; record < batch.count(); record++) {
        for (int index = 0; index < columns; index++) {
          RecordBatch.Column column = batch.column(index);
          int bytes = column.missing[record] ? -1 : column.ends[record] - column.starts[record];
          checksum.update(length.putInt(0, bytes).array());
          if (bytes > 0) {
            checksum.update(batch.bytes(), column.starts[record], bytes);
          }
        }
      }
    }

    @Override
    public TextLayout textLayout() {
      return sink.textLayout();
    }

    @Override
    public boolean hasNumericIds() {
      return sink.hasNumericIds();
    }

    @Override
    public boolean mayLackHeader() {
      return sink.mayLackHeader();
    }

    @Override
    public boolean expectsTabs() {
      return sink.expectsTabs();
    }

    @Override
    public boolean keepsSpaces() {
      return sink.keepsSpaces();
    }

    @Override
    public boolean explodesLists() {
      return sink.explodesLists();
    }

    @Override
    public boolean isComment(byte[] text, int start, int end) {
      return sink.isComment(text, start, end);
    }
  }
}
