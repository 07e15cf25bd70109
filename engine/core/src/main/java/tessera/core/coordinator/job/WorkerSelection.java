package tessera.core.coordinator.job;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import tessera.core.checkpoint.ReplicaSet;
import tessera.core.health.SlowMachines;
import tessera.core.metadata.JobMetadata;
import tessera.core.task.Ticks;
import tessera.protocol.Event.Field;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.Message;

/**
 * Which of the eligible workers one job should run on: all but the slow ones that it can spare.
 * Runs on the event loop.
 *
 * <p>A worker that is left out stays alive, keeps its checkpoint files and serves them to the next
 * epoch, so nothing saved is lost. The job must keep enough workers for the copies of its later
 * checkpoints, and enough memory for its tables.
 */
final class WorkerSelection {
  /** If more than one worker in this many is slow, the rest of them stay. */
  private static final int WORKERS_PER_SPARED = 4;

  /** Room is left for buffers, for reloading, and for partitions that do not divide evenly. */
  private static final double MAX_MEMORY_SHARE = 0.7;

  /** From this size, a recovery can do without workers that have just started. */
  private static final int MIN_WORKERS_WITHOUT_NEWCOMERS = 16;

  /** A job leaves out slow workers this often at once; then it backs off, doubling each time. */
  private static final int PROMPT_REMOVALS = 2;

  private static final int FIRST_BACKOFF_TICKS = 4 * Ticks.PER_SECOND;
  private static final int MAX_DOUBLINGS = 4;
  private static final int REMOVALS_FORGOTTEN_TICKS = 120 * Ticks.PER_SECOND;

  private final LeaderContext cluster;
  private final JobMetadata metadata;
  private final long begunTick;
  private final Map<Member, Long> announcedSinceTick = new HashMap<>();

  /** The most that the tables have been seen to hold. Between epochs they hold less. */
  private long peakTableBytes;

  private int recentRemovals;
  private long removalTick;
  private boolean leftAnyOut;
  private boolean needsEveryone;

  WorkerSelection(LeaderContext cluster, JobMetadata metadata) {
    this.cluster = cluster;
    this.metadata = metadata;
    begunTick = cluster.clock().now();
  }

  /** The verdicts that this job heeds: those confirmed since it began. */
  List<SlowMachines.Verdict> verdicts() {
    return cluster.slowMachines().verdictsSince(begunTick);
  }

  /** The machines whose replicas of input and output files this job avoids. */
  List<String> slowHosts() {
    return cluster.slowMachines().slowHostsSince(begunTick);
  }

  /** Emits an event for each worker that is newly found slow. */
  void announceVerdicts() {
    for (SlowMachines.Verdict verdict : verdicts()) {
      Long before = announcedSinceTick.put(verdict.worker(), verdict.sinceTick());
      if (before == null || before != verdict.sinceTick()) {
        metadata.events.add(
            "slow_machine",
            Field.of("worker", verdict.worker().name()),
            Field.of("host", verdict.worker().host()),
            Field.of("resource", verdict.resource().label()),
            Field.of("message", verdict.measurement()));
      }
    }
  }

  /** The members for a new epoch. */
  List<Member> choose(List<Member> eligible) {
    List<Member> chosen = preferred(eligible);
    leftAnyOut = chosen.size() < eligible.size();
    return chosen;
  }

  /** An epoch is about to end because a member is slow. */
  void noteRemoval() {
    recentRemovals = recentRemovals() + 1;
    removalTick = cluster.clock().now();
  }

  /**
   * How much longer a slow member must hold the job up, because several have just been left out.
   * Each new epoch loads the machines and may draw the next verdict, so the job could do nothing
   * else.
   */
  long backoffTicks() {
    int doublings = recentRemovals() - PROMPT_REMOVALS;
    return doublings < 0 ? 0 : FIRST_BACKOFF_TICKS << Math.min(doublings, MAX_DOUBLINGS);
  }

  private int recentRemovals() {
    boolean forgotten = cluster.clock().now() - removalTick > REMOVALS_FORGOTTEN_TICKS;
    return forgotten ? 0 : recentRemovals;
  }

  /**
   * The workers that a recovery waits for. One that has restarted starts every job's executor at
   * once, and all would wait while those compete for its cores. It joins later, by a move.
   */
  List<Member> withoutBusyNewcomers(List<Member> eligible) {
    Set<Member> before =
        Set.copyOf(metadata.owners.get().map(JobMetadata.Owners::members).orElse(eligible));
    List<Member> rest =
        eligible.stream()
            .filter(
                each ->
                    before.contains(each) || !cluster.failureDetector().processes(each).contended())
            .toList();
    boolean enough =
        rest.size() >= MIN_WORKERS_WITHOUT_NEWCOMERS
            && eligible.size() - rest.size() <= eligible.size() / WORKERS_PER_SPARED;
    return enough ? rest : eligible;
  }

  /** Whom a new epoch would have. */
  List<Member> preferred(List<Member> eligible) {
    List<SlowMachines.Verdict> verdicts = verdicts();
    if (verdicts.isEmpty() || needsEveryone) {
      return eligible;
    }
    peakTableBytes = Math.max(peakTableBytes, tableBytes());
    return without(
        verdicts.stream().map(SlowMachines.Verdict::worker).toList(),
        eligible,
        metadata.job().serves(),
        peakTableBytes,
        this::heapBytesOf);
  }

  /** Leaves out slow workers, in their order, for as long as the rest are enough. */
  static List<Member> without(
      List<Member> slow,
      List<Member> eligible,
      boolean serves,
      long tableBytes,
      ToLongFunction<Member> heapBytesOf) {
    int fewest =
        Math.max(
            ReplicaSet.COPIES - (serves ? 0 : 1),
            eligible.size() - Math.max(1, eligible.size() / WORKERS_PER_SPARED));
    long heapBytes = eligible.stream().mapToLong(heapBytesOf).sum();
    List<Member> kept = new ArrayList<>(eligible);
    for (Member worker : slow) {
      long heapBytesLeft = heapBytes - heapBytesOf.applyAsLong(worker);
      if (kept.size() > fewest
          && tableBytes <= MAX_MEMORY_SHARE * heapBytesLeft
          && kept.remove(worker)) {
        heapBytes = heapBytesLeft;
      }
    }
    return kept;
  }

  /**
   * The job has run out of memory, which no estimate can rule out before its input is loaded.
   * Returns whether slow workers were left out, in which case none is from now on.
   */
  boolean takeBackSlowWorkers() {
    boolean any = leftAnyOut;
    needsEveryone |= any;
    leftAnyOut = false;
    return any;
  }

  /** For each worker that has reported, the part of its heap that this job's tables take. */
  Map<Member, Double> heapUses() {
    Map<Member, Double> uses = new HashMap<>();
    for (Message.Heartbeat heartbeat : cluster.failureDetector().heartbeats()) {
      double bytes =
          heartbeat.jobs().stream()
              .filter(job -> job.job() == metadata.id)
              .flatMap(job -> job.tableBytes().values().stream())
              .mapToLong(Long::longValue)
              .sum();
      uses.put(heartbeat.worker(), bytes / Math.max(1, heapBytesOf(heartbeat.worker())));
    }
    return uses;
  }

  private boolean hasBudget() {
    return metadata.spec().memoryBytes() != JobSpec.DEFAULT_MEMORY;
  }

  private long heapBytesOf(Member worker) {
    return hasBudget() ? metadata.spec().memoryBytes() : worker.heapBytes();
  }

  /** A job without a budget shares its workers' memory with the other jobs. */
  private long tableBytes() {
    return cluster.failureDetector().heartbeats().stream()
        .flatMap(heartbeat -> heartbeat.jobs().stream())
        .filter(job -> job.job() == metadata.id || !hasBudget())
        .flatMap(job -> job.tableBytes().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }
}
