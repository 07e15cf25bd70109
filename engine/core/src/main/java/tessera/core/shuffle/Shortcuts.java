package tessera.core.shuffle;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import tessera.core.rpc.SparePaths;
import tessera.protocol.EpochPlan;
import tessera.protocol.Payload;

/**
 * The workers that one may send to directly, although the grid would relay its messages. Each pair
 * decides for itself, by whether its connection has opened, so no job depends on any. Runs on the
 * event loop. See journal/decisions/shortcuts.md.
 */
final class Shortcuts {
  /** The batches that are being filled or merged, one for each worker, may take this fraction. */
  private static final int HEAP_FRACTION = 12;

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
    return dialling
        && hasRoom(context.self())
        && hasRoom(other)
        && context.streams().sparePaths().isUsable(context.plan().addressOf(other));
  }

  /** Those that are open now. It begins to open the others. */
  BitSet open() {
    dial();
    BitSet open = new BitSet();
    following(grid.workers() - 1).filter(this::isOpenTo).forEach(open::set);
    return open;
  }

  private IntStream following(int count) {
    int self = context.self();
    return IntStream.rangeClosed(1, hasRoom(self) ? count : 0)
        .map(distance -> (self + distance) % grid.workers())
        .filter(other -> grid.next(self, other) != other && hasRoom(other));
  }

  private boolean hasRoom(int worker) {
    EpochPlan plan = context.plan();
    long batches = grid.workers() * (plan.members().get(worker).threads() + 1L);
    return batches * Payload.CAPACITY <= plan.executors().get(worker).heapBytes() / HEAP_FRACTION;
  }
}
