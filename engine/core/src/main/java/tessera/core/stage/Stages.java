package tessera.core.stage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.core.step.Steps;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * One table's stages in one epoch, as the driver's task directs them. It begins by asking the
 * workers what they hold. Every method may run steps.
 */
public final class Stages {
  /** In place of a worker. */
  public static final int NOBODY = -1;

  /** What one step reports of summaries, unless a single one is larger. */
  private static final int MAX_SUMMARY_BYTES = 16 << 20;

  /** A shorter time shows mostly how soon a JVM was warm, and not how fast its machine is. */
  private static final double MIN_TIMED_NANOS = 5e9;

  /** Makes a decision. */
  @FunctionalInterface
  public interface Decider<T> {
    T decide() throws IOException;
  }

  private final Steps steps;
  private final Holdings holdings = new Holdings();
  private final StoredResults stored;
  private final boolean resumed;
  private final Map<Long, Command.Decision> decisions = new HashMap<>();

  private final List<Stage> foreseen = new ArrayList<>();

  /** They go with the next command, since even an empty step takes long on a large cluster. */
  private final List<Command.Decision> unsent = new ArrayList<>();

  /** Whether the store lacks some of those. */
  private boolean planHasGrown;

  /** The stages that this epoch has asked for, and all that they read. */
  private final Map<Long, Stage> used = new TreeMap<>();

  /** The steps' commands must reach each worker's {@link StageRunner#step}. */
  public Stages(Steps steps) {
    this.steps = steps;
    stored = new StoredResults(steps, holdings);
    Command.Report held = run(new Command.Survey(), Map.of());
    holdings.addAll(held.holdings());
    held.begun().forEach(holdings::addBegun);
    held.claims().forEach(holdings.cellOwners::add);
    resumed = !held.holdings().isEmpty();
    // A decision that reached only some workers may have been made again without them.
    Comparator<Command.Decision> byKeepers =
        Comparator.comparingInt(Command.Decision::keepers)
            .thenComparing(Command.Decision::value, Arrays::compare);
    held.decisions()
        .forEach(each -> decisions.merge(each.key(), each, BinaryOperator.maxBy(byKeepers)));
    steps.progressed(held.holdings().size());
  }

  public Placement placement() {
    return steps.placement();
  }

  /** Whether workers held any result when this epoch began. */
  public boolean isResumed() {
    return resumed;
  }

  /** See {@link Steps#isLight}. */
  public void isLight(long bytes) {
    if (!resumed) {
      steps.isLight(bytes);
    }
  }

  /** See {@link Steps#note}. */
  public void note(String message) {
    steps.note(message);
  }

  /** See {@link Steps#uneven}. */
  void uneven(String kind, String message) {
    steps.uneven(kind, message);
  }

  /**
   * Returns a part of the load's plan. It is computed once, and every worker keeps it from the next
   * step on, so later epochs get the same value without computing it, as long as any worker or the
   * job's store has it. It must not hold a worker's number, and takes a few megabytes at most.
   *
   * @param key a hash of all that would make an earlier value wrong, such as a stage's identity
   */
  public <T> T decide(String name, long key, Class<T> type, Decider<T> decider) throws IOException {
    long id = Stage.hash(key, name);
    if (!decisions.containsKey(id)) {
      stored.recallPlan(decisions);
    }
    Command.Decision known = decisions.get(id);
    byte[] value = known == null ? Wire.encode(type, decider.decide()) : known.value();
    share(known == null ? new Command.Decision(id, value, 0) : known);
    if (known == null && stored.prefix().isPresent()) {
      // The worker that copies the plan to the store must have all of it.
      List.copyOf(decisions.values()).forEach(this::share);
      planHasGrown = true;
    }
    return Wire.decode(type, value);
  }

  private void share(Command.Decision decision) {
    if (decision.keepers() < placement().workers()) {
      unsent.add(new Command.Decision(decision.key(), decision.value(), placement().workers()));
      decisions.put(decision.key(), unsent.getLast());
    }
  }

  /** Makes all results of the stages exist. Those that do not depend on each other run together. */
  public void require(Stage... stages) {
    run(
        lineage ->
            Arrays.stream(stages)
                .forEach(each -> lineage.want(each, IntStream.range(0, each.tasks()))),
        stages);
  }

  /**
   * Puts results on given workers, by copying them if another holds them, and otherwise by
   * computing them there. Later tasks read those copies.
   *
   * @param workerOfTask gives {@link #NOBODY} for a result that is not wanted
   */
  public void place(Stage stage, IntUnaryOperator workerOfTask) {
    run(lineage -> lineage.wantAt(stage, workerOfTask), stage);
    for (int task = 0; task < stage.tasks(); task++) {
      holdings.prefer(stage, task, workerOfTask.applyAsInt(task));
    }
  }

  /**
   * Says that a stage will be required later, so that one step can read all that is lost from the
   * store.
   */
  public void foresee(Stage stage) {
    foreseen.add(stage);
  }

  /**
   * Makes all results exist, and returns what each task's {@link Work} returned. Call it within a
   * {@linkplain #decide decision}, or a later epoch runs lost tasks only for their summaries.
   */
  public List<byte[]> summaries(Stage stage) {
    List<byte[]> all = new ArrayList<>();
    forEachSummary(stage, (summary, _) -> all.add(summary));
    return all;
  }

  /** The same in the order of the tasks, without holding them all at once. */
  public void forEachSummary(Stage stage, ObjIntConsumer<byte[]> visitor) {
    List<Command.Summary> reported =
        run(
            lineage -> lineage.want(stage, IntStream.range(0, stage.tasks())),
            Optional.of(stage),
            stage);
    Map<Integer, byte[]> known = new HashMap<>();
    reported.stream()
        .filter(each -> each.digest() == holdings.of(stage, each.task()).orElseThrow().digest())
        .forEach(each -> known.put(each.task(), each.bytes()));
    for (int task = 0; task < stage.tasks(); task++) {
      if (!known.containsKey(task)) {
        fetchSummaries(stage, task, known);
      }
      visitor.accept(Objects.requireNonNull(known.remove(task)), task);
    }
  }

  private void fetchSummaries(Stage stage, int first, Map<Integer, byte[]> known) {
    Map<Integer, IntStream.Builder> byHolder = new TreeMap<>();
    long bytes = 0;
    for (int task = first; task < stage.tasks() && bytes < MAX_SUMMARY_BYTES; task++) {
      if (!known.containsKey(task)) {
        Holding held = holdings.of(stage, task).orElseThrow();
        byHolder.computeIfAbsent(held.worker(), _ -> IntStream.builder()).add(task);
        bytes += held.summaryBytes() + Long.BYTES;
      }
    }
    Map<Integer, byte[]> own = new TreeMap<>();
    byHolder.forEach(
        (worker, tasks) -> own.put(worker, Wire.encode(int[].class, tasks.build().toArray())));
    run(new Command.Summarise(stage.identity()), own)
        .summaries()
        .forEach(each -> known.put(each.task(), each.bytes()));
  }

  /** For each task, a worker that holds its result in this epoch, or {@link #NOBODY}. */
  public int[] holders(Stage stage) {
    return holdings.holders(stage);
  }

  /** For each task, who would be given it if none had run. Unlike the holders, it is repeatable. */
  public int[] plannedWorkers(Stage stage) {
    return lineage().deal(stage, IntStream.range(0, stage.tasks()).toArray()).stream()
        .mapToInt(Stage.Offer::worker)
        .toArray();
  }

  /** How fast a thread of each worker has run a stage's tasks, where 1 is the median or unknown. */
  public double[] speeds(Stage stage) {
    List<Placement.Machine> machines = placement().machines();
    double[] costs = new double[machines.size()];
    double[] nanos = new double[costs.length];
    for (int task = 0; task < stage.tasks(); task++) {
      for (Holding held : holdings.of(stage, task).filter(h -> h.nanos() > 0).stream().toList()) {
        costs[held.worker()] += stage.costs.applyAsLong(task);
        nanos[held.worker()] += held.nanos();
      }
    }
    int[] timed =
        IntStream.range(0, costs.length)
            .filter(each -> nanos[each] >= MIN_TIMED_NANOS * machines.get(each).threads())
            .toArray();
    double[] sorted = Arrays.stream(timed).mapToDouble(w -> costs[w] / nanos[w]).sorted().toArray();
    double[] speeds = new double[costs.length];
    Arrays.fill(speeds, 1);
    for (int worker : timed) {
      speeds[worker] = costs[worker] / nanos[worker] / sorted[sorted.length / 2];
    }
    return speeds;
  }

  /** Deletes the stages' results. They are computed again if they are ever needed. */
  public void drop(Stage... stages) {
    stored.awaitUploads(stages);
    Set<Long> dropped = Arrays.stream(stages).map(Stage::identity).collect(Collectors.toSet());
    drop(dropped::contains);
  }

  /** The same on some workers only. */
  public void dropOn(int[] workers, Stage... stages) {
    if (workers.length > 0) {
      stored.awaitUploads(stages);
      long[] dropped = Arrays.stream(stages).mapToLong(Stage::identity).toArray();
      run(new Command.Drop(dropped, Optional.of(workers)), Map.of());
      holdings.remove(dropped, workers);
    }
  }

  /**
   * Deletes the results of plans that were given up: those of stages that this epoch never used.
   * Summaries alone are not worth a step.
   */
  public void dropUnused() {
    LongPredicate unused = stage -> !used.containsKey(stage);
    if (holdings.stages().stream().filter(unused::test).anyMatch(holdings::hasDataOf)) {
      drop(unused);
    }
  }

  /** Counts a stage, and all that it reads, as used by this epoch. */
  public void use(Stage stage) {
    if (used.put(stage.identity(), stage) == null) {
      stage.inputs.forEach(input -> use(input.stage()));
    }
  }

  private void drop(LongPredicate which) {
    long[] stages = holdings.stages().stream().mapToLong(Long::longValue).filter(which).toArray();
    if (stages.length > 0) {
      run(new Command.Drop(stages, Optional.empty()), Map.of());
      holdings.stages().removeIf(which::test);
    }
  }

  private Lineage lineage(Stage... stages) {
    Arrays.stream(stages).forEach(this::use);
    return new Lineage(holdings, stored, placement());
  }

  private void run(Consumer<Lineage> wanting, Stage... stages) {
    run(wanting, Optional.empty(), stages);
  }

  /** Returns the summaries of those tasks of one stage that it ran, if they are short. */
  private List<Command.Summary> run(
      Consumer<Lineage> wanting, Optional<Stage> summarised, Stage... stages) {
    Lineage lineage = lineage(stages);
    wanting.accept(lineage);
    foreseen.forEach(lineage::alsoDownload);
    // An epoch may have ended between a task and its upload.
    stored.upload(used.values());
    Optional<Lineage.Plan> planned = lineage.plan();
    if (planned.isEmpty()) {
      return List.of();
    }
    Lineage.Plan plan = planned.get();
    steps.doing(plan.activity());
    // Another stage of the same kind takes the place of an interrupted one, and does not follow it.
    List<Long> parts = new ArrayList<>(plan.ends());
    parts.add(Stage.hash(0, plan.parts().getLast().kind()));
    steps.beginning(new Steps.Section(parts, holdings.nanosOf(plan.ends()), 1));
    if (plan.gatherers().isPresent() && steps.relayWindowBytes() > 0) {
      int pieceBytes = Math.min(Pushed.MAX_PIECE_BYTES, steps.relayWindowBytes());
      run(new Command.Push(plan.parts().getFirst(), plan.gatherers().get(), pieceBytes), Map.of());
    }
    int summaryBytes =
        summarised
            .filter(stage -> stage.identity() == plan.parts().getLast().stage())
            .map(stage -> MAX_SUMMARY_BYTES / stage.tasks())
            .orElse(0);
    Command.Report made = run(new Command.Run(plan.parts(), summaryBytes), plan.shares());
    holdings.addAll(made.holdings());
    stored.made(made.holdings());
    steps.progressed(made.holdings().size());
    if (made.delayNanos() > 0) {
      steps.delayed(made.delayNanos());
    }
    Set<Lineage.Key> left = new HashSet<>(plan.results());
    made.holdings().forEach(each -> left.remove(new Lineage.Key(each.stage(), each.task())));
    // What a step leaves is what it could not read, from the store or an inbox, and its readers.
    return left.isEmpty() ? made.summaries() : run(wanting, summarised, stages);
  }

  private Command.Report run(Command command, Map<Integer, byte[]> own) {
    byte[] encoded = Wire.encode(Command.class, command);
    if (!unsent.isEmpty()) {
      Optional<String> store = stored.prefix().filter(_ -> planHasGrown);
      encoded = Wire.encode(Command.class, new Command.Keep(unsent, store, encoded));
      unsent.clear();
      planHasGrown = false;
    }
    return Wire.decode(Command.Report.class, steps.run(encoded, own));
  }
}
