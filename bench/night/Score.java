import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexValues;

/** The night's formulas as a job of one's own, which writes each page's score and spam mass. */
@SuppressWarnings("DefaultPackage")
public final class Score implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Graph links =
        Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
    var rankFiles = VertexValues.declare(tables, "rank-files", options.location("--ranks"));
    var trustFiles = VertexValues.declare(tables, "trust-files", options.location("--trust"));
    var signals =
        new Signals(
            tables.doubles("ranks", links.vertices(), Merge.max()),
            tables.doubles("trust", links.vertices(), Merge.max()),
            tables.doubles("received", links.vertices(), Merge.exactSum(1), Lifetime.ROUND));
    var sent = tables.doubleAggregate("sent", Merge.exactSum(1));
    var output = tables.output();
    var read =
        tables.kernel(
            "read",
            partition -> {
              var ids = partition.of(links).ids();
              partition.of(rankFiles).forEach(ids, partition.of(signals.ranks)::update);
              partition.of(trustFiles).forEach(ids, partition.of(signals.trust)::update);
            });
    var send =
        tables.kernel(
            "send",
            Codec.ofRecord(Round.class),
            (partition, round) ->
                partition
                    .of(links)
                    .sendAlong(
                        signals.received,
                        round.scope,
                        page -> signals.share(page, round.base),
                        amount -> partition.update(sent, amount)));
    var write =
        tables.kernel(
            "write",
            Codec.DOUBLE,
            (partition, base) -> {
              var pages = partition.of(links);
              var lines = partition.of(output);
              pages.forEachVertex(
                  page -> {
                    pages.ids().write(lines, page.id());
                    lines.add(signals.score(page, base)).add(signals.spamMass(page)).endLine();
                  });
            });
    return controller -> {
      controller.pass(read);
      double base = -1;
      for (int round = 1; round <= 30; round++) {
        var scope = round < 30 ? Graph.Scope.SOURCES : Graph.Scope.ALL_VERTICES;
        controller.round(send, new Round(base, scope));
        base = (1 - 0.85 * controller.get(sent)) / (double) links.vertexCount(controller);
      }
      controller.pass(write, base);
    };
  }

  /** The base is negative in the first. */
  private record Round(double base, Graph.Scope scope) {}

  private record Signals(DoubleTable ranks, DoubleTable trust, DoubleTable received) {
    double spamMass(Graph.Vertex page) {
      return Math.max(0, 1 - page.get(trust) / page.get(ranks));
    }

    double score(Graph.Vertex page, double base) {
      return base < 0 ? page.get(ranks) : 0.85 * page.get(received) + base;
    }

    double share(Graph.Vertex page, double base) {
      double mass = spamMass(page);
      return score(page, base) * (1 - mass * mass) / (double) page.outDegree();
    }
  }
}
