package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.cli.command.Action;
import tessera.cli.command.Json;
import tessera.cli.status.StatusJson;
import tessera.cli.status.StatusText;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.net.cluster.Authority.Grant;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Identity;

/** {@code tessera cluster credentials}. */
@Command(
    name = "credentials",
    description = "Lists the credentials that were issued from DIR, and whether each is valid.",
    footer = {"%nExample:", "  tessera cluster credentials prod"})
final class CredentialsCommand implements Action {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Parameters(paramLabel = "DIR", description = GrantCommand.WITH_AUTHORITY)
  Path directory;

  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  @Override
  public void perform() throws IOException {
    ClusterDirectory cluster = ClusterDirectory.open(directory);
    List<Grant> grants = cluster.requireAuthority().issued();
    Optional<List<Long>> revoked = revoked(cluster);
    if (json) {
      List<Json> listed = new ArrayList<>();
      for (Grant grant : grants) {
        Json credentials = StatusJson.credentials(grant.identity()).put("name", grant.name());
        listed.add(credentials.put("state", state(grant.identity(), revoked)));
      }
      new Json().put("credentials", listed).print();
    } else {
      String headings = "SERIAL,NAME,ROLE,EXPIRES,STATE";
      System.out.println(StatusText.table(headings, grants, grant -> cells(grant, revoked)));
    }
  }

  private static List<?> cells(Grant grant, Optional<List<Long>> revoked) {
    Identity own = grant.identity();
    return List.of(
        own.serialText(), grant.name(), own.role().label(), own.expiry(), state(own, revoked));
  }

  private static Optional<List<Long>> revoked(ClusterDirectory cluster) throws IOException {
    try (ProtocolClient client = ProtocolClient.connect(cluster)) {
      return Optional.of(client.withTimeout(TIMEOUT).revoked());
    } catch (RequestException e) {
      System.err.println("Cannot tell which are revoked: " + e.getMessage());
      return Optional.empty();
    }
  }

  private static String state(Identity identity, Optional<List<Long>> revoked) {
    if (identity.hasExpired(Instant.now())) {
      return "expired";
    }
    return revoked
        .map(serials -> serials.contains(identity.serial()) ? "revoked" : "valid")
        .orElse("unknown");
  }
}
