package tessera.core.health;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message;

/**
 * The leader's evidence on each machine, for all jobs. Runs on the event loop.
 *
 * <pre>
 * healthy --2 s of outliers--> avoided by storage --a job has waited too long--> named slow
 *    ^-----------------------------'----------the back-off ends----------------------'
 * </pre>
 *
 * <p>Outliers add up and other samples take from the sum, as in a cumulative sum control chart
 * (Page, 1954). A slow disk is named without any waiting, since storage goes around it. A processor
 * that lags by less than the margin counts as an outlier once it has done so for a long time.
 *
 * <p>Apart from that, no job uses a worker that is drained, has given notice, or is suspended
 * because others could not reach it.
 */
public final class HealthLedger {
  private static final Logger LOG = LoggerFactory.getLogger(HealthLedger.class);

  /** Takes every sample, if it is enabled, in the form that {@code RecordedSamplesTest} replays. */
  private static final Logger SAMPLES = LoggerFactory.getLogger("samples");

  /** Why a machine is slow: its cost and the median, in words. */
  public record Finding(Member worker, Resource resource, String measurement) {}

  /** A sample counts for half a second however long it is, so that one pause is little evidence. */
  private static final double SAMPLE_SECONDS = 0.5;

  private static final double AVOIDED_SECONDS = 2;

  /** A lag is noise until it has lasted twice as long as on any healthy machine on record. */
  private static final double LASTING_SECONDS = 5;

  /** Several jobs on one worker sample the same half seconds, which must count once. */
  private static final int MIN_TICKS_BETWEEN_SAMPLES = 3;

  private static final int FRESH_TICKS = 15;

  /** Samples that arrive within this time of each other may describe the same moment. */
  private static final int OVERLAP_TICKS = Ticks.PER_SECOND;

  private static final long FIRST_BACKOFF_TICKS = 15 * Ticks.PER_SECOND;

  /** For this long after its pause or its election, the cluster is catching up with the leader. */
  private static final int CATCHING_UP_TICKS = 3 * Ticks.PER_SECOND;

  /** If the median worker gets only a tenth of the processor time that it asks for, all do. */
  private static final double STARVED_PROCESSOR_COST = 10;

  /** One sample of a disk varies widely with its mix of requests, so the median is of averages. */
  private static final double DISK_AVERAGE_DECAY = 0.97;

  /** One sample of a processor may have met a compiler or a collection. */
  private static final double PROCESSOR_AVERAGE_DECAY = 0.6;

  /** The least work in a disk's averages, so that a few stray small writes do not set them. */
  private static final double LEAST_DISK_MIB = 8;

  /**
   * On a saturated network each link queues for a part of every round, and some are still busy when
   * most are idle. So the median is of each machine's worst recent round trip, which fades by this
   * factor with each sample.
   */
  private static final double LINK_PEAK_DECAY = 0.95;

  private static final class Machine {
    final Member worker;
    final Backoff suspension = new Backoff();
    final Backoff avoidance = new Backoff();

    final double[] usualCost = new double[Resource.values().length];
    final double[] outlierSeconds = new double[Resource.values().length];

    boolean drained;
    boolean released;
    boolean hasNotice;
    boolean mayExit;

    /** When its grace ends, counted from when this leader heard of the notice. */
    Optional<Long> graceEndTick = Optional.empty();

    boolean diskFails;
    boolean inEpoch;
    Sample sample = Sample.NONE;
    long sampleTick = -FRESH_TICKS;
    double recentProcessorCost = 1;
    double recentDiskSeconds;
    double recentDiskMib;
    boolean outlier;
    boolean withinMargin;
    long outlierTick;

    /** When the evidence against it last began to add up from nothing. */
    long firstOutlierTick;

    long confirmedTick;

    /** Like the outlier seconds, for the samples in which the processor lagged. */
    double laggingSeconds;

    /** The part of the disk's outlier seconds in which another disk worked at a normal speed. */
    double comparedSeconds;

    @Nullable Finding named;

    /** The latest outlier of the resource with the most evidence against it. */
    Finding finding;

    Machine(Member worker) {
      this.worker = worker;
      finding = new Finding(worker, Resource.PROCESSOR, "");
    }

    /** An idle resource keeps its last cost, so that the last worker to finish can be compared. */
    void take(Sample latest, long now) {
      sample = latest;
      sampleTick = now;
      if (latest.busy(Resource.PROCESSOR) >= Sample.MIN_BUSY) {
        usualCost[Resource.PROCESSOR.ordinal()] = latest.cost(Resource.PROCESSOR);
        // The shares of time are averaged, so that one pause weighs little.
        double share = latest.contended() ? 1 : 1 / latest.cost(Resource.PROCESSOR);
        recentProcessorCost =
            1
                / (PROCESSOR_AVERAGE_DECAY / recentProcessorCost
                    + (1 - PROCESSOR_AVERAGE_DECAY) * share);
      }
      if (latest.busy(Resource.LINK) >= Sample.MIN_BUSY) {
        int link = Resource.LINK.ordinal();
        usualCost[link] = Math.max(latest.cost(Resource.LINK), LINK_PEAK_DECAY * usualCost[link]);
      }
      recentDiskSeconds = DISK_AVERAGE_DECAY * recentDiskSeconds + latest.diskSeconds();
      recentDiskMib = DISK_AVERAGE_DECAY * recentDiskMib + latest.diskMib();
      usualCost[Resource.DISK.ordinal()] =
          recentDiskSeconds / Math.max(recentDiskMib, LEAST_DISK_MIB);
    }
  }

  final FailureDetector failureDetector;
  private final TickClock clock;
  private final Map<Member, Machine> machines = new LinkedHashMap<>();

  private final long electedTick;

  /** When a sample last showed a disk that did work at a normal speed. */
  private long healthyDiskTick;

  public HealthLedger(FailureDetector failureDetector, TickClock clock) {
    this.failureDetector = failureDetector;
    this.clock = clock;
    electedTick = now();
  }

  /** Takes the samples that heartbeats have brought since the last tick. */
  public void tick() {
    machines.values().forEach(machine -> machine.inEpoch = false);
    failureDetector.heartbeats().forEach(this::take);
    weighSamples(machines.values().stream().filter(each -> each.inEpoch).toList());
    for (Machine machine : machines.values()) {
      machine.named = machine.avoidance.isActive(now()) ? machine.named : null;
      // Late samples are no sign of recovery, so an outlier stays one until the next.
      machine.outlier &= machine.inEpoch;
      if (!machine.inEpoch && !isFresh(machine)) {
        Arrays.fill(machine.outlierSeconds, 0);
        machine.laggingSeconds = 0;
      }
    }
    machines.values().removeIf(this::canForget);
  }

  /** The live workers that are neither leaving nor suspended, in name order. */
  public List<Member> eligible() {
    return failureDetector.workers().stream().filter(worker -> reason(worker).isEmpty()).toList();
  }

  /** Why a worker is not eligible, in words that follow its name. */
  public Optional<String> reason(Member worker) {
    return find(worker)
        .filter(
            machine -> machine.drained || machine.hasNotice || machine.suspension.isActive(now()))
        .map(
            machine ->
                machine.drained
                    ? "is being drained"
                    : machine.hasNotice ? "is leaving" : BrokenPaths.REASON);
  }

  /** For how many ticks a worker has been alive without a break. */
  public long ticksAlive(Member worker) {
    return failureDetector.ticksAlive(worker);
  }

  public void drain(Member worker) {
    machine(worker).drained = true;
  }

  /** No job may use a drained worker any more, since it may be stopped and erased. */
  public void release(Member worker) {
    machine(worker).released = true;
  }

  public boolean isReleased(Member worker) {
    return find(worker).filter(machine -> machine.released).isPresent();
  }

  /** Whether it is drained but not released, so that a job which cannot do without may use it. */
  boolean isDraining(Member worker) {
    return find(worker)
        .filter(each -> each.drained && !each.released && !each.suspension.isActive(now()))
        .isPresent();
  }

  public boolean isDrained(Member worker) {
    return find(worker).filter(machine -> machine.drained).isPresent();
  }

  /** Whether it is drained, or has given notice. */
  public boolean isLeaving(Member worker) {
    return find(worker).filter(machine -> machine.drained || machine.hasNotice).isPresent();
  }

  /** Does for the live worker of that name, if there is one, what its own notice would. */
  public Optional<Member> giveNotice(String name) {
    Optional<Member> worker =
        failureDetector.workers().stream().filter(each -> each.name().equals(name)).findFirst();
    worker.ifPresent(found -> machine(found).hasNotice = true);
    return worker;
  }

  /** A worker with notice is about to be told that its disk is not needed. */
  public void allowExit(Member worker) {
    machine(worker).mayExit = true;
  }

  /** Whether it may take its disk away unannounced, since a later verdict may not reach it. */
  public boolean mayExit(Member worker) {
    return find(worker).filter(machine -> machine.mayExit).isPresent();
  }

  /** How much longer a worker with notice stays at most, if it has said so itself. */
  public Optional<Long> graceTicksLeft(Member worker) {
    return find(worker)
        .flatMap(machine -> machine.graceEndTick)
        .map(end -> Math.max(0, end - now()));
  }

  /** The live workers that have given notice. */
  public List<Member> withNotice() {
    return machines.values().stream()
        .filter(machine -> machine.hasNotice && failureDetector.isAlive(machine.worker))
        .map(machine -> machine.worker)
        .toList();
  }

  /** Whether new copies of saved files should go elsewhere, if they can. */
  public boolean shouldStorageAvoid(Member worker) {
    return reason(worker).isPresent()
        || find(worker)
            .filter(each -> each.diskFails || each.avoidance.isActive(now()))
            .isPresent();
  }

  /** The worker could not write a copy of a saved file to its disk, or took too long. */
  public void copyFailed(Member worker) {
    machine(worker).avoidance.failed(now(), FIRST_BACKOFF_TICKS);
  }

  /**
   * How long each worker has lately waited for a given processor time, where the median takes 1.
   */
  public ToDoubleFunction<Member> processorSlowness(List<Member> workers) {
    ToDoubleFunction<Member> cost =
        each -> find(each).map(it -> it.recentProcessorCost).orElse(1.0);
    double usual = median(workers, cost);
    return each -> cost.applyAsDouble(each) / usual;
  }

  /** Why a worker has been named slow, until its back-off ends. */
  public Optional<Finding> findingOn(Member worker) {
    return find(worker).map(machine -> machine.named);
  }

  /** One of many is suspended only briefly, since the fault is probably the network's. */
  void suspend(Member worker, boolean oneOfMany) {
    machine(worker).suspension.failed(now(), oneOfMany ? FIRST_BACKOFF_TICKS : firstBackoffTicks());
  }

  int suspensions(Member worker) {
    return find(worker).map(machine -> machine.suspension.failures()).orElse(0);
  }

  /** The larger the cluster, the less one worker adds and the more a second fault of its costs. */
  long firstBackoffTicks() {
    return FIRST_BACKOFF_TICKS * Math.max(1, failureDetector.names().size() / 16);
  }

  /** Those of the workers whose latest sample was an outlier. */
  List<Finding> outliers(List<Member> workers) {
    return machines.values().stream()
        .filter(each -> each.outlier && workers.contains(each.worker))
        .map(each -> each.finding)
        .toList();
  }

  /** For how long an outlier has been one, with only short breaks. */
  long ticksAsOutlier(Member worker) {
    return now() - machine(worker).firstOutlierTick;
  }

  /** Its silence is no sign of health, so this is 0 while its last sample was an outlier. */
  long ticksSinceOutlier(Member worker) {
    return find(worker)
        .filter(each -> !each.outlier)
        .map(each -> now() - each.outlierTick)
        .orElse(0L);
  }

  /** For how much of its latest sample work waited for an outlier. */
  double busy(Finding outlier) {
    return machine(outlier.worker).sample.busy(outlier.resource);
  }

  /** Whether it is a processor that is slower than the median, but by less than the margin. */
  boolean onlyLags(Finding outlier) {
    return outlier.resource == Resource.PROCESSOR && machine(outlier.worker).withinMargin;
  }

  /** Whether a machine has had no outlier for a whole back-off. */
  boolean hasRecovered(Member worker) {
    return find(worker).filter(each -> now() - each.outlierTick < firstBackoffTicks()).isEmpty();
  }

  /** Names a machine, unless it has that name already. */
  void nameSlow(Finding finding) {
    Machine machine = machine(finding.worker);
    avoid(machine);
    if (machine.named == null || machine.named.resource != finding.resource) {
      machine.named = finding;
      LOG.warn(
          "{} has a slow {}: {}",
          finding.worker.name(),
          finding.resource.label(),
          finding.measurement);
    }
  }

  /**
   * The machines that are named slow and have proved so after a tick, the latest first. One that is
   * left out sends no samples, so an older finding must not keep it out of the next job.
   */
  List<Finding> namedSince(long tick) {
    return machines.values().stream()
        .filter(machine -> machine.confirmedTick > tick)
        .sorted(Comparator.comparingLong(machine -> -machine.confirmedTick))
        .flatMap(machine -> Optional.ofNullable(machine.named).stream())
        .toList();
  }

  /**
   * The hosts on which storage avoids every worker, the best to read a file from first.
   *
   * @param leftOut slow workers that send no samples, and so cannot be known to have recovered
   */
  List<String> slowHostsSince(long tick, Set<Member> leftOut) {
    Predicate<Member> avoided = each -> leftOut.contains(each) || shouldStorageAvoid(each);
    return machines.values().stream()
        .filter(machine -> machine.confirmedTick > tick && avoided.test(machine.worker))
        .sorted(Comparator.comparing(machine -> machine.finding.resource))
        .map(machine -> machine.worker.host())
        .distinct()
        .filter(
            host ->
                failureDetector.workers().stream()
                    .filter(each -> each.host().equals(host))
                    .allMatch(avoided))
        .toList();
  }

  long now() {
    return clock.now();
  }

  /** The lower one, if there are two; 0 if there are none. */
  static <T> double median(List<T> items, ToDoubleFunction<T> figure) {
    double[] sorted = items.stream().mapToDouble(figure).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private void take(Message.Heartbeat heartbeat) {
    Machine machine = machine(heartbeat.worker());
    Optional<Sample> sample = Sample.of(heartbeat);
    machine.graceEndTick =
        machine.graceEndTick.or(
            () -> heartbeat.graceMillis().map(millis -> now() + millis / Ticks.LENGTH.toMillis()));
    machine.hasNotice |= machine.graceEndTick.isPresent();
    machine.diskFails = !heartbeat.diskProblem().isEmpty();
    machine.inEpoch = sample.isPresent();
    if (machine.inEpoch
        && !sample.get().health().equals(machine.sample.health())
        && now() - machine.sampleTick >= MIN_TICKS_BETWEEN_SAMPLES) {
      machine.take(sample.get(), now());
      SAMPLES.debug("{} {} {}", now(), machine.worker.name(), machine.sample);
    }
  }

  private void weighSamples(List<Machine> working) {
    // To the few that are left, a cluster that has fallen silent looks like their own slow link.
    if (now() < Math.max(electedTick, clock.pauseTick()) + CATCHING_UP_TICKS
        || 2 * working.stream().filter(this::isFresh).count() <= working.size()) {
      working.forEach(machine -> machine.outlier = false);
      return;
    }
    List<Machine> sampled = working.stream().filter(each -> each.sampleTick == now()).toList();
    sampled.forEach(machine -> machine.outlier = false);
    double bytesPerSecond = median(working, each -> each.sample.bytesPerSecond());
    for (Resource resource : Resource.values()) {
      double median = median(working, each -> each.usualCost[resource.ordinal()]);
      Set<Machine> outliers = new HashSet<>(working);
      outliers.removeIf(each -> !each.sample.isOutlier(resource, median, bytesPerSecond));
      boolean widespread =
          areMany(outliers.size(), working)
              || (resource == Resource.PROCESSOR && median >= STARVED_PROCESSOR_COST)
              // Two workers both measure the path between them.
              || (resource == Resource.LINK && working.size() <= 2);
      if (resource == Resource.PROCESSOR) {
        outliers.addAll(weighLags(sampled, working, median));
      }
      for (Machine machine : sampled) {
        if (resource == Resource.DISK
            && machine.sample.diskMib() > 0
            && machine.sample.cost(resource) < resource.slowCost(median)) {
          healthyDiskTick = now();
        }
        weigh(
            machine,
            resource,
            !widespread && !machine.outlier && outliers.contains(machine),
            median);
      }
    }
  }

  private static boolean areMany(long count, List<Machine> working) {
    return count > Math.max(1, working.size() / 4);
  }

  /** Returns those of the sampled machines whose processor lags, and has for a long time. */
  private static List<Machine> weighLags(
      List<Machine> sampled, List<Machine> working, double median) {
    boolean widespread =
        median >= STARVED_PROCESSOR_COST
            || areMany(working.stream().filter(each -> each.sample.lags(median)).count(), working);
    List<Machine> lasting = new ArrayList<>();
    for (Machine machine : sampled) {
      boolean lags = !widespread && machine.sample.lags(median);
      double seconds =
          SAMPLE_SECONDS * Math.max(Sample.MIN_BUSY, machine.sample.busy(Resource.PROCESSOR));
      double sum = machine.laggingSeconds + (lags ? seconds : -seconds);
      machine.laggingSeconds = Math.clamp(sum, 0, LASTING_SECONDS + AVOIDED_SECONDS);
      if (lags && sum >= LASTING_SECONDS) {
        lasting.add(machine);
      }
    }
    return lasting;
  }

  private void weigh(Machine machine, Resource resource, boolean outlier, double median) {
    int index = resource.ordinal();
    double seconds = SAMPLE_SECONDS * Math.max(Sample.MIN_BUSY, machine.sample.busy(resource));
    if (outlier && Arrays.stream(machine.outlierSeconds).allMatch(each -> each == 0)) {
      machine.firstOutlierTick = now();
    }
    double sum = machine.outlierSeconds[index] + (outlier ? seconds : -seconds);
    machine.outlierSeconds[index] = Math.clamp(sum, 0, 2 * AVOIDED_SECONDS);
    if (!outlier) {
      machine.comparedSeconds =
          Math.min(machine.comparedSeconds, machine.outlierSeconds[Resource.DISK.ordinal()]);
      return;
    }
    machine.outlier = true;
    machine.withinMargin = machine.sample.cost(resource) < resource.slowCost(median);
    machine.outlierTick = now();
    Finding finding =
        new Finding(
            machine.worker, resource, resource.describe(machine.sample.cost(resource), median));
    if (sum >= machine.outlierSeconds[machine.finding.resource.ordinal()]) {
      machine.finding = finding;
    }
    if (sum >= AVOIDED_SECONDS) {
      avoid(machine);
    }
    // Idle disks prove nothing: when all disks stall, only the few that are in use show it.
    if (resource == Resource.DISK && now() - healthyDiskTick <= OVERLAP_TICKS) {
      machine.comparedSeconds += seconds;
      // One sample of a small write is dear on any disk, so its average must stand out too.
      if (machine.comparedSeconds >= AVOIDED_SECONDS
          && machine.usualCost[index] >= resource.slowCost(median)
          && machine.named == null) {
        nameSlow(finding);
      }
    }
  }

  private void avoid(Machine machine) {
    machine.confirmedTick = now();
    if (machine.avoidance.isActive(now())) {
      machine.avoidance.extend(now(), firstBackoffTicks());
    } else {
      machine.avoidance.failed(now(), firstBackoffTicks());
    }
  }

  private boolean isFresh(Machine machine) {
    return now() - machine.sampleTick <= FRESH_TICKS + failureDetector.heartbeatTicks();
  }

  /** A worker that is only silent may return, and must still be drained or backing off then. */
  private boolean canForget(Machine machine) {
    return !failureDetector.isAlive(machine.worker)
        && !machine.avoidance.isActive(now())
        && !machine.drained
        && !machine.suspension.isActive(now());
  }

  private Optional<Machine> find(Member worker) {
    return Optional.ofNullable(machines.get(worker));
  }

  private Machine machine(Member worker) {
    return machines.computeIfAbsent(worker, Machine::new);
  }
}
