package tessera.jobs.pagerank;

import tessera.api.Codec;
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
 *
 * <p>Ranks add up to 1, so the dangling rank is what the other pages do not have. Until the last
 * round, pages without links can therefore be left out (Lee, Golub and Zenios, 2003).
 */
public final class PageRank implements Job {
  private record Round(Ranks ranks, Graph.Scope scope) {}

  @Override
  public Program declare(Tables tables, Options options) {
    Graph links =
        Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
    DoubleTable received =
        tables.doubles("received", links.vertices(), Merge.exactSum(1), Lifetime.ROUND);
    DoubleAggregate passedOn = tables.doubleAggregate("passed-on", Merge.exactSum(1));
    Output output = tables.output();

    double damping = options.number("--damping", 0, 1, 0.85);
    InitialRanks initial = InitialRanks.from(options, tables, links, received);
    StoppingRule stop = StoppingRule.from(options, tables, links, initial.minIterations());

    Kernel<Round> spread =
        tables.kernel(
            "spread",
            Codec.ofRecord(Round.class),
            (partition, round) ->
                partition
                    .of(links)
                    .sendAlong(
                        received,
                        round.scope,
                        page -> {
                          double rank = round.ranks.of(page.get(received));
                          stop.observe(partition, page, rank);
                          if (page.outDegree() > 0) {
                            partition.update(passedOn, rank);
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
      Ranks ranks = initial.load(controller);
      controller.expectRounds(stop.expectedRounds());
      for (long done = 0; !stop.isMet(controller, done); done++) {
        controller.round(spread, new Round(ranks, stop.scopeAfter(done)));
        double dangling = Math.max(0, 1 - controller.get(passedOn));
        ranks = new Ranks((1 - damping + damping * dangling) / pages, damping);
      }
      controller.pass(write, ranks);
    };
  }
}
