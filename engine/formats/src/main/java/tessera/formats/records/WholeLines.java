package tessera.formats.records;

import java.util.List;

/** Turns lines into batches of one column, without copying. No line is skipped. */
final class WholeLines implements LineParser {
  private final RecordBatch batch;

  WholeLines(RecordSink sink, BadRecordLog log) {
    batch = new RecordBatch(List.of(ValueType.TEXT), log, sink);
  }

  @Override
  public void parse(byte[] text, int start, int limit, long base) {
    batch.borrow(text);
    RecordBatch.Column lines = batch.column(0);
    for (int line = start; line < limit; ) {
      int newline = ByteSearch.indexOf(text, line, (byte) '\n');
      lines.starts[batch.count()] = line;
      lines.ends[batch.count()] =
          newline > line && text[newline - 1] == '\r' ? newline - 1 : newline;
      batch.addLine(base + line, line, newline + 1);
      line = newline + 1;
    }
    batch.flush();
  }
}
