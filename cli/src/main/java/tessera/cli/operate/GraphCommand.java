package tessera.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.Action;
import tessera.cli.command.AnyOwnerOption;
import tessera.cli.command.ClusterOption;
import tessera.cli.command.Json;
import tessera.cli.command.Numbers;
import tessera.cli.run.RunCommand;
import tessera.cli.status.StatusText;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.graph.kept.VertexQuery;
import tessera.protocol.KeptInfo;

/** {@code tessera graph}. */
@Command(
    name = "graph",
    description =
        "Lists, reads, exports and drops the graphs that a cluster keeps, and loads columns into them.",
    footer = {
      "%nExamples:",
      "  tessera run import --input links --keep web --cluster prod",
      "  tessera run pagerank --graph web --into pr --cluster prod",
      "  tessera graph load web --input spam.parquet --columns id,spam --cluster prod",
      "  tessera graph get web https://example.com/ --cluster prod",
      "  tessera graph export web --columns pr,spam --output signals --cluster prod"
    })
public final class GraphCommand {
  private GraphCommand() {}

  /** Whatever export and load do not know is passed on to {@code run}. */
  public static CommandLine parser() {
    return new CommandLine(new GraphCommand())
        .addSubcommand(new ListGraphs())
        .addSubcommand(new Get())
        .addSubcommand(new CommandLine(new Export()).setUnmatchedOptionsArePositionalParams(true))
        .addSubcommand(new CommandLine(new Load()).setUnmatchedOptionsArePositionalParams(true))
        .addSubcommand(new Drop())
        .addSubcommand(new Rollback());
  }

  /** For scripts and the HTTP API. Fields may be added, but none may change. */
  public static Json json(List<KeptInfo> graphs) {
    return new Json().put("graphs", graphs.stream().map(GraphCommand::json).toList());
  }

  public static Json json(KeptInfo graph) {
    Json json =
        new Json()
            .put("name", graph.name())
            .put("vertices", graph.counts().get("vertices"))
            .put("edges", graph.counts().get("edges"));
    return withPiece(json, graph, graph.base())
        .put(
            "columns",
            graph.columns().stream()
                .map(
                    each ->
                        withPiece(
                            new Json().put("name", each.name()).put("type", each.type()),
                            graph,
                            each))
                .toList());
  }

  /** One vertex, with at most so many of its links. */
  public static Json vertex(ProtocolClient client, String graph, String id, long links) {
    VertexQuery.Answer answer = query(client, graph, id, links);
    return new Json()
        .put("version", answer.version())
        .put("types", json(answer.types()))
        .put(
            "vertex",
            answer
                .vertex()
                .map(
                    vertex ->
                        new Json()
                            .put("id", vertex.id())
                            .put("columns", json(vertex.columns()))
                            .put("links", vertex.links())
                            .put("more_links", vertex.hasMoreLinks()))
                .orElse(null));
  }

  private static VertexQuery.Answer query(
      ProtocolClient client, String graph, String id, long links) {
    VertexQuery.Leader leader =
        requests ->
            requests.stream().map(client::send).toList().stream().map(Client::await).toList();
    try {
      return VertexQuery.get(leader, graph, id, links);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Json json(Map<String, ?> members) {
    Json json = new Json();
    members.forEach(json::put);
    return json;
  }

  private static Json withPiece(Json json, KeptInfo graph, KeptInfo.Piece piece) {
    return json.put("version", piece.version())
        .put("job", piece.job())
        .put("owner", piece.owner())
        .put("kept", timeOf(piece))
        .put("bytes", piece.bytes())
        .put("copies", piece.copies())
        .put("in_store", piece.inStore())
        .put("older_in_store", olderThan(piece, graph).orElse(null));
  }

  private static String timeOf(KeptInfo.Piece piece) {
    return Instant.ofEpochMilli(piece.keptMillis()).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  private static Optional<String> olderThan(KeptInfo.Piece piece, KeptInfo graph) {
    return graph.older().stream()
        .filter(each -> each.name().equals(piece.name()))
        .findFirst()
        .map(GraphCommand::timeOf);
  }

  private static void print(KeptInfo graph) {
    System.out.printf(
        "%s  %s vertices, %s edges; %s%n",
        graph.name(),
        Numbers.grouped(graph.counts().getOrDefault("vertices", 0L)),
        Numbers.grouped(graph.counts().getOrDefault("edges", 0L)),
        textOf(graph.base(), graph));
    graph
        .columns()
        .forEach(
            each ->
                System.out.printf("  %s  %s; %s%n", each.name(), each.type(), textOf(each, graph)));
  }

  private static String textOf(KeptInfo.Piece piece, KeptInfo graph) {
    String copies =
        switch (piece.copies()) {
          case 0 -> "UNAVAILABLE: a part has no copy on a live worker";
          case 1 -> "1 copy";
          default -> piece.copies() + " copies";
        };
    String store =
        switch (piece.inStore()) {
          case NO_STORE -> "";
          case CURRENT -> ", in the store";
          case NOT_YET, OLDER, UNKNOWN -> ", not yet in the store";
        };
    String older =
        olderThan(piece, graph)
            .filter(_ -> piece.copies() == 0)
            .map(time -> "; \"graph rollback\" goes back to the store's copy, of " + time)
            .orElse("");
    return "version %d, from job %s at %s, %s, %s%s%s%s"
        .formatted(
            piece.version(),
            piece.job(),
            timeOf(piece),
            Numbers.bytes(piece.bytes()),
            copies,
            store,
            StatusText.ownedBy(piece.owner()),
            older);
  }

  @Command(name = "list", description = "Lists the kept graphs and their columns.")
  static final class ListGraphs extends TableCommand.Subcommand {
    @Option(names = "--json", description = "Prints one JSON object.")
    boolean json;

    @Override
    void run(ProtocolClient client) {
      List<KeptInfo> graphs = client.kept();
      if (json) {
        json(graphs).print();
      } else if (graphs.isEmpty()) {
        System.err.println("No graph is kept.");
      } else {
        graphs.forEach(GraphCommand::print);
      }
    }
  }

  @Command(
      name = "get",
      description = "Prints a vertex's columns and the targets of its links; or \"absent\".")
  static final class Get extends TableCommand.Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The graph's name.")
    String name;

    @Parameters(
        index = "1",
        paramLabel = "ID",
        description = "The vertex. Put -- before an id that starts with a dash.")
    String id;

    @Option(
        names = "--links",
        paramLabel = "N",
        description = "At most so many links, from 0 to 10,000. Default: 1,000.")
    long links = VertexQuery.USUAL_LINKS;

    @Option(names = "--json", description = "Prints one JSON object.")
    boolean json;

    @Override
    void run(ProtocolClient client) {
      if (json) {
        vertex(client, name, id, links).print();
      } else {
        query(client, name, id, links)
            .vertex()
            .ifPresentOrElse(this::print, () -> System.out.println("absent"));
      }
    }

    private void print(VertexQuery.Vertex vertex) {
      List<String> lines = new ArrayList<>(List.of("id " + vertex.id()));
      vertex.columns().forEach((column, value) -> lines.add(column + " " + value));
      vertex.links().forEach(target -> lines.add("-> " + target));
      if (lines.stream().flatMapToInt(String::chars).anyMatch(Character::isISOControl)) {
        throw new BadInputException(
            "an id holds a line break or another control character; add --json");
      }
      System.out.writeBytes((String.join("\n", lines) + "\n").getBytes(UTF_8));
      if (vertex.hasMoreLinks() && links > 0) {
        System.err.println("It has more than " + links + " links; --links gives more.");
      }
    }
  }

  @Command(
      name = "drop",
      description =
          "Removes a kept graph, or some of its columns. Jobs that are reading them go on.")
  static final class Drop extends TableCommand.Subcommand {
    @Parameters(paramLabel = "NAME", description = "The graph's name.")
    String name;

    @Option(names = "--columns", paramLabel = "A,B", description = "Removes only these columns.")
    @Nullable String columns;

    @Mixin AnyOwnerOption anyOwner = new AnyOwnerOption();

    @Override
    void run(ProtocolClient client) {
      if (columns == null) {
        anyOwner.applyTo(client).dropGraph(name);
      } else {
        anyOwner.applyTo(client).dropColumns(name, List.of(columns.split(",", -1)));
      }
    }
  }

  @Command(
      name = "rollback",
      description = "Replaces what a kept graph has lost by the older copy in its store.")
  static final class Rollback extends TableCommand.Subcommand {
    @Parameters(paramLabel = "NAME", description = "The graph's name.")
    String name;

    @Mixin AnyOwnerOption anyOwner = new AnyOwnerOption();

    @Override
    void run(ProtocolClient client) {
      print(anyOwner.applyTo(client).rollBackGraph(name));
    }
  }

  /** A subcommand that runs a job. */
  abstract static class OfJob implements Action {
    @Parameters(
        arity = "1..*",
        paramLabel = "NAME [OPTIONS]",
        hideParamSyntax = true,
        description = "The graph's name, and then any options of \"tessera run\".")
    List<String> words = new ArrayList<>();

    @Mixin ClusterOption cluster = new ClusterOption();

    final String name() {
      if (words.getFirst().startsWith("-")) {
        throw new BadInputException("give the graph's name before " + words.getFirst());
      }
      return words.getFirst();
    }

    final void run(String job, List<String> options) throws IOException {
      List<String> all =
          new ArrayList<>(
              List.of(job, "--graph", name(), "--cluster", cluster.open().path().toString()));
      all.addAll(options);
      all.addAll(words.subList(1, words.size()));
      CommandLine parser =
          RunCommand.parser()
              .setExpandAtFiles(false)
              .registerConverter(int.class, Numbers::parsePositive);
      parser.parseArgs(all.toArray(String[]::new));
      parser.<RunCommand>getCommand().perform();
    }
  }

  @Command(
      name = "export",
      customSynopsis = {
        "tessera graph export NAME [--columns A,B] --output DIR [--output-format F] [--overwrite]",
        "       tessera graph export NAME [--columns A,B] --publish TABLE"
      },
      description =
          "Writes or publishes a line for each vertex: its id, and its values in some columns.")
  static final class Export extends OfJob {
    @Option(
        names = "--columns",
        paramLabel = "A,B",
        description = "By default all, in the order of their names.")
    @Nullable String columns;

    @Override
    public void perform() throws IOException {
      run(
          "graph-export",
          columns == null
              ? List.of()
              : List.of("--columns=" + (columns.isEmpty() ? "id" : columns)));
    }
  }

  @Command(
      name = "load",
      customSynopsis =
          "tessera graph load NAME --input PATH --columns ID,A[,B] [--into A,B] [--default X] [--header]",
      description =
          "Saves columns of numbers from files, by id. A vertex without a record gets --default, or 0.")
  static final class Load extends OfJob {
    @Override
    public void perform() throws IOException {
      run("graph-load", List.of());
    }
  }
}
