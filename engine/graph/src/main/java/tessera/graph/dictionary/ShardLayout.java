package tessera.graph.dictionary;

import java.util.List;
import tessera.api.Partitioner;

/**
 * Which keys and which ids each shard has. Two loads of one input give every name the same id, but
 * may cut the shards differently.
 *
 * @param bounds each shard's least possible key
 * @param firstIds each shard's first id, and then the number of vertices
 */
record ShardLayout(List<byte[]> bounds, long[] firstIds) {
  static ShardLayout of(List<byte[]> bounds, long[] sizes) {
    long[] firstIds = new long[sizes.length + 1];
    for (int shard = 0; shard < sizes.length; shard++) {
      firstIds[shard + 1] = firstIds[shard] + sizes[shard];
    }
    return new ShardLayout(bounds, firstIds);
  }

  int shards() {
    return bounds.size();
  }

  long vertices() {
    return firstIds[shards()];
  }

  long size(int shard) {
    return firstIds[shard + 1] - firstIds[shard];
  }

  /** The shard of an id below {@link #vertices}. */
  int shardOf(long id) {
    int low = 0;
    for (int high = shards() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (firstIds[middle] <= id) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Equal for layouts whose shards have the same contents. */
  long fingerprint() {
    long fingerprint = shards();
    for (long firstId : firstIds) {
      fingerprint = Partitioner.mix(fingerprint) + firstId;
    }
    return fingerprint;
  }
}
