package tessera.core.shuffle;

import java.util.stream.IntStream;
import tessera.protocol.EpochPlan;

/**
 * Routes messages in at most two hops. Workers are arranged in rows; a message goes along its
 * sender's row to a relay, and then along that column. Direct exchange is the grid with one column.
 */
public record Grid(int workers, int columns) {
  /** The hop along a row. */
  public static final int TO_RELAY = 0;

  /** The hop along a column. */
  public static final int TO_OWNER = 1;

  static final int HOPS = 2;

  public static Grid of(EpochPlan plan) {
    return new Grid(plan.members().size(), plan.columns());
  }

  static Grid square(int workers) {
    return new Grid(workers, (int) Math.ceil(Math.sqrt(workers)));
  }

  public boolean isDirect() {
    return columns == 1;
  }

  /** Where something that is at one worker goes next on its way to another. */
  public int next(int at, int destination) {
    if (hop(at, destination) == TO_OWNER) {
      return destination;
    }
    int relay = at - at % columns + destination % columns;
    if (relay < workers) {
      return relay;
    }
    // The last row is short. Each of its workers borrows from another row, or one relay would
    // carry two rows.
    int fullRows = workers / columns;
    return at % columns % fullRows * columns + destination % columns;
  }

  int hop(int at, int destination) {
    return at % columns == destination % columns ? TO_OWNER : TO_RELAY;
  }

  /** The workers that one sends to on a hop. */
  public int[] targets(int worker, int hop) {
    return IntStream.range(0, workers).filter(other -> sends(worker, other, hop)).toArray();
  }

  /** The workers that one hears from on a hop. */
  int[] sources(int worker, int hop) {
    return IntStream.range(0, workers).filter(other -> sends(other, worker, hop)).toArray();
  }

  private boolean sends(int from, int to, int hop) {
    return from != to && hop(from, to) == hop && next(from, to) == to;
  }
}
