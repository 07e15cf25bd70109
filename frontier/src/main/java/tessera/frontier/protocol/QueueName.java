package tessera.frontier.protocol;

import tessera.api.Partitioner;

/** A queue's key, usually a host, within its crawl. */
public record QueueName(String crawl, String key) {
  public int partition(int partitions) {
    return Partitioner.hash().partitionOf(placement(), partitions);
  }

  /** What {@link Partitioner#hash} places the queue by. */
  public long placement() {
    return hash(hash(0, crawl), key);
  }

  /** The queue of the host that the key spells. */
  public QueueName asHost() {
    return new QueueName(crawl, HostKeys.asHost(key));
  }

  /** FNV-1a over the characters, from a seed. Saved keys depend on it, so it must never change. */
  public static long hash(long seed, String text) {
    long hash = Partitioner.mix(seed) ^ 0xcbf29ce484222325L;
    for (int i = 0; i < text.length(); i++) {
      hash = (hash ^ text.charAt(i)) * 0x100000001b3L;
    }
    return Partitioner.mix(hash);
  }
}
