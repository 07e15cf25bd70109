import tessera.api.*;
import tessera.graph.*;

/**
 * A user's serving job on file input. Its table "visits" is dense, so it is saved by the places of
 * the vertices. "degrees" needs the edges, and "fetches" reads a record.
 */
public final class Visits implements Job {
  public record Page(long fetches, long due) {}

  @Override
  public Program declare(Tables tables, Options options) {
    Graph links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
    LongTable degrees = tables.longs("degrees", links.vertices(), Merge.sum());
    ServedTable.declare(tables, degrees);
    ServedTable.declare(tables, tables.longs("visits", links.vertices(), Merge.sum()));
    var pages = tables.objects("pages", Codec.LONG, Codec.ofRecord(Page.class), (one, other) -> one);
    var fill =
        tables.kernel(
            "fill",
            partition -> {
              partition.of(links).sendAlong(degrees, vertex -> 1);
              partition.of(pages).put(7L, new Page(3, 1_800_000_000));
            });
    tables.service(
        ServedTable.serviceName("fetches"),
        TableRequest.CODEC,
        TableReply.CODEC,
        request -> 0,
        Partitioner.hash(),
        (partition, requests) -> {
          TableReply reply = new TableReply.Value(partition.of(pages).get(7L).orElseThrow().fetches());
          return requests.stream().map(request -> reply).toList();
        });
    return controller -> {
      controller.pass(fill);
      controller.serveForever();
    };
  }
}
