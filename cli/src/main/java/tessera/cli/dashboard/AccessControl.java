package tessera.cli.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cli.http.HttpReply;
import tessera.client.RequestException;
import tessera.net.SocketOwners;

/** Decides who may look: whoever has the token, and on loopback also our own user and root. */
final class AccessControl {
  private static final String BEARER = "Bearer ";

  private final Supplier<String> token;
  private final Optional<SocketOwners> loopback;
  private final int port;
  private volatile String lastKnown = "";

  /**
   * Without the owners of sockets, everyone needs the token.
   *
   * @param token asks the leader, and throws if there is none
   */
  AccessControl(Supplier<String> token, Optional<SocketOwners> loopback, int port) {
    this.token = token;
    this.loopback = loopback;
    this.port = port;
  }

  /** A job may print secrets, and a port on loopback may have been forwarded to anyone. */
  boolean showsLogs() {
    return loopback.isEmpty();
  }

  /** One connection. Its owner is looked up once, at its first request that needs it. */
  final class Visitor {
    private final InetSocketAddress peer;
    private final InetSocketAddress local;
    private @Nullable Boolean isOwner;

    Visitor(InetSocketAddress peer, InetSocketAddress local) {
      this.peer = peer;
      this.local = local;
    }

    String host() {
      return peer.getHostString();
    }

    private synchronized boolean needsNoToken() {
      if (isOwner == null) {
        try {
          isOwner = loopback.isPresent() && loopback.get().strangerAt(peer, local).isEmpty();
        } catch (IOException _) {
          return false;
        }
      }
      return isOwner;
    }
  }

  /**
   * The answer to a request that may not go on as it is.
   *
   * @param forData false for the page's own files, which must also load while there is no leader
   */
  Optional<HttpReply> stop(
      Visitor visitor, HttpHeaders request, String path, String tokenInQuery, boolean forData) {
    if (visitor.needsNoToken()) {
      // A web page can point a name of its own at loopback, but cannot hide that name.
      String host = request.get("Host", "localhost");
      boolean loopback = host.matches("(?i)(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");
      String advice = "Ask for localhost, or start the controller with --dashboard HOST:PORT.";
      return loopback ? Optional.empty() : Optional.of(HttpReply.text(403, advice));
    }
    // Cookies are shared by all ports of a host, and so by the dashboards of several clusters.
    String cookie = "tessera-" + port + "=";
    List<String> offered =
        Stream.of(
                Stream.of(tokenInQuery),
                after(BEARER, request, "Authorization"),
                after(cookie, request, "Cookie"))
            .flatMap(each -> each)
            .filter(each -> !each.isEmpty())
            .toList();
    String known = lastKnown;
    if (!offered.isEmpty() && (forData || !isAmong(known, offered))) {
      try {
        known = token.get();
      } catch (RequestException e) {
        if (isAmong(known, offered)) {
          throw e;
        }
        // The exception names the controllers, and this may be a stranger.
        return Optional.of(
            HttpReply.text(
                503,
                "The token cannot be checked without a leader. \"tessera status\" says which controllers to start."));
      }
      lastKnown = known;
    }
    if (!tokenInQuery.isEmpty() && isAmong(known, List.of(tokenInQuery)) && path.equals("/")) {
      return Optional.of(
          HttpReply.text(303, "The token is now in a cookie.")
              .with("Set-Cookie", cookie + known + "; HttpOnly; SameSite=Lax")
              .with("Location", "./"));
    }
    if (isAmong(known, offered)) {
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

  private static boolean isAmong(String token, List<String> offered) {
    return offered.stream()
        .anyMatch(each -> MessageDigest.isEqual(token.getBytes(UTF_8), each.getBytes(UTF_8)));
  }
}
