package tessera.graph.saved;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.edges.ReadSummary;
import tessera.formats.generate.Recipes;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowBlocks;

/** A saved graph as an input. Each frame of rows is a split, whose version is its checksum. */
public record SavedGraph(String directory, GraphManifest manifest) {
  /** Reading a byte of a frame costs about as much as reading so many of text. */
  private static final int COST_PER_BYTE = 4;

  /** The saved graph that the input names, if it names just one directory and that holds one. */
  public static Optional<SavedGraph> at(FileInput input, FileStore files) throws IOException {
    String location = input.locations().getFirst();
    if (input.locations().size() > 1
        || Recipes.isRecipe(location)
        || files.describe(location).filter(FileStore.Entry::directory).isEmpty()) {
      return Optional.empty();
    }
    return GraphManifest.read(files, location).map(manifest -> new SavedGraph(location, manifest));
  }

  /** What {@link #at} finds the first time that it is asked for. */
  public static final class Once {
    private final FileInput input;
    private final FileStore files;
    private Optional<SavedGraph> found = Optional.empty();
    private boolean known;

    public Once(FileInput input, FileStore files) {
      this.input = input;
      this.files = files;
    }

    public Optional<SavedGraph> get() throws IOException {
      if (!known) {
        found = at(input, files);
        known = true;
      }
      return found;
    }
  }

  /** Throws if splits that are to be parsed as records come from a saved graph. */
  public static List<Split> refuseAmong(List<Split> splits) {
    for (Split split : splits) {
      String file = split.location();
      if (file.endsWith("/" + GraphManifest.FILE)
          || (file.endsWith(".bin") && file.matches(".*/(rows|names)-part-\\d+\\.bin"))) {
        throw new BadInputException(
            ("%s belongs to a saved graph, which must be the only --input, named by its directory,"
                    + " and have its %s; give further links with --changes")
                .formatted(file, GraphManifest.FILE));
      }
    }
    return splits;
  }

  /** In the order of their sources. Throws if the graph is not whole. */
  public List<Split> splits(FileStore files) throws IOException {
    Map<String, Long> sizes =
        files.list(directory).stream()
            .collect(Collectors.toMap(FileStore.Entry::name, FileStore.Entry::bytes));
    if (!sizes.containsKey("_SUCCESS")) {
      throw GraphManifest.damaged(directory + "/_SUCCESS", "is missing");
    }
    Map<String, List<FileStore.Block>> blocks = files.blocks(directory);
    List<Split> splits = new ArrayList<>();
    for (GraphManifest.Part part : manifest.parts()) {
      String file = directory + "/" + part.file();
      long start = 0;
      for (GraphManifest.Frame frame : part.frames()) {
        List<String> hosts = hostsAt(start, blocks.getOrDefault(file, List.of()));
        long cost = (long) COST_PER_BYTE * frame.bytes();
        String version = Integer.toString(frame.checksum());
        splits.add(new Split(file, start, start + frame.bytes(), cost, version, hosts));
        start += frame.bytes();
      }
      if (sizes.getOrDefault(part.file(), 0L) != start) {
        throw GraphManifest.damaged(
            file, sizes.containsKey(part.file()) ? "has the wrong size" : "is missing");
      }
    }
    return splits;
  }

  /** What reading the ids in their first form found out about their type. */
  public ReadSummary summary() {
    long idBits =
        manifest.parts().stream().mapToLong(GraphManifest.Part::idBits).reduce(0, (a, b) -> a | b);
    return ReadSummary.ofIds(manifest.idType(), idBits, directory);
  }

  /**
   * Hands over a split's rows in order.
   *
   * @param rows may change each batch
   */
  public static void read(Split split, FileStore files, boolean weighted, Consumer<RowBatch> rows)
      throws IOException {
    int bytes = Math.toIntExact(split.end() - split.start());
    GraphManifest.Frame frame = new GraphManifest.Frame(bytes, Integer.parseInt(split.version()));
    readBlocks(frame.open(files, split.location(), split.start()), weighted, rows);
  }

  /** The same from a frame's content, up to the length 0. It closes the stream. */
  public static void readBlocks(InputStream content, boolean weighted, Consumer<RowBatch> rows)
      throws IOException {
    RowBlocks codec = new RowBlocks();
    RowBatch batch = new RowBatch(weighted);
    try (var in = new DataInputStream(content)) {
      for (int length = in.readInt(); length > 0; length = in.readInt()) {
        byte[] block = codec.buffer(length + RowBlocks.PADDING);
        in.readFully(block, 0, length);
        codec.decode(block, length, true, batch);
        rows.accept(batch);
      }
    }
  }

  private static List<String> hostsAt(long offset, List<FileStore.Block> blocks) {
    return blocks.stream()
        .filter(block -> block.end() > offset)
        .findFirst()
        .map(FileStore.Block::hosts)
        .orElse(List.of());
  }
}
