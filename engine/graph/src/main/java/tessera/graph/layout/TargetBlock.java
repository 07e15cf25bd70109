package tessera.graph.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;

/**
 * A group's external edges to nearby keys, few enough for their totals to stay in the cache. The
 * keys are all sources or all sinks. Edges are sorted by <em>tile</em>: the block that their source
 * is in. A round gives the target block a <em>bin</em> with an entry for each edge.
 *
 * @param routes where the totals go; they are numbered from 0 in this order
 * @param leastKey the key of total 0
 * @param chosenKeys for each route, from a new word on, a bit for each id of its {@link KeyBlock}:
 *     whether that has a total here
 * @param tileStarts where each tile's edges begin, and where the last one's end
 * @param slots each edge's source in its block
 * @param targets the number of each edge's total
 * @param hubRows the edges from hubs, which need no bin
 */
public record TargetBlock(
    List<Route> routes,
    long leastKey,
    LocalFile.Block<long[]> chosenKeys,
    LocalFile.Block<int[]> tileStarts,
    LocalFile.Block<char[]> slots,
    LocalFile.Block<char[]> targets,
    LocalFile.@Nullable Block<double[]> weights,
    List<HubRows> hubRows) {
  /** Edges from one block of hubs to the totals from {@code firstKey} on. */
  public record HubRows(int hubBlock, int firstKey, GroupedRows rows) {}

  public boolean toSinks() {
    return routes.getFirst().toSinks();
  }

  public int binEntries() {
    return slots.length();
  }

  public int edges() {
    return binEntries() + hubRows.stream().mapToInt(each -> each.rows.edges()).sum();
  }

  public int keyCount() {
    return routes.stream().mapToInt(Route::values).sum();
  }

  /** The binning phase, for a range of entries. The length of the values is a power of two. */
  public static void bin(long[] values, char[] slots, long[] bins, int from, int to) {
    int mask = values.length - 1;
    for (int entry = from; entry < to; entry++) {
      bins[entry] = values[slots[entry] & mask];
    }
  }

  /** The accumulation phase. The length of the totals is a power of two. */
  public void accumulate(
      long[] bins, int binStart, EdgeMerger merger, long[] totals, ReadBuffers buffers) {
    int edges = targets.length();
    if (merger.weighted()) {
      merger.weighAll(bins, binStart, buffers.doubles(weights), edges);
    }
    char[] numbers = buffers.chars(targets);
    int mask = totals.length - 1;
    if (merger.isSum()) {
      for (int edge = 0; edge < edges; edge++) {
        totals[numbers[edge] & mask] += bins[binStart + edge];
      }
    } else {
      for (int edge = 0; edge < edges; edge++) {
        totals[numbers[edge]] = merger.merger().apply(totals[numbers[edge]], bins[binStart + edge]);
      }
    }
  }
}
