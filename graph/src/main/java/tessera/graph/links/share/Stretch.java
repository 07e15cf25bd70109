package tessera.graph.links.share;

/** The ids between two places of the {@link Costs}, and the worker that read or is to own them. */
public record Stretch(int worker, int from, int to) {
  long cost(Costs costs) {
    return costs.between(from, to);
  }
}
