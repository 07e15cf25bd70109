package org.example;

import java.util.Arrays;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;

/**
 * PageRank for a surfer who picks links in proportion to their weights, and who starts, and starts
 * again, only at the pages given as {@code --seeds}.
 */
public final class PersonalisedRank implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    long[] seeds = parseSeeds(options.text("--seeds"));
    double damping = options.number("--damping", 0, 1, 0.85);
    long iterations = options.integer("--iterations", 0, 1_000_000, 30);
    Graph links =
        Graph.declare(
            tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG).withWeights());
    DoubleTable received =
        tables.doubles("received", links.vertices(), Merge.exactSum(1), Lifetime.ROUND);
    DoubleAggregate dangling = tables.doubleAggregate("dangling", Merge.exactSum(1));
    LongAggregate found = tables.longAggregate("seeds", Merge.sum());
    Output output = tables.output();

    Rank rankOf =
        (page, restart) ->
            (Arrays.binarySearch(seeds, page.id()) >= 0 ? restart : 0)
                + damping * page.get(received);
    Kernel<Codec.Nothing> find =
        tables.kernel(
            "find",
            partition ->
                partition.update(
                    found, Arrays.stream(seeds).filter(partition.of(links)::hasVertex).count()));
    Kernel<Double> spread =
        tables.kernel(
            "spread",
            Codec.DOUBLE,
            (partition, restart) ->
                partition
                    .of(links)
                    .sendAlong(
                        received,
                        page -> {
                          double rank = rankOf.page(page, restart);
                          if (page.outWeight() > 0) {
                            return rank / page.outWeight();
                          }
                          partition.update(dangling, rank);
                          return 0;
                        }));
    Kernel<Double> write =
        tables.kernel(
            "write",
            Codec.DOUBLE,
            (partition, restart) -> {
              Output.Lines lines = partition.of(output);
              VertexIds ids = partition.of(links).ids();
              partition
                  .of(links)
                  .forEachVertex(
                      page ->
                          ids.write(lines, page.id()).add(rankOf.page(page, restart)).endLine());
            });

    return controller -> {
      controller.pass(find);
      if (controller.get(found) < seeds.length) {
        throw new BadInputException("--seeds: not all of these are pages of the input");
      }
      double restart = 1.0 / seeds.length;
      for (long done = 0; done < iterations; done++) {
        controller.round(spread, restart);
        restart = (1 - damping + damping * controller.get(dangling)) / seeds.length;
      }
      controller.pass(write, restart);
    };
  }

  /** A page's rank, given what each seed gets from surfers who start again. */
  private interface Rank {
    double page(Graph.Vertex page, double restart);
  }

  private static long[] parseSeeds(String text) {
    try {
      return Arrays.stream(text.split(",", -1))
          .mapToLong(id -> id.startsWith("-") ? Long.parseLong(id) : Long.parseUnsignedLong(id))
          .sorted()
          .distinct()
          .toArray();
    } catch (NumberFormatException _) {
      throw new BadInputException("--seeds: expected ids like 17,4711, found \"" + text + "\"");
    }
  }
}
