package tessera.graph.links.load;

import tessera.graph.links.ids.Cut;
import tessera.storage.links.IdType;

/** What every worker is told about a step of loading. {@link Loader} gives their sequence. */
sealed interface Order {
  /** Say how fast you are, if that is worth finding out for so many links. */
  record Gauge(long linksEachLane) implements Order {}

  /**
   * Forget everything, then read and sample your splits.
   *
   * @param linksEach how many links each sampled one stands for
   * @param links how many all workers are expected to read
   */
  record Parse(long linksEach, long links) implements Order {}

  /** Keep what you own of what was loaded under this cut, and say what you lack. */
  record Survey(Cut cut) implements Order {}

  /**
   * Send the wanted partitions' links to their owners, from what you parsed and from any splits
   * that you are now given. Then build a bundle of those that you own.
   *
   * @param wanted ascending
   * @param links how many all workers are expected to send
   */
  record Shuffle(Cut cut, int[] wanted, long links) implements Order {}

  /**
   * Send your bundles' keys to the partitions that lack them.
   *
   * @param bundles all that there are, ascending
   * @param strangers the bundles that send to every partition, ascending
   * @param bare the partitions that have no pages yet, to which every bundle sends
   */
  record Introduce(long[] bundles, long[] strangers, int[] bare, IdType idType) implements Order {}
}
