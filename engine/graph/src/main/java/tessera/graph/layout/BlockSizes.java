package tessera.graph.layout;

/**
 * The sizes that shape the layout. Users never set them; tests do, so that small graphs take the
 * paths that large ones would.
 *
 * @param blockVertices the most slots in a source block, and keys in a target block
 * @param sortedEdges the most edges that are sorted at once while loading
 * @param hubBlocks how many blocks of sources a group treats as hubs
 * @param mirrorDegree the least out-degree of a source that is mirrored
 * @param leastBinEntries so many external edges are binned in one pass, unless the heap is tiny
 */
public record BlockSizes(
    int blockVertices, int sortedEdges, int hubBlocks, int mirrorDegree, int leastBinEntries) {
  /** Slots have 16 bits. */
  public static final BlockSizes DEFAULT = new BlockSizes(1 << 16, 768 << 10, 2, 1 << 18, 1 << 22);

  /** What a thread holds for each edge that it sorts, at most. */
  private static final int SORTED_EDGE_BYTES = 96;

  /** The most sources in a source block. Its other slots are for {@link SharedLists}. */
  public int blockSources() {
    return blockVertices - blockVertices / 8;
  }

  /** What a thread holds for sorting, at most. */
  public long sortBytes() {
    return (long) SORTED_EDGE_BYTES * sortedEdges;
  }

  /** The same, if need be with fewer edges sorted at once, for a thread that has so many bytes. */
  public BlockSizes within(long threadBytes) {
    int affordable = Math.clamp(threadBytes / SORTED_EDGE_BYTES, 1 << 14, Integer.MAX_VALUE);
    int sorted = Math.min(sortedEdges, affordable);
    return new BlockSizes(blockVertices, sorted, hubBlocks, mirrorDegree, leastBinEntries);
  }
}
