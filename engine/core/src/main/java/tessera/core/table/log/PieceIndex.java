package tessera.core.table.log;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import tessera.protocol.WireException;

/**
 * All that stays in memory of a piece of a {@link Run}: a filter, and for each block its end, its
 * CRC-32C and its <em>limit</em>. That is the shortest string that is greater than the block's keys
 * and no greater than the next key of the run. The run's last block has an empty limit, which is
 * greater than all keys.
 *
 * <p>A saved piece is this index, as a {@link SegmentHead}, and then the blocks.
 *
 * @param firstAge with {@code lastAge}, names the run
 * @param records how many it has, with tombstones
 */
@SuppressWarnings("ArrayRecordComponent") // They are large, and never compared.
record PieceIndex(
    long firstAge,
    long lastAge,
    int records,
    int[] blockEnds,
    int[] checksums,
    int[] limitEnds,
    byte[] limits,
    long[] filter) {
  static final int BYTES_PER_BLOCK = 3 * Integer.BYTES;

  private static final int FIXED_BYTES = 2 * Long.BYTES + 4 * Integer.BYTES;

  int blocks() {
    return blockEnds.length;
  }

  /** Where a block begins among the piece's blocks; for one past the last, where they end. */
  int startOf(int block) {
    return block == 0 ? 0 : blockEnds[block - 1];
  }

  int blockBytes() {
    return startOf(blocks());
  }

  boolean endsRun() {
    return limitAt(blocks() - 1) == limits.length;
  }

  /** The limit of its last block. */
  byte[] limit() {
    return Arrays.copyOfRange(limits, limitAt(blocks() - 1), limits.length);
  }

  boolean isBelowLimit(int block, byte[] key, int at, int length) {
    int from = limitAt(block);
    return from == limitEnds[block]
        || Arrays.compareUnsigned(key, at, at + length, limits, from, limitEnds[block]) < 0;
  }

  /** The block that would have a key that is below the piece's limit. */
  int blockOf(byte[] key, int at, int length) {
    int low = 0;
    for (int high = blocks() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isBelowLimit(middle, key, at, length)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** One past the last of the blocks from this one on that fit in so many bytes; at least one. */
  int endOfBlocks(int first, int bytes) {
    int end = first + 1;
    while (end < blocks() && blockEnds[end] - startOf(first) <= bytes) {
      end++;
    }
    return end;
  }

  /** Whether an array begins with these blocks, as they were written. */
  boolean matches(int first, int end, byte[] bytes) {
    for (int block = first; block < end; block++) {
      int length = blockEnds[block] - startOf(block);
      if (checksum(bytes, startOf(block) - startOf(first), length) != checksums[block]) {
        return false;
      }
    }
    return true;
  }

  /** The checksum of some bytes that its blocks follow, given that of those bytes. */
  int checksumAfter(int before) {
    int joined = before;
    for (int block = 0; block < blocks(); block++) {
      joined = CrcJoin.join(joined, checksums[block], blockEnds[block] - startOf(block));
    }
    return joined;
  }

  static int checksum(byte[] bytes, int at, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, at, length);
    return (int) crc.getValue();
  }

  long bytes() {
    return FIXED_BYTES
        + (long) BYTES_PER_BLOCK * blocks()
        + limits.length
        + (long) Long.BYTES * filter.length;
  }

  void write(OutputStream out) throws IOException {
    ByteBuffer head = ByteBuffer.allocate(Math.toIntExact(bytes())).order(ByteOrder.LITTLE_ENDIAN);
    head.putLong(firstAge).putLong(lastAge).putInt(records);
    head.putInt(blocks()).putInt(limits.length).putInt(filter.length);
    head.asIntBuffer().put(blockEnds).put(checksums).put(limitEnds);
    head.position(head.position() + BYTES_PER_BLOCK * blocks()).put(limits);
    head.asLongBuffer().put(filter);
    SegmentHead.write(SegmentHead.PIECE, head.array(), out);
  }

  static PieceIndex read(InputStream segment) throws IOException {
    ByteBuffer head = SegmentHead.read(segment, FIXED_BYTES);
    long firstAge = head.getLong();
    long lastAge = head.getLong();
    int records = head.getInt();
    int blocks = head.getInt();
    int limitBytes = head.getInt();
    int filterLongs = head.getInt();
    if (blocks < 1
        || (limitBytes | filterLongs) < 0
        || (long) BYTES_PER_BLOCK * blocks + limitBytes + (long) Long.BYTES * filterLongs
            != head.remaining()) {
      throw new WireException("the index of a sorted run is malformed");
    }
    PieceIndex index =
        new PieceIndex(
            firstAge,
            lastAge,
            records,
            new int[blocks],
            new int[blocks],
            new int[blocks],
            new byte[limitBytes],
            new long[filterLongs]);
    head.asIntBuffer().get(index.blockEnds).get(index.checksums).get(index.limitEnds);
    head.position(head.position() + BYTES_PER_BLOCK * blocks).get(index.limits);
    head.asLongBuffer().get(index.filter);
    return index;
  }

  private int limitAt(int block) {
    return block == 0 ? 0 : limitEnds[block - 1];
  }
}
