package tessera.simulation.invariant;

import tessera.testkit.world.World;

/**
 * Whatever is read from a version of a table is exactly what that version's job wrote, and all of
 * it.
 */
public final class PublishedRowsAreExact extends Invariant {
  public PublishedRowsAreExact(World world) {
    super(world);
  }

  public void check(String what, Object found, Object written) {
    if (!found.equals(written)) {
      broken("%s is %s, and should be %s", what, found, written);
    }
  }
}
