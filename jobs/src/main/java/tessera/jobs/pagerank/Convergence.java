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
 * With {@code --tolerance}, PageRank ends one round after the ranks change by less than that in
 * total.
 */
sealed interface Convergence {
  static Convergence from(Options options, Tables tables, Graph links) {
    double tolerance = options.number("--tolerance", 0, 2, 0);
    return tolerance == 0
        ? new Unchecked()
        : new Within(
            tolerance,
            tables.doubles("previous", links.vertices(), Merge.sum(), Lifetime.ROUND),
            tables.doubleAggregate("change", Merge.exactSum(2)));
  }

  /** The most rounds to run if {@code --iterations} is not given. */
  long defaultIterations();

  /** For the progress bar: 0 if the number cannot be foreseen. */
  long expectedRounds(long iterations);

  /** Notes the rank with which a page begins a round. */
  void observe(Partition partition, Graph.Vertex page, double rank);

  boolean isReached(Controller controller);

  /** Without a tolerance there is no second table to hold and save. */
  record Unchecked() implements Convergence {
    @Override
    public long defaultIterations() {
      return 30;
    }

    @Override
    public long expectedRounds(long iterations) {
      return iterations;
    }

    @Override
    public void observe(Partition partition, Graph.Vertex page, double rank) {}

    @Override
    public boolean isReached(Controller controller) {
      return false;
    }
  }

  /** Compares each rank with that of the round before. */
  record Within(double tolerance, DoubleTable previous, DoubleAggregate change)
      implements Convergence {
    @Override
    public long defaultIterations() {
      return 1000;
    }

    @Override
    public long expectedRounds(long iterations) {
      return 0;
    }

    @Override
    public void observe(Partition partition, Graph.Vertex page, double rank) {
      partition.update(change, Math.abs(rank - page.get(previous)));
      page.update(previous, rank);
    }

    @Override
    public boolean isReached(Controller controller) {
      return controller.get(change) < tolerance;
    }
  }
}
