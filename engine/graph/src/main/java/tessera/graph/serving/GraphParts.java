package tessera.graph.serving;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.saved.Parts;
import tessera.core.spi.InputRules;
import tessera.core.spi.ReadOnlyFileStore;
import tessera.core.step.SavedInput;
import tessera.graph.Graph;
import tessera.graph.saved.GraphManifest;
import tessera.graph.serving.GraphForm.Description;
import tessera.graph.serving.GraphForm.Summary;
import tessera.protocol.Wire;

/** Shows the parts of a serving job's graph as the directory of a saved graph. */
final class GraphParts extends ReadOnlyFileStore {
  /** A range of a part. */
  private record File(int partition, long start, long end) {}

  private record Contents(byte[] manifest, Map<String, File> files) {}

  final String directory;
  private final Graph graph;
  private final Parts parts;
  private volatile @Nullable Contents contents;

  GraphParts(Graph graph, Parts parts) {
    this.graph = graph;
    this.parts = parts;
    directory = "/saved-input-" + graph.index();
  }

  static String rowsOf(int partition) {
    return "rows-" + partition;
  }

  static String namesOf(int partition) {
    return "names-" + partition;
  }

  Description description() {
    return Wire.decode(Description.class, parts.saved().description());
  }

  /** What is saved never changes, so threads that race here find the same. */
  private Contents contents() {
    Contents known = contents;
    if (known != null) {
      return known;
    }
    Description whole = description();
    if (graph.input().weighted() && !whole.weighted()) {
      throw new BadInputException(
          "the job's code asks for the weights of \"%s\", but the job saved that input without them when it began"
              .formatted(graph.name()));
    }
    Map<String, File> files = new TreeMap<>();
    files.put(directory + "/_SUCCESS", new File(0, 0, 0));
    List<GraphManifest> manifests = new ArrayList<>();
    for (SavedInput.Part part : parts.saved().parts()) {
      Summary summary = Wire.decode(Summary.class, part.summary());
      int partition = manifests.size();
      manifests.add(summary.manifest());
      files.put(directory + "/" + rowsOf(partition), new File(partition, 0, summary.rowBytes()));
      files.put(
          directory + "/" + namesOf(partition),
          new File(partition, summary.rowBytes(), part.bytes()));
    }
    known =
        new Contents(GraphManifest.of(whole.vertices(), whole.edges(), manifests).encode(), files);
    contents = known;
    return known;
  }

  @Override
  public InputRules rules() {
    return description().rules();
  }

  private String manifestLocation() {
    return directory + "/" + GraphManifest.FILE;
  }

  @Override
  public Optional<Entry> describe(String location) {
    if (location.equals(directory)) {
      return Optional.of(new Entry(location, true, 0, ""));
    } else if (location.equals(manifestLocation())) {
      return Optional.of(new Entry(location, false, contents().manifest.length, ""));
    }
    return Optional.ofNullable(contents().files.get(location))
        .map(file -> new Entry(location, false, file.end - file.start, ""));
  }

  @Override
  public List<Entry> list(String location) {
    if (!location.equals(directory)) {
      return List.of();
    }
    List<String> all = new ArrayList<>(contents().files.keySet());
    all.add(manifestLocation());
    return all.stream().sorted().flatMap(file -> describe(file).stream()).toList();
  }

  @Override
  public Map<String, List<Block>> blocks(String location) {
    Map<String, List<Block>> blocks = new TreeMap<>();
    contents()
        .files
        .forEach(
            (name, file) -> {
              List<String> hosts = List.of(parts.hostOf(file.partition));
              blocks.put(name, List.of(new Block(file.end - file.start, hosts)));
            });
    return blocks;
  }

  @Override
  public Reader open(String location) throws IOException {
    long bytes = describe(location).orElseThrow(() -> new NoSuchFileException(location)).bytes();
    File file = contents().files.get(location);
    return new Reader() {
      @Override
      public int read(long position, byte[] into, int offset, int most) throws IOException {
        int length = Math.clamp(bytes - position, 0, most);
        if (length > 0 && file == null) {
          System.arraycopy(contents().manifest, (int) position, into, offset, length);
        } else if (length > 0 && file != null) {
          long start = file.start + position;
          try (InputStream in = parts.read(file.partition, start, start + length)) {
            return in.readNBytes(into, offset, length);
          }
        }
        return length;
      }

      @Override
      public void close() {}
    };
  }
}
