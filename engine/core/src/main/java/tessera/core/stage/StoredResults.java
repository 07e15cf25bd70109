package tessera.core.stage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import tessera.core.stage.StoreCommand.Name;
import tessera.core.step.Steps;
import tessera.protocol.Wire;

/**
 * One table's results and decisions in the job's {@code --store}, as the driver knows them in one
 * epoch. Nothing records them: the names of the files say what they are, and the store is listed
 * only once something is missing. A job without a store has none.
 */
final class StoredResults {
  private record Key(long stage, int task) {}

  /** All decisions in one file, since some of one plan with some of another could be wrong. */
  record Plan(List<Command.Decision> decisions) {}

  private final Steps steps;
  private final Holdings holdings;
  private final Map<Key, List<Name>> files = new HashMap<>();
  private final Set<Key> uploaded = new HashSet<>();
  private boolean listed;
  private boolean recalled;

  StoredResults(Steps steps, Holdings holdings) {
    this.steps = steps;
    this.holdings = holdings;
    listed = steps.store().filter(Steps.StorePlace::mayHoldAny).isEmpty();
    recalled = listed;
  }

  /** Adds the decisions that no worker keeps, unless those that they keep are of another plan. */
  void recallPlan(Map<Long, Command.Decision> known) {
    byte[] plan = recalled ? new byte[0] : list(true);
    recalled = true;
    Map<Long, byte[]> values = new TreeMap<>();
    if (plan.length > 0) {
      Wire.decode(Plan.class, plan).decisions.forEach(each -> values.put(each.key(), each.value()));
    }
    if (known.values().stream()
        .allMatch(each -> Arrays.equals(each.value(), values.get(each.key())))) {
      values.forEach((key, value) -> known.putIfAbsent(key, new Command.Decision(key, value, 0)));
    }
  }

  /** That of the names of the table's files. */
  Optional<String> prefix() {
    return steps.store().map(Steps.StorePlace::prefix);
  }

  /** What workers are told of a stage that they run, so that no further step has them copy it. */
  Optional<Command.Storing> storingOf(Stage stage) {
    return prefix()
        .filter(_ -> isStored(stage))
        .map(prefix -> new Command.Storing(prefix, stage.storing == Stage.Storing.ALWAYS));
  }

  /** These results have just been made, by workers that were told how to store them. */
  void made(List<Holding> results) {
    if (steps.store().isPresent()) {
      results.forEach(each -> uploaded.add(new Key(each.stage(), each.task())));
    }
  }

  /** The file of a result, unless reading that has been tried. */
  Optional<Name> find(Stage stage, int task) {
    if (!isStored(stage)) {
      return Optional.empty();
    }
    if (!listed) {
      list(false);
    }
    return files.getOrDefault(new Key(stage.identity(), task), List.of()).stream()
        .filter(file -> stage.digests.map(it -> it.applyAsLong(task) == file.digest()).orElse(true))
        .findFirst();
  }

  /** A step is to read this file. If it cannot, the result is computed. */
  void tried(Name file) {
    files.remove(keyOf(file));
  }

  /** Has workers begin to copy those of the stages' results that the store may lack. */
  void upload(Collection<Stage> stages) {
    Map<Integer, List<StoreCommand.Wanted>> byWorker = new TreeMap<>();
    for (Stage stage : stages.stream().filter(this::isStored).toList()) {
      for (int task = 0; task < stage.tasks(); task++) {
        Optional<Holding> held = holdings.of(stage, task);
        if (held.isPresent()
            && uploaded.add(new Key(stage.identity(), task))
            && (!listed || find(stage, task).isEmpty())) {
          byWorker
              .computeIfAbsent(held.get().worker(), _ -> new ArrayList<>())
              .add(
                  new StoreCommand.Wanted(
                      stage.identity(), task, stage.storing == Stage.Storing.ALWAYS));
        }
      }
    }
    if (!byWorker.isEmpty()) {
      run(byWorker, wanted -> new StoreCommand.Upload(wanted, listed));
    }
  }

  /** Before stages are dropped: a result that had not reached the store would then be gone. */
  void awaitUploads(Stage... stages) {
    if (Arrays.stream(stages).anyMatch(it -> isStored(it) && it.storing == Stage.Storing.ALWAYS)) {
      Map<Integer, StoreCommand> all = new TreeMap<>();
      for (int worker = 0; worker < steps.placement().workers(); worker++) {
        all.put(worker, new StoreCommand.Finish());
      }
      steps.doing("copying to the store");
      run(all, command -> command);
    }
  }

  private boolean isStored(Stage stage) {
    return stage.storing != Stage.Storing.NEVER && stage.canBeCopied && steps.store().isPresent();
  }

  private byte[] list(boolean forPlan) {
    listed = true;
    steps.doing("listing the store");
    StoreCommand.Report report = run(Map.of(0, forPlan), StoreCommand.Look::new);
    report.files().forEach(it -> files.computeIfAbsent(keyOf(it), _ -> new ArrayList<>()).add(it));
    return report.plan();
  }

  private static Key keyOf(Name file) {
    return new Key(file.stage(), file.task());
  }

  private <T> StoreCommand.Report run(Map<Integer, T> byWorker, Function<T, StoreCommand> command) {
    Map<Integer, byte[]> own = new TreeMap<>();
    byWorker.forEach(
        (worker, its) -> own.put(worker, Wire.encode(StoreCommand.class, command.apply(its))));
    Command common = new Command.OfStore(steps.store().orElseThrow().prefix());
    return Wire.decode(
        StoreCommand.Report.class, steps.run(Wire.encode(Command.class, common), own));
  }
}
