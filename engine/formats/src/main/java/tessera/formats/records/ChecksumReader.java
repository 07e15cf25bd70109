package tessera.formats.records;

import java.io.IOException;
import java.util.zip.CRC32C;
import tessera.core.spi.FileStore;

/**
 * Sums the bytes that are read, in that order. The same reads of the same file give the same sum.
 */
final class ChecksumReader implements FileStore.Reader {
  private final FileStore.Reader file;
  private final CRC32C checksum = new CRC32C();

  ChecksumReader(FileStore.Reader file) {
    this.file = file;
  }

  int checksum() {
    return (int) checksum.getValue();
  }

  @Override
  public int read(long position, byte[] into, int offset, int length) throws IOException {
    int count = file.read(position, into, offset, length);
    checksum.update(into, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
