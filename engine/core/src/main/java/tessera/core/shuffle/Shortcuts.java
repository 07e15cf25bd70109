package tessera.core.shuffle;

import tessera.core.rpc.SparePaths;
import tessera.protocol.EpochPlan;

/**
 * The workers that a load may fetch from directly, although the grid would relay its reads. Each
 * pair decides for itself, by how much it has moved and by whether its connection has opened, so no
 * job depends on any. Runs on the event loop. See journal/decisions/shortcuts.md.
 */
final class Shortcuts {
  /**
   * On 500 workers that is about 140 KB, which cost as much to relay as a connection does to use.
   */
  private static final int WINDOW_FRACTION = 8;

  private final EpochContext context;
  private final Grid grid;
  private final SparePaths paths;

  /** By worker, the bytes of the answers to it and from it. */
  private final long[] answeredBytes;

  Shortcuts(EpochContext context, Grid grid) {
    this.context = context;
    this.grid = grid;
    paths = context.streams().sparePaths();
    answeredBytes = new long[grid.workers()];
  }

  /** This worker has answered another's read. */
  void answered(int other, int bytes) {
    answeredBytes[other] += bytes;
    if (isWanted(other)) {
      EpochPlan plan = context.plan();
      paths.expect(plan.addressOf(other), plan.addressOf(grid.next(context.self(), other)));
    }
  }

  /** Another has answered this one, which is the end that dials. */
  void wasAnswered(int other, int bytes) {
    answered(other, bytes);
    if (isWanted(other)) {
      paths.want(context.plan().addressOf(other));
    }
  }

  boolean isOpenTo(int other) {
    return isWanted(other) && paths.isUsable(context.plan().addressOf(other));
  }

  private boolean isWanted(int other) {
    return answeredBytes[other] > context.plan().windowBytes() / WINDOW_FRACTION
        && grid.next(context.self(), other) != other;
  }
}
