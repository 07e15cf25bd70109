package tessera.cli.generate;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tessera.cli.command.Action;
import tessera.core.job.Arguments;
import tessera.core.spi.ColumnFormat;
import tessera.formats.Storage;
import tessera.formats.compression.Compression;
import tessera.formats.generate.GraphRecipe;
import tessera.formats.generate.GraphWriter;

/** {@code tessera generate graph}. */
@Command(
    name = "graph",
    description = "Writes a graph as lines of \"source target\".",
    footer = {
      "%nExample:",
      "  tessera generate graph --shape web --links 500M --seed 1 --output links",
      "A job can also read the same graph without files:",
      "  --input 'generated:web?links=500M&seed=1'"
    })
final class GraphCommand implements Action {
  @Option(
      names = "--shape",
      required = true,
      paramLabel = "rmat|web|crawl|sites",
      description =
          "rmat has no locality; web has sites, with ids in URL order; crawl also has very large sites, and traits that vary with the seed;"
              + " sites is fitted to real crawls, with shared menus, and pages in the order of fetching.")
  String shape;

  @Option(
      names = "--links",
      required = true,
      paramLabel = "COUNT",
      description = "How many links, such as 500M.")
  String links;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  String seed;

  @Mixin Destination destination = new Destination();

  @Option(
      names = "--hubs",
      paramLabel = "N",
      description = "Gives N pages a fifth of all links each.")
  String hubs;

  @Option(
      names = "--fan-out",
      paramLabel = "COUNT",
      description = "Makes this many links leave a single page.")
  String fanOut;

  @Option(
      names = "--ids",
      paramLabel = "KIND",
      description =
          "dense (the default), sparse (in the same order, with gaps), hashed (scattered over"
              + " all 64 bits) or urls (for jobs with --ids text). The graph is the same.")
  String ids = "dense";

  @Option(names = "--random-ids", hidden = true, description = "The same as --ids hashed.")
  boolean randomIds;

  @Option(names = "--shuffle", description = "Writes the same lines in random order.")
  boolean shuffle;

  @Option(
      names = "--non-local",
      paramLabel = "SHARE",
      description = "The share of links that leave their site. Default for web: 0.1.")
  String nonLocal;

  @Option(names = "--pages", paramLabel = "COUNT", description = "For crawl: how many pages.")
  String pages;

  @Option(
      names = "--largest-site",
      paramLabel = "SHARE",
      description = "For crawl: its share of all pages.")
  String largestSite;

  @Option(
      names = "--dangling-pages",
      paramLabel = "SHARE",
      description = "For crawl: the share of pages that have no links.")
  String danglingPages;

  @Option(
      names = "--dangling-links",
      paramLabel = "SHARE",
      description = "For crawl: the share of links that go to those pages.")
  String danglingLinks;

  @Option(
      names = "--visit-pages",
      paramLabel = "N",
      description =
          "For sites: how many pages are fetched from a site in one visit. Default: 10. With 1, rows are fully shuffled.")
  String visitPages;

  @Option(
      names = "--refetched",
      paramLabel = "SHARE",
      description = "Writes only this share of the pages, with some links changed, for --changes.")
  String refetched;

  @Option(names = "--rows", description = "Writes each page once, followed by all its targets.")
  boolean rows;

  @Option(names = "--output-format", paramLabel = "text|parquet", description = "Default: text.")
  String outputFormat = "text";

  @Spec CommandSpec command = CommandSpec.create();

  @Option(names = "--compression", paramLabel = "none|gzip|zstd", description = "Default: none.")
  String compression = "none";

  @Option(
      names = "--files",
      paramLabel = "N",
      description = "How many files. By default, to suit the size.")
  int files;

  @Option(names = "--uneven", description = "Gives the files very different sizes.")
  boolean uneven;

  @Override
  public void perform() throws IOException {
    Destination.Part part = destination.part;
    require("--compression", compression, "none", "gzip", "zstd");
    require("--output-format", outputFormat, "text", "parquet");
    Compression format = Compression.valueOf(compression.toUpperCase(Locale.ROOT));
    // The recipe checks these options, as it does those of a "generated:" input.
    Map<String, String> parameters = new HashMap<>();
    for (OptionSpec given : command.commandLine().getParseResult().matchedOptions()) {
      parameters.put(given.longestName().substring(2), String.valueOf(given.<Object>getValue()));
    }
    GraphRecipe recipe = GraphRecipe.of(shape, parameters);
    if (shape.equals("crawl")) {
      System.err.println("This crawl's traits: " + recipe.traits());
    }
    GraphWriter graph = new GraphWriter(Storage.files(), recipe, rows);
    GraphWriter.Layout layout =
        new GraphWriter.Layout(part.index(), part.count(), files, uneven, format);
    if (outputFormat.equals("text")) {
      graph.write(destination.location(), layout, destination.overwrite);
    } else {
      ColumnFormat parquet = Storage.output().parquet();
      graph.writeParquet(destination.location(), layout, destination.overwrite, parquet);
    }
  }

  private static void require(String option, String value, String... choices) {
    var _ = new Arguments(List.of(option + "=" + value), "/").choice(option, choices);
  }
}
