package tessera.core.stage;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import tessera.core.input.LocalFile;

/**
 * A {@link Result} as a file in a store. Only the build that wrote it reads it.
 *
 * <pre>
 * file:   the number of blocks; blocks; check
 * block:  section, first, last, tag, length; check; bytes
 * check:  the CRC-32C of all before it, so that no damaged length is believed
 * </pre>
 */
final class ResultFile {
  private static final int BLOCK_HEADER_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES;

  private ResultFile() {}

  static long bytesOf(List<Block> blocks) {
    return 2 * Integer.BYTES
        + blocks.stream().mapToLong(each -> BLOCK_HEADER_BYTES + each.bytes().length()).sum();
  }

  /** It may run beside any step, and throws if the blocks are dropped meanwhile. */
  static void write(List<Block> blocks, OutputStream to) throws IOException {
    CRC32C sum = new CRC32C();
    var out = new DataOutputStream(new CheckedOutputStream(to, sum));
    out.writeInt(blocks.size());
    byte[] buffer = {};
    for (Block block : blocks) {
      int length = block.bytes().length();
      buffer = buffer.length < length ? new byte[length] : buffer;
      // The file moves its blocks to the disk, and frees them, under this lock.
      synchronized (block.bytes().file()) {
        block.bytes().copyTo(buffer, 0);
      }
      out.writeInt(block.section());
      out.writeLong(block.first());
      out.writeLong(block.last());
      out.writeLong(block.tag());
      out.writeInt(length);
      out.writeInt((int) sum.getValue());
      out.write(buffer, 0, length);
    }
    out.writeInt((int) sum.getValue());
    out.flush();
  }

  static List<Block> read(InputStream from, int task, LocalFile into) throws IOException {
    CRC32C sum = new CRC32C();
    var in = new DataInputStream(new CheckedInputStream(from, sum));
    List<Block> blocks = new ArrayList<>();
    byte[] buffer = {};
    for (int count = in.readInt(); blocks.size() < count; ) {
      int section = in.readInt();
      long first = in.readLong();
      long last = in.readLong();
      long tag = in.readLong();
      int length = in.readInt();
      check(sum, in);
      buffer = buffer.length < length ? new byte[length] : buffer;
      in.readFully(buffer, 0, length);
      blocks.add(new Block(task, section, first, last, tag, into.append(buffer, 0, length)));
    }
    check(sum, in);
    return blocks;
  }

  private static void check(CRC32C sum, DataInputStream in) throws IOException {
    int expected = (int) sum.getValue();
    if (in.readInt() != expected) {
      throw new IOException("it fails its checksum");
    }
  }
}
