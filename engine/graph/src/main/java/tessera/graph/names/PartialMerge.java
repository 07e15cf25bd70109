package tessera.graph.names;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.internal.ByteSink;

/**
 * A few of a bucket's runs, merged into one. A merge of thousands of runs misses the processor's
 * caches several times for each key. Two levels make the same comparisons and copy each key once
 * more, but each works on what fits in the cache. See journal/decisions/forwarding.md.
 */
final class PartialMerge implements KeyMerge.Run {
  /** Their blocks fit in the cache together, and a run's index fits in a byte beside a flag. */
  static final int MAX_RUNS = 128;

  private static final int REPEAT = 0x80;

  /** The last level holds one for each of these merges. */
  private static final int BLOCK_BYTES = 8 << 10;

  private final Queue<LocalFile.Block<byte[]>> unread = new ArrayDeque<>();
  private byte[] buffer = {};

  /** For each key of each run, in the merged order: the run, and whether it is a repeat. */
  private final byte[] origins;

  /** What the bucket numbers each distinct key. */
  private final int[] numbers;

  private int numbered;

  /** Merges the runs into the file. */
  PartialMerge(List<KeyMerge.Run> runs, KeyRange range, LocalFile file, TaskThread thread)
      throws IOException {
    KeyMerge merge = new KeyMerge(runs, range);
    FrontCoder block = new FrontCoder();
    ByteSink log = new ByteSink(0);
    int distinct = 0;
    while (merge.next()) {
      log.write(merge.run() | (merge.isRepeat() ? REPEAT : 0));
      if (!merge.isRepeat()) {
        ByteString key = merge.key();
        block.add(key.array(), 0, key.length(), block.count() == 0 ? 0 : merge.shared());
        distinct++;
        if (block.bytes.length() >= BLOCK_BYTES) {
          thread.checkAborted();
          flush(block, file);
        }
      }
    }
    flush(block, file);
    origins = log.toArray();
    numbers = new int[distinct];
  }

  @Override
  public ByteBuffer next() {
    LocalFile.Block<byte[]> block = unread.poll();
    if (block == null) {
      return ByteBuffer.allocate(0);
    }
    if (buffer.length < block.length() + ByteString.PADDING) {
      buffer = new byte[block.length() + block.length() / 8 + ByteString.PADDING];
    }
    block.copyTo(buffer, 0);
    block.free();
    return ByteBuffer.wrap(buffer, 0, block.length());
  }

  /** Call it once for each key that the last level takes from here. */
  void number(long number) {
    numbers[numbered++] = Math.toIntExact(number);
  }

  /**
   * Once all keys have their numbers: hands each to the runs that had the key, which are those of
   * the lists from {@code firstRun} on.
   */
  void distribute(NumberLists lists, int firstRun) {
    int key = -1;
    for (byte origin : origins) {
      key += origin < 0 ? 0 : 1;
      lists.add(firstRun + (origin & (REPEAT - 1)), numbers[key]);
    }
  }

  private void flush(FrontCoder block, LocalFile file) {
    if (block.count() > 0) {
      unread.add(file.append(block.bytes.array(), 0, block.bytes.length()));
      block.clear();
    }
  }
}
