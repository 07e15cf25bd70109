package tessera.simulation.invariant;

import tessera.testkit.world.World;

/** Once faults have ended, a store holds one log of a cluster's records, and perhaps its next. */
public final class RecordLogIsBounded extends Invariant {
  private static final int MOST_FILES = 300;

  public RecordLogIsBounded(World world) {
    super(world);
  }

  public void check(String store) {
    var files = world.shared().filesUnder(store + "/records");
    long snapshots = files.stream().filter(file -> file.matches(".*/0{16}-[0-9a-f]{16}")).count();
    if (files.size() > MOST_FILES || snapshots > 2) {
      broken("the records have %d files and %d snapshots", files.size(), snapshots);
    }
  }
}
