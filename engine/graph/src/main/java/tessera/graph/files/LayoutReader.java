package tessera.graph.files;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.core.input.ArrayInput;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.Mirror;
import tessera.graph.layout.PopularTarget;
import tessera.graph.layout.Route;
import tessera.graph.layout.RoutingTable;
import tessera.graph.layout.SharedLists;
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;
import tessera.graph.layout.VertexBlock;
import tessera.graph.layout.Vertices;

/** Reads what a {@link LayoutWriter} wrote, and puts the blocks into a group's files. */
final class LayoutReader {
  private final ArrayInput in;
  private final GroupFiles files;
  private final TaskThread thread;

  LayoutReader(ArrayInput in, GroupFiles files, TaskThread thread) {
    this.in = in;
    this.files = files;
    this.thread = thread;
  }

  EdgePartition partition(int partition, LocalGraph graph) throws IOException {
    Vertices vertices = new Vertices(in);
    return new EdgePartition(
        partition,
        in.number(),
        vertices,
        in.list(() -> new EdgePartition.Block(in.integer(), sources(), in.list(this::internal))),
        in.nullable(
            () ->
                graph
                    .createCsrEdges(partition, files.edges(), vertices.hasWeights())
                    .read(in, vertices)),
        RoutingTable.read(in, files));
  }

  ExternalEdges external() throws IOException {
    return new ExternalEdges(
        in.integer(),
        in.integer(),
        in.list(this::targets),
        in.list(this::routes),
        in.list(this::keys),
        in.list(() -> new PopularTarget(in.number(), in.number())));
  }

  private SourceBlock sources() throws IOException {
    thread.checkAborted();
    return new SourceBlock(
        in.integer(),
        in.integer(),
        in.array(char[]::new),
        in.integer(),
        in.integer(),
        in.list(() -> rows(files.edges())),
        in.list(() -> new Mirror(in.integer(), routes())),
        in.nullable(() -> new SharedLists(in.integer(), in.block(char[]::new, files.edges()))),
        in.number());
  }

  private EdgePartition.InternalRows internal() throws IOException {
    boolean toSinks = in.flag();
    LocalFile file = files.forEdges(toSinks);
    return new EdgePartition.InternalRows(
        rows(file),
        in.flag()
            ? new VertexBlock.Gaps(in.integer(), in.block(byte[]::new, file))
            : new VertexBlock.Indexes(in.block(int[]::new, file)),
        toSinks);
  }

  private TargetBlock targets() throws IOException {
    thread.checkAborted();
    List<Route> routes = routes();
    LocalFile file = files.forEdges(routes.getFirst().toSinks());
    return new TargetBlock(
        routes,
        in.number(),
        in.block(long[]::new, files.seldomRead()),
        in.block(int[]::new, file),
        in.block(char[]::new, file),
        in.block(char[]::new, file),
        weights(file),
        in.list(() -> new TargetBlock.HubRows(in.integer(), in.integer(), rows(file))));
  }

  private KeyBlock keys() throws IOException {
    return new KeyBlock(
        in.integer(),
        in.integer(),
        new IdBlock(in.integer(), in.block(byte[]::new, files.seldomRead())));
  }

  private List<Route> routes() throws IOException {
    return in.list(() -> new Route(in.integer(), in.integer(), in.flag(), in.integer()));
  }

  private GroupedRows rows(LocalFile file) throws IOException {
    return new GroupedRows(in.block(char[]::new, file), in.array(int[]::new), weights(file));
  }

  private LocalFile.@Nullable Block<double[]> weights(LocalFile file) throws IOException {
    return in.nullable(() -> in.block(double[]::new, file));
  }
}
