package tessera.core.coordinator.checkpoint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.checkpoint.Manifest;
import tessera.core.checkpoint.Manifest.CheckpointFile;
import tessera.core.checkpoint.Manifest.Segment;
import tessera.core.checkpoint.ReplicaSet;
import tessera.core.checkpoint.Replicator;
import tessera.core.checkpoint.Replicator.Place;
import tessera.core.checkpoint.Replicator.Source;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.task.Ticks;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.Member;
import tessera.protocol.Message.ReplicaReport;
import tessera.protocol.Message.ReplicaTask;
import tessera.protocol.Wire;

/**
 * Has workers copy the segments of a manifest into a backup or out of one. Tasks and results travel
 * as those of {@link Rereplication} do. A task that fails is given to another worker, for as long
 * as the owner keeps calling {@link #tick}. Runs on the event loop.
 *
 * <p>A new file in shared storage is written by one worker, under a new name for each attempt, so a
 * worker that was given up cannot truncate a finished file. A new file on workers' disks is written
 * by three, and a copy counts only while the process that made it lives.
 */
public final class CopyScheduler {
  private static final int TASKS_PER_WORKER = 4;

  /** A task is repeated in every answer to a heartbeat, so it must stay small. */
  private static final int SEGMENTS_PER_FILE = 1024;

  private static final int RETRY_TICKS = 2 * Ticks.PER_SECOND;
  private static final int AVOIDED_TICKS = 30 * Ticks.PER_SECOND;

  /** A worker has this long to finish some task, and a tick more for each 100 kB of its tasks. */
  private static final int TASK_TICKS = 60 * Ticks.PER_SECOND;

  private static final int BYTES_PER_TICK = 100_000;
  private static final int READ_ATTEMPTS = 3;

  /** Bounds the work of one tick: so many files may be found waiting for a busy worker. */
  private static final int LOOK_AHEAD = 256;

  /** A file to be made. */
  private static final class NewFile {
    final List<Source> sources = new ArrayList<>();
    final Set<Member> copying = new HashSet<>();
    final Set<Member> durable = new LinkedHashSet<>();
    CheckpointFileName name = new CheckpointFileName(0, 0);
    long bytes;
    int segments;
    int failedReads;
    String readProblem = "";
  }

  private record Task(ReplicaTask message, NewFile file) {}

  private static final class Worker {
    final Map<Long, Task> tasks = new TreeMap<>();
    long assignedBytes;
    long progressTick;
    long failedTick = -AVOIDED_TICKS;
  }

  private final FailureDetector failureDetector;
  private final HealthLedger health;
  private final LongSupplier stamps;
  private final int partBytes;
  private final List<NewFile> files = new ArrayList<>();
  private final Map<Member, Worker> workers = new LinkedHashMap<>();
  private Manifest manifest = Manifest.EMPTY;
  private Place from = new Place(0, "");
  private Place to = from;
  private String problem = "";

  /** The part size is as in {@link Rereplication.Dataset#partBytes}. */
  public CopyScheduler(
      FailureDetector failureDetector, HealthLedger health, LongSupplier stamps, int partBytes) {
    this.failureDetector = failureDetector;
    this.health = health;
    this.stamps = stamps;
    this.partBytes = partBytes;
  }

  /**
   * Sets what is to be copied. If that changes, the segments that have been copied are kept.
   *
   * @param merge whether small files are to be merged into files of about the part size
   */
  public void copy(Manifest next, Place source, Place destination, boolean merge) {
    manifest = next;
    from = source;
    to = destination;
    files.removeIf(file -> !isCopied(file));
    workers.values().forEach(worker -> worker.tasks.clear());
    Set<Segment> copied = files.stream().flatMap(this::segmentsOf).collect(Collectors.toSet());
    Map<CheckpointFileName, List<Segment>> live = manifest.segmentsByCheckpointFile();
    List<CheckpointFile> byWriter =
        manifest.checkpointFiles().stream()
            .sorted(Comparator.comparing(file -> file.places().getFirst()))
            .toList();
    NewFile open = null;
    for (CheckpointFile file : byWriter) {
      List<Segment> segments =
          live.getOrDefault(file.name(), List.of()).stream()
              .filter(segment -> !copied.contains(segment))
              .toList();
      if (segments.isEmpty()) {
        continue;
      }
      if (open == null || !merge || open.bytes >= partBytes || open.segments >= SEGMENTS_PER_FILE) {
        open = new NewFile();
        open.name = new CheckpointFileName(stamps.getAsLong(), 0);
        files.add(open);
      }
      open.sources.add(new Source(file, segments));
      open.segments += segments.size();
      open.bytes += segments.stream().mapToLong(Segment::bytes).sum();
    }
  }

  /** Gives up on workers that have gone or hang, and hands out tasks. */
  public void tick() {
    for (Member member : List.copyOf(workers.keySet())) {
      Worker worker = stateOf(member);
      long bytes = worker.tasks.values().stream().mapToLong(task -> task.file.bytes).sum();
      if (!failureDetector.isAlive(member) || health.isDrained(member)) {
        withdrawTasks(member);
        workers.remove(member);
        if (!to.isShared()) {
          files.forEach(file -> file.durable.remove(member));
        }
      } else if (!worker.tasks.isEmpty()
          && failureDetector.now() - worker.progressTick > TASK_TICKS + bytes / BYTES_PER_TICK) {
        withdrawTasks(member);
        failed(member, "took too long to copy a file");
      }
    }
    List<Member> eligible = health.eligible();
    int copies = copiesWanted();
    int blocked = 0;
    for (int at = 0; at < files.size() && blocked < LOOK_AHEAD; at++) {
      NewFile file = files.get(at);
      while (file.durable.size() + file.copying.size() < copies) {
        Optional<Member> best = chooseWorker(file, eligible).filter(this::isFree);
        if (best.isEmpty()) {
          blocked++;
          break;
        }
        assign(best.get(), file);
      }
    }
  }

  /** What a worker is still to do. */
  public Stream<ReplicaTask> tasksFor(Member member) {
    Worker worker = workers.get(member);
    return worker == null ? Stream.empty() : worker.tasks.values().stream().map(Task::message);
  }

  /** Takes a result. Those of other tasks, and repeats, are ignored. */
  public void received(Member member, ReplicaReport report) {
    Worker worker = workers.get(member);
    Task task = worker == null ? null : worker.tasks.remove(report.task());
    if (worker == null || task == null) {
      return;
    }
    worker.progressTick = failureDetector.now();
    task.file.copying.remove(member);
    if (report.outcome() == ReplicaReport.Outcome.DONE) {
      task.file.durable.add(member);
      problem = "";
    } else {
      if (report.outcome() == ReplicaReport.Outcome.UNREADABLE) {
        task.file.failedReads++;
        task.file.readProblem = report.problem();
      }
      failed(member, "cannot copy a file: " + report.problem());
    }
  }

  /** What is wrong, if several attempts to read one file have failed and none has succeeded. */
  public Optional<String> unreadableSource() {
    return files.stream()
        .filter(file -> file.failedReads >= READ_ATTEMPTS && !isCopied(file))
        .map(file -> file.readProblem)
        .findFirst();
  }

  /** The latest failure, unless a task has succeeded since; or empty. */
  public String problem() {
    return health.eligible().isEmpty() ? "no worker is available" : problem;
  }

  public long totalBytes() {
    return files.stream().mapToLong(file -> file.bytes).sum();
  }

  /** A file counts in part while only some of its copies are made. */
  public long copiedBytes() {
    int copies = copiesWanted();
    return files.stream()
        .mapToLong(file -> file.bytes * Math.min(copies, file.durable.size()) / copies)
        .sum();
  }

  /** The manifest with every segment in its new place, once all of them are durable. */
  public Optional<Manifest> result(long id) {
    int copies = copiesWanted();
    if (files.stream().anyMatch(file -> file.durable.size() < copies)) {
      return Optional.empty();
    }
    // The old files are left out: a backup's names are another cluster's, and may equal ours.
    Manifest chains =
        new Manifest(
            id, manifest.round(), manifest.history(), List.of(), manifest.chains(), totalBytes());
    return Optional.of(chains.relocated(files.stream().map(this::relocationOf).toList()));
  }

  private Manifest.Relocation relocationOf(NewFile file) {
    return Manifest.Relocation.of(
        file.sources.getFirst().checkpointFile().name(),
        segmentsOf(file).toList(),
        file.name,
        to.isShared() ? List.of() : file.durable.stream().map(Member::name).toList());
  }

  private int copiesWanted() {
    return to.isShared() ? 1 : Math.clamp(health.eligible().size(), 1, ReplicaSet.COPIES);
  }

  private boolean isCopied(NewFile file) {
    return !file.durable.isEmpty();
  }

  private Stream<Segment> segmentsOf(NewFile file) {
    return file.sources.stream().flatMap(source -> source.segments().stream());
  }

  /** Prefers one that has not failed lately, is on a further rack, and can read its own disk. */
  private Optional<Member> chooseWorker(NewFile file, List<Member> eligible) {
    List<Member> chosen = Stream.concat(file.durable.stream(), file.copying.stream()).toList();
    List<String> racks = chosen.stream().map(ReplicaSet::rack).toList();
    List<String> holders = file.sources.getFirst().checkpointFile().holders();
    long longAgo = failureDetector.now() - AVOIDED_TICKS;
    return eligible.stream()
        .filter(member -> !chosen.contains(member))
        .min(
            Comparator.comparingLong((Member each) -> Math.max(longAgo, stateOf(each).failedTick))
                .thenComparing(each -> racks.contains(ReplicaSet.rack(each)))
                .thenComparing(each -> !holders.contains(each.name()))
                .thenComparingLong(each -> stateOf(each).assignedBytes));
  }

  private boolean isFree(Member member) {
    Worker worker = stateOf(member);
    return worker.tasks.size() < TASKS_PER_WORKER
        && failureDetector.now() - worker.failedTick >= RETRY_TICKS;
  }

  private void assign(Member member, NewFile file) {
    Worker worker = stateOf(member);
    if (worker.tasks.isEmpty()) {
      worker.progressTick = failureDetector.now();
    }
    if (to.isShared()) {
      file.name = new CheckpointFileName(stamps.getAsLong(), 0);
    }
    Map<String, String> addresses = new TreeMap<>(Map.of(member.name(), member.address()));
    file.sources.stream()
        .flatMap(source -> source.checkpointFile().holders().stream())
        .distinct()
        .forEach(name -> failureDetector.addressOf(name).ifPresent(at -> addresses.put(name, at)));
    Replicator.Task work =
        new Replicator.Transfer(from, file.sources, to, file.name, addresses, partBytes);
    ReplicaTask task =
        new ReplicaTask(stamps.getAsLong(), Wire.encode(Replicator.Task.class, work));
    worker.tasks.put(task.id(), new Task(task, file));
    worker.assignedBytes += file.bytes;
    file.copying.add(member);
  }

  private void withdrawTasks(Member member) {
    Map<Long, Task> tasks = stateOf(member).tasks;
    tasks.values().forEach(task -> task.file.copying.remove(member));
    tasks.clear();
  }

  private void failed(Member member, String why) {
    stateOf(member).failedTick = failureDetector.now();
    problem = member.name() + " " + why;
  }

  private Worker stateOf(Member member) {
    return workers.computeIfAbsent(member, _ -> new Worker());
  }
}
