package tessera.cli.operate;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.api.Output;
import tessera.api.Row;
import tessera.cli.command.AnyOwnerOption;
import tessera.cli.command.Numbers;
import tessera.cli.command.Terminal;
import tessera.cli.operate.TableCommand.Subcommand;
import tessera.cli.status.StatusJson;
import tessera.cli.status.StatusText;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.client.TableSnapshot;
import tessera.core.job.Arguments;
import tessera.formats.Storage;
import tessera.protocol.TableInfo;

/** The subcommands of {@code tessera table} for published tables. */
final class PublishedTableCommands {
  private PublishedTableCommands() {}

  /** Prints a key's value, or "absent". */
  static void get(ProtocolClient client, String name, String key) throws IOException {
    Optional<Row> row = client.published(name).readLatest(version -> lookUp(version, key));
    if (row.isPresent()) {
      print(List.of(row.get()), 1);
    } else {
      System.out.println("absent");
    }
  }

  private static Optional<Row> lookUp(TableSnapshot version, String key) {
    TableInfo table = ProtocolClient.infoOf(version);
    if (table.rows() > 0 && !table.hasTextKeys() && !key.matches("[-+]?[0-9]+")) {
      throw new BadInputException(
          "the keys of %s are whole numbers, and \"%s\" is not".formatted(table.name(), key));
    }
    return Client.await(version.get(key));
  }

  private static void requireOneLine(Row row) {
    for (int column = 0; column < row.size(); column++) {
      for (byte each : row.getBytes(column)) {
        if (each == '\n' || each == '\r') {
          throw new BadInputException(
              "an id or other field holds a line break, which would pass for another row; use \"table export --output-format parquet\"");
        }
      }
    }
  }

  /** Text is printed as its bytes, whatever the terminal's encoding. */
  private static void print(List<Row> rows, int firstColumn) throws IOException {
    OutputStream out = new BufferedOutputStream(System.out);
    for (Row row : rows) {
      for (int column = firstColumn; column < row.size(); column++) {
        if (column > firstColumn) {
          out.write(' ');
        }
        out.write(Terminal.printable(row.getBytes(column)));
      }
      out.write('\n');
    }
    out.flush();
  }

  private static String textOf(TableInfo table) {
    String copies =
        switch (table.copies()) {
          case 0 -> "UNAVAILABLE: some rows have no copy on a live worker";
          case 1 -> "1 copy";
          default -> table.copies() + " copies";
        };
    String rows = Numbers.grouped(table.rows());
    String columns = columnsOf(table);
    String time =
        table.published().map(at -> ", published " + at.truncatedTo(ChronoUnit.SECONDS)).orElse("");
    String bytes = Numbers.bytes(table.bytes());
    return "%s  version %s, from job %s: %s rows of (%s), %s, %s%s%s"
        .formatted(
            table.name(),
            table.version(),
            table.job(),
            rows,
            columns,
            bytes,
            copies,
            time,
            StatusText.ownedBy(table.owner()));
  }

  private static String columnsOf(TableInfo table) {
    List<String> types = StatusJson.columns(table);
    return IntStream.range(0, types.size())
        .mapToObj(column -> table.columnNames().get(column) + " " + types.get(column))
        .collect(Collectors.joining(", ", "", table.endsInList() ? "..." : ""));
  }

  @Command(
      name = "versions",
      description = "Lists the versions that a published table keeps, the live one first.")
  static final class Versions extends OfTable {
    @Option(names = "--json", description = "Prints one JSON object.")
    boolean json;

    @Override
    void run(ProtocolClient client) throws IOException {
      List<TableSnapshot> versions = client.published(name).versions();
      if (json) {
        StatusJson.versions(versions).print();
      } else {
        printLive(versions.getFirst());
        versions.stream()
            .skip(1)
            .forEach(each -> System.out.println(textOf(ProtocolClient.infoOf(each))));
      }
    }
  }

  @Command(
      name = "rollback",
      description = "Makes a published table's earlier rows live again, under a higher version.")
  static final class Rollback extends OfTable {
    @Mixin AnyOwnerOption anyOwner = new AnyOwnerOption();

    @Override
    void run(ProtocolClient client) {
      printLive(anyOwner.applyTo(client).published(name).rollback());
    }
  }

  @Command(
      name = "promote",
      description = "Makes any kept version of a published table live, under a higher version.")
  static final class Promote extends OfTable {
    @Parameters(
        index = "1",
        paramLabel = "VERSION",
        description = "As \"table versions\" lists it.")
    long version;

    @Mixin AnyOwnerOption anyOwner = new AnyOwnerOption();

    @Override
    void run(ProtocolClient client) {
      printLive(anyOwner.applyTo(client).published(name).promote(version));
    }
  }

  private static void printLive(TableSnapshot version) {
    System.out.println(textOf(ProtocolClient.infoOf(version)) + " (live)");
  }

  /** A subcommand for one table. */
  abstract static class OfTable extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The table's name.")
    String name;
  }

  @Command(name = "list", description = "Lists the published tables.")
  static final class ListTables extends Subcommand {

    @Option(names = "--json", description = "Prints one JSON object.")
    boolean json;

    @Override
    void run(ProtocolClient client) throws IOException {

      List<TableInfo> tables = client.publishedTables();
      if (json) {
        StatusJson.tables(tables).print();
      } else if (tables.isEmpty()) {
        System.err.println("No table has been published.");
      } else {
        tables.forEach(table -> System.out.println(textOf(table)));
      }
    }
  }

  @Command(
      name = "top",
      description =
          "Prints a published table's rows with the greatest values in the first column after the key.")
  static final class Top extends OfTable {
    @Parameters(
        index = "1",
        paramLabel = "N",
        converter = Numbers.Natural.class,
        description = "How many.")
    int count;

    @Override
    void run(ProtocolClient client) throws IOException {

      List<Row> rows = client.published(name).top(count);
      rows.forEach(PublishedTableCommands::requireOneLine);
      print(rows, 0);
    }
  }

  @Command(
      name = "export",
      description = "Writes a published table to a directory, as its job's own output would be.")
  static final class Export extends OfTable {
    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIR",
        description = "A directory on this machine, hdfs:// or s3://.")
    String location;

    @Option(names = "--overwrite", description = "Replaces an earlier output, and nothing else.")
    boolean overwrite;

    @Option(
        names = "--output-format",
        paramLabel = "text|tsv|parquet",
        description = "Default: text.")
    String format = "text";

    // With zstd a job's ranks take a third of the bytes; an export was not measured. Off because
    // scripts read the text. Turn it on if the network or space is short. See
    // journal/decisions/output-format.md.
    @Option(names = "--output-compression", paramLabel = "gzip|zstd", description = "For text.")
    String compression = "none";

    @Override
    void run(ProtocolClient client) throws IOException {
      List<String> words =
          List.of(
              "--output=" + location,
              "--output-format=" + format,
              "--output-compression=" + compression);
      Arguments options = new Arguments(words, Path.of("").toAbsolutePath().toString());
      Output output =
          new Output(
              options.location("--output"),
              overwrite,
              Output.Format.from(options),
              Output.Compression.from(options));

      new TableExport(Storage.files(), output).write(client.published(name));
    }
  }

  @Command(
      name = "drop",
      description = "Removes a published table. Jobs that are reading it go on.")
  static final class Drop extends OfTable {
    @Mixin AnyOwnerOption anyOwner = new AnyOwnerOption();

    @Override
    void run(ProtocolClient client) throws IOException {

      anyOwner.applyTo(client).dropTable(name);
    }
  }
}
