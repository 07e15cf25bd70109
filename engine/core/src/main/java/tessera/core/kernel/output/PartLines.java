package tessera.core.kernel.output;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Output;
import tessera.api.Row;
import tessera.core.spi.FileStore;
import tessera.core.spi.OutputServices;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.encoding.Decimal;

/**
 * A part as text, perhaps compressed. Fields are never quoted. Where spaces separate them, a line
 * with an id that holds a space has tabs instead, so that it reads back the same. Any other blank
 * within a field is noted for the manifest.
 */
final class PartLines extends PartFile {
  private static final int BUFFER_BYTES = 128 << 10;

  /** A longer line is written in pieces, and so cannot change its separator any more. */
  private static final int MOST_HELD_BYTES = 16 << 20;

  private static final long ONES = 0x0101010101010101L;

  private final byte usualSeparator;
  private final boolean hasColumns;
  private final Output.Compression compression;
  private final OutputServices services;

  /** Empty until the first field, since most kernels write nothing. */
  private byte[] buffer = {};

  private int length;

  // Of the unfinished line. Its start is negative if some of it has been written.
  private int lineStart;
  private int fields; // Counted up to two.
  private byte separator;
  private boolean lineHasBlank;

  private boolean hasBlankInField;

  private @Nullable OutputStream compressor;

  PartLines(FileStore files, String location, Output output, OutputServices services) {
    super(files, location);
    usualSeparator = (byte) (output.format() == Output.Format.TSV ? '\t' : ' ');
    separator = usualSeparator;
    hasColumns = !output.columns().isEmpty();
    compression = output.compression();
    this.services = services;
  }

  @Override
  public void addNumber(Row.Type type, long bits) {
    int at = beginField();
    length = format(type, bits, buffer, at);
  }

  @Override
  public void addText(byte[] text, int offset, int count) {
    add(text, offset, count, /* mayBeId= */ true);
  }

  @Override
  public void addString(byte[] text, int offset, int count) {
    add(text, offset, count, /* mayBeId= */ false);
  }

  private void add(byte[] text, int offset, int count, boolean mayBeId) {
    if (usualSeparator == ' ' && hasByteBelow(' ' + 1, text, offset, count)) {
      noteBlanks(text, offset, count, mayBeId);
    }
    length = beginField();
    for (int done = 0; done < count; ) {
      makeRoom(1);
      int now = Math.min(count - done, buffer.length - length);
      System.arraycopy(text, offset + done, buffer, length, now);
      length += now;
      done += now;
    }
  }

  @Override
  void checkField(byte[] text, int offset, int count) {
    if (!hasByteBelow(' ', text, offset, count)) {
      return;
    }
    for (int i = offset; i < offset + count; i++) {
      if (text[i] == '\n' || text[i] == '\r') {
        throw new BadInputException(
            "an id or other field holds a line break, which a text file cannot show; add --output-format parquet");
      }
      if (text[i] == '\t' && usualSeparator == '\t') {
        throw new BadInputException(
            "an id or other field holds a tab, which a TSV file cannot show; use --output-format parquet");
      }
    }
  }

  @Override
  boolean hasBlankInField() {
    return hasBlankInField;
  }

  private void noteBlanks(byte[] text, int offset, int count, boolean mayBeId) {
    for (int at = offset; at < offset + count; at++) {
      boolean passesForSeparator = text[at] == '\t' || text[at] == separator;
      if (passesForSeparator && text[at] == ' ' && mayBeId && !lineHasBlank && lineStart >= 0) {
        separateWithTabs();
      } else {
        lineHasBlank |= passesForSeparator;
      }
    }
  }

  /**
   * A word at a time. Only a smaller byte borrows from its high bit when the limit is taken off.
   */
  private static boolean hasByteBelow(int limit, byte[] text, int offset, int count) {
    int end = offset + count;
    if (count < Long.BYTES) {
      int differences = 0;
      for (int at = offset; at < end; at++) {
        differences |= Byte.toUnsignedInt(text[at]) - limit;
      }
      return differences < 0;
    }
    long word = Bytes.getLong(text, end - Long.BYTES);
    long borrows = (word - limit * ONES) & ~word;
    for (int at = offset; at < end - Long.BYTES; at += Long.BYTES) {
      word = Bytes.getLong(text, at);
      borrows |= (word - limit * ONES) & ~word;
    }
    return (borrows & (ONES << 7)) != 0;
  }

  /** No field of the line has had a space so far, so all its spaces are separators. */
  private void separateWithTabs() {
    separator = '\t';
    for (int at = lineStart; at < length; at++) {
      buffer[at] = buffer[at] == ' ' ? separator : buffer[at];
    }
  }

  /** Returns where the field starts. There is room for a number. */
  private int beginField() {
    makeRoom(1 + Decimal.ROOM_BYTES);
    int at = length;
    if (fields > 0) {
      buffer[at++] = separator;
    }
    fields = Math.min(fields + 1, 2);
    return at;
  }

  @Override
  public void endLine() {
    makeRoom(2);
    // Without declared columns, a lone field may be a whole line that the job has formatted.
    if (separator != usualSeparator && fields == 1 && hasColumns) {
      buffer[length++] = separator;
    }
    hasBlankInField |= lineHasBlank && (fields > 1 || hasColumns);
    lineHasBlank = false;
    separator = usualSeparator;
    buffer[length++] = '\n';
    lineStart = length;
    fields = 0;
  }

  private void makeRoom(int bytes) {
    if (buffer.length - length < bytes) {
      flush();
    }
  }

  private void flush() {
    if (buffer.length == 0) {
      buffer = new byte[BUFFER_BYTES];
    } else {
      boolean holdsLine =
          separator == ' ' && lineStart >= 0 && length - lineStart < MOST_HELD_BYTES;
      int ready = holdsLine ? lineStart : length;
      write(file -> compressor(file).write(buffer, 0, ready));
      length -= ready;
      byte[] next = length > buffer.length / 2 ? new byte[2 * buffer.length] : buffer;
      System.arraycopy(buffer, ready, next, 0, length);
      buffer = next;
      lineStart = holdsLine ? 0 : -1;
    }
  }

  @Override
  void finish() {
    if (fields > 0) {
      endLine();
    }
    if (buffer.length > 0) {
      flush();
      write(_ -> release());
    }
  }

  private OutputStream compressor(OutputStream file) throws IOException {
    if (compressor == null) {
      compressor = services.compress(compression, file);
    }
    return compressor;
  }

  @Override
  void release() throws IOException {
    try (OutputStream _ = compressor) {
      compressor = null;
    }
  }
}
