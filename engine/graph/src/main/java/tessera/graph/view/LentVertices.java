package tessera.graph.view;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import tessera.core.kernel.loan.LendableInput;
import tessera.core.kernel.view.KernelRun;
import tessera.graph.ids.IdIndex;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.RoutingTable;
import tessera.graph.layout.Vertices;

/** Lends a partition's vertices, without their edges. */
record LentVertices(LocalGraph local, BiFunction<EdgePartition, KernelRun, Object> views)
    implements LendableInput {
  /** Each less its index, so that consecutive ids take no room. */
  private static final int IDS = 0;

  /** Twice each, and one more if there are {@link #WEIGHTS}. */
  private static final int DEGREES = 1;

  private static final int WEIGHTS = 2;

  @Override
  public int keys(int partition) {
    return local.partition(partition).vertices().count();
  }

  @Override
  public IntToLongFunction column(int partition, int column) {
    Vertices vertices = local.partition(partition).vertices();
    int weighted = vertices.hasWeights() ? 1 : 0;
    return switch (column) {
      case IDS -> index -> vertices.id(index) - index;
      case DEGREES -> index -> 2 * vertices.outDegree(index) + weighted;
      default -> index -> Double.doubleToRawLongBits(vertices.outWeight(index));
    };
  }

  /** The degrees in three forms at once. */
  @Override
  public int bytesPerKey() {
    return Long.BYTES + Integer.BYTES + Character.BYTES;
  }

  @Override
  public Object view(KernelRun run, IntFunction<long[]> columns) {
    var partition =
        new EdgePartition(
            run.partition(), 0, verticesOf(columns), List.of(), null, new RoutingTable());
    return views.apply(partition, run);
  }

  private static Vertices verticesOf(IntFunction<long[]> columns) {
    IdIndex ids = idsOf(columns.apply(IDS));
    long[] coded = columns.apply(DEGREES);
    int[] degrees = new int[coded.length];
    Map<Integer, Long> huge = new HashMap<>();
    for (int index = 0; index < degrees.length; index++) {
      degrees[index] = (int) Math.min(coded[index] >>> 1, Integer.MAX_VALUE);
      if (degrees[index] == Integer.MAX_VALUE) {
        huge.put(index, coded[index] >>> 1);
      }
    }
    double[] weights =
        coded.length > 0 && (coded[0] & 1) != 0
            ? Arrays.stream(columns.apply(WEIGHTS)).mapToDouble(Double::longBitsToDouble).toArray()
            : null;
    return new Vertices(ids, degrees, huge, weights);
  }

  private static IdIndex idsOf(long[] ids) {
    Arrays.setAll(ids, index -> ids[index] + index);
    return new IdIndex(ids, ids.length);
  }
}
