package tessera.core.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.rpc.RequestClient;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.spi.LocalDisk;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.core.task.Ticks;
import tessera.protocol.Failure;
import tessera.protocol.Message;
import tessera.protocol.Message.ReplicaReport;
import tessera.protocol.Payload;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.SavedFileName;
import tessera.protocol.spi.Network.Connection;
import tessera.protocol.spi.Scheduler;

/**
 * The checkpoint files on one worker's disk, or on a controller's. It serves reads of them, during
 * and between epochs, and deletes those that the leader no longer needs (a <em>sweep</em>). A sweep
 * also finds files that are gone, and a disk that has failed or hangs. Runs on the event loop.
 */
public final class WorkerStore {
  /** Within the state directory. */
  public static final String DIRECTORY = "checkpoint-files";

  private static final Logger LOG = LoggerFactory.getLogger(WorkerStore.class);
  private static final int READS_AT_ONCE = 4;

  /** A stale writer can leave a checkpoint file after the sweep that was meant for it. */
  private static final int DIRECTIVES_BETWEEN_SWEEPS = 20;

  /** Keeps heartbeats small. Each sweep reports the next ones. */
  private static final int MAX_REPORTED_MISSING = 256;

  private static final int HUNG_TICKS = 60 * Ticks.PER_SECOND;

  private static final int TICKS_BETWEEN_PROBES = Ticks.PER_SECOND;

  private static final long RESERVED_BYTES = 256 << 20;

  private static final ReplicaReport UNLISTED =
      new ReplicaReport(0, ReplicaReport.Outcome.UNLISTED, "");

  /** The answer to a {@link Request.ReadRange}. */
  record Fetched(Reply reply, Payload bytes) {}

  private record Kept(long dataset, SavedFileName file) {}

  private final FileStore files;
  private final LocalDisk disk;
  private final String root;
  private final Scope scope;
  private final TaskQueue reads;
  private final RequestClient requests;
  private final ReadRelay relay;
  private final IncomingFiles incoming;
  private final Scheduler scheduler;
  private List<Message.Retention> swept = List.of();
  private int directivesSinceSweep = DIRECTIVES_BETWEEN_SWEEPS;
  private boolean sweeping;
  private int sweepTicks;
  private int ticksSinceProbe;
  private volatile List<ReplicaReport> missing = List.of(UNLISTED);
  private volatile String readProblem = "";

  private final Set<SavedFileName> failedReads =
      new ConcurrentSkipListSet<>(Comparator.comparing(SavedFileName::fileName));

  // Only the sweep's task uses these.
  private int nextProbed;
  private int nextReported;

  public WorkerStore(Environment environment, RequestClient requests, String stateDirectory) {
    files = environment.files();
    disk = environment.disk();
    scheduler = environment.scheduler();
    root = stateDirectory + "/" + DIRECTORY;
    scope = new Scope(scheduler, failure -> LOG.warn("{}: {}", root, failure.message()));
    reads = new TaskQueue(scope, "fetch", READS_AT_ONCE);
    this.requests = requests;
    incoming = new IncomingFiles(scope, this::onDisk);
    relay = new ReadRelay(requests, Integer.MAX_VALUE);
  }

  public DatasetDirectory directoryAt(FileCopier.Place place) {
    return place.isShared() ? new DatasetDirectory(files, place.shared()) : onDisk(place.dataset());
  }

  /** From any thread: asks another worker for part of a file. */
  CompletableFuture<Fetched> fetch(String address, Request.ReadRange read) {
    CompletableFuture<Fetched> fetched = new CompletableFuture<>();
    scheduler.post(
        () ->
            requests.askForPayload(
                address, read, (reply, bytes) -> fetched.complete(new Fetched(reply, bytes))));
    return fetched;
  }

  /**
   * From any thread: reads on a task that no epoch waits for. The result is empty if that takes too
   * long.
   */
  CompletableFuture<Optional<List<Payload>>> readLocally(
      Duration patience, Callable<List<Payload>> read) {
    // Emptied when the read ends, so that the timer keeps no bytes alive.
    Queue<CompletableFuture<Optional<List<Payload>>>> waiting = new ConcurrentLinkedQueue<>();
    CompletableFuture<Optional<List<Payload>>> outcome = new CompletableFuture<>();
    waiting.add(outcome);
    scheduler.schedule(patience, () -> waiting.forEach(late -> late.complete(Optional.empty())));
    scheduler.start(
        "read",
        () -> {
          try {
            outcome.complete(Optional.of(read.call()));
          } catch (Exception | OutOfMemoryError e) {
            outcome.completeExceptionally(e);
          }
          waiting.clear();
        });
    return outcome;
  }

  /** Answers from this worker's disk, or relays the request to the holder. */
  public void serve(Connection asker, long id, Request.ReadRange read) {
    if (read.onward().isEmpty()) {
      BiConsumer<Reply, Payload> answer = ReadRelay.answering(asker, id);
      reads.add(_ -> scope.post(found -> answer.accept(found.reply, found.bytes), read(read)));
    } else {
      relay.serve(asker, id, read);
    }
  }

  /** Writes part of a file for another worker's executor. */
  public void append(Request.AppendRange append, Consumer<Reply> answer) {
    incoming.append(append, answer);
  }

  /** Asks another worker to do that. */
  public void appendOn(String address, Request.AppendRange append, Consumer<Reply> answer) {
    requests.ask(address, append, answer);
  }

  /** Deletes, in the background, the files that the directive does not retain. */
  public void sweep(Message.Directive directive) {
    List<Message.Retention> kept = directive.datasets();
    boolean due = !kept.equals(swept) || ++directivesSinceSweep > DIRECTIVES_BETWEEN_SWEEPS;
    if (sweeping || !due) {
      return;
    }
    incoming.forget(id -> isGone(id, kept, directive.horizon()));
    sweeping = true;
    swept = kept;
    directivesSinceSweep = 0;
    sweepTicks = 0;
    boolean probes = ticksSinceProbe >= TICKS_BETWEEN_PROBES;
    ticksSinceProbe = probes ? 0 : ticksSinceProbe;
    scope.start("sweep", () -> sweep(kept, directive.horizon(), probes), () -> sweeping = false);
  }

  /** From any thread: has the next sweep report a file that could not be read. */
  public void readFailed(SavedFileName file) {
    failedReads.add(file);
  }

  public void tick() {
    sweepTicks = Math.min(sweepTicks + 1, HUNG_TICKS);
    ticksSinceProbe = Math.min(ticksSinceProbe + 1, TICKS_BETWEEN_PROBES);
  }

  /** Why the disk cannot be read, in words that follow the worker's name; or empty. */
  public String readProblem() {
    return sweeping && sweepTicks == HUNG_TICKS
        ? "has had no answer from its disk for a minute"
        : readProblem;
  }

  /** Some of the files that the last sweep should have found, and did not. */
  public List<ReplicaReport> missing() {
    return readProblem().isEmpty()
        ? missing
        : List.of(new ReplicaReport(0, ReplicaReport.Outcome.DISK_UNREADABLE, ""));
  }

  /**
   * On a task, before a copy that must not crowd out what the disk is there for. Throws unless as
   * much would stay free as saved files then take, and {@link #RESERVED_BYTES} at least.
   */
  void requireRoomFor(long bytes) throws IOException {
    long held = bytes;
    for (FileStore.Entry dataset : files.list(root)) {
      held += files.list(dataset.location()).stream().mapToLong(FileStore.Entry::bytes).sum();
    }
    long reserved = Math.max(RESERVED_BYTES, held);
    if (disk.freeBytes() - bytes < reserved) {
      throw new IOException("it keeps %d MiB of its disk free".formatted(reserved >> 20));
    }
  }

  public DatasetDirectory onDisk(long job) {
    return new DatasetDirectory(files, root + "/" + Long.toHexString(job));
  }

  /** On a task. It must not throw, since its queue would lose a slot for as long as it lives. */
  private Fetched read(Request.ReadRange range) {
    try (FileStore.Reader file = onDisk(range.dataset()).open(range.file())) {
      Payload bytes =
          DatasetDirectory.read(file, range.offset(), range.length())
              .orElseThrow(EOFException::new);
      return new Fetched(new Reply.Accepted(), bytes);
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot read the file {}: {}", range.file().fileName(), e.toString());
      return new Fetched(
          new Reply.Refused(new Failure(Failure.Kind.STORAGE, e.toString(), "")), Payload.NONE);
    }
  }

  /** On a task. A file that cannot be deleted must not hide one that is missing. */
  private void sweep(List<Message.Retention> kept, long horizon, boolean probes) {
    List<FileStore.Entry> directories;
    try {
      directories = files.list(root);
    } catch (IOException | UncheckedIOException e) {
      readProblem = "cannot read its disk: " + e.getMessage();
      return;
    }
    List<SavedFileName> absent = new ArrayList<>(failedReads);
    absent.forEach(failedReads::remove);
    List<Kept> present = new ArrayList<>();
    for (Message.Retention each : kept) {
      Set<SavedFileName> unseen = new LinkedHashSet<>(sweep(each));
      absent.addAll(unseen);
      each.keep().stream()
          .filter(file -> !unseen.contains(file))
          .forEach(file -> present.add(new Kept(each.dataset(), file)));
    }
    // A listing may come from memory, long after the disk has died.
    if (probes
        && !present.isEmpty()
        && !isReadable(present.get(Math.floorMod(nextProbed++, present.size())))) {
      present.stream().filter(each -> !isReadable(each)).forEach(each -> absent.add(each.file));
    }
    Collections.rotate(absent, -nextReported);
    nextReported += MAX_REPORTED_MISSING;
    Stream<ReplicaReport> named =
        absent.stream()
            .limit(MAX_REPORTED_MISSING)
            .map(file -> new ReplicaReport(0, ReplicaReport.Outcome.MISSING, file.fileName()));
    missing =
        Stream.concat(named, Stream.of(UNLISTED).filter(_ -> absent.size() > MAX_REPORTED_MISSING))
            .toList();
    readProblem = "";
    for (FileStore.Entry entry : directories) {
      if (entry.name().matches("[0-9a-f]{1,15}")) {
        long id = Long.parseLong(entry.name(), 16);
        if (isGone(id, kept, horizon)) {
          remove(id);
        }
      }
    }
  }

  private static boolean isGone(long dataset, List<Message.Retention> kept, long horizon) {
    return dataset < horizon && kept.stream().noneMatch(each -> each.dataset() == dataset);
  }

  /** Returns the files to keep that cannot be found. */
  private List<SavedFileName> sweep(Message.Retention kept) {
    DatasetDirectory directory = onDisk(kept.dataset());
    try {
      return directory.sweep(kept.deletableBefore(), kept.keep());
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("cannot sweep {}: {}", directory.location(), e.toString());
    }
    try {
      return directory.missing(kept.keep());
    } catch (IOException | UncheckedIOException _) {
      return kept.keep();
    }
  }

  private void remove(long dataset) {
    try {
      onDisk(dataset).remove();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("cannot remove {}: {}", onDisk(dataset).location(), e.toString());
    }
  }

  private boolean isReadable(Kept kept) {
    try (FileStore.Reader file = onDisk(kept.dataset).open(kept.file)) {
      var _ = file.read(0, new byte[1], 0, 1);
      return true;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }
}
