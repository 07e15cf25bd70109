import tessera.api.Codec;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Keys;
import tessera.api.Lifetime;
import tessera.api.LinkInput;
import tessera.api.Links;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * PageRank with one plain update for each link, in place of {@code sendAlong}. Its output is the
 * bundled job's, bit for bit. With {@code --hashed} its table takes any keys, not only pages.
 */
public final class PlainPageRank implements Job {
  private static final double DAMPING = 0.85;

  @Override
  public Program declare(Tables tables, Options options) {
    long iterations = options.integer("--iterations", 0, 1_000_000, 30);
    Links links = tables.links("links", LinkInput.from(options, LinkInput.Use.FOLLOW));
    boolean hashed = options.flag("--hashed");
    Keys keys = hashed ? links.ranges() : links.pages();
    DoubleTable received = tables.doubles("received", keys, Merge.exactSum(1), Lifetime.ROUND);
    DoubleAggregate stranded = tables.doubleAggregate("stranded", Merge.exactSum(1));
    Output output = tables.output();

    Kernel<Double> spread =
        tables.kernel(
            "spread",
            Codec.DOUBLE,
            (partition, base) -> {
              DoubleTable.View sums = partition.of(received);
              partition
                  .of(links)
                  .forEachPage(
                      page -> {
                        double rank =
                            base + DAMPING * (hashed ? sums.get(page.id()) : page.get(received));
                        if (page.outDegree() == 0) {
                          partition.update(stranded, rank);
                        }
                        double share = rank / page.outDegree();
                        page.forEachLink((target, _) -> sums.update(target, share));
                      });
            });
    Kernel<Double> write =
        tables.kernel(
            "write",
            Codec.DOUBLE,
            (partition, base) -> {
              DoubleTable.View sums = partition.of(received);
              Output.Lines lines = partition.of(output);
              partition
                  .of(links)
                  .forEachPage(
                      page ->
                          lines
                              .addUnsigned(page.id())
                              .add(base + DAMPING * sums.get(page.id()))
                              .endLine());
            });

    return controller -> {
      long pages = controller.pageCount(links);
      double base = 1.0 / pages;
      for (long done = 0; done < iterations; done++) {
        controller.round(spread, base);
        base = (1 - DAMPING + DAMPING * controller.get(stranded)) / pages;
      }
      controller.pass(write, base);
    };
  }
}
