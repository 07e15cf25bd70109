package tessera.cli.node;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cli.cluster.ThrowawayCluster;
import tessera.cli.command.Action;
import tessera.cli.command.Numbers;
import tessera.cli.dashboard.Dashboard;
import tessera.cli.http.HttpApi;
import tessera.client.ProtocolClient;
import tessera.net.cluster.ClusterDirectory;
import tessera.server.ControllerProcess;
import tessera.server.NodeProcess;

/** {@code tessera controller}. */
@Command(
    name = "controller",
    description = "Runs one of a cluster's controllers, until it is killed.",
    footer = {
      "%nExample:",
      "  tessera controller --cluster prod --state /var/lib/tessera/controller --id 0"
    })
public final class ControllerCommand implements Action {
  @Mixin NodeOptions node = new NodeOptions();

  @Option(
      names = "--id",
      required = true,
      paramLabel = "N",
      converter = Numbers.Natural.class,
      description = "Its place in the list given to \"cluster init\", counting from 0.")
  int id;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      converter = Addresses.Host.class,
      description =
          "The address to bind. Default: every interface, or loopback if that list says so.")
  String listen = "";

  @Option(
      names = "--dashboard",
      paramLabel = "HOST:PORT",
      converter = Addresses.HostAndPort.class,
      description =
          "For the dashboard, /metrics and /health. Beyond loopback it needs the token that \"status --token\" prints. Default: 127.0.0.1, port 7300 + N if that is free.")
  String dashboardAddress = "";

  @Override
  public void perform() throws IOException {
    ClusterDirectory cluster = node.enter();
    node.whenOrphaned(() -> ThrowawayCluster.clearAfterOwner(cluster));
    Dashboard dashboard =
        node.tied ? Dashboard.onLoopback(0) : Dashboard.bind(cluster, id, dashboardAddress);
    ControllerProcess.Started started =
        new ControllerProcess(cluster, node.state, id, listen, dashboard.url(), node.tied).start();
    NodeProcess process = started.process();
    ProtocolClient client =
        ProtocolClient.within(cluster, process.scheduler(), process.network(), () -> {});
    process.network().acceptHttp(new HttpApi(client, cluster.credentials()));
    dashboard.open(client, cluster, started);
    process.awaitEnd();
  }
}
