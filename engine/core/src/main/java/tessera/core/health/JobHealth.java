package tessera.core.health;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tessera.core.health.HealthLedger.Finding;
import tessera.core.health.Judge.Action;
import tessera.core.health.Judge.Suspect;
import tessera.core.task.Ticks;
import tessera.protocol.ExecutorMemory;
import tessera.protocol.Health;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.Message;

/**
 * One job's part of the {@link HealthLedger}: how long it has waited for each slow machine, and on
 * which machines it has failed. From those it chooses the job's workers. Runs on the event loop.
 *
 * <p>A worker that is left out stays alive, keeps its checkpoint files and serves them to the next
 * epoch, so nothing saved is lost.
 */
public final class JobHealth {
  /** Waiting for less than this part of the time is forgiven, since healthy machines cause some. */
  private static final double TOLERATED_SHARE = 0.1;

  /** Room is left for buffers, for reloading, and for partitions that do not divide evenly. */
  private static final double MAX_MEMORY_SHARE = 0.7;

  /** Two failures this close together point at their machine. */
  private static final int REPEATED_TICKS = 60 * Ticks.PER_SECOND;

  private static final int BATCH_EXCLUSION_TICKS = 600 * Ticks.PER_SECOND;

  /** After the second removal of slow workers in this time, the next must be worth more. */
  private static final int REMOVAL_TICKS = 60 * Ticks.PER_SECOND;

  private static final double SECOND_REMOVAL_SECONDS = 4;

  /**
   * What the members of an epoch are doing at one tick.
   *
   * @param firstLoad whether the input is being loaded for the first time
   * @param active whether a step is open, or clients are waiting for a checkpoint
   * @param awaited whether the barrier or a late checkpoint is waiting for a worker; asked only
   *     about those whose disks are slow
   */
  public record Activity(boolean firstLoad, boolean active, Predicate<Member> awaited) {}

  private static final class Failures {
    final Backoff exclusion = new Backoff();
    String reason = "";
    long lastTick = -REPEATED_TICKS;
  }

  private final HealthLedger ledger;
  private final FailureDetector failureDetector;
  private final long job;
  private final long budgetBytes;
  private final boolean serves;
  private final long begunTick;
  private final Map<Member, Suspect> suspects = new LinkedHashMap<>();
  private final Map<Member, Failures> failures = new LinkedHashMap<>();
  private final Set<Finding> announced = new HashSet<>();
  private final Backoff removals = new Backoff();

  /** The most that the tables have been seen to hold. Between epochs they hold less. */
  private long peakTableBytes;

  private List<String> slowHosts = List.of();
  private long slowHostsTick;
  private boolean leftAnyOut;
  private boolean needsEveryone;

  public JobHealth(
      HealthLedger ledger,
      FailureDetector failureDetector,
      long job,
      long budgetBytes,
      boolean serves) {
    this.ledger = ledger;
    this.failureDetector = failureDetector;
    this.job = job;
    this.budgetBytes = budgetBytes;
    this.serves = serves;
    begunTick = ledger.now();
  }

  /**
   * Charges one tick of waiting to each member whose latest sample was an outlier. Doing without a
   * member would cost its share of the work, so only the waiting beyond that counts.
   */
  public void charge(List<Member> members, Activity activity) {
    Map<Member, Double> shares = new HashMap<>();
    List<Finding> outliers = activity.active ? ledger.outliers() : List.of();
    for (Finding outlier : outliers) {
      Member worker = outlier.worker();
      suspects.merge(
          worker,
          new Suspect(outlier, 0, 0),
          (old, _) -> new Suspect(outlier, old.slowSeconds(), old.waitedSeconds()));
      shares.put(
          worker,
          switch (outlier.resource()) {

            // Storage goes around a slow disk, so the others may be idle for another reason.
            case DISK -> activity.awaited.test(worker) ? 1.0 : 0.0;
            // While loading, the others have work of their own. Every later step will wait.
            case PROCESSOR ->
                Math.max(idleShare(members), activity.firstLoad ? 1 - idleShareOf(worker) : 0);
            case LINK -> activity.firstLoad ? 1.0 : idleShare(members);
          });
    }
    double tolerated = Math.max(TOLERATED_SHARE, 1.0 / members.size());
    suspects.replaceAll(
        (worker, suspect) -> plusTick(suspect, shares.getOrDefault(worker, 0.0) - tolerated));
    suspects.values().removeIf(suspect -> suspect.waitedSeconds() <= 0);
    suspects.keySet().removeIf(worker -> !members.contains(worker) || ledger.hasRecovered(worker));
  }

  /** Charges one tick to the members for whose removal the job is waiting. */
  public void chargeInFull(List<Member> slow) {
    slow.forEach(worker -> suspects.computeIfPresent(worker, (_, each) -> plusTick(each, 1)));
  }

  /**
   * Names the members that are worth leaving out, and decides what to do about those that the job
   * can spare.
   *
   * @param available the workers that the next epoch could have
   */
  public Action decide(List<Member> available, Judge.Costs costs) {
    // Each new epoch loads the machines and may make another look slow, so removals back off.
    int recent = removals.isActive(ledger.now()) ? removals.failures() : 0;
    double extra = recent < 2 ? 0 : SECOND_REMOVAL_SECONDS * (1 << Math.min(recent - 2, 4));
    Judge.Costs raised =
        new Judge.Costs(
            costs.reloadSeconds() + extra, costs.unsavedSeconds(), costs.writingOutput());
    if (suspects.values().stream().allMatch(each -> Judge.decide(each, costs) == Action.STAY)) {
      return Action.STAY;
    }
    // If the job moves anyway, it costs little more to leave out the others that it waited for.
    suspects.values().stream()
        .filter(each -> each.waitedSeconds() >= Judge.LEAST_MOVE_SECONDS)
        .forEach(each -> ledger.nameSlow(each.finding()));
    List<Member> kept = choose(available, 1);
    return suspects.values().stream()
        .filter(
            each ->
                !kept.contains(each.finding().worker())
                    && available.contains(each.finding().worker()))
        .map(each -> Judge.decide(each, raised))
        .max(Comparator.naturalOrder())
        .orElse(Action.STAY);
  }

  /** An epoch is about to end because a member is slow. */
  public void noteRemoval() {
    if (!removals.isActive(ledger.now())) {
      removals.reset();
    }
    removals.failed(ledger.now(), REMOVAL_TICKS);
  }

  /**
   * The job has failed on a worker, which may exclude the worker from it.
   *
   * @param conclusive whether one such failure is enough, or it may have an outside cause
   * @param lasting whether the fault is unlikely to pass while a batch job runs
   */
  public void failedOn(Member worker, String reason, boolean conclusive, boolean lasting) {
    Failures earlier = failures.computeIfAbsent(worker, _ -> new Failures());
    boolean excluded = conclusive || ledger.now() - earlier.lastTick < REPEATED_TICKS;
    earlier.lastTick = ledger.now();
    if (excluded) {
      earlier.reason = reason;
      earlier.exclusion.failed(
          ledger.now(), lasting && !serves ? BATCH_EXCLUSION_TICKS : ledger.firstBackoffTicks());
    }
  }

  /** Why the job would rather not run on a worker, if it has failed there. */
  public Optional<String> exclusionOf(Member worker) {
    return Optional.ofNullable(failures.get(worker))
        .filter(each -> each.exclusion.isActive(ledger.now()))
        .map(each -> each.reason);
  }

  /**
   * Whom a new epoch would have. The job keeps enough workers for the copies of its checkpoints,
   * and enough memory for its tables, unless it keeps failing on one of them.
   *
   * @param least how many workers the job cannot run without
   */
  public List<Member> choose(List<Member> workers, int least) {
    List<Member> failed = workers.stream().filter(each -> exclusionOf(each).isPresent()).toList();
    List<Member> unusable =
        failed.stream()
            .filter(each -> Objects.requireNonNull(failures.get(each)).exclusion.failures() > 1)
            .toList();
    List<Member> usable = Judge.without(unusable, workers, rest -> rest.size() >= least);
    if (needsEveryone) {
      return usable;
    }
    int fewest = Math.max(serves ? 3 : 2, Judge.fewestKept(workers.size()));
    List<Member> working = Judge.without(failed, usable, rest -> rest.size() >= fewest);
    return Judge.without(named(), working, rest -> rest.size() >= fewest && fitsOn(rest));
  }

  /** The same, for an epoch that begins now. */
  public List<Member> begin(List<Member> workers, int least) {
    List<Member> chosen = choose(workers, least);
    leftAnyOut = chosen.size() < workers.size();
    return chosen;
  }

  /**
   * The job has run out of memory, which no estimate can rule out before its input is loaded.
   * Returns whether workers were left out by choice, in which case none is from now on.
   */
  public boolean takeBackWorkers() {
    boolean any = leftAnyOut && !needsEveryone;
    needsEveryone |= any;
    return any;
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
      slowHosts = ledger.slowHostsSince(begunTick);
    }
    return slowHosts;
  }

  /** The part of a worker's heap that this job's tables take. */
  public double heapUse(Member worker) {
    long bytes =
        failureDetector
            .jobsOn(worker)
            .filter(each -> each.job() == job)
            .mapToLong(Message.JobProgress::mutableBytes)
            .sum();
    return (double) bytes / Math.max(1, heapBytesOf(worker));
  }

  /** The workers that have been named slow since the job began. */
  public List<Member> named() {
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

  private long heapBytesOf(Member worker) {
    return budgetBytes == JobSpec.DEFAULT_MEMORY
        ? worker.heapBytes()
        : new ExecutorMemory(budgetBytes, worker.threads()).heapBytes();
  }

  /** For how much of its latest sample the job's median executor had nothing to compute. */
  private double idleShare(List<Member> members) {
    return HealthLedger.median(members.stream().mapToDouble(this::idleShareOf));
  }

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

  private static Suspect plusTick(Suspect suspect, double share) {
    double tick = 1.0 / Ticks.PER_SECOND;
    return new Suspect(
        suspect.finding(), suspect.slowSeconds() + tick, suspect.waitedSeconds() + share * tick);
  }
}
