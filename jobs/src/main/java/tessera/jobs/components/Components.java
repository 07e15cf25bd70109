package tessera.jobs.components;

import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LinkInput;
import tessera.api.Links;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Labels every page with the smallest id in its weak component. A page whose label fell passes it
 * to its neighbours, until none falls.
 *
 * <p>Only pages with no smaller neighbour start with a label. Each component's smallest page is one
 * of them, and where ids follow the layout, as on a road map, few others are: most pages then
 * change once, and not in every round.
 */
public final class Components implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Links links = tables.links("links", LinkInput.from(options, LinkInput.Use.FOLLOW).bothWays());
    LongTable labels = tables.longs("labels", links.pages(), Merge.min());
    LongAggregate changed = tables.longAggregate("changed", Merge.sum());
    Output output = tables.output();

    Kernel<Codec.Nothing> seed =
        tables.kernel(
            "seed",
            partition -> {
              Least least = new Least();
              partition
                  .of(links)
                  .forEachPage(
                      page -> {
                        if (least.among(page) == flip(page.id())) {
                          page.update(labels, flip(page.id()));
                        }
                      });
            });
    Kernel<Codec.Nothing> spread =
        tables.kernel(
            "spread",
            partition -> {
              Links.View own = partition.of(links);
              LongTable.View table = partition.of(labels);
              table.forEachChanged(
                  (page, label) -> {
                    partition.update(changed, 1);
                    own.forEachLink(
                        page,
                        (neighbour, _) -> {
                          if (label < flip(neighbour)) {
                            table.update(neighbour, label);
                          }
                        });
                  });
            });
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition -> {
              Output.Lines lines = partition.of(output);
              partition
                  .of(labels)
                  .forEach(
                      (page, label) -> lines.addUnsigned(page).addUnsigned(flip(label)).endLine());
            });

    return controller -> {
      controller.pass(seed);
      controller.loop(
          Codec.BOOLEAN,
          true,
          unsettled -> unsettled,
          _ -> {
            controller.round(spread);
            return controller.get(changed) > 0;
          });
      controller.pass(write);
    };
  }

  /** Turns the unsigned order of ids into the signed order of {@link Merge#min}, and back. */
  private static long flip(long id) {
    return id ^ Long.MIN_VALUE;
  }

  /** Finds the least flipped id among a page and its neighbours. */
  private static final class Least implements Links.Visitor {
    private long least;

    long among(Links.Page page) {
      least = flip(page.id());
      page.forEachLink(this);
      return least;
    }

    @Override
    public void visit(long target, double weight) {
      least = Math.min(least, flip(target));
    }
  }
}
