package tessera.cli.generate;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cli.command.Action;
import tessera.cli.command.Numbers;
import tessera.storage.Storage;
import tessera.storage.generate.GraphFiles;
import tessera.storage.generate.GraphRecipe;

/** {@code tessera generate graph}. */
@Command(
    name = "graph",
    description = "Writes a graph as lines of \"source target\".",
    sortOptions = false,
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
      paramLabel = "rmat|web",
      description = "rmat has no locality; web has sites, with ids in URL order.")
  String shape;

  @Option(
      names = "--links",
      required = true,
      paramLabel = "COUNT",
      converter = Numbers.Count.class,
      description = "How many links, such as 500M.")
  long links;

  @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
  long seed = 1;

  @Mixin Destination destination = new Destination();

  @Option(
      names = "--hubs",
      paramLabel = "N",
      description = "Gives N pages a fifth of all links each.")
  int hubs;

  @Option(
      names = "--fan-out",
      paramLabel = "COUNT",
      converter = Numbers.Count.class,
      description = "Makes this many links leave a single page.")
  long fanOut;

  @Option(names = "--random-ids", description = "Scatters the ids over all 64 bits.")
  boolean randomIds;

  @Option(
      names = "--files",
      paramLabel = "N",
      converter = Numbers.Positive.class,
      description = "How many files. By default, to suit the size.")
  int files;

  @Option(names = "--uneven", description = "Gives the files very different sizes.")
  boolean uneven;

  @Override
  public void perform() throws IOException {
    Destination.Part part = destination.part;
    new GraphFiles(Storage.files(), new GraphRecipe(shape, links, seed, hubs, fanOut, randomIds))
        .write(
            destination.location(),
            new GraphFiles.Layout(part.index(), part.count(), files, uneven),
            destination.overwrite);
  }
}
