package tessera.core.coordinator;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import tessera.core.metadata.KnownDisks;
import tessera.core.metadata.Term;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;

/** Keeps the {@link KnownDisks} up to date during a term. Runs on the event loop. */
final class DiskRecorder {
  /** A worker that has been away for longer is not awaited. Most such are gone for good. */
  private static final int FORGOTTEN_TICKS = 60 * Ticks.PER_SECOND;

  private final Term term;
  private final Map<Long, Integer> absentTicks = new TreeMap<>();
  private KnownDisks recorded;
  private boolean writing;

  DiskRecorder(Term term, KnownDisks recorded) {
    this.term = term;
    this.recorded = recorded;
  }

  /** A drained worker is forgotten as soon as it has gone. */
  void tick(Map<String, Long> voting, List<Heartbeat> heard, Predicate<Member> drained) {
    // A leader that hears nobody learns nothing about any one worker.
    if (!heard.isEmpty()) {
      absentTicks.keySet().retainAll(recorded.workers().keySet());
      recorded.workers().keySet().forEach(disk -> absentTicks.merge(disk, 1, Integer::sum));
      heard.forEach(
          each -> absentTicks.put(each.disk(), drained.test(each.worker()) ? FORGOTTEN_TICKS : 0));
    }
    List<Long> gone =
        absentTicks.entrySet().stream()
            .filter(each -> each.getValue() > FORGOTTEN_TICKS)
            .map(Map.Entry::getKey)
            .toList();
    KnownDisks next = recorded.withoutWorkers(gone).with(voting, heard);
    if (!writing && !term.isOver() && !next.equals(recorded)) {
      recorded = next;
      writing = true;
      term.write(
          new Term.Changes().put(KnownDisks.KEY, KnownDisks.class, next), () -> writing = false);
    }
  }
}
