package org.example;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Derived;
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
    List<String> given = List.of(options.text("--seeds").split(",", -1));
    double damping = options.number("--damping", 0, 1, 0.85);
    long iterations = options.integer("--iterations", 0, 1_000_000, 30);
    Graph links =
        Graph.declare(
            tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG).withWeights());
    DoubleTable received =
        tables.doubles("received", links.vertices(), Merge.exactSum(1), Lifetime.ROUND);
    DoubleAggregate dangling = tables.doubleAggregate("dangling", Merge.exactSum(1));
    LongAggregate seedCount = tables.longAggregate("seeds", Merge.sum());
    Aggregate<List<String>> found =
        tables.aggregate(
            "found",
            Codec.listOf(Codec.STRING),
            (some, more) -> Stream.concat(some.stream(), more.stream()).sorted().toList());
    Derived<long[]> ownSeeds =
        tables.derived(
            "own-seeds",
            partition ->
                given.stream()
                    .flatMapToLong(id -> vertexOf(id, partition.of(links)))
                    .sorted()
                    .distinct()
                    .toArray());
    Output output = tables.output();

    Rank rankOf =
        (page, seeds, restart) ->
            (Arrays.binarySearch(seeds, page.id()) >= 0 ? restart : 0)
                + damping * page.get(received);
    Kernel<Codec.Nothing> find =
        tables.kernel(
            "find",
            partition -> {
              Graph.View own = partition.of(links);
              partition.update(seedCount, partition.get(ownSeeds).length);
              given.stream()
                  .filter(id -> vertexOf(id, own).findAny().isPresent())
                  .forEach(id -> partition.update(found, List.of(id)));
            });
    Kernel<Double> spread =
        tables.kernel(
            "spread",
            Codec.DOUBLE,
            (partition, restart) -> {
              long[] seeds = partition.get(ownSeeds);
              partition
                  .of(links)
                  .sendAlong(
                      received,
                      page -> {
                        double rank = rankOf.page(page, seeds, restart);
                        if (page.outWeight() > 0) {
                          return rank / page.outWeight();
                        }
                        partition.update(dangling, rank);
                        return 0;
                      });
            });
    Kernel<Double> write =
        tables.kernel(
            "write",
            Codec.DOUBLE,
            (partition, restart) -> {
              Output.Lines lines = partition.of(output);
              long[] seeds = partition.get(ownSeeds);
              VertexIds ids = partition.of(links).ids();
              partition
                  .of(links)
                  .forEachVertex(
                      page ->
                          ids.write(lines, page.id())
                              .add(rankOf.page(page, seeds, restart))
                              .endLine());
            });

    return controller -> {
      controller.pass(find);
      Set<String> pages = Set.copyOf(controller.get(found).orElse(List.of()));
      for (String id : given) {
        if (!pages.contains(id)) {
          throw new BadInputException("--seeds: " + id + " is not a page of the input");
        }
      }
      long seeds = controller.get(seedCount);
      double restart = 1.0 / seeds;
      for (long done = 0; done < iterations; done++) {
        controller.round(spread, restart);
        restart = (1 - damping + damping * controller.get(dangling)) / seeds;
      }
      controller.pass(write, restart);
    };
  }

  /** A page's rank, given what each seed gets from surfers who start again. */
  private interface Rank {
    double page(Graph.Vertex page, long[] seeds, double restart);
  }

  /** The vertex with an id as the user typed it, if this partition has it. */
  private static LongStream vertexOf(String id, Graph.View own) {
    return own.ids().parse(id).stream().filter(own::hasVertex);
  }
}
