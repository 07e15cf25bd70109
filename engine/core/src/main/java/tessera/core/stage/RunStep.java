package tessera.core.stage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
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
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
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
 */
final class RunStep implements Step {
  /** So many of the threads that have run out of tasks go on to back up other workers'. */
  private static final int MAX_WATCHERS = 4;

  private final List<Command.Part> parts;
  private final int summaryBytes;
  private final Works works;
  private final Backlog backlog;
  private final LiveTasks liveTasks;
  private final Results results;
  private final Optional<ResultStore> store;
  private final Optional<ResultStore.Downloads> downloads;
  private final LocalFiles files;
  private final Placement placement;
  private final Placement.Machine machine;
  private final int worker;
  private final Sources sources;
  private final StepReads reads;
  private final Optional<StageRunner.Sequel> sequel;
  private volatile boolean inSequel;

  /** By part. */
  private final List<Optional<Collector>> collectors;

  /** Those that fetch what the inboxes of the inputs lack. */
  private final List<Collector> lastCollectors;

  private final Queue<Holding> made = new ConcurrentLinkedQueue<>();

  /** Those of them that go to the store only once this worker's tasks no longer need the link. */
  private final Queue<Backlog.Entry> storedLast = new ConcurrentLinkedQueue<>();

  private final StepCosts costs = new StepCosts();

  /** For how long the threads have made awaited results, or waited for them. */
  private final AtomicLong delayNanos = new AtomicLong();

  /** That of one of the step's threads, once it has begun. */
  private volatile LongSupplier clock = () -> 0;

  /** How many tasks may run at once. */
  private int width = 1;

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
    width =
        IntStream.range(0, parts.size())
            .map(part -> works.serving(part).maxThreads())
            .reduce(threads.count(), Math::min);
    try {
      if (!sources.isSettled()) {
        backlog.hurry(this::isReady);
      }
      reads.begin(backlog, width);
      AtomicInteger claiming = new AtomicInteger(width);
      threads.forEach(
          width,
          (thread, item) -> {
            costs.begin(thread.nowNanos());
            clock = thread::nowNanos;
            for (Collector each : item == 0 ? lastCollectors : List.<Collector>of()) {
              each.sweep(thread);
            }
            Shift shift = new Shift(thread);
            shift.runTasks(item < MAX_WATCHERS);
            int left = claiming.decrementAndGet();
            // A sweep after the last task would only hold the step up.
            if (left <= 1) {
              collectors.forEach(each -> each.ifPresent(Collector::stop));
              lastCollectors.forEach(Collector::stop);
            }
            if (left < MAX_WATCHERS) {
              shift.backUp();
            }
          });
    } finally {
      reads.ahead.close();
    }
    storedLast.forEach(this::upload);
    if (sequel.isPresent() && !sources.isGivenUp()) {
      inSequel = true;
      sequel.get().work().run(threads);
      inSequel = false;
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

  private Optional<Inbox> inboxOf(Command.Source source) {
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

    /** Returns once no task is left that it could claim. */
    void runTasks(boolean watches) throws IOException {
      while (true) {
        CompletableFuture<Boolean> news = sources.news();
        boolean settled = sources.isSettled();
        long sinceNanos = thread.nowNanos();
        Optional<Backlog.Run> next = backlog.claim(RunStep.this::isReady, sources.whole(), thread);
        if (next.isEmpty()) {
          turnTo(Stages.NOBODY);
          if (settled) {
            return;
          }
          next = watches ? backlog.backUp(sources.whole(), news::isDone, thread) : next;
        }
        if (next.isPresent()) {
          run(next.get());
        } else {
          thread.await(news);
        }
        if (!settled && part != parts.size() - 1) {
          delayNanos.addAndGet(thread.nowNanos() - sinceNanos);
        }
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
      Running running = new Running(run, works.running(part), thread);
      try {
        List<Holding> held = running.runUnlessCancelled();
        if (sources.add(newsOf(held, /* failed= */ false))) {
          unannounced.addAll(held);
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

  private final class Running implements TaskThread {
    private final Backlog.Run run;
    private final Backlog.Entry entry;
    private final Command.Part part;
    private final Work work;
    private final TaskThread thread;
    private final LiveTasks.Live live;
    private final List<CompletableFuture<byte[]>> unanswered = new ArrayList<>();
    private final List<Inbox.Loan> loans = new ArrayList<>();
    private final long side;
    private long writtenBytes;
    private long fetchedBytes;
    private @Nullable LocalFile temporary;
    private @Nullable LocalFile sideFile;
    private Result.@Nullable Writer sideOutput;

    Running(Backlog.Run run, Work work, TaskThread thread) {
      this.work = work;
      this.run = run;
      this.thread = thread;
      entry = run.entry;
      part = parts.get(entry.part());
      side = Stage.identityOfSide(part.stage());
      live = new LiveTasks.Live(part.stage(), entry);
    }

    /** Returns what it has made. */
    List<Holding> runUnlessCancelled() throws IOException {
      try {
        return run();
      } catch (Aborted aborted) {
        if (!run.isCancelled()) {
          throw aborted;
        }
        thread.checkAborted();
        // No request may reach a worker that has gone on to the next step.
        unanswered.forEach(thread::await);
        return List.of();
      }
    }

    private List<Holding> run() throws IOException {
      thread.checkAborted();
      checkAborted();
      if (!liveTasks.awaitEarlier(live, this)
          || results.find(part.stage(), entry.task()).isEmpty()) {
        if (outlivesEpoch()) {
          liveTasks.run(live, width, thread, this::make);
        } else {
          make();
        }
      }
      Result result = results.get(part.stage(), entry.task());
      List<Holding> held = new ArrayList<>();
      held.add(Holding.of(part.stage(), entry.task(), worker, result));
      results
          .find(side, entry.task())
          .ifPresent(own -> held.add(Holding.of(side, entry.task(), worker, own)));
      made.addAll(held);
      if (!(entry.origin() instanceof Backlog.Computed)) {
        return held;
      } else if (2 * fetchedBytes > result.bytes()) {
        storedLast.add(entry);
      } else {
        upload(entry);
      }
      return held;
    }

    /** A pinned task may leave more than its result, and the next epoch may want it elsewhere. */
    private boolean outlivesEpoch() {
      return !entry.pinned();
    }

    private void make() throws IOException {
      LocalFile file = results.takeFile(part.stage(), machine.heapBytes());

      boolean finished = false;
      try {
        Result result =
            switch (entry.origin()) {
              case Backlog.Computed _ -> compute(file);
              case Backlog.Copied(int holder) ->
                  reads.transfer(this).copy(part.stage(), entry.task(), holder, file);
              case Backlog.Stored(String prefix, StoreCommand.Name name) ->
                  downloads
                      .orElseThrow()
                      .read(prefix, name, file, this)
                      .orElseThrow(Sources.Unavailable::new);
            };
        results.put(part.stage(), entry.task(), result);
        finished = true;
        writtenBytes = result.bytes();
        costs.finished(result, nowNanos());
      } finally {
        for (Inbox.Loan loan : loans) {
          loan.end(finished);
        }
        reads.ahead.ended(entry.part(), entry.task());
        results.giveBack(part.stage(), file);
        Optional.ofNullable(sideFile).ifPresent(taken -> results.giveBack(side, taken));
        Optional.ofNullable(temporary).ifPresent(LocalFile::close);
      }
    }

    private Result compute(LocalFile file) throws IOException {
      long startNanos = nowNanos();
      Result.Writer output = new Result.Writer(entry.task(), file, results::hasFile);
      byte[] summary = work.run(new View(output));
      if (sideOutput != null) {
        Result beside = sideOutput.finishBeside(output);
        results.put(side, entry.task(), beside);
        costs.written.add(beside.blocks());
      }
      return output.finish(summary, nowNanos() - startNanos);
    }

    @Override
    public void sleep(Duration pause) {
      thread.sleep(pause);
    }

    @Override
    public void checkAborted() {
      if (outlivesEpoch()) {
        thread.checkFailed();
        live.check(nowNanos());
      } else {
        thread.checkAborted();
      }
      if (run.isCancelled()) {
        throw new Aborted();
      }
    }

    @Override
    public int index() {
      return thread.index();
    }

    @Override
    public ByteBuffer message(int to, int maxBytes) {
      throw new UnsupportedOperationException("a task may run twice, so it sends no messages");
    }

    @Override
    public void send() {
      throw new IllegalStateException("no message was begun");
    }

    @Override
    public CompletableFuture<byte[]> ask(int other, byte[] request) {
      CompletableFuture<byte[]> answer = thread.ask(other, request);
      unanswered.removeIf(CompletableFuture::isDone);
      unanswered.add(answer);
      return answer;
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
      long startNanos = nowNanos();
      T value = thread.await(answer);
      costs.awaitedAnswer(nowNanos() - startNanos);
      return value;
    }

    @Override
    public long nowNanos() {
      return thread.nowNanos();
    }

    private final class View implements Task {
      private final Result.Writer output;

      View(Result.Writer output) {
        this.output = output;
      }

      @Override
      public int index() {
        return entry.task();
      }

      @Override
      public byte[] argument() {
        return entry.argument();
      }

      @Override
      public byte[] shared() {
        return parts.get(entry.part()).shared();
      }

      @Override
      public Optional<byte[]> foresee() {
        return backlog.foresee(entry.part());
      }

      @Override
      public TaskThread thread() {
        return Running.this;
      }

      @Override
      public Result.Writer output() {
        return output;
      }

      @Override
      public Result.Writer sideOutput() {
        if (sideOutput == null) {
          sideFile = results.takeFile(side, machine.heapBytes());
          sideOutput = new Result.Writer(entry.task(), sideFile, results::hasFile);
        }
        return sideOutput;
      }

      @Override
      public List<Block> read(int input, int section, long first, long last) {
        return gather(input, new Request.Keys(entry.part(), section, first, last));
      }

      @Override
      public List<Block> select(int input, byte[] question) {
        return gather(input, new Request.Question(entry.part(), question));
      }

      @Override
      public List<Block> readCell(int input, int cell) {
        Command.Source source = part.inputs().get(input);
        BitSet wanted = sources.readBy(entry, input);
        Optional<Inbox.Loan> loan = inboxOf(source).flatMap(inbox -> inbox.borrow(cell));
        loan.ifPresent(loans::add);
        List<Block> collected =
            loan.map(each -> each.take(wanted, source.digests())).orElse(List.of());
        costs.readHere.add(collected);
        List<Block> blocks =
            gather(input, new Request.OfCells(new Inbox.Cells(cell, cell + 1)), wanted);
        blocks.addAll(Transfer.offDisk(collected, temporaryFile(), Running.this));
        blocks.sort(Comparator.comparingInt(Block::task));
        return blocks;
      }

      private List<Block> gather(int input, Request.Selection selection) {
        return gather(input, selection, sources.readBy(entry, input));
      }

      private List<Block> gather(int input, Request.Selection selection, BitSet wanted) {
        StepReads.Gathered gathered =
            reads.gather(entry, input, selection, wanted, this::temporaryFile, Running.this);
        fetchedBytes += gathered.fetchedBytes();
        return gathered.blocks();
      }

      @Override
      public LocalFile temporaryFile() {
        if (temporary == null) {
          temporary = reads.createTemporary();
        }
        return temporary;
      }
    }
  }
}
