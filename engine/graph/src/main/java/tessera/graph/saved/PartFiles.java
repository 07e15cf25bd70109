package tessera.graph.saved;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.ReadOnlyFileStore;
import tessera.core.stage.Block;
import tessera.graph.Graph;

/**
 * Shows a graph that is held as <em>parts</em> as the directory of a saved graph. A part begins
 * with one partition's file of rows, and then has its file of names.
 */
public abstract class PartFiles extends ReadOnlyFileStore {
  /** Where a part's two files end, and a manifest that lists it alone, if it has anything. */
  public record Part(long rowsEnd, long namesEnd, GraphManifest manifest) {}

  /** The parts are by partition. */
  public record Whole(long vertices, long edges, List<Part> parts) {}

  /** A range of a part. */
  private record File(int partition, long start, long end) {}

  private record Contents(byte[] manifest, Map<String, File> files) {}

  public final String directory;
  private volatile @Nullable Contents contents;

  protected PartFiles(String directory) {
    this.directory = directory;
  }

  /** Writes a partition's rows and then its names, as {@link Import#save} does. */
  public static GraphManifest write(
      Graph.View own,
      boolean weighted,
      Supplier<LongStream> named,
      int partition,
      Supplier<PageWriter> rows,
      Supplier<PageWriter> names) {
    return Import.save(
        own,
        weighted,
        named,
        new Import.File("rows-" + partition, rows),
        new Import.File("names-" + partition, names));
  }

  /** The bytes of rows in the part that has this manifest. */
  public static long rowBytes(GraphManifest manifest) {
    return manifest.parts().stream()
        .flatMap(each -> each.frames().stream())
        .mapToLong(GraphManifest.Frame::bytes)
        .sum();
  }

  /** It is asked for when a file is first looked at. */
  protected abstract Whole whole();

  /** What the load that made the graph counted, if that is kept. */
  protected Map<String, Long> counts() {
    return Map.of();
  }

  /** The machines on which a part is read most cheaply. */
  protected abstract List<String> hostsOf(int partition);

  /** At least this range of a part. */
  protected abstract InputStream readPart(int partition, long start, long end);

  /** What is saved never changes, so threads that race here find the same. */
  private Contents contents() {
    Contents known = contents;
    if (known != null) {
      return known;
    }
    Whole whole = whole();
    Map<String, File> files = new TreeMap<>();
    files.put(directory + "/_SUCCESS", new File(0, 0, 0));
    for (int partition = 0; partition < whole.parts.size(); partition++) {
      Part part = whole.parts.get(partition);
      files.put(directory + "/rows-" + partition, new File(partition, 0, part.rowsEnd));
      files.put(
          directory + "/names-" + partition, new File(partition, part.rowsEnd, part.namesEnd));
    }
    List<GraphManifest> manifests = whole.parts.stream().map(Part::manifest).toList();
    known = new Contents(GraphManifest.of(whole.vertices, whole.edges, manifests).encode(), files);
    contents = known;
    return known;
  }

  private String manifestLocation() {
    return directory + "/" + GraphManifest.FILE;
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    return find(location);
  }

  private Optional<Entry> find(String location) {
    if (location.equals(directory)) {
      return Optional.of(new Entry(location, true, 0, ""));
    } else if (location.equals(manifestLocation())) {
      return Optional.of(new Entry(location, false, contents().manifest.length, ""));
    }
    return Optional.ofNullable(contents().files.get(location))
        .map(file -> new Entry(location, false, file.end - file.start, ""));
  }

  @Override
  public List<Entry> list(String location) throws IOException {
    if (!location.equals(directory)) {
      return List.of();
    }
    List<String> all = new ArrayList<>(contents().files.keySet());
    all.add(manifestLocation());
    return all.stream().sorted().flatMap(file -> find(file).stream()).toList();
  }

  @Override
  public Map<String, List<Block>> blocks(String location) throws IOException {
    Map<String, List<Block>> blocks = new TreeMap<>();
    contents()
        .files
        .forEach(
            (name, file) -> {
              List<String> hosts = hostsOf(file.partition);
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
          try (InputStream in = readPart(file.partition, start, start + length)) {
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
