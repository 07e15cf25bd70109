package tessera.formats.records;

import java.io.Closeable;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.formats.compression.BulkInput;

/**
 * A split whose file is open. It remembers whether the store failed, because decoders report that,
 * which is worth a retry, just as they report damage, which is not.
 */
public final class OpenSplit implements Closeable {
  public final Split split;
  public final long fileBytes;

  public final InputRules rules;

  final FileStore store;

  private final FileStore.Reader reader;
  private final CRC32C checksum = new CRC32C();
  private final boolean summed;
  private @Nullable IOException storeFailure;

  OpenSplit(Split split, FileStore.Reader reader, long fileBytes, FileStore store) {
    rules = store.rules();
    this.store = store;
    this.split = split;
    this.reader = reader;
    this.fileBytes = fileBytes;
    summed = isSummed(split.location());
  }

  /** Whether reads there have checksums. HDFS and S3 give every change a new version instead. */
  public static boolean isSummed(String location) {
    return !location.matches("(hdfs|s3a?)://.*");
  }

  /**
   * Compares a range of the file with Hadoop's checksums beside it, if there are any. HDFS and S3
   * check their own.
   */
  public void verify(long start, long end) throws IOException {
    if (summed && rules != InputRules.FORMAT_5) {
      HadoopChecksums.verify(this, start, end);
    }
  }

  /** Of the bytes that were read, in that order. The same reads of the same file give the same. */
  int checksum() {
    return (int) checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  /** The file's bytes from a position to its end. */
  public Bytes bytesFrom(long position) {
    return new Bytes(position, Integer.MAX_VALUE, summed);
  }

  /**
   * The same, for a look that leaves the checksum alone. Checkpoints hold checksums, so the reads
   * that count must stay those of earlier releases.
   */
  public Bytes peekFrom(long position) {
    return new Bytes(position, Integer.MAX_VALUE, false);
  }

  /** From the start, a few at a time, so that the position shows how far a decoder has come. */
  Bytes inSmallReads(int bytesEach) {
    return new Bytes(0, bytesEach, summed);
  }

  /** The error for a decoder's failure. If the store caused that, throws the store's instead. */
  public BadInputException damaged(String format, Throwable failure) throws IOException {
    if (storeFailure != null) {
      throw storeFailure;
    }
    String reason = failure.getMessage() == null ? "it is cut short" : failure.getMessage();
    return new BadInputException(
        "%s: damaged %s file: %s".formatted(split.location(), format, Printable.of(reason)));
  }

  /** A position in the file. Closing it leaves the file open. */
  public final class Bytes extends BulkInput {
    private final int mostBytesARead;
    private final boolean counts;
    private long position;

    private Bytes(long position, int mostBytesARead, boolean counts) {
      this.counts = counts;
      this.position = position;
      this.mostBytesARead = mostBytesARead;
    }

    public long position() {
      return position;
    }

    public void seek(long newPosition) {
      position = newPosition;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (position >= fileBytes || position < 0) {
        return length == 0 ? 0 : -1;
      }
      int wanted = (int) Math.min(Math.min(length, mostBytesARead), fileBytes - position);
      try {
        if (reader.read(position, into, offset, wanted) < wanted) {
          throw new IOException("the file ended before its stated " + fileBytes + " bytes");
        }
      } catch (IOException e) {
        storeFailure = e;
        throw e;
      }
      checksum.update(into, offset, counts ? wanted : 0);
      position += wanted;
      return wanted;
    }
  }
}
