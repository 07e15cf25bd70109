package tessera.cli.http;

import java.util.List;
import java.util.Map;
import tessera.cli.command.Json;
import tessera.cli.operate.GraphCommand;
import tessera.client.Client;
import tessera.protocol.KeptInfo;
import tessera.protocol.Request;

/** Listing and dropping kept graphs. All else that is done with them is a job. */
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

  /** It leaves whatever is newer than the given version, so that a repeat does no harm. */
  static Json drop(ApiRequest request) {
    long version = ApiRequest.parseLong("version", request.required("version"));
    for (KeptInfo graph : named(request)) {
      List<KeptInfo.Piece> meant =
          request
              .parameter("columns")
              .map(names -> List.of(names.split(",", -1)))
              .map(
                  names ->
                      graph.columns().stream()
                          .filter(column -> names.contains(column.name()))
                          .toList())
              .orElse(List.of(graph.base()));
      Map<String, Long> pieces =
          graph.versionsOf(piece -> meant.contains(piece) && piece.version() <= version);
      if (!pieces.isEmpty()) {
        Client.await(request.leader().send(new Request.DropKept(graph.name(), pieces)));
      }
    }
    return new Json();
  }

  private static List<KeptInfo> named(ApiRequest request) {
    return request.leader().kept().stream()
        .filter(each -> each.name().equals(request.name()))
        .toList();
  }
}
