package tessera.cli.dashboard;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.cli.http.HttpConnection;
import tessera.cli.http.HttpReply;
import tessera.cli.status.StatusJson;
import tessera.client.RequestException;
import tessera.core.task.FairQuota;

/** What is at each of the dashboard's paths. Nothing here changes anything. */
record Routes(
    ClusterSource source,
    AccessControl access,
    AccessControl.Visitor visitor,
    FairQuota openRequests)
    implements HttpConnection.Handler {
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private static final List<String> DATA =
      List.of("/metrics", "/api/overview", "/api/events", "/log");

  /** The page asks other controllers whether they live, and nothing else. */
  private static final String POLICY =
      "default-src 'self'; connect-src 'self' http://*:*/health/live; frame-ancestors 'none'";

  /** Each may wait for the leader, and make an answer of megabytes. */
  static final int MAX_OPEN_REQUESTS = 64;

  @Override
  public HttpReply answer(HttpRequest request, byte[] body) throws IOException {
    return route(request)
        .with("Tessera-Cluster", source.id())
        .with("Cache-Control", "no-store")
        .with("Content-Security-Policy", POLICY)
        .with("X-Content-Type-Options", "nosniff");
  }

  private HttpReply route(HttpRequest request) throws IOException {
    if (!List.of("GET", "HEAD").contains(request.method().name())) {
      return HttpReply.text(405, "The dashboard is read-only.").with("Allow", "GET, HEAD");
    }
    try {
      QueryStringDecoder uri = new QueryStringDecoder(request.uri());
      if (uri.path().equals("/health")) {
        source.probe();
        return HttpReply.text(200, "ok");
      } else if (uri.path().equals("/health/ready")) {
        return source.isVoting()
            ? HttpReply.text(200, "ok")
            : HttpReply.text(503, "This controller does not vote.");
      } else if (uri.path().equals("/health/live")) {
        // Only a page that knows this cluster's id may read the answer from another address.
        return parameter(uri, "cluster", "").equals(source.id())
            ? HttpReply.text(200, "ok").with("Access-Control-Allow-Origin", "*")
            : HttpReply.text(200, "ok");
      }
      boolean forData = DATA.contains(uri.path());
      Optional<HttpReply> refusal =
          access.stop(visitor, request.headers(), uri.path(), parameter(uri, "token", ""), forData);
      return refusal.isPresent() ? refusal.get() : admitted(uri);
    } catch (RequestException e) {
      return HttpReply.text(503, String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException | BadInputException e) {
      return HttpReply.text(400, String.valueOf(e.getMessage()));
    }
  }

  private HttpReply admitted(QueryStringDecoder uri) throws IOException {
    String path = uri.path();
    if (path.equals("/api/controllers")) {
      // As the page's own files, it is for a time without a leader.
      return HttpReply.json(200, Overview.of(source.controllers()));
    } else if (!DATA.contains(path)) {
      return asset(path.equals("/") ? "/index.html" : path);
    }
    // By path too, so that a host whose pages wait for events can still have its metrics.
    Object client = List.of(visitor.host(), path.equals("/metrics"));
    String job = parameter(uri, "job", "");
    long after = Long.parseLong(parameter(uri, "after", "0"));
    if (!openRequests.tryAcquire(client, 1)) {
      return HttpReply.text(429, "This host has too many requests open.").with("Retry-After", "1");
    }
    try {
      return switch (path) {
        case "/metrics" ->
            HttpReply.of(200, "text/plain; version=0.0.4; charset=utf-8", Metrics.of(source));
        case "/api/events" ->
            HttpReply.json(200, StatusJson.events(source.events(job, after), after));
        case "/log" ->
            access.showsLogs()
                ? HttpReply.text(200, String.join("\n", source.log(job)))
                : HttpReply.text(
                    403,
                    "This dashboard asks for no token, so it shows no logs. Run \"tessera logs\".");
        default ->
            HttpReply.json(200, Overview.of(source, job).put("shows_logs", access.showsLogs()));
      };
    } finally {
      openRequests.release(client, 1);
    }
  }

  private static HttpReply asset(String path) throws IOException {
    String type =
        path.matches("/[a-z]+\\.[a-z]+") ? TYPES.get(path.substring(path.indexOf('.') + 1)) : null;
    try (InputStream file = type == null ? null : Routes.class.getResourceAsStream("page" + path)) {
      return type == null || file == null
          ? HttpReply.text(404, "There is no such page.")
          : HttpReply.of(200, type + "; charset=utf-8", file.readAllBytes());
    }
  }

  private static String parameter(QueryStringDecoder uri, String name, String fallback) {
    return uri.parameters().getOrDefault(name, List.of(fallback)).getLast();
  }
}
