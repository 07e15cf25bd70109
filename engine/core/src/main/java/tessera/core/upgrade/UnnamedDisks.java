package tessera.core.upgrade;

import java.util.List;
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

  /** Whether the records are of such a format. */
  public static boolean areIn(Term term) {
    return !term.inherits(KnownDisks.KEY) && term.inherits(Term.HEAD);
  }

  /** Whether they are of format 8, of which {@link WitnessRecords} finds every confirmed write. */
  public static boolean hadWitnesses(Term term) {
    return term.inherits(Roster.KEY);
  }

  /** The recorded workers that a leader has yet to hear. */
  public static List<String> awaitedWorkers(Term term, List<Heartbeat> heard) {
    Set<String> awaited = new TreeSet<>();
    term.inherited(Membership.KEY, Membership.Recorded.class)
        .ifPresent(recorded -> awaited.addAll(recorded.workers()));
    heard.stream()
        .filter(each -> each.seen().term() > 0)
        .forEach(each -> awaited.remove(each.worker().name()));
    return List.copyOf(awaited);
  }
}
