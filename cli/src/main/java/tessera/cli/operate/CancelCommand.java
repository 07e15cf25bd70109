package tessera.cli.operate;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tessera.cli.command.Action;
import tessera.cli.command.ClusterOption;
import tessera.client.Client;

/** {@code tessera cancel}. */
@Command(
    name = "cancel",
    description = "Stops a job for good.",
    footer = {"%nExample:", "  tessera cancel nightly --cluster prod"})
public final class CancelCommand implements Action {
  @Parameters(paramLabel = "NAME", description = "The job's name.")
  String job;

  @Mixin ClusterOption cluster = new ClusterOption();

  @Override
  public void perform() throws IOException {
    try (Client client = cluster.connect()) {
      client.cancel(job);
    }
  }
}
