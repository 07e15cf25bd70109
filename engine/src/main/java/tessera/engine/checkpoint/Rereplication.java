package tessera.engine.checkpoint;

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
import tessera.engine.checkpoint.Manifest.Piece;
import tessera.engine.checkpoint.Manifest.Segment;
import tessera.engine.membership.Exclusions;
import tessera.engine.membership.Roster;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message.ReplicaReport;
import tessera.engine.wire.Message.ReplicaTask;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Wire;

/**
 * Keeps the pieces of one manifest fully replicated, and off workers that are being drained. It
 * needs only the leader and the workers' {@link Replicator}s, and none of a job's code. As in HDFS,
 * tasks go out with the answers to heartbeats, and results come back with heartbeats. Lives on the
 * leader's loop.
 *
 * <pre>
 * sound --a holder is absent, damaged or drained--> copying --all copies durable--> recorded
 *   ^------------a target fails, restarts or takes too long---'
 * </pre>
 *
 * <p>A piece is copied under a <em>new name</em>, to all its new holders, and without its dead
 * segments. Workers remove files by a rule that must be safe however late it is applied ("of the
 * names before S, keep only these"), which would not hold if a worker could be given an old name.
 * The old piece is removed only once the record no longer has it. {@code faults/model/repair.pml}
 * checks this.
 *
 * <p>A worker that restarts may have an empty, old or corrupt disk, so each process is asked to
 * check its copies, and again every day.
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

  /** The saved data, as its owner presents it. */
  public interface Dataset {
    /** Names its directory on the workers. */
    long id();

    /** What the record has or is about to have; empty if it is to be left alone for now. */
    Optional<Manifest> manifest();

    /**
     * The workers that are rewriting the data, if any. Copies then go only to these, and they are
     * first given time to make them.
     */
    Optional<List<Member>> writers();

    /** A piece is never moved to fewer disks than this. */
    int leastCopies();

    /** How much of a segment a worker may hold in memory. A longer one is read twice. */
    default int partBytes() {
      return 48 << 20;
    }

    /** Records these pieces in the place of their sources, and keeps both until that is done. */
    void relocate(List<Manifest.Relocation> relocations);

    /** Lets workers remove the copies that {@link #unfinishedOn} no longer lists. */
    void discardAbandoned();
  }

  /** One piece on its way to new holders. */
  private record Copy(
      Piece source, Manifest.Relocation relocation, List<Member> targets, Set<Member> durable) {}

  private record Task(ReplicaTask message, Piece piece, boolean copies) {}

  /** What is known of one worker process. */
  private static final class Worker {
    final Map<Long, Task> tasks = new TreeMap<>();
    final Map<PieceName, Boolean> intact = new HashMap<>();
    long progressTick;
    long avoidedUntilTick;
  }

  private final Dataset dataset;
  private final Roster roster;
  private final Exclusions exclusions;
  private final LongSupplier stamps;
  private final Map<Member, Worker> workers = new LinkedHashMap<>();
  private final Map<PieceName, Copy> copies = new LinkedHashMap<>();
  private final Map<PieceName, Long> notBeforeTicks = new HashMap<>();

  /**
   * Targets that could not read a piece. They may have no path to its holders, so others go first.
   */
  private final Map<PieceName, Set<Member>> failedReaders = new HashMap<>();

  private Map<PieceName, Long> degradedSinceTicks = new HashMap<>();
  private long unwrittenSinceTick;
  private boolean reported;

  /** Each stamp must be greater than all before it, those of earlier leaders included. */
  public Rereplication(Dataset dataset, Roster roster, Exclusions exclusions, LongSupplier stamps) {
    this.dataset = dataset;
    this.roster = roster;
    this.exclusions = exclusions;
    this.stamps = stamps;
    unwrittenSinceTick = roster.now();
  }

  /** What a worker is still to do. */
  public List<ReplicaTask> tasksFor(Member member) {
    Worker worker = workers.get(member);
    return worker == null ? List.of() : worker.tasks.values().stream().map(Task::message).toList();
  }

  /** The copies that a worker must keep, although no manifest names them yet. */
  public List<PieceName> unfinishedOn(Member member) {
    return copies.values().stream()
        .filter(copy -> copy.targets.contains(member))
        .map(copy -> copy.relocation.piece().name())
        .toList();
  }

  /** The fewest good copies that any piece has on live workers, as far as is known. */
  public int fewestSoundCopies(Manifest manifest) {
    Review review = new Review(manifest);
    return manifest.pieces().stream().mapToInt(review::soundCopies).min().orElse(0);
  }

  /** Has a holder check a copy that had passed, because a read of it failed. */
  public void checkAgain(Member holder, PieceName piece) {
    stateOf(holder).intact.remove(piece, true);
  }

  /** Takes a result. Those of other datasets, and repeats, are ignored. */
  public void received(Member member, ReplicaReport report) {
    Worker worker = workers.get(member);
    Task task = worker == null ? null : worker.tasks.remove(report.task());
    if (worker == null || task == null) {
      return;
    }
    reported = true;
    worker.progressTick = roster.now();
    PieceName name = task.piece.name();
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
        LOG.warn("{} cannot read piece {}: {}", member.name(), name.fileName(), report.problem());
        if (task.copies) {
          abandon(name);
          notBeforeTicks.put(name, roster.now() + RETRY_TICKS);
          failedReaders.computeIfAbsent(name, _ -> new HashSet<>()).add(member);
        } else {
          worker.intact.put(name, false);
        }
      }
      case MISSING -> {}
      case FAILED -> {
        LOG.warn("{} cannot copy piece {}: {}", member.name(), name.fileName(), report.problem());
        avoid(member, worker);
      }
    }
  }

  public void tick() {
    long now = roster.now();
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
      long bytes = worker.tasks.values().stream().mapToLong(task -> task.piece.bytes()).sum();
      if (!roster.isAlive(member)) {
        avoid(member, worker);
        workers.remove(member);
      } else if (!worker.tasks.isEmpty()
          && roster.now() - worker.progressTick > TASK_TICKS + bytes / BYTES_PER_TICK) {
        avoid(member, worker);
      } else if (roster.now() % SCRUB_TICKS == 0) {
        worker.intact.clear();
      }
    }
  }

  private void recordFinishedCopies(Manifest manifest) {
    Set<PieceName> current =
        manifest.pieces().stream().map(Piece::name).collect(Collectors.toSet());
    List<Manifest.Relocation> finished = new ArrayList<>();
    Review review = new Review(manifest);
    for (Copy copy : List.copyOf(copies.values())) {
      PieceName source = copy.relocation.source();
      if (!current.contains(source)
          || !review.isEnough(copy.source, copy.targets.size())
          || copy.targets.stream().anyMatch(exclusions::isDrained)) {
        abandon(source);
      } else if (copy.durable.containsAll(copy.targets)) {
        copies.remove(source);
        finished.add(copy.relocation);
        PieceName name = copy.relocation.piece().name();
        copy.targets.forEach(target -> stateOf(target).intact.put(name, true));
        current.add(name);
      }
    }
    notBeforeTicks.keySet().retainAll(current);
    failedReaders.keySet().retainAll(current);
    workers.values().forEach(worker -> worker.intact.keySet().retainAll(current));
    if (!finished.isEmpty()) {
      LOG.info("re-replicated {} pieces of {}", finished.size(), Long.toHexString(dataset.id()));
      dataset.relocate(finished);
    }
  }

  /** Starts copies, of the most endangered pieces first, and then checks. */
  private void review(Manifest manifest) {
    Review review = new Review(manifest);
    Map<PieceName, Long> degraded = new HashMap<>();
    List<Piece> due = new ArrayList<>();
    for (Piece piece : manifest.pieces()) {
      if (review.isDegraded(piece)) {
        long since = degradedSinceTicks.getOrDefault(piece.name(), roster.now());
        degraded.put(piece.name(), since);
        if (roster.now() - since >= GRACE_TICKS || review.isUrgent(piece)) {
          due.add(piece);
        }
      }
    }
    degradedSinceTicks = degraded;
    due.sort(Comparator.comparingInt(review::soundCopies));
    due.forEach(review::startCopy);
    if (roster.now() - unwrittenSinceTick >= GRACE_TICKS) {
      manifest.pieces().forEach(review::startChecks);
    }
  }

  private void avoid(Member member, Worker worker) {
    worker.avoidedUntilTick = roster.now() + AVOIDED_TICKS;
    worker.tasks.clear();
    List.copyOf(copies.values()).stream()
        .filter(copy -> copy.targets.contains(member))
        .forEach(copy -> abandon(copy.relocation.source()));
  }

  private void abandon(PieceName source) {
    Copy copy = copies.remove(source);
    if (copy != null) {
      for (Member target : copy.targets) {
        stateOf(target)
            .tasks
            .values()
            .removeIf(task -> task.copies && task.piece.name().equals(source));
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
    private Map<PieceName, List<Segment>> segments = Map.of();

    Review(Manifest manifest) {
      this.manifest = manifest;
      roster.workers().forEach(member -> live.put(member.name(), member));
      List<Member> staying =
          dataset.writers().orElseGet(roster::workers).stream()
              .filter(member -> roster.isAlive(member) && !exclusions.isDrained(member))
              .toList();
      possibleCopies = Math.min(Holders.COPIES, staying.size());
      candidates = staying.stream().filter(member -> !isAvoided(member)).toList();
    }

    boolean isDegraded(Piece piece) {
      return !piece.holders().isEmpty()
          && (soundCopies(piece) < possibleCopies || hasDrainedHolder(piece));
    }

    /** Whether waiting could not help, as no writer will save it again and no holder is late. */
    boolean isUrgent(Piece piece) {
      return dataset.writers().isEmpty()
          && (hasDrainedHolder(piece) || live.keySet().containsAll(piece.holders()));
    }

    int soundCopies(Piece piece) {
      return piece.copiesAmong(
          liveHolders(piece).stream()
              .filter(holder -> isSound(holder, piece))
              .map(Member::name)
              .collect(Collectors.toSet()));
    }

    /**
     * Whether so many new copies may replace a piece's. Asked again when they are durable, as
     * absent workers may have returned by then.
     */
    boolean isEnough(Piece piece, int count) {
      return count >= dataset.leastCopies()
          && (count >= possibleCopies || count > soundCopies(piece));
    }

    void startCopy(Piece piece) {
      List<Member> readers = readersOf(piece);
      int count = Math.min(possibleCopies, readers.size());
      if (count == 0
          || !isEnough(piece, count)
          || copies.containsKey(piece.name())
          || roster.now() < notBeforeTicks.getOrDefault(piece.name(), 0L)
          || piece.copiesAmong(live.keySet()) == 0
          || liveHolders(piece).stream().filter(candidates::contains).anyMatch(this::isBusy)) {
        return;
      }
      List<Member> targets = chooseTargets(piece, readers, count);
      if (targets.stream().anyMatch(this::isBusy)) {
        return;
      }
      Manifest.Relocation relocation =
          Manifest.Relocation.of(
              piece.name(),
              segmentsOf(piece),
              new PieceName(stamps.getAsLong(), piece.name().writer()),
              targets.stream().map(Member::name).toList());
      copies.put(piece.name(), new Copy(piece, relocation, targets, new HashSet<>()));
      Map<String, String> addresses = new TreeMap<>();
      liveHolders(piece).forEach(holder -> addresses.put(holder.name(), holder.address()));
      targets.forEach(target -> addresses.put(target.name(), target.address()));
      targets.forEach(
          target -> assign(target, piece, Optional.of(relocation.piece().name()), addresses));
    }

    /**
     * The candidates that have not failed to read the piece; all of them again if those are too
     * few.
     */
    private List<Member> readersOf(Piece piece) {
      Set<Member> failed = failedReaders.getOrDefault(piece.name(), Set.of());
      List<Member> others = candidates.stream().filter(each -> !failed.contains(each)).toList();
      if (!others.isEmpty() && isEnough(piece, Math.min(possibleCopies, others.size()))) {
        return others;
      }
      failedReaders.remove(piece.name());
      return candidates;
    }

    void startChecks(Piece piece) {
      for (Member holder : liveHolders(piece)) {
        Worker worker = stateOf(holder);
        if (!worker.intact.containsKey(piece.name())
            && !isBusy(holder)
            && !isAvoided(holder)
            && !copies.containsKey(piece.name())
            && worker.tasks.values().stream().noneMatch(task -> task.piece.equals(piece))) {
          assign(holder, piece, Optional.empty(), Map.of());
        }
      }
    }

    /**
     * On as many racks as possible. Present holders are preferred, since they copy from their own
     * disks. Pieces that shared their holders get the same new ones, so that few sets of three
     * disks can destroy anything.
     */
    private List<Member> chooseTargets(Piece piece, List<Member> readers, int count) {
      long group = piece.holders().stream().mapToLong(String::hashCode).sum();
      List<Member> preferred =
          readers.stream()
              .sorted(
                  Comparator.comparing((Member each) -> !piece.holders().contains(each.name()))
                      .thenComparing(each -> exclusions.reason(each).isPresent())
                      .thenComparingLong(each -> Partitioner.mix(group + each.name().hashCode())))
              .toList();
      return Holders.acrossRacks(preferred, Holders::rack, count);
    }

    private void assign(
        Member member, Piece piece, Optional<PieceName> copyAs, Map<String, String> addresses) {
      Worker worker = stateOf(member);
      if (worker.tasks.isEmpty()) {
        worker.progressTick = roster.now();
      }
      Replicator.Work work =
          new Replicator.Work(
              dataset.id(), piece, segmentsOf(piece), copyAs, addresses, dataset.partBytes());
      ReplicaTask task =
          new ReplicaTask(stamps.getAsLong(), Wire.encode(Replicator.Work.class, work));
      worker.tasks.put(task.id(), new Task(task, piece, copyAs.isPresent()));
    }

    private List<Segment> segmentsOf(Piece piece) {
      if (segments.isEmpty()) {
        segments = manifest.segmentsByPiece();
      }
      return segments.getOrDefault(piece.name(), List.of());
    }

    private List<Member> liveHolders(Piece piece) {
      return piece.holders().stream().filter(live::containsKey).map(live::get).toList();
    }

    private boolean hasDrainedHolder(Piece piece) {
      return liveHolders(piece).stream().anyMatch(exclusions::isDrained);
    }

    private boolean isSound(Member holder, Piece piece) {
      return !exclusions.isDrained(holder)
          && stateOf(holder).intact.getOrDefault(piece.name(), true);
    }

    private boolean isBusy(Member member) {
      return stateOf(member).tasks.size() >= TASKS_PER_WORKER;
    }

    private boolean isAvoided(Member member) {
      return roster.now() < stateOf(member).avoidedUntilTick;
    }
  }
}
