package tessera.core.shuffle;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.protocol.EpochPlan;

/**
 * The tree of workers that commands go down and reports come up. Worker 0 is the leader's only
 * child.
 */
public record CommandTree(int workers, int fanOut) {
  public static final int ROOT = 0;

  public static CommandTree of(EpochPlan plan) {
    return new CommandTree(plan.members().size(), plan.fanOut());
  }

  public int parentOf(int worker) {
    return worker == ROOT ? EpochPlan.LEADER : (worker - 1) / fanOut;
  }

  public int[] childrenOf(int worker) {
    int first = worker * fanOut + 1;
    return IntStream.range(first, Math.min(workers, first + fanOut)).toArray();
  }

  /** The entries for a worker and those beneath it. */
  public <T> Map<Integer, T> within(int subtree, Map<Integer, T> byWorker) {
    Map<Integer, T> selected = new TreeMap<>();
    byWorker.forEach(
        (worker, value) -> {
          int ancestor = worker;
          while (ancestor > subtree) {
            ancestor = parentOf(ancestor);
          }
          if (ancestor == subtree) {
            selected.put(worker, value);
          }
        });
    return selected;
  }
}
