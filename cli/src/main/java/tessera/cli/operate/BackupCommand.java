package tessera.cli.operate;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.cli.command.Numbers;
import tessera.client.ProtocolClient;
import tessera.core.backup.BackupClient;
import tessera.core.backup.BackupContents;
import tessera.core.backup.BackupDirectory;
import tessera.protocol.Request.BackUp.Kind;

/** {@code tessera backup}. */
@Command(
    name = "backup",
    description = {
      "Copies a serving job, while it serves, a published table or a kept graph to a new directory.",
      "The backup holds every update that was acknowledged before this command began."
    },
    customSynopsis = {
      "tessera backup NAME --to URI --cluster DIR [--kind job|table|graph] [--timeout SECONDS]",
      "       tessera backup --verify URI"
    },
    footer = {
      "%nExample:",
      "  tessera backup frontier --to hdfs://nn/backups/frontier/monday --cluster prod"
    })
public final class BackupCommand implements Action {
  @Parameters(paramLabel = "NAME", arity = "0..1", description = "The job, the table or the graph.")
  String name = "";

  @Option(
      names = "--to",
      paramLabel = "URI",
      description = "A new or empty directory that the workers share, hdfs:// or s3://.")
  String to = "";

  @Option(names = "--cluster", paramLabel = "DIR", description = "The cluster's directory.")
  @Nullable Path cluster;

  @Option(
      names = "--kind",
      paramLabel = "job|table|graph",
      description = "Needed only if two of those have the same name.")
  Kind kind = Kind.ANY;

  @Option(
      names = "--verify",
      paramLabel = "URI",
      description = "Instead reads a backup and compares it with its checksums. Needs no cluster.")
  String verify = "";

  @Mixin TransferOptions transfer = new TransferOptions();

  @Override
  public void perform() throws IOException {
    if (!verify.isEmpty() && name.isEmpty() && to.isEmpty()) {
      BackupContents backup;
      try {
        backup = TransferOptions.directoryAt(verify).verify().backup();
      } catch (FileSystemException e) {
        throw BackupClient.unlessMistyped(e);
      }
      System.err.printf(
          "The backup of %s is intact: %s.%n", backup.describe(), Numbers.bytes(backup.bytes()));
      return;
    }
    if (name.isEmpty() || to.isEmpty() || cluster == null || !verify.isEmpty()) {
      throw new BadInputException("give NAME --to URI --cluster DIR, or only --verify URI");
    }

    BackupDirectory directory = TransferOptions.directoryAt(to);
    try (ProtocolClient client = ProtocolClient.connect(cluster)) {
      BackupContents backup =
          transfer.clientFor(directory, client).backUp(new SecureRandom().nextLong(), name, kind);
      System.err.printf(
          "Backed up %s to %s: %s.%n",
          backup.describe(), directory.location(), Numbers.bytes(backup.bytes()));
    }
  }
}
