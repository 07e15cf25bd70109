package tessera.engine.kernel;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.engine.port.FileStore;

/** A store that can only be written to, and keeps what is committed. */
final class OutputFiles implements FileStore {
  final Map<String, String> committed = new TreeMap<>();
  boolean full;
  boolean down;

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
        bytes.write(from, offset, length);
      }

      @Override
      public void commit() {
        committed.put(location, bytes.toString(StandardCharsets.UTF_8));
      }
    };
  }

  @Override
  public Optional<Entry> describe(String location) {
    throw new UnsupportedOperationException();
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
