package tessera.formats.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.formats.compression.BulkInput;
import tessera.formats.compression.Compression;

/**
 * A split whose file is open. It remembers whether the store failed, because decoders report that,
 * which is worth a retry, just as they report damage, which is not.
 */
public final class OpenSplit implements Closeable {
  static final int HEAD_BYTES = 1 << 15;
  private static final int VERIFIED_BYTES = 1 << 20;

  public final Split split;
  public final long fileBytes;

  public final InputRules rules;

  final FileStore store;

  private final FileStore.Reader reader;
  private final CRC32C checksum = new CRC32C();
  private final boolean summed;

  /** Of the file's first bytes, as far as they have been read, if its manifest has a checksum. */
  private final CRC32C ofPrefix = new CRC32C();

  private long prefixBytes;
  private @Nullable IOException storeFailure;

  /** The start of the file, which is looked at several times. Each read may be a round trip. */
  private byte[] start = {};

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
    if (summed && !rules.isFirst()) {
      HadoopChecksums.verify(this, start, end);
    }
  }

  /** A pass over the split's records. */
  interface Pass {
    void run() throws IOException;
  }

  /**
   * Makes the pass, and throws if the file lacks the checksum that its manifest states. That falls
   * to a file's first split, and to any that finds bad input, since damage would be its cause.
   */
  void verifying(Pass pass) throws IOException {
    try {
      pass.run();
    } catch (BadInputException e) {
      verifyWhole();
      throw e;
    }
    if (split.start() == 0) {
      verifyWhole();
    }
  }

  /** Reads only what follows the bytes that have been read from the file's start. */
  private void verifyWhole() throws IOException {
    if (split.checksum().isPresent()) {
      Bytes rest = peekFrom(prefixBytes);
      byte[] buffer = new byte[(int) Math.min(VERIFIED_BYTES, fileBytes - prefixBytes)];
      while (prefixBytes < fileBytes) {
        var _ = rest.read(buffer, 0, buffer.length);
      }
      if ((int) ofPrefix.getValue() != split.checksum().get()) {
        throw Manifests.changed(split.location());
      }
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

  /** The first lines of the text, a character for each byte, without any byte order mark. */
  String head(Compression compression) throws IOException {
    byte[] head;
    try (InputStream text = compression.decompress(peekFrom(0))) {
      head = text.readNBytes(HEAD_BYTES);
    } catch (IOException e) {
      throw damaged(compression.toString(), e);
    }
    int first = TextWindow.startsWithByteOrderMark(head) ? TextWindow.BYTE_ORDER_MARK_BYTES : 0;
    return new String(head, first, head.length - first, ISO_8859_1);
  }

  private int readFully(long position, byte[] into, int offset, int length) throws IOException {
    if (position == 0 && start.length == 0 && length <= HEAD_BYTES) {
      byte[] head = new byte[(int) Math.min(HEAD_BYTES, fileBytes)];
      start = Arrays.copyOf(head, Math.max(0, reader.read(0, head, 0, head.length)));
    }
    if (position + length > start.length) {
      return reader.read(position, into, offset, length);
    }
    System.arraycopy(start, (int) position, into, offset, length);
    return length;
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
        if (readFully(position, into, offset, wanted) < wanted) {
          throw new IOException("the file ended before its stated " + fileBytes + " bytes");
        }
      } catch (IOException e) {
        storeFailure = e;
        throw e;
      }
      checksum.update(into, offset, counts ? wanted : 0);
      if (split.checksum().isPresent()
          && position <= prefixBytes
          && prefixBytes < position + wanted) {
        int known = (int) (prefixBytes - position);
        ofPrefix.update(into, offset + known, wanted - known);
        prefixBytes = position + wanted;
      }
      position += wanted;
      return wanted;
    }
  }
}
