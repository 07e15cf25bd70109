package tessera.storage.parquet;

import java.io.IOException;
import java.util.Optional;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;
import tessera.storage.compression.BulkInput;
import tessera.storage.links.OpenSplit;

/**
 * A split's file as Parquet wants it. It remembers whether the store failed, because Parquet
 * reports that, which is worth a retry, just as it reports damage, which is not.
 */
final class SplitFile implements InputFile {
  private final OpenSplit input;
  private @Nullable IOException storeFailure;

  SplitFile(OpenSplit input) {
    this.input = input;
  }

  Optional<IOException> storeFailure() {
    return Optional.ofNullable(storeFailure);
  }

  @Override
  public long getLength() {
    return input.fileBytes();
  }

  @Override
  public SeekableInputStream newStream() {
    Cursor cursor = new Cursor();
    return new DelegatingSeekableInputStream(cursor) {
      @Override
      public long getPos() {
        return cursor.position;
      }

      @Override
      public void seek(long position) {
        cursor.position = position;
      }
    };
  }

  @Override
  public String toString() {
    return input.split().location();
  }

  private final class Cursor extends BulkInput {
    private long position;

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      try {
        int count = input.reader().read(position, into, offset, length);
        position += count;
        return count == 0 && length > 0 ? -1 : count;
      } catch (IOException e) {
        storeFailure = e;
        throw e;
      }
    }
  }
}
