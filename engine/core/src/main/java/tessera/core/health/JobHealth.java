package tessera.core.health;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.health.HealthLedger.Finding;
import tessera.core.health.Judge.Action;
import tessera.core.health.Judge.Suspect;
import tessera.core.task.Ticks;
import tessera.protocol.ExecutorMemory;
import tessera.protocol.Health;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Processes;

/**
 * One job's part of the {@link HealthLedger}: how long it has waited for each slow machine, and on
 * which machines it has failed. From those it chooses the job's workers. Runs on the event loop.
 *
 * <p>A worker that is left out stays alive, keeps its checkpoint files and serves them to the next
 * epoch, so nothing saved is lost.
 */
public final class JobHealth {
  private static final double TICK_SECONDS = 1.0 / Ticks.PER_SECOND;

  /** Waiting for less than this part of the time is forgiven, since healthy machines cause some. */
  private static final double TOLERATED_SHARE = 0.1;

  /** A suspect that has been no outlier for this long is taken to have got well by itself. */
  private static final int SPELL_GAP_TICKS = 5 * Ticks.PER_SECOND;

  /** Machines that are slow in turn must not excuse each other without end. */
  private static final double MAX_EXCUSED_SECONDS = 20;

  /** Room is left for buffers, for reloading, and for partitions that do not divide evenly. */
  private static final double MAX_MEMORY_SHARE = 0.7;

  /** Two failures this close together point at their machine. */
  private static final int REPEATED_TICKS = 60 * Ticks.PER_SECOND;

  /** Twice the longest pause that is not taken for a death, so that it takes several. */
  private static final double MAX_PAUSED_SECONDS = 6;

  /** After so many, a worker is left out even if that leaves few. */
  static final int FAILURES_OF_UNUSABLE = 2;

  private static final int BATCH_EXCLUSION_TICKS = 600 * Ticks.PER_SECOND;

  /** After the second removal of slow workers in this time, the next must be worth more. */
  private static final int REMOVAL_TICKS = 60 * Ticks.PER_SECOND;

  /**
   * What the members of an epoch are doing at one tick.
   *
   * @param firstLoad whether the input is being loaded for the first time
   * @param active whether a step is open, or a checkpoint is in flight
   * @param awaited whether the open step is waiting for a worker and few others
   */
  public record Activity(boolean firstLoad, boolean active, Predicate<Member> awaited) {}

  /** The members that would stay: how idle they are, and whether the open step awaits one. */
  private record Others(double idleShare, boolean awaited) {
    static final Others NONE = new Others(1, false);

    Others and(Others more) {
      return new Others(Math.min(idleShare, more.idleShare), awaited || more.awaited);
    }
  }

  /** How a job has failed on a machine. */
  public enum Evidence {
    /** Its executor ended, which is unlikely to pass while a batch job runs. */
    EXIT,
    /** Its own disk failed. */
    DISK,
    /** It could not use a store, which may be the store's fault. */
    STORE,
    /** It died, or stood still. It harms the job only while it does so again. */
    ABSENCE
  }

  private static final class Failures {
    final Backoff exclusion = new Backoff();
    Evidence evidence = Evidence.EXIT;
    String reason = "";
    long lastTick = -REPEATED_TICKS;

    /** Whether an epoch began without the machine for them, and no move has taken it back. */
    boolean stayingOut;
  }

  private final HealthLedger ledger;
  private final FailureDetector failureDetector;
  private final long job;
  private final long budgetBytes;
  private final boolean serves;
  private final long begunTick;
  private final List<Member> slowAtStart;
  private final Map<Member, Suspect> suspects = new LinkedHashMap<>();

  /** By the worker's name, which outlasts a restart. */
  private final Map<String, Failures> failures = new LinkedHashMap<>();

  /** For how long each member has stood still while the job had work, less what is tolerated. */
  private final Map<Member, Double> pausedSeconds = new LinkedHashMap<>();

  private final Set<Finding> announced = new HashSet<>();

  private Backoff removals = new Backoff();

  /** The length of all attempts that a job without checkpoints has given up for slow workers. */
  private double abandonedSeconds;

  /** The slow workers that the job does without. No move takes one back, except a move to do so. */
  private final Set<Member> leftOut = new LinkedHashSet<>();

  /** For how long the others have waited for each executor that has still not started. */
  private final Map<Member, Double> startSeconds = new HashMap<>();

  /**
   * How long half of the executors took at the present or latest start, and its last tick or -1.
   */
  private double medianStartSeconds;

  private long startTick = -1;

  /** The most that the tables have been seen to hold. Between epochs they hold less. */
  private long peakTableBytes;

  private List<String> slowHosts = List.of();
  private long slowHostsTick;
  private boolean leftAnyOut;
  private boolean needsEveryone;

  public JobHealth(HealthLedger ledger, long job, long budgetBytes, boolean serves) {
    this.ledger = ledger;
    failureDetector = ledger.failureDetector;
    this.job = job;
    this.budgetBytes = budgetBytes;
    this.serves = serves;
    begunTick = ledger.now();
    slowAtStart = ledger.namedSince(Long.MIN_VALUE).stream().map(Finding::worker).toList();
  }

  /**
   * Charges one tick of waiting to each member whose latest sample was an outlier. Doing without a
   * member would cost its share of the work, so only the waiting beyond that counts.
   *
   * @return the part of the tick that was lost to the worst of them
   */
  public double charge(List<Member> members, Activity activity) {
    chargePauses(members, activity);
    List<Finding> outliers = activity.active ? ledger.outliers(members) : List.of();
    Others others = outliers.isEmpty() ? Others.NONE : othersThan(outliers, members, activity);
    double worst = 0;
    for (Finding outlier : outliers) {
      double share =
          waitingShare(outlier, withLater(others, outlier, outliers, activity), activity);
      Suspect tick = new Suspect(outlier, TICK_SECONDS, share * TICK_SECONDS);
      suspects.merge(
          outlier.worker(), tick, (old, _) -> tick.plus(old.slowSeconds(), old.waitedSeconds()));
      worst = Math.max(worst, share);
    }
    double tolerated = Math.max(TOLERATED_SHARE, 1.0 / members.size());
    suspects.replaceAll((_, suspect) -> suspect.plus(0, -tolerated * TICK_SECONDS));
    suspects.values().removeIf(suspect -> suspect.waitedSeconds() <= 0);
    suspects.keySet().removeIf(worker -> !members.contains(worker) || ledger.hasRecovered(worker));
    return worst;
  }

  /** A paused machine sends no samples, so its late heartbeats are the evidence. */
  private void chargePauses(List<Member> members, Activity activity) {
    List<Member> late = members.stream().filter(failureDetector::isLate).toList();
    if (activity.active && members.size() - late.size() >= Judge.fewestKept(members.size())) {
      late.stream()
          .filter(each -> !failureDetector.processes(each).contended())
          .forEach(each -> pausedSeconds.merge(each, TICK_SECONDS, Double::sum));
    }
    pausedSeconds.replaceAll((_, seconds) -> seconds - TOLERATED_SHARE * TICK_SECONDS);
    pausedSeconds.values().removeIf(seconds -> seconds <= 0);
  }

  /** Excludes and returns the members whose pauses have cost more than doing without them would. */
  public List<Member> excludePausing(List<Member> available, int least, Judge.Costs costs) {
    List<Member> pausing =
        available.stream()
            .filter(
                each ->
                    pausedSeconds.getOrDefault(each, 0.0)
                        > MAX_PAUSED_SECONDS + costs.reloadSeconds())
            .toList();
    for (Member worker : pausing) {
      pausedSeconds.remove(worker);
      failedOn(new Decision.Blame(worker.name(), Evidence.ABSENCE, true), "it keeps pausing");
    }
    List<Member> kept = pausing.isEmpty() ? available : choose(available, least);
    return pausing.stream().filter(each -> !kept.contains(each)).toList();
  }

  /**
   * Without some outliers a batch job would go at the pace of the busiest of the rest. Among
   * hundreds some always are outliers and most are idle, though the next in line is hardly sooner.
   * A serving job's calls each wait for other workers, so it goes by the median.
   */
  private Others othersThan(List<Finding> outliers, List<Member> members, Activity activity) {
    if (serves) {
      return new Others(HealthLedger.median(members, this::idleShareOf), false);
    }
    Set<Member> slow = outliers.stream().map(Finding::worker).collect(Collectors.toSet());
    return with(Others.NONE, members.stream().filter(each -> !slow.contains(each)), activity);
  }

  /**
   * Outliers that came much later than this one stand for those that will come after it has gone.
   */
  private Others withLater(
      Others others, Finding outlier, List<Finding> outliers, Activity activity) {
    long ticks = ledger.ticksAsOutlier(outlier.worker()) / 2 - Ticks.PER_SECOND;
    return with(
        others,
        outliers.stream()
            .map(Finding::worker)
            .filter(each -> !serves && ledger.ticksAsOutlier(each) < ticks),
        activity);
  }

  private Others with(Others others, Stream<Member> more, Activity activity) {
    return more.map(each -> new Others(idleShareOf(each), activity.awaited.test(each)))
        .reduce(others, Others::and);
  }

  private double waitingShare(Finding outlier, Others others, Activity activity) {
    if (!others.awaited && activity.awaited.test(outlier.worker())) {
      return 1;
    }
    double idle =
        switch (outlier.resource()) {
          // It holds nobody up for as long as it is idle too.
          case PROCESSOR ->
              Math.max(0, others.idleShare - (serves ? 0 : idleShareOf(outlier.worker())));
          // Storage goes around a slow disk, so the others are idle for another reason.
          case DISK -> 0;
          case LINK -> others.idleShare;
        };
    // In a first load the others have work of their own, but every later step will wait.
    boolean foretells = activity.firstLoad && (serves || !ledger.onlyLags(outlier));
    return Math.max(idle, foretells ? ledger.busy(outlier) : 0);
  }

  /**
   * Charges one tick to the members for whose removal the job is waiting. They stay named
   * meanwhile.
   */
  public void chargeInFull(List<Member> slow) {
    slow.forEach(worker -> ledger.findingOn(worker).ifPresent(ledger::nameSlow));
    slow.forEach(
        worker ->
            suspects.computeIfPresent(worker, (_, each) -> each.plus(TICK_SECONDS, TICK_SECONDS)));
  }

  /**
   * Charges the time since the last call to the executors that are starting, once half are ready.
   * One that is computing may be on a healthy machine of the slowest kind, so its time counts for
   * less, and for nothing while the worker's other processes compete with it.
   */
  public void chargeStart(List<Member> ready, List<Member> starting) {
    double seconds = startTick < 0 ? 0 : (ledger.now() - startTick) * TICK_SECONDS;
    medianStartSeconds = startTick < 0 ? 0 : medianStartSeconds;
    startTick = ledger.now();
    ready.forEach(startSeconds::remove);
    if (ready.size() < starting.size()) {
      medianStartSeconds += seconds;
      return;
    }
    for (Member worker : starting) {
      Processes processes = failureDetector.processes(worker);
      Optional<Processes.Report> report = processes.of(job);
      boolean stopped = report.filter(Processes.Report::silent).isPresent();
      boolean competing = report.isPresent() && processes.contended();
      double weight = stopped ? 1 : competing ? 0 : 1 / Judge.HEALTHY_SPREAD;
      startSeconds.merge(worker, weight * seconds, Double::sum);
    }
  }

  /** The job is no longer waiting for executors. */
  public void endStart() {
    startTick = -1;
  }

  /** How long it took until half of the executors were ready. */
  public double medianStartSeconds() {
    return medianStartSeconds;
  }

  public boolean isLateToStart(Member worker) {
    return Judge.isLateToStart(startSeconds.getOrDefault(worker, 0.0), medianStartSeconds);
  }

  /**
   * Names the members that are worth leaving out, and decides what to do about those that the job
   * can spare.
   *
   * @param available the workers that the next epoch could have
   */
  public Action decide(List<Member> available, Judge.Costs costs) {
    double excused = excusedSeconds();
    Map<Member, Suspect> present = new LinkedHashMap<>(suspects);
    present.keySet().removeIf(this::hasGotWell);
    present.replaceAll((_, each) -> each.less(excused));
    if (present.values().stream().allMatch(each -> Judge.decide(each, costs) == Action.STAY)) {
      return Action.STAY;
    }
    // If the job moves anyway, it costs little more to leave out the others that it waited for. But
    // a batch job's takers bear their work to the end, so it keeps those that cost it far less.
    double most = present.values().stream().mapToDouble(Suspect::waitedSeconds).max().orElseThrow();
    double least = Math.max(Judge.LEAST_MOVE_SECONDS, serves ? 0 : most / 2);
    present.values().stream()
        .filter(each -> each.waitedSeconds() >= least || Judge.decide(each, costs) != Action.STAY)
        .forEach(each -> ledger.nameSlow(each.finding()));
    // Each new epoch loads the machines and may make another look slow, so removals back off.
    int recent = removals.isActive(ledger.now()) ? removals.failures() : 0;
    double backOff = recent < 2 ? 0 : 1 << Math.min(recent, 6);
    Judge.Costs raised = costs.plus(abandonedSeconds + backOff);
    double ageSeconds = (ledger.now() - begunTick) * TICK_SECONDS;
    return spared(available, 1).stream()
        .filter(present::containsKey)
        .map(worker -> Objects.requireNonNull(present.get(worker)))
        .map(
            each ->
                slowAtStart.contains(each.finding().worker())
                    ? Judge.decideAgain(each, raised, ageSeconds)
                    : Judge.decide(each, raised))
        .max(Comparator.naturalOrder())
        .orElse(Action.STAY);
  }

  /**
   * Shared hosts take a machine's processor for a while, and then another's. So waiting counts only
   * beyond what machines have lately caused that then got well. See
   * journal/decisions/slow-machines-among-hundreds.md.
   */
  private double excusedSeconds() {
    return suspects.values().stream()
        .filter(each -> hasGotWell(each.finding().worker()))
        .mapToDouble(each -> Math.min(2 * each.waitedSeconds(), MAX_EXCUSED_SECONDS))
        .max()
        .orElse(0);
  }

  private boolean hasGotWell(Member suspect) {
    return !serves && ledger.ticksSinceOutlier(suspect) >= SPELL_GAP_TICKS;
  }

  /**
   * A job without checkpoints gives up an attempt. The next must wait for as long as all of those
   * took before it does the same, so one of them ends even if machines are slow in turn.
   */
  public void startsAgainAfter(double seconds) {
    abandonedSeconds += seconds;
  }

  /** Those of the workers that are named slow, and that a new epoch would do without. */
  public List<Member> spared(List<Member> workers, int least) {
    List<Member> kept = choose(workers, least);
    return named().stream().filter(each -> workers.contains(each) && !kept.contains(each)).toList();
  }

  /** The job has failed on a worker, which may exclude the worker from it. */
  public void failedOn(Decision.Blame blame, String reason) {
    Evidence evidence = blame.evidence();
    Failures earlier = failures.computeIfAbsent(blame.worker(), _ -> new Failures());
    // A death says nothing of a machine's disk or executors, nor they of its deaths.
    boolean absence = evidence == Evidence.ABSENCE;
    if (absence != (earlier.evidence == Evidence.ABSENCE)) {
      if (absence && isExcluded(earlier)) {
        return;
      }
      earlier = new Failures();
      failures.put(blame.worker(), earlier);
    }
    boolean repeated = ledger.now() - earlier.lastTick < REPEATED_TICKS;
    earlier.lastTick = ledger.now();
    earlier.evidence = evidence;
    if (blame.conclusive() || repeated) {
      earlier.reason = reason;
      boolean lasting = evidence == Evidence.EXIT && !serves;
      earlier.exclusion.failed(
          ledger.now(), lasting ? BATCH_EXCLUSION_TICKS : ledger.firstBackoffTicks());
    }
  }

  /** Clears the record of a worker whose failures were an outage. */
  public void pardon(String worker) {
    failures.remove(worker);
  }

  /** Why the job would rather not run on a worker, if it has failed there. */
  public Optional<String> exclusionOf(Member worker) {
    return failuresOn(worker).filter(this::isExcluded).map(each -> each.reason);
  }

  private Optional<Failures> failuresOn(Member worker) {
    return Optional.ofNullable(failures.get(worker.name()));
  }

  private boolean isExcluded(Failures machine) {
    return machine.stayingOut || isBackingOff(machine);
  }

  private boolean isBackingOff(Failures machine) {
    return machine.exclusion.isActive(ledger.now());
  }

  /**
   * Whom a new epoch would have. The job keeps enough workers for the copies of its checkpoints,
   * and enough memory for its tables, unless it keeps failing on one of them.
   *
   * @param least how many workers the job cannot run without
   */
  public List<Member> choose(List<Member> workers, int least) {
    return choose(workers, least, leftOut.stream(), this::isExcluded);
  }

  /** The same, but with the workers whose back-off has ended. */
  public List<Member> chooseAgain(List<Member> workers, int least) {
    return choose(workers, least, leftOut.stream().filter(named()::contains), this::isBackingOff);
  }

  /** The next epoch is to try these workers again. */
  public void takeBack(List<Member> workers) {
    workers.forEach(leftOut::remove);
    workers.forEach(worker -> failuresOn(worker).ifPresent(each -> each.stayingOut = false));
  }

  private List<Member> choose(
      List<Member> workers, int least, Stream<Member> stayingOut, Predicate<Failures> excluded) {
    List<Member> failed = having(workers, excluded.and(each -> each.evidence != Evidence.ABSENCE));
    List<Member> unusable =
        having(failed, each -> each.exclusion.failures() >= FAILURES_OF_UNUSABLE);
    List<Member> usable = Judge.without(unusable, workers, rest -> rest.size() >= least);
    if (needsEveryone) {
      return usable;
    }
    int fewest = Math.max(fewestForCopies(), Judge.fewestKept(workers.size()));
    List<Member> working =
        Judge.without(
            having(workers, excluded.and(each -> each.evidence == Evidence.ABSENCE)),
            Judge.without(failed, usable, rest -> rest.size() >= fewest),
            rest -> canMakeDoWith(rest, workers));
    List<Member> slow = Stream.concat(stayingOut, named().stream()).toList();
    return Judge.without(slow, working, rest -> rest.size() >= fewest && fitsOn(rest));
  }

  /** Whether some workers are at least half of all, and enough for the job's copies and tables. */
  public boolean canMakeDoWith(List<Member> some, List<Member> all) {
    return some.size() >= Math.max(fewestForCopies(), Math.ceilDiv(all.size(), 2)) && fitsOn(some);
  }

  private int fewestForCopies() {
    return serves ? 3 : 2;
  }

  /** The latest to fail first, so that a job which must keep some of them tries each in turn. */
  private List<Member> having(List<Member> workers, Predicate<Failures> record) {
    return workers.stream()
        .filter(each -> failuresOn(each).filter(record).isPresent())
        .sorted(Comparator.comparingLong(each -> -failuresOn(each).orElseThrow().lastTick))
        .toList();
  }

  /**
   * Chooses the workers of an epoch that begins now.
   *
   * @param planned those that stay for now even if they have been named slow, since they have
   *     handed nothing over
   */
  public List<Member> begin(List<Member> workers, int least, List<Member> planned) {
    List<Member> spared = spared(workers, least);
    Set<Member> wanted = new HashSet<>(choose(workers, least));
    spared.stream().filter(planned::contains).forEach(wanted::add);
    List<Member> chosen = workers.stream().filter(wanted::contains).toList();
    leftAnyOut = chosen.size() < workers.size();
    failures.values().forEach(each -> each.stayingOut = isExcluded(each));
    chosen.forEach(worker -> failuresOn(worker).ifPresent(each -> each.stayingOut = false));
    leftOut.removeIf(each -> chosen.contains(each) || !failureDetector.isAlive(each));
    if (leftOut.addAll(spared.stream().filter(each -> !wanted.contains(each)).toList())) {
      removals = removals.isActive(ledger.now()) ? removals : new Backoff();
      removals.failed(ledger.now(), REMOVAL_TICKS);
    }
    return chosen;
  }

  /** Whether the latest epoch began without some workers, and would not have had to. */
  public boolean hasLeftAnyOut() {
    return leftAnyOut && !needsEveryone;
  }

  /**
   * The job has run out of memory, which no estimate can rule out before its input is loaded. No
   * worker is left out by choice from now on.
   */
  public void takeBackWorkers() {
    needsEveryone = true;
  }

  /** The live workers whose drain has been requested, and has yet to release them. */
  public List<Member> draining() {
    return failureDetector.workers().stream().filter(ledger::isDraining).toList();
  }

  /** The live workers that are neither drained nor suspended. */
  public List<Member> eligible() {
    return ledger.eligible();
  }

  /** The live workers that are drained, or have given notice. */
  public List<Member> leaving() {
    return failureDetector.workers().stream().filter(this::isLeaving).toList();
  }

  /** Whether a worker has given notice, or was drained, even if it has ended since. */
  public boolean isLeaving(Member worker) {
    return ledger.isLeaving(worker);
  }

  /** The machines that have been named slow since the last call. */
  public List<Finding> takeFindings() {
    List<Finding> current = ledger.namedSince(begunTick);
    announced.retainAll(current);
    return current.stream().filter(announced::add).toList();
  }

  /** The machines whose replicas of input and output files this job avoids. */
  public List<String> slowHosts() {
    // Every heartbeat's answer has them.
    if (slowHostsTick != ledger.now()) {
      slowHostsTick = ledger.now();
      slowHosts = ledger.slowHostsSince(begunTick, leftOut);
    }
    return slowHosts;
  }

  /** The workers that have been named slow since the job began. */
  private List<Member> named() {
    return ledger.namedSince(begunTick).stream().map(Finding::worker).toList();
  }

  /** A job without a budget shares its workers' memory with the other jobs. */
  private boolean fitsOn(List<Member> workers) {
    long tableBytes =
        failureDetector.workers().stream()
            .flatMap(failureDetector::jobsOn)
            .filter(each -> each.job() == job || budgetBytes == JobSpec.DEFAULT_MEMORY)
            .mapToLong(Message.JobProgress::mutableBytes)
            .sum();
    peakTableBytes = Math.max(peakTableBytes, tableBytes);
    return peakTableBytes <= MAX_MEMORY_SHARE * workers.stream().mapToLong(this::heapBytesOf).sum();
  }

  /** The heap of the job's executor on a worker. */
  public long heapBytesOf(Member worker) {
    return budgetBytes == JobSpec.DEFAULT_MEMORY
        ? worker.heapBytes()
        : new ExecutorMemory(budgetBytes, worker.threads(), serves).heapBytes();
  }

  /** For how much of its latest sample the job's executor had nothing to compute. */
  private double idleShareOf(Member member) {
    Health health =
        failureDetector
            .jobsOn(member)
            .filter(each -> each.job() == job)
            .map(Message.JobProgress::health)
            .findFirst()
            .orElse(Health.UNKNOWN);
    double capacity = (double) health.elapsedNanos() * member.threads();
    return capacity == 0 ? 0 : Math.max(0, 1 - health.processor().busyNanos() / capacity);
  }
}
