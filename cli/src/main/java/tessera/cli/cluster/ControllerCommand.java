package tessera.cli.cluster;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cli.bundled.BundledJobs;
import tessera.cli.command.Action;
import tessera.cli.command.Numbers;
import tessera.client.Client;
import tessera.gateway.Gateways;
import tessera.node.ControllerProcess;
import tessera.node.cluster.ClusterDirectory;

/** {@code tessera controller}. */
@Command(
    name = "controller",
    description = "Runs one of a cluster's controllers, until it is killed.",
    sortOptions = false,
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
      description = "The address to bind, if not the one in that list.")
  String listen = "";

  @Override
  public void perform() throws IOException {
    ClusterDirectory cluster = node.enter();
    node.whenOrphaned(() -> ThrowawayCluster.clearAfterOwner(cluster));
    ControllerProcess.Options options =
        new ControllerProcess.Options(cluster, node.state, id, listen, "");
    ControllerProcess process = ControllerProcess.start(options, BundledJobs.loader());
    Gateways.start(cluster, id, Client.within(cluster, process.scheduler(), process.network()));
    process.awaitEnd();
  }
}
