package tessera.jobs.components;

import tessera.api.Codec;
import tessera.api.Derived;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;

/**
 * Labels every vertex with the smallest id in its weak component.
 *
 * <p>Each partition first finds its {@link LocalComponents}, whose roots hold their labels. Then,
 * until no label falls, a root whose label fell sends it along the edges of its boundary vertices,
 * and each receiver passes it to its own root. Only local components with no smaller neighbour
 * start with a label. The one that holds a component's smallest vertex always does.
 */
public final class Components implements Job {
  private static final int LABELS_PER_BATCH = 1 << 14;

  @Override
  public Program declare(Tables tables, Options options) {
    Graph links =
        Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW).bothWays());
    LongTable labels = tables.longs("labels", links.vertices(), Merge.min());
    Derived<LocalComponents> localComponents =
        tables.derived("islands", partition -> new LocalComponents(partition.of(links)));
    LongAggregate changed = tables.longAggregate("changed", Merge.sum());
    Output output = tables.output();

    Kernel<Codec.Nothing> seed =
        tables.kernel(
            "seed",
            partition -> {
              Graph.View own = partition.of(links);
              LocalComponents local = partition.get(localComponents);
              for (int place = 0; place < own.size(); place++) {
                int root = local.rootOf(place);
                long key = local.keyOf(own.idAt(place));
                // Negative ids come after the others, so the root's need not be the smallest.
                if (local.mayHoldMinimum(root) && key <= local.keyOf(own.idAt(root))) {
                  partition.of(labels).update(own.idAt(root), key);
                }
              }
            });
    Kernel<Codec.Nothing> spread =
        tables.kernel(
            "spread",
            partition -> {
              Graph.View own = partition.of(links);
              LocalComponents local = partition.get(localComponents);
              LongTable.View table = partition.of(labels);
              table.forEachChanged(
                  (page, label) -> {
                    partition.update(changed, 1);
                    offer(own, local, table, own.indexOf(page), label);
                  });
            });
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition ->
                write(
                    partition.of(links),
                    partition.get(localComponents),
                    partition.of(labels),
                    partition.of(output)));

    return controller -> {
      controller.pass(seed);
      controller.loop(
          Codec.BOOLEAN,
          true,
          unsettled -> unsettled,
          _ -> {
            controller.round(spread);
            return controller.get(changed) > 0;
          });
      controller.pass(write);
    };
  }

  private static void offer(
      Graph.View own, LocalComponents local, LongTable.View labels, int place, long label) {
    int root = local.rootOf(place);
    if (root != place) {
      labels.update(own.idAt(root), label);
      return;
    }
    local.forEachBoundaryEdge(
        own,
        root,
        (neighbour, _) -> {
          if (label < local.keyOf(neighbour) && !local.isInside(neighbour)) {
            labels.update(neighbour, label);
          }
        });
  }

  private static void write(
      Graph.View own, LocalComponents local, LongTable.View labels, Output.Lines lines) {
    VertexIds ids = own.ids();
    long[] batch = new long[Math.min(own.size(), LABELS_PER_BATCH)];
    for (int first = 0; first < own.size(); first += batch.length) {
      int count = Math.min(batch.length, own.size() - first);
      for (int i = 0; i < count; i++) {
        batch[i] = local.idOf(labels.get(own.idAt(local.rootOf(first + i))));
      }
      ids.prefetch(batch, count);
      for (int i = 0; i < count; i++) {
        ids.write(lines, own.idAt(first + i));
        ids.write(lines, batch[i]).endLine();
      }
    }
  }
}
