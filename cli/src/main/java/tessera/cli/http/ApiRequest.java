package tessera.cli.http;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.client.ProtocolClient;
import tessera.net.cluster.RevocationList;

/**
 * A request that has been routed and admitted.
 *
 * @param leader a client with the caller's role and limits
 * @param path the variable segments of the path, decoded
 */
record ApiRequest(
    ProtocolClient leader,
    RevocationList revoked,
    Names names,
    List<String> path,
    Map<String, List<String>> query,
    byte[] body) {
  /** The job or table that the path names first. */
  String name() {
    return path.getFirst();
  }

  Optional<String> parameter(String name) {
    return query.getOrDefault(name, List.of()).stream().findFirst();
  }

  String required(String name) {
    return parameter(name)
        .orElseThrow(() -> ApiException.badRequest("the parameter " + name + " is missing"));
  }

  long number(String name, long fallback) {
    return parameter(name).map(text -> parseLong(name, text)).orElse(fallback);
  }

  static long parseLong(String what, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw ApiException.badRequest(what + " must be a signed 64-bit integer, not " + text);
    }
  }
}
