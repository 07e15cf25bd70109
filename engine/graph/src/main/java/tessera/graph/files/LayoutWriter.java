package tessera.graph.files;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.core.input.ArrayOutput;
import tessera.core.input.LocalFile;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.Route;
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;
import tessera.graph.layout.VertexBlock;

/** Writes the layout's records, in the order in which {@link LayoutReader} reads them. */
final class LayoutWriter {
  private final ArrayOutput out;

  LayoutWriter(ArrayOutput out) {
    this.out = out;
  }

  void partition(EdgePartition partition) throws IOException {
    partition.vertices().write(out);
    out.numbers(partition.edges());
    out.list(
        partition.blocks(),
        block -> {
          out.numbers(block.endVertex());
          sources(block.sources());
          out.list(block.internal(), this::internal);
        });
    out.nullable(partition.adjacency(), adjacency -> adjacency.write(out));
    partition.routing().write(out);
  }

  void external(ExternalEdges edges) throws IOException {
    out.numbers(edges.tiles(), edges.hubs());
    out.list(edges.targetBlocks(), this::targets);
    out.list(edges.popularRoutes(), this::routes);
    out.list(
        edges.keys(),
        keys -> {
          out.numbers(keys.partition(), keys.route(), keys.ids().count());
          out.array(keys.ids().encoded());
        });
    out.list(edges.popular(), target -> out.numbers(target.id(), target.edges()));
  }

  private void sources(SourceBlock block) throws IOException {
    out.numbers(block.tile(), block.sources());
    out.array(block.hubSlots());
    out.numbers(block.firstHub(), block.firstPopular());
    out.list(block.popularRows(), this::rows);
    out.list(
        block.mirrors(),
        mirror -> {
          out.numbers(mirror.slot());
          routes(mirror.routes());
        });
    out.nullable(
        block.lists(),
        lists -> {
          out.numbers(lists.sources());
          out.block(lists.parents(), new char[0]);
        });
    out.numbers(block.externalEdges());
  }

  private void internal(EdgePartition.InternalRows internal) throws IOException {
    out.flag(internal.toSinks());
    rows(internal.rows());
    out.flag(internal.targets() instanceof VertexBlock.Gaps);
    switch (internal.targets()) {
      case VertexBlock.Gaps(int first, var gaps) -> {
        out.numbers(first);
        out.block(gaps, new byte[0]);
      }
      case VertexBlock.Indexes(var indexes) -> out.block(indexes, new int[0]);
    }
  }

  private void targets(TargetBlock block) throws IOException {
    routes(block.routes());
    out.numbers(block.leastKey());
    out.block(block.chosenKeys(), new long[0]);
    out.block(block.tileStarts(), new int[0]);
    out.block(block.slots(), new char[0]);
    out.block(block.targets(), new char[0]);
    weights(block.weights());
    out.list(
        block.hubRows(),
        hubs -> {
          out.numbers(hubs.hubBlock(), hubs.firstKey());
          rows(hubs.rows());
        });
  }

  private void routes(List<Route> routes) throws IOException {
    out.list(
        routes,
        route -> {
          out.numbers(route.partition(), route.number());
          out.flag(route.toSinks());
          out.numbers(route.values());
        });
  }

  private void rows(GroupedRows rows) throws IOException {
    out.block(rows.pieces(), new char[0]);
    out.array(rows.ends());
    weights(rows.weights());
  }

  private void weights(LocalFile.@Nullable Block<double[]> weights) throws IOException {
    out.nullable(weights, block -> out.block(block, new double[0]));
  }
}
