package tessera.graph.exchange;

import java.util.Arrays;
import java.util.List;
import tessera.core.step.TaskThread;
import tessera.graph.layout.EdgeFold;
import tessera.graph.layout.TargetBlock;

/**
 * The memory through which propagation blocking passes a value for each external edge. Several
 * threads may use it at once, for different tiles or different bins.
 */
sealed interface Bins permits Bins.Wide, NarrowBins {
  /**
   * A target block, and where its bin is.
   *
   * @param histories for each of its blocks of keys; empty where totals are sent as they are
   */
  record Bin(TargetBlock block, int array, int start, List<char[]> histories) {}

  /** Copies the values of one tile's sources, which have the slots from 1, to these bins. */
  void fill(int tile, long[] bySlot, int sources, List<Bin> bins, TaskThread thread);

  /** Merges a bin's entries into its target block's totals. */
  void accumulate(Bin bin, long[] totals);

  long bytes();

  /** Bins with 8 bytes an entry, for any merge. */
  final class Wide implements Bins {
    private final long[][] arrays;
    private final EdgeFold combiner;

    Wide(List<Integer> lengths, EdgeFold combiner) {
      this.combiner = combiner;
      arrays = lengths.stream().map(long[]::new).toArray(long[][]::new);
    }

    @Override
    public void fill(int tile, long[] bySlot, int sources, List<Bin> bins, TaskThread thread) {
      // The totals of popular targets have been weighed already.
      EdgeFold along = tile == TargetBlock.POPULAR_TILE ? combiner.unweighted() : combiner;
      for (Bin bin : bins) {
        bin.block.bin(tile, bySlot, along, arrays[bin.array], bin.start);
      }
    }

    @Override
    public void accumulate(Bin bin, long[] totals) {
      bin.block.accumulate(arrays[bin.array], bin.start, combiner, totals);
    }

    @Override
    public long bytes() {
      return Long.BYTES * Arrays.stream(arrays).mapToLong(array -> array.length).sum();
    }
  }
}
