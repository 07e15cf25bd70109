package tessera.core.stage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.step.Aborted;
import tessera.core.step.TaskThread;

/** One run of one task in a {@link RunStep}, and its thread as the task sees it. */
final class TaskRun implements TaskThread {
  private final RunStep step;
  private final Results results;
  private final Backlog.Run run;
  private final Backlog.Entry entry;
  private final Command.Part part;
  private final Work work;
  private final TaskThread thread;
  private final LiveTasks.Live live;
  private final List<CompletableFuture<byte[]>> unanswered = new ArrayList<>();
  private final List<Inbox.Loan> loans = new ArrayList<>();
  private final long side;
  long writtenBytes;
  private long fetchedBytes;
  private @Nullable LocalFile temporary;
  private @Nullable LocalFile sideFile;
  private Result.@Nullable Writer sideOutput;

  TaskRun(RunStep step, Backlog.Run run, Work work, TaskThread thread) {
    this.step = step;
    results = step.results;
    this.work = work;
    this.run = run;
    this.thread = thread;
    entry = run.entry;
    part = step.parts.get(entry.part());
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
    if (!step.liveTasks.awaitEarlier(live, this)
        || results.find(part.stage(), entry.task()).isEmpty()) {
      if (outlivesEpoch()) {
        step.liveTasks.run(live, step.width, thread, this::make);
      } else {
        make();
      }
    }
    Result result = results.get(part.stage(), entry.task());
    List<Holding> held = new ArrayList<>();
    held.add(Holding.of(part.stage(), entry.task(), step.worker, result));
    results
        .find(side, entry.task())
        .ifPresent(own -> held.add(Holding.of(side, entry.task(), step.worker, own)));
    step.keep(entry, held, 2 * fetchedBytes > result.bytes());
    return held;
  }

  /** Other pinned tasks may read the epoch's tables, or leave more than their results. */
  private boolean outlivesEpoch() {
    return !entry.pinned()
        || (part.readsOnlyResults()
            && entry.origin() instanceof Backlog.Computed
            && !step.reads.hasPushedBlocks());
  }

  private void make() throws IOException {
    LocalFile file = results.takeFile(part.stage(), step.machine.heapBytes());

    boolean finished = false;
    try {
      Result result =
          switch (entry.origin()) {
            case Backlog.Computed _ -> compute(file);
            case Backlog.Copied(int holder) ->
                step.reads.transfer(this).copy(part.stage(), entry.task(), holder, file);
            case Backlog.Stored(String prefix, StoreCommand.Name name) ->
                step.downloads
                    .orElseThrow()
                    .read(prefix, name, file, this)
                    .orElseThrow(Sources.Unavailable::new);
          };
      results.put(part.stage(), entry.task(), result);
      finished = true;
      writtenBytes = result.bytes();
      step.costs.finished(result, nowNanos());
    } finally {
      for (Inbox.Loan loan : loans) {
        loan.end(finished);
      }
      step.reads.ahead.ended(entry.part(), entry.task());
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
      step.costs.written.add(beside.blocks());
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
    step.costs.awaitedAnswer(nowNanos() - startNanos);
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
      return step.parts.get(entry.part()).shared();
    }

    @Override
    public Optional<byte[]> foresee() {
      return step.backlog.foresee(entry.part());
    }

    @Override
    public TaskThread thread() {
      return TaskRun.this;
    }

    @Override
    public Result.Writer output() {
      return output;
    }

    @Override
    public Result.Writer sideOutput() {
      if (sideOutput == null) {
        sideFile = results.takeFile(side, step.machine.heapBytes());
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
      BitSet wanted = step.sources.readBy(entry, input);
      Optional<Inbox.Loan> loan = step.inboxOf(source).flatMap(inbox -> inbox.borrow(cell));
      loan.ifPresent(loans::add);
      List<Block> collected =
          loan.map(each -> each.take(wanted, source.digests())).orElse(List.of());
      step.costs.readHere.add(collected);
      List<Block> blocks =
          gather(input, new Request.OfCells(new Inbox.Cells(cell, cell + 1)), wanted);
      blocks.addAll(Transfer.offDisk(collected, temporaryFile(), TaskRun.this));
      blocks.sort(Comparator.comparingInt(Block::task));
      return blocks;
    }

    private List<Block> gather(int input, Request.Selection selection) {
      return gather(input, selection, step.sources.readBy(entry, input));
    }

    private List<Block> gather(int input, Request.Selection selection, BitSet wanted) {
      StepReads.Gathered gathered =
          step.reads.gather(entry, input, selection, wanted, this::temporaryFile, TaskRun.this);
      fetchedBytes += gathered.fetchedBytes();
      return gathered.blocks();
    }

    @Override
    public LocalFile temporaryFile() {
      if (temporary == null) {
        temporary = step.reads.createTemporary();
      }
      return temporary;
    }
  }
}
