package tessera.cli.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tessera.cli.command.Json;
import tessera.protocol.Role;

/**
 * One endpoint.
 *
 * @param pattern a path, in which {@code *} stands for any one segment
 * @param role the least that may call it. The leader checks roles too
 * @param cost its share of the requests that a controller has in progress
 */
record Route(
    String method, String pattern, Role role, int cost, Function<ApiRequest, Json> action) {
  /** The cost of a request whose response is small. */
  static final int LIGHT = 1;

  /** The cost of one that may take megabytes, or milliseconds of the leader's time. */
  static final int HEAVY = 16;

  /** The segments in the places of the stars, if the path matches. */
  Optional<List<String>> match(List<String> path) {
    String[] expected = pattern.split("/", -1);
    if (expected.length != path.size()) {
      return Optional.empty();
    }
    List<String> parameters = new ArrayList<>();
    for (int i = 0; i < expected.length; i++) {
      if (expected[i].equals("*")) {
        parameters.add(path.get(i));
      } else if (!expected[i].equals(path.get(i))) {
        return Optional.empty();
      }
    }
    return Optional.of(parameters);
  }
}
