package tessera.core.shuffle;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import tessera.core.rpc.SparePaths;
import tessera.protocol.EpochPlan;

/**
 * The workers that a load may fetch from directly, although the grid would relay its reads. Each
 * pair decides for itself, by whether its connection has opened, so no job depends on any. Runs on
 * the event loop. See journal/decisions/shortcuts.md.
 */
final class Shortcuts {
  private final EpochContext context;
  private final Grid grid;
  private boolean dialling;

  Shortcuts(EpochContext context, Grid grid) {
    this.context = context;
    this.grid = grid;
  }

  /** The first call begins to open them. */
  void dial() {
    SparePaths paths = context.streams().sparePaths();
    if (!dialling) {
      dialling = true;
      EpochPlan plan = context.plan();
      Map<String, String> relays = new HashMap<>();
      following(grid.workers() - 1)
          .forEach(
              other ->
                  relays.put(
                      plan.addressOf(other), plan.addressOf(grid.next(context.self(), other))));
      // Each dials the half of the ring that follows it.
      paths.want(following(grid.workers() / 2).mapToObj(plan::addressOf).toList(), relays);
    }
  }

  /** Whether one is open, once this worker has begun to open them. */
  boolean isOpenTo(int other) {
    return dialling && context.streams().sparePaths().isUsable(context.plan().addressOf(other));
  }

  private IntStream following(int count) {
    int self = context.self();
    return IntStream.rangeClosed(1, count)
        .map(distance -> (self + distance) % grid.workers())
        .filter(other -> grid.next(self, other) != other);
  }
}
