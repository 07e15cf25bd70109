package tessera.jobs.pagerank;

import java.util.Optional;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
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
 * PageRank as LDBC Graphalytics defines it. In each round, every page divides its rank among its
 * links, and the rank of pages without links, the dangling rank, is divided among all pages.
 */
public final class PageRank implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Graph links =
        Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
    DoubleTable received =
        tables.doubles("received", links.vertices(), Merge.exactSum(1), Lifetime.ROUND);
    DoubleAggregate dangling = tables.doubleAggregate("dangling", Merge.exactSum(1));
    Output output = tables.output();

    double damping = options.number("--damping", 0, 1, 0.85);
    Optional<StartingRanks> start = StartingRanks.from(options, tables, links, received);
    Convergence convergence = Convergence.from(options, tables, links);
    long iterations =
        options.integer(
            "--iterations", start.isPresent() ? 1 : 0, 1_000_000, convergence.defaultIterations());

    Kernel<Ranks> spread =
        tables.kernel(
            "spread",
            Ranks.CODEC,
            (partition, ranks) ->
                partition
                    .of(links)
                    .sendAlong(
                        received,
                        page -> {
                          double rank = ranks.of(page.get(received));
                          convergence.observe(partition, page, rank);
                          if (page.outDegree() == 0) {
                            partition.update(dangling, rank);
                          }
                          return rank / page.outDegree();
                        }));
    Kernel<Ranks> write =
        tables.kernel(
            "write",
            Ranks.CODEC,
            (partition, ranks) -> {
              Output.Lines lines = partition.of(output);
              VertexIds ids = partition.of(links).ids();
              partition
                  .of(links)
                  .forEachVertex(
                      page ->
                          ids.write(lines, page.id()).add(ranks.of(page.get(received))).endLine());
            });

    return controller -> {
      long pages = links.vertexCount(controller);
      Ranks ranks =
          start.flatMap(earlier -> earlier.load(controller)).orElse(new Ranks(1.0 / pages, 0));
      controller.expectRounds(convergence.expectedRounds(iterations));
      for (long done = 0; done < iterations; done++) {
        controller.round(spread, ranks);
        ranks = new Ranks((1 - damping + damping * controller.get(dangling)) / pages, damping);
        if (convergence.isReached(controller)) {
          break;
        }
      }
      controller.pass(write, ranks);
    };
  }
}
