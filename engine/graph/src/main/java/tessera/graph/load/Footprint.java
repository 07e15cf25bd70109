package tessera.graph.load;

import java.util.Locale;
import tessera.api.BadInputException;
import tessera.graph.GraphInput;
import tessera.protocol.Placement;

/** A lower bound on the heap that a graph needs, and the refusal of one that cannot fit. */
record Footprint(GraphInput input, boolean hasWeights, long edges, long vertices) {
  /** A degree, and two versions of one table. */
  private static final int VERTEX_BYTES = 18;

  private static final double USABLE_HEAP = 0.9;

  /** Refuses a graph of which some worker could not hold its share. */
  void check(Placement placement) {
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
                "%s: about %,d edges need at least %s of memory and the workers have %s"
                    + " (one needs %s and has %s): add workers or give them more memory",
                input.location(),
                edges,
                size(needed),
                size(total),
                size(share),
                size(heap)));
      }
    }
  }

  /** Whether the workers have so little to spare that none should get much over its share. */
  boolean isTight(Placement placement) {
    return 2.5 * needed() > placement.machines().stream().mapToLong(each -> each.heapBytes()).sum();
  }

  private double needed() {
    int weight = hasWeights ? Double.BYTES : 0;
    int edgeBytes =
        (input.use() == GraphInput.Use.FOLLOW ? 0 : Character.BYTES + weight)
            + (input.use() == GraphInput.Use.SEND_ALONG ? 0 : Integer.BYTES + weight);
    return (edges * edgeBytes + vertices * VERTEX_BYTES) / USABLE_HEAP;
  }

  private static String size(double bytes) {
    return bytes < 1 << 30
        ? String.format(Locale.ROOT, "%.0f MiB", bytes / (1 << 20))
        : String.format(Locale.ROOT, "%.1f GiB", bytes / (1 << 30));
  }
}
