package tessera.yarn;

import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;

/**
 * What the application master saves, for its own next attempt and for {@code yarn status}.
 *
 * @param hosts every machine that has had a node, and so may be on the application's blacklist
 * @param exitCount how many containers have ended since the cluster was started
 * @param recentExits why the last few ended, oldest first
 */
record MasterState(
    List<Assignment> assignments, List<String> hosts, int exitCount, List<String> recentExits) {
  static final MasterState INITIAL = new MasterState(List.of(), List.of(), 0, List.of());

  private static final int EXITS_KEPT = 10;

  MasterState with(List<Assignment> current) {
    List<String> allHosts =
        Stream.concat(hosts.stream(), current.stream().map(Assignment::host)).distinct().toList();
    return new MasterState(current, allHosts, exitCount, recentExits);
  }

  MasterState withExit(String description) {
    List<String> exits = new ArrayList<>(recentExits);
    exits.add(description);
    int first = Math.max(0, exits.size() - EXITS_KEPT);
    return new MasterState(
        assignments, hosts, exitCount + 1, List.copyOf(exits.subList(first, exits.size())));
  }

  Properties toProperties() {
    Properties properties = new Properties();
    put(properties, "assignment.", assignments.stream().map(Assignment::toLine).toList());
    put(properties, "host.", hosts);
    put(properties, "exit.", recentExits);
    properties.setProperty("exits", String.valueOf(exitCount));
    return properties;
  }

  static MasterState from(Properties properties) {
    return new MasterState(
        get(properties, "assignment.").stream().map(Assignment::parse).toList(),
        get(properties, "host."),
        Integer.parseInt(properties.getProperty("exits")),
        get(properties, "exit."));
  }

  private static void put(Properties properties, String prefix, List<String> values) {
    for (int i = 0; i < values.size(); i++) {
      properties.setProperty(prefix + i, values.get(i));
    }
  }

  private static List<String> get(Properties properties, String prefix) {
    List<String> values = new ArrayList<>();
    while (properties.containsKey(prefix + values.size())) {
      values.add(properties.getProperty(prefix + values.size()));
    }
    return values;
  }
}
