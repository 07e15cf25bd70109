package tessera.engine.transport;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The addresses that a node reaches through another, and who has offered to be that other. */
final class Detours {
  private final Map<String, String> vias = new TreeMap<>();
  private final Set<String> unproven = new HashSet<>();
  private final Map<String, List<String>> offers = new HashMap<>();
  private int turn;

  /** Nodes start at different turns, so that they do not all choose the same neighbour. */
  Detours(int firstTurn) {
    turn = firstTurn;
  }

  Optional<String> viaTo(String address) {
    return Optional.ofNullable(vias.get(address));
  }

  List<String> beyond(String via) {
    return vias.keySet().stream().filter(address -> via.equals(vias.get(address))).toList();
  }

  void offered(String address, String via) {
    List<String> known = offers.computeIfAbsent(address, _ -> new ArrayList<>());
    if (!known.contains(via)) {
      known.add(via);
    }
  }

  /**
   * Takes the next way to an address, and returns whether there was one. An offer is best, since
   * both its halves are in use already; but each gets one try, as it may have gone stale.
   */
  boolean takeNext(String address, List<String> otherwise) {
    List<String> offered = offers.getOrDefault(address, List.of());
    if (offered.isEmpty() && otherwise.isEmpty()) {
      return false;
    }
    turn++;
    vias.put(
        address,
        offered.isEmpty()
            ? otherwise.get(Math.floorMod(turn, otherwise.size()))
            : offered.remove(Math.floorMod(turn, offered.size())));
    unproven.add(address);
    return true;
  }

  /**
   * Something came from an address through another. A way that has just worked beats one of this
   * node's own choosing that has yet to. Returns whether the way has changed.
   */
  boolean heardThrough(String address, String via) {
    boolean open = unproven.remove(address) || !vias.containsKey(address);
    return open && !via.equals(vias.put(address, via));
  }

  /** The direct path answers. Returns whether that ends a detour. */
  boolean end(String address) {
    offers.remove(address);
    unproven.remove(address);
    return vias.remove(address) != null;
  }
}
