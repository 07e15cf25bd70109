package tessera.core.stage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tessera.protocol.Placement;

/**
 * The tasks that must run so that some results exist: those whose results are missing, and in turn
 * those whose missing results they read. All run in one step, where each begins when its own inputs
 * are there. The work here grows with the tasks and the inputs that they list.
 */
final class Lineage {
  /** Tasks may prefer a worker until it has so much more than its share. Thieves do the rest. */
  private static final double MAX_EXCESS = 0.3;

  /**
   * What to tell the workers, and the user.
   *
   * @param ends the stages that no other part reads
   * @param results those that the step is to make
   * @param gatherers by task, its worker, if every worker is to fetch from every other
   */
  record Plan(
      List<Command.Part> parts,
      Map<Integer, byte[]> shares,
      String activity,
      List<Long> ends,
      Set<Key> results,
      Optional<int[]> gatherers) {}

  record Key(long stage, int task) {}

  /** A file in the store that stands in for a missing result, and who is to read it. */
  private record Download(StoreCommand.Name file, int worker) {}

  /** The tasks of one stage that must run, or have their results copied. */
  private static final class Missing {
    final Stage stage;
    final BitSet tasks = new BitSet();
    final Map<Integer, Integer> pinnedTo = new HashMap<>();

    /** Those whose results exist, but not their side results. */
    final BitSet repeated = new BitSet();

    /** The stages that it waits for. */
    final Set<Long> earlier = new HashSet<>();

    Missing(Stage stage) {
      this.stage = stage;
    }
  }

  private final Holdings holdings;
  private final Placement placement;
  private final Map<Long, Missing> missing = new LinkedHashMap<>();

  private final StoredResults stored;

  private final Map<Long, Stage> downloaded = new LinkedHashMap<>();
  private final Map<Key, Download> downloads = new LinkedHashMap<>();

  /** By stage, the missing results that some task reads. */
  private final Map<Long, BitSet> awaited = new HashMap<>();

  /** Who is offered each task that has been dealt. */
  private final Map<Key, Integer> offered = new HashMap<>();

  Lineage(Holdings holdings, StoredResults stored, Placement placement) {
    this.stored = stored;
    this.holdings = holdings;
    this.placement = placement;
  }

  /** Asks for results on any worker, and says whether some must be computed. */
  boolean want(Stage stage, IntStream tasks) {
    int[] absent = tasks.filter(task -> holdings.of(stage, task).isEmpty()).toArray();
    Arrays.stream(absent).forEach(awaitedOf(stage)::set);
    int[] lost = Arrays.stream(absent).filter(task -> !download(stage, task)).toArray();
    if (lost.length == 0) {
      return false;
    }
    Missing own = missingOf(stage);
    Arrays.stream(lost)
        .filter(task -> holdings.of(own.stage, task).isPresent())
        .forEach(own.repeated::set);
    int[] added = Arrays.stream(lost).filter(task -> !own.tasks.get(task)).toArray();
    Arrays.stream(added).forEach(own.tasks::set);
    for (Stage.Input input : added.length == 0 ? List.<Stage.Input>of() : stage.inputs) {
      if (want(input.stage(), readBy(added, input))) {
        own.earlier.add(missingOf(input.stage()).stage.identity());
      }
    }
    return true;
  }

  /** Asks for results on given workers. */
  void wantAt(Stage stage, IntUnaryOperator workerOfTask) {
    Map<Integer, Integer> wanted = new TreeMap<>();
    for (int task = 0; task < stage.tasks(); task++) {
      int worker = workerOfTask.applyAsInt(task);
      if (worker != Stages.NOBODY
          && !holdings.prefer(stage, task, worker)
          && (holdings.of(stage, task).isPresent() || !download(stage, task, worker))) {
        wanted.put(task, worker);
      }
    }
    if (!wanted.isEmpty()) {
      want(stage, wanted.keySet().stream().mapToInt(Integer::intValue));
      wanted.keySet().forEach(missingOf(stage).tasks::set);
      missingOf(stage).pinnedTo.putAll(wanted);
    }
  }

  /** If anything is to be read from the store, adds what is missing of this stage and is there. */
  void alsoDownload(Stage stage) {
    for (int task = 0; task < stage.tasks() && !downloads.isEmpty(); task++) {
      if (holdings.of(stage, task).isEmpty()) {
        download(stage, task);
      }
    }
  }

  /** From the last worker backwards, since the first get any odd tasks. */
  private boolean download(Stage stage, int task) {
    return download(stage, task, Math.floorMod(-1 - downloads.size(), placement.workers()));
  }

  private boolean download(Stage stage, int task, int worker) {
    Optional<StoreCommand.Name> file = stored.find(stage, task);
    if (file.isPresent()) {
      downloaded.putIfAbsent(stage.identity(), stage);
      downloads.putIfAbsent(new Key(stage.identity(), task), new Download(file.get(), worker));
    }
    return file.isPresent();
  }

  /** The step that makes all that was asked for, if anything is missing. Call it once. */
  Optional<Plan> plan() {
    if (missing.isEmpty() && downloads.isEmpty()) {
      return Optional.empty();
    }
    List<Command.Part> parts = new ArrayList<>();
    List<Backlog.Entry> entries = new ArrayList<>();
    List<Stage.Offer> offers = new ArrayList<>();
    for (Stage stage : downloaded.values()) {
      downloads.forEach(
          (key, download) -> {
            if (key.stage == stage.identity()) {
              var origin = new Backlog.Stored(stored.prefix().orElseThrow(), download.file);
              entries.add(Backlog.Entry.fetching(parts.size(), key.task, origin));
              offers.add(new Stage.Offer(download.worker, new int[0], false));
              offered.put(key, download.worker);
              stored.tried(download.file);
            }
          });
      parts.add(part(stage, List.of(), List.of()));
    }
    for (Missing each : inputsFirst()) {
      Stage stage = each.stage;
      Map<Integer, Integer> given = new HashMap<>(holdings.begun(stage));
      given.putAll(each.pinnedTo);
      int[] free = each.tasks.stream().filter(task -> !given.containsKey(task)).toArray();
      Iterator<Stage.Offer> dealt = deal(stage, free).iterator();
      for (int task : each.tasks.stream().toArray()) {
        Integer worker = given.get(task);
        entries.add(entry(parts.size(), each, task));
        offers.add(worker == null ? dealt.next() : new Stage.Offer(worker, new int[0], false));
        offered.put(new Key(stage.identity(), task), offers.getLast().worker());
      }
      List<Command.Source> inputs =
          stage.inputs.stream()
              .map(input -> holdings.source(input.stage(), awaitedOf(input.stage())))
              .toList();
      parts.add(part(stage, inputs, holdings.cellOwners.assign(stage, placement)));
    }
    return Optional.of(
        new Plan(
            parts,
            Backlog.shares(entries, offers, placement),
            activityOf(parts, entries),
            ends(parts),
            offered.keySet(),
            gatherersOf(parts, entries)));
  }

  private Optional<int[]> gatherersOf(List<Command.Part> parts, List<Backlog.Entry> entries) {
    Command.Part part = parts.getFirst();
    if (parts.size() > 1
        || part.inputs().size() != 1
        || entries.size() < placement.workers()
        || !entries.stream().allMatch(each -> each.pinned() && each.argument().length == 0)) {
      return Optional.empty();
    }
    int results = part.inputs().getFirst().holders().length;
    long reads =
        entries.stream()
            .flatMap(each -> each.inputs().stream())
            .mapToLong(listed -> listed.map(tasks -> tasks.length).orElse(results))
            .sum();
    if (2 * reads < (long) results * entries.size()) {
      return Optional.empty();
    }
    int[] workers = new int[entries.getLast().task() + 1];
    Arrays.setAll(
        workers, task -> offered.getOrDefault(new Key(part.stage(), task), Stages.NOBODY));
    return Optional.of(workers);
  }

  private Command.Part part(Stage stage, List<Command.Source> inputs, List<Inbox.Cells> cells) {
    return new Command.Part(
        stage.identity(),
        stage.kind,
        stage.command,
        stage.shared,
        inputs,
        cells,
        stored.storingOf(stage),
        stage.storing == Stage.Storing.ALWAYS,
        stage.readsOnlyResults);
  }

  private List<Missing> inputsFirst() {
    Map<Long, Missing> ordered = new LinkedHashMap<>();
    while (ordered.size() < missing.size()) {
      missing.values().stream()
          .filter(each -> ordered.keySet().containsAll(each.earlier))
          .toList()
          .forEach(each -> ordered.putIfAbsent(each.stage.identity(), each));
    }
    return List.copyOf(ordered.values());
  }

  private static String activityOf(List<Command.Part> parts, List<Backlog.Entry> entries) {
    if (entries.stream().anyMatch(each -> each.origin() instanceof Backlog.Computed)) {
      return parts.getLast().kind();
    }
    return entries.getLast().origin() instanceof Backlog.Stored
        ? "reading from the store"
        : "copying";
  }

  /** The stages that are only read from the store count if nothing else runs. */
  private List<Long> ends(List<Command.Part> parts) {
    return missing.isEmpty()
        ? parts.stream().map(Command.Part::stage).toList()
        : missing.keySet().stream()
            .filter(end -> missing.values().stream().noneMatch(it -> it.earlier.contains(end)))
            .toList();
  }

  /** Who is offered each of some ascending tasks. */
  List<Stage.Offer> deal(Stage stage, int[] tasks) {
    if (tasks.length == 0) {
      return List.of();
    } else if (stage.dealer.isPresent()) {
      return stage.dealer.get().deal(tasks, placement);
    }
    int[] even = inIntervals(stage, tasks, ownersOfCells(stage, tasks));
    return IntStream.range(0, tasks.length)
        .map(i -> holderOfListedInput(stage, tasks[i]).orElse(even[i]))
        .mapToObj(worker -> new Stage.Offer(worker, new int[0], true))
        .toList();
  }

  private Backlog.Entry entry(int part, Missing wanted, int task) {
    Stage stage = wanted.stage;
    boolean repeated = wanted.repeated.get(task);
    // A repeat ends with its epoch, or the next would take the old result for a sign of its
    // success.
    boolean pinned = repeated || wanted.pinnedTo.containsKey(task);
    Optional<Holding> original =
        holdings.of(stage, task).filter(_ -> stage.canBeCopied && !repeated);
    if (original.isPresent()) {
      return Backlog.Entry.fetching(part, task, new Backlog.Copied(original.get().worker()));
    }
    List<Optional<int[]>> inputs =
        stage.inputs.stream().map(input -> input.listed().map(each -> each.apply(task))).toList();
    return new Backlog.Entry(
        part,
        task,
        Math.max(1, stage.costs.applyAsLong(task)),
        stage.arguments.apply(task),
        inputs,
        pinned,
        holdings.begun(stage).containsKey(task),
        new Backlog.Computed());
  }

  private Optional<Integer> holderOfListedInput(Stage stage, int task) {
    for (Stage.Input input : stage.inputs) {
      for (int read : input.listed().map(each -> each.apply(task)).orElse(new int[0])) {
        Key key = new Key(input.stage().sideOf.orElse(input.stage()).identity(), read);
        return holdings
            .of(input.stage(), read)
            .map(Holding::worker)
            .or(() -> Optional.ofNullable(offered.get(key)));
      }
    }
    return Optional.empty();
  }

  private int[] ownersOfCells(Stage stage, int[] tasks) {
    return stage
        .cellOfTask
        .map(
            cell ->
                holdings.cellOwners.ownersOf(
                    stage.inputs.getFirst().stage(), Arrays.stream(tasks).map(cell)))
        .orElseGet(() -> Arrays.stream(tasks).map(_ -> Stages.NOBODY).toArray());
  }

  /**
   * Gives each worker a cost in proportion to its threads: first the tasks that prefer it, and then
   * consecutive ones of the rest.
   */
  private int[] inIntervals(Stage stage, int[] tasks, int[] preferred) {
    List<Placement.Machine> machines = placement.machines();
    double[] costs =
        Arrays.stream(tasks)
            .mapToDouble(task -> Math.max(1, stage.costs.applyAsLong(task)))
            .toArray();
    double perThread =
        Arrays.stream(costs).sum() / machines.stream().mapToInt(Placement.Machine::threads).sum();
    double[] rooms = machines.stream().mapToDouble(each -> perThread * each.threads()).toArray();
    int[] workers = preferred.clone();
    for (int i = 0; i < tasks.length; i++) {
      int worker = workers[i];
      if (worker != Stages.NOBODY
          && rooms[worker] > -MAX_EXCESS * perThread * machines.get(worker).threads()) {
        rooms[worker] -= costs[i];
      } else {
        workers[i] = Stages.NOBODY;
      }
    }
    double spare = Arrays.stream(rooms).map(room -> Math.max(0, room)).sum();
    double scale = Arrays.stream(rooms).sum() / Math.max(1, spare);
    double room = scale * Math.max(0, rooms[0]);
    for (int i = 0, worker = 0; i < tasks.length; i++) {
      if (workers[i] == Stages.NOBODY) {
        while (worker + 1 < machines.size() && room < costs[i] / 2) {
          room += scale * Math.max(0, rooms[++worker]);
        }
        workers[i] = worker;
        room -= costs[i];
      }
    }
    return workers;
  }

  private BitSet awaitedOf(Stage stage) {
    return awaited.computeIfAbsent(stage.identity(), _ -> new BitSet());
  }

  private Missing missingOf(Stage stage) {
    Stage running = stage.sideOf.orElse(stage);
    return missing.computeIfAbsent(running.identity(), _ -> new Missing(running));
  }

  private static IntStream readBy(int[] tasks, Stage.Input input) {
    if (input.listed().isEmpty()) {
      return IntStream.range(0, input.stage().tasks());
    }
    BitSet read = new BitSet();
    for (int task : tasks) {
      Arrays.stream(input.listed().get().apply(task)).forEach(read::set);
    }
    return read.stream();
  }
}
