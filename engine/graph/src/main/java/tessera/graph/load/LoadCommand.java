package tessera.graph.load;

import java.util.List;
import tessera.formats.edges.IdType;
import tessera.graph.ids.Partitioning;
import tessera.graph.source.EdgeSource;
import tessera.protocol.Wire;

/** What every worker is told about a step of loading. {@link Loader} gives their sequence. */
sealed interface LoadCommand {
  /**
   * Forget everything, then read and sample the splits of your {@link
   * tessera.graph.source.SplitQueue}. Keep their edges as far as memory allows.
   *
   * @param edgesPerSample how many edges each sampled one stands for
   * @param edges how many all workers are expected to read
   */
  record Read(long edgesPerSample, long edges) implements LoadCommand {}

  /** Keep what you own of what was loaded under this partitioning, and say what you lack. */
  record Survey(Partitioning partitioning) implements LoadCommand {}

  /**
   * Send the wanted partitions' edges to their owners: those that you kept in the step before, and
   * those of any splits that you are now given. Then draft a group of the partitions that you own.
   *
   * @param wanted ascending
   * @param buckets how many buckets of sources each partition is to have
   * @param edges how many all workers are expected to send
   * @param hasWeights whether weights are wanted, and any is not 1
   */
  record Shuffle(
      Partitioning partitioning, int[] wanted, int buckets, long edges, boolean hasWeights)
      implements LoadCommand {}

  /**
   * Send your groups' keys to the partitions that lack them, and complete your drafts.
   *
   * @param groups all that there are, ascending
   * @param newGroups those that send their keys to every partition, ascending
   * @param newPartitions those that every group sends its keys to
   * @param idType the type in which ids came, and are to be written
   */
  record ExchangeKeys(long[] groups, long[] newGroups, int[] newPartitions, IdType idType)
      implements LoadCommand {}

  /** What one worker alone is told of a {@link Shuffle}. */
  record Splits(List<EdgeSource.Split> splits) {
    static List<EdgeSource.Split> decode(byte[] own) {
      return own.length == 0 ? List.of() : Wire.decode(Splits.class, own).splits;
    }
  }
}
