package tessera.engine.node.controller;

import java.util.HashSet;
import java.util.Set;
import tessera.engine.record.Term;
import tessera.engine.wire.Message.Mark;

/** Tells a leader from its workers' marks whether the record that it inherited is an old one. */
final class Vetting {
  private final Term term;

  /** Workers that have shown a mark of this term's own, and so had none that was ahead of it. */
  private final Set<String> following = new HashSet<>();

  Vetting(Term term) {
    this.term = term;
  }

  /** Whether a worker has seen more of the record than this leader has. */
  boolean isAhead(String worker, Mark seen) {
    if (seen.author() == term.mark().author()) {
      following.add(worker);
    }
    return !following.contains(worker) && term.isBehind(seen);
  }
}
