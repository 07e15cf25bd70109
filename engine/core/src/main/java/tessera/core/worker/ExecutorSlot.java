package tessera.core.worker;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.process.ProcessPool;
import tessera.core.spi.Launcher;
import tessera.core.task.Ticks;
import tessera.core.worker.executor.ExecutorMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.ExecutorMemory;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;
import tessera.protocol.Processes;
import tessera.protocol.Wire;

/**
 * One job on one worker: its reservation, and its executor. Its last progress outlives the
 * executor, as it may tell a failure. Runs on the event loop.
 *
 * <pre>
 * requested --its reservation is free--&gt; starting --its first report--&gt; ready
 *     ^--------------------it exits--------'-----------------------------'
 * </pre>
 */
final class ExecutorSlot implements Launcher.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorSlot.class);
  private static final int RESTART_TICKS = Ticks.PER_SECOND;
  private static final int RELEASE_MEMORY_TICKS = 5 * Ticks.PER_SECOND;

  Processes.Request request;
  boolean requested;

  /** The memory that is the job's own. While that is 0 it has no executor. */
  long reservedBytes;

  private final Member worker;
  private final Runnable onChange;
  private ProcessPool.@Nullable Lease lease;
  private long id;
  private long heapBytes;
  private long nextHeapLimit = Long.MAX_VALUE;
  private boolean failedToStart;
  private long ticksToRestart;
  private long ticksToRelease;

  /** The least resident memory since it was last asked to release some. */
  private long leastBytes;

  private Optional<EpochPlan.Executor> ready = Optional.empty();
  private Optional<Processes.Exited> exited = Optional.empty();
  private Optional<Message.JobProgress> progress = Optional.empty();
  private Optional<ExecutorMessage.Directed> directed = Optional.empty();

  ExecutorSlot(Processes.Request request, Member worker, Runnable onChange) {
    this.request = request;
    this.worker = worker;
    this.onChange = onChange;
  }

  void tick() {
    ticksToRestart--;
    ticksToRelease--;
  }

  boolean isRunning() {
    return lease != null;
  }

  boolean isDueToStart() {
    return reservedBytes > 0 && lease == null && ticksToRestart <= 0;
  }

  /** Starts an executor within so much memory: all of a budget, or else just the heap. */
  void start(ProcessPool pool, long executorId, long shareBytes) {
    ExecutorMemory budget = new ExecutorMemory(shareBytes, worker.threads(), request.serves());
    id = executorId;
    heapBytes = hasBudget() ? budget.heapBytes() : Math.min(shareBytes, nextHeapLimit);
    nextHeapLimit = Long.MAX_VALUE;
    var options = new Launcher.Options(Launcher.Role.EXECUTOR, heapBytes, request.vectorApi());
    lease =
        pool.acquire(
            new ProcessPool.Demand(
                request.name(),
                options,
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

  /** Ends its executor, and gives up its reservation. */
  void release(boolean reusable) {
    if (lease != null) {
      lease.release(reusable);
    }
    requested = false;
    reservedBytes = 0;
    dropExecutor();
  }

  @Override
  public void received(byte[] message) {
    ExecutorMessage.Report report = Wire.decode(ExecutorMessage.Report.class, message);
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
  public void exited(ProcessExit exit) {
    LOG.warn("{}: its executor {}\n{}", request.name(), exit.description(), exit.stack());
    // One that cannot even start is not tried again at once.
    failedToStart = ready.isEmpty() && exit.cause() != Cause.RESIZED;
    ticksToRestart = failedToStart ? RESTART_TICKS : 0;
    if (ready.isPresent() || exited.isEmpty()) {
      exited = Optional.of(new Processes.Exited(id, exit));
    }
    dropExecutor();
    onChange.run();
  }

  /**
   * Garbage can swell a heap by gigabytes in a second, so growth by this much does not wait for its
   * turn.
   */
  void releaseMemoryIfDue(long growthBytes) {
    leastBytes = Math.min(leastBytes, residentBytes());
    if (lease != null && (residentBytes() - leastBytes > growthBytes || ticksToRelease <= 0)) {
      ticksToRelease = RELEASE_MEMORY_TICKS;
      leastBytes = residentBytes();
      lease.releaseMemory();
    }
  }

  /** Ends its executor, so that the next has at most this heap. */
  void shrink(long bytes, String why) {
    nextHeapLimit = bytes >> 20 << 20;
    kill(Cause.RESIZED, "starts again with a heap of %d MiB: %s".formatted(bytes >> 20, why));
  }

  void kill(Cause cause, String description) {
    if (lease != null) {
      lease.kill(new ProcessExit(cause, description));
    }
  }

  /** It holds too much off the heap. */
  void killForMemory(String taken) {
    if (lease != null) {
      lease.killForMemory(taken);
    }
  }

  Processes.Report report() {
    return new Processes.Report(
        request.job(),
        reservedBytes,
        yields(),
        request.serves(),
        ready,
        lease != null && lease.isSilent(),
        failedToStart,
        exited);
  }

  Optional<Message.JobProgress> progress() {
    return progress;
  }

  /** Of its executor, as are the next two; 0 if it has none. */
  long pid() {
    return lease == null ? 0 : lease.pid();
  }

  long heapBytes() {
    return lease == null ? 0 : heapBytes;
  }

  long residentBytes() {
    return lease == null ? 0 : lease.residentBytes();
  }

  void measure() {
    if (lease != null) {
      lease.measure();
    }
  }

  boolean yields() {
    return !hasBudget() && !request.serves();
  }

  boolean hasBudget() {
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
