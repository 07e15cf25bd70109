package tessera.engine.node;

import java.util.HashSet;
import java.util.Set;
import tessera.engine.record.Term;
import tessera.engine.wire.Message.Mark;

/** Tells a leader from its workers' marks whether the record that it inherited is an old one. */
final class Vetting {
  private final Term term;

  /** Workers whose marks have been checked, so that they may have been given this term's own. */
  private final Set<String> vetted = new HashSet<>();

  /** Those that have since shown it. Until then, what was checked may have been an old copy. */
  private final Set<String> following = new HashSet<>();

  Vetting(Term term) {
    this.term = term;
  }

  /** Whether a worker has seen more of the record than this leader has. */
  boolean isAhead(String worker, Mark seen) {
    Mark own = term.mark();
    if (!vetted.add(worker) && seen.term() == own.term() && seen.revision() <= own.revision()) {
      following.add(worker);
    }
    return !following.contains(worker) && term.isBehind(seen);
  }
}
