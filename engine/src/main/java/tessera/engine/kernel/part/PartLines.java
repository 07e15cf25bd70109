package tessera.engine.kernel.part;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import tessera.api.Output;
import tessera.engine.port.FileStore;
import tessera.engine.step.Lane;

/** A part as text. */
final class PartLines extends PartFile {
  private static final int FLUSH_CHARS = 128 << 10;

  private final Lane lane;

  /** It formats a double in place, with the fewest digits that read back exactly. */
  private final StringBuilder text = new StringBuilder(0);

  private char[] chars = {};
  private byte[] bytes = {};
  private boolean inLine;

  PartLines(FileStore files, String location, Lane lane) {
    super(files, location);
    this.lane = lane;
  }

  @Override
  public Output.Lines add(long value) {
    field().append(value);
    return this;
  }

  @Override
  public Output.Lines addUnsigned(long value) {
    if (value >= 0) {
      return add(value);
    }
    field().append(Long.divideUnsigned(value, 10)).append(Long.remainderUnsigned(value, 10));
    return this;
  }

  @Override
  public Output.Lines add(double value) {
    field().append(value);
    return this;
  }

  @Override
  public Output.Lines add(String value) {
    field().append(value);
    return this;
  }

  private StringBuilder field() {
    if (inLine) {
      text.append(' ');
    }
    inLine = true;
    return text;
  }

  @Override
  public void endLine() {
    text.append('\n');
    inLine = false;
    if (text.length() >= FLUSH_CHARS) {
      flush();
    }
  }

  @Override
  void finish() {
    if (inLine) {
      endLine();
    }
    if (!text.isEmpty()) {
      flush();
    }
  }

  private void flush() {
    lane.checkAborted();
    write(this::writeText);
  }

  /** Most output is ASCII, which needs no encoder and no copy as a string. */
  private void writeText(FileStore.Writer out) throws IOException {
    int length = text.length();
    if (chars.length < length) {
      chars = new char[length + length / 8];
      bytes = new byte[chars.length];
    }
    text.getChars(0, length, chars, 0);
    int union = 0;
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) chars[i];
      union |= chars[i];
    }
    if (union < 0x80) {
      out.write(bytes, 0, length);
    } else {
      out.write(text.toString().getBytes(StandardCharsets.UTF_8));
    }
    text.setLength(0);
  }
}
