package tessera.cli.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
 * @param parameters the names that its query may have
 */
record HttpRoute(
    String method,
    String pattern,
    Role role,
    int cost,
    List<String> parameters,
    Function<ApiRequest, HttpReply> action) {
  /** The cost of a request whose response is small. */
  static final int LIGHT = 1;

  /** The cost of one that may take megabytes, or milliseconds of the leader's time. */
  static final int HEAVY = 16;

  /** A parameter of every endpoint that changes something. */
  static final String ANY_OWNER = "any_owner";

  /** One that answers with JSON. */
  HttpRoute(
      String method,
      String pattern,
      Role role,
      int cost,
      Function<ApiRequest, Json> action,
      String... parameters) {
    this(
        method,
        pattern,
        role,
        cost,
        List.of(parameters),
        action.andThen(body -> HttpReply.json(200, body)));
  }

  /** A misspelt parameter must not be ignored: a drop would then take the latest version. */
  void check(Map<String, List<String>> query) {
    for (Map.Entry<String, List<String>> given : query.entrySet()) {
      String name = given.getKey();
      if (!parameters.contains(name) && !(name.equals(ANY_OWNER) && changes())) {
        throw ApiException.badRequest("unknown parameter \"" + name + "\"; expected " + parameters);
      }
      if (given.getValue().size() > 1) {
        throw ApiException.badRequest("the parameter " + name + " is given twice");
      }
    }
  }

  private boolean changes() {
    return role != Role.READ && !method.equals("GET");
  }

  /** The segments in the places of the stars, if the path matches. */
  Optional<List<String>> match(List<String> path) {
    String[] expected = pattern.split("/", -1);
    if (expected.length != path.size()) {
      return Optional.empty();
    }
    List<String> variable = new ArrayList<>();
    for (int i = 0; i < expected.length; i++) {
      if (expected[i].equals("*")) {
        variable.add(path.get(i));
      } else if (!expected[i].equals(path.get(i))) {
        return Optional.empty();
      }
    }
    return Optional.of(variable);
  }
}
