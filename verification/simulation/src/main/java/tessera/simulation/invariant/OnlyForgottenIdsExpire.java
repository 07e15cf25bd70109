package tessera.simulation.invariant;

import java.util.ArrayList;
import java.util.List;
import tessera.testkit.world.World;

/**
 * A served table remembers a bounded number of stamped update ids, and forgets the older half when
 * it has more. It may answer {@code Expired} only for an id that could be among those forgotten,
 * and must answer so for a stamp that it never gave. {@link NeverServedStale} checks that a
 * forgotten id is not counted again.
 */
public final class OnlyForgottenIdsExpire extends Invariant {
  private final int rememberedIds;
  private final List<Long> stampsSent = new ArrayList<>();

  public OnlyForgottenIdsExpire(World world, int rememberedIds) {
    super(world);
    this.rememberedIds = rememberedIds;
  }

  /** A new id, with a stamp that the table gave, is about to be sent. */
  public void sending(long stamp) {
    stampsSent.add(stamp);
  }

  public void checkExpiry(long stamp) {
    world.reach("an update's id had expired");
    long notOlder = stampsSent.stream().filter(other -> other >= stamp).count();
    if (stampsSent.size() <= rememberedIds || notOlder <= rememberedIds / 2) {
      broken(
          "stamp %x expired in a table that remembers %d ids: of %d sent, only %d are as new",
          stamp, rememberedIds, stampsSent.size(), notOlder);
    }
  }

  public void checkForgedStamp(boolean expired) {
    world.reach("a forged stamp was sent");
    if (!expired) {
      broken("an update was accepted with a stamp that the table never gave");
    }
  }
}
