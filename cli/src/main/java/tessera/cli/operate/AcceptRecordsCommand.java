package tessera.cli.operate;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tessera.cli.command.ClusterAction;
import tessera.client.ProtocolClient;

/** {@code tessera accept-records}. */
@Command(
    name = "accept-records",
    description = {
      "Has a cluster that lost most controllers' disks go on from the records that are left.",
      "Run it when status asks for it, once every worker that still has its disk is started.",
      "What was confirmed while the remaining controllers were away is given up.",
      "During a long outage of the store it lets reads go on; run it then only if no cluster has been started from that store.",
      "It changes nothing in a cluster that does not wait."
    },
    footer = {"%nExample:", "  tessera accept-records --cluster prod"})
public final class AcceptRecordsCommand extends ClusterAction {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for a leader. Default: 60.")
  Duration timeout = Duration.ofSeconds(60);

  @Override
  protected void perform(ProtocolClient client) {
    client.withTimeout(timeout).acceptRecords();
    System.err.println("The cluster goes on from the controllers' present records.");
  }
}
