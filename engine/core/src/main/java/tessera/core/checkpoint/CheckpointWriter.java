package tessera.core.checkpoint;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.checkpoint.UploadChannel.Upload;
import tessera.core.step.Snapshot;
import tessera.core.store.ReplicaSet;
import tessera.core.store.Stripes;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage.ChainChange;
import tessera.protocol.EpochMessage.SavedFileReport;
import tessera.protocol.EpochPlan;
import tessera.protocol.Fault;
import tessera.protocol.Payload;
import tessera.protocol.SavedFileName;
import tessera.protocol.spi.Scheduler;

/**
 * One attempt to make a checkpoint file durable. Runs on the task that saves. The file has a
 * <em>slot</em> for each copy or stripe, and is durable once each slot has one finished {@link
 * Upload} to some holder.
 *
 * <pre>
 * planned --a pass over the snapshots--> sending --the last append is answered--> durable
 *                                           |--the holder cannot write--> a hedge is planned
 *                                           `--it holds up the others---> a hedge is planned
 * </pre>
 *
 * <p>A hedged upload goes to a spare holder, and whichever upload of a slot finishes first is
 * reported (a hedged request: Dean and Barroso, "The Tail at Scale"). So a healthy cluster sends no
 * extra byte, and the report names only holders that have synced. The writer's own disk is a holder
 * like any other. If there is no spare, the attempt ends, and the next has fewer stripes. If there
 * is no spare and no stripe to drop, it leaves the copy of a stuck holder to the leader, provided
 * that a disk outside the epoch can take it. Otherwise it goes on waiting until a new attempt could
 * do without that holder, and looks again whenever the wait has doubled. {@code
 * verification/faults/model/hedging.pml} checks these rules.
 */
final class CheckpointWriter {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);

  /**
   * A holder is slow once it has held the write up for this many times as long as the rest took.
   */
  private static final int PATIENCE_FACTOR = 2;

  /** But never before this long, and the time that its bytes would take at 25 MB/s. */
  private static final long MIN_PATIENCE_NANOS = Duration.ofMillis(100).toNanos();

  private static final int PATIENCE_NANOS_PER_BYTE = 40;

  /** A holder that answers nothing for this long beyond that time is slow, even if all are. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int FREE_RESTARTS = 3;
  private static final int MAX_DOUBLINGS = 10;

  /** {@code status} names a holder that has held the write up for this long. */
  private static final long REPORTED_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration POLL = Duration.ofMillis(20);

  /**
   * The writer pauses while most holders have more appends than this unanswered. Further ones would
   * only wait in memory, which is slow to touch for the first time.
   */
  private static final int CHUNKS_TO_KEEP_BUSY = 8;

  /** Appends that may be unanswered because a few holders lag: 12 MiB, to all of them together. */
  private static final int CHUNKS_AHEAD = 96;

  /** Stripes may be up to 48 MiB ahead, so that one busy holder does not stop the others. */
  private static final int MAX_CHUNKS_AHEAD = 384;

  /** But by no more than this fraction of the writer's heap. */
  private static final int HEAP_FRACTION = 32;

  private static final int MIN_CHUNKS_AHEAD = 32;

  /**
   * No cell is larger than a neighbour's window, which tests shrink so that small files are striped
   * too.
   */
  private static final int MIN_CELL_BYTES = 16;

  /** What all the attempts of one worker in one epoch share. */
  record Context(
      Scope scope,
      Scheduler scheduler,
      EpochPlan plan,
      long dataset,
      UploadChannel uploads,
      SpareHolders spares,
      Consumer<String> delayed) {}

  /** Unwinds a pass when the file must be placed differently. */
  private static final class Restart extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** One copy or stripe. The first upload is to its usual holder, and the rest are hedges. */
  private record Slot(int index, List<Upload> uploads) {
    Upload latest() {
      return uploads.getLast();
    }

    Optional<Upload> winner() {
      for (Upload upload : uploads) {
        if (upload.isDurable()) {
          return Optional.of(upload);
        }
      }
      return Optional.empty();
    }

    boolean isDone() {
      return winner().isPresent();
    }
  }

  private final Context context;
  private final Scope scope;
  private final SpareHolders spares;
  private final SavedFileName file;
  private final boolean mayStripe;
  private final int restarts;
  private final ReplicaSet holders;
  private final Stripes stripes;
  private final long begunNanos;

  /** Empty until the first row has shown whether the file is large enough for stripes. */
  private final List<Slot> slots = new ArrayList<>();

  private final List<Upload> planned = new ArrayList<>();
  private final List<Upload> sending = new ArrayList<>();
  private volatile CompletableFuture<Boolean> news = new CompletableFuture<>();
  private volatile boolean timerSet;
  private boolean striped;
  private int rowsAhead;

  CheckpointWriter(Context context, SavedFileName file, boolean mayStripe, int restarts) {
    this.context = context;
    this.file = file;
    this.mayStripe = mayStripe;
    this.restarts = restarts;
    scope = context.scope;
    spares = context.spares;
    holders = spares.place(mayStripe);
    int cellBytes = Math.clamp(context.plan.windowBytes(), MIN_CELL_BYTES, Payload.CAPACITY);
    stripes =
        holders.striped().isEmpty()
            ? new Stripes(1, Payload.CAPACITY)
            : Stripes.across(holders.striped().size(), cellBytes);
    begunNanos = scope.nowNanos();
  }

  /**
   * Returns once the file is durable. An empty result means that the caller should retry at once,
   * on other holders. A file without content is never written.
   *
   * @throws IOException if a holder cannot write, and no other can take its place
   */
  Optional<SavedFileReport> write(List<Snapshot> snapshots) throws IOException {
    try {
      List<ChainChange> changes = pass(snapshots);
      while (true) {
        await(slot -> planned.isEmpty() && !slot.isDone());
        if (slots.stream().allMatch(Slot::isDone)) {
          return Optional.of(report(changes));
        }
        if (!pass(snapshots).equals(changes)) {
          throw new IllegalStateException("a snapshot gave other bytes when it was written again");
        }
      }
    } catch (Restart _) {
      return Optional.empty();
    }
  }

  /** Sends the checkpoint file to the planned uploads; the first pass plans them itself. */
  private List<ChainChange> pass(List<Snapshot> snapshots) throws IOException {
    sending.addAll(planned);
    planned.clear();
    List<ChainChange> changes = new CheckpointEncoder(stripes, this::send).encode(snapshots);
    sending.clear();
    return changes;
  }

  private void send(CheckpointEncoder.Row row) throws IOException {
    if (slots.isEmpty()) {
      layOut(!row.isLast() && !holders.striped().isEmpty());
    }
    for (Slot slot : slots) {
      Upload upload = slot.latest();
      if (sending.contains(upload)) {
        for (CheckpointEncoder.Chunk chunk :
            isWhole(slot) ? row.whole() : List.of(row.cell(slot.index - 1))) {
          upload.append(context.dataset, file, chunk, this::wake);
        }
      }
    }
    if (!row.isLast()) {
      await(
          slot ->
              sending.contains(slot.latest())
                  && (slot.latest().unanswered() > rowsAhead * chunksPerRow(slot)
                      || (isBusy(slot) && mostAreBusy())));
    }
  }

  private boolean isBusy(Slot slot) {
    return sending.contains(slot.latest()) && slot.latest().unanswered() > CHUNKS_TO_KEEP_BUSY;
  }

  private boolean mostAreBusy() {
    int busy = 0;
    for (Slot slot : slots) {
      busy += isBusy(slot) ? 1 : 0;
    }
    return 2 * busy > slots.size();
  }

  private void layOut(boolean asStripes) {
    striped = asStripes;
    for (int holder : striped ? holders.striped() : holders.copies()) {
      sending.add(context.uploads.new Upload(holder));
      slots.add(new Slot(slots.size(), new ArrayList<>(List.of(sending.getLast()))));
    }
    long heapChunks =
        context.plan.executors().get(file.writer() % context.plan.members().size()).heapBytes()
            / HEAP_FRACTION
            / Payload.CAPACITY;
    int chunks =
        Math.clamp(heapChunks, MIN_CHUNKS_AHEAD, striped ? MAX_CHUNKS_AHEAD : CHUNKS_AHEAD);
    rowsAhead = chunks / slots.stream().mapToInt(this::chunksPerRow).sum();
  }

  private boolean isWhole(Slot slot) {
    return !striped || slot.index == 0;
  }

  private int chunksPerRow(Slot slot) {
    return isWhole(slot) ? stripes.width() : 1;
  }

  /**
   * Waits until no slot is blocking. Time counts against a holder only while half of the slots have
   * nothing outstanding: otherwise it is the writer that is slow, or everyone. But several disks
   * may hang at once, so a long silence counts in any case.
   */
  private void await(Predicate<Slot> blocking) throws IOException {
    while (true) {
      // Before looking, so that no answer is missed.
      news = new CompletableFuture<>();
      for (Slot slot : List.copyOf(slots)) {
        review(slot);
      }
      List<Upload> awaited = new ArrayList<>();
      int idle = 0;
      for (Slot slot : slots) {
        if (blocking.test(slot)) {
          awaited.add(slot.latest());
        }
        idle += slot.isDone() || slot.latest().unanswered() == 0 ? 1 : 0;
      }
      if (awaited.isEmpty()) {
        return;
      }
      boolean heldUp = 2 * idle >= slots.size();
      awaitNews(awaited, heldUp);
    }
  }

  private void awaitNews(List<Upload> awaited, boolean heldUp) {
    setTimer();
    long fromNanos = scope.nowNanos();
    scope.await(news);
    // A longer wait means that this process was paused.
    long nanos = Math.min(scope.nowNanos() - fromNanos, 2 * POLL.toNanos());
    for (Upload upload : awaited) {
      upload.heldUpNanos += heldUp ? nanos : 0;
      upload.silentNanos = upload.answeredNanos >= fromNanos ? 0 : upload.silentNanos + nanos;
    }
  }

  private void review(Slot slot) throws IOException {
    Upload upload = slot.latest();
    if (slot.isDone()) {
      planned.remove(upload);
      sending.remove(upload);
    } else if (upload.hasFailed()) {
      avoid(upload, "cannot write");
      if (!replace(slot)) {
        throw giveUp(upload);
      }
    } else if (isOverdue(upload) || upload.heldUpNanos > patienceWith(upload)) {
      if (upload.lateAtNanos == 0) {
        avoid(upload, "is slow to write");
      }
      upload.lateAtNanos = Math.max(1, upload.heldUpNanos);
      if (!replace(slot) && upload.overdue) {
        context.delayed.accept(
            spares.workersDisks
                ? spares.nameOf(upload.holder())
                    + " is slow to write, and no other worker can take its copy"
                : "its store is slow to write");
      }
    }
  }

  private static boolean isOverdue(Upload upload) {
    long bytesNanos = PATIENCE_NANOS_PER_BYTE * upload.sentBytes;
    upload.overdue |=
        upload.silentNanos > SILENCE_NANOS + bytesNanos
            || (upload.lateAtNanos > 0 && upload.heldUpNanos > REPORTED_DELAY_NANOS);
    return upload.overdue;
  }

  private void avoid(Upload upload, String reason) {
    spares.avoid(upload);
    LOG.info(
        "{} {} checkpoint file {}; looking for another holder",
        spares.nameOf(upload.holder()),
        reason,
        file.fileName());
  }

  /** Each restart past the first few needs twice the wait, or a slow write might never finish. */
  private boolean mayRestartFor(Upload upload) {
    return restarts < FREE_RESTARTS
        || upload.heldUpNanos > MIN_PATIENCE_NANOS << Math.min(restarts, MAX_DOUBLINGS);
  }

  private long patienceWith(Upload upload) {
    if (upload.lateAtNanos > 0) {
      return 2 * upload.lateAtNanos;
    }
    return Math.max(
        MIN_PATIENCE_NANOS + PATIENCE_NANOS_PER_BYTE * upload.sentBytes,
        PATIENCE_FACTOR * (scope.nowNanos() - begunNanos - upload.heldUpNanos));
  }

  /**
   * Returns whether a hedged upload was planned, or the slot left to the leader. An upload that has
   * had all its bytes may still win.
   */
  private boolean replace(Slot slot) throws Restart {
    Upload upload = slot.latest();
    // No holder gets two slots, since both would be the same file.
    List<Integer> used =
        slots.stream().flatMap(each -> each.uploads.stream()).map(Upload::holder).toList();
    List<Integer> latest = slots.stream().map(each -> each.latest().holder()).toList();
    Optional<Integer> spare = spares.replacement(latest, slots.indexOf(slot), striped, used);
    if (spare.isPresent()) {
      sending.remove(upload);
      slot.uploads.add(context.uploads.new Upload(spare.get()));
      planned.add(slot.latest());
      return true;
    }
    if (mayRestartFor(upload) && striped && !spares.place(mayStripe).uses(upload.holder())) {
      throw new Restart();
    }
    if (!striped && upload.isStuck() && spares.mayWriteOnly(slots.size() - 1)) {
      planned.remove(upload);
      sending.remove(upload);
      return slots.remove(slot);
    }
    // A holder whose copy went to a spare may have recovered, and can take this one instead.
    if (!striped
        && upload.isStuck()
        && !upload.hasFailed()
        && mayRestartFor(upload)
        && !spares.place(mayStripe).copies().contains(upload.holder())) {
      throw new Restart();
    }
    return false;
  }

  /**
   * First lets the others finish, or each attempt would queue more behind a slow holder. One that
   * hangs is not waited for once the next attempt would go around it.
   */
  private IOException giveUp(Upload failed) {
    String why = spares.nameOf(failed.holder()) + " cannot write: " + failed.problem;
    while (true) {
      news = new CompletableFuture<>();
      List<Upload> open =
          slots.stream().map(Slot::latest).filter(upload -> upload.unanswered() > 0).toList();
      for (Upload upload : open) {
        if (!upload.overdue && isOverdue(upload)) {
          avoid(upload, "is slow to write");
          context.delayed.accept(why);
        }
      }
      if (open.stream()
          .allMatch(each -> each.overdue && !spares.place(mayStripe).uses(each.holder()))) {
        // A worker outside the epoch is tried only after the writer's own disk.
        int rank =
            failed.holder() < context.plan.members().size() ? failed.holder() : file.writer();
        return new Fault.OfHolder(rank).tag(new IOException(why));
      }
      awaitNews(open, /* heldUp= */ false);
    }
  }

  private void setTimer() {
    if (!timerSet) {
      timerSet = true;
      context.scheduler.schedule(
          POLL,
          () -> {
            timerSet = false;
            wake();
          });
    }
  }

  private void wake() {
    news.complete(true);
  }

  private SavedFileReport report(List<ChainChange> changes) {
    List<Integer> winners =
        slots.stream().map(slot -> slot.winner().orElseThrow().holder()).toList();
    winners.forEach(spares::stopAvoiding);

    return new SavedFileReport(
        file,
        spares.workersDisks ? winners.stream().map(spares::nameOf).toList() : List.of(),
        striped ? stripes.cellBytes() : 0,
        changes);
  }
}
