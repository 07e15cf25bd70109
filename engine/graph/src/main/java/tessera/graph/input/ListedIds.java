package tessera.graph.input;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import tessera.api.ByteSlice;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.edges.EdgeReader;
import tessera.formats.urls.NormalUrls;
import tessera.graph.GraphInput;

/**
 * How a graph with text ids reads the ids that a user lists or types. The same bytes must be the
 * same id among the edges, the removed pages and the seeds.
 */
public record ListedIds(GraphInput graph, FileStore store) {

  /** A split of a list, with the syntax of the edges, and what is said of their header. */
  public Split withSyntax(Split split) {
    FileInput links = graph.files();
    return store.rules().isFirst()
        ? split
        : split.withCsvOptionsOf(
            store.rules().isEarlier() ? links.withHeader(FileInput.Header.ABSENT) : links);
  }

  /** In the driver: the splits of a list, with that syntax and their dialects. */
  public List<Split> bind(EdgeReader reader, FileInput list, List<Split> splits)
      throws IOException {
    List<Split> alike = splits.stream().map(this::withSyntax).toList();
    return reader.bind(list, alike, EdgeReader.Columns.IDS, /* textIds= */ true);
  }

  /** The name that the graph has for a vertex which a user spells so, such as a host. */
  public byte[] name(byte[] text, int start, int end) {
    ByteSlice spelt = new ByteSlice().set(text, start, end - start);
    if (graph.edgeOptions().links().reading().normalize()
        && graph.edgeOptions().grouping().isEmpty()) {
      NormalUrls.normalize(spelt);
    }
    ByteSlice name = graph.edgeOptions().grouping().map(by -> by.named(spelt)).orElse(spelt);
    return Arrays.copyOfRange(name.array(), name.offset(), name.offset() + name.length());
  }
}
