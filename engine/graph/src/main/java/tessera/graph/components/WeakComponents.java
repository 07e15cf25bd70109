package tessera.graph.components;

import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

/**
 * Weakly connected components, for a job to call on any graph whose edges can be followed. For a
 * directed one it builds a copy with the edges both ways.
 */
public final class WeakComponents {
  /** What to declare an undirected graph with. */
  public static final Graph.Reservation MEMORY = LocalComponents.MEMORY;

  private final LongTable labels;
  private final Multistep components;
  private final Consumer<Controller> prepare;
  private final Kernel<Multistep.Relabelling> label;

  private WeakComponents(
      Tables tables, Graph graph, Graph undirected, Consumer<Controller> prepare) {
    this.prepare = prepare;
    String prefix = graph.name() + "-components";
    labels = tables.longs(prefix, graph.vertices(), Merge.max());
    components = new Multistep(tables, prefix + "-", undirected);
    label =
        tables.kernel(
            prefix + "-label",
            Codec.ofRecord(Multistep.Relabelling.class),
            (partition, pivot) -> {
              Graph.View own = partition.of(undirected);
              IntToLongFunction found = components.labels(partition, pivot);
              partition.clear(labels);
              for (int index = 0; index < own.size(); index++) {
                partition.of(labels).update(own.idAt(index), found.applyAsLong(index));
              }
            });
  }

  /** Adds its tables and kernels to a job's. */
  public static WeakComponents declare(Tables tables, Graph graph) {
    if (!graph.input().use().follows()) {
      throw new IllegalArgumentException("components need GraphInput.Use.FOLLOW or BOTH");
    } else if (graph.input().undirected()) {
      return new WeakComponents(tables, graph, graph, _ -> {});
    }
    var edges = BuiltGraph.Edges.of(GraphInput.Use.FOLLOW).bothWays().distinct();
    BuiltGraph copy = BuiltGraph.declare(tables, graph.name() + "-both-ways", edges, MEMORY);
    var add =
        tables.kernel(graph.name() + "-copy", partition -> copy.builder(partition).addAll(graph));
    return new WeakComponents(
        tables,
        graph,
        copy.graph(),
        controller -> {
          controller.pass(add);
          copy.build(controller);
        });
  }

  /**
   * After {@link #run}: for each vertex, the smallest id in its component. The ids of a directed or
   * built graph are compared as unsigned numbers.
   */
  public LongTable labels() {
    return labels;
  }

  /** Finds the components of the graph as it is now. */
  public void run(Controller controller) {
    prepare.accept(controller);
    controller.pass(label, components.run(controller));
  }
}
