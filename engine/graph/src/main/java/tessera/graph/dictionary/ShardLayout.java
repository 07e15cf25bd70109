package tessera.graph.dictionary;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import tessera.graph.ids.Bits;

/**
 * The shards of one epoch, in order.
 *
 * @param lowerBounds each shard's least possible key; the first is empty
 * @param workers each shard's worker
 * @param firstIds each shard's least possible id, ascending as unsigned numbers
 */
record ShardLayout(List<byte[]> lowerBounds, int[] workers, long[] firstIds) {
  int shards() {
    return workers.length;
  }

  KeyRange range(int shard) {
    return new KeyRange(
        lowerBounds.get(shard),
        shard + 1 < shards() ? lowerBounds.get(shard + 1) : KeyRange.UNBOUNDED);
  }

  int shardOf(byte[] key) {
    int found = Collections.binarySearch(lowerBounds, key, Arrays::compareUnsigned);
    return found >= 0 ? found : -found - 2;
  }

  /** An empty shard has the same first id as the next, so this is the last that could hold it. */
  int shardOf(long id) {
    return Bits.firstAbove(firstIds, 1, shards(), id) - 1;
  }
}
