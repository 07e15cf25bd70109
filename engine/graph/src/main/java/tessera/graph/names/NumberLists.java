package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.internal.ByteSink;
import tessera.internal.Varints;
import tessera.protocol.encoding.Bytes;

/**
 * Writes the numbers that a bucket gives to the keys of each run. On a wide cluster a run has few
 * keys in a bucket, so the lists of a <em>pack</em> of runs, which one task reads, share a block.
 *
 * <pre>
 * block:   lists, in the order of their runs, under the pack's key
 * list:    the run's place in the pack; the length in bytes; differences
 * </pre>
 *
 * A difference is a prefix varint: it ends in a one and as many zero bits as it has further bytes,
 * so it is written and read without a branch.
 */
final class NumberLists {
  /** A reader holds a pack's lists at once, which take a fraction of what one run's chunk did. */
  static final int RUNS_PER_PACK = 16;

  private static final int LIST_BYTES = 32 << 10;

  private final long[] slots;
  private final Result.Writer output;
  private final int section;
  private final ByteSink block = new ByteSink(0);

  /** They grow as needed: a merge has thousands of runs, and most have few keys in the bucket. */
  private final byte[][] pending;

  private final int[] lengths;
  private final long[] lasts;

  /**
   * @param slots of each run of the merge: see {@link #slot}
   */
  NumberLists(long[] slots, Result.Writer output, int section) {
    this.slots = slots;
    this.output = output;
    this.section = section;
    pending = new byte[slots.length][0];
    lengths = new int[slots.length];
    lasts = new long[slots.length];
  }

  /** Where the lists go of the run that has a position in a batch. */
  static long slot(int batch, int position) {
    return (long) batch << Integer.SIZE | position;
  }

  /** The key of a slot's blocks. */
  static long packOf(long slot) {
    return slot & -RUNS_PER_PACK;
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
    List<Integer> runs =
        IntStream.range(0, slots.length)
            .filter(run -> lengths[run] > 0)
            .boxed()
            .sorted(Comparator.comparingLong(run -> slots[run]))
            .toList();
    for (int i = 0; i < runs.size(); i++) {
      long pack = packOf(slots[runs.get(i)]);
      append(runs.get(i));
      if (i + 1 == runs.size() || packOf(slots[runs.get(i + 1)]) != pack) {
        endBlock(pack);
      }
    }
  }

  private void makeRoom(int run) {
    if (pending[run].length < LIST_BYTES) {
      pending[run] = Arrays.copyOf(pending[run], Math.max(128, 4 * pending[run].length));
    } else {
      append(run);
      endBlock(packOf(slots[run]));
    }
  }

  private void append(int run) {
    block.writeVarint(slots[run] - packOf(slots[run]));
    block.writeVarint(lengths[run]);
    block.write(pending[run], 0, lengths[run]);
    lengths[run] = 0;
    lasts[run] = 0;
  }

  private void endBlock(long pack) {
    output.add(section, pack, pack, 0, block.array(), 0, block.length());
    block.clear();
  }

  /** The blocks of one pack from all buckets, in memory. */
  static final class Reader {
    private record Unread(ByteBuffer lists, long firstId) {}

    private final List<Unread> blocks = new ArrayList<>();

    /**
     * @param firstIds those of the buckets
     */
    Reader(List<Block> ofPack, long[] firstIds) {
      for (Block block : ofPack) {
        byte[] bytes = new byte[block.bytes().length() + Long.BYTES];
        block.bytes().copyTo(bytes, 0);
        blocks.add(
            new Unread(ByteBuffer.wrap(bytes, 0, block.bytes().length()), firstIds[block.task()]));
      }
    }

    /** Writes the ids of a run, and returns how many there are. The runs must come in order. */
    int read(long slot, long[] ids) {
      int count = 0;
      for (Unread block : blocks) {
        ByteBuffer lists = block.lists;
        if (lists.hasRemaining() && lists.get(lists.position()) == slot - packOf(slot)) {
          int length = (int) Varints.read(lists.position(lists.position() + 1));
          int end = lists.position() + length;
          count = read(lists.array(), lists.position(), end, block.firstId, ids, count);
          lists.position(end);
        }
      }
      return count;
    }

    private static int read(byte[] bytes, int start, int end, long firstId, long[] ids, int from) {
      int count = from;
      long id = firstId;
      for (int at = start; at < end; ) {
        long word = Bytes.getLong(bytes, at);
        int size = Long.numberOfTrailingZeros(word) + 1;
        id += (word & ByteString.lowBytes(size)) >>> size;
        ids[count++] = id;
        at += size;
      }
      return count;
    }
  }
}
