package tessera.graph.dictionary;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import tessera.core.input.LocalFile;

/**
 * Distinct keys in ascending order, front-coded, in blocks of a local file. Only each block's first
 * key is in memory, as in an SSTable. One thread writes it; once it is finished, any may read.
 */
final class KeyRun {
  /** So that the index stays small even if the keys are very long. */
  private static final int MIN_KEYS_PER_BLOCK = 64;

  private final LocalFile file;
  private final int blockBytes;
  private final List<LocalFile.Block<byte[]>> blocks = new ArrayList<>();
  private final List<byte[]> firstKeys = new ArrayList<>();

  /** The position of each block's first key, and then the size. */
  private final List<Long> positions = new ArrayList<>(List.of(0L));

  private FrontCoder pending = new FrontCoder();
  private long size;

  KeyRun(LocalFile file, int blockBytes) {
    this.file = file;
    this.blockBytes = blockBytes;
  }

  void add(byte[] key, int start, int end) {
    if (pending.count() == 0) {
      firstKeys.add(Arrays.copyOfRange(key, start, end));
    }
    pending.add(key, start, end);
    size++;
    if (pending.bytes.length() >= blockBytes && pending.count() >= MIN_KEYS_PER_BLOCK) {
      flush();
    }
  }

  void finish() {
    if (pending.count() > 0) {
      flush();
    }
    pending = new FrontCoder();
  }

  long size() {
    return size;
  }

  /**
   * Part of what holds the keys in a range: the number of the block to continue from, or -1, in
   * four bytes, and then the entries of one or more blocks. Some keys may be outside the range.
   *
   * @param from 0, or what the last call said
   */
  byte[] read(KeyRange range, int from, int wantedBytes) {
    int first = Math.max(from, blocksBelow(range.lower()) - 1);
    int limit = range.upper().length == 0 ? blocks.size() : blocksBelow(range.upper());
    int end = first;
    int bytes = Integer.BYTES;
    while (end < limit && bytes < wantedBytes) {
      bytes += blocks.get(end++).length();
    }
    ByteBuffer answer = ByteBuffer.allocate(bytes).putInt(end < limit ? end : -1);
    for (LocalFile.Block<byte[]> block : blocks.subList(first, end)) {
      block.copyTo(answer.array(), answer.position());
      answer.position(answer.position() + block.length());
    }
    return answer.array();
  }

  /** How many blocks begin below a key. */
  private int blocksBelow(byte[] key) {
    int found = Collections.binarySearch(firstKeys, key, Arrays::compareUnsigned);
    return found >= 0 ? found : -found - 1;
  }

  private void flush() {
    blocks.add(file.append(pending.bytes.array(), 0, pending.bytes.length()));
    positions.add(size);
    pending.clear();
  }

  /** Random access, which is cheapest if it moves forward. For one thread. */
  final class Reader {
    private final ByteString key = new ByteString();
    private byte[] buffer = new byte[0];
    private int offset;
    private long position = -1;
    private long blockEnd;

    /** The key at a position. The result is overwritten by the next call. */
    ByteString keyAt(long wanted) {
      if (wanted < position || wanted >= blockEnd) {
        int found = Collections.binarySearch(positions, wanted);
        open(found >= 0 ? found : -found - 2);
      }
      for (; position < wanted; position++) {
        offset = key.readNext(buffer, offset);
      }
      return key;
    }

    /** How many keys are below this one. Calls must come in ascending order of their keys. */
    long rankOf(ByteString wanted) {
      long rank = Math.max(position, 0);
      if (rank < size && keyAt(rank).compareTo(wanted) < 0) {
        rank = Math.max(rank, positions.get(blocksBelow(wanted.toArray()) - 1));
      }
      while (rank < size && keyAt(rank).compareTo(wanted) < 0) {
        rank++;
      }
      return rank;
    }

    private void open(int block) {
      int length = blocks.get(block).length();
      buffer = buffer.length < length ? new byte[length + length / 8] : buffer;
      blocks.get(block).copyTo(buffer, 0);
      offset = 0;
      position = positions.get(block) - 1;
      blockEnd = positions.get(block + 1);
    }
  }
}
