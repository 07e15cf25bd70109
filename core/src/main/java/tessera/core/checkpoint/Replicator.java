package tessera.core.checkpoint;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.Message.ReplicaReport;
import tessera.protocol.Message.ReplicaReport.Outcome;
import tessera.protocol.Message.ReplicaTask;
import tessera.protocol.Payload;
import tessera.protocol.Wire;
import tessera.protocol.spi.Scheduler;

/**
 * A worker's part in {@link tessera.core.coordinator.checkpoint.Rereplication}: it copies
 * checkpoint files to its own disk, and checks those that it has. It does one task at a time, and
 * holds a bounded part of one segment in memory. Runs on the event loop.
 */
public final class Replicator {
  /**
   * One task.
   *
   * @param segments those of the file that are still in use, in order
   * @param copyAs the name of the copy to make; empty to verify this worker's replica instead
   * @param addresses of the file's live holders, and of others that can relay a read
   */
  public record Work(
      long dataset,
      Manifest.CheckpointFile checkpointFile,
      List<Manifest.Segment> segments,
      Optional<CheckpointFileName> copyAs,
      Map<String, String> addresses,
      int partBytes) {}

  private final CheckpointStore store;
  private final String self;
  private final Scope scope;
  private final TaskQueue queue;
  private final Map<Long, ReplicaReport> reports = new TreeMap<>();
  private volatile Set<Long> wanted = Set.of();
  private long latestTask;

  public Replicator(Scheduler scheduler, CheckpointStore store, String self) {
    this.store = store;
    this.self = self;
    scope = new Scope(scheduler, _ -> {});
    queue = new TaskQueue(scope, "replicate", 1);
  }

  /** Takes the leader's list of open tasks. None is run twice, which would truncate its copy. */
  public void follow(List<ReplicaTask> tasks) {
    wanted = tasks.stream().map(ReplicaTask::id).collect(Collectors.toSet());
    reports.keySet().retainAll(wanted);
    long begunUpTo = latestTask;
    for (ReplicaTask task : tasks) {
      if (task.id() > begunUpTo) {
        latestTask = Math.max(latestTask, task.id());
        queue.add(_ -> runIfWanted(task));
      }
    }
  }

  /** The results that the leader has not yet acted on. */
  public List<ReplicaReport> reports() {
    return List.copyOf(reports.values());
  }

  private void runIfWanted(ReplicaTask task) {
    if (wanted.contains(task.id())) {
      ReplicaReport report = run(task);
      scope.post(() -> reports.put(task.id(), report));
    }
  }

  /** It must not throw, since the queue would then run nothing more. */
  private ReplicaReport run(ReplicaTask task) {
    try {
      Work work = Wire.decode(Work.class, task.work());
      Optional<String> problem =
          work.copyAs.isPresent() ? copy(work, work.copyAs.get()) : check(work);
      return new ReplicaReport(
          task.id(), problem.isEmpty() ? Outcome.DONE : Outcome.UNREADABLE, problem.orElse(""));
    } catch (IOException | RuntimeException e) {
      return new ReplicaReport(task.id(), Outcome.FAILED, e.toString());
    }
  }

  /** Returns why the source cannot be read, and throws if the copy cannot be written. */
  private Optional<String> copy(Work work, CheckpointFileName name) throws IOException {
    CheckpointDirectory directory = store.onDisk(work.dataset);
    CheckpointReader reader =
        CheckpointReader.outsideAnEpoch(scope, store, work.dataset, self, work.addresses);
    directory.files().makeDirectory(directory.location());
    try (FileStore.Writer file = directory.files().createUncached(directory.locationOf(name))) {
      for (Manifest.Segment segment : work.segments) {
        if (!transfer(work, reader, segment, file)) {
          return Optional.of("no good copy is within reach");
        }
      }
      file.commit();
    }
    return Optional.empty();
  }

  /** Returns whether all of the segment was found. */
  private static boolean transfer(
      Work work, CheckpointReader reader, Manifest.Segment segment, OutputStream file)
      throws IOException {
    Optional<List<Manifest.Segment>> parts =
        new SegmentParts(reader, work.checkpointFile, work.partBytes).of(segment);
    for (Manifest.Segment part : parts.orElse(List.of())) {
      SegmentSearch search = new SegmentSearch(reader, work.checkpointFile, part, _ -> {});
      Optional<InputStream> bytes = search.find();
      if (bytes.isEmpty()) {
        return false;
      }
      bytes.get().transferTo(file);
      search.release();
    }
    return parts.isPresent();
  }

  /** Returns what is wrong. A stripe has no checksum of its own, so only its length is checked. */
  private Optional<String> check(Work work) {
    CheckpointDirectory directory = store.onDisk(work.dataset);
    Manifest.CheckpointFile checkpointFile = work.checkpointFile;
    int stripe = checkpointFile.isStriped() ? checkpointFile.holders().indexOf(self) - 1 : -1;
    try (FileStore.Reader file =
        directory.files().open(directory.locationOf(checkpointFile.name()))) {
      boolean intact = true;
      if (stripe >= 0) {
        Stripes stripes =
            Stripes.across(checkpointFile.holders().size(), checkpointFile.cellBytes());
        long bytes = stripes.stripeBytes(stripe, checkpointFile.bytes());
        intact = bytes == 0 || file.read(bytes - 1, new byte[1], 0, 1) == 1;
      } else {
        byte[] buffer = new byte[Payload.CAPACITY];
        for (Manifest.Segment segment : work.segments) {
          intact &= passesChecksum(file, segment, buffer);
        }
      }
      return intact ? Optional.empty() : Optional.of("its copy is corrupt");
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }

  private static boolean passesChecksum(
      FileStore.Reader file, Manifest.Segment segment, byte[] buffer) throws IOException {
    CRC32C crc = new CRC32C();
    for (long at = segment.offset(); at < segment.end(); at += buffer.length) {
      int length = (int) Math.min(buffer.length, segment.end() - at);
      if (file.read(at, buffer, 0, length) < length) {
        return false;
      }
      crc.update(buffer, 0, length);
    }
    return (int) crc.getValue() == segment.crc();
  }
}
