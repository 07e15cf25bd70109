package tessera.core.worker;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tessera.core.process.ProcessPool;
import tessera.core.spi.Launcher;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.ProcessExit.Cause;
import tessera.protocol.Processes;
import tessera.protocol.spi.Scheduler;

/**
 * A worker's executors: one for each job that the leader asks for, as far as the worker's memory
 * allows. Runs on the event loop.
 *
 * <p>The leader says what each job <em>reserves</em>: its budget, or the heap that it is known to
 * need. Reservations add up to at most the memory, and a job whose own is not free waits. {@link
 * HeapShares} divides the rest, and each executor starts with its job's <em>share</em>.
 *
 * <p>A share shrinks when another job comes, and a JVM's limit cannot. So, as with Kubernetes'
 * requests, an executor may exceed its share until the memory runs short. A later job, which loses
 * less by it, then starts again in what the others leave, if that covers its reservation. Otherwise
 * the one that exceeds its share starts again within it. Whoever then runs out has the leader
 * reserve more, so no job fails for another batch job's memory.
 */
final class Executors {
  /**
   * What the JVM of a job without a budget may take besides its heap and the collector's tables.
   */
  private static final long JVM_BYTES = 256 << 20;

  /** Those tables take up to one of so many parts of a heap. */
  private static final int COLLECTOR_PARTS = 16;

  /** An executor that has grown by one of so many parts of the memory is asked again at once. */
  private static final int RELEASE_GROWTH_PARTS = 32;

  /** Kernels on many threads can take fresh memory about this fast, in bytes a nanosecond. */
  private static final int MAX_GROWTH_RATE = 8;

  private static final long MIN_MEASURE_NANOS = 10_000_000;

  private final Scheduler scheduler;
  private final Member worker;
  private final long memoryBytes;
  private final ProcessPool pool;
  private final ProcessorContention contention;
  private final Runnable onChange;
  private final Map<Long, ExecutorSlot> byJob = new TreeMap<>();
  private long followed;
  private long lastId;
  private boolean measuring;

  /** {@code onChange} runs when there is something that the leader should hear at once. */
  Executors(Scheduler scheduler, Launcher launcher, WorkerSettings settings, Runnable onChange) {
    this.scheduler = scheduler;
    this.onChange = onChange;
    worker = settings.member();
    memoryBytes = settings.memoryBytes();
    contention = new ProcessorContention(settings.cores(), scheduler.nowNanos());
    pool =
        new ProcessPool(
            launcher,
            Optional.of(new Launcher.Options(Launcher.Role.EXECUTOR, worker.heapBytes(), false)),
            1);
  }

  /** Of the job's executor, or 0 if it has none. */
  long pidOf(long job) {
    ExecutorSlot slot = byJob.get(job);
    return slot == null ? 0 : slot.pid();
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
    for (ExecutorSlot slot : List.copyOf(byJob.values())) {
      long job = slot.request.job();
      if (requests.wanted().stream().noneMatch(each -> each.job() == job)) {
        // The pool keeps one process, and the job that comes next takes a whole heap.
        boolean isWhole = slot.heapBytes() == worker.heapBytes();
        slot.release(
            requests.finished().contains(job) || (isWhole && requests.preempted().contains(job)));
        if (directive.about(job).isEmpty()) {
          byJob.remove(job);
        }
      }
    }
    for (Processes.Request request : requests.wanted()) {
      ExecutorSlot slot =
          byJob.computeIfAbsent(request.job(), _ -> new ExecutorSlot(request, worker, onChange));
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
    pool.tick();
    if (contention.isMeasurementDue(scheduler.nowNanos())) {
      contention.measured(scheduler.nowNanos(), pool.cpuNanos());
    }
    byJob.values().forEach(ExecutorSlot::tick);
    running().forEach(this::reserveForTables);
    relievePressure();
    measureSoonIfNearlyFull();
    startRequested();
  }

  List<Message.JobProgress> progress() {
    return byJob.values().stream().flatMap(slot -> slot.progress().stream()).toList();
  }

  Processes processes() {
    return new Processes(
        pool.pids(),
        memoryBytes,
        freeBytes(),
        followed,
        contention.isContended(scheduler.nowNanos()),
        byJob.values().stream().map(ExecutorSlot::report).toList());
  }

  /** Oldest job first, so that all workers favour the same one. */
  private void startRequested() {
    for (ExecutorSlot slot : byJob.values()) {
      if (slot.requested && slot.reservedBytes < slot.request.reservation(memoryBytes)) {
        reserve(slot, slot.request.reservation(memoryBytes));
      }
    }
    for (ExecutorSlot slot : byJob.values()) {
      if (slot.isDueToStart()) {
        // On a worker that has just joined, the first job has what it has on the others, and takes
        // the spare process.
        boolean first = !slot.hasBudget() && running().isEmpty();
        slot.start(pool, ++lastId, first ? worker.heapBytes() : shareOf(slot));
      }
    }
  }

  /**
   * A job that cannot have all of its reservation holds none, so that two never wait for each
   * other.
   */
  private void reserve(ExecutorSlot slot, long bytes) {
    boolean fits = processes().hasRoomFor(slot.request);
    if (!fits || slot.heapBytes() < Math.min(bytes, worker.heapBytes())) {
      slot.kill(Cause.RESIZED, "ended, since its job needs a larger heap");
    }
    slot.reservedBytes = 0;
    for (ExecutorSlot other : List.copyOf(byJob.values()).reversed()) {
      if (fits && bytes > freeBytes() && other.yields()) {
        other.reservedBytes = 0;
        other.kill(Cause.RESIZED, "made room for " + slot.request.name() + ", which serves");
      }
    }
    slot.reservedBytes = fits ? bytes : 0;
  }

  /**
   * A job keeps room for twice its tables. A later one then waits, and does not make it run out
   * first.
   */
  private void reserveForTables(ExecutorSlot slot) {
    long tableBytes = slot.progress().map(Message.JobProgress::mutableBytes).orElse(0L);
    long wanted = Math.min(2 * tableBytes, slot.heapBytes());
    slot.reservedBytes = Math.clamp(wanted, slot.reservedBytes, slot.reservedBytes + freeBytes());
  }

  private long freeBytes() {
    return memoryBytes - byJob.values().stream().mapToLong(slot -> slot.reservedBytes).sum();
  }

  /** Of a job that has its reservation: its budget, or else its heap. */
  private long shareOf(ExecutorSlot slot) {
    if (slot.hasBudget()) {
      return slot.reservedBytes;
    } else if (slot.reservedBytes + freeBytes() == memoryBytes) {
      return worker.heapBytes();
    }
    List<ExecutorSlot> sharing =
        byJob.values().stream()
            .filter(each -> each.reservedBytes > 0 && !each.hasBudget())
            .toList();
    long[] reserved = sharing.stream().mapToLong(each -> each.reservedBytes).toArray();
    long bytes = freeBytes() + LongStream.of(reserved).sum();
    return HeapShares.divide(bytes - bytes / COLLECTOR_PARTS, worker.heapBytes(), reserved)[
            sharing.indexOf(slot)]
        >> 20
        << 20;
  }

  private List<ExecutorSlot> running() {
    return byJob.values().stream().filter(ExecutorSlot::isRunning).toList();
  }

  /**
   * A lone executor is held by its heap's size. Several can take gigabytes between two ticks, so
   * they are measured again before they could have used up what is free.
   */
  private void measureSoonIfNearlyFull() {
    List<ExecutorSlot> running = running();
    long resident = running.stream().mapToLong(ExecutorSlot::residentBytes).sum();
    long nanos = Math.max(MIN_MEASURE_NANOS, (limitBytes(running) - resident) / MAX_GROWTH_RATE);
    if (measuring || running.size() < 2 || nanos > 2 * Ticks.LENGTH.toNanos()) {
      return;
    }
    measuring = true;
    scheduler.schedule(
        Duration.ofNanos(nanos),
        () -> {
          measuring = false;
          running().forEach(ExecutorSlot::measure);
          relievePressure();
          measureSoonIfNearlyFull();
        });
  }

  private long limitBytes(List<ExecutorSlot> running) {
    return memoryBytes + JVM_BYTES * running.size();
  }

  /** Idle processes go first, then garbage, and only then an executor. */
  private void relievePressure() {
    List<ExecutorSlot> running = running();
    long resident = running.stream().mapToLong(ExecutorSlot::residentBytes).sum();
    if (running.isEmpty() || resident + pool.idleBytes() < memoryBytes / 4 * 3) {
      return;
    }
    pool.keepIdle(0);
    if (running.size() > 1) {
      running.forEach(slot -> slot.releaseMemoryIfDue(memoryBytes / RELEASE_GROWTH_PARTS));
    }
    if (resident > limitBytes(running)) {
      evictOne(running, resident);
    }
  }

  private void evictOne(List<ExecutorSlot> running, long resident) {
    for (ExecutorSlot slot : running) {
      long heapBytes = Math.max(slot.heapBytes(), shareOf(slot));
      if (!slot.hasBudget()
          && slot.residentBytes() > heapBytes + heapBytes / COLLECTOR_PARTS + JVM_BYTES) {
        slot.killForMemory(taken(slot, resident));
        return;
      }
    }
    for (ExecutorSlot slot : running.subList(1, running.size()).reversed()) {
      // An eighth is left for the collector's tables, and for the others to grow.
      long left = (limitBytes(running) - resident + slot.residentBytes() - JVM_BYTES) / 8 * 7;
      if (slot.yields()
          && left < slot.heapBytes()
          && left >= HeapShares.HEADROOM * slot.reservedBytes) {
        slot.shrink(Math.min(left, shareOf(slot)), taken(slot, resident));
        return;
      }
    }
    running.stream()
        .filter(slot -> slot.heapBytes() > shareOf(slot) && excessOf(slot) > 0)
        .max(Comparator.comparingLong(this::excessOf))
        .ifPresent(slot -> slot.shrink(shareOf(slot), taken(slot, resident)));
  }

  private long excessOf(ExecutorSlot slot) {
    return slot.residentBytes() - JVM_BYTES - shareOf(slot);
  }

  private String taken(ExecutorSlot slot, long allBytes) {
    return "it took %d MiB, and other jobs %d, of the worker's %d"
        .formatted(
            slot.residentBytes() >> 20, (allBytes - slot.residentBytes()) >> 20, memoryBytes >> 20);
  }
}
