package tessera.jobs.pagerank;

import org.jspecify.annotations.Nullable;
import tessera.api.Controller;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partition;
import tessera.api.Tables;
import tessera.graph.Graph;

/**
 * When PageRank ends: after {@code --iterations} rounds, or with {@code --tolerance} one round
 * after the ranks change by less than that in total.
 */
final class StoppingRule {
  /** Compares each rank with that of the round before. */
  private record Change(DoubleTable previous, DoubleAggregate total) {}

  private final double tolerance;
  private final long maxRounds;

  /** Without a tolerance there is no second table to hold and save. */
  private @Nullable Change change;

  StoppingRule(Options options, Tables tables, Graph links, int minIterations) {
    // Stops early: 1e-6 took 10 rounds on an rmat graph, but 45 on a web graph. Off because LDBC
    // defines PageRank by a number of rounds, and with it every round must include the pages
    // without links. Turn it on if accuracy matters more than a fixed time. See
    // journal/decisions/earlier-ranks.md and journal/decisions/layout-in-files.md.
    options.describe("--tolerance", "Stops once a round changes the ranks by less, in total.");
    options.describe(
        "--iterations", "How many rounds. With --tolerance, a limit that defaults to 1000.");
    tolerance = options.number("--tolerance", 0, 2, 0);
    maxRounds =
        options.integer("--iterations", minIterations, 1_000_000, tolerance == 0 ? 30 : 1000);
    if (tolerance > 0) {
      var previous = tables.doubles("previous", links.vertices(), Merge.sum(), Lifetime.ROUND);
      change = new Change(previous, tables.doubleAggregate("change", Merge.exactSum(2)));
    }
  }

  /** For the progress bar: 0 if the number cannot be foreseen. */
  long expectedRounds() {
    return change == null ? maxRounds : 0;
  }

  /** Notes the rank with which a page begins a round. */
  void observe(Partition partition, Graph.Vertex page, double rank) {
    if (change != null) {
      partition.update(change.total, Math.abs(rank - page.get(change.previous)));
      page.update(change.previous, rank);
    }
  }

  /** Warns if the rounds have run out before the tolerance was reached. */
  boolean isMet(Controller controller, long roundsDone) {
    boolean converged =
        change != null && roundsDone > 0 && controller.get(change.total) < tolerance;
    if (change != null && !converged && roundsDone == maxRounds) {
      // A round measures what the one before it changed.
      String last =
          roundsDone < 2
              ? ""
              : "round %d changed the ranks by %s; "
                  .formatted(roundsDone - 1, (float) controller.get(change.total));
      controller.warn(
          "did not converge to --tolerance %s in %d rounds (%sraise --iterations)"
              .formatted(tolerance, roundsDone, last));
    }
    return converged || roundsDone == maxRounds;
  }

  /** The pages whose ranks the next round must compute. The change is that of all pages. */
  Graph.Scope scopeAfter(long roundsDone) {
    boolean needsAll = change != null || roundsDone + 1 >= maxRounds;
    return needsAll ? Graph.Scope.ALL_VERTICES : Graph.Scope.SOURCES;
  }
}
