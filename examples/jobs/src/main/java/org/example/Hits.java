package org.example;

import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.Neighbours;

/**
 * Kleinberg's HITS, written as {@code id hub authority} lines. A page's authority is the sum of the
 * hub scores of the pages that link to it, and its hub score is the sum of the authorities that it
 * links to. Each kind of score is scaled so that the greatest is 1.
 */
public final class Hits implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Graph links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.BOTH));
    long iterations = options.integer("--iterations", 1, 10_000, 20);
    Neighbours targets = Neighbours.declare(tables, links);
    // A link carries at most 1 / links, so a round's updates sum to at most 1.
    Merge.OfDoubles sum = Merge.exactSum(1);
    DoubleTable hubs = tables.doubles("hubs", links.vertices(), sum, Lifetime.ROUND);
    DoubleTable authorities = tables.doubles("authorities", links.vertices(), sum, Lifetime.ROUND);
    DoubleAggregate bestHub = tables.doubleAggregate("best-hub", Merge.max());
    DoubleAggregate bestAuthority = tables.doubleAggregate("best-authority", Merge.max());
    Output output = tables.output();

    var start =
        tables.kernel(
            "start",
            Codec.DOUBLE,
            (partition, score) -> partition.of(links).sendAlong(authorities, _ -> score));
    var forward =
        tables.kernel(
            "forward",
            Codec.DOUBLE,
            (partition, scale) ->
                partition.of(links).sendAlong(authorities, page -> scale * page.get(hubs)));
    var backward =
        tables.kernel(
            "backward",
            Codec.DOUBLE,
            (partition, scale) -> {
              partition.keep(authorities);
              targets.sendAgainst(partition, authorities, score -> scale * score, hubs);
            });
    var measure =
        tables.kernel(
            "measure",
            partition -> {
              partition.keep(hubs);
              partition.keep(authorities);
              partition
                  .of(links)
                  .forEachVertex(
                      page -> {
                        partition.update(bestHub, page.get(hubs));
                        partition.update(bestAuthority, page.get(authorities));
                      });
            });
    var write =
        tables.kernel(
            "write",
            Codec.DOUBLES,
            (partition, best) -> {
              Graph.View own = partition.of(links);
              Output.Lines lines = partition.of(output);
              own.forEachVertex(
                  page ->
                      own.ids()
                          .write(lines, page.id())
                          .add(page.get(hubs) / best[0])
                          .add(page.get(authorities) / best[1])
                          .endLine());
            });

    return controller -> {
      long edges = links.edgeCount(controller);
      if (edges == 0) {
        throw new BadInputException(links.input().location() + " has no links");
      }
      for (long done = 0; done < iterations; done++) {
        if (done == 0) {
          controller.round(start, 1.0 / edges);
        } else {
          controller.round(forward, 1 / (controller.get(bestHub) * edges));
        }
        controller.pass(measure);
        controller.round(backward, 1 / (controller.get(bestAuthority) * edges));
        controller.pass(measure);
      }
      controller.pass(write, new double[] {controller.get(bestHub), controller.get(bestAuthority)});
    };
  }
}
