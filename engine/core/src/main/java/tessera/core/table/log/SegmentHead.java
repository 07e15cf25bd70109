package tessera.core.table.log;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import tessera.core.table.partition.SavedBytes;
import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/**
 * How the segments of a {@link SpilledChain} begin, apart from those of the log: a kind, a length,
 * a CRC-32C, and that many bytes. No {@link LogSegment} begins with one of these kinds.
 */
final class SegmentHead {
  static final int SUMMARY = 0x40;
  static final int PIECE = 0x41;
  static final int PREFIX_BYTES = 1 + 2 * Integer.BYTES;

  private SegmentHead() {}

  static void write(int kind, byte[] content, OutputStream out) throws IOException {
    byte[] prefix = new byte[PREFIX_BYTES];
    prefix[0] = (byte) kind;
    Bytes.putInt(prefix, 1, content.length);
    Bytes.putInt(prefix, 1 + Integer.BYTES, Bytes.checksum(content, content.length));
    out.write(prefix, 0, prefix.length);
    out.write(content, 0, content.length);
  }

  /** The content, which has been checked, and has at least so many bytes. */
  static ByteBuffer read(InputStream segment, int leastBytes) throws IOException {
    byte[] prefix = segment.readNBytes(PREFIX_BYTES);
    int length = prefix.length < PREFIX_BYTES ? -1 : Bytes.getInt(prefix, 1);
    byte[] content = segment.readNBytes(Math.max(0, length));
    if (length < leastBytes || !matches(prefix, content, 0)) {
      throw new WireException("the head of a segment is malformed, or was cut short");
    }
    return ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * The whole head of a piece; empty if the segment is no piece, or its head cannot be had. It has
   * the checksum of each block, so it shows whether this is the piece that the manifest means.
   */
  static Optional<byte[]> ofPiece(SavedBytes segment) {
    return segment
        .tryRead(0, PREFIX_BYTES, _ -> true)
        .filter(prefix -> prefix[0] == PIECE)
        .map(prefix -> PREFIX_BYTES + Bytes.getInt(prefix, 1))
        .filter(length -> length > PREFIX_BYTES && length <= segment.length())
        .flatMap(
            length ->
                segment.tryRead(
                    0,
                    length,
                    head ->
                        head[0] == PIECE
                            && matches(head, head, PREFIX_BYTES)
                            && isOf(segment, head)));
  }

  private static boolean isOf(SavedBytes segment, byte[] head) {
    try {
      PieceIndex index = PieceIndex.read(new ByteArrayInputStream(head));
      return index.checksumAfter(Bytes.checksum(head, head.length)) == segment.checksum();
    } catch (IOException | WireException _) {
      return false;
    }
  }

  /** Whether the rest of an array is the content that a prefix announces. */
  private static boolean matches(byte[] prefix, byte[] content, int from) {
    int length = content.length - from;
    return length == Bytes.getInt(prefix, 1)
        && PieceIndex.checksum(content, from, length) == Bytes.getInt(prefix, 1 + Integer.BYTES);
  }
}
