package tessera.graph.links.packed;

/** Deals links into bins that fit the cache, and packs a run from each bin that fills. */
public final class Bins {
  /** Takes a bin's run, which is valid only during the call. */
  public interface Outlet {
    void accept(int bin, Run run);
  }

  private static final int CACHED_LINKS = 64 << 10;

  private final int capacity;
  private final int[] sizes;
  private final long[][] staged;
  private final Run run;

  public Bins(int bins, int columns, long expectedLinks) {
    int cached = Math.clamp(CACHED_LINKS / bins, Run.MAX_LINKS / 2, Run.MAX_LINKS);
    capacity = Math.clamp(2 * expectedLinks / bins, 8, cached);
    sizes = new int[bins];
    staged = new long[columns][bins * capacity];
    run = Run.blank(columns);
  }

  /** Puts link i of the columns into bin {@code bins[i]}. */
  public void deal(long[][] columns, int[] bins, int count, Outlet outlet) {
    int next = 0;
    while (next < count) {
      next =
          staged.length == 2
              ? fillTwo(columns, bins, next, count)
              : fill(columns, bins, next, count);
      if (sizes[bins[next - 1]] == capacity) {
        empty(bins[next - 1], outlet);
      }
    }
  }

  public void flush(Outlet outlet) {
    for (int bin = 0; bin < sizes.length; bin++) {
      if (sizes[bin] > 0) {
        empty(bin, outlet);
      }
    }
  }

  /** Stops after a link that fills its bin, and returns the next link. */
  private int fill(long[][] columns, int[] bins, int from, int to) {
    for (int i = from; i < to; i++) {
      int size = sizes[bins[i]]++;
      for (int column = 0; column < staged.length; column++) {
        staged[column][bins[i] * capacity + size] = columns[column][i];
      }
      if (size + 1 == capacity) {
        return i + 1;
      }
    }
    return to;
  }

  /** As {@link #fill}, unrolled for links without weights. */
  private int fillTwo(long[][] columns, int[] bins, int from, int to) {
    long[] sources = columns[Run.SOURCE];
    long[] targets = columns[Run.TARGET];
    long[] stagedSources = staged[Run.SOURCE];
    long[] stagedTargets = staged[Run.TARGET];
    for (int i = from; i < to; i++) {
      int size = sizes[bins[i]]++;
      int at = bins[i] * capacity + size;
      stagedSources[at] = sources[i];
      stagedTargets[at] = targets[i];
      if (size + 1 == capacity) {
        return i + 1;
      }
    }
    return to;
  }

  private void empty(int bin, Outlet outlet) {
    run.pack(staged, bin * capacity, sizes[bin]);
    sizes[bin] = 0;
    outlet.accept(bin, run);
  }
}
