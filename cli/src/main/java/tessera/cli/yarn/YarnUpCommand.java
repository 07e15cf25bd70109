package tessera.cli.yarn;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.cluster.Validity;
import tessera.cli.command.Action;
import tessera.protocol.Status;
import tessera.server.WorkerMemory;
import tessera.yarn.ClusterOptions;
import tessera.yarn.YarnCluster;

/** {@code tessera yarn up}. */
@Command(
    name = "up",
    description = {
      "Starts a cluster on YARN, and returns once DIR works as --cluster. Lost containers are replaced.",
      "For a cluster that is running, adds workers up to --workers; the other settings stay as they are.",
      "For one whose application has ended, starts it again from its store, with all that it had saved. Without --workers it gets its earlier options."
    },
    footer = {"%nExample:", "  tessera yarn up prod --workers 20 --memory 16g --cores 4"})
final class YarnUpCommand implements Action {
  /** The containers' credentials cannot be replaced while the application runs. */
  private static final Duration USUAL_VALIDITY = Duration.ofDays(7300);

  @Parameters(paramLabel = "DIR", description = "For the cluster's addresses and credentials.")
  Path directory;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Mixin Validity validity = new Validity();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for all nodes to join. Default: 600.")
  Duration timeout = Duration.ofMinutes(10);

  YarnUpCommand() {
    validity.duration = USUAL_VALIDITY;
  }

  @Override
  public void perform() throws IOException {
    options.check(WorkerMemory::parseSize);
    Status status;
    try (YarnCluster cluster = new YarnCluster(directory, options, System.err::println)) {
      if (!cluster.exists() && options.workers == 0) {
        throw new BadInputException("a new cluster needs --workers");
      }
      status =
          cluster.exists()
              ? cluster.resume(validity.duration, timeout)
              : cluster.start(validity.duration, timeout);
    }
    System.err.printf(
        "Up. Controllers: %d. Workers: %d. Machines with workers: %d.%n",
        status.controllers().size(),
        status.workers().size(),
        status.workers().stream().map(worker -> worker.member().host()).distinct().count());
  }
}
