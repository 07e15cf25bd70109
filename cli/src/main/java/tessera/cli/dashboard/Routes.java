package tessera.cli.dashboard;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.cli.command.Json;
import tessera.client.RequestException;
import tessera.core.task.FairQuota;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.Reply;

/** What is at each of the dashboard's paths. Nothing here changes anything. */
final class Routes implements HttpHandler {
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Each may hold an answer of megabytes until its client has read it. */
  static final int MAX_OPEN_REQUESTS = 64;

  private final ClusterSource source;
  private final AccessControl accessControl;
  private final FairQuota openRequests = new FairQuota(MAX_OPEN_REQUESTS);

  Routes(ClusterSource source, AccessControl accessControl) {
    this.source = source;
    this.accessControl = accessControl;
  }

  @Override
  public void handle(HttpExchange request) throws IOException {
    try (request) {
      String path = String.valueOf(request.getRequestURI().getPath());
      boolean large = path.startsWith("/api/") || path.equals("/metrics");
      // By path too, so that a host whose pages wait for events can still have its metrics.
      Object client = List.of(request.getRemoteAddress().getAddress(), path.equals("/metrics"));
      if (!large) {
        answer(request).send(request);
      } else if (openRequests.tryAcquire(client, 1)) {
        try {
          answer(request).send(request);
        } finally {
          openRequests.release(client, 1);
        }
      } else {
        request.getResponseHeaders().add("Retry-After", "1");
        Response.text(429, "This host has too many requests open.").send(request);
      }
    }
  }

  private Response answer(HttpExchange request) throws IOException {
    if (!List.of("GET", "HEAD").contains(request.getRequestMethod())) {
      request.getResponseHeaders().add("Allow", "GET, HEAD");
      return Response.text(405, "The dashboard is read-only.");
    }
    try {
      String path = request.getRequestURI().getPath();
      if (path.equals("/health")) {
        source.probe();
        return Response.text(200, "ok");
      } else if (path.equals("/health/live")) {
        return Response.text(200, "ok");
      }
      Map<String, String> query = query(request);
      Optional<Response> refusal = accessControl.stop(request, query);
      return refusal.isPresent() ? refusal.get() : admitted(path, query);
    } catch (RequestException e) {
      return Response.text(503, String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException | BadInputException e) {
      return Response.text(400, String.valueOf(e.getMessage()));
    }
  }

  private Response admitted(String path, Map<String, String> query) throws IOException {
    String job = query.getOrDefault("job", "");
    return switch (path) {
      case "/" -> asset("/index.html");
      case "/metrics" ->
          new Response(200, "text/plain; version=0.0.4", Metrics.of(source.status()));
      case "/api/overview" ->
          Response.json(Overview.of(source.status(), source.publishedTables(), job));
      case "/api/events" -> events(job, Long.parseLong(query.getOrDefault("after", "0")));
      default -> asset(path);
    };
  }

  /** The serial is text because JavaScript would round it. */
  private Response events(String job, long after) {
    Reply.Progress progress = source.events(job, after);
    List<Event> events = progress.events();
    return Response.json(
        new Json()
            .put("after", String.valueOf(events.isEmpty() ? after : events.getLast().serial()))
            .put("ended", progress.state().stopped())
            .put("stack", progress.failure().map(Failure::stack).orElse(""))
            .put("events", events.stream().map(Json::of).toList()));
  }

  private static Response asset(String path) throws IOException {
    String type =
        path.matches("/[a-z]+\\.[a-z]+") ? TYPES.get(path.substring(path.indexOf('.') + 1)) : null;
    try (InputStream file = type == null ? null : Routes.class.getResourceAsStream("page" + path)) {
      return type == null || file == null
          ? Response.text(404, "There is no such page.")
          : new Response(200, type, new String(file.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  private static Map<String, String> query(HttpExchange request) {
    Map<String, String> query = new HashMap<>();
    for (String pair : Objects.toString(request.getRequestURI().getQuery(), "").split("&", -1)) {
      int equals = pair.indexOf('=');
      if (equals > 0) {
        query.put(pair.substring(0, equals), pair.substring(equals + 1));
      }
    }
    return query;
  }
}
