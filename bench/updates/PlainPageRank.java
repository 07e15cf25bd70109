import tessera.api.Codec;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Keys;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;

/**
 * PageRank with one plain update for each link, in place of {@code sendAlong}. It adds up the
 * dangling rank, where the bundled job subtracts what was passed on, so their last bits differ.
 * With {@code --hashed} its table takes any keys, not only pages.
 */
public final class PlainPageRank implements Job {
  private static final double DAMPING = 0.85;

  @Override
  public Program declare(Tables tables, Options options) {
    long iterations = options.integer("--iterations", 0, 1_000_000, 30);
    Graph links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW));
    boolean hashed = options.flag("--hashed");
    Keys keys = hashed ? links.ranges() : links.vertices();
    DoubleTable received = tables.doubles("received", keys, Merge.exactSum(1), Lifetime.ROUND);
    DoubleAggregate dangling = tables.doubleAggregate("dangling", Merge.exactSum(1));
    Output output = tables.output();

    Kernel<Double> spread =
        tables.kernel(
            "spread",
            Codec.DOUBLE,
            (partition, base) -> {
              DoubleTable.View sums = partition.of(received);
              partition
                  .of(links)
                  .forEachVertex(
                      page -> {
                        double rank =
                            base + DAMPING * (hashed ? sums.get(page.id()) : page.get(received));
                        if (page.outDegree() == 0) {
                          partition.update(dangling, rank);
                        }
                        double share = rank / page.outDegree();
                        page.forEachEdge((target, _) -> sums.update(target, share));
                      });
            });
    Kernel<Double> write =
        tables.kernel(
            "write",
            Codec.DOUBLE,
            (partition, base) -> {
              DoubleTable.View sums = partition.of(received);
              Output.Lines lines = partition.of(output);
              VertexIds ids = partition.of(links).ids();
              partition
                  .of(links)
                  .forEachVertex(
                      page ->
                          ids.write(lines, page.id())
                              .add(base + DAMPING * sums.get(page.id()))
                              .endLine());
            });

    return controller -> {
      long pages = links.vertexCount(controller);
      double base = 1.0 / pages;
      for (long done = 0; done < iterations; done++) {
        controller.round(spread, base);
        base = (1 - DAMPING + DAMPING * controller.get(dangling)) / pages;
      }
      controller.pass(write, base);
    };
  }
}
