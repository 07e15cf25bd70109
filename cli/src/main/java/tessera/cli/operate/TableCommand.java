package tessera.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.ClusterAction;
import tessera.cli.command.CommandFailure;
import tessera.cli.command.Exit;
import tessera.cli.command.Numbers;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.client.TableClient;

/** {@code tessera table}. */
@Command(
    name = "table",
    description = "Reads published tables, and reads or updates a table that a running job serves.",
    subcommands = {
      PublishedTableCommands.ListTables.class,
      TableCommand.Get.class,
      PublishedTableCommands.Top.class,
      PublishedTableCommands.Export.class,
      PublishedTableCommands.Versions.class,
      PublishedTableCommands.Rollback.class,
      PublishedTableCommands.Promote.class,
      PublishedTableCommands.Drop.class,
      TableCommand.Update.class
    },
    footer = {
      "%nExamples:",
      "  tessera run pagerank --input links --publish ranks --cluster prod",
      "  tessera table top ranks 10 --cluster prod",
      "  tessera table get ranks 17 --cluster prod",
      "  tessera run counters --cluster prod --detach",
      "  tessera table update counters counts 7 1 --id order-1234 --cluster prod",
      "  tessera table get counters counts 7 --cluster prod"
    })
public final class TableCommand {
  /** What every subcommand has. */
  abstract static class Subcommand extends ClusterAction {

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long to keep trying. Default: 60.")
    Duration timeout = Duration.ofSeconds(60);

    abstract void run(ProtocolClient client) throws IOException;

    @Override
    protected final void perform(ProtocolClient client) throws IOException {
      run(client.withTimeout(timeout));
    }
  }

  @Command(
      name = "get",
      customSynopsis = {
        "tessera table get NAME KEY [OPTIONS]",
        "       tessera table get JOB TABLE KEY [OPTIONS]"
      },
      description =
          "Prints a key's value in a published table, or its latest saved value in a running job's table; or \"absent\".")
  static final class Get extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "A published table, or a job.")
    String name;

    @Parameters(
        index = "1",
        paramLabel = "KEY",
        description = "Or the job's table. Put -- before text that starts with a dash.")
    String keyOrTable;

    @Parameters(
        index = "2",
        arity = "0..1",
        paramLabel = "KEY",
        converter = Numbers.Key.class,
        description = "In a job's table: a 64-bit number, signed or not.")
    @Nullable Long servedKey;

    @Override
    void run(ProtocolClient client) throws IOException {
      if (servedKey == null) {
        PublishedTableCommands.get(client, name, keyOrTable);
      } else {
        OptionalLong value = Client.await(client.table(name, keyOrTable).get(servedKey));
        System.out.println(value.isPresent() ? Long.toString(value.getAsLong()) : "absent");
      }
    }
  }

  @Command(
      name = "update",
      description =
          "Merges a value, and returns once it is saved. Exits with 3 if that is unknown.")
  static final class Update extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The job's name.")
    String job;

    @Parameters(index = "1", paramLabel = "TABLE", description = "The table's name.")
    String name;

    @Parameters(
        index = "2",
        paramLabel = "KEY",
        converter = Numbers.Key.class,
        description = "A 64-bit number, signed or not.")
    long key;

    @Parameters(index = "3", paramLabel = "VALUE", description = "A signed 64-bit number.")
    long value;

    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "Updates with one id count once, so this one can safely be repeated.")
    @Nullable String id;

    @Override
    void run(ProtocolClient client) {
      if (id != null && id.isEmpty()) {
        throw new BadInputException("--id must not be empty");
      }
      try {
        TableClient table = client.table(job, name);
        Client.await(id == null ? table.update(key, value) : table.update(key, value, id));
      } catch (RequestException e) {
        if (e.reason() != RequestException.Reason.OUTCOME_UNKNOWN) {
          throw e;
        }
        String advice =
            id == null ? "use --id to make repeating safe" : "repeat it with the same --id";
        throw new CommandFailure(
            Exit.OUTCOME_UNKNOWN, "the outcome is unknown: " + e.getMessage() + "; " + advice);
      }
    }
  }
}
