package tessera.bench;

import java.io.IOException;
import java.nio.LongBuffer;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;

/** The edges of a generated {@code web} graph, in memory. */
record Crawl(long[] sources, long[] targets) {
  /** Further than this, a target is taken to be on another site. */
  private static final long REACH = 1 << 19;

  static Crawl of(int edges) throws IOException {
    LongBuffer sources = LongBuffer.allocate(edges);
    LongBuffer targets = LongBuffer.allocate(edges);
    EdgeReader source = Storage.links(Storage.files());
    for (Split split : source.split(FileInput.of("generated:web?seed=1&links=" + edges), 1 << 30)) {
      source.read(
          split,
          EdgeReader.Columns.LINKS,
          (from, to, _, count) -> {
            sources.put(from, 0, count);
            targets.put(to, 0, count);
          });
    }
    return new Crawl(sources.array(), targets.array());
  }

  /** An edge's target, or its source if it leaves the site. */
  long nearbyTarget(int edge) {
    return Math.abs(targets[edge] - sources[edge]) < REACH ? targets[edge] : sources[edge];
  }
}
