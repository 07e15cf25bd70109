package tessera.storage.links;

import java.io.IOException;
import tessera.engine.port.FileStore;
import tessera.storage.compression.BulkInput;
import tessera.storage.links.LinkSource.Split;

/** A split whose file is open. */
public record OpenSplit(Split split, FileStore.Reader reader, long fileBytes) {
  /** The file's bytes from a position to its end. */
  Bytes bytesFrom(long position) {
    return new Bytes(reader, position, fileBytes);
  }

  /** A file read in order. Closing it leaves the file open. */
  static final class Bytes extends BulkInput {
    private final FileStore.Reader reader;
    private final long fileBytes;
    private long position;

    private Bytes(FileStore.Reader reader, long position, long fileBytes) {
      this.reader = reader;
      this.position = position;
      this.fileBytes = fileBytes;
    }

    long position() {
      return position;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (position >= fileBytes) {
        return -1;
      }
      int wanted = (int) Math.min(length, fileBytes - position);
      if (reader.read(position, into, offset, wanted) < wanted) {
        throw new IOException("the file ended before its stated " + fileBytes + " bytes");
      }
      position += wanted;
      return wanted;
    }

    @Override
    public int available() {
      return Math.clamp(fileBytes - position, 0, Integer.MAX_VALUE);
    }
  }
}
