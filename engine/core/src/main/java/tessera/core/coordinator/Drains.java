package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.Term;
import tessera.protocol.Member;
import tessera.protocol.Reply;

/**
 * The drained worker processes. They are recorded, so that a new leader gives them no work.
 *
 * <p>A drain ends with its process, and the leader may not yet know that a worker has restarted. So
 * a drain is confirmed only once the process has echoed a stamp that was made after the request.
 */
final class Drains {
  private static final String KEY = "drained";

  /** Workers that were drained and never came back are forgotten, oldest first, beyond this. */
  private static final int MAX_REMEMBERED = 2000;

  private record Listed(List<Member> workers) {}

  private record Unconfirmed(Member worker, long stamp, Consumer<Reply> client) {}

  private final Term term;
  private final HealthLedger health;
  private final FailureDetector failureDetector;
  private final LongSupplier newStamp;
  private final List<Unconfirmed> unconfirmed = new ArrayList<>();
  private final List<Member> drained = new ArrayList<>();

  /** Workers must be sent each new stamp, which they echo in their heartbeats. */
  Drains(Term term, HealthLedger health, FailureDetector failureDetector, LongSupplier newStamp) {
    this.newStamp = newStamp;
    this.term = term;
    this.health = health;
    this.failureDetector = failureDetector;
  }

  /** Takes over the drains of earlier leaders. */
  void inherit() {
    term.inherited(KEY, Listed.class).ifPresent(listed -> drained.addAll(listed.workers));
    drained.forEach(health::drain);
  }

  /** The write is ordered before any that confirms a reply to the client. */
  void add(Member worker) {
    if (drained.contains(worker)) {
      return;
    }
    health.drain(worker);
    drained.removeIf(earlier -> earlier.name().equals(worker.name()));
    drained.add(worker);
    drained.subList(0, Math.max(0, drained.size() - MAX_REMEMBERED)).clear();
    term.write(new Term.Changes().put(KEY, Listed.class, new Listed(drained)));
  }

  /**
   * Replies "accepted" once this same process has answered. If it has ended, the client must retry.
   */
  void confirm(Member worker, Consumer<Reply> client) {
    unconfirmed.add(new Unconfirmed(worker, newStamp.getAsLong(), client));
  }

  void tick() {
    for (Unconfirmed drain : List.copyOf(unconfirmed)) {
      boolean alive = failureDetector.isAlive(drain.worker);
      if (!alive || failureDetector.processes(drain.worker).followed() >= drain.stamp) {
        unconfirmed.remove(drain);
        drain.client.accept(alive ? new Reply.Accepted() : new Reply.Busy());
      }
    }
  }

  void close() {
    List.copyOf(unconfirmed).forEach(drain -> drain.client.accept(new Reply.NotLeader()));
    unconfirmed.clear();
  }
}
