package tessera.graph.dictionary;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.formats.compression.Compression;

/**
 * The names in a saved graph: one more sorted run of keys, in files of the store. A file is a
 * series of blocks, each a zstd frame of front-coded keys. Before each key is its number, as a
 * varint difference from the one before.
 */
public final class SavedNames {
  private static final int BLOCK_BYTES = 8 << 20;

  /**
   * What the graph's manifest says of a block.
   *
   * @param file its name in the graph's directory
   * @param checksum the CRC32C of its stored bytes
   */
  public record Block(
      String file,
      long offset,
      int bytes,
      int checksum,
      byte[] firstKey,
      int keys,
      long lastNumber) {}

  private SavedNames() {}

  /** Reads some blocks, which are in the order of their keys. */
  static KeyCursor open(FileStore files, String directory, List<Block> blocks) {
    Iterator<Block> unread = blocks.iterator();
    return new KeyCursor(
        () ->
            ByteBuffer.wrap(unread.hasNext() ? read(files, directory, unread.next()) : new byte[0]),
        true);
  }

  /** Those of the blocks that may hold keys of a range. */
  static List<Block> overlapping(List<Block> blocks, KeyRange range) {
    int first = 0;
    int end = 0;
    for (; end < blocks.size(); end++) {
      byte[] key = blocks.get(end).firstKey;
      if (!range.endsAbove(key, key.length)) {
        break;
      }
      first = Arrays.compareUnsigned(key, range.lower()) <= 0 ? end : first;
    }
    return blocks.subList(first, end);
  }

  private static byte[] read(FileStore files, String directory, Block block) throws IOException {
    String location = directory + "/" + block.file;
    byte[] stored = new byte[block.bytes];
    try (FileStore.Reader reader = files.open(location)) {
      if (reader.read(block.offset, stored, 0, stored.length) < stored.length
          || checksum(stored) != block.checksum) {
        throw new BadInputException(location + ": is damaged; import the graph again");
      }
    }
    try (InputStream in = Compression.ZSTD.decompress(new ByteArrayInputStream(stored))) {
      return in.readAllBytes();
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** Writes one file, of names in the order of their numbers. */
  static final class Writer {
    private final String file;
    private final OutputStream out;
    private final SortKeys sortKeys = new SortKeys();
    private final FrontCoder pending = new FrontCoder();
    private final List<Block> blocks = new ArrayList<>();
    private byte[] firstKey = {};
    private long lastNumber;
    private long offset;

    Writer(String file, OutputStream out) {
      this.file = file;
      this.out = out;
    }

    void add(long number, byte[] name, int start, int end) throws IOException {
      ByteString key = sortKeys.toKey(name, start, end);
      if (pending.count() == 0) {
        firstKey = key.toArray();
        lastNumber = 0;
      }
      pending.addNumber(number - lastNumber);
      pending.add(key.array(), 0, key.length());
      lastNumber = number;
      if (pending.length() >= BLOCK_BYTES) {
        flush();
      }
    }

    List<Block> finish() throws IOException {
      if (pending.count() > 0) {
        flush();
      }
      return blocks;
    }

    private void flush() throws IOException {
      ByteArrayOutputStream frame = new ByteArrayOutputStream(pending.length());
      try (OutputStream compressor = Compression.ZSTD.compress(frame, Compression.Effort.FASTEST)) {
        compressor.write(pending.array(), 0, pending.length());
      }
      byte[] stored = frame.toByteArray();
      out.write(stored);
      blocks.add(
          new Block(
              file,
              offset,
              stored.length,
              checksum(stored),
              firstKey,
              pending.count(),
              lastNumber));
      offset += stored.length;
      pending.clear();
    }
  }
}
