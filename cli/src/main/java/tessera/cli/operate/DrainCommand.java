package tessera.cli.operate;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.cli.command.ClusterAction;
import tessera.client.ProtocolClient;

/** {@code tessera drain}. */
@Command(
    name = "drain",
    description = {
      "Moves a worker's partitions and saved data away, and returns once nothing needs it.",
      "It gets no more work until it is started again.",
      "A worker that has been silent for 10 s is taken for gone, and no longer counts among the copies."
    },
    footer = {"%nExample:", "  tessera drain worker-3 --cluster prod"})
public final class DrainCommand extends ClusterAction {
  @Parameters(paramLabel = "WORKER", description = "The worker's id, as status shows it.")
  String worker;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait. Default: 600.")
  Duration timeout = Duration.ofMinutes(10);

  @Override
  protected void perform(ProtocolClient client) {
    client.withTimeout(timeout).drain(worker);
    System.err.println(worker + " is drained, and can be stopped.");
  }
}
