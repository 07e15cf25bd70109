package tessera.core.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.checkpoint.CallQueue;
import tessera.core.coordinator.checkpoint.ChainCompaction;
import tessera.core.coordinator.checkpoint.CheckpointState;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.driver.ConsistentCut;
import tessera.core.driver.EventFields;
import tessera.core.driver.program.History;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.spi.Environment;
import tessera.core.store.Dataset;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.Manifest;
import tessera.core.store.ReplicaSet;
import tessera.core.store.SegmentSearch;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage;
import tessera.protocol.Event.Field;
import tessera.protocol.Member;
import tessera.protocol.Message;

/**
 * Drives one job's {@link CheckpointState}: decides when to checkpoint, and writes the manifest to
 * the metadata store. Only after that write does it emit the event, answer the calls that the
 * checkpoint covers, and let older files be deleted. Runs on the event loop.
 */
final class CheckpointCoordinator implements Dataset.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointCoordinator.class);

  final CheckpointState state;

  /** Outside reads and updates, which are answered once a checkpoint covers them. */
  final CallQueue calls = new CallQueue();

  private final Environment environment;
  private final JobMetadata metadata;
  private final JobCompletion completion;
  private final Scope sweeps;
  final Dataset dataset;
  private final SavedHistory history;

  private Runnable onRecorded = () -> {};

  /** The present epoch, and the choice of segments for its workers to rewrite. */
  private record Participants(Barrier barrier, ChainCompaction compaction) {}

  private Optional<Participants> participants = Optional.empty();

  /** The barrier that the tables are at; null while a round is changing them. */
  private @Nullable ConsistentCut currentCut;

  /** Whether a checkpoint would add something to the last one that was begun. */
  private boolean unsaved;

  /** Whether one is to be taken as soon as it can be, whatever the job's interval. */
  private boolean wanted;

  /** Whether this epoch takes no more checkpoints. */
  private boolean suspended;

  private boolean sweeping;

  CheckpointCoordinator(
      Environment environment, JobMetadata metadata, JobCompletion completion, int pageBytes) {
    this.environment = environment;
    this.metadata = metadata;
    this.completion = completion;
    dataset = completion.dataset;
    dataset.adopt(this, metadata.checkpoint.get());
    history = new SavedHistory(metadata, dataset, pageBytes);
    state = new CheckpointState(metadata.spec().checkpointEvery(), dataset);
    sweeps =
        new Scope(
            environment.scheduler(), failure -> LOG.warn("sweep failed: {}", failure.message()));
    // The last leader may have recorded a checkpoint and not lived to say so.
    dataset
        .recorded()
        .filter(manifest -> !wasAnnounced(manifest))
        .ifPresent(manifest -> announce(manifest, 0, Optional.empty()));
  }

  /** Sets what runs whenever a manifest has been recorded. */
  void onRecorded(Runnable action) {
    onRecorded = action;
  }

  void epochBegan(Barrier barrier) {
    var compaction = new ChainCompaction(barrier.plan, barrier.epoch, metadata.job().serves());
    participants = Optional.of(new Participants(barrier, compaction));
    state.beginRestore();
    history.resume(metadata.checkpoint.get());
  }

  /** The history of the checkpoint that the epoch starts from, until it begins another. */
  History restoredHistory() {
    return history.last();
  }

  /**
   * The tables are as the recorded checkpoint has them, or empty. It is not saved again: the copies
   * that went with lost workers, and the bad ones that the restore met, are repaired meanwhile.
   */
  void restored(List<SegmentSearch.BadCopy> bad) {
    Optional<Manifest> from = metadata.checkpoint.get();
    state.resumed(from, now());
    currentCut =
        from.map(saved -> new ConsistentCut(saved.round(), restoredHistory()))
            .orElse(ConsistentCut.START);
    unsaved = false;
    wanted = false;
    dataset.repairNow(bad);
    maybeBegin(false);
  }

  /** {@code last} says whether the program expects only its output to follow. */
  void reached(ConsistentCut cut, boolean numbered, boolean last) {
    currentCut = cut;
    unsaved = true;
    maybeBegin(
        state.isDue(cut.round(), numbered, now())
            && (!last || state.isWorthSavingLastRound(now())));
  }

  /**
   * Executors hold rows to publish. A checkpoint would lose those, so this epoch begins no more.
   */
  void suspend() {
    suspended = true;
    currentCut = null;
  }

  boolean isSuspended() {
    return suspended;
  }

  void leavingBarrier() {
    currentCut = null;
  }

  /** Asks for a checkpoint of the next barrier, or of the present one. */
  void requestCheckpoint() {
    wanted = true;
    maybeBegin(false);
  }

  /** Whether the tables equal the recorded checkpoint, so that ending the epoch loses no work. */
  boolean isAllSaved() {
    return currentCut != null && !unsaved && state.isIdle();
  }

  /**
   * Every checkpoint file is durable. The checkpoint is saved once the metadata store points at
   * them.
   */
  void filesDurable(EpochMessage.FilesDurable durable) {
    int workers = writers().orElseThrow().size();
    history.afterLastPage(
        () -> state.filesDurable(durable, workers).ifPresent(next -> record(next, durable)));
  }

  private void record(Manifest manifest, EpochMessage.FilesDurable durable) {
    // Reports are gathered in the order of their arrival.
    Optional<Field> slowest =
        metadata
            .owners
            .get()
            .filter(_ -> !durable.reports().isEmpty())
            .map(owners -> owners.members().get(durable.lastWriter()).name())
            .map(EventFields::slowest);

    Runnable answerClients = calls.takeReplies();
    Term.Changes changes = metadata.checkpoint.changeTo(manifest);
    history.deleteUnusedPages(changes);
    metadata.term.write(
        metadata.job().serves() ? changes : metadata.events.flush(changes),
        () -> {
          announce(manifest, state.committed(now()), slowest);
          answerClients.run();
          sweepSharedStorage();
          maybeBegin(false);
          onRecorded.run();
        });
  }

  void epochEnded() {
    state.epochEnded();
    history.epochEnded();
    calls.rewind();
    participants = Optional.empty();
    suspended = false;
    currentCut = null;
  }

  @Override
  public String name() {
    return metadata.spec().name();
  }

  /** A job that is being resumed gets a new run, which must find the metadata store as it is. */
  @Override
  public boolean mayRepair() {
    boolean resuming = completion.ended().isPresent() && metadata.ending.get().isEmpty();
    return !resuming && metadata.checkpoint.get().isPresent();
  }

  @Override
  public Optional<List<Member>> writers() {
    return participants.map(epoch -> epoch.barrier.plan.members());
  }

  @Override
  public int leastCopies() {
    int members = writers().map(List::size).orElse(0);
    return Math.max(Readiness.leastWorkers(metadata), Math.min(ReplicaSet.COPIES, members));
  }

  /** Records the result of re-replication. The old files are deleted only once that is written. */
  @Override
  public void relocate(List<Manifest.Relocation> relocations) {
    Term.Changes changes = metadata.checkpoint.changeTo(state.relocate(relocations));
    metadata.term.write(
        changes,
        () -> {
          dataset.committed();
          onRecorded.run();
        });
  }

  /**
   * Begins a checkpoint if there is a reason for one. One that is due by the interval is skipped if
   * the last is still in flight.
   */
  private void maybeBegin(boolean due) {
    if (currentCut != null
        && unsaved
        && state.isIdle()
        && (due || wanted || calls.needsCheckpoint())) {
      long id = state.begin(currentCut.round(), history.begin(currentCut.history()), now());
      calls.cut();

      Participants epoch = participants.orElseThrow();
      epoch.barrier.save(id, epoch.compaction.choose(state.base()));
      unsaved = false;
      wanted = false;
    }
  }

  /**
   * Emits the checkpoint event, unless the job has ended: no event may follow its last. A resumed
   * job emits it then.
   */
  private void announce(Manifest manifest, long nanos, Optional<Field> slowest) {
    if (metadata.ending.get().isPresent()) {
      return;
    }
    List<Field> fields = new ArrayList<>();
    fields.add(Field.of("round", manifest.round()));
    fields.add(Field.seconds("seconds", nanos));
    fields.add(Field.of("bytes", manifest.bytes()));
    manifest
        .survivableDiskLosses(
            metadata.owners.get().stream()
                .flatMap(owners -> owners.members().stream())
                .map(Member::name)
                .collect(Collectors.toSet()))
        .ifPresent(disks -> fields.add(Field.of("survives_lost_disks", disks)));
    slowest.ifPresent(fields::add);
    metadata.events.add("checkpoint", fields);
  }

  private boolean wasAnnounced(Manifest manifest) {
    return metadata
        .events
        .last(event -> event.kind().equals("checkpoint") && event.serial() > manifest.id())
        .isPresent();
  }

  private void sweepSharedStorage() {
    Optional<DatasetDirectory> shared =
        DatasetDirectory.shared(environment.files(), metadata.spec());
    if (shared.isPresent() && !sweeping) {
      sweeping = true;
      Message.Retention retention = dataset.retentionOn(Manifest.SavedFile.SHARED);
      sweeps.start(
          "sweep",
          () -> shared.get().sweep(retention.deletableBefore(), retention.keep()),
          () -> sweeping = false);
    }
  }

  private long now() {
    return environment.scheduler().nowNanos();
  }
}
