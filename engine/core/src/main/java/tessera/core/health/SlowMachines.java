package tessera.core.health;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.task.Ticks;
import tessera.protocol.Health;
import tessera.protocol.Member;
import tessera.protocol.Message;

/**
 * The leader's detector of machines that are alive but slow, for all jobs. Runs on the event loop.
 *
 * <pre>
 * healthy --a resource is an outlier for 1.5 s--> slow --it no longer is--> on probation
 *    ^                                              ^--it is again------------' |
 *    `--------------------------------the probation ends------------------------'
 * </pre>
 *
 * <p>Every {@link Health} sample gives each resource a <em>cost</em>: the time that a unit of work
 * took. A sample is an outlier if that is high both in itself and against the median of the
 * workers, so an overloaded cluster has no slow machines. Outliers add up as evidence and other
 * samples take from it, as in a cumulative sum control chart (Page, 1954).
 *
 * <p>A verdict is only advice. Storage avoids the machine at once; each job decides for itself
 * whether it can and should do without the worker. A job heeds only the verdicts that samples have
 * confirmed since it began, so a machine that has recovered is not kept out of the next job.
 *
 * <p>Machines that are not slow enough for a verdict still differ. Their {@link #speeds} let a job
 * give the slower ones less of its input.
 */
public final class SlowMachines {
  private static final Logger LOG = LoggerFactory.getLogger(SlowMachines.class);

  /** What can be slow. If several are, the first is blamed: it would make the others look slow. */
  public enum Resource {
    /** The cost is the time that tasks are ready to run, for each unit of processor time. */
    PROCESSOR(2.8, 2.8),
    /** The cost is the seconds of waiting for each MiB. */
    DISK(1.0 / 24, 8),
    /** The cost is the seconds of a round trip. */
    LINK(0.1, 5);

    private final double leastSlowCost;
    private final double leastTimesMedian;

    Resource(double leastSlowCost, double leastTimesMedian) {
      this.leastSlowCost = leastSlowCost;
      this.leastTimesMedian = leastTimesMedian;
    }

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * Why a worker is slow or on probation.
   *
   * @param measurement its cost and the median, in words
   * @param sinceTick when it was found slow, which tells one verdict from the next
   */
  public record Verdict(Member worker, Resource resource, String measurement, long sinceTick) {}

  /** A sample counts for half a second however long it is, so that one pause is little evidence. */
  private static final double SAMPLE_SECONDS = 0.5;

  private static final double EVIDENCE_SECONDS = 1.3;
  private static final double MAX_EVIDENCE_SECONDS = 2.5;

  /** A resource that was in use for less of a sample than this holds nothing up. */
  private static final double MIN_BUSY = 0.2;

  /**
   * If the median worker gets only a tenth of the processor time that it asks for, none is slow.
   */
  private static final double STARVED_PROCESSOR_COST = 10;

  /** One sample of a disk varies widely with its mix of requests, so the median is of averages. */
  private static final double DISK_AVERAGE_DECAY = 0.97;

  /** Added to the work in those averages, so that a few stray small writes do not set them. */
  private static final double DISK_PRIOR_MIB = 8;

  /**
   * On a machine that sends and receives this much, the traffic may be why threads and probes wait.
   * An outlier is then less evidence, and none against the link if it carries its share.
   */
  private static final double LOADED_LINK_BYTES_PER_SECOND = 10 << 20;

  /** A round trip up to this long is no evidence on such a machine, or on one with no idle core. */
  private static final double USUAL_QUEUE_SECONDS = 0.15;

  /** Tasks that are ready to run for this much of a sample keep the event loop waiting too. */
  private static final double SATURATED = 0.8;

  /**
   * The kernel and a DataNode take processor time from the job's threads to move the job's own
   * data, up to four fifths of a single core. That is work done, and is credited at this rate,
   * measured on one-core VMs.
   */
  private static final double PROCESSOR_NANOS_PER_BYTE = 6;

  /** A shorter measurement says too little about a worker's speed. */
  private static final long MIN_THROUGHPUT_NANOS = 900_000_000;

  /** Several jobs on one worker sample the same half seconds, which must count once. */
  private static final int MIN_TICKS_BETWEEN_SAMPLES = 3;

  private static final int FRESH_TICKS = 15;
  private static final int FIRST_PROBATION_TICKS = 15 * Ticks.PER_SECOND;
  private static final int MAX_DOUBLINGS = 6;
  private static final long FORGIVEN_AFTER_TICKS = 900L * Ticks.PER_SECOND;

  /** The larger the cluster, the less one worker adds, and the longer its probation is. */
  private static final int WORKERS_PER_MULTIPLE = 16;

  private static final class Machine {
    final Member worker;
    final double[] busy = new double[Resource.values().length];
    final double[] cost = new double[Resource.values().length];
    final double[] evidence = new double[Resource.values().length];
    double linkBytesPerSecond;

    double recentDiskSeconds;
    double recentDiskMib;

    boolean inEpoch;
    boolean contended;
    Health sample = Health.UNKNOWN;
    long sampleTick = -FRESH_TICKS;

    @Nullable Verdict verdict;
    long confirmedTick;
    long probationEndTick;
    int strikes;

    Machine(Member worker) {
      this.worker = worker;
    }

    boolean hasLoadedLink() {
      return linkBytesPerSecond >= LOADED_LINK_BYTES_PER_SECOND;
    }

    /** What the other machines' latest samples are compared with. */
    double referenceCost(Resource resource) {
      return resource == Resource.DISK
          ? recentDiskSeconds / (recentDiskMib + DISK_PRIOR_MIB)
          : cost[resource.ordinal()];
    }
  }

  private final FailureDetector failureDetector;
  private final Map<Member, Machine> machines = new LinkedHashMap<>();
  private List<Verdict> verdicts = List.of();
  private final Map<Long, List<String>> slowHostsBySinceTick = new HashMap<>();
  private double idleShare;

  public SlowMachines(FailureDetector failureDetector) {
    this.failureDetector = failureDetector;
  }

  /** Takes the samples that heartbeats have brought since the last tick. */
  public void tick() {
    long now = failureDetector.now();
    machines.values().forEach(machine -> machine.inEpoch = false);
    List<Machine> sampled = new ArrayList<>();
    for (Message.Heartbeat heartbeat : failureDetector.heartbeats()) {
      Machine machine = machines.computeIfAbsent(heartbeat.worker(), Machine::new);
      if (takeSample(machine, heartbeat, now)) {
        sampled.add(machine);
      }
    }
    machines
        .values()
        .removeIf(
            machine -> !failureDetector.isAlive(machine.worker) && now >= machine.probationEndTick);
    if (!sampled.isEmpty()) {
      judge(sampled, now);
    }
    publish(now);
  }

  /**
   * The verdicts that a sample has confirmed after a tick: first on those that are slow, and then
   * on those on probation; the latest first.
   */
  public List<Verdict> verdictsSince(long tick) {
    return verdicts.stream().filter(each -> machineOf(each).confirmedTick > tick).toList();
  }

  public Optional<Verdict> verdictOn(Member worker) {
    return Optional.ofNullable(machines.get(worker)).map(machine -> machine.verdict);
  }

  /** Whether the worker is slow still, and not just on probation. */
  public boolean isSlowNow(Verdict verdict) {
    return machineOf(verdict).evidence[verdict.resource.ordinal()] >= EVIDENCE_SECONDS / 2;
  }

  /** The hosts on which every worker has such a verdict, the best to read a file from first. */
  public List<String> slowHostsSince(long tick) {
    return slowHostsBySinceTick.computeIfAbsent(tick, _ -> hostsOf(verdictsSince(tick)));
  }

  /** See {@link tessera.core.step.Steps#speeds}. */
  public double[] speeds(List<Member> members, long epoch) {
    double[] rates =
        members.stream()
            .mapToDouble(
                member ->
                    failureDetector
                        .progress(member, epoch)
                        .map(progress -> progress.health().throughput())
                        .filter(usage -> usage.busyNanos() >= MIN_THROUGHPUT_NANOS)
                        .map(usage -> (double) usage.work() / usage.busyNanos())
                        .orElse(0.0))
            .toArray();
    double[] known = Arrays.stream(rates).filter(rate -> rate > 0).sorted().toArray();
    // If the input is read in a moment, only the slowest are measured, and the median is not known.
    boolean comparable = 2 * known.length > rates.length;
    return Arrays.stream(rates)
        .map(rate -> comparable && rate > 0 ? rate / known[known.length / 2] : 1)
        .toArray();
  }

  /** How much of its latest sample the median worker had nothing to compute. */
  public double idleShare() {
    return idleShare;
  }

  /** Returns whether the heartbeat had a new sample. Of several jobs, the busiest is taken. */
  private static boolean takeSample(Machine machine, Message.Heartbeat heartbeat, long now) {
    Health sample =
        heartbeat.jobs().stream()
            .map(Message.JobProgress::health)
            .filter(health -> health.sample() > 0)
            .max(
                Comparator.comparing((Health health) -> health.roundTripNanos() > 0)
                    .thenComparingLong(health -> health.processor().busyNanos()))
            .orElse(null);
    machine.inEpoch = sample != null;
    machine.contended = heartbeat.processes().contended();
    if (sample == null
        || sample.equals(machine.sample)
        || now - machine.sampleTick < MIN_TICKS_BETWEEN_SAMPLES) {
      return false;
    }
    machine.sample = sample;
    machine.sampleTick = now;
    double elapsed = (double) sample.elapsedNanos();
    Health.Usage processor = sample.processor();
    Health.Usage disk = sample.disk();
    // A DataNode writes what it receives. Other use of the disks may be another program's.
    long movedBytes = sample.networkBytes() + Math.min(sample.networkBytes(), disk.work());
    double processorWork = processor.work() + PROCESSOR_NANOS_PER_BYTE * movedBytes;
    measure(
        machine,
        Resource.PROCESSOR,
        processor.busyNanos() / elapsed,
        Math.max(1, processor.busyNanos() / Math.max(1e6, processorWork)));
    double diskSeconds = disk.busyNanos() / 1e9;
    double diskMib = disk.work() / (double) (1 << 20);
    measure(
        machine,
        Resource.DISK,
        disk.busyNanos() / elapsed,
        diskSeconds / Math.max(1.0 / 64, diskMib));
    machine.recentDiskSeconds = DISK_AVERAGE_DECAY * machine.recentDiskSeconds + diskSeconds;
    machine.recentDiskMib = DISK_AVERAGE_DECAY * machine.recentDiskMib + diskMib;
    measure(
        machine, Resource.LINK, sample.roundTripNanos() > 0 ? 1 : 0, sample.roundTripNanos() / 1e9);

    machine.linkBytesPerSecond =
        Math.max(sample.linkBytes(), sample.networkBytes()) * 1e9 / elapsed;
    return true;
  }

  /** An idle resource keeps its last cost, so that the last worker to finish can be compared. */
  private static void measure(Machine machine, Resource resource, double busy, double cost) {
    machine.busy[resource.ordinal()] = Math.min(1, busy);
    if (busy >= MIN_BUSY) {
      machine.cost[resource.ordinal()] = cost;
    }
  }

  private void judge(List<Machine> sampled, long now) {
    List<Machine> working = machines.values().stream().filter(each -> each.inEpoch).toList();
    long freshTicks = FRESH_TICKS + failureDetector.heartbeatTicks();
    // To the few that are left, a cluster that has fallen silent looks like their own slow link.
    if (2 * working.stream().filter(each -> now - each.sampleTick <= freshTicks).count()
        <= working.size()) {
      return;
    }
    idleShare = 1 - median(working, each -> each.busy[Resource.PROCESSOR.ordinal()]);

    double medianBytesPerSecond = median(working, each -> each.linkBytesPerSecond);
    Set<Machine> explained = new HashSet<>();
    for (Resource resource : Resource.values()) {
      int index = resource.ordinal();
      double median = median(working, each -> each.referenceCost(resource));
      double slowCost = Math.max(resource.leastSlowCost, resource.leastTimesMedian * median);
      long outliers = working.stream().filter(each -> isOutlier(each, resource, slowCost)).count();
      // Idle disks show nothing, so the median misses a stall of storage that machines share.
      boolean widespread = resource == Resource.DISK && outliers > Math.max(1, working.size() / 4);
      // After a pause of all, the cost only shows how little each had to do in the rest of the
      // sample.
      widespread |= resource == Resource.PROCESSOR && median >= STARVED_PROCESSOR_COST;
      // Two workers both measure the path between them, which cannot show whose link is slow.
      boolean ambiguous = widespread || (resource == Resource.LINK && working.size() <= 2);
      for (Machine machine : sampled) {
        double seconds = SAMPLE_SECONDS * Math.max(MIN_BUSY, machine.busy[index]);
        boolean outlier =
            !ambiguous && isOutlier(machine, resource, slowCost) && explained.add(machine);
        double change =
            outlier ? seconds * weight(machine, resource, median, medianBytesPerSecond) : -seconds;
        machine.evidence[index] =
            Math.clamp(machine.evidence[index] + change, 0, MAX_EVIDENCE_SECONDS);
        if (change > 0 && machine.evidence[index] >= EVIDENCE_SECONDS) {
          convict(machine, resource, median, now);
        }
      }
    }
  }

  /** A sample is of one executor, so it is no measure of a machine that other executors fill. */
  private static boolean isOutlier(Machine machine, Resource resource, double slowCost) {
    return (resource == Resource.DISK || !machine.contended)
        && machine.busy[resource.ordinal()] >= MIN_BUSY
        && machine.cost[resource.ordinal()] >= slowCost;
  }

  /** How much an outlier counts: less if a healthy machine could have produced it. */
  private static double weight(
      Machine machine, Resource resource, double median, double medianBytesPerSecond) {
    return switch (resource) {
      case PROCESSOR -> machine.hasLoadedLink() ? 0.5 : 1;
      // Healthy disks stall now and then, and for longer if they are all slow.
      case DISK ->
          machine.sample.disk().work() == 0
                  || machine.cost[resource.ordinal()] < 4 * resource.leastTimesMedian * median
              ? 0.5
              : 1;
      case LINK -> {
        boolean usualQueue = machine.cost[resource.ordinal()] < USUAL_QUEUE_SECONDS;
        if (!machine.hasLoadedLink()) {
          yield usualQueue && machine.busy[Resource.PROCESSOR.ordinal()] >= SATURATED ? 0 : 1;
        }
        yield usualQueue || carriesItsShare(machine, medianBytesPerSecond) ? 0 : 0.25;
      }
    };
  }

  /**
   * Whether a machine moves too much for its link to be slow. In rounds the barrier holds everyone
   * to one pace, so only a hub's traffic proves that. Reading and writing files has no barrier, and
   * there a slow link falls far behind.
   */
  private static boolean carriesItsShare(Machine machine, double medianBytesPerSecond) {
    boolean mostlyFiles = machine.sample.networkBytes() > 2 * machine.sample.linkBytes();
    return machine.linkBytesPerSecond > (mostlyFiles ? 0.25 : 2) * medianBytesPerSecond;
  }

  private void convict(Machine machine, Resource resource, double median, long now) {
    machine.confirmedTick = now;
    Verdict before = machine.verdict;
    if (before == null) {
      machine.strikes =
          now - machine.probationEndTick > FORGIVEN_AFTER_TICKS ? 1 : machine.strikes + 1;
    }
    if (before == null || (before.resource != resource && !outranks(before, resource))) {
      String measurement = describe(resource, machine.cost[resource.ordinal()], median);
      machine.verdict = new Verdict(machine.worker, resource, measurement, now);
      LOG.warn("{} has a slow {}: {}", machine.worker.name(), resource.label(), measurement);
    }
    long scale = Math.max(1, failureDetector.names().size() / WORKERS_PER_MULTIPLE);
    machine.probationEndTick =
        now + ((scale * FIRST_PROBATION_TICKS) << Math.min(machine.strikes - 1, MAX_DOUBLINGS));
  }

  /** A job can often live with a slow disk, so that verdict must not hide a worse one. */
  private boolean outranks(Verdict before, Resource other) {
    return isSlowNow(before) && (other == Resource.DISK || before.resource != Resource.DISK);
  }

  private void publish(long now) {
    for (Machine machine : machines.values()) {
      if (machine.verdict != null && now >= machine.probationEndTick) {
        machine.verdict = null;
      }
      // It sends no samples while it is left out, so the next job that has it starts a new count.
      if (!machine.inEpoch && now - machine.sampleTick > FRESH_TICKS) {
        Arrays.setAll(
            machine.evidence,
            index ->
                Math.min(
                    machine.evidence[index], machine.verdict == null ? 0 : EVIDENCE_SECONDS / 2));
      }
    }
    verdicts =
        machines.keySet().stream()
            .flatMap(worker -> verdictOn(worker).stream())
            .sorted(
                Comparator.comparing((Verdict each) -> !isSlowNow(each))
                    .thenComparingLong(each -> -each.sinceTick))
            .toList();
    slowHostsBySinceTick.clear();
  }

  private List<String> hostsOf(List<Verdict> heeded) {
    List<Member> slow = heeded.stream().map(Verdict::worker).toList();
    return heeded.stream()
        .sorted(Comparator.comparing(this::isSlowNow).thenComparing(Verdict::resource))
        .map(verdict -> verdict.worker.host())
        .distinct()
        .filter(
            host ->
                machines.keySet().stream()
                    .noneMatch(each -> each.host().equals(host) && !slow.contains(each)))
        .toList();
  }

  private Machine machineOf(Verdict verdict) {
    return Objects.requireNonNull(machines.get(verdict.worker));
  }

  /** The lower one, if there are two. */
  private static double median(List<Machine> machines, ToDoubleFunction<Machine> figure) {
    return machines.stream().mapToDouble(figure).sorted().toArray()[(machines.size() - 1) / 2];
  }

  private static String describe(Resource resource, double cost, double median) {
    return switch (resource) {
      case PROCESSOR ->
          String.format(
              Locale.ROOT,
              "its threads get %.0f%% of the time that they ask for, against a median of %.0f%%",
              100 / cost,
              100 / Math.max(1, median));
      case DISK ->
          String.format(Locale.ROOT, "it moves %.1f MiB/s while threads wait for it", 1 / cost);
      case LINK ->
          String.format(
              Locale.ROOT,
              "a round trip takes %.0f ms, against a median of %.0f ms",
              1000 * cost,
              1000 * median);
    };
  }
}
