package tessera.formats.codecs;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import tessera.formats.compression.BulkInput;

/**
 * Hadoop's framing for lz4 and snappy. A block is its uncompressed length and then chunks, each a
 * compressed length and that many bytes; lengths are big-endian int32s. Hadoop's own reader takes a
 * file that is cut short within a block for a whole one.
 */
final class HadoopBlocks extends BulkInput {
  /** Hadoop's chunks hold 256 KiB by default. This bounds what a damaged length can allocate. */
  private static final int LARGEST_CHUNK_BYTES = 1 << 26;

  /** No lz4 or snappy data expands by more. */
  private static final long LARGEST_RATIO = 256;

  /**
   * An empty file is one empty block, which is four zeros, so joined files may have a few in a row.
   * A sector of zeros is damage.
   */
  private static final int MOST_EMPTY_BLOCKS = 512 / Integer.BYTES - 1;

  interface ChunkDecoder {
    /** Decompresses at most {@code room} bytes, and returns how many. */
    int decode(byte[] chunk, int length, byte[] into, int room) throws IOException;
  }

  private final DataInputStream compressed;
  private final ChunkDecoder decoder;
  private byte[] chunk = new byte[0];
  private byte[] decoded = new byte[0];
  private int position;
  private int limit;
  private int leftInBlock;
  private boolean hasContent;

  /** How many in a row, up to the current block. */
  private int emptyBlocks;

  /** The stream must support {@link InputStream#mark}. */
  HadoopBlocks(InputStream compressed, ChunkDecoder decoder) {
    this.compressed = new DataInputStream(compressed);
    this.decoder = decoder;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      while (position == limit) {
        if (leftInBlock > 0) {
          decodeChunk();
        } else if (atEnd()) {
          requireNotZeroed(hasContent ? MOST_EMPTY_BLOCKS : 1);
          return -1;
        } else {
          leftInBlock = readLength(Integer.MAX_VALUE);
          hasContent |= leftInBlock > 0;
          emptyBlocks = leftInBlock > 0 ? 0 : emptyBlocks + 1;
          requireNotZeroed(MOST_EMPTY_BLOCKS);
        }
      }
    } catch (EOFException e) {
      throw new IOException("it is cut short", e);
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(decoded, position, into, offset, count);
    position += count;
    return count;
  }

  private void requireNotZeroed(int mostEmptyBlocks) throws IOException {
    if (emptyBlocks > mostEmptyBlocks) {
      throw new IOException("it has zeros where blocks should be");
    }
  }

  private boolean atEnd() throws IOException {
    compressed.mark(1);
    boolean atEnd = compressed.read() < 0;
    compressed.reset();
    return atEnd;
  }

  private void decodeChunk() throws IOException {
    int length = readLength(LARGEST_CHUNK_BYTES);
    int room = (int) Math.min(LARGEST_RATIO * length, Math.min(leftInBlock, LARGEST_CHUNK_BYTES));
    chunk = chunk.length < length ? new byte[length] : chunk;
    decoded = decoded.length < room ? new byte[room] : decoded;
    compressed.readFully(chunk, 0, length);
    position = 0;
    limit = decoder.decode(chunk, length, decoded, room);
    leftInBlock -= limit;
  }

  private int readLength(int most) throws IOException {
    int length = compressed.readInt();
    if (length < 0 || length > most) {
      throw new IOException("a block has an impossible length");
    }
    return length;
  }
}
