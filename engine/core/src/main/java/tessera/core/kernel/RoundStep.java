package tessera.core.kernel;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Kernel;
import tessera.api.Partition;
import tessera.api.PublishedInput;
import tessera.api.Service;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundCommand.Call;
import tessera.core.job.RoundCommand.CallList;
import tessera.core.job.RoundReport;
import tessera.core.kernel.loan.Borrower;
import tessera.core.kernel.loan.Lender;
import tessera.core.kernel.loan.Loan;
import tessera.core.kernel.output.CommitMarkers;
import tessera.core.kernel.output.PartitionParts;
import tessera.core.kernel.output.PartitionParts.Attempt;
import tessera.core.kernel.output.Stragglers;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.Aborted;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.Fragments;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTable;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.WorkerUpdates;
import tessera.core.table.access.ThreadContext;
import tessera.protocol.Activity;
import tessera.protocol.Failure;
import tessera.protocol.Wire;
import tessera.protocol.WireException;

/**
 * One worker's part in a round. It runs the kernels, then sends what their threads still hold, then
 * the values of prepared exchanges. Messages merge into pending versions all the while, and the
 * barrier commits those.
 */
final class RoundStep implements Step {
  private static final Logger LOG = LoggerFactory.getLogger(RoundStep.class);

  private final RoundRunner runner;
  private final RoundCommand command;
  private final Optional<CommitMarkers.OfPass> commitMarkers;
  private final Stragglers stragglers = new Stragglers();
  private final Optional<Lender> lender;

  /** Outside requests by partition and then service, each list in the order of arrival. */
  private final Map<Integer, Map<Integer, List<Call>>> calls = new TreeMap<>();

  private final Map<Integer, byte[]> replies = new ConcurrentHashMap<>();
  private final Fragments fragments = new Fragments();
  private final Map<Integer, Accumulators> accumulatorsByThread = new ConcurrentSkipListMap<>();
  private final Map<Integer, PartitionParts.Committed> committedParts =
      new ConcurrentSkipListMap<>();

  /** By thread: the partition that it is at, plus one; or 0. */
  private final AtomicIntegerArray busy;

  private volatile String phase = "starting";

  private final @Nullable RepeatVote vote;
  private @Nullable Step next;

  RoundStep(RoundRunner runner, byte[] common, byte[] own) {
    RoundCommand first = Wire.decode(RoundCommand.class, common);
    this(
        runner,
        first,
        own,
        first
            .repeat()
            .map(repeat -> new RepeatVote(runner.job, repeat, first.round()))
            .orElse(null));
  }

  private RoundStep(
      RoundRunner runner, RoundCommand command, byte[] own, @Nullable RepeatVote vote) {
    this.runner = runner;
    this.command = command;
    this.vote = vote;
    commitMarkers =
        runner
            .parts
            .commitMarkers()
            .begin(command, () -> runner.hashOfUnsaved(command))
            .filter(_ -> runner.job.declaredOutput().isPresent());
    lender = runner.beginLending(command);
    busy = new AtomicIntegerArray(runner.threadContexts.size());
    List<Call> arrived = own.length == 0 ? List.of() : Wire.decode(CallList.class, own).calls();
    for (Call call : arrived) {
      calls
          .computeIfAbsent(call.partition(), _ -> new TreeMap<>())
          .computeIfAbsent(call.service(), _ -> new ArrayList<>())
          .add(call);
    }
  }

  @Override
  public void run(TaskThreads threads) throws IOException {
    try {
      command.shared().forEach(runner::setShared);
      if (vote != null) {
        vote.begin(threads);
      }
      boolean serving = command.kernel() == RoundCommand.SERVE;
      int[] partitions =
          serving ? calls.keySet().stream().mapToInt(index -> index).toArray() : runner.partitions;
      Consumer<Partition> body =
          serving ? this::serve : bodyOf(runner.job.allKernels().get(command.kernel()));
      phase =
          serving ? "serving" : "in kernel " + runner.job.allKernels().get(command.kernel()).name();
      TaskThreads.Work endRound =
          (thread, index) -> runner.threadContexts.get(index).endRound(thread);
      threads.forEach(
          partitions.length,
          (thread, item) -> runUnlessLent(body, partitions[item], thread),
          endRound);
      if (lender.filter(own -> own.hasLent() || own.mayBorrow()).isPresent()) {
        threads.forEach(
            threads.count(), (thread, _) -> share(body, lender.get(), thread), endRound);
      }
      runner.tables.sharedReads().clear();
      phase = "sending updates";
      for (OwnedTable<?> table : runner.tables.all()) {
        if (table instanceof NumberTable numbers && numbers.endKernels()) {
          threads.forEach(
              WorkerUpdates.STRIPES,
              (thread, stripe) ->
                  runner.threadContexts.get(thread.index()).sendCombined(numbers, stripe, thread));
        }
      }
      for (PreparedExchange exchange : runner.exchanges) {
        exchange.send(threads);
      }
      if (vote != null) {
        threads.forEach(
            1,
            (thread, _) ->
                vote.send(thread, runner.placement.workers(), accumulatorsByThread.values()));
      }
      threads.endSending();
      for (PreparedExchange exchange : runner.exchanges) {
        exchange.mergeInternal(threads, this::addCost);
      }
      if (command.numbered() && !runner.loaded.isEmpty()) {
        threads.forEach(
            1, (thread, _) -> runner.loaded.forEach(input -> input.beginWaiting(thread)));
      }
    } catch (RuntimeException e) {
      throw blame("", e);
    }
  }

  /** Each partition decodes its own argument, since its kernel may change it. */
  private <A> Consumer<Partition> bodyOf(Kernel<A> kernel) {
    return partition -> kernel.body().run(partition, kernel.argument().decode(command.argument()));
  }

  private void serve(Partition partition) {
    calls
        .getOrDefault(partition.index(), Map.of())
        .forEach((service, list) -> serve(runner.job.allServices().get(service), partition, list));
  }

  private <Q, R> void serve(Service<Q, R> service, Partition partition, List<Call> list) {
    List<Q> requests =
        list.stream().map(call -> service.requestCodec().decode(call.request())).toList();
    List<R> answers = service.handler().handle(partition, requests);
    if (answers.size() != list.size()) {
      throw new IllegalStateException(
          "service \"%s\" gave %d replies to %d requests"
              .formatted(service.name(), answers.size(), list.size()));
    }
    int next = 0;
    for (R answer : answers) {
      replies.put(list.get(next++).id(), service.replyCodec().encode(answer));
    }
  }

  private void runUnlessLent(Consumer<Partition> body, int index, TaskThread thread) {
    if (lender.isEmpty()) {
      runTask(body, index, thread, Optional.empty());
    } else {
      lender
          .get()
          .claim(index, thread)
          .ifPresent(task -> runTask(body, index, thread, Optional.of(task)));
    }
  }

  /** Once this worker has no partition left to begin: sees its loans through, and then borrows. */
  private void share(Consumer<Partition> body, Lender own, TaskThread thread) {
    for (var task = own.reclaim(thread); task.isPresent(); task = own.reclaim(thread)) {
      runTask(body, task.get().partition, thread, task);
    }
    var borrower = new Borrower(command.partSuffix(), runner.placement, runner.worker, own, thread);
    for (boolean useful = own.mayBorrow(); useful; ) {
      Optional<Loan> loan = borrower.next();
      useful = loan.isPresent() && runBorrowed(body, loan.get(), borrower, thread);
    }
  }

  private void runTask(
      Consumer<Partition> body, int index, TaskThread thread, Optional<Lender.Task> task) {
    Accumulators ofThread =
        accumulatorsByThread.computeIfAbsent(thread.index(), _ -> new Accumulators(runner.job));
    Optional<CommitMarkers.CommitMarker> done = commitMarkers.flatMap(all -> all.find(index));
    if (done.isPresent()) {
      if (counts(task, /* hasFiles= */ true)) {
        add(done.get(), ofThread);
      }
    } else if (!runKernel(body, index, thread, ofThread, task, Attempt.FIRST)) {
      LOG.info(
          "the store was slow to take the output of partition {}, so it is written again", index);
      var _ = runKernel(body, index, thread, ofThread, task, Attempt.SECOND);
    }
  }

  private static boolean counts(Optional<Lender.Task> task, boolean hasFiles) {
    return task.isEmpty() || task.get().finish(hasFiles);
  }

  private void add(CommitMarkers.CommitMarker done, Accumulators to) {
    to.add(done.aggregates());
    committedParts.putAll(done.parts());
  }

  /** Returns false if it was given up as a straggler, and has left nothing. */
  private boolean runKernel(
      Consumer<Partition> body,
      int index,
      TaskThread thread,
      Accumulators ofThread,
      Optional<Lender.Task> task,
      Attempt attempt) {
    Accumulators accumulators = command.numbered() ? ofThread : new Accumulators(runner.job);
    ThreadContext context = runner.threadContexts.get(thread.index());
    KernelRun run = new KernelRun(index, thread, runner.tables, context, runner.illegalCall);
    PartitionParts files = new PartitionParts(runner.parts, command, run, stragglers, attempt);
    if (task.isPresent()) {
      run.competeWith(task.get());
      task.get().watch(files::writtenBytes);
    }
    long startNanos = thread.nowNanos();
    try (files) {
      write(body, run, files, accumulators);
      if (!counts(task, !files.isEmpty())) {
        return true;
      }
      Optional<RoundReport> forCommitMarker =
          commitMarkers
              .filter(_ -> !files.isEmpty() && !run.changesTables())
              .map(_ -> accumulators.report());
      // A store takes several round trips to make even a small file durable.
      files.commitInBackground(
          parts -> {
            committedParts.putAll(parts);
            forCommitMarker
                .filter(_ -> files.areWorthACommitMarker())
                .ifPresent(
                    aggregates -> commitMarkers.orElseThrow().write(index, aggregates, parts));
          },
          thrown -> failure(run, files, thrown));
      if (!command.numbered()) {
        ofThread.add(accumulators);
      }
      return true;
    } catch (Aborted e) {
      throw e;
    } catch (Throwable e) {
      if (run.isDropped()) {
        return true;
      } else if (files.failure().orElse(null) instanceof Stragglers.GivenUp
          && !run.changesTables()) {
        context.endKernel();
        return false;
      }
      throw failure(run, files, e);
    } finally {
      run.end();
      addCost(index, thread.nowNanos() - startNanos);
      busy.setRelease(thread.index(), 0);
    }
  }

  /**
   * Returns whether this thread should borrow again. Whatever goes wrong, the owner runs the kernel
   * itself, and reports what it meets.
   */
  private boolean runBorrowed(
      Consumer<Partition> body, Loan loan, Borrower borrower, TaskThread thread) {
    Optional<CommitMarkers.CommitMarker> done =
        commitMarkers.flatMap(all -> all.find(loan.partition));
    if (done.isPresent()) {
      var _ = loan.finish(done.get());
      return true;
    }
    ThreadContext context = runner.threadContexts.get(thread.index());
    KernelRun run =
        new KernelRun(loan.partition, thread, runner.tables, context, runner.illegalCall);
    run.competeWith(loan);
    Accumulators accumulators = new Accumulators(runner.job);
    PartitionParts files =
        new PartitionParts(runner.parts, command, run, stragglers, Attempt.BORROWED);
    CommitMarkers.CommitMarker result;
    try (files) {
      write(body, run, files, accumulators);
      result =
          new CommitMarkers.CommitMarker(
              accumulators.report(), files.commit(IllegalStateException::new));
    } catch (Aborted e) {
      throw e;
    } catch (Throwable e) {
      LOG.info("partition {} goes back to its owner: {}", loan.partition, e.toString());
      return loan.handBack();
    } finally {
      run.end();
      busy.setRelease(thread.index(), 0);
      borrower.ended(loan, files.writtenBytes());
    }
    if (loan.finish(result)) {
      LOG.info("wrote the output of partition {} for worker {}", loan.partition, loan.lender);
      commitMarkers
          .filter(_ -> !files.isEmpty() && files.areWorthACommitMarker())
          .ifPresent(all -> all.write(loan.partition, result.aggregates(), result.parts()));
    }
    return true;
  }

  /** Runs the kernel, and hands the store all of its files. */
  private void write(
      Consumer<Partition> body, KernelRun run, PartitionParts files, Accumulators accumulators) {
    TaskThread thread = run.thread();
    busy.setRelease(thread.index(), run.partition() + 1);
    thread.at(command.label() + ", partition " + run.partition());
    MainLines lines = new MainLines(runner, run, files);
    Object[] views = new Object[runner.tables.all().size() + runner.inputs.size()];
    body.accept(new KernelPartition(runner, command, run, accumulators, lines::of, views));
    lines.finish(accumulators);
    run.checkHandedOver();
    runner.checkNothingWasCaught();
    runner.threadContexts.get(thread.index()).endKernel();
    files.endWriting();
  }

  private void addCost(int partition, long nanos) {
    runner.kernelMicros.merge(partition, nanos / 1000, Long::sum);
  }

  private Failure.At failure(KernelRun run, PartitionParts files, Throwable thrown) {
    String where = ", partition " + run.partition();
    return run.inputFailure()
        .or(files::failure)
        .map(cause -> at(where, cause))
        .orElseGet(() -> blame(where, thrown));
  }

  @Override
  public void receive(ByteBuffer message) {
    try {
      ShuffleMessages.Kind kind = ShuffleMessages.readKind(message);
      switch (kind) {
        case UPDATES, REMOVALS, PUTS, ELEMENTS ->
            addressee(runner.tables.all(), message).receive(kind, message);
        case PREPARED -> exchangeFor(message).receive(message);
        case VOTE -> Objects.requireNonNull(vote).receive(message);
        case FRAGMENT -> fragments.receive(message).ifPresent(this::receive);
      }
    } catch (RuntimeException e) {
      throw blame("", e);
    }
  }

  private PreparedExchange exchangeFor(ByteBuffer message) {
    return addressee(runner.inputs, message)
        .exchange()
        .orElseThrow(() -> new WireException("values arrived for an input table that takes none"));
  }

  private static <T> T addressee(List<T> all, ByteBuffer message) {
    return all.get(ShuffleMessages.readBelow(message, all.size()));
  }

  @Override
  public byte[] finish(TaskThreads threads) throws IOException {
    try {
      int[] partitions = runner.partitions;
      runner.loaded.forEach(KernelInput::endWaiting);
      phase = "committing";
      runner.replicas.endRound();
      threads.forEach(partitions.length, (thread, item) -> commit(partitions[item], thread));
      runner.illegalCall.check();
      Accumulators total = new Accumulators(runner.job);
      accumulatorsByThread.values().forEach(total::add);
      lender.ifPresent(own -> own.borrowed().forEach(done -> add(done, total)));
      committedParts.forEach(total::addPart);
      total.replies.putAll(replies);
      if (command.kernel() == RoundCommand.SERVE) {
        runner.shortage().ifPresent(total::add);
      }
      runner.tables.all().forEach(total::addTable);
      if (vote != null && vote.goesOn()) {
        next = new RoundStep(runner, command.after(1), new byte[0], vote.next(total.magnitudes()));
        runner.countRound();
        return new byte[0];
      } else if (vote != null) {
        total.earlier.addAll(vote.earlierMagnitudes());
      }
      return Wire.encode(RoundReport.class, total.report());
    } catch (RuntimeException e) {
      throw blame("", e);
    }
  }

  @Override
  public boolean mayHaveNext() {
    return vote != null;
  }

  @Override
  public Optional<Step> next() {
    return Optional.ofNullable(next);
  }

  private void commit(int partition, TaskThread thread) {
    busy.setRelease(thread.index(), partition + 1);
    try {
      for (PreparedExchange exchange : runner.exchanges) {
        exchange.finish(partition);
      }
      for (OwnedTable<?> table : runner.tables.all()) {
        thread.checkAborted();
        table.commit(partition);
      }
    } catch (RuntimeException e) {

      throw blame(", partition " + partition, e);
    } finally {
      busy.setRelease(thread.index(), 0);
    }
  }

  @Override
  public Optional<Activity> activity() {
    IntStream partitions = IntStream.range(0, busy.length()).map(thread -> busy.get(thread) - 1);
    List<Integer> running = partitions.filter(each -> each >= 0).sorted().boxed().toList();
    return Optional.of(new Activity(phase, running, Activity.UNKNOWN));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return combine(List.of(report, other));
  }

  @Override
  public byte[] combine(List<byte[]> reports) {
    try {
      Accumulators total = new Accumulators(runner.job);
      reports.forEach(report -> total.add(Wire.decode(RoundReport.class, report)));
      return Wire.encode(RoundReport.class, total.report());
    } catch (RuntimeException e) {
      throw blame("", e);
    }
  }

  /** Says where the job's own code threw. Its I/O errors are bugs, not faults to recover from. */
  private Failure.At blame(String where, Throwable thrown) {
    if (thrown instanceof Failure.At placed) {
      return placed;
    }

    boolean looksLikeStorage =
        !(thrown instanceof PublishedInput.Unavailable)
            && Failure.of(thrown).kind() == Failure.Kind.STORAGE;
    return at(where, looksLikeStorage ? new IllegalStateException(thrown) : thrown);
  }

  private Failure.At at(String where, Throwable cause) {
    return new Failure.At(command.label() + where, cause);
  }
}
