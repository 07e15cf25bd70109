package tessera.formats.records;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;

/**
 * The hidden file {@code .NAME.crc} that Hadoop's local file system writes beside each file: a
 * magic number, a length, and the CRC-32 of each piece of that length. Nothing else can show damage
 * to Hadoop's snappy and lz4, which have no checksums of their own.
 */
final class HadoopChecksums {
  private static final int MAGIC = 'c' << 24 | 'r' << 16 | 'c' << 8;
  private static final int HEADER_BYTES = 8;
  private static final int LONGEST_PIECE_BYTES = 1 << 24;
  private static final int BUFFER_BYTES = 1 << 18;

  private HadoopChecksums() {}

  /** Reads the whole file if it has such checksums, and throws if they are not its own. */
  static void verify(OpenSplit input) throws IOException {
    String location = input.split.location();
    int name = location.lastIndexOf('/') + 1;
    String beside = location.substring(0, name) + "." + location.substring(name) + ".crc";
    if (input.store.describe(beside).filter(entry -> !entry.directory()).isEmpty()) {
      return;
    }
    try (FileStore.Reader sums = input.store.open(beside)) {
      ByteBuffer expected = ByteBuffer.allocate(BUFFER_BYTES);
      long position = sums.read(0, expected.array(), 0, BUFFER_BYTES);
      expected.limit((int) position);
      int pieceBytes =
          position >= HEADER_BYTES && expected.getInt() == MAGIC ? expected.getInt() : 0;
      if (pieceBytes <= 0 || pieceBytes > LONGEST_PIECE_BYTES) {
        // Another program's file.
        return;
      }
      InputStream content = new BufferedInputStream(input.peekFrom(0), BUFFER_BYTES);
      byte[] piece = new byte[pieceBytes];
      CRC32 found = new CRC32();
      while (true) {
        if (!expected.hasRemaining()) {
          expected.clear().limit(sums.read(position, expected.array(), 0, BUFFER_BYTES));
          position += expected.limit();
        }
        int length = content.readNBytes(piece, 0, pieceBytes);
        if (length == 0 && !expected.hasRemaining()) {
          return;
        }
        found.reset();
        found.update(piece, 0, length);
        if (length == 0
            || expected.remaining() < Integer.BYTES
            || expected.getInt() != (int) found.getValue()) {
          throw new BadInputException(
              "%s: damaged file: it does not match %s; remove that if the file was replaced on purpose"
                  .formatted(location, beside));
        }
      }
    }
  }
}
