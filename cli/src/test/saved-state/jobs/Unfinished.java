import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import tessera.api.*;
import tessera.graph.*;

/** A user's batch job, which sends 1 along each edge in six rounds. A file can hold up the fourth. */
public final class Unfinished implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Graph links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
    LongTable sums = tables.longs("sums", links.vertices(), Merge.sum());
    Output output = tables.output();
    var send =
        tables.kernel(
            "send",
            partition -> {
              while (partition.round() == 4 && Files.exists(Path.of("/tmp/tessera-saved-state/hold"))) {
                LockSupport.parkNanos(100_000_000);
              }
              partition.of(links).sendAlong(sums, vertex -> 1);
            });
    var write =
        tables.kernel(
            "write",
            partition ->
                partition.of(sums).forEach((page, sum) -> partition.of(output).add(page).add(sum).endLine()));
    return controller -> {
      for (int round = 0; round < 6; round++) {
        controller.round(send);
      }
      controller.pass(write);
    };
  }
}
