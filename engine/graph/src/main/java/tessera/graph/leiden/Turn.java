package tessera.graph.leiden;

import tessera.api.Partitioner;

/**
 * One round of a sweep over the vertices. Only a random part of them act in it, so that most see
 * where their neighbours have gone, as they would in a sequential sweep.
 *
 * @param number from 0 within the sweep
 * @param prunes whether the sweep keeps track of which vertices the next can leave out
 */
record Turn(Objective objective, long salt, int sweep, int number, boolean prunes) {
  private static final int BITS = 3;
  static final int PER_SWEEP = 1 << BITS;

  /** For the vertex that has this {@link tessera.graph.VertexIds#hash}. */
  int numberOf(long hash) {
    return (int) (Partitioner.mix(hash + salt) >>> (BITS * sweep)) & (PER_SWEEP - 1);
  }
}
