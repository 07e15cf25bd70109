package tessera.frontier.grpc;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import tessera.net.SocketOwners;

/**
 * Who may use a frontier without TLS: the gateway's own user, root, and those whose numeric ids a
 * file lists.
 *
 * @param proc as in {@link SocketOwners}
 */
record LocalUsers(Path listed, Path proc) implements FrontierServer.Gate {
  static LocalUsers of(Path clusterDirectory) {
    return new LocalUsers(clusterDirectory.resolve("frontier-users"), SocketOwners.OWN_PROC);
  }

  @Override
  public Optional<String> refusal(InetSocketAddress crawler, InetSocketAddress gateway)
      throws IOException {
    Optional<String> stranger = SocketOwners.under(proc).strangerAt(crawler, gateway);
    if (stranger.isEmpty() || isListed(stranger.get())) {
      return Optional.empty();
    }
    return Optional.of(
        "this frontier is another user's; to admit you, they add the line %s to %s"
            .formatted(stranger.get(), listed));
  }

  private boolean isListed(String user) throws IOException {
    return Files.exists(listed)
        && Files.readAllLines(listed).stream().map(String::strip).anyMatch(user::equals);
  }
}
