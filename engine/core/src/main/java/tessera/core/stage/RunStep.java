package tessera.core.stage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.input.LocalFiles;
import tessera.core.step.Aborted;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Activity;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * One worker's part in a step that runs tasks. Each result is kept as soon as its task ends. A task
 * may read what others make in the same step: see {@link Sources}.
 *
 * <pre>
 * tasks --none is ready or running, results are awaited, and the sequel has work--&gt; sequel
 * sequel --a task is ready, or it has done what it can--&gt; tasks
 * tasks --none is left--&gt; sequel, for the last time
 * </pre>
 *
 * A thread that must wait, and has no sequel to turn to, fetches for the tasks that wait.
 */
final class RunStep implements Step {
  /** So many of the threads that have run out of tasks go on to back up other workers'. */
  private static final int MAX_WATCHERS = 4;

  final List<Command.Part> parts;
  private final int summaryBytes;
  private final Works works;
  final Backlog backlog;
  final LiveTasks liveTasks;
  final Results results;
  private final Optional<ResultStore> store;
  final Optional<ResultStore.Downloads> downloads;
  private final LocalFiles files;
  private final Placement placement;
  final Placement.Machine machine;
  final int worker;
  final Sources sources;
  final StepReads reads;
  private final Optional<StageRunner.Sequel> sequel;
  private volatile boolean inSequel;

  /** Tells the threads to leave the tasks for the sequel, and to come back afterwards. */
  private volatile boolean sequelIsDue;

  /** By part. */
  private final List<Optional<Collector>> collectors;

  /** Those that fetch what the inboxes of the inputs lack. */
  private final List<Collector> lastCollectors;

  private final Queue<Holding> made = new ConcurrentLinkedQueue<>();

  /** Those of them that go to the store only once this worker's tasks no longer need the link. */
  private final Queue<Backlog.Entry> storedLast = new ConcurrentLinkedQueue<>();

  final StepCosts costs = new StepCosts();

  /** For how long the threads have made awaited results, or waited for them. */
  private final AtomicLong delayNanos = new AtomicLong();

  /** That of one of the step's threads, once it has begun. */
  private volatile LongSupplier clock = () -> 0;

  /** How many tasks may run at once. */
  int width = 1;

  RunStep(
      Command.Run command,
      Works works,
      Backlog backlog,
      StageRunner runner,
      Placement placement,
      int worker) {
    parts = command.parts();
    summaryBytes = command.summaryBytes();
    this.works = works;
    this.backlog = backlog;
    liveTasks = runner.live;
    results = runner.results;
    store = runner.store;
    downloads = store.map(ResultStore::downloads);
    files = runner.files;
    this.placement = placement;
    this.worker = worker;
    machine = placement.machines().get(worker);
    sources = new Sources(parts);
    sequel = runner.sequel.filter(each -> each.stage() == parts.getLast().stage());
    reads = new StepReads(parts, works, sources, runner, placement, worker, costs);
    collectors = parts.stream().map(this::collectorOf).toList();
    lastCollectors =
        inputStages()
            .flatMap(stage -> results.inbox(stage).map(it -> collector(stage, it)).stream())
            .toList();
  }

  @Override
  public void run(TaskThreads threads) throws IOException {
    try {
      runTasksAndSequel(threads);
    } catch (IOException | RuntimeException e) {
      costs.log(parts.getLast().kind());
      throw e;
    }
  }

  private void runTasksAndSequel(TaskThreads threads) throws IOException {
    width =
        IntStream.range(0, parts.size())
            .map(part -> works.serving(part).maxThreads())
            .reduce(threads.count(), Math::min);
    try {
      if (!sources.isSettled()) {
        backlog.hurry(this::isReady);
      }
      reads.begin(backlog, width);
      runTasks(threads);
      while (sequelIsDue) {
        sequelIsDue = false;
        runSequel(new YieldingThreads(threads, sources::news, this::needsThreads));
        runTasks(threads);
      }
    } finally {
      reads.ahead.close();
    }
    storedLast.forEach(this::upload);
    if (sequel.isPresent() && !sources.isGivenUp()) {
      runSequel(threads);
    }
  }

  private void runTasks(TaskThreads threads) throws IOException {
    AtomicInteger claiming = new AtomicInteger(width);
    threads.forEach(
        width,
        (thread, item) -> {
          try {
            work(thread, item, claiming);
          } catch (Throwable thrown) {
            // It is reported once all threads have ended, and some may await this one's results.
            sources.add(newsOf(List.of(), /* failed= */ true));
            throw thrown;
          }
        });
  }

  private void runSequel(TaskThreads threads) throws IOException {
    inSequel = true;
    try {
      sequel.orElseThrow().work().run(threads);
    } catch (Aborted aborted) {
      if (!(threads instanceof YieldingThreads yielding && yielding.haveYielded())) {
        throw aborted;
      }
    } finally {
      inSequel = false;
    }
  }

  private boolean needsThreads() {
    return sources.isGivenUp() || backlog.hasAny(this::isReady);
  }

  /** On a thread that has found no task, while results are awaited. */
  private boolean turnsToSequel() {
    if (backlog.runningPart().isEmpty()
        && sequel.filter(each -> each.hasWork().getAsBoolean()).isPresent()) {
      sequelIsDue = true;
      sources.wake();
    }
    return sequelIsDue;
  }

  private void work(TaskThread thread, int item, AtomicInteger claiming) throws IOException {
    costs.begin(thread.nowNanos());
    clock = thread::nowNanos;
    for (Collector each : item == 0 ? lastCollectors : List.<Collector>of()) {
      each.sweep(thread);
    }
    Shift shift = new Shift(thread);
    shift.runTasks(item < MAX_WATCHERS);
    if (sequelIsDue) {
      return;
    }
    int left = claiming.decrementAndGet();
    // A sweep after the last task would only hold the step up.
    if (left <= 1) {
      collectors.forEach(each -> each.ifPresent(Collector::stop));
      lastCollectors.forEach(Collector::stop);
    }
    if (left < MAX_WATCHERS) {
      shift.backUp();
    }
  }

  @Override
  public byte[] answer(byte[] request) {
    return switch (Wire.decode(Request.class, request)) {
      case Request.Fetch fetch -> reads.serve(fetch, clock);
      case Request.Finished(long stage) ->
          Wire.encode(Collector.Listing.class, results.list(stage));
      case Request.Made news -> {
        sources.add(news);
        yield new byte[0];
      }
      case Request.Steal steal -> backlog.answer(steal);
      case Request.BackUp backUp -> backlog.answer(backUp);
      case Request.Cancel cancel -> backlog.answer(cancel);
    };
  }

  /** A worker that only watches its neighbours, or waits for them, does not hold the step up. */
  @Override
  public Optional<Activity> activity() {
    if (inSequel) {
      return sequel.map(each -> Activity.of(each.activity()));
    }
    int percent = backlog.percentClaimed();
    return Optional.of(
        backlog
            .runningPart()
            .or(
                () ->
                    Optional.of(parts.size() - 1).filter(_ -> percent < 100 && sources.isSettled()))
            .map(part -> Activity.of(parts.get(part).kind()).withPercent(percent))
            .orElse(Activity.EXCHANGING));
  }

  @Override
  public byte[] finish(TaskThreads threads) {
    if (!sources.isGivenUp()) {
      inputStages().forEach(results::closeInbox);
      parts.stream()
          .filter(Command.Part::supersedes)
          .flatMap(part -> part.inputs().stream())
          .forEach(input -> results.supersede(input.stage()));
    }
    costs.log(parts.getLast().kind());
    List<Command.Summary> summaries =
        made.stream()
            .filter(
                each ->
                    each.stage() == parts.getLast().stage() && each.summaryBytes() < summaryBytes)
            .map(each -> results.summaryOf(each.stage(), each.task()))
            .toList();
    return Wire.encode(
        Command.Report.class,
        Command.Report.of(List.copyOf(made), summaries, delayNanos.get() / width));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.combine(Command.Report.class, report, other, Command.Report::with);
  }

  private Stream<Long> inputStages() {
    return parts.stream()
        .flatMap(part -> part.inputs().stream())
        .map(Command.Source::stage)
        .distinct();
  }

  /** A task has ended with these results. One that fetched much shows that the link is busy. */
  void keep(Backlog.Entry entry, List<Holding> held, boolean fetchedMuch) {
    made.addAll(held);
    if (!(entry.origin() instanceof Backlog.Computed)) {
      return;
    } else if (fetchedMuch) {
      storedLast.add(entry);
    } else {
      upload(entry);
    }
  }

  private void upload(Backlog.Entry entry) {
    Command.Part part = parts.get(entry.part());
    if (part.storing().isPresent()) {
      Command.Storing storing = part.storing().get();
      var wanted = new StoreCommand.Wanted(part.stage(), entry.task(), storing.always());
      store.orElseThrow().uploadIfWorthIt(storing.prefix(), wanted, /* lacking= */ true);
    }
  }

  private Optional<Collector> collectorOf(Command.Part part) {
    if (part.cells().isEmpty() || part.cells().get(worker).count() == 0) {
      return Optional.empty();
    }
    long stage = part.stage();
    return Optional.of(
        collector(stage, results.openInbox(stage, part.cells().get(worker), machine.heapBytes())));
  }

  private Collector collector(long stage, Inbox inbox) {
    return new Collector(stage, inbox, results.bytesOf(stage), files, placement, worker, costs);
  }

  /** A task that reads a cell need not wait for results of which the inbox has copies. */
  private boolean isReady(Backlog.Entry entry) {
    return sources.has(
        entry,
        lacking -> {
          Command.Source source = parts.get(entry.part()).inputs().getFirst();
          Optional<Integer> cell = works.serving(entry.part()).cellOf(entry.argument());
          return cell.isPresent()
              && inboxOf(source)
                  .filter(inbox -> inbox.canLend(cell.get(), lacking, source.digests()))
                  .isPresent();
        });
  }

  Optional<Inbox> inboxOf(Command.Source source) {
    return results.inbox(source.stage()).filter(_ -> source.digests().length > 0);
  }

  private Request.Made newsOf(List<Holding> held, boolean failed) {
    Map<Long, int[]> tasks = new TreeMap<>();
    held.stream()
        .collect(Collectors.groupingBy(Holding::stage))
        .forEach((stage, its) -> tasks.put(stage, its.stream().mapToInt(Holding::task).toArray()));
    return new Request.Made(worker, tasks, failed);
  }

  /** What one thread does in the step. */
  private final class Shift {
    private final TaskThread thread;

    /** Awaited results. All workers hear of them together, when the thread turns to other work. */
    private final List<Holding> unannounced = new ArrayList<>();

    /** The part of its last task, while it may yet run another of them. */
    private int part = Stages.NOBODY;

    Shift(TaskThread thread) {
      this.thread = thread;
    }

    /** Returns once no task is left that it could claim, or the sequel is due. */
    void runTasks(boolean watches) throws IOException {
      while (true) {
        CompletableFuture<Boolean> news = sources.news();
        if (sequelIsDue) {
          turnTo(Stages.NOBODY);
          return;
        }
        boolean settled = sources.isSettled();
        long sinceNanos = thread.nowNanos();
        Optional<Backlog.Run> next = backlog.claim(RunStep.this::isReady, sources.whole(), thread);
        if (next.isEmpty()) {
          turnTo(Stages.NOBODY);
          if (settled || turnsToSequel()) {
            return;
          }
          if (!reads.fetchEarly(backlog, thread)) {
            awaitNews(news, watches);
          }
        } else {
          run(next.get());
        }
        if (!settled && part != parts.size() - 1) {
          delayNanos.addAndGet(thread.nowNanos() - sinceNanos);
        }
      }
    }

    /** Returns sooner if it has backed up a neighbour's task. */
    private void awaitNews(CompletableFuture<Boolean> news, boolean watches) throws IOException {
      Optional<Backlog.Run> late =
          watches ? backlog.backUp(sources.whole(), news::isDone, thread) : Optional.empty();
      if (late.isPresent()) {
        run(late.get());
      } else {
        thread.await(news);
      }
    }

    void backUp() throws IOException {
      Supplier<Optional<Backlog.Run>> late =
          () -> backlog.backUp(sources.whole(), () -> false, thread);
      for (var next = late.get(); next.isPresent(); next = late.get()) {
        run(next.get());
        turnTo(Stages.NOBODY);
      }
    }

    private void run(Backlog.Run run) throws IOException {
      turnTo(run.entry.part());
      reads.prefetch(run.entry, backlog, thread);
      TaskRun running = new TaskRun(RunStep.this, run, works.running(part), thread);
      try {
        List<Holding> held = running.runUnlessCancelled();
        if (sources.add(newsOf(held, /* failed= */ false))) {
          unannounced.addAll(held);
          costs.madeAwaited(parts.get(part).kind(), thread.nowNanos());
        }
      } catch (Sources.Unavailable _) {
        run.giveUp();
        sources.add(newsOf(List.of(), /* failed= */ true));
        announce(/* failed= */ true);
      }
      backlog.ended(run, thread);
      Optional<Collector> collector = collectors.get(part);
      if (collector.isPresent()) {
        collector.get().sweepAfter(running.writtenBytes, thread);
      }
    }

    private void turnTo(int next) throws IOException {
      if (next == part) {
        return;
      }
      if (!unannounced.isEmpty()) {
        announce(/* failed= */ false);
      }
      if (part != Stages.NOBODY) {
        works.release(part);
      }
      part = next;
      if (part != Stages.NOBODY) {
        works.acquire(part);
      }
    }

    /** No request may reach a worker that has gone on to the next step, so all are awaited. */
    private void announce(boolean failed) throws IOException {
      byte[] request = newsOf(unannounced, failed).encode();
      unannounced.clear();
      List<CompletableFuture<byte[]>> answers =
          IntStream.range(0, placement.workers())
              .filter(other -> other != worker)
              .mapToObj(other -> thread.ask(other, request))
              .toList();
      thread.inBackground(() -> {}, () -> answers.forEach(thread::awaitDetached));
    }
  }
}
