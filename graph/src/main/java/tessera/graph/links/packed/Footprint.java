package tessera.graph.links.packed;

import java.util.Locale;
import tessera.api.BadInputException;
import tessera.engine.step.Placement;
import tessera.graph.GraphInput;

/**
 * The heap that links need at the peak of loading, and the refusal of those that cannot fit.
 *
 * @param packedBytes what they take as runs
 */
public record Footprint(GraphInput input, long links, long pages, long packedBytes) {
  /** Packed links take about this much if their ids are dense, and up to 16 if they are random. */
  private static final int LEAST_PACKED_BYTES = 4;

  /** An id, a degree, a slot, a value to send, keys, and three versions of one table. */
  private static final int PAGE_BYTES = 56;

  private static final double USABLE_HEAP = 0.9;

  /** The estimate is a lower bound, and a dead worker's partitions may come on top. */
  private static final double HEADROOM = 2.5;

  /** A lower bound, for links that have only been counted. */
  public static Footprint beforeReading(GraphInput input, long links) {
    return new Footprint(input, links, 0, links * LEAST_PACKED_BYTES);
  }

  /** Refuses links of which some worker could not hold its share. */
  public void check(Placement placement) {
    double needed = needed();
    int[] owned = placement.partitionCounts();
    double total = placement.machines().stream().mapToLong(Placement.Machine::heapBytes).sum();
    for (int worker = 0; worker < owned.length; worker++) {
      double share = needed * owned[worker] / placement.partitions();
      double heap = placement.machines().get(worker).heapBytes();
      if (share > heap) {
        throw new BadInputException(
            String.format(
                Locale.ROOT,
                "%s: about %,d links need at least %s of memory and the workers have %s"
                    + " (one needs %s and has %s): add workers or give them more memory",
                input.location(),
                links,
                size(needed),
                size(total),
                size(share),
                size(heap)));
      }
    }
  }

  /** The largest part of the links that each worker can be given with plenty of room to spare. */
  public double[] mostShares(Placement placement) {
    double needed = HEADROOM * Math.max(1, needed());
    return placement.machines().stream().mapToDouble(each -> each.heapBytes() / needed).toArray();
  }

  /** Stops a worker that is reading more than was expected before its heap runs out. */
  static void checkLoading(long packedBytes, long heapBytes) {
    if (packedBytes > USABLE_HEAP * heapBytes) {
      throw new BadInputException(
          "one worker's share of the links needs more than "
              + size(packedBytes / USABLE_HEAP)
              + " of memory and it has "
              + size((double) heapBytes)
              + ": add workers or give them more memory");
    }
  }

  private double needed() {
    int orders = input.use() == GraphInput.Use.BOTH ? 2 : 1;
    long held = links * orders * (Integer.BYTES + (input.weighted() ? Double.BYTES : 0));
    return (held + Math.max(packedBytes, pages * PAGE_BYTES)) / USABLE_HEAP;
  }

  private static String size(double bytes) {
    return bytes < 1 << 30
        ? String.format(Locale.ROOT, "%.0f MiB", bytes / (1 << 20))
        : String.format(Locale.ROOT, "%.1f GiB", bytes / (1 << 30));
  }
}
