package tessera.graph.dictionary;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.protocol.encoding.Bytes;

/**
 * One range of the dictionary: sorted keys, each known by its <em>rank</em> from 0. Immutable.
 *
 * <p>Keys are front-coded in blocks, as in LevelDB. Every sixteenth key of a block is a <em>restart
 * point</em>, which is stored whole. A block ends with the offsets of its restart points and its
 * number of keys, and is small enough to travel in one message.
 */
final class Shard {
  static final int ABSENT = -1;

  private static final int RESTART_INTERVAL = 16;
  private static final int MAX_BLOCK_BYTES = 32 << 10;

  private final byte[][] blocks;

  /** The rank of each block's first key, and then the number of keys. */
  private final int[] firstRanks;

  Shard(byte[][] blocks) {
    this.blocks = blocks;
    firstRanks = new int[blocks.length + 1];
    for (int block = 0; block < blocks.length; block++) {
      firstRanks[block + 1] = firstRanks[block] + keysIn(blocks[block]);
    }
  }

  /**
   * Sorts a table's keys into a shard, and writes each one's rank at its index in {@code ranks}.
   */
  static Shard build(NameInterner keys, int[] ranks) {
    Builder builder = new Builder();
    int rank = 0;
    for (int address : NameSorter.sort(keys)) {
      byte[] page = keys.page(address);
      int start = NameInterner.start(address);
      builder.add(page, start, start + NameInterner.length(page, start));
      ranks[NameInterner.index(page, start)] = rank++;
    }
    return builder.build();
  }

  int size() {
    return firstRanks[blocks.length];
  }

  List<byte[]> blocks() {
    return Arrays.asList(blocks);
  }

  long bytes() {
    return Arrays.stream(blocks).mapToLong(block -> block.length).sum();
  }

  private static int keysIn(byte[] block) {
    return Bytes.getInt(block, block.length - Integer.BYTES);
  }

  private static int restartOffset(byte[] block, int restart) {
    return Bytes.getInt(block, block.length - Integer.BYTES * (restart + 2));
  }

  /** Reads the keys of any shard. Cheapest for ascending ranks. For one thread. */
  static final class Cursor {
    private final ByteString key = new ByteString();
    private byte[] block = new byte[0];

    /** The index within the block of the key that starts at {@code position}. */
    private int next;

    private int position;

    /** The key that has a rank. The result is overwritten by the next call. */
    ByteString keyAt(Shard shard, int rank) {
      int found = Arrays.binarySearch(shard.firstRanks, rank);
      int number = found >= 0 ? found : -found - 2;
      int index = rank - shard.firstRanks[number];
      if (block != shard.blocks[number] || index < next || index >= next + RESTART_INTERVAL) {
        restart(shard.blocks[number], index / RESTART_INTERVAL);
      }
      while (next <= index) {
        advance();
      }
      return key;
    }

    /** The rank of a key, or {@link #ABSENT}. */
    int rankOf(Shard shard, ByteString wanted) {
      if (shard.blocks.length == 0) {
        return ABSENT;
      }
      int number = 0;
      for (int high = shard.blocks.length - 1; number < high; ) {
        int middle = (number + high + 1) >>> 1;
        if (restart(shard.blocks[middle], 0).compareTo(wanted) <= 0) {
          number = middle;
        } else {
          high = middle - 1;
        }
      }
      byte[] found = shard.blocks[number];
      int restart = 0;
      for (int high = (keysIn(found) - 1) / RESTART_INTERVAL; restart < high; ) {
        int middle = (restart + high + 1) >>> 1;
        if (restart(found, middle).compareTo(wanted) <= 0) {
          restart = middle;
        } else {
          high = middle - 1;
        }
      }
      int order = restart(found, restart).compareTo(wanted);
      while (order < 0 && next < keysIn(found)) {
        order = advance().compareTo(wanted);
      }
      return order == 0 ? shard.firstRanks[number] + next - 1 : ABSENT;
    }

    private ByteString restart(byte[] newBlock, int restart) {
      block = newBlock;
      next = restart * RESTART_INTERVAL;
      position = restartOffset(block, restart);
      return advance();
    }

    private ByteString advance() {
      position = key.readNext(block, position);
      next++;
      return key;
    }
  }

  private static final class Builder {
    private final List<byte[]> blocks = new ArrayList<>();
    private final byte[] entries = new byte[MAX_BLOCK_BYTES];
    private final int[] restartOffsets = new int[MAX_BLOCK_BYTES / RESTART_INTERVAL];
    private final ByteString previous = new ByteString();
    private int length;
    private int keys;

    void add(byte[] key, int start, int end) {
      if (length + ByteString.MAX_ENTRY_OVERHEAD + end - start > MAX_BLOCK_BYTES) {
        endBlock();
      }
      if (keys % RESTART_INTERVAL == 0) {
        restartOffsets[keys / RESTART_INTERVAL] = length;
        previous.resize(0);
      }
      length = previous.writeNext(key, start, end, entries, length);
      keys++;
    }

    Shard build() {
      if (keys > 0) {
        endBlock();
      }
      return new Shard(blocks.toArray(byte[][]::new));
    }

    private void endBlock() {
      int restarts = Math.ceilDiv(keys, RESTART_INTERVAL);
      byte[] block = Arrays.copyOf(entries, length + Integer.BYTES * (restarts + 1));
      Bytes.putInt(block, block.length - Integer.BYTES, keys);
      for (int restart = 0; restart < restarts; restart++) {
        Bytes.putInt(block, block.length - Integer.BYTES * (restart + 2), restartOffsets[restart]);
      }
      blocks.add(block);
      length = 0;
      keys = 0;
    }
  }
}
