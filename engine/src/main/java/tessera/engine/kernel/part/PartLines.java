package tessera.engine.kernel.part;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.engine.port.FileStore;
import tessera.engine.step.Lane;

/** A part as text. */
final class PartLines implements Part {
  private static final int FLUSH_CHARS = 128 << 10;

  private final FileStore files;
  private final String location;
  private final Lane lane;

  /** It formats a double in place, with the fewest digits that read back exactly. */
  private final StringBuilder text = new StringBuilder(0);

  private char[] chars = {};
  private byte[] bytes = {};
  private boolean inLine;
  private FileStore.@Nullable Writer writer;
  private @Nullable IOException failure;

  PartLines(FileStore files, String location, Lane lane) {
    this.files = files;
    this.location = location;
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
      flush(false);
    }
  }

  @Override
  public boolean commit() {
    if (inLine) {
      endLine();
    }
    boolean written = writer != null || !text.isEmpty();
    if (written) {
      flush(true);
    }
    return written;
  }

  @Override
  public Optional<IOException> failure() {
    return Optional.ofNullable(failure);
  }

  private void flush(boolean last) {
    if (failure != null) {
      throw new UncheckedIOException(failure);
    }
    lane.checkAborted();
    try {
      if (writer == null) {
        writer = files.create(location);
      }
      writeText(writer);
      if (last) {
        writer.commit();
        writer = null;
      }
    } catch (IOException e) {
      throw failed(e);
    } catch (UncheckedIOException e) {
      throw failed(e.getCause());
    }
  }

  private UncheckedIOException failed(@Nullable IOException cause) {
    failure = cause == null ? new IOException("the output store failed") : cause;
    return new UncheckedIOException(failure);
  }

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

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }
}
