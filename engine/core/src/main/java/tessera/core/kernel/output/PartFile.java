package tessera.core.kernel.output;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.api.Row;
import tessera.core.output.OutputDirectory;
import tessera.core.spi.FileStore;
import tessera.core.spi.OutputServices;
import tessera.protocol.encoding.ByteWriter;
import tessera.protocol.rows.TypedLines;

/**
 * A partition's output file for one round, which exists only if a line is written. Closing it
 * abandons the file unless it was committed.
 *
 * <p>The store fails inside a kernel's call, and the kernel may catch that. So the first failure is
 * kept, and every later write and the commit throw it again.
 */
public abstract sealed class PartFile extends TypedLines implements Closeable
    permits PartBytes, PartLines, PartRows {
  /** Something that a format does to the open file. */
  interface Writing {
    void to(OutputStream file) throws IOException;
  }

  private final FileStore files;
  private final String location;
  private final CRC32C checksum = new CRC32C();
  private FileStore.@Nullable Writer writer;
  private @Nullable IOException failure;
  private boolean ended;

  /** What times its writes, if a kernel makes them. */
  Stragglers.@Nullable Run timed;

  /** Leads to the writer while there is one, so that {@link #release} never waits for the store. */
  private final OutputStream stream =
      ByteWriter.streamTo(
          (bytes, offset, length) -> {
            if (writer != null) {
              checksum.update(bytes, offset, length);
              if (timed == null) {
                writer.write(bytes, offset, length);
              } else {
                timed.write(writer, bytes, offset, length);
              }
            }
          });

  PartFile(FileStore files, String location) {
    this.files = files;
    this.location = location;
  }

  /** A part in the output's format, whatever the output's own location. */
  public static PartFile of(
      FileStore files, String location, Output output, OutputServices services) {
    return switch (output.format()) {
      case TEXT, TSV -> new PartLines(files, location, output, services);
      case BINARY -> new PartBytes(files, location);
      case PARQUET -> new PartRows(files, location, services.parquet(), output.columns());
    };
  }

  /** Throws if these bytes would not stay within their line. */
  void checkField(byte[] text, int offset, int length) {}

  /** Whether a reader could take a part of a field for another. */
  boolean hasBlankInField() {
    return false;
  }

  /** This file, for lines that no kernel has checked: it refuses what a job's output would. */
  public final Output.Lines checked() {
    PartFile file = this;
    return new TypedLines() {
      @Override
      public void addNumber(Row.Type type, long bits) {
        file.addNumber(type, bits);
      }

      @Override
      public void addText(byte[] text, int offset, int length) {
        file.checkField(text, offset, length);
        file.addText(text, offset, length);
      }

      @Override
      public void endLine() {
        file.endLine();
      }
    };
  }

  /** Writes all that the format still holds, an unfinished line included. */
  abstract void finish();

  /** Frees what the format holds outside the heap. */
  void release() throws IOException {}

  /** Makes the file if this is the first write. */
  final void write(Writing writing) {
    checkSound();
    try {
      if (writer == null) {
        writer = files.create(location);
      }
      writing.to(stream);
    } catch (IOException e) {
      throw fail(e);
    } catch (UncheckedIOException e) {
      throw fail(Objects.requireNonNull(e.getCause()));
    }
  }

  /** Hands the store the rest of the file. Nothing may be added afterwards. */
  final void endWriting() {
    checkSound();
    if (!ended) {
      ended = true;
      finish();
    }
  }

  /** Makes the file durable, and says whether there is one. */
  public final boolean commit() {
    endWriting();
    FileStore.Writer whole = writer;
    if (whole == null) {
      return false;
    }
    if (hasBlankInField()) {
      write(_ -> OutputDirectory.recordBlanksIn(files, location));
    }
    write(_ -> whole.commit());
    writer = null;
    return true;
  }

  /** The CRC-32C of the file, once it is committed. */
  public final int checksum() {
    return (int) checksum.getValue();
  }

  /** Remembers that the file cannot be whole, and returns what to throw. */
  final UncheckedIOException fail(IOException cause) {
    failure = Objects.requireNonNullElse(failure, cause);
    return new UncheckedIOException(failure);
  }

  /** What the store threw, even if the kernel caught that and threw something else, or nothing. */
  final Optional<IOException> failure() {
    return Optional.ofNullable(failure);
  }

  private void checkSound() {
    if (failure != null) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public final void close() throws IOException {
    try (FileStore.Writer _ = writer) {
      writer = null;
      release();
    }
  }
}
