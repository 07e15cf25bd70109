package tessera.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cli.command.Action;
import tessera.cli.command.ClusterOption;
import tessera.cli.command.CommandFailure;
import tessera.cli.command.Token;
import tessera.cli.status.StatusJson;
import tessera.cli.status.StatusText;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Status;

/** {@code tessera status}. */
@Command(
    name = "status",
    description = "Shows a cluster's controllers, workers and jobs, and what each job waits for.",
    footer = {"%nExample:", "  tessera status --cluster prod --json | jq '.jobs'"})
public final class StatusCommand implements Action {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  @Option(
      names = "--token",
      description = "Prints only the token that a dashboard beyond loopback asks for.")
  boolean token;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for a leader. Default: 15.")
  Duration timeout = Duration.ofSeconds(15);

  @Override
  public void perform() throws IOException {
    if (token) {
      System.out.println(tokenOf(cluster.open()));
      return;
    }
    ClusterDirectory directory = cluster.open();
    try (ProtocolClient client = ProtocolClient.connect(directory).withTimeout(timeout)) {
      Status status = client.status();
      List<String> warnings = new ArrayList<>(StatusText.shortages(status));
      warnings.addAll(ExpiryWarnings.of(status, directory, client, Instant.now()));
      if (json) {
        StatusJson.of(status).put("warnings", warnings).print();
      } else {
        System.out.println(StatusText.of(status));
        warnings.forEach(warning -> System.out.println("\nWarning: " + warning));
      }
    }
  }

  private String tokenOf(ClusterDirectory own) throws IOException {
    if (!own.credentials().identity().isNode()) {
      throw new CommandFailure("permission denied: --token needs the role node");
    }
    try (ProtocolClient client = ProtocolClient.connect(own).withTimeout(timeout)) {
      return new Token(own).current(client);
    } catch (RequestException e) {
      if (e.reason().refused()) {
        throw e;
      }
      // A deployment may need the token before its cluster first runs.
      System.err.println(
          "No leader answered, so this is the cluster's first token. Revoking a node replaces it.");
      return new Token(own).initial();
    }
  }
}
