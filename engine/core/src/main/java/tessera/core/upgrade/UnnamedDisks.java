package tessera.core.upgrade;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tessera.core.metadata.KnownDisks;
import tessera.core.metadata.Term;
import tessera.core.store.Membership;
import tessera.protocol.Message.Heartbeat;

/**
 * Stands in for the {@link KnownDisks} in records of format 9, which name no disks. A controller's
 * disk counts as known if its files have been in place since then, and a worker's if it has a
 * recorded name and a mark.
 */
public final class UnnamedDisks {
  private UnnamedDisks() {}

  /** The workers that a leader must still hear, if these disks vote, of so many controllers. */
  public static List<String> awaitedWorkers(
      Term term, Map<String, Long> voting, int count, List<Heartbeat> heard) {
    if (term.inherits(KnownDisks.KEY)
        || voting.isEmpty()
        || voting.values().stream().filter(KnownDisks::predatesFormat10).count() > count / 2) {
      return List.of();
    }
    Set<String> awaited = new TreeSet<>();
    term.inherited(Membership.KEY, Membership.Recorded.class)
        .ifPresent(recorded -> awaited.addAll(recorded.workers()));
    heard.stream()
        .filter(each -> each.seen().term() > 0)
        .forEach(each -> awaited.remove(each.worker().name()));
    return List.copyOf(awaited);
  }
}
