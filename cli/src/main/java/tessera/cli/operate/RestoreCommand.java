package tessera.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.bundled.JobChoice;
import tessera.cli.command.Action;
import tessera.cli.command.AnyOwnerOption;
import tessera.cli.command.ClusterOption;
import tessera.client.ProtocolClient;
import tessera.core.backup.BackupClient;
import tessera.core.backup.BackupContents;
import tessera.core.backup.BackupDirectory;
import tessera.core.job.Arguments;
import tessera.frontier.Endpoint;
import tessera.frontier.Frontier;
import tessera.frontier.grpc.FrontierPort;
import tessera.protocol.JobSpec;
import tessera.server.WorkerMemory;

/** {@code tessera restore}. */
@Command(
    name = "restore",
    description = {
      "Starts a job, publishes a table or keeps a graph, from a backup. The cluster may be of any size.",
      "Returns once the cluster has its own copies and no longer needs the backup."
    },
    footer = {
      "%nExamples:",
      "  tessera restore ranks --from s3://backups/ranks/monday --cluster prod",
      "  tessera restore frontier --from hdfs://nn/backups/frontier/monday --cluster new --port 7072"
    })
public final class RestoreCommand implements Action {
  @Parameters(
      index = "0",
      paramLabel = "NAME",
      description = "The name to give the job, table or graph. It need not be the old one.")
  String name;

  @Parameters(
      index = "1..*",
      paramLabel = "FRONTIER OPTIONS",
      description =
          "For a frontier: --port and the others of \"run frontier\", in place of all its old ones.")
  List<String> arguments = new ArrayList<>();

  @Option(names = "--from", required = true, paramLabel = "URI", description = "The backup.")
  String from;

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin AnyOwnerOption anyOwner = new AnyOwnerOption();

  @Option(
      names = "--overwrite",
      description = "For a table or a graph: makes it a new version if the name is in use.")
  boolean overwrite;

  @Option(
      names = "--min-workers",
      paramLabel = "N",
      description = "For a job: waits until this many workers have joined.")
  int minWorkers;

  // As for run: see JobOptions, and journal/decisions/stripes.md.
  @Option(
      names = "--checkpoints",
      paramLabel = "URI",
      description = "For a job: where its checkpoints go. By default, the workers' own disks.")
  String checkpoints = "";

  @Option(
      names = "--store",
      paramLabel = "URI",
      description =
          "Where it gets a copy that outlives the workers. By default, the cluster's store.")
  String store = "";

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "For a job: its budget on each worker. By default, what it had.")
  String memory = "";

  @Option(
      names = "--jar",
      paramLabel = "FILE",
      description =
          "For a job: its code, built again for this release. It must declare the same tables.")
  @Nullable Path jar;

  // Lets a jar replace one that no longer runs, or rename a record's fields. Off because a wrong
  // order then swaps values silently. See journal/decisions/schemas.md.
  @Option(
      names = "--unchecked",
      description =
          "With --jar: takes your word that it reads the saved bytes rightly, where the backup cannot show that.")
  boolean unchecked;

  @Mixin TransferOptions transfer = new TransferOptions();

  /** Whatever {@code restore} does not know may be an option of a frontier. */
  public static CommandLine parser() {
    return new CommandLine(new RestoreCommand()).setUnmatchedOptionsArePositionalParams(true);
  }

  @Override
  public void perform() throws IOException {
    if (unchecked && jar == null) {
      throw new BadInputException("--unchecked needs --jar FILE");
    }
    BackupDirectory directory = TransferOptions.directoryAt(from);
    long id = new SecureRandom().nextLong();
    try (ProtocolClient client = anyOwner.applyTo(cluster.connect())) {
      BackupClient backups =
          transfer
              .clientFor(directory, client)
              .withStore(store.isEmpty() ? client.defaultStore() : TransferOptions.resolve(store));
      BackupDirectory.Stored stored = backups.open();
      if (stored.backup().subject() instanceof BackupContents.Job job) {
        JobSpec spec = job.spec();
        boolean frontier = spec.jar().length == 0 && spec.code().equals(Frontier.CODE);
        if (jar != null && spec.jar().length == 0) {
          throw new BadInputException(from + " holds a bundled job, which takes no --jar");
        }
        BackupClient.JobSettings settings = jobSettings(frontier);
        Optional<Endpoint> endpoint = Optional.empty();
        if (frontier && FrontierPort.hasControllerHere(cluster.open())) {
          Arguments given =
              arguments.isEmpty()
                  ? new Arguments(spec.arguments(), spec.directory())
                  : new Arguments(arguments, settings.directory());
          endpoint = Optional.of(Endpoint.from(given));
          FrontierPort.checkUsable(endpoint.get());
        }

        backups.restoreJob(id, name, stored, settings);
        if (endpoint.isPresent()) {
          FrontierPort.awaitOpen(endpoint.get());
        }
      } else if (minWorkers > 0
          || !(checkpoints + memory).isEmpty()
          || !arguments.isEmpty()
          || jar != null) {
        throw new BadInputException(
            from + " holds a table or a graph, which takes none of a job's options");
      } else {
        backups.restoreTable(id, name, stored, overwrite);
      }
      System.err.printf("Restored %s as %s.%n", stored.backup().describe(), name);
    }
  }

  private BackupClient.JobSettings jobSettings(boolean frontier) throws IOException {
    if (overwrite) {
      throw new BadInputException(
          "--overwrite is for tables and graphs; to replace a job, cancel it first");
    }
    // Other options could declare other tables, which the saved data would not fit.
    if (!frontier && !arguments.isEmpty()) {
      throw new BadInputException(
          "unknown option %s: only a frontier's own options can be changed"
              .formatted(arguments.getFirst()));
    }
    return new BackupClient.JobSettings(
        Math.max(1, minWorkers),
        checkpoints.isEmpty() ? "" : TransferOptions.resolve(checkpoints),
        memory.isEmpty()
            ? Optional.empty()
            : Optional.of(WorkerMemory.parseSize("--memory", memory)),
        arguments.isEmpty() ? Optional.empty() : Optional.of(arguments),
        TransferOptions.resolve("."),
        jar == null ? Optional.empty() : Optional.of(JobChoice.readJar(jar)),
        unchecked);
  }
}
