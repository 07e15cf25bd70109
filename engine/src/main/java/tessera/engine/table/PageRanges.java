package tessera.engine.table;

import tessera.engine.links.bundle.Pages;

/** Where a table of links put its pages. */
public interface PageRanges {
  /** The partition where a page with this id is or would be. */
  int partitionOf(long id);

  /** The pages of a partition that this worker owns. */
  Pages pages(int partition);
}
