package tessera.core.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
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
 * A worker's part in repairs: it copies checkpoint files to its own disk, and checks those that it
 * has. It also copies files into and out of backups. It does few tasks at a time, and each holds a
 * bounded part of one segment in memory. Runs on the event loop.
 */
public final class FileCopier {
  /** What the leader asks for. */
  public sealed interface Task {}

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
   * @param urgent whether a checkpoint or a publication is waiting for it
   */
  public record Copy(
      Place from,
      List<Source> sources,
      Place to,
      SavedFileName name,
      Map<String, String> addresses,
      int partBytes,
      boolean urgent)
      implements Task {}

  /** Compares this worker's copy of a file with its checksums. */
  public record Verify(long dataset, Source source) implements Task {}

  /** Looks at a job's directory in shared storage, for a leader that cannot. */
  public record Inspect(String location, Inspection inspection) implements Task {
    /** The report's problem is the bad files' names. Empty if the worker could not look. */
    static Optional<List<SavedFileName>> badFilesIn(ReplicaReport report) {
      Stream<String> names = report.problem().lines();
      return report.outcome() == Outcome.FAILED
          ? Optional.empty()
          : Optional.of(names.flatMap(name -> SavedFileName.parse(name).stream()).toList());
    }
  }

  /** A checkpoint waits for a listing, which must not wait for a sweep, a scrub or another job. */
  private static final int INSPECTIONS_AT_ONCE = 16;

  private final WorkerStore store;
  private final String self;
  private final Scope scope;
  private final TaskQueue repairs;

  /** Apart from repairs, which must not wait for a backup's store. */
  private final TaskQueue transfers;

  private final TaskQueue topUps;
  private final TaskQueue inspections;

  private final Map<Long, ReplicaReport> reports = new TreeMap<>();

  private volatile SavedFileReader.ThroughLeader leader =
      new SavedFileReader.ThroughLeader("", ConcurrentHashMap.newKeySet());

  /** The top-up that has fetched more since the last heartbeat, or 0. Its link may be slow. */
  private final AtomicLong advanced = new AtomicLong();

  private volatile Set<Long> wanted = Set.of();
  private long latestTask;

  public FileCopier(Scheduler scheduler, WorkerStore store, String self) {
    this.store = store;
    this.self = self;
    scope = new Scope(scheduler, _ -> {});
    repairs = new TaskQueue(scope, "replicate", 1);
    transfers = new TaskQueue(scope, "transfer", 1);
    topUps = new TaskQueue(scope, "top-up", 1);
    inspections = new TaskQueue(scope, "inspect", INSPECTIONS_AT_ONCE);
  }

  /** Takes the leader's list of open tasks. None is run twice, which would truncate its copy. */
  public void follow(Message.Directive directive) {
    List<ReplicaTask> tasks = directive.replicaTasks();
    leader = new SavedFileReader.ThroughLeader(directive.leader(), leader.onlyWayTo());
    wanted = tasks.stream().map(ReplicaTask::id).collect(Collectors.toSet());
    reports.keySet().retainAll(wanted);
    long begunUpTo = latestTask;
    for (ReplicaTask task : tasks) {
      if (task.id() > begunUpTo) {
        latestTask = Math.max(latestTask, task.id());
        Task work = Wire.decode(Task.class, task.work());
        queueFor(work).add(_ -> runIfWanted(task.id(), work));
      }
    }
  }

  private TaskQueue queueFor(Task work) {
    return switch (work) {
      case Copy copy when copy.urgent -> topUps;
      case Copy copy when copy.from.isShared() || copy.to.isShared() -> transfers;
      case Copy _, Verify _ -> repairs;
      case Inspect _ -> inspections;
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
      scope.post(report -> reports.put(id, report), run(id, task));
    }
  }

  /** It must not throw, since its queue would then run nothing more. */
  private ReplicaReport run(long id, Task task) {
    try {
      return switch (task) {
        case Copy copy -> copy(id, copy);
        case Verify verify -> report(id, verify(verify));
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
    SavedFileReader reader =
        SavedFileReader.outsideAnEpoch(scope, store, work.from, self, work.addresses, leader);
    if (work.urgent) {
      reader.pace(() -> advanced.set(id));
    }
    // A shared directory must exist, or a path that is not shared would silently take the file.
    if (!work.to.isShared()) {
      to.files().makeDirectory(to.location());
    } else if (to.mayLackItsMount()) {
      throw new IOException(
          "a worker cannot see %s, which the command made; its machine and the workers need the same mount"
              .formatted(to.location()));
    }
    try (FileStore.Writer file = to.files().createIrreplaceable(to.locationOf(work.name))) {
      for (Source source : work.sources) {
        for (Manifest.Segment segment : source.segments) {
          if (work.urgent && !wanted.contains(id)) {
            // Its next attempt is waiting behind it.
            return new ReplicaReport(id, Outcome.FAILED, "it was withdrawn");
          }
          SegmentSearch search = new SegmentSearch(reader, source.file, segment);
          if (!append(search, work.partBytes, file)) {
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

  /** Returns whether all of the segment was found. */
  private static boolean append(SegmentSearch whole, int partBytes, OutputStream file)
      throws IOException {
    Optional<List<SegmentSearch>> parts = whole.split(partBytes);
    for (SegmentSearch part : parts.orElse(List.of())) {
      Optional<InputStream> bytes = part.find();
      if (bytes.isEmpty()) {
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

  /** Returns what is wrong. A stripe has no checksum of its own, so only its length is checked. */
  private Optional<String> verify(Verify work) {

    Manifest.SavedFile savedFile = work.source.file;
    int stripe = savedFile.stripeOf(self);
    try (FileStore.Reader file = store.onDisk(work.dataset).open(savedFile.name())) {
      boolean intact = true;
      if (stripe >= 0) {
        long bytes = savedFile.stripes().stripeBytes(stripe, savedFile.bytes());
        intact = bytes == 0 || file.read(bytes - 1, new byte[1], 0, 1) == 1;
      } else {
        byte[] buffer = new byte[Payload.CAPACITY];
        for (Manifest.Segment segment : work.source.segments) {
          intact &= segment.isIntactIn(file, buffer);
        }
      }
      return intact ? Optional.empty() : Optional.of("its copy is corrupt");
    } catch (IOException | UncheckedIOException e) {
      return Optional.of(e.toString());
    }
  }
}
