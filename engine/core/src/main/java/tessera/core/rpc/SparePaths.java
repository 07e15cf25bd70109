package tessera.core.rpc;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import tessera.core.task.Ticks;

/**
 * Opens, in the background, connections that would be useful but are not needed. Runs on the event
 * loop.
 *
 * <p>Some networks cannot connect every machine to every other. So it dials as TCP sends: a window
 * of dials grows by one with each that is answered, and is halved by each that is not. At zero it
 * stops. No detour is sought, nobody is told of a failure, and no address is tried twice.
 */
public final class SparePaths {
  private static final int FIRST_WINDOW = 2;
  private static final int MAX_WINDOW = 8;

  /** A handshake takes several round trips, each behind the queues of a heavy round. */
  private static final int PATIENCE_TICKS = 10 * Ticks.PER_SECOND;

  private final Peers peers;
  private final SequencedSet<String> wanted = new LinkedHashSet<>();
  private final Set<String> dialled = new TreeSet<>();

  /** Those that did not answer, or whose path has ever gone silent. */
  private final Set<String> unreliable = new HashSet<>();

  /** Those that have ever been spare. They may be dead although they look open. */
  private final Set<String> all = new HashSet<>();

  /** Those that an epoch has relied on. A later grid may make them spare, but no less sound. */
  private final Set<String> essential = new HashSet<>();

  private final Map<String, String> relays = new HashMap<>();
  private int window = FIRST_WINDOW;

  SparePaths(Peers peers) {
    this.peers = peers;
  }

  /**
   * Names a spare path, whoever dials it.
   *
   * @param relay a node that talks to both ends
   */
  public void expect(String address, String relay) {
    relays.put(address, relay);
    all.add(address);
  }

  /** Has a path that is {@linkplain #expect expected} dialled in its turn, unless it has been. */
  public void want(String address) {
    if (!peers.has(address)) {
      wanted.add(address);
    }
  }

  /** For a new epoch, which may need these paths, and may lack their relays. */
  public void reset() {
    relays.clear();
    wanted.clear();
    window = Math.max(window, 1);
  }

  /** Whether there is an open connection, on a path that has never failed. */
  public boolean isUsable(String address) {
    return peers.isOpen(address) && !unreliable.contains(address);
  }

  Optional<String> relayTo(String address) {
    return Optional.ofNullable(relays.get(address));
  }

  boolean includes(String address) {
    return all.contains(address);
  }

  void noteEssential(String address) {
    essential.add(address);
  }

  boolean wasAlwaysSpare(String address) {
    return all.contains(address) && !essential.contains(address);
  }

  boolean isDialling(String address) {
    return dialled.contains(address);
  }

  /** Something is sent to the address, so its path is now repaired like any other. */
  void needed(String address) {
    dialled.remove(address);
  }

  void wentSilent(String address) {
    unreliable.add(address);
  }

  void wasOnlySlow(String address) {
    unreliable.remove(address);
  }

  void tick() {
    for (String address : List.copyOf(dialled)) {
      if (peers.isOpen(address)) {
        dialled.remove(address);
        window = Math.min(window + 1, MAX_WINDOW);
      } else if (!peers.has(address) || peers.ticksUnanswered(address) >= PATIENCE_TICKS) {
        dialled.remove(address);
        unreliable.add(address);
        window /= 2;
        peers.reset(address);
      }
    }
    while (dialled.size() < window && !wanted.isEmpty()) {
      String address = wanted.removeFirst();
      if (!peers.has(address) && !unreliable.contains(address)) {
        peers.to(address);
        dialled.add(address);
      }
    }
  }
}
