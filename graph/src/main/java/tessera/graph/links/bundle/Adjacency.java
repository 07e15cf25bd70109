package tessera.graph.links.bundle;

import org.jspecify.annotations.Nullable;
import tessera.graph.Graph;
import tessera.graph.links.packed.Run;

/** One partition's links by source slot, for kernels that follow them a page at a time. */
final class Adjacency {
  /** Where each slot's links begin, once all have been added. The spare slot has none. */
  private final int[] starts;

  private final int[] lowHalves;

  /** Absent if no id needs more than 32 bits. */
  private final int @Nullable [] highHalves;

  private final double @Nullable [] weights;

  Adjacency(Sources sources, boolean wideIds, boolean weighted) {
    starts = new int[sources.count() + 2];
    for (int source = 0; source < sources.count(); source++) {
      starts[sources.slots()[source]] = sources.degrees()[source];
    }
    // For now each slot's end: adding links moves it back to the start.
    for (int slot = 1; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    int links = starts[starts.length - 1];
    lowHalves = new int[links];
    highHalves = wideIds ? new int[links] : null;
    weights = weighted ? new double[links] : null;
  }

  void add(int[] slots, long[][] columns, int count) {
    long[] targets = columns[Run.TARGET];
    for (int i = 0; i < count; i++) {
      int link = --starts[slots[i]];
      lowHalves[link] = (int) targets[i];
      if (highHalves != null) {
        highHalves[link] = (int) (targets[i] >>> Integer.SIZE);
      }
      if (weights != null) {
        weights[link] = Double.longBitsToDouble(columns[Run.WEIGHT][i]);
      }
    }
  }

  void forEachEdge(int slot, Graph.EdgeVisitor visitor) {
    for (int link = starts[slot], end = starts[slot + 1]; link < end; link++) {
      long high = highHalves == null ? 0 : (long) highHalves[link] << Integer.SIZE;
      visitor.visit(
          high | Integer.toUnsignedLong(lowHalves[link]), weights == null ? 1 : weights[link]);
    }
  }

  long bytes() {
    int each = 4 + (highHalves == null ? 0 : 4) + (weights == null ? 0 : 8);
    return 4L * starts.length + (long) each * lowHalves.length;
  }
}
