package tessera.protocol;

import java.util.List;
import java.util.Optional;

/**
 * What a worker's heartbeat says of its executors, and of the memory that it has for them.
 *
 * @param pids of all its child processes, idle ones included
 * @param followed the stamp of the {@link Requests} that it follows
 * @param freeBytes the memory that no job has reserved
 * @param contended whether they compete with each other for the machine's cores
 */
public record Processes(
    List<Long> pids,
    long memoryBytes,
    long freeBytes,
    long followed,
    boolean contended,
    List<Report> executors) {
  public static final Processes NONE = new Processes(List.of(), 0, 0, 0, false, List.of());

  /**
   * What the leader wants of a worker's executors.
   *
   * @param stamp rises at least whenever {@code wanted} changes, so that a late directive kills
   *     nothing
   * @param wanted oldest job first
   * @param finished jobs that ran to their end, so that their executors may be used again
   * @param preempted jobs that gave way, so that the higher job may have a warm executor of theirs
   */
  public record Requests(
      long stamp, List<Request> wanted, List<Long> finished, List<Long> preempted) {}

  /**
   * The leader wants an executor for a job on every worker.
   *
   * @param since the stamp at which it was first wanted, or wanted again
   * @param code the job's {@link JobSpec#codeId}
   * @param budgetBytes its {@link JobSpec#memoryBytes}
   * @param serves whether it holds outside updates, and so others make room for it
   * @param leastShare the part of a worker's memory that its heap is known to need, if it has no
   *     budget
   */
  public record Request(
      long job,
      long since,
      String name,
      long code,
      long budgetBytes,
      boolean vectorApi,
      boolean serves,
      double leastShare) {
    private static final long MAX_DEFAULT_RESERVATION_BYTES = 256 << 20;
    private static final int DEFAULT_RESERVATIONS = 16;

    /** What must be free for it to start on a worker with so much memory, and is then its own. */
    public long reservation(long memoryBytes) {
      return budgetBytes != JobSpec.DEFAULT_MEMORY
          ? budgetBytes
          : Math.max(
              Math.round(leastShare * memoryBytes),
              Math.min(MAX_DEFAULT_RESERVATION_BYTES, memoryBytes / DEFAULT_RESERVATIONS));
    }

    /**
     * Whether it serves, and has outgrown a heap. Batch jobs without a budget then wait, if they
     * must.
     */
    public boolean preempts() {
      return serves && leastShare > 0;
    }
  }

  /**
   * One job's executor on one worker.
   *
   * @param reservedBytes the memory that is the job's own here, or 0
   * @param yields whether it gives that up to a job that {@linkplain Request#preempts preempts}
   * @param ready the executor, once it can join an epoch
   * @param silent whether it is late with its reports to the worker
   * @param failedToStart whether the last one ended before it was ready
   * @param exited the last one that ended without being told to
   */
  public record Report(
      long job,
      long reservedBytes,
      boolean yields,
      boolean serves,
      Optional<EpochPlan.Executor> ready,
      boolean silent,
      boolean failedToStart,
      Optional<Exited> exited) {}

  /** How the executor with this {@link EpochPlan.Executor#id} ended. */
  public record Exited(long id, ProcessExit exit) {}

  public Optional<Report> of(long job) {
    return executors.stream().filter(each -> each.job == job).findFirst();
  }

  /** Whether the job has its reservation on this worker, or could have it. */
  public boolean hasRoomFor(Request request) {
    long within =
        executors.stream()
            .filter(each -> each.job == request.job || (each.yields && request.preempts()))
            .mapToLong(Report::reservedBytes)
            .sum();
    return request.reservation(memoryBytes) <= freeBytes + within;
  }

  /** The most that a job can come to have here by waiting. Jobs that serve never end. */
  public long attainableBy(long job) {
    return memoryBytes
        - executors.stream()
            .filter(each -> each.serves && each.job != job)
            .mapToLong(Report::reservedBytes)
            .sum();
  }
}
