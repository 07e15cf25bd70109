package tessera.core.coordinator.checkpoint;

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
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Partitioner;
import tessera.core.checkpoint.Manifest;
import tessera.core.checkpoint.Manifest.CheckpointFile;
import tessera.core.checkpoint.Manifest.Segment;
import tessera.core.checkpoint.ReplicaSet;
import tessera.core.checkpoint.Replicator;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.task.Ticks;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.Member;
import tessera.protocol.Message.ReplicaReport;
import tessera.protocol.Message.ReplicaTask;
import tessera.protocol.Wire;

/**
 * The re-replication protocol. It keeps the files of one manifest fully replicated, and moves them
 * off workers that are being drained. It involves only the leader and the workers' {@link
 * Replicator}s, and runs no job code. As in HDFS, tasks go out with the replies to heartbeats, and
 * results come back with heartbeats. Runs on the event loop. Each file goes through these states:
 *
 * <pre>
 * sound --a holder is absent, damaged or drained--> copying --all copies durable--> recorded
 *   ^------------a target fails, restarts or takes too long---'
 * </pre>
 *
 * <p>A file is copied under a <em>new name</em>, to all its new holders, and without its dead
 * segments. Workers remove files by a rule that must be safe however late it is applied ("of the
 * names before S, keep only these"), which would not hold if a worker could be given an old name.
 * The old file is deleted only once the recorded manifest no longer names it. {@code
 * verification/faults/model/repair.pml} checks this.
 *
 * <p>A worker that restarts may have an empty, old or corrupt disk, so each process is asked to
 * check its copies, and again every day. A copy that a reader or its holder has missed is checked
 * at once.
 */
public final class Rereplication {
  private static final Logger LOG = LoggerFactory.getLogger(Rereplication.class);

  /** Long enough for a worker to restart, or for a job to recover and save again by itself. */
  private static final int GRACE_TICKS = 10 * Ticks.PER_SECOND;

  private static final int RETRY_TICKS = 10 * Ticks.PER_SECOND;
  private static final int AVOIDED_TICKS = 30 * Ticks.PER_SECOND;
  private static final int SCRUB_TICKS = 24 * 3600 * Ticks.PER_SECOND;
  private static final int TASKS_PER_WORKER = 16;

  /** A worker has this long to finish some task, and a tick more for each 100 kB of it. */
  private static final int TASK_TICKS = 60 * Ticks.PER_SECOND;

  private static final int BYTES_PER_TICK = 100_000;

  /** The data to keep replicated: a job's checkpoint, or a version of a published table. */
  public interface Dataset {
    /** Names its directory on the workers. */
    long id();

    /** What the metadata store has or is about to have; empty if it is to be left alone for now. */
    Optional<Manifest> manifest();

    /**
     * The workers that are rewriting the data, if any. Copies then go only to these, and they are
     * first given time to make them.
     */
    Optional<List<Member>> writers();

    /** A checkpoint file is never moved to fewer disks than this. */
    int leastCopies();

    /** How much of a segment a worker may hold in memory. A longer one is read twice. */
    default int partBytes() {
      return 48 << 20;
    }

    /** Records these files in place of their sources, and keeps both until that is done. */
    void relocate(List<Manifest.Relocation> relocations);

    /** Lets workers remove the copies that {@link #unfinishedOn} no longer lists. */
    void discardAbandoned();
  }

  /** One checkpoint file on its way to new holders. */
  private record Copy(
      CheckpointFile source,
      Manifest.Relocation relocation,
      List<Member> targets,
      Set<Member> durable) {}

  private record Task(ReplicaTask message, CheckpointFile checkpointFile, boolean copies) {}

  /** What is known of one worker process. */
  private static final class Worker {
    final Map<Long, Task> tasks = new TreeMap<>();
    final Map<CheckpointFileName, Boolean> intact = new HashMap<>();
    final Set<CheckpointFileName> suspected = new HashSet<>();
    long progressTick;
    long avoidedUntilTick;
  }

  private final Dataset dataset;
  private final FailureDetector failureDetector;
  private final HealthLedger health;
  private final LongSupplier stamps;
  private final Map<Member, Worker> workers = new LinkedHashMap<>();
  private final Map<CheckpointFileName, Copy> copies = new LinkedHashMap<>();
  private final Map<CheckpointFileName, Long> notBeforeTicks = new HashMap<>();

  /**
   * Targets that could not read a checkpoint file. They may have no path to its holders, so others
   * go first.
   */
  private final Map<CheckpointFileName, Set<Member>> failedReaders = new HashMap<>();

  private Map<CheckpointFileName, Long> degradedSinceTicks = new HashMap<>();
  private long unwrittenSinceTick;
  private boolean reported;

  /** Each stamp must be greater than all before it, those of earlier leaders included. */
  public Rereplication(
      Dataset dataset, FailureDetector failureDetector, HealthLedger health, LongSupplier stamps) {
    this.dataset = dataset;
    this.failureDetector = failureDetector;
    this.health = health;
    this.stamps = stamps;
    unwrittenSinceTick = failureDetector.now();
  }

  /** What a worker is still to do. */
  public List<ReplicaTask> tasksFor(Member member) {
    Worker worker = workers.get(member);
    return worker == null ? List.of() : worker.tasks.values().stream().map(Task::message).toList();
  }

  /** The copies that a worker must keep, although no manifest names them yet. */
  public List<CheckpointFileName> unfinishedOn(Member member) {
    return copies.values().stream()
        .filter(copy -> copy.targets.contains(member))
        .map(copy -> copy.relocation.checkpointFile().name())
        .toList();
  }

  /** The fewest good copies that any checkpoint file has on live workers, as far as is known. */
  public int fewestSoundCopies(Manifest manifest) {
    Review review = new Review(manifest);
    return manifest.checkpointFiles().stream().mapToInt(review::soundCopies).min().orElse(0);
  }

  /** Has a holder check a copy, because a read of it failed or it seems to be gone. */
  public void checkAgain(Member holder, CheckpointFileName checkpointFile) {
    Worker worker = stateOf(holder);
    if (worker.intact.getOrDefault(checkpointFile, true)) {
      worker.intact.remove(checkpointFile);
      worker.suspected.add(checkpointFile);
    }
  }

  /** Takes a result. Those of other datasets, and repeats, are ignored. */
  public void received(Member member, ReplicaReport report) {
    Worker worker = workers.get(member);
    Task task = worker == null ? null : worker.tasks.remove(report.task());
    if (worker == null || task == null) {
      return;
    }
    reported = true;
    worker.progressTick = failureDetector.now();
    CheckpointFileName name = task.checkpointFile.name();
    switch (report.outcome()) {
      case DONE -> {
        Copy copy = copies.get(name);
        if (!task.copies) {
          worker.intact.put(name, true);
        } else if (copy != null) {
          copy.durable.add(member);
        }
      }
      case UNREADABLE -> {
        LOG.warn(
            "{} cannot read checkpoint file {}: {}",
            member.name(),
            name.fileName(),
            report.problem());
        if (task.copies) {
          abandon(name);
          notBeforeTicks.put(name, failureDetector.now() + RETRY_TICKS);
          failedReaders.computeIfAbsent(name, _ -> new HashSet<>()).add(member);
        } else {
          worker.intact.put(name, false);
        }
      }
      case MISSING -> {}
      case FAILED -> {
        LOG.warn(
            "{} cannot copy checkpoint file {}: {}",
            member.name(),
            name.fileName(),
            report.problem());
        avoid(member, worker);
      }
    }
  }

  public void tick() {
    long now = failureDetector.now();
    Optional<Manifest> manifest = dataset.manifest();
    if (manifest.isEmpty() || dataset.writers().isPresent()) {
      unwrittenSinceTick = now;
    }
    if (manifest.isEmpty()) {
      List.copyOf(copies.keySet()).forEach(this::abandon);
      workers.clear();
    } else if (reported || now % Ticks.PER_SECOND == 0) {
      reported = false;
      dropUnresponsiveWorkers();
      recordFinishedCopies(manifest.get());
      dataset.manifest().ifPresent(this::review);
    }
  }

  private void dropUnresponsiveWorkers() {
    for (Map.Entry<Member, Worker> each : List.copyOf(workers.entrySet())) {
      Member member = each.getKey();
      Worker worker = each.getValue();
      long bytes =
          worker.tasks.values().stream().mapToLong(task -> task.checkpointFile.bytes()).sum();
      if (!failureDetector.isAlive(member)) {
        avoid(member, worker);
        workers.remove(member);
      } else if (!worker.tasks.isEmpty()
          && failureDetector.now() - worker.progressTick > TASK_TICKS + bytes / BYTES_PER_TICK) {
        avoid(member, worker);
      } else if (failureDetector.now() % SCRUB_TICKS == 0) {
        worker.intact.clear();
      }
    }
  }

  private void recordFinishedCopies(Manifest manifest) {
    Set<CheckpointFileName> current =
        manifest.checkpointFiles().stream().map(CheckpointFile::name).collect(Collectors.toSet());
    List<Manifest.Relocation> finished = new ArrayList<>();
    Review review = new Review(manifest);
    for (Copy copy : List.copyOf(copies.values())) {
      CheckpointFileName source = copy.relocation.source();
      if (!current.contains(source)
          || !review.isEnough(copy.source, copy.targets.size())
          || copy.targets.stream().anyMatch(health::isDrained)) {
        abandon(source);
      } else if (copy.durable.containsAll(copy.targets)) {
        copies.remove(source);
        finished.add(copy.relocation);
        CheckpointFileName name = copy.relocation.checkpointFile().name();
        copy.targets.forEach(target -> stateOf(target).intact.put(name, true));
        current.add(name);
      }
    }
    notBeforeTicks.keySet().retainAll(current);
    failedReaders.keySet().retainAll(current);
    for (Worker worker : workers.values()) {
      worker.intact.keySet().retainAll(current);
      worker.suspected.removeIf(name -> !current.contains(name) || worker.intact.containsKey(name));
    }
    if (!finished.isEmpty()) {
      LOG.info(
          "re-replicated {} checkpoint files of {}",
          finished.size(),
          Long.toHexString(dataset.id()));
      dataset.relocate(finished);
    }
  }

  /** Starts copies, first of the files that have fewest, and then verifications. */
  private void review(Manifest manifest) {
    Review review = new Review(manifest);
    Map<CheckpointFileName, Long> degraded = new HashMap<>();
    List<CheckpointFile> due = new ArrayList<>();
    for (CheckpointFile checkpointFile : manifest.checkpointFiles()) {
      if (review.isDegraded(checkpointFile)) {
        long since = degradedSinceTicks.getOrDefault(checkpointFile.name(), failureDetector.now());
        degraded.put(checkpointFile.name(), since);
        if (failureDetector.now() - since >= GRACE_TICKS || review.isUrgent(checkpointFile)) {
          due.add(checkpointFile);
        }
      }
    }
    degradedSinceTicks = degraded;
    due.sort(Comparator.comparingInt(review::soundCopies));
    due.forEach(review::startCopy);
    boolean all = failureDetector.now() - unwrittenSinceTick >= GRACE_TICKS;
    if (all || workers.values().stream().anyMatch(worker -> !worker.suspected.isEmpty())) {
      manifest.checkpointFiles().forEach(checkpointFile -> review.startChecks(checkpointFile, all));
    }
  }

  private void avoid(Member member, Worker worker) {
    worker.avoidedUntilTick = failureDetector.now() + AVOIDED_TICKS;
    worker.tasks.clear();
    List.copyOf(copies.values()).stream()
        .filter(copy -> copy.targets.contains(member))
        .forEach(copy -> abandon(copy.relocation.source()));
  }

  private void abandon(CheckpointFileName source) {
    Copy copy = copies.remove(source);
    if (copy != null) {
      for (Member target : copy.targets) {
        stateOf(target)
            .tasks
            .values()
            .removeIf(task -> task.copies && task.checkpointFile.name().equals(source));
      }
      dataset.discardAbandoned();
    }
  }

  private Worker stateOf(Member member) {
    return workers.computeIfAbsent(member, _ -> new Worker());
  }

  /** The manifest and the workers at one instant. */
  private final class Review {
    private final Manifest manifest;
    private final Map<String, Member> live = new HashMap<>();
    private final List<Member> candidates;
    private final int possibleCopies;
    private Map<CheckpointFileName, List<Segment>> segments = Map.of();

    Review(Manifest manifest) {
      this.manifest = manifest;
      failureDetector.workers().forEach(member -> live.put(member.name(), member));
      List<Member> staying =
          dataset.writers().orElseGet(failureDetector::workers).stream()
              .filter(member -> failureDetector.isAlive(member) && !health.isDrained(member))
              .toList();
      possibleCopies = Math.min(ReplicaSet.COPIES, staying.size());
      candidates = staying.stream().filter(member -> !isAvoided(member)).toList();
    }

    boolean isDegraded(CheckpointFile checkpointFile) {
      return !checkpointFile.holders().isEmpty()
          && (soundCopies(checkpointFile) < possibleCopies || hasDrainedHolder(checkpointFile));
    }

    /** Whether waiting could not help, as no writer will save it again and no holder is late. */
    boolean isUrgent(CheckpointFile checkpointFile) {
      return dataset.writers().isEmpty()
          && (hasDrainedHolder(checkpointFile)
              || live.keySet().containsAll(checkpointFile.holders()));
    }

    int soundCopies(CheckpointFile checkpointFile) {
      return checkpointFile.copiesAmong(
          liveHolders(checkpointFile).stream()
              .filter(holder -> isSound(holder, checkpointFile))
              .map(Member::name)
              .collect(Collectors.toSet()));
    }

    /**
     * Whether so many new copies may replace a checkpoint file's. Asked again when they are
     * durable, as absent workers may have returned by then.
     */
    boolean isEnough(CheckpointFile checkpointFile, int count) {
      return count >= dataset.leastCopies()
          && (count >= possibleCopies || count > soundCopies(checkpointFile));
    }

    void startCopy(CheckpointFile checkpointFile) {
      List<Member> readers = readersOf(checkpointFile);
      int count = Math.min(possibleCopies, readers.size());
      if (count == 0
          || !isEnough(checkpointFile, count)
          || copies.containsKey(checkpointFile.name())
          || failureDetector.now() < notBeforeTicks.getOrDefault(checkpointFile.name(), 0L)
          || checkpointFile.copiesAmong(live.keySet()) == 0
          || liveHolders(checkpointFile).stream()
              .filter(candidates::contains)
              .anyMatch(this::isBusy)) {
        return;
      }
      List<Member> targets = chooseTargets(checkpointFile, readers, count);
      if (targets.stream().anyMatch(this::isBusy)) {
        return;
      }
      Manifest.Relocation relocation =
          Manifest.Relocation.of(
              checkpointFile.name(),
              segmentsOf(checkpointFile),
              new CheckpointFileName(stamps.getAsLong(), checkpointFile.name().writer()),
              targets.stream().map(Member::name).toList());
      copies.put(
          checkpointFile.name(), new Copy(checkpointFile, relocation, targets, new HashSet<>()));
      Map<String, String> addresses = new TreeMap<>();
      liveHolders(checkpointFile).forEach(holder -> addresses.put(holder.name(), holder.address()));
      targets.forEach(target -> addresses.put(target.name(), target.address()));
      targets.forEach(
          target ->
              assign(
                  target,
                  checkpointFile,
                  Optional.of(relocation.checkpointFile().name()),
                  addresses));
    }

    /**
     * The candidates that have not failed to read the checkpoint file; all of them again if those
     * are too few.
     */
    private List<Member> readersOf(CheckpointFile checkpointFile) {
      Set<Member> failed = failedReaders.getOrDefault(checkpointFile.name(), Set.of());
      List<Member> others = candidates.stream().filter(each -> !failed.contains(each)).toList();
      if (!others.isEmpty() && isEnough(checkpointFile, Math.min(possibleCopies, others.size()))) {
        return others;
      }
      failedReaders.remove(checkpointFile.name());
      return candidates;
    }

    /** Of all unchecked copies, or only of the suspected ones. */
    void startChecks(CheckpointFile checkpointFile, boolean all) {
      for (Member holder : liveHolders(checkpointFile)) {
        Worker worker = stateOf(holder);
        if ((all || worker.suspected.contains(checkpointFile.name()))
            && !worker.intact.containsKey(checkpointFile.name())
            && !isBusy(holder)
            && !isAvoided(holder)
            && !copies.containsKey(checkpointFile.name())
            && worker.tasks.values().stream()
                .noneMatch(task -> task.checkpointFile.equals(checkpointFile))) {
          assign(holder, checkpointFile, Optional.empty(), Map.of());
        }
      }
    }

    /**
     * On as many racks as possible. Present holders are preferred, since they copy from their own
     * disks. Files that shared their holders get the same new ones, so that few sets of three disks
     * can destroy anything.
     */
    private List<Member> chooseTargets(
        CheckpointFile checkpointFile, List<Member> readers, int count) {
      long group = checkpointFile.holders().stream().mapToLong(String::hashCode).sum();
      List<Member> preferred =
          readers.stream()
              .sorted(
                  Comparator.comparing(
                          (Member each) -> !checkpointFile.holders().contains(each.name()))
                      .thenComparing(each -> health.reason(each).isPresent())
                      .thenComparingLong(each -> Partitioner.mix(group + each.name().hashCode())))
              .toList();
      return ReplicaSet.acrossRacks(preferred, ReplicaSet::rack, count);
    }

    private void assign(
        Member member,
        CheckpointFile checkpointFile,
        Optional<CheckpointFileName> copyAs,
        Map<String, String> addresses) {
      Worker worker = stateOf(member);
      if (worker.tasks.isEmpty()) {
        worker.progressTick = failureDetector.now();
      }
      Replicator.Work work =
          new Replicator.Work(
              dataset.id(),
              checkpointFile,
              segmentsOf(checkpointFile),
              copyAs,
              addresses,
              dataset.partBytes());
      ReplicaTask task =
          new ReplicaTask(stamps.getAsLong(), Wire.encode(Replicator.Task.class, work));
      worker.tasks.put(task.id(), new Task(task, checkpointFile, copyAs.isPresent()));
    }

    private List<Segment> segmentsOf(CheckpointFile checkpointFile) {
      if (segments.isEmpty()) {
        segments = manifest.segmentsByCheckpointFile();
      }
      return segments.getOrDefault(checkpointFile.name(), List.of());
    }

    private List<Member> liveHolders(CheckpointFile checkpointFile) {
      return checkpointFile.holders().stream().filter(live::containsKey).map(live::get).toList();
    }

    private boolean hasDrainedHolder(CheckpointFile checkpointFile) {
      return liveHolders(checkpointFile).stream().anyMatch(health::isDrained);
    }

    private boolean isSound(Member holder, CheckpointFile checkpointFile) {
      return !health.isDrained(holder)
          && stateOf(holder).intact.getOrDefault(checkpointFile.name(), true);
    }

    private boolean isBusy(Member member) {
      return stateOf(member).tasks.size() >= TASKS_PER_WORKER;
    }

    private boolean isAvoided(Member member) {
      return failureDetector.now() < stateOf(member).avoidedUntilTick;
    }
  }
}
