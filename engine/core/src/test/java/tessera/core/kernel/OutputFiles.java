package tessera.core.kernel;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import tessera.api.Output;
import tessera.core.input.MemoryDisk;
import tessera.core.spi.ColumnFormat;
import tessera.core.spi.FileStore;
import tessera.core.spi.LocalDisk;
import tessera.core.spi.OutputServices;

/** A store that keeps what is committed. */
final class OutputFiles implements FileStore, OutputServices {
  final Map<String, String> committed = new TreeMap<>();
  final Map<String, byte[]> contents = new TreeMap<>();
  long nanos;
  long nanosPerWrite;
  boolean full;
  boolean down;

  /** How many writes to temporary files succeed before their disk is full. */
  int temporaryWritesLeft = Integer.MAX_VALUE;

  final LocalDisk disk =
      new MemoryDisk() {
        @Override
        protected void beforeWrite() throws IOException {
          if (temporaryWritesLeft-- <= 0) {
            throw new IOException("no space left");
          }
        }
      };

  @Override
  public ColumnFormat parquet() {
    return (_, _, _, _) -> {
      throw new UnsupportedOperationException();
    };
  }

  @Override
  public OutputStream compress(Output.Compression compression, OutputStream file) {
    return file;
  }

  @Override
  public Writer create(String location) throws IOException {
    if (down) {
      throw new IOException("no route to the store");
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    return new Writer() {
      @Override
      public void write(byte[] from, int offset, int length) throws IOException {
        if (full) {
          throw new IOException("no space left");
        }
        nanos += nanosPerWrite;
        bytes.write(from, offset, length);
      }

      @Override
      public void commit() {
        contents.put(location, bytes.toByteArray());
        committed.put(location, bytes.toString(StandardCharsets.UTF_8));
      }
    };
  }

  @Override
  public Optional<Entry> describe(String location) {
    return Optional.ofNullable(contents.get(location))
        .map(bytes -> new Entry(location, false, bytes.length, ""));
  }

  @Override
  public byte[] read(String location, long position, int length) {
    return Objects.requireNonNull(contents.get(location));
  }

  @Override
  public List<Entry> list(String directory) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void makeDirectory(String directory) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Reader open(String location) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void move(Map<String, String> targets) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void delete(String location) {
    throw new UnsupportedOperationException();
  }
}
