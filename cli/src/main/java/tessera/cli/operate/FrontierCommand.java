package tessera.cli.operate;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.cli.command.ClusterOption;
import tessera.cli.command.Exit;
import tessera.cli.command.Interruption;
import tessera.cli.run.ResumeCommand;
import tessera.client.ProtocolClient;
import tessera.core.backup.BackupClient;
import tessera.core.backup.BackupContents;
import tessera.core.backup.BackupDirectory;
import tessera.core.driver.program.History;
import tessera.core.output.OutputFiles;
import tessera.core.spi.FileStore;
import tessera.core.store.Manifest;
import tessera.frontier.Frontier;
import tessera.frontier.FrontierExport;
import tessera.protocol.JobSpec;
import tessera.protocol.Request;
import tessera.server.WorkerMemory;

/** {@code tessera frontier}. */
@Command(
    name = "frontier",
    description = "Exports a crawler frontier.",
    subcommands = FrontierCommand.Export.class,
    footer = {
      "%nExample:",
      "  tessera frontier export frontier --output hdfs://nn/crawl/urls --cluster prod"
    })
public final class FrontierCommand {
  /** Takes a backup, starts a {@link FrontierExport} from it, and deletes it. */
  @Command(
      name = "export",
      description = {
        "Writes a snapshot of a frontier's URLs to Parquet files, while it serves.",
        "The snapshot holds every change that was acknowledged before this command began."
      })
  static final class Export implements Action {
    @Parameters(paramLabel = "JOB", description = "The frontier's name.")
    String job;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIR",
        description = "A directory that the workers share, hdfs:// or s3://.")
    String output;

    @Option(names = "--overwrite", description = "Replaces an earlier output there.")
    boolean overwrite;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        description = "The export's budget on each worker. By default Tessera picks it.")
    String memory = "";

    @Mixin ClusterOption cluster = new ClusterOption();
    @Mixin TransferOptions transfer = new TransferOptions();

    @Override
    public void perform() throws IOException {
      long id = new SecureRandom().nextLong();
      String name = "%s-%08x".formatted(FrontierExport.CODE, (int) id);
      String location = TransferOptions.resolve(output).replaceFirst("/+$", "");
      if (location.matches("|[^/]+://[^/]*")) {
        throw new BadInputException("--output must not be the root of its file system");
      }
      // Readers of the parent directory skip a name that begins so.
      BackupDirectory staged =
          TransferOptions.directoryAt(location.replaceFirst("[^/]+$", "_" + name));
      FileStore files = staged.files();
      BackupClient.JobSettings settings = settings(location);
      try (ProtocolClient client = cluster.connect()) {
        JobSpec frontier = client.specification(job);
        if (frontier.jar().length > 0 || !frontier.code().equals(Frontier.CODE)) {
          throw new BadInputException(job + " is not a frontier");
        }
        OutputFiles.requireReplaceable(
            files,
            location,
            overwrite,
            files.list(location).stream().filter(it -> !it.name().startsWith("_")).toList());
        String replaced = OutputFiles.identify(files, location);
        BackupClient backups = transfer.clientFor(staged, client).withStore(client.defaultStore());
        try (Interruption _ = new Interruption(() -> interrupt(staged))) {
          BackupContents backup = backups.backUp(id, job, Request.BackUp.Kind.JOB);
          System.err.printf("Exporting %s, as the job %s.%n", backup.describe(), name);
          backups.restoreJob(
              id + 1, name, new BackupDirectory.Stored(id, asExport(backup, replaced)), settings);
        } finally {
          delete(staged);
        }
        ResumeCommand.follow(cluster.open(), client, name);
      }
    }

    private BackupClient.JobSettings settings(String location) {
      List<String> arguments =
          new ArrayList<>(List.of("--output=" + location, "--output-format=parquet"));
      if (overwrite) {
        arguments.add("--overwrite");
      }
      long memoryBytes =
          memory.isEmpty() ? JobSpec.DEFAULT_MEMORY : WorkerMemory.parseSize("--memory", memory);
      return new BackupClient.JobSettings(
          1, "", Optional.of(memoryBytes), Optional.of(arguments), "/");
    }

    /** The same tables, under a program that has yet to begin. */
    private static BackupContents asExport(BackupContents backup, String replacedOutput) {
      BackupContents.Job frontier = (BackupContents.Job) backup.subject();
      JobSpec spec =
          new JobSpec(
              FrontierExport.CODE,
              0,
              FrontierExport.CODE,
              new byte[0],
              List.of(),
              "/",
              1,
              JobSpec.AUTOMATIC,
              "",
              frontier.spec().partitions(),
              JobSpec.DEFAULT_MEMORY);
      byte[] history = History.EMPTY.encode();
      return new BackupContents(
          new BackupContents.Job(
              spec, Optional.empty(), Map.of(), frontier.schemas(), 0, replacedOutput),
          backup
              .data()
              .map(it -> new Manifest(it.id(), 0, history, it.files(), it.chains(), it.bytes())));
    }

    private static int interrupt(BackupDirectory staged) {
      delete(staged);
      System.err.println("Interrupted.");
      return Exit.FAILURE;
    }

    private static void delete(BackupDirectory staged) {
      try {
        staged.files().delete(staged.location());
      } catch (IOException e) {
        System.err.printf("Could not delete %s: %s%n", staged.location(), e.getMessage());
      }
    }
  }
}
