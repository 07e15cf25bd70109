package tessera.core.coordinator.checkpoint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.rpc.Permissions;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.task.Ticks;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * A serving job's replies, from when their checkpoint is recorded until it is {@linkplain
 * Dataset#secure secure}. Checkpoints, moves and backups wait for none of this. Runs on the event
 * loop.
 *
 * <pre>
 * held --its checkpoint is secure----------------------> sent
 *   |--it only reads, and the store is overdue---------'
 *   `--the job goes back to the store's older copy--> the client repeats its call
 * </pre>
 *
 * <p>A read may show an update that is still held. So before one is sent ahead of the store, it is
 * recorded that the job must not go back to the store's copy by itself. While the cluster's store
 * lacks that record, only those reads are sent that show none of the {@link UnstoredChanges}.
 */
public final class HeldReplies {
  /** Once a reply is this old, new updates are turned away unhandled, so that few are in doubt. */
  private static final int PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

  /** Reads have the job to themselves for this long, once updates have been undone for them. */
  private static final int READS_ONLY_TICKS = 10 * Ticks.PER_SECOND;

  /** A read that has to wait out an outage is then repeated by its client, and takes no room. */
  private static final int READ_TICKS = 5 * Ticks.PER_SECOND;

  private static final long MAX_BYTES = 64 << 20;

  private record Held(
      long checkpoint,
      Optional<Request.Call> read,
      long sinceTick,
      Reply reply,
      Consumer<Reply> client) {}

  private final Dataset dataset;
  private final JobMetadata metadata;
  private final UnstoredChanges unstored;
  private List<Held> held = new ArrayList<>();
  private long bytes;
  private long now;

  /** Counts the updates that were admitted, and has the numbers of those without an answer. */
  private long updates;

  private final NavigableSet<Long> openUpdates = new TreeSet<>();
  private long updatesBeforeRecovery;
  private boolean hasEnoughDisks = true;

  /** Why updates were last undone, and until when no more are taken. */
  private String undoneFor = "";

  private long turnsAwayUntilTick;

  public HeldReplies(JobMetadata metadata, Dataset dataset) {
    this.metadata = metadata;
    this.dataset = dataset;
    unstored = new UnstoredChanges(metadata, dataset, this::sendThoseDue);
  }

  private boolean servesFromWorkers() {
    return metadata.job().serves() && metadata.spec().savesOnWorkers();
  }

  /** These changes record the queue's checkpoint. Returns what to run once they are written. */
  public Runnable recording(Manifest checkpoint, CallQueue queue, Term.Changes changes) {
    unstored.recording(checkpoint.id(), queue.coveredUpdates(), changes);
    return queue.takeReplies();
  }

  /** Queues a call, unless its reply would only pile up here. */
  public void admit(Request.Call call, CallQueue queue, Consumer<Reply> client) {
    boolean onlyReads = call.isQuery() || Permissions.onlyReads(call);
    if (bytes > MAX_BYTES || (!onlyReads && isDelayed())) {
      client.accept(new Reply.Busy());
    } else {
      Optional<Request.Call> read = Optional.of(call).filter(_ -> onlyReads);
      Consumer<Reply> answer = onlyReads ? client : counted(client);
      queue.add(call, reply -> hold(read, reply, answer));
    }
  }

  private Consumer<Reply> counted(Consumer<Reply> client) {
    long serial = ++updates;
    openUpdates.add(serial);
    return reply -> {
      openUpdates.remove(serial);
      client.accept(reply);
    };
  }

  private void hold(Optional<Request.Call> read, Reply reply, Consumer<Reply> client) {
    Optional<Manifest> checkpoint = dataset.recorded();
    if (checkpoint.isPresent()
        && (reply instanceof Reply.Served || reply instanceof Reply.Oversized)) {
      held.add(new Held(checkpoint.get().id(), read, now, reply, client));
      bytes += CallQueue.bytesOf(reply);
    } else {
      client.accept(reply);
    }
  }

  public void tick() {
    now++;
    hasEnoughDisks = !servesFromWorkers() || dataset.safety().hasEnoughDisks();
    sendThoseDue();
  }

  /** An update that could not be saved would hold up the reads behind it. */
  public boolean takesUpdates() {
    return hasEnoughDisks && now >= turnsAwayUntilTick;
  }

  /** Whether a checkpoint would have to wait for a disk, or to write lost copies again. */
  public boolean wouldWaitForDisks() {
    return !takesUpdates()
        || (servesFromWorkers()
            && !dataset.recorded().stream()
                .flatMap(manifest -> manifest.files().stream())
                .allMatch(dataset.safeFiles()));
  }

  /** Takes no updates for a while, since the last ones could not be saved. */
  public void turnUpdatesAway(String why) {
    undoneFor = why;
    turnsAwayUntilTick = now + READS_ONLY_TICKS;
  }

  /** The job's tables have just been restored. */
  public void noteRecovery() {
    updatesBeforeRecovery = updates;
  }

  /** Whether an update that waited for that still waits, or a new one would wait for a repair. */
  public boolean isStillRecovering() {
    return openUpdates.floor(updatesBeforeRecovery) != null || awaitsRepair();
  }

  private boolean awaitsRepair() {
    return hasEnoughDisks
        && dataset.storeCopy().isEmpty()
        && dataset.recorded().filter(manifest -> !dataset.secure(manifest.id())).isPresent();
  }

  /** Must run whenever a manifest has been recorded, before any later one can be. */
  public void sendThoseDue() {
    long latest = dataset.latest().map(Manifest::id).orElse(Long.MAX_VALUE);
    Map<Long, Boolean> secure = new HashMap<>();
    send(
        each -> {
          if (each.checkpoint > latest) {
            return Optional.of(new Reply.Busy());
          }
          boolean due =
              (each.read.isPresent() && mayShow(each.checkpoint))
                  || secure.computeIfAbsent(each.checkpoint, dataset::secure);
          if (due && !couldBeUndone(each)) {
            return Optional.of(each.reply);
          } else if (due && now - each.sinceTick > READ_TICKS) {
            return Optional.of(new Reply.Busy());
          }
          // The workers may be gone, and the job must stay free to go back to the store.
          return each.read.isPresent() && !dataset.hasWriters()
              ? Optional.of(new Reply.Busy())
              : Optional.empty();
        });
  }

  private boolean mayShow(long checkpoint) {
    return dataset
        .storeCopy()
        .map(
            copy ->
                dataset.hasWriters()
                    && copy.isStalledOrSilent()
                    && dataset.outlivesExits()
                    && copy.allowDirtyReads(checkpoint))
        .orElse(true);
  }

  /** Whether a cluster that started from the store would go back behind what a read has seen. */
  private boolean couldBeUndone(Held held) {
    return held.read.filter(read -> unstored.mayShowIn(read, held.checkpoint)).isPresent()
        && dataset
            .storeCopy()
            .filter(copy -> copy.storeRecordsDirtyReads(held.checkpoint))
            .isEmpty();
  }

  /** The job is done, so its output has all that was handled. */
  public void sendAll() {
    send(each -> Optional.of(each.reply));
  }

  /** The calls may have counted, so the answer must not be a refusal. */
  public void giveUp(Reply answer) {
    send(_ -> Optional.of(answer));
  }

  private void send(Function<Held, Optional<Reply>> answer) {
    List<Held> all = held;
    held = new ArrayList<>();
    for (Held each : all) {
      Optional<Reply> reply = answer.apply(each);
      if (reply.isPresent()) {
        bytes -= CallQueue.bytesOf(each.reply);
        each.client.accept(reply.get());
      } else {
        held.add(each);
      }
    }
  }

  /** Why updates are not being confirmed, if they are not. */
  public Optional<String> problem() {
    if (!hasEnoughDisks) {
      return Optional.of("updates are delayed: " + dataset.describeLackOfDisks());
    } else if (!takesUpdates()) {
      return Optional.of(undoneFor);
    } else if (!isDelayed()) {
      return Optional.empty();
    }
    String ofRecords = dataset.storeCopy().isEmpty() ? metadata.term.gate().problem() : "";
    return Optional.of(
        "updates are delayed: " + (ofRecords.isEmpty() ? dataset.describeWait() : ofRecords));
  }

  private boolean isDelayed() {
    return (!held.isEmpty() && now - held.getFirst().sinceTick > PATIENCE_TICKS)
        || dataset.supersededTicks() > PATIENCE_TICKS;
  }
}
