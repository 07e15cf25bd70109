package tessera.core.stage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which workers hold which results, as the driver knows it in one epoch. */
final class Holdings {
  /** By stage and task. The first is the result that counts. */
  private final Map<Long, Map<Integer, List<Holding>>> byStage = new TreeMap<>();

  /** By stage and task, a worker that was running it when the epoch began. */
  private final Map<Long, Map<Integer, Integer>> begun = new HashMap<>();

  final CellOwners cellOwners = new CellOwners();

  void addBegun(Command.Begun task) {
    begun
        .computeIfAbsent(task.stage(), _ -> new HashMap<>())
        .merge(task.task(), task.worker(), Math::min);
  }

  /** Who has begun each of some tasks. */
  Map<Integer, Integer> begun(Stage stage) {
    return begun.getOrDefault(stage.identity(), Map.of());
  }

  /** The order is the same however the reports were combined. */
  void addAll(List<Holding> reported) {
    for (Holding each :
        reported.stream().sorted(Comparator.comparingInt(Holding::worker)).toList()) {
      List<Holding> known =
          byStage
              .computeIfAbsent(each.stage(), _ -> new HashMap<>())
              .computeIfAbsent(each.task(), _ -> new ArrayList<>(1));
      known.removeIf(replaced -> replaced.worker() == each.worker());
      known.add(each);
    }
  }

  boolean hasDataOf(long stage) {
    return byStage.getOrDefault(stage, Map.of()).values().stream()
        .flatMap(List::stream)
        .anyMatch(Holding::hasData);
  }

  /** Forgets what these workers held of these stages. */
  void remove(long[] stages, int[] workers) {
    BitSet gone = new BitSet();
    Arrays.stream(workers).forEach(gone::set);
    for (long stage : stages) {
      for (List<Holding> known : byStage.getOrDefault(stage, Map.of()).values()) {
        known.removeIf(each -> gone.get(each.worker()));
      }
    }
  }

  /** The result that counts. */
  Optional<Holding> of(Stage stage, int task) {
    return valid(stage, task).findFirst();
  }

  /** Makes a worker's result the one that counts, if it has one. */
  boolean prefer(Stage stage, int task, int worker) {
    Optional<Holding> found =
        valid(stage, task).filter(each -> each.worker() == worker).findFirst();
    found.ifPresent(
        each -> {
          List<Holding> known = all(stage, task);
          Collections.swap(known, 0, known.indexOf(each));
        });
    return found.isPresent();
  }

  int[] holders(Stage stage) {
    return IntStream.range(0, stage.tasks())
        .map(task -> of(stage, task).map(Holding::worker).orElse(Stages.NOBODY))
        .toArray();
  }

  /** What the readers of a stage's results are told, if some of those are awaited. */
  Command.Source source(Stage stage, BitSet awaited) {
    boolean compared = cellOwners.exist(stage) && (awaited.isEmpty() || stage.digests.isPresent());
    long[] digests = new long[compared ? stage.tasks() : 0];
    Arrays.setAll(
        digests,
        task ->
            stage
                .digests
                .map(expected -> expected.applyAsLong(task))
                .orElseGet(() -> of(stage, task).map(Holding::digest).orElse(0L)));
    int[] holders = holders(stage);
    awaited.stream().forEach(task -> holders[task] = Sources.AWAITED);
    return new Command.Source(stage.identity(), holders, digests);
  }

  /** For how long one thread has computed the results that are held of these stages. */
  long nanosOf(List<Long> stages) {
    return stages.stream()
        .flatMap(stage -> byStage.getOrDefault(stage, Map.of()).values().stream())
        .mapToLong(known -> known.stream().mapToLong(Holding::nanos).max().orElse(0))
        .sum();
  }

  /** Those that have any result. */
  Set<Long> stages() {
    return byStage.keySet();
  }

  /** A worker that missed epochs may hold what was made of an outside file that has changed. */
  private Stream<Holding> valid(Stage stage, int task) {
    List<Holding> known = all(stage, task);
    if (known.isEmpty()) {
      return Stream.empty();
    }
    long digest =
        stage.digests.map(expected -> expected.applyAsLong(task)).orElse(known.getFirst().digest());
    return known.stream().filter(each -> each.digest() == digest);
  }

  private List<Holding> all(Stage stage, int task) {
    return byStage.getOrDefault(stage.identity(), Map.of()).getOrDefault(task, List.of());
  }
}
