package tessera.formats;

import java.util.Optional;
import tessera.core.spi.FileStore;
import tessera.formats.generate.ReadOnlyFiles;

/** A store that has the same bytes at every location, and cannot be changed. */
record OneFile(byte[] bytes) implements ReadOnlyFiles, FileStore.Reader {
  @Override
  public Optional<Entry> describe(String location) {
    return Optional.of(new Entry(location, false, bytes.length, "1"));
  }

  @Override
  public Reader open(String location) {
    return this;
  }

  @Override
  public int read(long position, byte[] into, int offset, int length) {
    int count = Math.clamp(bytes.length - position, 0, length);
    System.arraycopy(bytes, Math.clamp(position, 0, bytes.length), into, offset, count);
    return count;
  }

  @Override
  public void close() {}
}
