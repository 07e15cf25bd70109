package tessera.jobs.pagerank;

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
 * --tolerance}, the job ends one round after the ranks change by less than that in total.
 */
public final class PageRank implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    double damping = options.number("--damping", 0, 1, 0.85);
    double tolerance = options.number("--tolerance", 0, 2, 0);
    long iterations = options.integer("--iterations", 0, 1_000_000, tolerance > 0 ? 1000 : 30);
    Links links = tables.links("links", LinkInput.from(options, LinkInput.Use.SEND_ALONG));
    DoubleTable received =
        tables.doubles("received", links.pages(), Merge.exactSum(1), Lifetime.ROUND);
    // Without a tolerance there is nothing to compare, and no second table to hold and save.
    DoubleTable previous =
        tolerance > 0
            ? tables.doubles("previous", links.pages(), Merge.sum(), Lifetime.ROUND)
            : received;
    DoubleAggregate stranded = tables.doubleAggregate("stranded", Merge.exactSum(1));
    DoubleAggregate change = tables.doubleAggregate("change", Merge.exactSum(2));
    Output output = tables.output();

    Kernel<Double> spread =
        tables.kernel(
            "spread",
            Codec.DOUBLE,
            (partition, base) ->
                partition
                    .of(links)
                    .sendAlong(
                        received,
                        page -> {
                          double rank = base + damping * page.get(received);
                          if (page.outDegree() == 0) {
                            partition.update(stranded, rank);
                          }
                          if (tolerance > 0) {
                            partition.update(change, Math.abs(rank - page.get(previous)));
                            page.update(previous, rank);
                          }
                          return rank / page.outDegree();
                        }));
    Kernel<Double> write =
        tables.kernel(
            "write",
            Codec.DOUBLE,
            (partition, base) -> {
              Output.Lines lines = partition.of(output);
              partition
                  .of(links)
                  .forEachPage(
                      page ->
                          lines
                              .addUnsigned(page.id())
                              .add(base + damping * page.get(received))
                              .endLine());
            });

    return controller -> {
      long pages = controller.pageCount(links);
      double base = 1.0 / pages;
      for (long done = 0; done < iterations; done++) {
        controller.round(spread, base);
        base = (1 - damping + damping * controller.get(stranded)) / pages;
        if (controller.get(change) < tolerance) {
          break;
        }
      }
      controller.pass(write, base);
    };
  }
}
