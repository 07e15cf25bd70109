package tessera.graph.layout;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A group's external edges to consecutive keys, few enough for their totals to stay in the cache.
 * Edges are sorted by <em>tile</em>: the block that their source is in. A round gives the target
 * block a <em>bin</em> with an entry for each edge.
 *
 * @param keys the targets; their totals are numbered from 0 in this order
 * @param tileStarts where each tile's edges begin, and where the last one's end
 * @param slots each edge's source in its block
 * @param targets the number of each edge's total
 * @param hubRows for each block of hubs, the edges from it, which need no bin
 */
public record TargetBlock(
    List<KeyBlock> keys,
    int[] tileStarts,
    char[] slots,
    char[] targets,
    double @Nullable [] weights,
    List<List<GroupedRows>> hubRows) {

  /** Its "sources" are the totals of the group's popular targets. Source blocks' tiles follow. */
  public static final int POPULAR_TILE = 0;

  public int binEntries() {
    return slots.length;
  }

  public int keyCount() {
    return keys.stream().mapToInt(KeyBlock::count).sum();
  }

  /** The binning phase, for one tile. The length of the values is a power of two. */
  public void bin(int tile, long[] values, EdgeFold combiner, long[] bins, int binStart) {
    int from = tileStarts[tile];
    int to = tileStarts[tile + 1];
    if (combiner.weighted()) {
      binWeighted(from, to, values, combiner, bins, binStart);
      return;
    }
    char[] sources = slots;
    int mask = values.length - 1;
    for (int edge = from; edge < to; edge++) {
      bins[binStart + edge] = values[sources[edge] & mask];
    }
  }

  /** The binning phase for entries of 4 bytes. */
  public void bin(int tile, int[] entries, int[] bins, int binStart) {
    char[] sources = slots;
    int mask = entries.length - 1;
    int to = tileStarts[tile + 1];
    for (int edge = tileStarts[tile]; edge < to; edge++) {
      bins[binStart + edge] = entries[sources[edge] & mask];
    }
  }

  /** The accumulation phase. The length of the totals is a power of two. */
  public void accumulate(long[] bins, int binStart, EdgeFold combiner, long[] totals) {
    char[] numbers = targets;
    int mask = totals.length - 1;
    if (combiner.isSum()) {
      for (int edge = 0; edge < numbers.length; edge++) {
        totals[numbers[edge] & mask] += bins[binStart + edge];
      }
    } else {
      for (int edge = 0; edge < numbers.length; edge++) {
        totals[numbers[edge]] = combiner.fold().apply(totals[numbers[edge]], bins[binStart + edge]);
      }
    }
  }

  /** The same edges, for the same keys numbered otherwise. */
  public TargetBlock withKeys(List<KeyBlock> renumbered) {
    return new TargetBlock(renumbered, tileStarts, slots, targets, weights, hubRows);
  }

  long bytes() {
    return 4L * tileStarts.length
        + (weights == null ? 4L : 12L) * slots.length
        + hubRows.stream().flatMap(List::stream).mapToLong(GroupedRows::bytes).sum()
        + keys.stream().mapToLong(KeyBlock::bytes).sum();
  }

  private void binWeighted(
      int from, int to, long[] values, EdgeFold combiner, long[] bins, int binStart) {
    double[] factors = Objects.requireNonNull(weights);
    if (combiner.isSum()) {
      double scale = combiner.scale();
      for (int edge = from; edge < to; edge++) {
        bins[binStart + edge] = EdgeFold.weigh(values[slots[edge]], factors[edge], scale);
      }
    } else {
      for (int edge = from; edge < to; edge++) {
        bins[binStart + edge] = combiner.weigh(values[slots[edge]], factors[edge]);
      }
    }
  }
}
