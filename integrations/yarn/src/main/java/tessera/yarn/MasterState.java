package tessera.yarn;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the application master saves, for its own next attempt and for {@code yarn status}.
 *
 * @param hosts every machine that has had a node, and so may be on the application's blacklist
 * @param exitCount how many containers have ended since the cluster was started
 * @param recentExits why the last few ended, oldest first
 */
record MasterState(
    List<NodeContainer> assignments, List<String> hosts, int exitCount, List<String> recentExits) {
  static final MasterState INITIAL = new MasterState(List.of(), List.of(), 0, List.of());

  private static final int EXITS_KEPT = 10;

  MasterState with(List<NodeContainer> current) {
    List<String> allHosts =
        Stream.concat(hosts.stream(), current.stream().map(NodeContainer::host))
            .distinct()
            .toList();
    return new MasterState(current, allHosts, exitCount, recentExits);
  }

  MasterState withExit(String description) {
    List<String> exits = new ArrayList<>(recentExits);
    exits.add(description);
    int first = Math.max(0, exits.size() - EXITS_KEPT);
    return new MasterState(
        assignments, hosts, exitCount + 1, List.copyOf(exits.subList(first, exits.size())));
  }
}
