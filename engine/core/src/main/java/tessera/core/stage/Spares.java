package tessera.core.stage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans second copies of results for a load that keeps losing workers, in one epoch.
 *
 * <p>A task that reads a whole stage can run only when every result of that is there. If deaths
 * come sooner than a worker's results can be made again, that moment never comes. So workers copy
 * results that only one of them has, once a load has lost workers a few times. At first they do so
 * in an epoch's first wave, when they are idle, and for as long as one task takes. When the losses
 * number a quarter of the workers, they copy everything, in every wave, before their tasks. By then
 * the losses have cost about what copying everything does. See journal/decisions/spare-results.md.
 */
final class Spares {
  private static final int FREE_LOSSES = 2;

  /**
   * On a wide cluster a loss is a small share, and machines that die together end several epochs.
   */
  private static final int WORKERS_PER_FREE_LOSS = 16;

  private static final int WORKERS_PER_LOSS = 4;

  /** A copy does not say how long its task took, and in the end there may be only copies. */
  private static final long MIN_NANOS = 1_000_000_000;

  /** What a worker remembers of its last step of tasks, until the rounds begin. */
  record Memory(int workers, int losses) {
    static final Memory NONE = new Memory(0, 0);
  }

  /** A result to copy from its holder. */
  record Wanted(long stage, int task, int holder) {}

  /**
   * What one worker is to copy, the most valuable first.
   *
   * @param urgent whether that comes before its tasks
   * @param nanos it begins no copy later than this after the start of the step
   */
  record Order(List<Wanted> results, boolean urgent, long nanos) {
    static final Order NONE = new Order(List.of(), false, 0);
  }

  private final Holdings holdings;
  private final int workers;
  private final Map<Long, Stage> stages = new HashMap<>();

  /** A stage may come again in a form that does not say so. */
  private final Set<Long> uncopiable = new HashSet<>();

  private final boolean urgent;
  private boolean due;

  /** How many epochs of this load have begun without some worker of the one before. */
  final int losses;

  Spares(Holdings holdings, List<Memory> memories) {
    this.holdings = holdings;
    workers = memories.size();
    List<Memory> survivors = memories.stream().filter(each -> each.workers > 0).toList();
    // A worker that was away for a while remembers an older epoch.
    Memory usual =
        survivors.stream()
            .sorted(Comparator.comparingInt(Memory::losses).thenComparingInt(Memory::workers))
            .skip(survivors.size() / 2)
            .findFirst()
            .orElse(Memory.NONE);
    losses = usual.losses + (survivors.size() < usual.workers ? 1 : 0);
    due = workers > 1 && losses > Math.max(FREE_LOSSES, workers / WORKERS_PER_FREE_LOSS);
    urgent = losses >= workers / WORKERS_PER_LOSS;
  }

  /** Says that the load may need a stage's results. */
  void consider(Stage stage) {
    Stage main = stage.sideOf.orElse(stage);
    stages.put(main.identity(), main);
    if (!main.canBeCopied) {
      uncopiable.add(main.identity());
    }
  }

  /** For each worker, given those that have tasks in the next wave. */
  List<Order> plan(Set<Integer> busy) {
    if (!due) {
      return Stream.generate(() -> Order.NONE).limit(workers).toList();
    }
    due = urgent;
    int[] idle = IntStream.range(0, workers).filter(worker -> !busy.contains(worker)).toArray();
    int[] takers = 2 * idle.length > workers ? idle : IntStream.range(0, workers).toArray();
    List<ArrayList<Wanted>> wanted =
        Stream.generate(ArrayList<Wanted>::new).limit(workers).toList();
    for (Stage stage : latestFirst()) {
      for (int task = 0; task < stage.tasks(); task++) {
        for (Stage part : List.of(stage.side(), stage)) {
          Optional<Integer> holder = holdings.soleHolder(part, task);
          if (holder.isPresent()) {
            int taker = takers[task % takers.length];
            taker = taker == holder.get() ? takers[(task + 1) % takers.length] : taker;
            wanted.get(taker).add(new Wanted(part.identity(), task, holder.get()));
          }
        }
      }
    }
    long nanos =
        stages.values().stream().mapToLong(holdings::meanNanosOf).reduce(MIN_NANOS, Math::max);
    return wanted.stream()
        .map(each -> new Order(each, urgent, urgent ? Long.MAX_VALUE : nanos))
        .toList();
  }

  /** A later result makes those that it was made from unnecessary. */
  private List<Stage> latestFirst() {
    return stages.values().stream()
        .filter(stage -> !uncopiable.contains(stage.identity()))
        .sorted(
            Comparator.comparingInt(Spares::depthOf).reversed().thenComparingLong(Stage::identity))
        .toList();
  }

  private static int depthOf(Stage stage) {
    return 1 + stage.inputs.stream().mapToInt(input -> depthOf(input.stage())).max().orElse(0);
  }
}
