package tessera.core.stage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.step.Step;
import tessera.core.step.TaskThreads;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * One table's stages on one worker: it makes the steps that {@link Stages} commands, and keeps the
 * results and decisions from epoch to epoch. They go when the job's {@link LocalFiles} do.
 */
public final class StageRunner {
  /**
   * What a worker goes on to in the step that runs a stage, as soon as it has no task left. So it
   * waits at no barrier for the others, and still answers them. The step may leave it out.
   *
   * <p>It also fills the time in which the worker waits for lost results. It is then aborted as
   * soon as a task can run, as at the end of an epoch, and run again later.
   *
   * @param activity what users see of it
   * @param hasWork whether it could get further with the results that are here
   */
  public record Sequel(long stage, String activity, BooleanSupplier hasWork, Body work) {
    /** It sends no messages, and asks for nothing. */
    @FunctionalInterface
    public interface Body {
      void run(TaskThreads threads) throws IOException;
    }
  }

  final LocalFiles files;
  final Results results;
  final Optional<ResultStore> store;
  final LiveTasks live = new LiveTasks();
  private final Map<Long, Backlog.Pace> paces = new HashMap<>();
  private final Map<String, BiFunction<byte[], Placement.Machine, Work>> kinds = new HashMap<>();
  private final Map<Long, byte[]> decisions = new TreeMap<>();
  Optional<Sequel> sequel = Optional.empty();

  /** What the last step has pushed for this one. */
  Optional<Pushed> pushed = Optional.empty();

  public StageRunner(LocalFiles files) {
    this.files = files;
    results = new Results(files);
    store = files.environment().map(each -> new ResultStore(each, files, results));
    files.beforeClosing(live::stopAll);
  }

  /** Says how to make the work of a kind of stage, from its command and for this machine. */
  public void define(String kind, BiFunction<byte[], Placement.Machine, Work> work) {
    if (kinds.put(kind, work) != null) {
      throw new IllegalArgumentException("two kinds of stage are called " + kind);
    }
  }

  /** For the rest of this epoch, in place of any earlier one. */
  public void goOnWith(Optional<Sequel> next) {
    sequel = next;
  }

  /** The arguments are those of {@link tessera.core.step.InputTable#step}. */
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    Command command = Wire.decode(Command.class, common);
    if (!(command instanceof Command.Run next
        && pushed.filter(each -> each.isFor(next.parts())).isPresent())) {
      discardPushed();
    }
    return switch (command) {
      case Command.Survey _ -> {
        sequel = Optional.empty();
        List<Command.Begun> begun = live.survey(worker);
        yield reporting(
            new Command.Report(
                results.holdings(worker),
                decisions(),
                List.of(),
                begun,
                results.claims(worker),
                0));
      }
      case Command.Keep(List<Command.Decision> kept, Optional<String> prefix, byte[] then) -> {
        kept.forEach(each -> decisions.put(each.key(), each.value()));
        if (worker == 0 && prefix.isPresent()) {
          store.orElseThrow().uploadPlan(prefix.get(), new StoredResults.Plan(decisions()));
        }
        yield step(placement, worker, then, own);
      }
      case Command.Run run -> {
        List<Command.Part> parts = run.parts();
        Placement.Machine machine = placement.machines().get(worker);
        List<Supplier<Work>> makers =
            parts.stream()
                .<Supplier<Work>>map(
                    part -> () -> definitionOf(part.kind()).apply(part.command(), machine))
                .toList();
        Works works = new Works(makers);
        List<Backlog.Pace> known =
            parts.stream()
                .map(part -> paces.computeIfAbsent(part.stage(), _ -> new Backlog.Pace()))
                .toList();
        Backlog backlog = new Backlog(worker, placement.workers(), known, own);
        yield new RunStep(run, works, backlog, this, placement, worker);
      }
      case Command.Push push -> {
        Placement.Machine machine = placement.machines().get(worker);
        Work work = definitionOf(push.part().kind()).apply(push.part().command(), machine);
        LocalFile file = StepReads.createTemporary(files, machine);
        pushed = Optional.of(new Pushed(push, work, results, file, worker));
        yield pushed.get();
      }
      case Command.Summarise(long stage) -> {
        int[] tasks = own.length == 0 ? new int[0] : Wire.decode(int[].class, own);
        List<Command.Summary> summaries =
            Arrays.stream(tasks).mapToObj(task -> results.summaryOf(stage, task)).toList();
        yield reporting(Command.Report.of(List.of(), summaries, 0));
      }
      case Command.OfStore(String prefix) -> store.orElseThrow().step(prefix, own);
      case Command.Drop(long[] stages, Optional<int[]> workers) -> {
        if (workers.isEmpty() || Arrays.stream(workers.get()).anyMatch(each -> each == worker)) {
          live.stopAll();
          results.drop(stages);
        }
        yield reporting(Command.Report.EMPTY);
      }
    };
  }

  /** Writes a result that this worker holds, in a form that only the same build reads. */
  public void write(long stage, int task, OutputStream to) throws IOException {
    ResultFile.write(results.get(stage, task).blocks(), to);
  }

  /**
   * Takes a result that {@link #write} wrote. It stays off the heap, so this may run beside rounds.
   */
  public void read(long stage, int task, InputStream from) throws IOException {
    LocalFile file = results.takeFile(stage, 0);
    try {
      results.adopt(stage, ResultFile.read(from, task, file), file);
    } finally {
      results.giveBack(stage, file);
    }
  }

  /**
   * A result, if this worker holds it. Any thread may ask, but only a step may read it during the
   * load. Once the epoch is restored, nothing drops or moves it.
   */
  public Optional<Result> result(long stage, int task) {
    return results.find(stage, task);
  }

  /** The bytes of results that are on the heap. */
  public long heapBytes() {
    return results.heapBytes();
  }

  public long diskBytes() {
    return results.diskBytes();
  }

  /**
   * Before rounds: leaves the page cache to other files, and moves the results to the disk if they
   * take more of the heap than this.
   */
  public void makeWay(long heapBytes) {
    live.stopAll();
    discardPushed();
    results.makeWay(heapBytes);
  }

  private void discardPushed() {
    pushed.ifPresent(Pushed::discard);
    pushed = Optional.empty();
  }

  /** Drops all other results. The driver's {@link Stages} does not learn of it. */
  void keepOnly(long stage, IntPredicate tasks) {
    results.keepOnly(stage, tasks);
  }

  private List<Command.Decision> decisions() {
    List<Command.Decision> kept = new ArrayList<>();
    decisions.forEach((key, value) -> kept.add(new Command.Decision(key, value, 1)));
    return kept;
  }

  private BiFunction<byte[], Placement.Machine, Work> definitionOf(String kind) {
    return Objects.requireNonNull(kinds.get(kind), kind);
  }

  private static Step reporting(Command.Report own) {
    return Step.reporting(Command.Report.class, own, Command.Report::with);
  }
}
