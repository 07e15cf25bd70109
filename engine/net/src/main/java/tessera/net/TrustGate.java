package tessera.net;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.net.cluster.Credentials;
import tessera.protocol.spi.Scheduler;

/**
 * Holds a network's connections to nodes while it may not know of every revocation. Safe for any
 * thread.
 *
 * <pre>
 * closed --a {@link RevocationQuorum} has answered--> open --a client loses its last connection--> closed
 * </pre>
 */
final class TrustGate {
  private final Scheduler scheduler;
  private final Credentials credentials;
  private final Set<FramedConnection> held = new LinkedHashSet<>();
  private @Nullable RevocationQuorum quorum;
  private boolean open = true;

  /** Counts the closings, so that patience that began before one does not end after it. */
  private int closings;

  private boolean patienceIsOver;

  TrustGate(Scheduler scheduler, Credentials credentials) {
    this.scheduler = scheduler;
    this.credentials = credentials;
  }

  /** {@code self} is this process's address, if it is one of the controllers. */
  synchronized void close(RevocationQuorum awaited, String self) {
    quorum = awaited;
    closeAgain();
    answered(self, credentials.identity().serial(), credentials.revoked().all());
  }

  synchronized void growTo(List<String> controllers) {
    if (quorum != null) {
      quorum.growTo(controllers);
    }
  }

  /** No node would tell this process of a revocation any more. */
  synchronized void cutOff() {
    if (open) {
      closeAgain();
    }
  }

  private void closeAgain() {
    if (quorum != null) {
      quorum.forget();
      open = false;
      patienceIsOver = false;
      closings++;
    }
  }

  /** Returns whether the connection must wait for its {@link FramedConnection#release}. */
  synchronized boolean holds(FramedConnection connection) {
    return !open && held.add(connection);
  }

  /** Takes the list with which the node at that address began a connection. */
  synchronized void answered(String address, long serial, List<Long> revoked) {
    if (!open && quorum != null) {
      boolean hadAnswers = quorum.hasAnswers();
      quorum.answered(address, serial, revoked);
      if (!hadAnswers && quorum.hasAnswers()) {
        int closing = closings;
        scheduler.schedule(RevocationQuorum.PATIENCE, () -> endPatience(closing));
      }
      review(quorum);
    }
  }

  synchronized void ended(FramedConnection connection, String address) {
    held.remove(connection);
    if (!open && quorum != null) {
      quorum.failed(address);
      review(quorum);
    }
  }

  private synchronized void endPatience(int closing) {
    if (!open && quorum != null && closing == closings) {
      patienceIsOver = true;
      review(quorum);
    }
  }

  /** Is empty too while nobody has answered, since nothing is then held back. */
  synchronized Optional<String> reason() {
    return Optional.ofNullable(quorum)
        .filter(each -> !open && each.hasAnswers())
        .map(RevocationQuorum::explain);
  }

  private void review(RevocationQuorum awaited) {
    Optional<List<Long>> revoked = awaited.revoked(patienceIsOver);
    if (revoked.isPresent()) {
      credentials.revoked().addAll(revoked.get());
      open = true;
      List<FramedConnection> waiting = new ArrayList<>(held);
      held.clear();
      waiting.forEach(each -> each.onLoop(each::release));
    }
  }
}
