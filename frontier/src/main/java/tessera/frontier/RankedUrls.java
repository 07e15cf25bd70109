package tessera.frontier;

import tessera.frontier.BTree.Entry;

/**
 * Some of one queue's URLs by their positions among its {@link QueueSlots}: the greatest rank
 * first, and among equals the first discovered. Ranks are compared as floats.
 */
final class RankedUrls {
  /** The first two say where the ranks are from; see {@link RankOrder}. */
  record Saved(long version, long recoveries, int examined, long root) {}

  private final long version;
  private final long recoveries;
  final BTree byRank;

  /** Every URL before this position that is still fresh is in the tree. */
  int examined;

  RankedUrls(Saved saved, Nodes nodes) {
    version = saved.version;
    recoveries = saved.recoveries;
    examined = saved.examined;
    byRank = new BTree(nodes, saved.root);
  }

  Saved saved() {
    return new Saved(version, recoveries, examined, byRank.root());
  }

  boolean isFrom(long tableVersion, long recoveriesSoFar) {
    return version == tableVersion && recoveries == recoveriesSoFar;
  }

  int bestPosition(RoundWrites round) {
    return byRank.first(round).orElseThrow().id();
  }

  void removeBest(RoundWrites round) {
    byRank.remove(round, byRank.first(round).orElseThrow());
  }

  void add(RoundWrites round, double rank, int position) {
    byRank.add(round, entry(rank, position));
  }

  /** NaN is no rank, and comes last. The two zeros are equal. */
  static Entry entry(double rank, int position) {
    // The bits of a float, changed so that a greater one is a lesser int.
    int bits =
        Float.floatToIntBits(Double.isNaN(rank) ? Float.NEGATIVE_INFINITY : (float) rank + 0f);
    return new Entry(~(bits ^ (bits >> 31 >>> 1)), position);
  }
}
