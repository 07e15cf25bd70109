package tessera.core.coordinator.job;

import java.util.List;
import java.util.Optional;
import tessera.core.health.FailureDetector;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.task.Ticks;
import tessera.protocol.EpochPlan;
import tessera.protocol.Member;
import tessera.protocol.ProcessExit;
import tessera.protocol.Processes;

/**
 * One job's executors, as the leader asks for them and as heartbeats report them. Runs on the event
 * loop.
 *
 * <p>A new job asks for none until its memory is free on every worker that is large enough, so a
 * job that waits holds nothing, and two cannot wait for each other. A job that has run before keeps
 * what it has, and goes on without the workers that have no room for it.
 */
final class ExecutorAllocation {
  /** How long an epoch waits for executors that are starting, if it could do without them. */
  private static final int FIRST_PATIENCE_TICKS = 30 * Ticks.PER_SECOND;

  private static final int RECOVERY_PATIENCE_TICKS = 5 * Ticks.PER_SECOND;
  private static final long NOT_WAITING = -1;

  private final FailureDetector failureDetector;
  private final Term term;
  private final JobMetadata metadata;
  private final long codeId;
  private Processes.Request request;
  private boolean requested;
  private long waitingSinceTick = NOT_WAITING;

  ExecutorAllocation(LeaderContext cluster, JobMetadata metadata) {
    failureDetector = cluster.failureDetector();
    term = cluster.term();
    this.metadata = metadata;
    codeId = metadata.spec().codeId();
    request = newRequest();
    requested = hasRun();
  }

  private Processes.Request newRequest() {
    return new Processes.Request(
        metadata.id,
        term.nextStamp(),
        metadata.spec().name(),
        codeId,
        metadata.spec().memoryBytes(),
        metadata.job().needs().vectorApi(),
        metadata.job().serves());
  }

  /** What every worker is to be asked for, if anything yet. */
  Optional<Processes.Request> request() {
    return requested ? Optional.of(request) : Optional.empty();
  }

  long codeId() {
    return codeId;
  }

  /** What the job is waiting for, if too few of these workers have memory for it. */
  Optional<String> lackOfMemory(List<Member> eligible) {
    List<Processes> largeEnough =
        eligible.stream()
            .map(failureDetector::processes)
            .filter(worker -> request.reservation(worker.memoryBytes()) <= worker.memoryBytes())
            .toList();
    long withRoom = largeEnough.stream().filter(this::hasRoom).count();
    int least = Readiness.neededWorkers(metadata);
    if (withRoom >= (hasRun() ? least : Math.max(least, largeEnough.size()))) {
      return Optional.empty();
    }
    long most =
        eligible.stream()
            .mapToLong(each -> failureDetector.processes(each).memoryBytes())
            .max()
            .orElse(0);
    String needs =
        "waiting for memory: it needs "
            + (request.reservation(most) >> 20)
            + " MiB on each worker, ";
    return Optional.of(
        largeEnough.size() < least
            ? needs + "and too few have so much; the largest has " + (most >> 20) + " MiB"
            : needs + "and other jobs have taken it");
  }

  /** The job is waiting for something else. */
  void suspend() {
    requested = hasRun();
    waitingSinceTick = NOT_WAITING;
  }

  /**
   * Asks for executors. Returns the workers for the next epoch, or nothing while it should wait.
   */
  Optional<List<Member>> acquire(List<Member> eligible) {
    if (!requested) {
      request = newRequest();
      requested = true;
    }
    if (waitingSinceTick == NOT_WAITING) {
      waitingSinceTick = failureDetector.now();
    }
    List<Member> ready = withExecutors(eligible);
    long expected = eligible.stream().map(failureDetector::processes).filter(this::hasRoom).count();
    if (ready.size() < Readiness.neededWorkers(metadata)
        || (ready.size() < expected && !isOverdue())) {
      return Optional.empty();
    }
    waitingSinceTick = NOT_WAITING;
    return Optional.of(ready);
  }

  /** What to tell the user while {@link #acquire} returns nothing. */
  String describeWait(List<Member> eligible) {
    if (isOverdue()) {
      for (Member worker : eligible) {
        Optional<Processes.Exited> exited =
            reportOf(worker).filter(each -> each.ready().isEmpty()).flatMap(each -> each.exited());
        if (exited.isPresent()) {
          return "waiting for executors: the last on %s %s; see its log"
              .formatted(worker.name(), exited.get().exit().description());
        }
      }
    }
    return "starting its executors";
  }

  List<Member> withExecutors(List<Member> workers) {
    return workers.stream().filter(worker -> executorOn(worker).isPresent()).toList();
  }

  /**
   * An executor that was reported before the worker heard this request may have been released
   * since.
   */
  Optional<EpochPlan.Executor> executorOn(Member worker) {
    return reportOf(worker)
        .filter(_ -> failureDetector.processes(worker).followed() > request.since())
        .flatMap(Processes.Report::ready);
  }

  /** How a live worker's executor ended, if it has. */
  Optional<ProcessExit> exitOf(Member worker, EpochPlan.Executor executor) {
    // A later leader may have released it, and this one is then about to learn that it is deposed.
    if (executorOn(worker).filter(executor::equals).isPresent()
        || Term.of(failureDetector.processes(worker).followed()) > term.version().term()) {
      return Optional.empty();
    }
    return reportOf(worker)
        .flatMap(Processes.Report::exited)
        .filter(exited -> exited.id() == executor.id())
        .map(Processes.Exited::exit)
        .or(() -> Optional.of(new ProcessExit(ProcessExit.Cause.KILLED, "has ended")));
  }

  boolean isSilent(Member worker) {
    return reportOf(worker).filter(Processes.Report::silent).isPresent();
  }

  private boolean isOverdue() {
    return failureDetector.now() - waitingSinceTick
        > (hasRun() ? RECOVERY_PATIENCE_TICKS : FIRST_PATIENCE_TICKS);
  }

  private boolean hasRoom(Processes worker) {
    return worker.of(metadata.id).filter(Processes.Report::reserved).isPresent()
        || request.reservation(worker.memoryBytes()) <= worker.freeBytes();
  }

  private Optional<Processes.Report> reportOf(Member worker) {
    return failureDetector.processes(worker).of(metadata.id);
  }

  private boolean hasRun() {
    return metadata.owners.get().isPresent();
  }
}
