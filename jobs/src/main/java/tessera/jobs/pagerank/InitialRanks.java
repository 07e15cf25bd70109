package tessera.jobs.pagerank;

import java.util.Optional;
import tessera.api.Controller;
import tessera.api.DoubleTable;
import tessera.api.Options;
import tessera.api.Tables;
import tessera.graph.Graph;

/** The ranks before the first round: 1/N each, unless {@code --start} names earlier ones. */
record InitialRanks(Graph links, Optional<EarlierRanks> earlier) {
  static InitialRanks from(Options options, Tables tables, Graph links, DoubleTable received) {
    return new InitialRanks(links, EarlierRanks.from(options, tables, links, received));
  }

  /** Earlier ranks are adjusted to fit the graph, so they are not a result without a round. */
  int minIterations() {
    return earlier.isPresent() ? 1 : 0;
  }

  Ranks load(Controller controller) {
    Ranks uniform = new Ranks(1.0 / links.vertexCount(controller), 0);
    return earlier.flatMap(ranks -> ranks.load(controller)).orElse(uniform);
  }
}
