package tessera.core.coordinator.job;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.health.FailureDetector;
import tessera.core.health.JobHealth;
import tessera.core.health.Judge;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.EpochPlan;
import tessera.protocol.Event.Field;
import tessera.protocol.Member;
import tessera.protocol.Placement;
import tessera.protocol.ProcessExit;
import tessera.protocol.Processes;

/**
 * One job's executors, as the leader asks for them and as heartbeats report them. Runs on the event
 * loop.
 *
 * <p>A new job asks for none until its memory is free on every worker that is large enough, so a
 * job that waits holds nothing, and two cannot wait for each other. After a while, three quarters
 * of them are enough. A job that has run before keeps what it has, and goes on without the workers
 * that have no room for it.
 *
 * <p>A job without a budget reserves little at first, and its heap is a share of what is free. Each
 * time it outgrows that, it reserves more, and waits for room as a new job does.
 */
final class ExecutorAllocation {
  private static final int ROOM_TICKS = 10 * Ticks.PER_SECOND;

  /** Once half of the executors are ready, a recovery waits at least this long for the others. */
  private static final int SERVING_PATIENCE_TICKS = 4 * Ticks.PER_SECOND;

  private static final int BATCH_PATIENCE_TICKS = 15 * Ticks.PER_SECOND;

  /**
   * A job reserves this much more than a heap that it has outgrown. It gets more if more is free.
   */
  private static final double GROWTH = 1.125;

  /** By then an idle executor has warmed itself up. */
  private static final int WARMING_TICKS = 20 * Ticks.PER_SECOND;

  private static final long NOT_WAITING = -1;

  private final FailureDetector failureDetector;
  private final TickClock clock;
  private final JobHealth health;
  private final JobMetadata metadata;

  private Processes.Request request;
  private boolean requested;
  private double leastShare;

  /**
   * Whether it has reserved more or given way since its last epoch began, and so waits for room as
   * a new job does.
   */
  private boolean needsAllWorkers;

  private boolean lacksMemory;
  private long shortOfRoomSinceTick = NOT_WAITING;
  private long halfReadySinceTick = NOT_WAITING;

  ExecutorAllocation(
      FailureDetector failureDetector, TickClock clock, JobMetadata metadata, JobHealth health) {
    this.failureDetector = failureDetector;
    this.clock = clock;
    this.health = health;
    this.metadata = metadata;

    request = newRequest();
    requested = hasRun();
  }

  private Processes.Request newRequest() {
    return new Processes.Request(
        metadata.id,
        metadata.term.nextStamp(),
        metadata.spec().name(),
        metadata.spec().codeId(),
        metadata.spec().memoryBytes(),
        metadata.job().needs().vectorApi(),
        metadata.job().serves(),
        leastShare);
  }

  /**
   * The job has run out of memory. Unless its heaps were all that they can be, it reserves more
   * than they had, and this returns true.
   *
   * @param full the members on which that showed; empty if that is not known
   */
  boolean reserveMore(EpochPlan plan, Set<Member> full) {
    double share = 0;
    double attainable = attainableShare();
    List<Placement.Machine> machines = plan.placement().machines();
    for (int rank = 0; rank < machines.size(); rank++) {
      Member member = plan.members().get(rank);
      long heapBytes = machines.get(rank).heapBytes();
      Processes worker = failureDetector.processes(member);
      long most =
          Math.min(
              machines.get(rank).wholeHeapBytes(), Math.round(attainable * worker.memoryBytes()));
      if ((full.isEmpty() || full.contains(member)) && heapBytes >> 20 < most >> 20) {
        share = Math.max(share, Math.min(GROWTH * heapBytes, (double) most) / worker.memoryBytes());
      }
    }
    if (share > 0) {
      leastShare = Math.max(leastShare, share);
      request = newRequest();
      needsAllWorkers = true;
      shortOfRoomSinceTick = NOT_WAITING;
    } else if (machines.stream().anyMatch(each -> each.heapBytes() < each.wholeHeapBytes())) {
      metadata.events.add(
          "note",
          Field.of(
              "message",
              "Its heaps cannot grow, since jobs that serve have reserved the rest of the memory"));
    }
    return share > 0;
  }

  /** What every worker is to be asked for, if anything yet. */
  Optional<Processes.Request> request() {
    return requested ? Optional.of(request) : Optional.empty();
  }

  /** What the job is waiting for, if too few of these workers have memory for it. */
  Optional<String> lackOfMemory(List<Member> eligible) {
    settleForAttainable();
    List<Processes> largeEnough = largeEnough(eligible);
    long withRoom = largeEnough.stream().filter(this::hasRoom).count();
    int least = Readiness.neededWorkers(metadata);
    boolean impatient =
        shortOfRoomSinceTick != NOT_WAITING && clock.now() - shortOfRoomSinceTick > ROOM_TICKS;
    int wanted = impatient ? Judge.fewestKept(largeEnough.size()) : largeEnough.size();
    lacksMemory = withRoom < neededWithRoom(wanted);
    if (!lacksMemory) {
      return Optional.empty();
    }
    if (shortOfRoomSinceTick == NOT_WAITING || withRoom < Judge.fewestKept(largeEnough.size())) {
      shortOfRoomSinceTick = clock.now();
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

  /** Whether it last lacked memory, and would not if the other batch jobs had none. */
  boolean awaitsBatchJobs(List<Member> eligible) {
    List<Processes> largeEnough = largeEnough(eligible);
    long attainable =
        largeEnough.stream()
            .filter(
                each -> request.reservation(each.memoryBytes()) <= each.attainableBy(metadata.id))
            .count();
    return lacksMemory && attainable >= neededWithRoom(Judge.fewestKept(largeEnough.size()));
  }

  private List<Processes> largeEnough(List<Member> eligible) {
    return eligible.stream()
        .map(failureDetector::processes)
        .filter(worker -> request.reservation(worker.memoryBytes()) <= worker.memoryBytes())
        .toList();
  }

  private int neededWithRoom(int wanted) {
    int least = Readiness.neededWorkers(metadata);
    return hasRun() && !needsAllWorkers ? least : Math.max(least, wanted);
  }

  /**
   * A job that serves may have grown since. Waiting would then never end, so this one tries what is
   * left.
   */
  private void settleForAttainable() {
    if (leastShare > 0 && attainableShare() < leastShare) {
      leastShare = attainableShare();
      request = newRequest();
    }
  }

  /**
   * The part of its memory that the job can come to have on every worker that could take it at all.
   */
  private double attainableShare() {
    return health.eligible().stream()
        .map(failureDetector::processes)
        .filter(worker -> worker.attainableBy(metadata.id) > 0)
        .mapToDouble(worker -> (double) worker.attainableBy(metadata.id) / worker.memoryBytes())
        .min()
        .orElse(1);
  }

  /** Gives up its executors and its memory. It then waits for room as a new job does. */
  void release() {
    needsAllWorkers = true;
    shortOfRoomSinceTick = NOT_WAITING;
    suspend();
  }

  /** The job is waiting for something else. */
  void suspend() {
    requested = hasRun() && !needsAllWorkers;
    halfReadySinceTick = NOT_WAITING;
    health.endStart();
  }

  /**
   * Asks for executors. Returns the workers that have one, or nothing while the next epoch should
   * wait for more.
   *
   * @param wanted the eligible workers that are worth waiting for
   */
  Optional<List<Member>> acquire(List<Member> eligible, List<Member> wanted) {
    if (!requested) {
      request = newRequest();
      requested = true;
    }

    List<Member> ready = withExecutors(eligible);

    List<Member> starting =
        wanted.stream()
            .filter(each -> executorOn(each).isEmpty() && hasRoom(failureDetector.processes(each)))
            .filter(each -> startProblem(each).isEmpty())
            .toList();
    health.chargeStart(ready, starting);
    // A worker whose executor cannot start has joined, and so counts towards the job's minimum.
    int needed =
        2 * ready.size() >= eligible.size()
            ? Readiness.leastWorkers(metadata)
            : Readiness.neededWorkers(metadata);
    if (ready.size() < needed || ready.size() < starting.size()) {
      halfReadySinceTick = NOT_WAITING;
    } else if (halfReadySinceTick == NOT_WAITING) {
      halfReadySinceTick = clock.now();
    }
    if (ready.size() < needed
        || !(hasWaitedEnough() || starting.stream().allMatch(health::isLateToStart))) {
      return Optional.empty();
    }
    halfReadySinceTick = NOT_WAITING;
    health.endStart();
    needsAllWorkers = false;
    return Optional.of(ready);
  }

  /**
   * A recovery does not wait for the slowest, who join later by a move. The time is the job's, so
   * workers that keep restarting cannot renew it.
   */
  private boolean hasWaitedEnough() {
    double patience =
        Math.max(
            metadata.job().serves() ? SERVING_PATIENCE_TICKS : BATCH_PATIENCE_TICKS,
            health.medianStartSeconds() * Ticks.PER_SECOND);
    return hasRun()
        && halfReadySinceTick != NOT_WAITING
        && clock.now() - halfReadySinceTick > patience;
  }

  /**
   * The workers that an epoch can use which is not for newcomers' sake. It does not wait for a JVM
   * to start. One that has restarted starts every job's executor at once, and all would wait while
   * those compete for its cores. Such workers join later, by a move.
   *
   * @param planned newcomers that it needs
   * @param fewAreOfUse if not, it also does without a few whose code is cold, since every step
   *     would wait for them
   */
  List<Member> withoutUnreadyNewcomers(
      List<Member> eligible, List<Member> planned, boolean fewAreOfUse) {
    Set<Member> kept =
        new HashSet<>(metadata.owners.get().map(JobMetadata.Owners::members).orElse(eligible));
    kept.addAll(planned);
    List<Member> ready =
        eligible.stream().filter(each -> kept.contains(each) || !isBusy(each)).toList();
    List<Member> warm =
        ready.stream()
            .filter(
                each -> kept.contains(each) || failureDetector.ticksAlive(each) >= WARMING_TICKS)
            .toList();
    boolean few = Newcomers.MEMBERS_PER_HELPER * (ready.size() - warm.size()) <= warm.size();
    return Stream.of(few && !fewAreOfUse ? warm : ready, ready)
        .filter(rest -> health.canMakeDoWith(rest, eligible))
        .findFirst()
        .orElse(eligible);
  }

  private boolean isBusy(Member worker) {
    return failureDetector.processes(worker).contended() || executorOn(worker).isEmpty();
  }

  /** Why no epoch waits for the executor on a worker, if none does. */
  Optional<String> startProblem(Member worker) {
    return reportOf(worker)
        .filter(Processes.Report::failedToStart)
        .flatMap(Processes.Report::exited)
        .map(exited -> "its executor cannot start: the last " + exited.exit().description())
        .or(
            () ->
                Optional.of("its executor has not started")
                    .filter(_ -> health.isLateToStart(worker)));
  }

  /** What to tell the user while {@link #acquire} returns nothing. */
  String describeWait(List<Member> eligible) {
    return eligible.stream()
        .flatMap(each -> startProblem(each).map(why -> each.name() + ", " + why).stream())
        .map(why -> "waiting for executors: on " + why + "; see its log")
        .findFirst()
        .orElse("starting its executors");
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

  /** The address of every live worker, by its name. */
  Map<String, String> addresses() {
    return failureDetector.workers().stream()
        .collect(Collectors.toMap(Member::name, Member::address));
  }

  boolean isAlive(Member worker) {
    return failureDetector.isAlive(worker);
  }

  /** How a live worker's executor ended, if it has. */
  Optional<ProcessExit> exitOf(Member worker, EpochPlan.Executor executor) {
    // A later leader may have released it, and this one is then about to learn that it is deposed.
    if (executorOn(worker).filter(executor::equals).isPresent()
        || Term.of(failureDetector.processes(worker).followed()) > metadata.term.version().term()) {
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

  private boolean hasRoom(Processes worker) {
    return worker.hasRoomFor(request);
  }

  private Optional<Processes.Report> reportOf(Member worker) {
    return failureDetector.processes(worker).of(metadata.id);
  }

  private boolean hasRun() {
    return metadata.owners.get().isPresent();
  }
}
