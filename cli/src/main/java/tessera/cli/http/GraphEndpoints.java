package tessera.cli.http;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.cli.command.Json;
import tessera.cli.operate.GraphCommand;
import tessera.client.Client;
import tessera.graph.kept.VertexQuery;
import tessera.protocol.KeptInfo;
import tessera.protocol.Request;

/**
 * Listing and dropping kept graphs, and reading one vertex. All else that is done with them is a
 * job.
 */
final class GraphEndpoints {
  private GraphEndpoints() {}

  static Json list(ApiRequest request) {
    return GraphCommand.json(request.leader().kept());
  }

  static Json describe(ApiRequest request) {
    return GraphCommand.json(
        named(request).stream()
            .findFirst()
            .orElseThrow(
                () ->
                    new ApiException(
                        ApiException.Code.NOT_FOUND, KeptInfo.noSuchGraph(request.name()))));
  }

  static Json vertex(ApiRequest request) {
    return GraphCommand.vertex(
        request.leader(),
        request.name(),
        request.path().get(1),
        request.number("links", VertexQuery.USUAL_LINKS));
  }

  /** It drops nothing that is newer than the given version, so that a repeat does no harm. */
  static Json drop(ApiRequest request) {
    long version = ApiRequest.parseLong("version", request.required("version"));
    Optional<List<String>> columns =
        request.parameter("columns").map(all -> List.of(all.split(",", -1)));
    for (KeptInfo graph : named(request)) {
      Map<String, Long> pieces = new TreeMap<>();
      graph.columns().forEach(column -> pieces.put(column.name(), version));
      columns.ifPresentOrElse(pieces.keySet()::retainAll, () -> pieces.put(KeptInfo.BASE, version));
      Client.await(request.leader().send(new Request.DropKept(graph.name(), pieces)));
    }
    return new Json();
  }

  private static List<KeptInfo> named(ApiRequest request) {
    return request.leader().kept().stream()
        .filter(each -> each.name().equals(request.name()))
        .toList();
  }
}
