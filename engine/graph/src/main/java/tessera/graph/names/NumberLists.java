package tessera.graph.names;

import java.util.Arrays;
import java.util.List;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.protocol.encoding.Bytes;

/**
 * Writes the numbers that a bucket gives to the keys of each run, as blocks of differences under
 * that run's key. A difference is a prefix varint: it ends in a one and as many zero bits as it has
 * further bytes, so it is written and read without a branch.
 */
final class NumberLists {
  private static final int BLOCK_BYTES = 32 << 10;

  private final long[] keys;
  private final Result.Writer output;
  private final int section;

  /** They grow as needed: a merge has thousands of runs, and most have few keys in the bucket. */
  private final byte[][] pending;

  private final int[] lengths;
  private final long[] lasts;

  NumberLists(long[] keys, Result.Writer output, int section) {
    this.keys = keys;
    this.output = output;
    this.section = section;
    pending = new byte[keys.length][0];
    lengths = new int[keys.length];
    lasts = new long[keys.length];
  }

  /**
   * Writes the ids in one run's blocks, and returns how many there are.
   *
   * @param firstIds those of the buckets
   */
  static int read(List<Block> blocks, long[] firstIds, long[] ids) {
    byte[] bytes = new byte[BLOCK_BYTES + Long.BYTES];
    int count = 0;
    for (Block block : blocks) {
      block.bytes().copyTo(bytes, 0);
      count = read(bytes, block.bytes().length(), firstIds[block.task()], ids, count);
    }
    return count;
  }

  private static int read(byte[] bytes, int length, long firstId, long[] ids, int from) {
    int count = from;
    long id = firstId;
    for (int at = 0; at < length; ) {
      long word = Bytes.getLong(bytes, at);
      int size = Long.numberOfTrailingZeros(word) + 1;
      id += (word & ByteString.lowBytes(size)) >>> size;
      ids[count++] = id;
      at += size;
    }
    return count;
  }

  int count() {
    return keys.length;
  }

  /** A run's numbers must ascend. */
  void add(int run, long number) {
    if (lengths[run] + Long.BYTES > pending[run].length) {
      makeRoom(run);
    }
    long difference = number - lasts[run];
    int further = (Long.SIZE - 1 - Long.numberOfLeadingZeros(difference | 1)) / 7;
    Bytes.putLong(pending[run], lengths[run], (2 * difference + 1) << further);
    lengths[run] += 1 + further;
    lasts[run] = number;
  }

  void flush() {
    for (int run = 0; run < keys.length; run++) {
      if (lengths[run] > 0) {
        flush(run);
      }
    }
  }

  private void makeRoom(int run) {
    if (pending[run].length < BLOCK_BYTES) {
      pending[run] = Arrays.copyOf(pending[run], Math.max(32, 4 * pending[run].length));
    } else {
      flush(run);
    }
  }

  private void flush(int run) {
    output.add(section, keys[run], keys[run], 0, pending[run], 0, lengths[run]);
    lengths[run] = 0;
    lasts[run] = 0;
  }
}
