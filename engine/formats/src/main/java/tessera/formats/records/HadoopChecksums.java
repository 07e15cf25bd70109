package tessera.formats.records;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.util.Optional;
import java.util.zip.CRC32;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;

/**
 * The hidden file {@code .NAME.crc} that Hadoop's local file system writes beside each file: a
 * magic number, a length, and the CRC-32 of each piece of that length. Nothing else can show damage
 * to Hadoop's snappy and lz4, to zstd and lz4 frames without checksums, or to a Parquet footer.
 */
final class HadoopChecksums {
  private static final int MAGIC = 'c' << 24 | 'r' << 16 | 'c' << 8;
  private static final int HEADER_BYTES = 8;
  private static final int LONGEST_PIECE_BYTES = 1 << 24;
  private static final int LONGEST_NAME_BYTES = 255;
  private static final int BUFFER_BYTES = 1 << 18;

  private HadoopChecksums() {}

  /**
   * If the file has such checksums, reads the pieces that begin in a range of it, and throws if the
   * checksums are not theirs.
   */
  static void verify(OpenSplit input, long start, long end) throws IOException {
    String location = input.split.location();
    int name = location.lastIndexOf('/') + 1;
    String beside = location.substring(0, name) + "." + location.substring(name) + ".crc";
    Optional<FileStore.Entry> entry = find(input.store, beside);
    if (entry.isEmpty() || entry.get().directory()) {
      return;
    }
    try (FileStore.Reader sums = input.store.open(beside)) {
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      int found = sums.read(0, header.array(), 0, HEADER_BYTES);
      int pieceBytes = found == HEADER_BYTES && header.getInt() == MAGIC ? header.getInt() : 0;
      if (pieceBytes <= 0 || pieceBytes > LONGEST_PIECE_BYTES) {
        // Another program's file.
        return;
      }
      if (entry.get().bytes() != placeOfSum(Math.ceilDiv(input.fileBytes, pieceBytes))
          || !matches(input, sums, pieceBytes, start, Math.min(end, input.fileBytes))) {
        throw new BadInputException(
            "%s: damaged file: it does not match %s; remove that if the file was replaced on purpose"
                .formatted(location, beside));
      }
    }
  }

  /** Most files have none, so it is no error if none can be there, or none may be looked for. */
  private static Optional<FileStore.Entry> find(FileStore store, String location)
      throws IOException {
    try {
      return store.describe(location);
    } catch (AccessDeniedException _) {
      // S3's answer for a missing key, to those who may not list the bucket.
      return Optional.empty();
    } catch (IOException e) {
      String name = location.substring(location.lastIndexOf('/') + 1);
      if (name.getBytes(StandardCharsets.UTF_8).length > LONGEST_NAME_BYTES) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static long placeOfSum(long piece) {
    return HEADER_BYTES + piece * Integer.BYTES;
  }

  private static boolean matches(
      OpenSplit input, FileStore.Reader sums, int pieceBytes, long start, long end)
      throws IOException {
    long first = Math.ceilDiv(start, pieceBytes);
    InputStream content = new BufferedInputStream(input.peekFrom(first * pieceBytes), BUFFER_BYTES);
    ByteBuffer expected = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
    byte[] bytes = new byte[pieceBytes];
    CRC32 found = new CRC32();
    for (long piece = first; piece * pieceBytes < end; piece++) {
      if (!expected.hasRemaining()) {
        expected.clear().limit(sums.read(placeOfSum(piece), expected.array(), 0, BUFFER_BYTES));
      }
      found.reset();
      found.update(bytes, 0, content.readNBytes(bytes, 0, pieceBytes));
      if (expected.remaining() < Integer.BYTES || expected.getInt() != (int) found.getValue()) {
        return false;
      }
    }
    return true;
  }
}
