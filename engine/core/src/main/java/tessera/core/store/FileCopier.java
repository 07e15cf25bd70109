package tessera.core.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.protocol.JobSpec;
import tessera.protocol.Message;
import tessera.protocol.Message.ReplicaReport;
import tessera.protocol.Message.ReplicaReport.Outcome;
import tessera.protocol.Message.ReplicaTask;
import tessera.protocol.Payload;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;
import tessera.protocol.spi.Scheduler;

/**
 * A holder's part in repairs: it copies checkpoint files to its own disk, and checks those that it
 * has. It also copies files into and out of backups. It does few tasks at a time, and each holds a
 * bounded part of one file in memory. Runs on the event loop.
 */
public final class FileCopier {
  /** What the leader asks for. */
  public sealed interface Task {
    /** Names the shared storage that it uses; empty if it uses none. */
    default String storage() {
      return "";
    }
  }

  /**
   * A directory of checkpoint files: one in shared storage, or else a dataset's on the workers.
   *
   * @param inStore where the files lie that have no holders, if the others are on the workers
   */
  public record Place(long dataset, String shared, String inStore) {
    public Place(long dataset, String shared) {
      this(dataset, shared, "");
    }

    Place ofSharedFiles() {
      return isShared() ? this : new Place(dataset, inStore);
    }

    /** Where a job's checkpoints go. */
    public static Place ofJob(long id, JobSpec spec) {
      return new Place(
          id,
          DatasetDirectory.sharedLocation(spec).orElse(""),
          StoreLayout.checkpointOf(spec).orElse(""));
    }

    public boolean isShared() {
      return !shared.isEmpty();
    }
  }

  /** Some segments of one checkpoint file, in order. */
  public record Source(Manifest.SavedFile file, List<Manifest.Segment> segments) {
    public long bytes() {
      return segments.stream().mapToLong(Manifest.Segment::bytes).sum();
    }
  }

  /**
   * Makes one file of the sources' segments, laid end to end.
   *
   * @param addresses of the sources' live holders, and of others that can relay a read
   * @param urgent whether a checkpoint, a publication or a leaving worker is waiting for it
   * @param keepsOffsets whether the segments of its one source instead stay where they are in the
   *     file, so that a holder of that only needs to give it the new name
   * @param lane the name of its queue
   */
  public record Copy(
      Place from,
      List<Source> sources,
      Place to,
      SavedFileName name,
      Map<String, String> addresses,
      int partBytes,
      boolean urgent,
      boolean keepsOffsets,
      String lane)
      implements Task {
    boolean handsOver() {
      return lane.equals(CopyScheduler.Kind.HAND_OVER.lane);
    }

    static String storageOf(Place from, Place to) {
      return Stream.of(from, to)
          .filter(Place::isShared)
          .map(place -> StoreLayout.storeOf(place.shared) + "/")
          .collect(Collectors.joining(" "));
    }

    @Override
    public String storage() {
      return storageOf(from, to);
    }
  }

  /**
   * Compares this worker's copy of a file with its checksums. For a striped file, a report of
   * success has {@link StripeSums} in place of a problem.
   */
  public record Verify(long dataset, Source source) implements Task {}

  /** Looks at a job's directory in shared storage, for a leader that cannot. */
  public record Inspect(String location, Inspection inspection) implements Task {
    @Override
    public String storage() {
      return StoreLayout.storeOf(location) + "/";
    }

    /** The report's problem is the bad files' names. Empty if the worker could not look. */
    static Optional<List<SavedFileName>> badFilesIn(ReplicaReport report) {
      Stream<String> names = report.problem().lines();
      return report.outcome() == Outcome.FAILED
          ? Optional.empty()
          : Optional.of(names.flatMap(name -> SavedFileName.parse(name).stream()).toList());
    }
  }

  /** Tasks wait only for others of their kind that use the same storage. */
  private record Lane(String name, int slots, String storage) {}

  /** A checkpoint waits for a listing, which must not wait for a sweep, a scrub or another job. */
  private static final int INSPECTIONS_AT_ONCE = 16;

  /** More workers may leave than stay, and their links should not stand idle. */
  private static final int HAND_OVERS_AT_ONCE = 3;

  private final WorkerStore store;
  private final String self;
  private final Scope scope;

  private final Runnable heartbeat;
  private final Map<Lane, TaskQueue> queues = new HashMap<>();

  private final Map<Long, ReplicaReport> reports = new TreeMap<>();

  private volatile SavedFileReader.ThroughLeader leader =
      new SavedFileReader.ThroughLeader("", ConcurrentHashMap.newKeySet());

  /** The top-up that has fetched more since the last heartbeat, or 0. Its link may be slow. */
  private final AtomicLong advanced = new AtomicLong();

  private volatile Set<Long> wanted = Set.of();
  private long latestTask;

  /** {@code heartbeat} sends the {@link #reports} now. */
  public FileCopier(Scheduler scheduler, WorkerStore store, String self, Runnable heartbeat) {
    this.store = store;
    this.self = self;
    scope = new Scope(scheduler, _ -> {});
    this.heartbeat = heartbeat;
  }

  /** Takes the leader's list of open tasks. None is run twice, which would truncate its copy. */
  public void follow(Message.Directive directive) {
    List<ReplicaTask> tasks = directive.replicaTasks();
    leader = new SavedFileReader.ThroughLeader(directive.leader(), leader.onlyWayTo());
    wanted = tasks.stream().map(ReplicaTask::id).collect(Collectors.toSet());
    reports.keySet().retainAll(wanted);
    queues.values().removeIf(TaskQueue::isIdle);
    long begunUpTo = latestTask;
    for (ReplicaTask task : tasks) {
      if (task.id() > begunUpTo) {
        latestTask = Math.max(latestTask, task.id());
        Task work = Wire.decode(Task.class, task.work());
        queues
            .computeIfAbsent(laneOf(work), lane -> new TaskQueue(scope, lane.name, lane.slots))
            .add(_ -> runIfWanted(task.id(), work));
      }
    }
  }

  private static Lane laneOf(Task work) {
    String storage = work.storage();
    return switch (work) {
      case Copy copy -> new Lane(copy.lane, copy.handsOver() ? HAND_OVERS_AT_ONCE : 1, storage);
      case Verify _ -> new Lane(CopyScheduler.Kind.REPAIR.lane, 1, storage);
      case Inspect _ -> new Lane(CopyScheduler.Kind.INSPECTION.lane, INSPECTIONS_AT_ONCE, storage);
    };
  }

  /** For a heartbeat: the results that the leader has not yet acted on, and news of a top-up. */
  public List<ReplicaReport> reports() {
    List<ReplicaReport> all = new ArrayList<>(reports.values());
    long task = advanced.getAndSet(0);
    if (task != 0) {
      all.add(new ReplicaReport(task, Outcome.ADVANCED, ""));
    }
    return all;
  }

  private void runIfWanted(long id, Task task) {
    if (wanted.contains(id)) {
      scope.post(
          report -> {
            reports.put(id, report);
            if (task instanceof Copy copy && (copy.urgent || reports.size() == wanted.size())) {
              heartbeat.run();
            }
          },
          run(id, task));
    }
  }

  /** It must not throw, since its queue would then run nothing more. */
  private ReplicaReport run(long id, Task task) {
    try {
      return switch (task) {
        case Copy copy -> copy(id, copy);
        case Verify verify -> verify(id, verify);
        case Inspect inspect -> report(id, inspect(inspect));
      };
    } catch (IOException | RuntimeException | LinkageError e) {
      return new ReplicaReport(id, Outcome.FAILED, e.toString());
    }
  }

  private static ReplicaReport report(long id, Optional<String> problem) {
    return new ReplicaReport(
        id, problem.isEmpty() ? Outcome.DONE : Outcome.UNREADABLE, problem.orElse(""));
  }

  /** Reports a source that cannot be read, and throws if the copy cannot be written. */
  private ReplicaReport copy(long id, Copy work) throws IOException {
    DatasetDirectory from = store.directoryAt(work.from);
    DatasetDirectory to = store.directoryAt(work.to);
    if (work.keepsOffsets && hasIntactCopy(work.from.dataset, work.sources.getFirst())) {
      SavedFileName own = work.sources.getFirst().file.name();
      to.files().link(from.locationOf(own), to.locationOf(work.name));
      return report(id, Optional.empty());
    }
    SavedFileReader reader =
        SavedFileReader.outsideAnEpoch(scope, store, work.from, self, work.addresses, leader);
    if (work.urgent && !work.to.isShared()) {
      reader.pace(() -> advanced.set(id));
    }
    if (work.handsOver()) {
      reader.spreadByFile();
    }
    // A shared directory must exist, or a path that is not shared would silently take the file.
    if (!work.to.isShared()) {
      if (Holders.isController(self) || work.lane.equals(CopyScheduler.Kind.SPARE.lane)) {
        store.requireRoomFor(work.sources.stream().mapToLong(Source::bytes).sum());
      }
      to.files().makeDirectory(to.location());
    } else if (to.mayLackItsMount()) {
      throw new IOException(
          "a worker cannot see %s, which the command made; its machine and the workers need the same mount"
              .formatted(to.location()));
    }
    try (FileStore.Writer file = to.files().createIrreplaceable(to.locationOf(work.name))) {
      long end = 0;
      for (Source source : work.sources) {
        ReadAhead ahead = new ReadAhead(reader, source, work.partBytes);
        for (Manifest.Segment segment : source.segments) {
          writeZeros(file, work.keepsOffsets ? segment.offset() - end : 0);
          end = segment.end();
          Optional<byte[]> read = wanted.contains(id) ? ahead.next() : Optional.empty();
          if (read.isPresent()) {
            file.write(read.get());
          }
          SegmentSearch search = new SegmentSearch(reader, source.file, segment);
          boolean found =
              read.isPresent() || (wanted.contains(id) && append(id, search, work.partBytes, file));
          if (!wanted.contains(id)) {
            // Others are waiting behind it, and its directory may have been deleted.
            return new ReplicaReport(id, Outcome.FAILED, "it was withdrawn");
          } else if (!found) {
            return new ReplicaReport(
                id,
                Outcome.UNREADABLE,
                work.from.isShared()
                    ? from.locationOf(segment.file()) + " is missing or fails its checksum"
                    : "no good copy is within reach");
          }
        }
      }
      file.commit();
    }
    return report(id, Optional.empty());
  }

  private boolean hasIntactCopy(long dataset, Source source) {
    return source.file.holders().contains(self)
        && verify(0, new Verify(dataset, source)).outcome() == Outcome.DONE;
  }

  private static void writeZeros(OutputStream file, long bytes) throws IOException {
    byte[] zeros = new byte[(int) Math.min(bytes, Payload.CAPACITY)];
    for (long left = bytes; left > 0; left -= zeros.length) {
      file.write(zeros, 0, (int) Math.min(left, zeros.length));
    }
  }

  /** Returns whether all of the segment was found, and is still wanted. */
  private boolean append(long id, SegmentSearch whole, int partBytes, OutputStream file)
      throws IOException {
    Optional<List<SegmentSearch>> parts = whole.split(partBytes);
    for (SegmentSearch part : parts.orElse(List.of())) {
      Optional<InputStream> bytes = part.find();
      if (bytes.isEmpty() || !wanted.contains(id)) {
        return false;
      }
      bytes.get().transferTo(file);
      part.release();
    }
    return parts.isPresent();
  }

  private Optional<String> inspect(Inspect work) throws IOException {
    return Optional.of(
            work.inspection.findBad(store.directoryAt(new Place(0, work.location))).stream()
                .map(SavedFileName::fileName)
                .collect(Collectors.joining("\n")))
        .filter(names -> !names.isEmpty());
  }

  private ReplicaReport verify(long id, Verify work) {
    Manifest.SavedFile savedFile = work.source.file;
    int stripe = savedFile.stripeOf(self);
    try (FileStore.Reader file = store.onDisk(work.dataset).open(savedFile.name())) {
      if (stripe >= 0) {
        return new ReplicaReport(id, Outcome.DONE, StripeSums.ofStripe(savedFile, stripe, file));
      }
      byte[] buffer = new byte[Payload.CAPACITY];
      for (Manifest.Segment segment : work.source.segments) {
        if (!segment.isIntactIn(file, buffer)) {
          return report(id, Optional.of("its copy is corrupt"));
        }
      }
      return new ReplicaReport(
          id, Outcome.DONE, savedFile.isStriped() ? StripeSums.ofFullCopy(savedFile, file) : "");
    } catch (IOException | UncheckedIOException e) {
      return report(id, Optional.of(e.toString()));
    }
  }
}
