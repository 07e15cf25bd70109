package tessera.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.cli.command.ClusterOption;
import tessera.cli.command.CommandFailure;
import tessera.cli.command.Exit;
import tessera.cli.command.Numbers;
import tessera.client.Client;
import tessera.client.RequestException;
import tessera.client.TableClient;

/** {@code tessera table}. */
@Command(
    name = "table",
    description = "Reads or updates a table that a running job serves.",
    subcommands = {TableCommand.Get.class, TableCommand.Update.class},
    footer = {
      "%nExample:",
      "  tessera run counters --cluster prod --detach",
      "  tessera table update counters counts 7 1 --id order-1234 --cluster prod",
      "  tessera table get counters counts 7 --cluster prod"
    })
public final class TableCommand {
  /** Which key of which table. */
  static final class Place {
    @Parameters(index = "0", paramLabel = "NAME", description = "The job's name.")
    String job;

    @Parameters(index = "1", paramLabel = "TABLE", description = "The table's name.")
    String table;

    @Parameters(
        index = "2",
        paramLabel = "KEY",
        converter = Numbers.Key.class,
        description = "A 64-bit number, signed or not.")
    long key;

    @Mixin ClusterOption cluster = new ClusterOption();

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        converter = Numbers.Seconds.class,
        description = "How long to keep trying. Default: 60.")
    Duration timeout = Duration.ofSeconds(60);

    TableClient through(Client client) {
      return client.withTimeout(timeout).table(job, table);
    }
  }

  @Command(name = "get", description = "Prints the latest saved value, or \"absent\".")
  static final class Get implements Action {
    @Mixin Place place = new Place();

    @Override
    public void perform() throws IOException {
      try (Client client = place.cluster.connect()) {
        OptionalLong value = Client.await(place.through(client).get(place.key));
        System.out.println(value.isPresent() ? Long.toString(value.getAsLong()) : "absent");
      }
    }
  }

  @Command(
      name = "update",
      description =
          "Merges a value, and returns once it is saved. Exits with 3 if that is unknown.")
  static final class Update implements Action {
    @Mixin Place place = new Place();

    @Parameters(index = "3", paramLabel = "VALUE", description = "A signed 64-bit number.")
    long value;

    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "Updates with one id count once, so this one can safely be repeated.")
    @Nullable String id;

    @Override
    public void perform() throws IOException {
      if (id != null && id.isEmpty()) {
        throw new BadInputException("--id must not be empty");
      }
      try (Client client = place.cluster.connect()) {
        TableClient table = place.through(client);
        Client.await(
            id == null ? table.update(place.key, value) : table.update(place.key, value, id));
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
