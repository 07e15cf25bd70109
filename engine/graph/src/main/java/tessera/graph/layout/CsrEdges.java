package tessera.graph.layout;

import org.jspecify.annotations.Nullable;
import tessera.graph.Graph;

/**
 * One partition's edges in compressed sparse rows by source, for kernels that follow them a vertex
 * at a time.
 *
 * @param starts where each vertex's edges begin, and where the last one's end
 */
public record CsrEdges(int[] starts, Targets targets) {
  /**
   * The edges themselves.
   *
   * @param highHalves absent if no id needs more than 32 bits
   */
  public record Targets(int[] lowHalves, int @Nullable [] highHalves, double @Nullable [] weights) {
    public static Targets allocate(int edges, boolean wideIds, boolean weighted) {
      return new Targets(
          new int[edges], wideIds ? new int[edges] : null, weighted ? new double[edges] : null);
    }

    public void set(int edge, long target, long weightBits) {
      lowHalves[edge] = (int) target;
      if (highHalves != null) {
        highHalves[edge] = (int) (target >>> Integer.SIZE);
      }
      if (weights != null) {
        weights[edge] = Double.longBitsToDouble(weightBits);
      }
    }
  }

  void forEachEdge(int vertex, Graph.EdgeVisitor visitor) {
    int[] highHalves = targets.highHalves;
    double[] weights = targets.weights;
    for (int edge = starts[vertex], end = starts[vertex + 1]; edge < end; edge++) {
      long high = highHalves == null ? 0 : (long) highHalves[edge] << Integer.SIZE;
      visitor.visit(
          high | Integer.toUnsignedLong(targets.lowHalves[edge]),
          weights == null ? 1 : weights[edge]);
    }
  }

  long bytes() {
    int each = 4 + (targets.highHalves == null ? 0 : 4) + (targets.weights == null ? 0 : 8);
    return 4L * starts.length + (long) each * targets.lowHalves.length;
  }
}
