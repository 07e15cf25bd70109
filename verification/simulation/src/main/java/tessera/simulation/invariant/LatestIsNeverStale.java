package tessera.simulation.invariant;

import tessera.testkit.world.World;

/**
 * Once any client has been told of a version of a table, no later request for the latest gets an
 * earlier one.
 */
public final class LatestIsNeverStale extends Invariant {
  private long known;

  public LatestIsNeverStale(World world) {
    super(world);
  }

  /** The greatest version that a client has been told of; 0 for none. */
  public long known() {
    return known;
  }

  /**
   * A client is told that this is the latest version, 0 for none. It asked when the other was
   * known.
   */
  public void check(long version, long knownWhenAsked) {
    if (version < knownWhenAsked) {
      broken("version %d was given as the latest, after version %d", version, knownWhenAsked);
    }
    known = Math.max(known, version);
  }
}
