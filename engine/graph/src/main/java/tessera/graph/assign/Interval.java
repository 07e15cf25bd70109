package tessera.graph.assign;

/**
 * The ids between two places of the {@link CostHistogram}, and the worker that read or is to own
 * them.
 */
public record Interval(int worker, int from, int to) {
  long cost(CostHistogram costs) {
    return costs.between(from, to);
  }
}
