package tessera.jobs.pagerank;

import org.jspecify.annotations.Nullable;
import tessera.api.Aggregate;
import tessera.api.Codec;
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
  /** Compares each rank with that of the round before, by what the page had received then. */
  private record Change(
      DoubleTable previous, DoubleAggregate total, Aggregate<Rounding.Errors> errors) {}

  /** A tolerance of 0 is none. */
  record Limits(double tolerance, long maxRounds) {
    static Limits from(Options options, int minIterations) {
      // Stops early: 1e-6 took 10 rounds on an rmat graph, but 45 on a web graph. Off because LDBC
      // defines PageRank by a number of rounds, and with it every round must include the pages
      // without links. Turn it on if accuracy matters more than a fixed time. See
      // journal/decisions/earlier-ranks.md and journal/decisions/layout-in-files.md.
      options.describe("--tolerance", "Stops once a round changes the ranks by less, in total.");
      options.describe(
          "--iterations", "How many rounds. With --tolerance, a limit that defaults to 1000.");
      double tolerance = options.number("--tolerance", 0, 2, 0);
      long maxRounds =
          options.integer("--iterations", minIterations, 1_000_000, tolerance == 0 ? 30 : 1000);
      return new Limits(tolerance, maxRounds);
    }

    /** Says that the rounds have run out. The last has measured what the one before it changed. */
    void warn(Controller controller, double change) {
      String last =
          maxRounds < 2
              ? ""
              : "round %d changed the ranks by %s; ".formatted(maxRounds - 1, (float) change);
      controller.warn(
          "did not converge to --tolerance %s in %d rounds (%sraise --iterations)"
              .formatted(tolerance, maxRounds, last));
    }
  }

  private final Limits limits;
  private final double tolerance;
  private final long maxRounds;

  /** Without a tolerance there is no second table to hold and save. */
  private @Nullable Change change;

  StoppingRule(Options options, Tables tables, Graph links, int minIterations) {
    limits = Limits.from(options, minIterations);
    tolerance = limits.tolerance;
    maxRounds = limits.maxRounds;
    if (tolerance > 0) {
      var previous =
          tables.doubles("previous", links.vertices(), Merge.exactSum(1), Lifetime.ROUND);
      change =
          new Change(
              previous,
              tables.doubleAggregate("change", Merge.exactSum(2)),
              tables.aggregate(
                  "rounding", Codec.ofRecord(Rounding.Errors.class), Rounding.Errors::plus));
    }
  }

  /** For the progress bar: 0 if the number cannot be foreseen. */
  long expectedRounds() {
    return change == null ? maxRounds : 0;
  }

  /** The rounding that the tolerance allows, if any is wanted. */
  Rounding rounding(boolean wanted, double damping, long links) {
    return new Rounding(wanted ? tolerance : 0, damping, maxRounds, links);
  }

  /** Notes what a page has received, and the rank with which it therefore begins a round. */
  void observe(
      Partition partition,
      Graph.Vertex page,
      double received,
      double rank,
      Ranks before,
      double teleportWeight) {
    if (change != null) {
      double earlier = before.of(teleportWeight, page.get(change.previous));
      partition.update(change.total, Math.abs(rank - earlier));
      page.update(change.previous, received);
    }
  }

  /** Notes what a kernel has rounded. */
  void observe(Partition partition, Rounding.Rounder rounder) {
    if (change != null) {
      partition.update(change.errors, rounder.errors());
    }
  }

  /** Called once before each round. Warns if they have run out before the tolerance was reached. */
  boolean isMet(Controller controller, long roundsDone, Rounding rounding) {
    boolean converged = false;
    if (change != null && roundsDone > 0) {
      double total = controller.get(change.total);
      rounding.measured(total, controller.get(change.errors).orElseThrow());
      converged = total < tolerance && (rounding.isWithinBound() || roundsDone == maxRounds);
    }
    if (change != null && !converged && roundsDone == maxRounds) {
      limits.warn(controller, roundsDone < 2 ? 0 : controller.get(change.total));
    }
    return converged || roundsDone == maxRounds;
  }

  /** The pages whose ranks the next round must compute. The change is that of all pages. */
  Graph.Scope scopeAfter(long roundsDone) {
    boolean needsAll = change != null || roundsDone + 1 >= maxRounds;
    return needsAll ? Graph.Scope.ALL_VERTICES : Graph.Scope.SOURCES;
  }
}
