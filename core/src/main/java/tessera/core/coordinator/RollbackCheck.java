package tessera.core.coordinator;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import tessera.core.metadata.Term;
import tessera.protocol.Message.MetadataVersion;

/**
 * Whether a leader may act on the metadata store that it inherited. It may not if the metadata
 * store is of another format, or if a worker's mark shows that it is an old one. Lives on the loop.
 */
final class RollbackCheck {
  /**
   * Why a leader must do nothing at all.
   *
   * @param deposed whether another controller has merely taken over, as this one will soon learn
   */
  record Halt(String reason, boolean deposed) {}

  private final Term term;
  private final Controllers controllers;

  /** Workers that have shown a mark of this term's own, and so had none that was ahead of it. */
  private final Set<String> following = new HashSet<>();

  private Optional<Halt> halt;

  RollbackCheck(Term term, Controllers controllers) {
    this.term = term;
    this.controllers = controllers;
    halt = term.incompatibility().map(reason -> new Halt(reason, false));
  }

  /** Once present, it stays for the rest of the term. */
  Optional<Halt> halt() {
    return halt;
  }

  /** Looks at a worker's mark, and returns the halt if that is what has caused it. */
  Optional<Halt> check(String worker, MetadataVersion seen) {
    if (halt.isPresent() || !isAhead(worker, seen)) {
      return Optional.empty();
    }
    String reason =
        worker
            + " has seen a later record than the controllers have: their state is old or was erased, and going on"
            + " could undo saved work. Put their state back, or erase the workers' state too to start afresh";
    boolean deposed = controllers.hearsOthers() && seen.term() > term.version().term();
    halt = Optional.of(new Halt(reason, deposed));
    return halt;
  }

  private boolean isAhead(String worker, MetadataVersion seen) {
    if (seen.author() == term.version().author()) {
      following.add(worker);
    }
    return !following.contains(worker) && term.isBehind(seen);
  }
}
