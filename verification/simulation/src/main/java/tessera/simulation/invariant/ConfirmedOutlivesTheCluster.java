package tessera.simulation.invariant;

import java.util.HashMap;
import java.util.Map;
import tessera.testkit.world.World;

/**
 * A cluster and those that are started from its store act as one. Whichever of them answers a read
 * shows all that any of them had confirmed when the read began, and nothing that was never sent.
 * Each counter and each table's content only ever rises. What a read of a counter saw stays, until
 * an operator gives it up.
 */
public final class ConfirmedOutlivesTheCluster extends Invariant {
  private final Map<String, Long> sent = new HashMap<>();
  private final Map<String, Long> confirmed = new HashMap<>();

  private final Map<String, Long> seen = new HashMap<>();
  private boolean givenUp;

  public ConfirmedOutlivesTheCluster(World world) {
    super(world);
  }

  public void sent(String value) {
    sent.merge(value, 1L, Long::sum);
  }

  public void confirmed(String value) {
    confirmed.merge(value, 1L, Long::sum);
  }

  /** {@code before} is what {@link #mostSeen} gave as the read began. */
  public void seen(String cluster, String counter, long before, long found) {
    if (found < before && !givenUp) {
      broken("%s says that %s is %d, though a read has seen %d", cluster, counter, found, before);
    }
    seen.merge(counter, found, Math::max);
  }

  /** An operator's request to go back to the store is on its way, and may arrive at any time. */
  public void giveUpWhatWasSeen() {
    givenUp = true;
  }

  /** The least that a read which begins now may show. */
  public long least(String value) {
    return confirmed.getOrDefault(value, 0L);
  }

  public long mostSeen(String counter) {
    return seen.getOrDefault(counter, 0L);
  }

  public void read(String cluster, String value, long least, long found) {
    long most = sent.getOrDefault(value, 0L);
    if (found < least || found > most) {
      broken("%s says that %s is %d, and not from %d to %d", cluster, value, found, least, most);
    }
  }

  public void lost(String cluster, String what) {
    broken("%s has lost %s", cluster, what);
  }
}
