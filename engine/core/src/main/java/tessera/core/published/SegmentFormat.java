package tessera.core.published;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import tessera.core.spi.FileStore;
import tessera.core.store.Manifest;
import tessera.internal.ByteSink;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.rows.ByteInput;
import tessera.protocol.rows.EncodedRow;

/**
 * A segment of a published table: an index, and then the rows of each block, end to end.
 *
 * <pre>
 * start 0 | checksum 0 | start 1 | checksum 1 | ... | end of the last block | rows
 * </pre>
 *
 * <p>All are 32-bit numbers, and offsets count from the segment's start. A block's CRC-32C also
 * covers its number and its offsets, so a damaged index cannot make a key look absent. A lookup
 * reads one index entry and one block.
 */
final class SegmentFormat {
  /** About what a lookup reads. */
  static final int BLOCK_BYTES = 1 << 10;

  private static final int ENTRY_BYTES = 2 * Integer.BYTES;
  private static final int MAX_BLOCK_BYTES = 16 << 20;
  private static final int CHECK_BYTES = 64 << 10;

  private SegmentFormat() {}

  /** Encodes rows that are in the order of their blocks, given how many each block has. */
  static byte[] encode(List<EncodedRow> rows, int[] rowsByBlock) {
    int indexBytes = rowsByBlock.length * ENTRY_BYTES + Integer.BYTES;
    ByteSink out =
        new ByteSink(indexBytes + rows.stream().mapToInt(EncodedRow::encodedBytes).sum());
    out.write(new byte[indexBytes], 0, indexBytes);
    int next = 0;
    for (int block = 0; block < rowsByBlock.length; block++) {
      int start = out.length();
      for (int last = next + rowsByBlock[block]; next < last; next++) {
        rows.get(next).appendTo(out);
      }
      int crc = checksum(block, start, out.array(), start, out.length() - start);
      Bytes.putInt(out.array(), block * ENTRY_BYTES, start);
      Bytes.putInt(out.array(), block * ENTRY_BYTES + Integer.BYTES, crc);
    }
    Bytes.putInt(out.array(), indexBytes - Integer.BYTES, out.length());
    return out.array();
  }

  /** A block's rows, or an exception if this copy of them is damaged. */
  static byte[] readBlock(FileStore.Reader file, long segmentOffset, int block) throws IOException {
    byte[] entry =
        read(file, segmentOffset + (long) block * ENTRY_BYTES, ENTRY_BYTES + Integer.BYTES);
    int start = Bytes.getInt(entry, 0);
    int end = Bytes.getInt(entry, ENTRY_BYTES);
    if (start < 0 || end < start || end - start > MAX_BLOCK_BYTES) {
      throw new IOException("the index of a segment is corrupt");
    }
    byte[] rows = read(file, segmentOffset + start, end - start);
    if (checksum(block, start, rows, 0, rows.length) != Bytes.getInt(entry, Integer.BYTES)) {
      throw new IOException("a block fails its checksum");
    }
    return rows;
  }

  /** A segment's bytes, or an exception if this copy of it is damaged. */
  static byte[] readWhole(FileStore.Reader file, Manifest.Segment segment) throws IOException {
    byte[] bytes = read(file, segment.offset(), Math.toIntExact(segment.bytes()));
    if (Bytes.checksum(bytes, bytes.length) != segment.crc()) {
      throw new IOException("a segment fails its checksum");
    }
    return bytes;
  }

  /**
   * The same for a range. Unless it has the checksum that was expected, its whole segments are
   * checked. So only the manifest can show that a copy is damaged, and never a client.
   */
  static byte[] readRange(FileStore.Reader file, ShardRead.Range range) throws IOException {
    ByteSink bytes = new ByteSink(range.length());
    long skipped = range.offset();
    for (Manifest.Segment segment : range.segments()) {
      int length = (int) Math.min(segment.bytes() - skipped, range.length() - bytes.length());
      bytes.write(read(file, segment.offset() + skipped, length));
      skipped = 0;
    }
    if (!range.checksum().equals(Optional.of(Bytes.checksum(bytes.array(), bytes.length())))) {
      byte[] buffer = new byte[CHECK_BYTES];
      for (Manifest.Segment segment : range.segments()) {
        if (!segment.isIntactIn(file, buffer)) {
          throw new IOException("a segment fails its checksum");
        }
      }
    }
    return bytes.toArray();
  }

  /** A segment's first rows, or an exception if this copy of it is damaged. */
  static byte[] readRows(FileStore.Reader file, Manifest.Segment segment, int maxRows)
      throws IOException {
    byte[] bytes = readWhole(file, segment);
    int start = Bytes.getInt(bytes, 0);
    if (maxRows == Integer.MAX_VALUE) {
      return Arrays.copyOfRange(bytes, start, bytes.length);
    }
    ByteInput in = new ByteInput(bytes, start, bytes.length);
    for (int row = 0; row < maxRows && in.hasRemaining(); row++) {
      in.skip(in.readLength());
      in.skip(in.readLength());
    }
    return Arrays.copyOfRange(bytes, start, in.position());
  }

  private static byte[] read(FileStore.Reader file, long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (length > 0 && file.read(position, bytes, 0, length) < length) {
      throw new IOException("the file is too short");
    }
    return bytes;
  }

  private static int checksum(int block, int start, byte[] rows, int offset, int length) {
    byte[] place = new byte[3 * Integer.BYTES];
    Bytes.putInt(place, 0, block);
    Bytes.putInt(place, Integer.BYTES, start);
    Bytes.putInt(place, 2 * Integer.BYTES, length);
    CRC32C crc = new CRC32C();
    crc.update(place);
    crc.update(rows, offset, length);
    return (int) crc.getValue();
  }
}
