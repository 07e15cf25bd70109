import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphColumn;
import tessera.graph.GraphInput;

/** Idles until the file {@code --gate} exists, and then writes the column n and the degrees. */
public final class GatedColumn implements Job {
  private static final long NANOS_TO_IDLE = 100_000_000;

  @Override
  public Program declare(Tables tables, Options options) {
    Path gate = Path.of(options.text("--gate"));
    Graph links =
        Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
    GraphColumn column = GraphColumn.declare(tables, links, "n");
    Output output = tables.output();
    var closed = tables.longAggregate("closed", Merge.sum());
    var idle =
        tables.kernel(
            "idle",
            partition -> {
              LockSupport.parkNanos(NANOS_TO_IDLE);
              partition.update(closed, Files.exists(gate) ? 0 : 1);
            });
    var write =
        tables.kernel(
            "write",
            partition -> {
              Graph.View own = partition.of(links);
              own.forEachVertex(
                  page ->
                      own.ids()
                          .write(partition.of(output), page.id())
                          .add(partition.of(column).getDouble(page))
                          .add((double) page.outDegree())
                          .endLine());
            });
    return controller -> {
      controller.repeat(idle, closed, Long.MAX_VALUE);
      controller.pass(write);
    };
  }
}
