package tessera.core.checkpoint;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.core.shuffle.EpochContext;
import tessera.core.step.Snapshot;
import tessera.core.store.ReplicaSet;
import tessera.core.store.WorkerStore;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochMessage.MissingCopy;
import tessera.protocol.EpochMessage.SavedFileReport;
import tessera.protocol.Failure;
import tessera.protocol.Payload;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;
import tessera.protocol.spi.Scheduler;

/**
 * A worker's side of the checkpoint protocol, which {@link
 * tessera.core.coordinator.checkpoint.CheckpointState} describes. It writes this worker's
 * checkpoint file in the background, and reports to its parent in the command tree once its whole
 * subtree has done so. If a write fails and no spare holder can take it, it is retried until it
 * succeeds or the epoch ends, and the snapshots stay pinned meanwhile. Runs on the event loop.
 */
public final class CheckpointParticipant {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final CompletableFuture<Boolean> NOTHING = CompletableFuture.completedFuture(true);
  private static final int POLLS_PER_STEP = 12;

  /** Linux counts idle time in units of 10 ms. */
  private static final Duration MIN_POLL = Duration.ofMillis(30);

  /** After a shorter step, one needless poll would cost too large a part of the next. */
  private static final Duration MIN_YIELDING_STEP = Duration.ofMillis(150);

  /** Separate from the epoch's scope, so that a recovery need not wait for a slow disk. */
  private final Scope scope;

  private final EpochContext context;
  private final Scheduler scheduler;
  private final UploadChannel uploads;
  private final OutsideHolders outside;
  private final SpareHolders spares;
  private final EarlierFiles earlier;
  private final TaskQueue packing;
  private final List<byte[]> reports = new ArrayList<>();
  private final List<MissingCopy> missing = new ArrayList<>();
  private boolean readsInPlace;
  private int reporters;

  /**
   * The packing, or on one thread the write, that no step has yielded to yet. Belongs to the steps'
   * task.
   */
  private CompletableFuture<Boolean> unawaited = NOTHING;

  private volatile String problem = "";

  public CheckpointParticipant(
      EpochContext context, WorkerStore store, Scheduler scheduler, Consumer<Failure> onFailure) {
    this.context = context;
    this.scheduler = scheduler;
    scope = new Scope(scheduler, onFailure);
    outside = new OutsideHolders(context.plan().members(), store);
    uploads = new UploadChannel(scope, context, store, outside);
    spares = new SpareHolders(context, context.plan().spec().savesOnWorkers(), outside);
    earlier = new EarlierFiles(scope, scheduler, store.onDisk(context.plan().job()));
    packing = new TaskQueue(scope, "pack", context.member().threads());
  }

  /** Connects to the holders ahead of the first checkpoint. */
  public void warm() {
    ReplicaSet holders = spares.usual;
    Stream.concat(holders.copies().stream(), holders.striped().stream())
        .distinct()
        .filter(holder -> holder > context.self())
        .forEach(context.streams()::warm);
  }

  /** Why the checkpoint in flight is delayed, or empty. */
  public String problem() {
    return problem;
  }

  /**
   * Between steps, on their task: saves the snapshots, and releases them.
   *
   * @param replaceable whether they could be computed again. If not they are never striped, since a
   *     third lost disk is ten times as likely to destroy stripes as copies
   * @param inPlace whether this worker still reads the files of the checkpoint that it restored
   */
  public void save(
      EpochMessage.Save save, List<Snapshot> snapshots, boolean replaceable, boolean inPlace) {
    long checkpoint = save.checkpoint();
    uploads.replaceable = replaceable;
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    // A serving job saves a little at a time, and more tasks would only delay it.
    unawaited = replaceable && context.member().threads() > 1 ? pack(snapshots) : written;
    scope.start(
        "save",
        () -> {
          spares.relieve(save.laggards());
          var expected = save.earlier().getOrDefault(context.self(), List.of());
          var listing = earlier.lookFor(expected);
          SavedFileReport report = writeUntilDurable(save, replaceable, snapshots);
          snapshots.forEach(each -> each.unpin().run());
          written.complete(true);
          byte[] encoded = Wire.encode(SavedFileReport.class, report);
          Optional<List<SavedFileName>> answer = earlier.awaitMissing(listing, replaceable);
          List<MissingCopy> gone =
              answer
                  .orElseGet(() -> expected.stream().map(EpochMessage.ExpectedFile::name).toList())
                  .stream()
                  .map(file -> new MissingCopy(context.self(), file, answer.isPresent()))
                  .toList();
          scope.post(
              () ->
                  received(
                      new EpochMessage.FilesDurable(checkpoint, List.of(encoded), gone, inPlace)));
        });
  }

  /** Packs on all threads. What is left after that mostly waits for links and disks. */
  private CompletableFuture<Boolean> pack(List<Snapshot> snapshots) {
    CompletableFuture<Boolean> packed = new CompletableFuture<>();
    AtomicInteger left = new AtomicInteger(snapshots.size());
    for (Snapshot snapshot : snapshots) {
      packing.add(
          _ -> {
            snapshot.content().prepare();
            if (left.decrementAndGet() == 0) {
              packed.complete(true);
            }
          });
    }
    return snapshots.isEmpty() ? NOTHING : packed;
  }

  /**
   * From a step's task, before its work: lets a checkpoint that was just begun have the processors
   * first. Sharing them would take as long in all, and the checkpoint twice as long. The step
   * starts as soon as half a core is idle, so it does not wait for a disk or a network.
   *
   * @param stepNanos how long the previous step took. The wait is at most twice that
   */
  public void yieldToCheckpoint(long stepNanos) {
    CompletableFuture<Boolean> written = unawaited;
    unawaited = NOTHING;
    if (stepNanos < MIN_YIELDING_STEP.toNanos()) {
      return;
    }
    long pollNanos = Math.max(stepNanos / POLLS_PER_STEP, MIN_POLL.toNanos());
    for (long poll = 0; poll < 2 * stepNanos / pollNanos && !written.isDone(); poll++) {
      long idleBefore = scheduler.idleProcessorNanos();
      CompletableFuture<Boolean> woken = written.copy();
      scheduler.schedule(Duration.ofNanos(pollNanos), () -> woken.complete(true));
      context.scope().await(woken);
      if (scheduler.idleProcessorNanos() - idleBefore >= pollNanos / 2) {
        return;
      }
    }
  }

  /**
   * From a step's task: writes this worker's file of a published table, and returns once it is
   * durable. It goes to the workers' disks as whole copies, wherever the job's checkpoints go.
   */
  public SavedFileReport writeOnWorkers(long dataset, List<Snapshot> segments) throws IOException {
    var writing = writing(dataset, new SpareHolders(context, /* workersDisks= */ true, outside));
    SavedFileName file = new SavedFileName(dataset, context.self());
    Optional<SavedFileReport> report = Optional.empty();
    for (int restarts = 0; report.isEmpty(); restarts++) {
      report =
          new CheckpointWriter(writing, file, /* mayStripe= */ false, restarts).write(segments);
    }
    problem = "";
    return report.get();
  }

  /** Takes the report of a child's subtree, or this worker's own. */
  public void received(EpochMessage.FilesDurable durable) {
    reports.addAll(durable.reports());
    missing.addAll(durable.missing());
    readsInPlace |= durable.readsInPlace();
    if (++reporters > context.children().length) {
      var subtree =
          new EpochMessage.FilesDurable(
              durable.checkpoint(), List.copyOf(reports), List.copyOf(missing), readsInPlace);
      context.streams().send(context.parent(), subtree);
      reports.clear();
      missing.clear();
      readsInPlace = false;
      reporters = 0;
    }
  }

  public void received(int writer, EpochMessage.Append append, Payload bytes) {
    uploads.received(writer, append, bytes);
  }

  public void received(EpochMessage.OtherHolders others) {
    outside.offer(others.workers());
  }

  public void received(EpochMessage.Appended appended) {
    uploads.received(appended);
  }

  /** Stops writing. Nothing may be received afterwards. */
  public void close() {
    scope.abort();
    var _ = scope.ended().thenRun(() -> scheduler.start("discard", uploads::discardUnfinished));
  }

  private SavedFileReport writeUntilDurable(
      EpochMessage.Save save, boolean mayStripe, List<Snapshot> snapshots) {

    CheckpointWriter.Context writing = writing(context.plan().job(), spares);
    for (int restarts = 0; ; restarts++) {
      try {
        Optional<SavedFileReport> report =
            new CheckpointWriter(writing, nameOf(save, restarts), mayStripe, restarts)
                .write(snapshots);
        if (report.isPresent()) {
          problem = "";
          return report.get();
        }
      } catch (IOException | UncheckedIOException e) {
        problem = String.valueOf(e.getMessage());
        scope.sleep(RETRY_DELAY);
      }
    }
  }

  /**
   * In shared storage each attempt has a name of its own: the store may carry out a request that
   * timed out, such as the deletion of a failed attempt's file, at any later time. A worker's disk
   * works in order, and there a new name would only pile up the failed attempts' good copies.
   */
  private SavedFileName nameOf(EpochMessage.Save save, int restarts) {
    int members = context.plan().members().size();
    int attempt = spares.workersDisks ? 0 : restarts % (SavedFileName.WRITERS / members);
    return new SavedFileName(save.checkpoint(), context.self() + attempt * members, save.fork());
  }

  private CheckpointWriter.Context writing(long dataset, SpareHolders holders) {
    return new CheckpointWriter.Context(
        scope, scheduler, context.plan(), dataset, uploads, holders, why -> problem = why);
  }
}
