package tessera.graph.layout;

import java.util.List;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;

/**
 * The files that hold a group's blocks, in the order in which they deserve room on the heap.
 *
 * @param routes the routing tables of its partitions, which are read in small blocks in no order
 * @param edges what every round reads, mostly in the order in which it was written
 * @param seldomRead the keys, and the edges to sinks
 */
public record GroupFiles(LocalFile routes, LocalFile edges, LocalFile seldomRead) {
  /** Empty files, of which about so many bytes may stay on the heap. */
  public static GroupFiles create(LocalFiles files, long expectedBytes, long heapBytes) {
    if (expectedBytes > heapBytes) {
      // A crawl takes under half of what is expected. The routes come last, when a load's buffers
      // are free, so their quarter is lent meanwhile. If all is too much, this goes to the disk
      // first.
      long seldomRead = expectedBytes <= 2 * heapBytes ? heapBytes / 4 : 0;
      return new GroupFiles(
          files.create(heapBytes / 4), files.create(heapBytes / 4 * 3), files.create(seldomRead));
    }
    // The expectation may be far too low, if there are nearly as many keys as edges.
    List<LocalFile> shared = files.createSharing(3, heapBytes);
    return new GroupFiles(shared.get(0), shared.get(1), shared.get(2));
  }

  /** For blocks that are only on their way. */
  public static GroupFiles allIn(LocalFile file) {
    return new GroupFiles(file, file, file);
  }

  public LocalFile forEdges(boolean toSinks) {
    return toSinks ? seldomRead : edges;
  }

  public void close() {
    all().forEach(LocalFile::close);
  }

  List<LocalFile> all() {
    return List.of(routes, edges, seldomRead);
  }
}
