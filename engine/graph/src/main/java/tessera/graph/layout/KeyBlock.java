package tessera.graph.layout;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tessera.graph.ids.PackedIds;
import tessera.graph.ids.Ranges;

/**
 * Some of the targets that a group has in one partition. The group keeps them, to send again to a
 * partition that has been lost.
 *
 * @param firstKey how many of the group's keys for that partition and channel come before these
 */
public record KeyBlock(int partition, int firstKey, PackedIds ids) {
  /** So that a block fits one message, and so do its values. */
  public static final int MAX_KEYS = 4096;

  /** Cuts ascending ids into blocks, which are yet to be {@link #numbered}. */
  public static List<KeyBlock> cut(long[] ids, int from, int to, Ranges ranges) {
    List<KeyBlock> blocks = new ArrayList<>();
    for (int first = from, end = from; first < to; first = end) {
      int range = ranges.rangeOf(ids[first]);
      long last = ranges.last(range);
      int limit = Math.min(to, first + MAX_KEYS);
      while (end < limit && Long.compareUnsigned(ids[end], last) <= 0) {
        end++;
      }
      blocks.add(new KeyBlock(ranges.partition(range), 0, PackedIds.of(ids, first, end)));
    }
    return blocks;
  }

  /** The blocks, each following the keys counted so far for its partition; and counts them too. */
  public static List<KeyBlock> numbered(List<KeyBlock> blocks, Map<Integer, Integer> counted) {
    List<KeyBlock> numbered = new ArrayList<>();
    for (KeyBlock block : blocks) {
      int end = counted.merge(block.partition, block.count(), Math::addExact);
      numbered.add(new KeyBlock(block.partition, end - block.count(), block.ids));
    }
    return numbered;
  }

  public int count() {
    return ids.count();
  }

  long bytes() {
    return ids.bytes().length;
  }
}
