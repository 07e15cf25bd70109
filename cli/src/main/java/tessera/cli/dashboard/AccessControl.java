package tessera.cli.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaders;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.cli.http.HttpReply;

/** Decides who may look: anyone on this machine if there is no token, or else whoever has it. */
record AccessControl(Optional<String> token, int port) {
  private static final String BEARER = "Bearer ";

  /** A job may print secrets, so its log is not for everyone who can log in to this machine. */
  boolean showsLogs() {
    return token.isPresent();
  }

  /** The answer to a request that may not go on as it is. */
  Optional<HttpReply> stop(HttpHeaders request, String path, String tokenInQuery) {
    if (token.isEmpty()) {
      // A web page can point a name of its own at loopback, but cannot hide that name.
      String host = request.get("Host", "localhost");
      boolean loopback = host.matches("(?i)(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");
      String advice = "Ask for localhost, or start the controller with --dashboard HOST:PORT.";
      return loopback ? Optional.empty() : Optional.of(HttpReply.text(403, advice));
    }
    // Cookies are shared by all ports of a host, and so by the dashboards of several clusters.
    String cookie = "tessera-" + port + "=";
    boolean inQuery = matches(tokenInQuery);
    if (inQuery && path.equals("/")) {
      return Optional.of(
          HttpReply.text(303, "The token is now in a cookie.")
              .with("Set-Cookie", cookie + token.get() + "; HttpOnly; SameSite=Lax")
              .with("Location", "./"));
    }
    if (inQuery
        || Stream.concat(after(BEARER, request, "Authorization"), after(cookie, request, "Cookie"))
            .anyMatch(this::matches)) {
      return Optional.empty();
    }
    String advice =
        "Add ?token=TOKEN to the address. \"tessera status --cluster DIR --token\" prints it.";
    return Optional.of(HttpReply.text(401, advice).with("WWW-Authenticate", "Bearer"));
  }

  private static Stream<String> after(String prefix, HttpHeaders request, String header) {
    return request.getAll(header).stream()
        .flatMap(line -> Arrays.stream(line.split("; *")))
        .filter(part -> part.startsWith(prefix))
        .map(part -> part.substring(prefix.length()));
  }

  private boolean matches(String offered) {
    return MessageDigest.isEqual(token.orElseThrow().getBytes(UTF_8), offered.getBytes(UTF_8));
  }
}
