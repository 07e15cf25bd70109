package tessera.core.stage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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

/** One worker's part in a step that runs tasks. Each result is kept as soon as its task ends. */
final class RunStep implements Step {
  /** The temporary files of all tasks may keep this fraction of the heap. */
  private static final int TEMPORARY_HEAP_FRACTION = 6;

  /** So many of the threads that have run out of tasks go on to back up other workers'. */
  private static final int MAX_WATCHERS = 4;

  private final List<Command.Part> parts;
  private final int summaryBytes;
  private final List<Work> works;
  private final Backlog backlog;
  private final LiveTasks liveTasks;
  private final Results results;
  private final Optional<ResultStore> store;
  private final LocalFiles files;
  private final Placement.Machine machine;
  private final int worker;
  private final ReadAhead ahead;

  /** By part. */
  private final List<Optional<Collector>> collectors;

  private final Queue<Holding> made = new ConcurrentLinkedQueue<>();

  /** Those of them that go to the store only once the step no longer needs the link. */
  private final Queue<Backlog.Entry> storedLast = new ConcurrentLinkedQueue<>();

  private final StepCosts costs = new StepCosts();

  /** One of the step's threads, once it has begun. */
  private volatile @Nullable TaskThread clock;

  /** How many tasks may run at once. */
  private int width;

  RunStep(
      List<Command.Part> parts,
      int summaryBytes,
      List<Work> works,
      Backlog backlog,
      LiveTasks liveTasks,
      Results results,
      Optional<ResultStore> store,
      LocalFiles files,
      Placement placement,
      int worker) {
    this.parts = parts;
    this.summaryBytes = summaryBytes;
    this.works = works;
    this.backlog = backlog;
    this.liveTasks = liveTasks;
    this.results = results;
    this.store = store;
    this.files = files;
    this.worker = worker;
    machine = placement.machines().get(worker);
    collectors = parts.stream().map(part -> collectorOf(part, placement)).toList();
    ahead = new ReadAhead(createTemporary(), this::fetch);
  }

  @Override
  public void run(TaskThreads threads) throws IOException {
    width = works.stream().mapToInt(Work::maxThreads).reduce(threads.count(), Math::min);
    try {
      List<ReadAhead.Span> spans =
          IntStream.range(0, parts.size()).mapToObj(this::spansOf).flatMap(List::stream).toList();
      ahead.begin(spans, width);
      AtomicInteger claiming = new AtomicInteger(width);
      threads.forEach(
          width,
          (thread, _) -> {
            long startNanos = thread.nowNanos();
            costs.begin(startNanos);
            clock = thread;
            if (backlog.copiesFirst()) {
              copySpares(startNanos, thread);
            }
            runAll(backlog::claim, thread);
            int left = claiming.decrementAndGet();
            // A sweep after the last task would only hold the step up.
            if (left <= 1) {
              collectors.forEach(each -> each.ifPresent(Collector::stop));
            }
            copySpares(startNanos, thread);
            if (left < MAX_WATCHERS) {
              runAll(backlog::backUp, thread);
            }
          });
    } finally {
      ahead.release();
    }
  }

  @Override
  public byte[] answer(byte[] request) {
    return switch (Wire.decode(Request.class, request)) {
      case Request.Fetch fetch -> serve(fetch);
      case Request.Finished(long stage) ->
          Wire.encode(Collector.Listing.class, results.list(stage));
      case Request.Steal steal -> backlog.answer(steal);
      case Request.BackUp backUp -> backlog.answer(backUp);
      case Request.Cancel cancel -> backlog.answer(cancel);
    };
  }

  /** A worker that only watches its neighbours is not what the step waits for. */
  @Override
  public Optional<Activity> activity() {
    int percent = backlog.percentClaimed();
    return Optional.of(
        backlog
            .runningPart()
            .or(() -> Optional.of(0).filter(_ -> percent < 100))
            .map(part -> Activity.of(parts.get(part).kind()).withPercent(percent))
            .orElse(Activity.EXCHANGING));
  }

  @Override
  public byte[] finish(TaskThreads threads) {
    parts.forEach(part -> part.inputs().forEach(input -> results.closeInbox(input.stage())));
    storedLast.forEach(this::upload);
    costs.log(parts.getFirst().kind());
    List<Command.Summary> summaries =
        made.stream()
            .filter(
                each ->
                    each.stage() == parts.getFirst().stage() && each.summaryBytes() < summaryBytes)
            .map(each -> results.summaryOf(each.stage(), each.task()))
            .toList();
    return Wire.encode(Command.Report.class, Command.Report.of(List.copyOf(made), summaries));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.combine(Command.Report.class, report, other, Command.Report::with);
  }

  private void upload(Backlog.Entry entry) {
    Command.Part part = parts.get(entry.part());
    if (part.storing().isPresent()) {
      Command.Storing storing = part.storing().get();
      var wanted = new StoreCommand.Wanted(part.stage(), entry.task(), storing.always());
      store.orElseThrow().uploadIfWorthIt(storing.prefix(), wanted, /* lacking= */ true);
    }
  }

  private Optional<Collector> collectorOf(Command.Part part, Placement placement) {
    if (part.cells().isEmpty() || part.cells().get(worker).count() == 0) {
      return Optional.empty();
    }
    long stage = part.stage();
    Inbox inbox = results.openInbox(stage, part.cells().get(worker), machine.heapBytes());
    return Optional.of(
        new Collector(stage, inbox, results.bytesOf(stage), files, placement, worker, costs));
  }

  private LocalFile createTemporary() {
    return files.createTemporary(machine.heapBytes() / TEMPORARY_HEAP_FRACTION);
  }

  /**
   * Of as many tasks as should fit in memory: a worker gets about as much as it holds for others.
   */
  private List<ReadAhead.Span> spansOf(int part) {
    List<ReadAhead.Span> wanted =
        backlog.entriesOf(part).stream()
            .filter(entry -> !entry.begun() && entry.original() == Stages.NOBODY)
            .flatMap(
                entry ->
                    works
                        .get(part)
                        .keysOf(entry.task(), entry.argument())
                        .map(
                            keys ->
                                new ReadAhead.Span(part, keys, sourcesOf(entry, keys.input()), 1))
                        .stream())
            .toList();
    if (wanted.isEmpty()) {
      return List.of();
    }
    Command.Source source = parts.get(part).inputs().get(wanted.getFirst().keys().input());
    long held = results.bytesOf(source.stage(), wanted.getFirst().keys().section());
    long room = machine.heapBytes() / TEMPORARY_HEAP_FRACTION / 2;
    if (held == 0) {
      return List.of();
    }
    long holders = Arrays.stream(source.holders()).distinct().count();
    long bytes = ReadAhead.spanBytes(holders, wanted.getFirst().sources().cardinality());
    return ReadAhead.join(
        wanted.stream().limit(wanted.size() * room / held),
        Math.ceilDiv(bytes * wanted.size(), held));
  }

  private List<Block> fetch(ReadAhead.Span span, LocalFile into, TaskThread thread) {
    Work.Keys keys = span.keys();
    Command.Source source = parts.get(span.part()).inputs().get(keys.input());
    NavigableMap<Integer, int[]> tasks = byHolder(source, span.sources());
    tasks.remove(worker);
    return new Transfer(thread, worker, machine)
        .fetch(
            source.stage(),
            tasks,
            new Request.Keys(span.part(), keys.section(), keys.first(), keys.last()),
            into);
  }

  /** The tasks of an input whose results an entry reads. */
  private BitSet sourcesOf(Backlog.Entry entry, int input) {
    BitSet sources = new BitSet();
    entry
        .inputs()
        .get(input)
        .ifPresentOrElse(
            listed -> Arrays.stream(listed).forEach(sources::set),
            () -> sources.set(0, parts.get(entry.part()).inputs().get(input).holders().length));
    return sources;
  }

  private static NavigableMap<Integer, int[]> byHolder(Command.Source source, BitSet sources) {
    int[] holders = source.holders();
    Map<Integer, IntStream.Builder> byHolder = new HashMap<>();
    sources.stream()
        .forEach(
            task -> byHolder.computeIfAbsent(holders[task], _ -> IntStream.builder()).add(task));
    NavigableMap<Integer, int[]> tasks = new TreeMap<>();
    byHolder.forEach((holder, its) -> tasks.put(holder, its.build().toArray()));
    return tasks;
  }

  private byte[] serve(Request.Fetch fetch) {
    TaskThread timer = clock;
    long startNanos = timer == null ? 0 : timer.nowNanos();
    byte[] answer =
        Transfer.answer(
            fetch,
            task -> select(fetch.stage(), task, fetch.selection()),
            block -> trim(block, fetch.selection()));
    costs.served(answer.length, timer == null ? 0 : timer.nowNanos() - startNanos);
    return answer;
  }

  private List<Block> select(long stage, int task, Request.Selection selection) {
    Result result = results.get(stage, task);
    return switch (selection) {
      case Request.Whole _ -> result.blocks();
      case Request.Keys(_, int section, long first, long last) ->
          result.blocks(section, first, last);
      case Request.OfCells(Inbox.Cells cells) -> result.blocksIn(cells);
      case Request.Question(int part, byte[] question) -> works.get(part).select(result, question);
    };
  }

  private Optional<Block> trim(Block block, Request.Selection selection) {
    return selection instanceof Request.Keys keys
        ? works.get(keys.part()).trim(block, keys.first(), keys.last())
        : Optional.of(block);
  }

  private void runAll(Function<TaskThread, Optional<Backlog.Run>> source, TaskThread thread)
      throws IOException {
    for (var next = source.apply(thread); next.isPresent(); next = source.apply(thread)) {
      Running running = new Running(next.get(), thread);
      running.runUnlessCancelled();
      backlog.ended(next.get(), thread);
      Optional<Collector> collector = collectors.get(next.get().entry.part());
      if (collector.isPresent()) {
        collector.get().sweepAfter(running.writtenBytes, thread);
      }
    }
  }

  /** A copy is only a convenience, so it leaves the disk as much room as the results take. */
  private void copySpares(long startNanos, TaskThread thread) {
    for (var next = backlog.claimSpare(thread.nowNanos() - startNanos);
        next.isPresent() && files.freeBytes() > results.diskBytes();
        next = backlog.claimSpare(thread.nowNanos() - startNanos)) {
      long stage = next.get().stage();
      int task = next.get().task();
      LocalFile file = results.takeFile(stage, machine.heapBytes());
      try {
        Result copy =
            new Transfer(thread, worker, machine).copy(stage, task, next.get().holder(), file);
        results.putIfAbsent(stage, task, copy);
        made.add(Holding.of(stage, task, worker, results.get(stage, task)));
      } finally {
        results.giveBack(stage, file);
      }
    }
  }

  private final class Running implements TaskThread {
    private final Backlog.Run run;
    private final Backlog.Entry entry;
    private final Command.Part part;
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

    Running(Backlog.Run run, TaskThread thread) {
      this.run = run;
      this.thread = thread;
      entry = run.entry;
      part = parts.get(entry.part());
      side = Stage.identityOfSide(part.stage());
      live = new LiveTasks.Live(part.stage(), entry);
    }

    void runUnlessCancelled() throws IOException {
      try {
        run();
      } catch (Aborted aborted) {
        if (!run.isCancelled()) {
          throw aborted;
        }
        thread.checkAborted();
        // No request may reach a worker that has gone on to the next step.
        unanswered.forEach(thread::await);
      }
    }

    private void run() throws IOException {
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
      made.add(Holding.of(part.stage(), entry.task(), worker, result));
      results
          .find(side, entry.task())
          .ifPresent(own -> made.add(Holding.of(side, entry.task(), worker, own)));
      if (entry.original() != Stages.NOBODY) {
        return;
      } else if (2 * fetchedBytes > result.bytes()) {
        storedLast.add(entry);
      } else {
        upload(entry);
      }
    }

    /** A pinned task may leave more than its result, and the next epoch may want it elsewhere. */
    private boolean outlivesEpoch() {
      return !entry.pinned();
    }

    private void make() throws IOException {
      LocalFile file = results.takeFile(part.stage(), machine.heapBytes());
      ahead.acquire();
      boolean finished = false;
      try {
        Result result =
            entry.original() == Stages.NOBODY
                ? compute(file)
                : transfer().copy(part.stage(), entry.task(), entry.original(), file);
        results.put(part.stage(), entry.task(), result);
        finished = true;
        writtenBytes = result.bytes();
        costs.finished(result, nowNanos());
      } finally {
        for (Inbox.Loan loan : loans) {
          loan.end(finished);
        }
        ahead.release();
        results.giveBack(part.stage(), file);
        Optional.ofNullable(sideFile).ifPresent(taken -> results.giveBack(side, taken));
        Optional.ofNullable(temporary).ifPresent(LocalFile::close);
      }
    }

    private Result compute(LocalFile file) throws IOException {
      long startNanos = nowNanos();
      Result.Writer output = new Result.Writer(entry.task(), file, results::hasFile);
      byte[] summary = works.get(entry.part()).run(new View(output));
      if (sideOutput != null) {
        Result beside = sideOutput.finishBeside(output);
        results.put(side, entry.task(), beside);
        costs.written.add(beside.blocks());
      }
      return output.finish(summary, nowNanos() - startNanos);
    }

    private Transfer transfer() {
      return new Transfer(this, worker, machine);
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
        BitSet sources = sourcesOf(entry, input);
        Optional<Inbox.Loan> loan =
            results
                .inbox(source.stage())
                .filter(_ -> source.digests().length > 0)
                .flatMap(inbox -> inbox.borrow(cell));
        loan.ifPresent(loans::add);
        List<Block> collected =
            loan.map(each -> each.take(sources, source.digests())).orElse(List.of());
        costs.readHere.add(collected);
        List<Block> blocks =
            gather(input, new Request.OfCells(new Inbox.Cells(cell, cell + 1)), sources);
        blocks.addAll(Transfer.offDisk(collected, temporaryFile(), Running.this));
        blocks.sort(Comparator.comparingInt(Block::task));
        return blocks;
      }

      private List<Block> gather(int input, Request.Selection selection) {
        return gather(input, selection, sourcesOf(entry, input));
      }

      private List<Block> gather(int input, Request.Selection selection, BitSet sources) {
        Command.Source source = part.inputs().get(input);
        NavigableMap<Integer, int[]> tasks = byHolder(source, sources);
        List<Block> blocks = new ArrayList<>();
        for (int task : Objects.requireNonNullElse(tasks.remove(worker), new int[0])) {
          blocks.addAll(RunStep.this.select(source.stage(), task, selection));
        }
        costs.readHere.add(blocks);
        if (!tasks.isEmpty()) {
          int local = blocks.size();
          Supplier<List<Block>> alone =
              () -> transfer().fetch(source.stage(), tasks, selection, temporaryFile());
          blocks.addAll(
              selection instanceof Request.Keys keys
                  ? ahead.read(input, keys, sources, Running.this, alone)
                  : alone.get());
          List<Block> fetched = blocks.subList(local, blocks.size());
          costs.fetched.add(fetched);
          fetchedBytes += fetched.stream().mapToLong(block -> block.bytes().length()).sum();
        }
        blocks.sort(Comparator.comparingInt(Block::task));
        return blocks;
      }

      @Override
      public LocalFile temporaryFile() {
        if (temporary == null) {
          temporary = createTemporary();
        }
        return temporary;
      }
    }
  }
}
