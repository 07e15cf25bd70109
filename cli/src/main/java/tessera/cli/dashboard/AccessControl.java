package tessera.cli.dashboard;

import com.sun.net.httpserver.HttpExchange;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides who may look: anyone on this machine if there is no token, or else whoever has it. */
record AccessControl(Optional<String> token) {
  private static final String BEARER = "Bearer ";

  /** The answer to a request that may not go on as it is. */
  Optional<Response> stop(HttpExchange request, Map<String, String> query) {
    if (token.isEmpty()) {
      // A web page can point a name of its own at loopback, but cannot hide that name.
      String host = Objects.toString(request.getRequestHeaders().getFirst("Host"), "localhost");
      return host.matches("(?i)(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?")
          ? Optional.empty()
          : Optional.of(
              Response.text(
                  403, "Ask for localhost, or start the controller with --dashboard HOST:PORT."));
    }
    // Cookies are shared by all ports of a host, and so by the dashboards of several clusters.
    String cookie = "tessera-" + request.getLocalAddress().getPort() + "=";
    boolean inQuery = matches(query.getOrDefault("token", ""));
    if (inQuery && request.getRequestURI().getPath().equals("/")) {
      request
          .getResponseHeaders()
          .add("Set-Cookie", cookie + token.get() + "; HttpOnly; SameSite=Lax");
      request.getResponseHeaders().add("Location", "./");
      return Optional.of(Response.text(303, "The token is now in a cookie."));
    }
    if (inQuery
        || Stream.concat(after(BEARER, request, "Authorization"), after(cookie, request, "Cookie"))
            .anyMatch(this::matches)) {
      return Optional.empty();
    }
    request.getResponseHeaders().add("WWW-Authenticate", "Bearer");
    return Optional.of(
        Response.text(
            401,
            "Add ?token=TOKEN to the address. \"tessera status --cluster DIR --token\" prints it."));
  }

  private static Stream<String> after(String prefix, HttpExchange request, String header) {
    return request.getRequestHeaders().getOrDefault(header, List.of()).stream()
        .flatMap(line -> Arrays.stream(line.split("; *")))
        .filter(part -> part.startsWith(prefix))
        .map(part -> part.substring(prefix.length()));
  }

  private boolean matches(String offered) {
    return MessageDigest.isEqual(
        token.orElseThrow().getBytes(StandardCharsets.UTF_8),
        offered.getBytes(StandardCharsets.UTF_8));
  }
}
