package tessera.core.store;

import java.util.List;
import java.util.Optional;
import tessera.protocol.Volumes;

/**
 * Gives the cluster's store to what was saved without any. Updates then wait for the store, so the
 * records must have reached it, and the workers must be able to use it. Until a job's first copy is
 * whole, it follows the cluster to another store, or to none. Runs on the event loop.
 */
final class LateStore {
  private record Attempt(StoreLayout layout, StoreProbe probe) {}

  private final Store store;
  private final long leader;
  private Optional<Attempt> attempt = Optional.empty();

  /** {@code leader} tells the directories that it makes from those of other clusters. */
  LateStore(Store store, long leader) {
    this.store = store;
    this.leader = leader;
  }

  void advance(List<Dataset> datasets) {
    String location = store.gate.store();
    if (store.gate.hasInherited()) {
      datasets.forEach(each -> each.leaveUnusedStoreUnless(location));
    }
    List<Dataset> lacking = datasets.stream().filter(Dataset::lacksStore).toList();
    boolean isDue = !lacking.isEmpty() && !location.isEmpty() && store.gate.hasInherited();
    attempt = attempt.filter(it -> isDue && it.layout.store().equals(location));
    if (isDue && attempt.isEmpty()) {
      var layout = new StoreLayout(location, "earlier-" + Long.toHexString(leader));
      attempt =
          store.directories.map(
              each ->
                  new Attempt(
                      layout, new StoreProbe(store, each, location, /* mustBeUsable= */ true)));
    }
    for (Attempt open : attempt.stream().toList()) {
      open.probe.tick();
      open.probe
          .prove(Volumes.NONE, 0)
          .ifPresent(volumes -> lacking.forEach(each -> each.giveStore(open.layout, volumes)));
    }
  }
}
