package tessera.jobs.pagerank;

import java.util.Optional;
import java.util.function.Function;
import tessera.api.Codec;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LinkInput;
import tessera.api.Links;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * PageRank as LDBC Graphalytics defines it. A page's rank is never stored: it is a base that all
 * pages share, plus the damped sum of what the page received in the last round. With {@code
 * --tolerance}, the job ends one round after the ranks change by less than that in total. With
 * {@code --start}, it begins from earlier results instead of 1/N.
 */
public final class PageRank implements Job {
  /** A page's rank, given the round's argument. */
  interface Rank {
    double of(Links.Page page, double argument);
  }

  @Override
  public Program declare(Tables tables, Options options) {
    double damping = options.number("--damping", 0, 1, 0.85);
    double tolerance = options.number("--tolerance", 0, 2, 0);
    // Earlier ranks reach the output only by way of a round.
    long fewest = options.optionalText("--start").isPresent() ? 1 : 0;
    long iterations = options.integer("--iterations", fewest, 1_000_000, tolerance > 0 ? 1000 : 30);
    Links links = tables.links("links", LinkInput.from(options, LinkInput.Use.SEND_ALONG));
    DoubleTable received =
        tables.doubles("received", links.pages(), Merge.exactSum(1), Lifetime.ROUND);
    // Without a tolerance there is nothing to compare, and no second table to hold and save.
    DoubleTable previous =
        tolerance > 0
            ? tables.doubles("previous", links.pages(), Merge.sum(), Lifetime.ROUND)
            : received;
    DoubleAggregate stranded = tables.doubleAggregate("stranded", Merge.exactSum(1));
    // Nor a change to show: progress would report it as 0 in every round.
    DoubleAggregate change =
        tolerance > 0 ? tables.doubleAggregate("change", Merge.exactSum(2)) : stranded;
    Output output = tables.output();

    Function<Rank, Kernel.Body<Double>> spreading =
        ranks ->
            (partition, argument) ->
                partition
                    .of(links)
                    .sendAlong(
                        received,
                        page -> {
                          double rank = ranks.of(page, argument);
                          if (page.outDegree() == 0) {
                            partition.update(stranded, rank);
                          }
                          if (tolerance > 0) {
                            partition.update(change, Math.abs(rank - page.get(previous)));
                            page.update(previous, rank);
                          }
                          return rank / page.outDegree();
                        });
    Rank current = (page, base) -> base + damping * page.get(received);
    Kernel<Double> spread = tables.kernel("spread", Codec.DOUBLE, spreading.apply(current));
    Optional<StartingRanks> start =
        options
            .optionalLocation("--start")
            .map(from -> new StartingRanks(tables, links, from, spreading));
    Kernel<Double> write =
        tables.kernel(
            "write",
            Codec.DOUBLE,
            (partition, base) -> {
              Output.Lines lines = partition.of(output);
              partition
                  .of(links)
                  .forEachPage(
                      page -> lines.addUnsigned(page.id()).add(current.of(page, base)).endLine());
            });

    return controller -> {
      long pages = controller.pageCount(links);
      double base = 1.0 / pages;
      for (long done = 0; done < iterations; done++) {
        if (done == 0 && start.isPresent()) {
          start.get().firstRound(controller);
        } else {
          controller.round(spread, base);
        }
        base = (1 - damping + damping * controller.get(stranded)) / pages;
        if (tolerance > 0 && controller.get(change) < tolerance) {
          break;
        }
      }
      controller.pass(write, base);
    };
  }
}
