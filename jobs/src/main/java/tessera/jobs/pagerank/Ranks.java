package tessera.jobs.pagerank;

import tessera.api.Codec;

/**
 * Ranks are never stored. Each follows from what its page received in the last round.
 *
 * @param base the part that a page of the teleport set (see {@link Seeds}) gets for a weight of 1
 * @param factor how much of what it received a page keeps
 */
record Ranks(double base, double factor) {
  static final Codec<Ranks> CODEC = Codec.ofRecord(Ranks.class);

  double of(double teleportWeight, double received) {
    return teleportWeight * base + factor * received;
  }
}
