package tessera.graph.exchange;

import java.util.Arrays;
import java.util.List;
import tessera.core.step.TaskThread;

/**
 * Bins with 4 bytes an entry, for an exact sum along the unweighted edges of a large graph.
 *
 * <p>All the values of a round add up to at most 2^61 units, so at most 2^31 edges can carry a
 * value of 2^30 or more. An even entry is a smaller value, doubled. An odd entry says where a large
 * value is kept: 15 bits for its source's tile, and 16 for its position among that tile's large
 * values. Any value is therefore passed on exactly, and a large one costs only time.
 */
final class NarrowBins implements Bins {
  private static final int TILE_SHIFT = 1 + Character.SIZE;

  private final int[][] arrays;
  private final long[][] largeByTile;

  /** The entry for each slot of the tile that a thread is copying. */
  private final int[][] entriesByThread;

  /** The number of slots is a power of two, and more than any tile has sources. */
  NarrowBins(List<Integer> lengths, int tiles, int threads, int slots) {
    arrays = lengths.stream().map(int[]::new).toArray(int[][]::new);
    largeByTile = new long[tiles][0];
    entriesByThread = new int[threads][slots];
  }

  @Override
  public void fill(int tile, long[] bySlot, int sources, List<Bin> bins, TaskThread thread) {
    int[] entries = entriesByThread[thread.index()];
    int large = 0;
    for (int slot = narrow(bySlot, 1, sources, entries);
        slot <= sources;
        slot = narrow(bySlot, slot + 1, sources, entries)) {
      if (large == largeByTile[tile].length) {
        largeByTile[tile] = Arrays.copyOf(largeByTile[tile], Math.min(sources, 2 * large + 8));
      }
      largeByTile[tile][large] = bySlot[slot];
      entries[slot] = tile << TILE_SHIFT | large++ << 1 | 1;
    }
    for (Bin bin : bins) {
      bin.block().bin(tile, entries, arrays[bin.array()], bin.start());
    }
  }

  @Override
  public void accumulate(Bin bin, long[] totals) {
    char[] targets = bin.block().targets();
    int[] entries = arrays[bin.array()];
    int start = bin.start();
    int mask = totals.length - 1;
    for (int edge = 0; edge < targets.length; edge++) {
      int entry = entries[start + edge];
      totals[targets[edge] & mask] +=
          (entry & 1) == 0 ? entry >> 1 : largeByTile[entry >>> TILE_SHIFT][(char) (entry >>> 1)];
    }
  }

  /** Without the large values, which are few. */
  @Override
  public long bytes() {
    long entries = Arrays.stream(arrays).mapToLong(array -> array.length).sum();
    return Integer.BYTES * (entries + (long) entriesByThread.length * entriesByThread[0].length);
  }

  /** Makes entries up to the first large value, and returns its slot, or the one after the last. */
  private static int narrow(long[] values, int firstSlot, int lastSlot, int[] entries) {
    int slot = firstSlot;
    for (; slot <= lastSlot; slot++) {
      int entry = (int) values[slot] << 1;
      if (entry >> 1 != values[slot]) {
        break;
      }
      entries[slot] = entry;
    }
    return slot;
  }
}
