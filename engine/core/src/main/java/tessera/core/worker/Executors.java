package tessera.core.worker;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.process.ProcessPool;
import tessera.core.spi.Launcher;
import tessera.core.task.Ticks;
import tessera.core.worker.executor.ExecutorMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.ExecutorMemory;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;
import tessera.protocol.Processes;
import tessera.protocol.Wire;
import tessera.protocol.spi.Scheduler;

/**
 * A worker's executors: one for each job that the leader asks for, as far as the worker's memory
 * allows. Runs on the event loop.
 *
 * <pre>
 * requested --its reservation is free--> starting --its first report--> ready
 *     ^--------------------it exits--------'-----------------------------'
 * </pre>
 *
 * <p>Memory is shared out as with Kubernetes' requests and limits. A job with a budget reserves all
 * of it, and is killed if it takes more. A job without one reserves a little, and may take whatever
 * the others leave. If those jobs together take too much, the one that is growing is killed. What
 * it took may have been garbage, so it starts again with an <em>allowance</em>: a heap that fits
 * beside the others. If that is too little, it gets its whole heap back once one of those others
 * has ended. A serving job gets it back even before, and goes last.
 *
 * <p>A job that would then fail first <em>borrows</em> part of what the others fill with garbage.
 * That is a guess, so if a lender then runs out and cannot borrow in its turn, the borrower fails.
 */
final class Executors {
  private static final Logger LOG = LoggerFactory.getLogger(Executors.class);

  /** What the JVM of a job without a budget may take besides its heap. */
  private static final long JVM_BYTES = 256 << 20;

  private static final long MIN_HEAP_BYTES = 128 << 20;
  private static final long NO_ALLOWANCE = Long.MAX_VALUE;

  /** Each time costs a recovery, and delays the failure of a job that does not fit. */
  private static final int MAX_BORROWINGS = 3;

  /** Less than one of so many parts of the memory is not worth that. */
  private static final int MIN_LOAN_PARTS = 64;

  private static final int RESTART_TICKS = Ticks.PER_SECOND;
  private static final int RELEASE_MEMORY_TICKS = 5 * Ticks.PER_SECOND;

  /** An executor that has grown by one of so many parts of the memory is asked again at once. */
  private static final int RELEASE_GROWTH_PARTS = 32;

  /**
   * Growth is measured against a moving average over about this long. That follows a fall at once,
   * so garbage that comes back counts as growth.
   */
  private static final int GROWTH_TICKS = 10 * Ticks.PER_SECOND;

  /** Kernels on many threads can take fresh memory about this fast, in bytes a nanosecond. */
  private static final int MAX_GROWTH_RATE = 8;

  private static final long MIN_MEASURE_NANOS = 10_000_000;

  private final Scheduler scheduler;
  private final Member worker;
  private final long memoryBytes;
  private final ProcessPool pool;
  private final ProcessorContention contention;
  private final Runnable onChange;
  private final Map<Long, Slot> byJob = new TreeMap<>();
  private long followed;
  private long lastId;
  private long tick;
  private boolean measuring;

  /** {@code onChange} runs when there is something that the leader should hear at once. */
  Executors(Scheduler scheduler, Launcher launcher, WorkerSettings settings, Runnable onChange) {
    this.scheduler = scheduler;
    this.onChange = onChange;
    worker = settings.member();
    memoryBytes = settings.memoryBytes();
    contention = new ProcessorContention(settings.cores(), scheduler.nowNanos());
    pool = new ProcessPool(launcher, Optional.of(options(worker.heapBytes(), false)), 1);
  }

  /** Of the job's executor, or 0 if it has none. */
  long pidOf(long job) {
    Slot slot = byJob.get(job);
    return slot == null || slot.lease == null ? 0 : slot.lease.pid();
  }

  void startSpare() {
    pool.startSpare();
  }

  void directed(Message.Directive directive) {
    Processes.Requests requests = directive.executors();
    if (requests.stamp() < followed) {
      return;
    }
    boolean changed = requests.stamp() > followed;
    followed = requests.stamp();
    for (Slot slot : List.copyOf(byJob.values())) {
      long job = slot.request.job();
      if (requests.wanted().stream().noneMatch(each -> each.job() == job)) {
        slot.release(requests.finished().contains(job));
        if (directive.about(job).isEmpty()) {
          byJob.remove(job);
        }
      }
    }
    for (Processes.Request request : requests.wanted()) {
      Slot slot = byJob.computeIfAbsent(request.job(), _ -> new Slot(request));
      slot.request = request;
      slot.requested = true;
      directive
          .about(request.job())
          .ifPresent(job -> slot.directed(directive.version().term(), job));
    }
    startRequested();
    if (changed) {
      onChange.run();
    }
  }

  void tick() {
    tick++;
    pool.tick();
    if (contention.isMeasurementDue(scheduler.nowNanos())) {
      contention.measured(scheduler.nowNanos(), pool.cpuNanos());
    }
    byJob.values().forEach(slot -> slot.average += slot.growth() / GROWTH_TICKS);
    relievePressure();
    measureSoonIfNearlyFull();
    startRequested();
  }

  List<Message.JobProgress> progress() {
    return byJob.values().stream().flatMap(slot -> slot.progress.stream()).toList();
  }

  Processes processes() {
    return new Processes(
        pool.pids(),
        memoryBytes,
        freeBytes(),
        followed,
        contention.isContended(scheduler.nowNanos()),
        byJob.values().stream().map(Slot::report).toList());
  }

  /** Oldest job first, so that all workers favour the same one. */
  private void startRequested() {
    for (Slot slot : byJob.values()) {
      if (slot.requested
          && slot.lease == null
          && tick >= slot.notBeforeTick
          && (slot.reserved || slot.reservation() <= freeBytes())) {
        slot.start();
      }
    }
  }

  private long freeBytes() {
    return Math.max(0, memoryBytes - byJob.values().stream().mapToLong(Slot::charge).sum());
  }

  private Stream<ProcessPool.Lease> leases() {
    return byJob.values().stream().flatMap(slot -> Stream.ofNullable(slot.lease));
  }

  private List<Slot> running() {
    return byJob.values().stream().filter(slot -> slot.lease != null).toList();
  }

  /**
   * A lone executor is held by its heap's size. Several can take gigabytes between two ticks, so
   * they are measured again before they could have used up what is free.
   */
  private void measureSoonIfNearlyFull() {
    List<Slot> running = running();
    long resident = running.stream().mapToLong(Slot::residentBytes).sum();
    long nanos = Math.max(MIN_MEASURE_NANOS, (limitBytes(running) - resident) / MAX_GROWTH_RATE);
    if (measuring || running.size() < 2 || nanos > 2 * Ticks.LENGTH.toNanos()) {
      return;
    }
    measuring = true;
    scheduler.schedule(
        Duration.ofNanos(nanos),
        () -> {
          measuring = false;
          leases().forEach(ProcessPool.Lease::measure);
          relievePressure();
          measureSoonIfNearlyFull();
        });
  }

  private long limitBytes(List<Slot> running) {
    return memoryBytes + JVM_BYTES * running.size();
  }

  /** Idle processes go first, then garbage, and only then a job. */
  private void relievePressure() {
    List<Slot> running = running();
    running.forEach(slot -> slot.average = Math.min(slot.average, slot.residentBytes()));
    long resident = running.stream().mapToLong(Slot::residentBytes).sum();
    if (running.isEmpty() || resident + pool.idleBytes() < memoryBytes / 4 * 3) {
      return;
    }
    pool.keepIdle(0);
    if (running.size() > 1) {
      running.forEach(Slot::releaseMemoryIfDue);
    }
    if (resident > limitBytes(running)) {
      running.stream()
          .filter(slot -> slot.residentBytes() > slot.unlentBytes)
          .max(Comparator.comparingLong(slot -> slot.residentBytes() - slot.unlentBytes))
          .ifPresentOrElse(
              lender -> lender.kill(lender.share(lender.unlentBytes, taken(lender, running))),
              () -> victim(running).ifPresent(slot -> evict(slot, running)));
    }
  }

  /**
   * The one that has grown most, unless it keeps to a modest allowance. But no job loses memory
   * that it has long used for the sake of one that has been evicted before.
   */
  private Optional<Slot> victim(List<Slot> running) {
    long equalShare = limitBytes(running) / running.size();
    Comparator<Slot> order =
        Comparator.comparing((Slot slot) -> !slot.request.serves() || isSwollen(slot, running))
            .thenComparing(slot -> Math.max(slot.allowanceBytes, slot.residentBytes()) > equalShare)
            .thenComparingLong(Slot::growth);
    List<Slot> candidates =
        running.stream().filter(slot -> slot.charge() > slot.reservation()).toList();
    Optional<Slot> first = candidates.stream().max(order);
    if (first.filter(slot -> heapWithin(nextAllowance(slot, running)) < slot.average).isEmpty()) {
      return first;
    }
    return candidates.stream()
        .filter(slot -> slot.hasAllowance() && !slot.request.serves())
        .max(order)
        .or(() -> first);
  }

  /** Whether it takes more than an equal share, and a heap with ample room would take less. */
  private boolean isSwollen(Slot slot, List<Slot> running) {
    return !slot.needsWholeHeap
        && slot.residentBytes() > limitBytes(running) / running.size()
        && slot.residentBytes() <= slot.allowanceBytes
        && heapWithin(nextAllowance(slot, running)) >= Math.max(MIN_HEAP_BYTES, 2 * slot.average);
  }

  /**
   * What the others leave, or up to an equal share if that only takes their garbage. It is less
   * each time, so a job that does not fit soon fails.
   */
  private long nextAllowance(Slot slot, List<Slot> running) {
    long limit = limitBytes(running);
    long equalShare = limit / running.size();
    List<Slot> others = running.stream().filter(each -> !each.equals(slot)).toList();
    long left = limit - others.stream().mapToLong(each -> each.claim(equalShare)).sum();
    long leftAtBest = limit - others.stream().mapToLong(Slot::settledBytes).sum();
    return Math.min(Math.max(left, Math.min(equalShare, leftAtBest)), slot.allowanceBytes / 8 * 7);
  }

  private void evict(Slot slot, List<Slot> running) {
    long allowance = nextAllowance(slot, running);
    String taken = taken(slot, running);
    if (slot.needsWholeHeap) {
      slot.borrow(taken).ifPresentOrElse(slot::kill, () -> slot.killAsOutOfMemory(taken));
    } else if (running.size() == 1
        || slot.residentBytes() > slot.allowanceBytes
        || heapWithin(allowance) < MIN_HEAP_BYTES) {
      slot.killAsOutOfMemory(taken);
    } else {
      slot.kill(slot.share(allowance, taken));
    }
  }

  private String taken(Slot slot, List<Slot> running) {
    long all = running.stream().mapToLong(Slot::residentBytes).sum();
    return "it took %d MiB, and other jobs %d, of the worker's %d"
        .formatted(
            slot.residentBytes() >> 20, (all - slot.residentBytes()) >> 20, memoryBytes >> 20);
  }

  /** An eighth is left for the collector's tables, and for the others to grow. */
  private long heapWithin(long allowanceBytes) {
    return Math.min(worker.heapBytes(), (allowanceBytes - JVM_BYTES) / 8 * 7 >> 20 << 20);
  }

  private static long allowanceFor(long heapBytes) {
    return heapBytes / 7 * 8 + JVM_BYTES;
  }

  private static Launcher.Options options(long heapBytes, boolean vectorApi) {
    return new Launcher.Options(Launcher.Role.EXECUTOR, heapBytes, vectorApi);
  }

  /** One job on this worker. Its last progress outlives its executor, as it may tell a failure. */
  private final class Slot implements Launcher.Listener {
    Processes.Request request;
    boolean requested;
    boolean reserved;
    boolean failedToStart;
    ProcessPool.@Nullable Lease lease;
    long id;
    long notBeforeTick;
    long average;
    long nextReleaseTick;

    /** What it may take on and off the heap, once it has been evicted. */
    long allowanceBytes = NO_ALLOWANCE;

    /** The jobs among which the memory was shared out when it got its allowance. */
    final Set<Slot> rivals = new HashSet<>();

    /** Whether it serves, and an allowance has proved too small. Batch jobs must then make room. */
    boolean needsWholeHeap;

    /** The largest allowance that has proved too small. */
    long outgrownBytes;

    /** How often it has borrowed since another job last ended. */
    int borrowings;

    /**
     * What a loan has left it. This becomes its allowance if it takes more while memory is short.
     */
    long unlentBytes = NO_ALLOWANCE;

    /** The job that would have failed without its loan. */
    @Nullable Slot borrower;

    /** The least resident memory since it was last asked to release some. */
    long leastBytes;

    Optional<EpochPlan.Executor> ready = Optional.empty();
    Optional<Processes.Exited> exited = Optional.empty();
    Optional<Message.JobProgress> progress = Optional.empty();
    Optional<ExecutorMessage.Directed> directed = Optional.empty();

    Slot(Processes.Request request) {
      this.request = request;
    }

    void start() {
      ExecutorMemory budget = new ExecutorMemory(request.budgetBytes(), worker.threads());
      if (isAlone() || !hasAllowance()) {
        allowanceBytes = NO_ALLOWANCE;
        rivals.clear();
      }
      long heapBytes = hasBudget() ? budget.heapBytes() : unbudgetedHeapBytes();
      reserved = true;
      id = ++lastId;
      average = 0;
      lease =
          pool.acquire(
              new ProcessPool.Demand(
                  request.name(),
                  options(heapBytes, request.vectorApi()),
                  request.code(),
                  hasBudget() ? budget.offHeapBytes() : Long.MAX_VALUE),
              this);
      send(new ExecutorMessage.Assign(worker, request.job(), id));
      directed.ifPresent(this::send);
    }

    void directed(long term, Message.JobDirective job) {
      var latest = new ExecutorMessage.Directed(term, job.epoch(), job.member(), job.slowHosts());
      if (!directed.equals(Optional.of(latest))) {
        directed = Optional.of(latest);
        send(latest);
      }
    }

    void release(boolean reusable) {
      if (lease != null) {
        lease.release(reusable);
      }

      if (reserved) {
        byJob.values().forEach(each -> each.jobEnded(this));
      }
      requested = false;
      reserved = false;
      outgrownBytes = 0;
      borrower = null;
      allowanceBytes = NO_ALLOWANCE;
      rivals.clear();
      needsWholeHeap = false;
      dropExecutor();
    }

    @Override
    public void received(byte[] message) {
      ExecutorMessage.Report report = Wire.decode(ExecutorMessage.Report.class, message);
      if (report
          .progress()
          .failure()
          .filter(why -> why.kind() == Failure.Kind.MEMORY)
          .isPresent()) {
        Optional<ProcessExit> resized = enlargeHeap();
        if (resized.isPresent()) {
          kill(resized.get());
          return;
        }
      }
      boolean news =
          ready.isEmpty()
              || !report.progress().failure().equals(progress.flatMap(last -> last.failure()));
      ready = Optional.of(report.executor());
      failedToStart = false;
      if (progress.flatMap(last -> last.failure()).filter(why -> why.isViolation()).isEmpty()) {
        progress = Optional.of(report.progress());
      }
      if (news) {
        onChange.run();
      }
    }

    @Override
    public void exited(ProcessExit ending) {
      boolean full = ending.cause() == Cause.OUT_OF_MEMORY || ending.cause() == Cause.FULL_HEAP;
      ProcessExit exit = full ? enlargeHeap().orElse(ending) : ending;
      LOG.warn("{}: its executor {}\n{}", request.name(), exit.description(), exit.stack());
      // One that cannot even start is not tried again at once.
      failedToStart = ready.isEmpty() && exit.cause() != Cause.RESIZED;
      notBeforeTick = failedToStart ? tick + RESTART_TICKS : tick;
      if (ready.isPresent() || exited.isEmpty()) {
        exited = Optional.of(new Processes.Exited(id, exit));
      }
      dropExecutor();
      onChange.run();
    }

    /** Garbage can swell a heap by gigabytes in a second, so growth does not wait for its turn. */
    void releaseMemoryIfDue() {
      leastBytes = Math.min(leastBytes, residentBytes());
      boolean grown = residentBytes() - leastBytes > memoryBytes / RELEASE_GROWTH_PARTS;
      if (lease != null && (grown || tick >= nextReleaseTick)) {
        nextReleaseTick = tick + RELEASE_MEMORY_TICKS;
        leastBytes = residentBytes();
        lease.releaseMemory();
      }
    }

    void kill(ProcessExit reason) {
      if (lease != null) {
        lease.kill(reason);
      }
    }

    /** It may not borrow after this. */
    void killAsOutOfMemory(String reason) {
      borrowings = MAX_BORROWINGS;
      kill(new ProcessExit(Cause.OUT_OF_MEMORY, "ran out of memory: " + reason));
    }

    /** Sets the next executor's allowance, and returns why this one ends. */
    ProcessExit resize(long bytes, String reason) {
      allowanceBytes = bytes;
      return new ProcessExit(
          Cause.RESIZED,
          "starts again with a heap of %d MiB: %s".formatted(unbudgetedHeapBytes() >> 20, reason));
    }

    boolean hasAllowance() {
      return allowanceBytes != NO_ALLOWANCE;
    }

    boolean isAlone() {
      return byJob.values().stream().filter(each -> each.reserved).allMatch(this::equals);
    }

    /** As {@link #resize}, for an allowance that makes room for the other jobs. */
    ProcessExit share(long bytes, String reason) {
      byJob.values().stream().filter(each -> each.reserved).forEach(rivals::add);
      needsWholeHeap = false;
      unlentBytes = NO_ALLOWANCE;
      return resize(bytes, reason);
    }

    /** Its executor lacks memory. Returns why that ends, if the next may have a larger heap. */
    Optional<ProcessExit> enlargeHeap() {
      if (!hasAllowance()) {
        return Optional.empty();
      }
      String reason = "its smaller heap was too small";
      outgrownBytes = Math.max(outgrownBytes, allowanceBytes);
      if (!request.serves() && rivals.stream().allMatch(each -> each.reserved)) {
        Optional<ProcessExit> borrowed = borrow(reason);
        if (borrowed.isPresent() || borrower == null) {
          return borrowed;
        }
        Slot debtor = borrower;
        borrower = null;
        debtor.killAsOutOfMemory("it does not fit beside " + request.name());
      }
      needsWholeHeap = request.serves();
      unlentBytes = NO_ALLOWANCE;
      return Optional.of(resize(NO_ALLOWANCE, reason));
    }

    /** Takes half of the memory that no job is known to need, and leaves the lenders the rest. */
    Optional<ProcessExit> borrow(String reason) {
      List<Slot> sharing = byJob.values().stream().filter(each -> each.reserved).toList();
      List<Slot> others = sharing.stream().filter(each -> !equals(each)).toList();
      List<Slot> lenders = others.stream().filter(each -> each.lendsTo(this)).toList();
      long needed = others.stream().mapToLong(each -> each.keptFrom(this)).sum();
      long loan = (limitBytes(sharing) - outgrownBytes - needed) / 2;
      if (borrowings == MAX_BORROWINGS
          || others.isEmpty()
          || loan < memoryBytes / MIN_LOAN_PARTS
          || heapWithin(outgrownBytes) == worker.heapBytes()) {
        return Optional.empty();
      }
      borrowings++;
      // A job that borrows because it has lent passes the debt on, so debts form no circle.
      Slot first = this;
      while (first.borrower != null) {
        first = first.borrower;
      }
      for (Slot lender : lenders) {
        lender.unlentBytes = lender.keptFrom(this) + loan / lenders.size();
        if (!lender.equals(first)) {
          lender.borrower = first;
        }
      }
      return Optional.of(share(outgrownBytes + loan, reason));
    }

    boolean lendsTo(Slot other) {
      return !hasBudget() && (!needsWholeHeap || other.request.serves());
    }

    /** What it does not lend. A serving job keeps ample room. */
    long keptFrom(Slot other) {
      if (!lendsTo(other)) {
        return Math.max(residentBytes(), Math.max(reservation(), outgrownBytes));
      }
      // A heap that churns stays far larger than what it holds, however often it is shrunk.
      long used = lease == null ? average : lease.keptBytes().orElse(average);
      long heapBytes = Math.max(MIN_HEAP_BYTES, request.serves() ? 2 * used : used);
      return Math.max(outgrownBytes, allowanceFor(heapBytes));
    }

    void jobEnded(Slot other) {
      borrowings = 0;
      unlentBytes = NO_ALLOWANCE;
      borrower = other.equals(borrower) ? null : borrower;
    }

    /** What it takes, or may soon take again. */
    long claim(long equalShareBytes) {
      return Math.max(
          residentBytes(), hasAllowance() ? Math.min(allowanceBytes, equalShareBytes) : 0);
    }

    Processes.Report report() {
      return new Processes.Report(
          request.job(), reserved, ready, lease != null && lease.isSilent(), failedToStart, exited);
    }

    long reservation() {
      return request.reservation(memoryBytes);
    }

    /** How much of the worker's memory is not free because of this job. */
    long charge() {
      long used = hasBudget() ? 0 : residentBytes() - JVM_BYTES;
      return reserved ? Math.max(reservation(), used) : 0;
    }

    long residentBytes() {
      return lease == null ? 0 : lease.residentBytes();
    }

    /** Without what it may have to give up for another job. */
    long settledBytes() {
      return hasBudget() || needsWholeHeap ? residentBytes() : average;
    }

    long growth() {
      return residentBytes() - average;
    }

    private long unbudgetedHeapBytes() {
      return hasAllowance() ? heapWithin(allowanceBytes) : worker.heapBytes();
    }

    private boolean hasBudget() {
      return request.budgetBytes() != JobSpec.DEFAULT_MEMORY;
    }

    private void dropExecutor() {
      lease = null;
      ready = Optional.empty();
      progress = progress.filter(last -> last.failure().isPresent());
    }

    private void send(ExecutorMessage message) {
      if (lease != null) {
        lease.send(Wire.encode(ExecutorMessage.class, message));
      }
    }
  }
}
