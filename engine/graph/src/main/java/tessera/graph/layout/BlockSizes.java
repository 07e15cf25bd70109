package tessera.graph.layout;

/**
 * The sizes that shape the layout. Users never set them; tests do, so that small graphs take the
 * paths that large ones would.
 *
 * @param blockVertices the most sources in a source block, and keys in a target block
 * @param bucketEdges how many edges are sorted at once while loading
 * @param hubBlocks how many blocks of sources a group treats as hubs
 * @param mirrorDegree the least out-degree of a source that is mirrored
 * @param leastBinEntries so many external edges are always binned in one pass
 * @param narrowBinEdges a graph with so many edges passes exact sums through bins of 4 bytes
 */
public record BlockSizes(
    int blockVertices,
    int bucketEdges,
    int hubBlocks,
    int mirrorDegree,
    int leastBinEntries,
    long narrowBinEdges) {
  /** Slots have 16 bits, and count from 1. */
  public static final BlockSizes DEFAULT =
      new BlockSizes(65_535, 768 << 10, 2, 1 << 18, 1 << 22, 1L << 34);
}
