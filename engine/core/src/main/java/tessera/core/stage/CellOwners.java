package tessera.core.stage;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.protocol.Placement;

/**
 * Which worker has an {@link Inbox} for which cells, as the driver knows it in one epoch. A worker
 * keeps its cells from epoch to epoch, and a newcomer gets some that nobody has.
 */
final class CellOwners {
  private final Map<Long, Map<Integer, Inbox.Cells>> byStage = new HashMap<>();

  void add(Command.Claim claim) {
    of(claim.stage()).put(claim.worker(), claim.cells());
  }

  boolean exist(Stage stage) {
    return !of(stage.identity()).isEmpty();
  }

  /** Each worker's cells while a stage runs: none, unless it is forwarding. */
  List<Inbox.Cells> assign(Stage stage, Placement placement) {
    if (stage.cells == 0) {
      return List.of();
    }
    Map<Integer, Inbox.Cells> owned = of(stage.identity());
    BitSet taken = new BitSet();
    taken.set(stage.cells);
    owned.values().forEach(cells -> taken.set(cells.first(), cells.end()));
    long threads = placement.machines().stream().mapToInt(Placement.Machine::threads).sum();
    long before = 0;
    for (int worker = 0; worker < placement.workers(); worker++) {
      long after = before + placement.machines().get(worker).threads();
      int share = (int) (after * stage.cells / threads - before * stage.cells / threads);
      int first = taken.nextClearBit(0);
      if (!owned.containsKey(worker) && first < stage.cells && share > 0) {
        int end = Math.min(first + share, taken.nextSetBit(first));
        taken.set(first, end);
        owned.put(worker, new Inbox.Cells(first, end));
      }
      before = after;
    }
    return IntStream.range(0, placement.workers())
        .mapToObj(worker -> owned.getOrDefault(worker, Inbox.Cells.NONE))
        .toList();
  }

  /** For each of some cells, a worker that has it, or {@link Stages#NOBODY}. */
  int[] ownersOf(Stage stage, IntStream cells) {
    Map<Integer, Integer> owners = new HashMap<>();
    of(stage.identity())
        .forEach(
            (worker, its) ->
                IntStream.range(its.first(), its.end())
                    .forEach(cell -> owners.putIfAbsent(cell, worker)));
    return cells.map(cell -> owners.getOrDefault(cell, Stages.NOBODY)).toArray();
  }

  private Map<Integer, Inbox.Cells> of(long stage) {
    return byStage.computeIfAbsent(stage, _ -> new TreeMap<>());
  }
}
