package tessera.core.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Partitioner;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.FileCopier.Source;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.store.Manifest.Segment;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message.ReplicaReport;
import tessera.protocol.Message.ReplicaReport.Outcome;
import tessera.protocol.Message.ReplicaTask;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;

/**
 * Has the workers' {@link FileCopier}s copy and verify files, for {@link Repair}, {@link TopUp} and
 * {@link Transfer}. As in HDFS, tasks go out with the replies to heartbeats, and results come back
 * with heartbeats. Runs on the event loop. Each {@link Copy} goes through these states:
 *
 * <pre>
 * waiting --enough targets are free--> copying --every target has synced--> durable
 *    ^--a target fails, takes too long, dies or is drained, or more are now possible--'
 * </pre>
 *
 * <p>Every attempt writes a file with a <em>new name</em>, on all its targets. So a worker that was
 * given up cannot truncate a finished file, and a late order to delete old names cannot remove one.
 */
final class CopyScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(CopyScheduler.class);

  /**
   * A worker has this long to finish some task or to advance a top-up, and a tick more for each 100
   * kB of its tasks.
   */
  private static final int TASK_TICKS = 60 * Ticks.PER_SECOND;

  private static final int BYTES_PER_TICK = 100_000;

  /**
   * Somebody waits for a top-up, so other targets are tried after this long, and then twice that.
   */
  private static final int TOP_UP_PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

  /** A worker shows no progress while it copies from its own disk, or syncs. */
  private static final int DISK_BYTES_PER_TICK = 50_000_000 / Ticks.PER_SECOND;

  private static final int MAX_DOUBLINGS = 5;

  /** The doubt about a controller, which gets a copy only if too few workers take writes. */
  private static final int LAST_RESORT = 1 << 20;

  /**
   * A worker has a queue for each kind, so that clients wait for no repair, nor that for a backup.
   * It has those for each {@linkplain FileCopier.Task#storage storage}, so that one which is silent
   * holds up no other.
   */
  enum Kind {
    TOP_UP("top-up", 16, Ticks.PER_SECOND),
    /** A repair that must end within the grace of a worker that has given notice. */
    HAND_OVER("hand-over", 16, Ticks.PER_SECOND),
    REPAIR("replicate", 16, 10 * Ticks.PER_SECOND),
    SPARE("spare", 16, 60 * Ticks.PER_SECOND),
    TRANSFER("transfer", 4, 2 * Ticks.PER_SECOND),
    /** A transfer to a store, for which clients of a serving job wait. */
    CONFIRMATION("confirm", 4, Ticks.PER_SECOND),
    /** {@link SharedFiles} limits and repeats these itself. */
    INSPECTION("inspect", Integer.MAX_VALUE, 0);

    final String lane;
    final int tasksPerWorker;
    final int retryTicks;

    Kind(String lane, int tasksPerWorker, int retryTicks) {
      this.lane = lane;
      this.tasksPerWorker = tasksPerWorker;
      this.retryTicks = retryTicks;
    }

    boolean isTransfer() {
      return this == TRANSFER || this == CONFIRMATION;
    }
  }

  /**
   * {@code done} also hears when a top-up has advanced. {@code lost} runs in its place if the
   * worker is declared dead.
   */
  private record Task(
      ReplicaTask message, long bytes, Consumer<ReplicaReport> done, Runnable lost) {}

  private record QueueKey(Kind kind, String storage) {}

  private static final class Queue {
    final Map<Long, Task> tasks = new TreeMap<>();
    long progressTick;

    /** Until then other workers go first, since this one could not use the storage. */
    long shunnedUntilTick;

    long bytes() {
      return tasks.values().stream().mapToLong(Task::bytes).sum();
    }

    /** Those of the task that the worker is on. */
    long firstBytes() {
      return tasks.values().stream().limit(1).mapToLong(Task::bytes).sum();
    }
  }

  final int partBytes;

  private final Store store;
  private final Map<Member, Map<QueueKey, Queue>> queues = new LinkedHashMap<>();

  CopyScheduler(Store store, int partBytes) {
    this.store = store;

    this.partBytes = partBytes;
  }

  List<ReplicaTask> tasksFor(Member worker) {
    return queuesOf(worker).values().stream()
        .flatMap(queue -> queue.tasks.values().stream())
        .map(Task::message)
        .toList();
  }

  /** Takes a result. Those of withdrawn tasks, and repeats, are ignored. */
  void received(Member worker, ReplicaReport report) {
    for (Queue queue : List.copyOf(queuesOf(worker).values())) {
      Task task = queue.tasks.get(report.task());
      if (task != null) {
        queue.progressTick = store.clock.now();
        if (report.outcome() != Outcome.ADVANCED) {
          queue.tasks.remove(report.task());
        }
        task.done.accept(report);
      }
    }
  }

  /** Ends the tasks of workers that hang or are dead. One that was only paused may soon be back. */
  void tick() {
    for (Member worker : List.copyOf(queues.keySet())) {
      queuesOf(worker).values().removeIf(queue -> queue.tasks.isEmpty() && !isShunned(queue));
      List<Queue> its = List.copyOf(queuesOf(worker).values());
      if (store.holders.isAlive(worker)) {
        its.forEach(queue -> endIfHung(worker, queue));
      } else {
        queues.remove(worker);
        its.forEach(queue -> List.copyOf(queue.tasks.values()).forEach(task -> task.lost.run()));
      }
    }
  }

  private void endIfHung(Member worker, Queue queue) {
    if (store.clock.now() - queue.progressTick > TASK_TICKS + queue.bytes() / BYTES_PER_TICK) {
      for (long task : List.copyOf(queue.tasks.keySet())) {
        received(worker, new ReplicaReport(task, Outcome.FAILED, "it took too long"));
      }
    }
  }

  boolean hasTasks(Member worker, Kind kind) {
    return queuesOf(worker).entrySet().stream()
        .anyMatch(each -> each.getKey().kind == kind && !each.getValue().tasks.isEmpty());
  }

  /** Has a holder compare its copy with the checksums. Returns false if it is too busy. */
  boolean verify(
      Member holder, long dataset, Source source, Consumer<ReplicaReport> done, Runnable lost) {
    if (isBusy(holder, new QueueKey(Kind.REPAIR, ""))) {
      return false;
    }
    submit(holder, Kind.REPAIR, new FileCopier.Verify(dataset, source), source.bytes(), done, lost);
    return true;
  }

  /** Has a worker look at shared storage. The result is empty if it could not. */
  void inspect(
      Member worker, FileCopier.Inspect work, Consumer<Optional<List<SavedFileName>>> done) {
    long bytes =
        work.inspection() instanceof Inspection.Scrub scrub
            ? scrub.segments().stream().mapToLong(Segment::bytes).sum()
            : 0;
    submit(
        worker,
        Kind.INSPECTION,
        work,
        bytes,
        report -> {
          if (report.outcome() == Outcome.FAILED) {
            LOG.warn("{} cannot use {}: {}", worker.name(), work.location(), report.problem());
          }
          done.accept(FileCopier.Inspect.badFilesIn(report));
        },
        () -> done.accept(Optional.empty()));
  }

  /** Returns what withdraws the task. */
  private Runnable submit(
      Member worker,
      Kind kind,
      FileCopier.Task work,
      long bytes,
      Consumer<ReplicaReport> done,
      Runnable lost) {
    Queue queue = queueOf(worker, new QueueKey(kind, work.storage()));
    if (queue.tasks.isEmpty()) {
      queue.progressTick = store.clock.now();
    }
    long id = store.nextStamp();
    ReplicaTask message = new ReplicaTask(id, Wire.encode(FileCopier.Task.class, work));
    queue.tasks.put(id, new Task(message, bytes, done, lost));
    if (kind == Kind.CONFIRMATION || kind == Kind.TOP_UP) {
      store.askForHeartbeat.accept(worker);
    }
    return () -> queue.tasks.remove(id);
  }

  private boolean isShunned(Queue queue) {
    return store.clock.now() < queue.shunnedUntilTick;
  }

  private boolean isBusy(Member worker, QueueKey key) {
    return queueOf(worker, key).tasks.size() >= key.kind.tasksPerWorker;
  }

  private Queue queueOf(Member worker, QueueKey key) {
    return queuesOf(worker).computeIfAbsent(key, _ -> new Queue());
  }

  private Map<QueueKey, Queue> queuesOf(Member worker) {
    return queues.computeIfAbsent(worker, _ -> new LinkedHashMap<>());
  }

  /** A file to be made of the sources' segments, laid end to end. */
  final class Copy {
    private final Place from;
    private final List<Source> sources;
    private final Place to;
    final Kind kind;
    private final QueueKey queueKey;
    final long bytes;

    /** Runs when a target has answered, and when an attempt has been abandoned. */
    private final Consumer<Copy> onChange;

    /** How often each target has failed. It may have no path to the sources, so others go first. */
    private final Map<Member, Integer> failures = new HashMap<>();

    /** The targets beside which another has advanced, perhaps by filling the holder's link. */
    private final Set<Member> overtaken = new HashSet<>();

    /**
     * Those that began again since one last finished. They overtake nobody, or targets would take
     * turns at a damaged file for ever.
     */
    private final Set<Member> restarted = new HashSet<>();

    private final List<Runnable> withdrawals = new ArrayList<>();
    private List<Member> targets = List.of();
    private SavedFileName name = new SavedFileName(0, 0);
    private final List<Member> unanswered = new ArrayList<>();
    private int durableCopies;
    private long begunTick;
    private int lateAttempts;
    private long notBeforeTick;
    private boolean keepsOffsets;
    private boolean takesStandIns;
    private boolean hasStandIns;
    private int failedReads;
    private int failedWrites;
    private String problem = "";
    private boolean isControllersProblem;

    Copy(Kind kind, Place from, List<Source> sources, Place to, Consumer<Copy> onChange) {
      this.kind = kind;
      queueKey = new QueueKey(kind, FileCopier.Copy.storageOf(from, to));
      this.from = from;
      this.sources = sources;
      this.to = to;
      this.onChange = onChange;

      bytes = sources.stream().mapToLong(Source::bytes).sum();
    }

    /**
     * Abandons an attempt that is no longer good, and begins one if none is under way.
     *
     * @param isEnough whether these targets will do, if the wanted number cannot be had
     */
    void advance(List<Member> candidates, int wanted, Predicate<List<Member>> isEnough) {
      boolean needsItsTargets = !to.isShared() || !isDurable();
      if (!isWaiting()
          && needsItsTargets
          && !(isEnough.test(targets)
              && targets.stream().allMatch(each -> store.isStaying(each) && store.canHold(each)))) {
        abandon();
      }
      List<Member> late = lateTargets();
      if (!late.isEmpty() && hasAlternativeTo(late)) {
        lateAttempts++;
        late.forEach(this::blame);
        abandon();
      }
      if (!isWaiting() || store.clock.now() < notBeforeTick) {
        return;
      }
      // The least doubtful workers that are enough.
      List<Member> choice = new ArrayList<>();
      for (List<Member> more :
          candidates.stream()
              .filter(store::canHold)
              .collect(Collectors.groupingBy(this::doubt, TreeMap::new, Collectors.toList()))
              .values()) {
        choice.addAll(more);
        List<Member> chosen = ReplicaSet.spreadOut(bestFirst(choice), each -> each, wanted);
        if (isEnough.test(chosen)) {
          if (chosen.stream().noneMatch(each -> isBusy(each, queueKey))) {
            begin(chosen);
          }
          return;
        }
      }
    }

    /** These workers, and the controllers that must stand in for others. */
    List<Member> withStandIns(List<Member> workers, Safety safety) {
      takesStandIns = safety.takesStandIns();
      hasStandIns = safety.standIns() > 0;
      return hasStandIns
          ? Stream.concat(
                  workers.stream(),
                  bestFirst(store.standIns()).stream()
                      .sorted(Comparator.comparingInt(this::doubt))
                      .limit(safety.standIns()))
              .toList()
          : workers;
    }

    /**
     * The targets that put one copy on a worker that stays, and send the least over the network.
     */
    List<Member> cheapestRescue(List<Member> candidates, int wanted) {
      List<Member> ranked =
          bestFirst(candidates).stream()
              .filter(store::canHold)
              .sorted(
                  Comparator.comparingInt(this::doubt)
                      .thenComparingLong(each -> queueOf(each, queueKey).bytes()))
              .toList();
      return Stream.of(
              ranked.stream().filter(each -> !store.health.isLeaving(each)).limit(1),
              ranked.stream()
                  .filter(
                      each -> fullHolders().contains(each.name()) && !failures.containsKey(each)),
              ranked.stream())
          .flatMap(workers -> workers)
          .distinct()
          .limit(wanted)
          .toList();
    }

    private List<String> fullHolders() {
      SavedFile file = sources.getFirst().file();
      return file.isStriped() ? file.holders().subList(0, 1) : file.holders();
    }

    /** Leaves the segments of its one source where they are, with gaps for the dead ones. */
    void keepOffsets() {
      keepsOffsets = true;
    }

    /** Prefers other targets to this one. */
    void distrust(Member target) {
      failures.merge(target, 1, Integer::sum);
      if (kind == Kind.CONFIRMATION) {
        queueOf(target, queueKey).shunnedUntilTick = store.clock.now() + TASK_TICKS;
      }
    }

    private int doubt(Member worker) {
      // A worker that cannot write takes turns with the controllers, which may have no room.
      boolean isLast = Holders.isController(worker) || (hasStandIns && !store.takesWrites(worker));
      return (isLast ? LAST_RESORT : 0)
          + 2 * failures.getOrDefault(worker, 0)
          + (isShunned(queueOf(worker, queueKey)) ? 4 : 0)
          + (store.health.shouldStorageAvoid(worker) ? 1 : 0)
          + (store.health.isLeaving(worker) ? 2 : 0);
    }

    private List<Member> lateTargets() {
      return switch (kind) {
        case TOP_UP ->
            isLate(begunTick, bytes / BYTES_PER_TICK) ? List.copyOf(unanswered) : List.of();
        case HAND_OVER ->
            unanswered.stream()
                .filter(
                    each ->
                        isLate(
                            Math.max(begunTick, queueOf(each, queueKey).progressTick),
                            queueOf(each, queueKey).firstBytes() / DISK_BYTES_PER_TICK))
                .toList();
        // If all workers are slow, so is the store, and another attempt would only add to that.
        case CONFIRMATION ->
            isLate(begunTick, bytes / BYTES_PER_TICK)
                    && store.staying().stream()
                        .anyMatch(
                            each -> !targets.contains(each) && !isShunned(queueOf(each, queueKey)))
                ? List.copyOf(unanswered)
                : List.of();
        case REPAIR, SPARE, TRANSFER, INSPECTION -> List.of();
      };
    }

    private boolean isLate(long sinceTick, long extraTicks) {
      return store.clock.now() - sinceTick
          > (TOP_UP_PATIENCE_TICKS + extraTicks) << Math.min(lateAttempts, MAX_DOUBLINGS);
    }

    private boolean hasAlternativeTo(List<Member> late) {
      int worst = late.stream().mapToInt(this::doubt).max().orElseThrow();
      boolean areControllers = late.stream().allMatch(Holders::isController);
      return (areControllers ? store.standIns() : store.staying())
              .stream().anyMatch(each -> !targets.contains(each) && doubt(each) <= worst + 1)
          || (!areControllers && isStuck(late) && !targets.containsAll(store.standIns()));
    }

    /** Whether a controller would do better: one worker is late, and not for a slow source. */
    private boolean isStuck(List<Member> late) {
      return takesStandIns
          && late.size() == 1
          && isLate(queueOf(late.getFirst(), queueKey).progressTick, bytes / DISK_BYTES_PER_TICK);
    }

    private void blame(Member target) {
      distrust(target);
      if (!kind.isTransfer()) {
        store.copyFailed(target);
        problem = target.name() + " is slow to write a copy";
        isControllersProblem = Holders.isController(target);
      }
    }

    void abandon() {
      if (!isWaiting()) {
        withdrawals.forEach(Runnable::run);
        withdrawals.clear();
        targets = List.of();
        unanswered.clear();
        durableCopies = 0;
        onChange.accept(this);
      }
    }

    boolean isWaiting() {
      return targets.isEmpty();
    }

    boolean isDurable() {
      return !isWaiting() && durableCopies == targets.size();
    }

    List<Member> targets() {
      return targets;
    }

    /** The targets of the present attempt that have not finished. */
    List<Member> unanswered() {
      return unanswered;
    }

    /** Of the present attempt. */
    SavedFileName name() {
      return name;
    }

    List<Segment> segments() {
      return sources.stream().flatMap(source -> source.segments().stream()).toList();
    }

    /** The file counts in part while only some of its copies are made. */
    long copiedBytes() {
      return bytes * durableCopies / Math.max(1, targets.size());
    }

    /** How many attempts could not read a source, since the last one that could. */
    int failedReads() {
      return failedReads;
    }

    /** How often a target has failed to write it. */
    int failedWrites() {
      return failedWrites;
    }

    /** The latest failure, unless a target has succeeded since; or empty. */
    String problem() {
      return problem;
    }

    boolean isControllersProblem() {
      return isControllersProblem;
    }

    Manifest.Relocation relocation() {
      return relocationOf(segments());
    }

    /** For segments that have the same content as the sources'. */
    Manifest.Relocation relocationOf(List<Segment> replaced) {
      List<String> holders = targets.stream().map(Member::name).toList();
      return keepsOffsets
          ? Manifest.Relocation.atSameOffsets(replaced, name, holders)
          : Manifest.Relocation.of(replaced, name, to.isShared() ? List.of() : holders);
    }

    /**
     * Holders of a full copy come first, since they read their own disks. Replicated files that
     * shared their holders get the same new ones, so that few sets of three disks can destroy
     * anything. Other files are large, and go to the workers that have least to do.
     */
    private List<Member> bestFirst(List<Member> candidates) {
      SavedFile file = sources.getFirst().file();
      List<String> full = fullHolders();
      long group = full.stream().mapToLong(String::hashCode).sum();
      boolean byGroup = !kind.isTransfer() && !file.isStriped();
      return candidates.stream()
          .sorted(
              Comparator.comparing(store.health::isLeaving)
                  .thenComparing(store.health::mayExit)
                  .thenComparing(each -> !full.contains(each.name()))
                  .thenComparingLong(each -> byGroup ? 0 : queueOf(each, queueKey).bytes())
                  .thenComparingLong(each -> Partitioner.mix(group + each.name().hashCode())))
          .toList();
    }

    private void begin(List<Member> chosen) {
      targets = chosen;
      unanswered.addAll(chosen);
      begunTick = store.clock.now();
      name = new SavedFileName(store.nextStamp(), 0, to.isShared() ? store.fork() : 0);
      Set<String> involved = new HashSet<>(targets.stream().map(Member::name).toList());
      sources.forEach(source -> involved.addAll(source.file().holders()));
      Map<String, String> addresses = new TreeMap<>();
      store.holders.live().stream()
          .filter(worker -> involved.contains(worker.name()))
          .forEach(worker -> addresses.put(worker.name(), worker.address()));
      FileCopier.Task work =
          new FileCopier.Copy(
              from,
              sources,
              to,
              name,
              addresses,
              // A worker may be writing to many storages at once.
              to.isShared() ? partBytes / 4 : partBytes,
              kind != Kind.REPAIR && kind != Kind.SPARE && kind != Kind.TRANSFER,
              keepsOffsets,
              kind.lane);
      restarted.clear();
      targets.forEach(target -> assign(target, work));
    }

    private void assign(Member target, FileCopier.Task work) {
      overtaken.remove(target);
      withdrawals.add(
          submit(
              target, kind, work, bytes, report -> answered(target, work, report), this::abandon));
    }

    private void answered(Member target, FileCopier.Task work, ReplicaReport report) {
      if (report.outcome() == Outcome.ADVANCED) {
        if (!restarted.contains(target)) {
          unanswered.stream().filter(each -> !each.equals(target)).forEach(overtaken::add);
        }
        return;
      }
      if (report.outcome() == Outcome.DONE) {
        queueOf(target, queueKey).shunnedUntilTick = 0;
        unanswered.remove(target);
        durableCopies++;
        restarted.clear();
        failedReads = 0;
        problem = "";
        onChange.accept(this);
        return;
      }
      problem = target.name() + " cannot copy a file: " + report.problem();
      isControllersProblem = Holders.isController(target);
      LOG.warn(problem);
      if (report.outcome() == Outcome.UNREADABLE && overtaken.contains(target)) {
        // A new attempt would undo the other's work, and crowd this one out again. Its task has
        // ended without a finished file, so it may write the same name.
        restarted.add(target);
        assign(target, work);
        onChange.accept(this);
        return;
      }
      if (report.outcome() == Outcome.UNREADABLE) {
        failedReads++;
      } else if (!kind.isTransfer() && kind != Kind.SPARE) {
        // A transfer's failure may be that of the shared storage, and a spare copy needs more room.
        store.copyFailed(target);
        failedWrites++;
      } else if (kind.isTransfer() && !to.isShared()) {
        store.refusedCopy(target);
      }
      distrust(target);
      notBeforeTick = store.clock.now() + kind.retryTicks;
      abandon();
    }
  }
}
