package tessera.engine.recovery;

import java.util.HashSet;
import java.util.Set;
import tessera.engine.wire.Failure;

/**
 * Workers that started afresh for lack of memory, with no chance to say why. Once may be another
 * job's doing. A job that gets no further between two on one worker would go round for ever.
 */
final class Starvations {
  private final Set<String> workers = new HashSet<>();
  private long furthestRound = -1;

  /** Returns whether the job is to blame. */
  boolean add(String worker, long round) {
    if (round > furthestRound) {
      furthestRound = round;
      workers.clear();
    }
    return !workers.add(worker);
  }

  /** How the job stops, once it is to blame. */
  Failure failureOf(String worker) {
    String message =
        "round %d: %s ran out of memory twice, too completely to say where (OutOfMemoryError)"
            .formatted(furthestRound + 1, worker);
    return new Failure(Failure.Kind.MEMORY, message, "");
  }
}
