package tessera.jobs.pagerank;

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
sealed interface StoppingRule {
  static StoppingRule from(Options options, Tables tables, Graph links, int minIterations) {
    options.describe("--tolerance", "Stops once a round changes the ranks by less, in total.");
    options.describe(
        "--iterations", "How many rounds. With --tolerance, a limit that defaults to 1000.");
    double tolerance = options.number("--tolerance", 0, 2, 0);
    long iterations =
        options.integer("--iterations", minIterations, 1_000_000, tolerance == 0 ? 30 : 1000);
    return tolerance == 0
        ? new FixedCount(iterations)
        : new Convergence(
            iterations,
            tolerance,
            tables.doubles("previous", links.vertices(), Merge.sum(), Lifetime.ROUND),
            tables.doubleAggregate("change", Merge.exactSum(2)));
  }

  /** For the progress bar: 0 if the number cannot be foreseen. */
  long expectedRounds();

  /** Notes the rank with which a page begins a round. */
  void observe(Partition partition, Graph.Vertex page, double rank);

  boolean isMet(Controller controller, long roundsDone);

  /** The pages whose ranks the next round must compute. */
  Graph.Scope scopeAfter(long roundsDone);

  /** Without a tolerance there is no second table to hold and save. */
  record FixedCount(long expectedRounds) implements StoppingRule {
    @Override
    public void observe(Partition partition, Graph.Vertex page, double rank) {}

    @Override
    public boolean isMet(Controller controller, long roundsDone) {
      return roundsDone == expectedRounds;
    }

    @Override
    public Graph.Scope scopeAfter(long roundsDone) {
      return roundsDone + 1 < expectedRounds ? Graph.Scope.SOURCES : Graph.Scope.ALL_VERTICES;
    }
  }

  /** Compares each rank with that of the round before. */
  record Convergence(long maxRounds, double tolerance, DoubleTable previous, DoubleAggregate change)
      implements StoppingRule {
    @Override
    public long expectedRounds() {
      return 0;
    }

    @Override
    public void observe(Partition partition, Graph.Vertex page, double rank) {
      partition.update(change, Math.abs(rank - page.get(previous)));
      page.update(previous, rank);
    }

    @Override
    public boolean isMet(Controller controller, long roundsDone) {
      return (roundsDone > 0 && controller.get(change) < tolerance) || roundsDone == maxRounds;
    }

    /** The change is that of all pages. */
    @Override
    public Graph.Scope scopeAfter(long roundsDone) {
      return Graph.Scope.ALL_VERTICES;
    }
  }
}
