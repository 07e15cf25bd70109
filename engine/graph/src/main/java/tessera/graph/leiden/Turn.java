package tessera.graph.leiden;

import tessera.api.Partitioner;

/**
 * One round of a sweep over the vertices. Only a random part of them act in it, so that most see
 * where their neighbours have gone, as they would in a sequential sweep.
 *
 * @param number from 0 within the sweep
 * @param fullSweeps so many sweeps visit every vertex, and later ones only those near a move
 */
record Turn(Objective objective, long salt, int sweep, int number, int fullSweeps) {
  private static final int BITS = 3;
  static final int PER_SWEEP = 1 << BITS;

  boolean isOf(long vertex) {
    return numberOf(vertex, sweep) == number;
  }

  /** Counts the turns of all sweeps. */
  long time() {
    return (long) sweep * PER_SWEEP + number;
  }

  /** Whether to visit, in its turn, a vertex that last had a move beside it at this time. */
  boolean visits(long vertex, long disturbed) {
    long lastSweep = (sweep - 1L) * PER_SWEEP;
    return sweep < fullSweeps
        || (disturbed >= lastSweep && disturbed >= lastSweep + numberOf(vertex, sweep - 1));
  }

  /** Whether the next sweep needs to know of moves. */
  boolean disturbs() {
    return sweep + 1 >= fullSweeps;
  }

  int numberOf(long vertex, int inSweep) {
    return (int) (Partitioner.mix(vertex + salt) >>> (BITS * inSweep)) & (PER_SWEEP - 1);
  }
}
