package tessera.graph.names;

import java.util.Arrays;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.internal.ByteSink;
import tessera.protocol.Wire;

/**
 * Where keys lie among the blocks of a sorted run, as in an SSTable. Each block has a
 * <em>separator</em>, which is at most its first key and above all keys before it.
 *
 * @param separators end to end
 * @param ends of each separator
 * @param numbers of each block, which ascend
 */
record KeyIndex(byte[] separators, int[] ends, long[] numbers) {
  static KeyIndex in(Block block) {
    return Wire.decode(KeyIndex.class, block.bytes().read(new byte[0]));
  }

  /** The place of the only block that can hold a key. There must be a block. */
  int blockOf(byte[] key) {
    int low = 0;
    for (int high = ends.length - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (Arrays.compareUnsigned(separators, ends[middle - 1], ends[middle], key, 0, key.length)
          <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** The last block that can hold a key below a bound, which is not empty. */
  int lastBlockBelow(byte[] bound) {
    int block = blockOf(bound);
    return block > 0
            && Arrays.equals(separators, ends[block - 1], ends[block], bound, 0, bound.length)
        ? block - 1
        : block;
  }

  static final class Builder {
    private final ByteSink separators = new ByteSink(0);
    private int[] ends = {};
    private long[] numbers = {};
    private int blocks;

    /** Adds a block, whose first key follows a gap of this {@linkplain Cuts depth}. */
    void add(long number, byte[] key, int start, int depth) {
      if (blocks == ends.length) {
        ends = Arrays.copyOf(ends, 2 * blocks + 1);
        numbers = Arrays.copyOf(numbers, ends.length);
      }
      if (blocks > 0) {
        separators.write(key, start, Cuts.shared(depth));
        separators.write(Cuts.lastByte(depth, key[start + Cuts.shared(depth)]));
      }
      ends[blocks] = separators.length();
      numbers[blocks++] = number;
    }

    void addTo(Result.Writer output, int section) {
      var index =
          new KeyIndex(
              separators.toArray(), Arrays.copyOf(ends, blocks), Arrays.copyOf(numbers, blocks));
      byte[] bytes = Wire.encode(KeyIndex.class, index);
      output.add(section, bytes, 0, bytes.length);
    }
  }
}
