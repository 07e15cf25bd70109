package tessera.engine.port;

import java.util.List;
import java.util.Set;

/**
 * Who else uses a store along with this process. A store that is spread over the same machines can
 * then keep to paths that are in use already: on a large network a new one is slow to open, or
 * never does.
 */
public sealed interface Company {
  Company NONE = new Workers(List.of(), Set.of(), Set.of());

  /**
   * The machines of a job's epoch.
   *
   * @param circle this machine and then others that all talk to each other, in such an order that
   *     the load is even if every worker turns to its first few
   * @param neighbours all that this machine talks to
   * @param all those that take part, and so are alive
   */
  record Workers(List<String> circle, Set<String> neighbours, Set<String> all) implements Company {}

  /** Processes that each write one of some equal parts, and do not know each other. */
  record Writers(int part, int parts) implements Company {}
}
