import tessera.api.*;
import tessera.graph.*;
public final class Arrivals implements Job {
  public Program declare(Tables tables, Options options) {
    Graph links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
    long rounds = options.integer("--rounds", 1, 10000, 1), nap = options.integer("--nap", 0, 10000, 0);
    LongTable sums = tables.longs("sums", links.vertices(), Merge.sum());
    Output output = tables.output();
    var send = tables.kernel("send", p -> {
      java.util.concurrent.locks.LockSupport.parkNanos(nap * 1_000_000);
      p.of(links).sendAlong(sums, _ -> 1);
    });
    var write = tables.kernel("write", p -> {
      Output.Lines lines = p.of(output);
      VertexIds ids = p.of(links).ids();
      p.of(sums).forEach((page, n) -> ids.write(lines, page).add(n).endLine());
    });
    return controller -> {
      for (long round = 0; round < rounds; round++) controller.round(send);
      controller.pass(write);
    };
  }
}
