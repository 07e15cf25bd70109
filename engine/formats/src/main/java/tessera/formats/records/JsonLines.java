package tessera.formats.records;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.formats.compression.Compression;
import tessera.formats.optional.OptionalLibraries;

/**
 * Reads text in which each line is a JSON object. Its implementation is among the optional
 * libraries.
 */
public interface JsonLines {
  /** How much of a file shows its columns. */
  int SAMPLE_BYTES = 1 << 20;

  int SAMPLE_LINES = 100;

  /** The columns that these lines have, and their types. */
  Schema schemaOf(String location, List<byte[]> lines);

  /** All the fields of one line. */
  List<Schema.Field> fieldsIn(byte[] text, int start, int end);

  LineParser parser(TableColumns table, Selection selection, RecordSink sink, BadRecordLog log);

  /** Goes by the start of the file, so that all its splits agree. */
  static LineParser parserFor(
      OpenSplit input, Compression compression, RecordSink sink, BadRecordLog log)
      throws IOException {
    List<byte[]> lines = new ArrayList<>();
    try (InputStream text = compression.decompress(input.peekFrom(0))) {
      TextWindow window = new TextWindow(text, 0, Long.MAX_VALUE);
      window.skipByteOrderMark();
      while (lines.size() < SAMPLE_LINES
          && window.position() < SAMPLE_BYTES
          && window.hasWholeLine()) {
        lines.add(
            Arrays.copyOfRange(window.buffer, window.cursor, window.endOfLine(window.cursor)));
        window.skipLine(Long.MAX_VALUE);
      }
    }
    JsonLines json =
        OptionalLibraries.instance(JsonLines.class, "tessera.formats.json.JsonRecords");
    TableColumns table =
        new TableColumns(json.schemaOf(input.split.location(), lines), input, sink);
    Selection selection = sink.select(table.schema());
    return sink.jsonParser(json).orElseGet(() -> json.parser(table, selection, sink, log));
  }
}
