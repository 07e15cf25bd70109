package tessera.server.ensemble;

import java.util.HashSet;
import java.util.Set;

/**
 * Which promises a would-be leader may count: only those that come on a connection which was open
 * when it picked its epoch. Safe for any thread.
 *
 * <p>A member may promise, restart without its promise, and rejoin a majority that still serves the
 * old leader. A later promise from one of that majority would then complete a quorum that never
 * existed. But a member with an open connection has left the old leader, and stays away until it
 * has promised or hung up. So no majority of the others serves while this quorum can still form.
 * {@code LATE_PROMISES} in {@code verification/faults/model/five.pml} shows the loss otherwise.
 */
final class Candidacy {
  /** ZooKeeper has one thread for each connection, and one for the would-be leader itself. */
  private final Set<Thread> early = new HashSet<>();

  private boolean epochPicked;

  synchronized void connected(Thread connection) {
    if (!epochPicked) {
      early.add(connection);
    }
  }

  synchronized void pickedEpoch() {
    epochPicked = true;
  }

  synchronized boolean countsPromiseOf(Thread connection) {
    return early.contains(connection);
  }
}
