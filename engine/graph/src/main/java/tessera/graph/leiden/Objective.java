package tessera.graph.leiden;

/**
 * Modularity, in whole units of weight. The <em>volume</em> of some vertices is the summed weight
 * of the edges that leave each.
 *
 * @param volume that of the whole graph
 * @param scale the square root of how many units a weight of 1 has in this level's graph, since a
 *     double may not hold that number
 */
record Objective(double resolution, long volume, double scale) {
  double unitsOf(double weight) {
    return Math.rint(weight * scale * scale);
  }

  /** What a vertex adds by being with others, to which its edges have so much weight. */
  double score(double weight, long ownVolume, long othersVolume) {
    return weight - resolution / volume * ownVolume * othersVolume;
  }

  double squaredShareOf(long part) {
    double share = (double) part / volume;
    return share * share;
  }

  /** What some communities add, given the weight inside them and their {@link #squaredShareOf}. */
  double modularity(long inside, double squaredShares) {
    return (double) inside / volume - resolution * squaredShares;
  }

  /** No round's moves expect to add more than this to the modularity. */
  double maxGain() {
    return 2 * (1 + resolution);
  }

  /** A rise in a score, as a part of {@link #maxGain}. */
  double gainOf(double rise) {
    return 2 * rise / volume / maxGain();
  }
}
