package tessera.formats.lake;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;
import tessera.api.BadInputException;

/** The Iceberg library's view of the store. */
record IcebergFiles(LogFiles files, String recordedRoot) implements FileIO {
  String locate(String path) {
    return files.locate(path, recordedRoot);
  }

  String locateParquet(ContentFile<?> file) {
    if (file.format() != FileFormat.PARQUET) {
      throw new BadInputException(
          "%s is %s, and only Parquet is read as a part of an Iceberg table"
              .formatted(locate(file.location()), file.format()));
    }
    return locate(file.location());
  }

  @Override
  public InputFile newInputFile(String path) {
    return new StoredFile(files, path, locate(path));
  }

  @Override
  public OutputFile newOutputFile(String path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deleteFile(String path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  private record StoredFile(LogFiles files, String location, String stored) implements InputFile {
    @Override
    public long getLength() {
      try {
        return files.sizeOf(stored).orElse(0L);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public boolean exists() {
      return getLength() > 0;
    }

    @Override
    public SeekableInputStream newStream() {
      LogFiles.Content content;
      try {
        content = files.read(stored);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return new SeekableInputStream() {
        @Override
        public long getPos() {
          return content.position();
        }

        @Override
        public void seek(long position) {
          content.seek(position);
        }

        @Override
        public int read() {
          return content.read();
        }

        @Override
        public int read(byte[] into, int offset, int length) {
          return content.read(into, offset, length);
        }
      };
    }
  }
}
