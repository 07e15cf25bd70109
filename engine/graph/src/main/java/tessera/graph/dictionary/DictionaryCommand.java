package tessera.graph.dictionary;

import java.util.List;

/** What every worker is told in one of the dictionary's steps. See {@link DictionaryLoader}. */
sealed interface DictionaryCommand {
  /**
   * Forget everything. Read some of your splits, no more than fit in memory, and sample their
   * names.
   */
  record Scan(long hashSeed, int samples) implements DictionaryCommand {}

  /**
   * Send the names of your splits to the shards' workers.
   *
   * @param bounds each shard's least possible key
   * @param workers the worker that takes each shard's keys
   * @param build whether it builds the shard from them, or looks them up in the one that it holds
   */
  record Collect(long hashSeed, List<byte[]> bounds, int[] workers, boolean build)
      implements DictionaryCommand {}

  /** Tell readers the ids of the names that they sent, and turn what you read into numbers. */
  record Resolve(ShardLayout layout) implements DictionaryCommand {}

  /** Say which shards and splits you hold. */
  record Survey() implements DictionaryCommand {}

  /**
   * Copy shards as your {@link Replicas.Instructions} say.
   *
   * @param servers for each shard, the holder that is to answer remote reads
   */
  record Replicate(ShardLayout layout, int[] servers) implements DictionaryCommand {}
}
