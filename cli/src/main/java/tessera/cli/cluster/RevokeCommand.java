package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.net.cluster.Authority;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Identity;

/** {@code tessera cluster revoke}. */
@Command(
    name = "revoke",
    description =
        "Revokes credentials for good, and ends their connections. The cluster must be running.",
    footer = {"%nExample:", "  tessera cluster revoke prod billing"})
final class RevokeCommand implements Action {
  /** Nodes that have just been given new files need this long to use them and to say so. */
  private static final Duration RELOADING = Duration.ofSeconds(3);

  @Parameters(index = "0", paramLabel = "DIR", description = "Has a node's credentials.")
  Path directory;

  @Parameters(
      index = "1",
      paramLabel = "WHICH",
      description =
          "A serial; a name, for all that have it and have not expired; or a directory that"
              + " \"cluster grant\" wrote, for all that it has held. \"cluster credentials\" lists serials and names.")
  String which;

  @Option(names = "--force", description = "Even if nodes still use them, which shuts those out.")
  boolean force;

  @Override
  public void perform() throws IOException {
    ClusterDirectory cluster = ClusterDirectory.open(directory);
    List<Long> serials = serials(cluster);
    if (serials.contains(cluster.credentials().identity().serial())) {
      throw new BadInputException(
          directory + " itself has these credentials; renew them, then give the old ones' serial");
    }
    try (ProtocolClient client = ProtocolClient.connect(cluster)) {
      for (long serial : serials) {
        revoke(client, serial);
        System.err.println("Revoked " + HexFormat.of().toHexDigits(serial) + ".");
      }
    }
  }

  private void revoke(ProtocolClient client, long serial) {
    try {
      client.revoke(serial, force);
    } catch (RequestException e) {
      if (e.reason() != RequestException.Reason.BAD_REQUEST) {
        throw e;
      }
      LockSupport.parkNanos(RELOADING.toNanos());
      client.revoke(serial, force);
    }
  }

  private List<Long> serials(ClusterDirectory cluster) throws IOException {
    Optional<Authority> authority = cluster.authority();
    List<Authority.Grant> issued = authority.isPresent() ? authority.get().issued() : List.of();
    if (which.matches("\\p{XDigit}{16}")) {
      long serial = HexFormat.fromHexDigitsToLong(which);
      if (issued.stream().noneMatch(grant -> grant.identity().serial() == serial)) {
        System.err.println(directory + " has no note of issuing " + which + "; check the serial.");
      }
      return List.of(serial);
    }
    List<Long> named =
        issued.stream()
            .filter(grant -> grant.name().equals(which))
            .filter(grant -> !grant.identity().hasExpired(Instant.now()))
            .map(grant -> grant.identity().serial())
            .toList();
    if (!named.isEmpty()) {
      return named;
    }
    if (!ClusterDirectory.exists(Path.of(which))) {
      throw new BadInputException(
          which + " names no valid credentials; \"tessera cluster credentials\" lists them");
    }
    ClusterDirectory granted = ClusterDirectory.open(Path.of(which));
    if (!granted.id().equals(cluster.id())) {
      throw new BadInputException(which + " is for another cluster");
    }
    long current = granted.credentials().identity().serial();
    return Stream.concat(Stream.of(current), cluster.heldBy(granted).stream().map(Identity::serial))
        .distinct()
        .toList();
  }
}
