package tessera.jobs.pagerank;

import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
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
 * links, and the rank of pages without links, the dangling rank, is divided among all pages, or
 * among the seeds.
 *
 * <p>Ranks add up to 1, so the dangling rank is what was not passed on. Until the last round, pages
 * without links can therefore be left out (Lee, Golub and Zenios, 2003).
 */
public final class PageRank implements Job {
  /** The ranks with which it begins, those of the round before, and its {@link Rounding}. */
  private record Round(Ranks ranks, Ranks before, Graph.Scope scope, double step) {}

  @Override
  public Program declare(Tables tables, Options options) {
    options.describe("--weighted", "Divides a page's rank in proportion to its links' weights.");
    options.describe("--damping", "The probability of following a link.");
    boolean weighted = options.flag("--weighted");
    GraphInput given = GraphInput.from(options, GraphInput.Use.SEND_ALONG);
    GraphInput input = weighted ? given.withRelativeWeights() : given.withEvenWeights();
    double damping = options.number("--damping", 0, 1, 0.85);
    options.describe(
        "--seeds",
        "Where all random jumps lead: lines of \"id [weight]\", or of \"set id weight\" for a column for each set.");
    options.describe(
        "--seed-set",
        "Names a set of --seeds, and may be repeated. By default the file is read for the names.");
    Optional<String> seedFile = options.optionalLocation("--seeds");
    List<String> sets =
        options.inferredTexts(
            "--seed-set",
            reader ->
                seedFile.map(file -> SeedSets.namesIn(reader, input, file)).orElse(List.of()));
    if (!sets.isEmpty()) {
      return new RanksOfSets(
          tables, options, input, sets.stream().distinct().sorted().toList(), damping);
    }

    Graph links = Graph.declare(tables, "links", input.writtenTo(tables.output()));
    DoubleTable received =
        tables.doubles("received", links.vertices(), Merge.exactSum(1), Lifetime.ROUND);
    DoubleAggregate passedOn = tables.doubleAggregate("passed-on", Merge.exactSum(1));
    Output output = tables.output();

    Optional<Seeds> seeds = seedFile.map(location -> new Seeds(tables, links, location, received));
    Optional<EarlierRanks> earlier = EarlierRanks.from(options, tables, links, received);
    // Earlier ranks are adjusted to fit the graph, so they are not a result without a round.
    StoppingRule stop = new StoppingRule(options, tables, links, earlier.isPresent() ? 1 : 0);

    Kernel<Round> spread =
        tables.kernel(
            "spread",
            Codec.ofRecord(Round.class),
            (partition, round) -> {
              ToDoubleFunction<Graph.Vertex> teleport = Seeds.teleportWeights(seeds, partition);
              Graph.View own = partition.of(links);
              Rounding.Rounder rounder = new Rounding.Rounder(round.step);
              own.sendChanges(
                  received,
                  round.scope,
                  page -> {
                    double weight = teleport.applyAsDouble(page);
                    double total = page.get(received);
                    double rank = round.ranks.of(weight, total);
                    stop.observe(partition, page, total, rank, round.before, weight);
                    double outWeight = page.outWeight();
                    return outWeight > 0 ? rounder.round(rank / outWeight, page.outDegree()) : 0;
                  },
                  sent -> partition.update(passedOn, sent));
              stop.observe(partition, rounder);
            });
    Kernel<Ranks> write =
        tables.kernel(
            "write",
            Ranks.CODEC,
            (partition, ranks) -> {
              Output.Lines lines = partition.of(output);
              ToDoubleFunction<Graph.Vertex> teleport = Seeds.teleportWeights(seeds, partition);
              Graph.View own = partition.of(links);
              VertexIds ids = own.ids();
              own.forEachVertex(
                  page -> {
                    double rank = ranks.of(teleport.applyAsDouble(page), page.get(received));
                    ids.write(lines, page.id()).add(rank).endLine();
                  });
            });

    return controller -> {
      double pages =
          seeds.isPresent() ? seeds.get().load(controller) : (double) links.vertexCount(controller);
      Ranks ranks =
          earlier.flatMap(each -> each.load(controller)).orElse(new Ranks(1.0 / pages, 0));
      controller.expectRounds(stop.expectedRounds());
      // Along weighted links values travel whole, so rounding them would gain nothing.
      Rounding rounding =
          stop.rounding(!links.input().weighted(), damping, links.edgeCount(controller));
      Ranks before = new Ranks(0, 0);
      for (long done = 0; !stop.isMet(controller, done, rounding); done++) {
        double step = rounding.nextStep();
        controller.round(spread, new Round(ranks, before, stop.scopeAfter(done), step));
        before = ranks;
        // What rounding up has added is taken back, or the ranks would not add up to 1.
        double dangling = Math.max(step > 0 ? -1 : 0, 1 - controller.get(passedOn));
        ranks = new Ranks((1 - damping + damping * dangling) / pages, damping);
      }
      controller.pass(write, ranks);
    };
  }
}
