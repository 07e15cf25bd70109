package tessera.core.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.coordinator.checkpoint.CallQueue;
import tessera.core.coordinator.checkpoint.ChainCompaction;
import tessera.core.coordinator.checkpoint.CheckpointCosts;
import tessera.core.coordinator.checkpoint.CheckpointState;
import tessera.core.coordinator.checkpoint.HeldReplies;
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
import tessera.core.store.Safety;
import tessera.core.store.SharedFiles;
import tessera.core.store.StoreCopy;
import tessera.core.store.StoreLayout;
import tessera.core.task.Ticks;
import tessera.protocol.EpochMessage;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;

/**
 * Drives one job's {@link CheckpointState}: decides when to checkpoint, and writes the manifest to
 * the metadata store. Only after that write does it emit the event, answer the calls that the
 * checkpoint covers, and let older files be deleted. Runs on the event loop.
 */
final class CheckpointCoordinator implements Dataset.Owner {
  /** The output waits so long at most for an earlier checkpoint to make way. */
  private static final long OUTPUT_PATIENCE_NANOS = 3_000_000_000L;

  private static final int READ_PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

  /** Below this, going around a slow holder costs the others more than it saves. */
  private static final double LAGGARD_SLOWNESS = 2;

  final CheckpointState state;

  /** Outside reads and updates, which are answered once a checkpoint covers them. */
  final CallQueue calls;

  final HeldReplies replies;

  private final Environment environment;
  private final JobMetadata metadata;
  private final JobCompletion completion;
  private final Experience experience;
  private final Optional<SharedFiles> shared;
  final Dataset dataset;
  private final SavedHistory history;
  private final CheckpointCosts costs;

  private Runnable onRecorded = () -> {};
  private BooleanSupplier holdsEvents = () -> false;

  /** Emits the event of the latest checkpoint, if that is still owed. */
  private @Nullable Runnable heldEvent;

  /** The present epoch, and the choice of segments for its workers to rewrite. */
  private record Participants(Barrier barrier, ChainCompaction compaction) {}

  private Optional<Participants> participants = Optional.empty();

  /** The barrier that the tables are at; null while a round is changing them. */
  private @Nullable ConsistentCut currentCut;

  /** Whether a checkpoint would add something to the last one that was begun. */
  private boolean unsaved;

  /** Whether one is to be taken as soon as it can be, whatever the job's interval. */
  private boolean wanted;

  /** Present while the output waits for the present barrier's checkpoint to begin: until when. */
  private OptionalLong outputWaitsUntil = OptionalLong.empty();

  /** The round whose checkpoint will be recorded beside the output, or -1. */
  private long roundBeforeOutput = -1;

  /** Whether this epoch takes no more checkpoints. */
  private boolean suspended;

  /** For how long reads have waited behind a delayed checkpoint, and how long they may. */
  private long readsWaitedTicks;

  private long readPatienceTicks = READ_PATIENCE_TICKS;

  private boolean hasRestored;
  private boolean owesInputNote;
  private Set<String> workersAtLastRepair = Set.of();

  /** When the tables were last restored, or a checkpoint of them was begun. */
  private long savedNanos;

  private OptionalLong relocatedNanos = OptionalLong.empty();

  /** The worker whose file of the checkpoint in flight was the last to be durable. */
  private Optional<Field> slowest = Optional.empty();

  CheckpointCoordinator(
      Environment environment,
      JobMetadata metadata,
      JobCompletion completion,
      Experience experience,
      int pageBytes) {
    this.experience = experience;
    this.environment = environment;
    this.metadata = metadata;
    this.completion = completion;
    dataset = completion.dataset;
    replies = new HeldReplies(metadata, dataset);
    calls = new CallQueue(replies::takesUpdates);
    dataset.adopt(this, metadata.checkpoint.get());
    StoreLayout.checkpointOf(metadata.spec())
        .filter(_ -> completion.mayRunAgain())
        .ifPresent(directory -> dataset.copyTo(directory, metadata.spec().volumes()));
    if (dataset.recorded().isEmpty()) {
      // An upgrade erases a batch job's checkpoint, and leaves the copy.
      dataset.storeCopy().ifPresent(StoreCopy::forget);
    }
    owesInputNote = metadata.hasSavedInput() && storeLacksInput();
    history = new SavedHistory(metadata, dataset, pageBytes);
    state = new CheckpointState(metadata.spec().checkpointEvery(), dataset);
    costs = new CheckpointCosts(metadata.spec().name());
    boolean serves = metadata.job().serves();
    shared =
        DatasetDirectory.shared(environment.files(), metadata.spec())
            .map(files -> new SharedFiles(environment.scheduler(), files, dataset, serves));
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

  /** Of the checkpoints that are recorded meanwhile, only the last is announced afterwards. */
  void holdEventsWhile(BooleanSupplier condition) {
    holdsEvents = condition;
  }

  void announceIfDue() {
    Runnable event = heldEvent;
    if (event != null && !holdsEvents.getAsBoolean()) {
      heldEvent = null;
      event.run();
    }
  }

  /** Returns the checkpoint that the epoch starts from. */
  Optional<Manifest> epochBegan(Barrier barrier) {
    var compaction = new ChainCompaction(barrier.plan, barrier.epoch, metadata.job().serves());
    participants = Optional.of(new Participants(barrier, compaction));
    if (metadata.job().serves()) {
      calls.limitRounds(barrier.plan.placement().servingRoundBytes());
    }
    Optional<Manifest> from = state.beginRestore();
    history.resume(from);
    return from;
  }

  /** Why the epoch must run no round: what it has restored is not the job's checkpoint. */
  Optional<Failure> restoreMismatch() {
    long restored = state.restoring().id();
    return Stream.of(metadata.checkpoint.get(), dataset.latest())
        .map(manifest -> manifest.orElse(Manifest.EMPTY).id())
        .filter(recorded -> recorded != restored)
        .findFirst()
        .map(
            recorded ->
                "the job restored checkpoint %d, but its record names %d. That is a bug in Tessera; resume the job"
                    .formatted(restored, recorded))
        .map(message -> new Failure(Failure.Kind.ERROR, message, ""));
  }

  /** The history of the checkpoint that the epoch starts from, until it begins another. */
  History restoredHistory() {
    return history.last();
  }

  /**
   * The tables are as the recorded checkpoint has them, or empty. It is not saved again: the copies
   * that went with lost workers, and the bad ones that the restore met, are repaired meanwhile.
   */
  void restored(RestorePlan.Result result) {
    // The same checkpoint, with its files where repairs have put them since.
    Optional<Manifest> from = dataset.latest();
    hasRestored = true;
    savedNanos = now();
    state.resumed(from, result.opened(), now());
    currentCut =
        from.map(saved -> new ConsistentCut(saved.round(), restoredHistory()))
            .orElse(ConsistentCut.START);
    // The sooner a parsed input is saved, the sooner its files may go.
    unsaved = metadata.hasUnsavedInput() || (shared.isPresent() && isOfAnotherFork(from));
    wanted = unsaved;
    dataset.repairNow(result.bad());
    maybeBegin(false);
  }

  /** That fork may delete its files at any time. */
  private boolean isOfAnotherFork(Optional<Manifest> checkpoint) {
    return checkpoint.stream()
        .flatMap(each -> each.files().stream())
        .anyMatch(file -> file.name().fork() != dataset.fork());
  }

  /** Whether an epoch of this run has got that far. Until then the job's code may be new. */
  boolean hasRestored() {
    return hasRestored;
  }

  void reached(ConsistentCut cut, boolean numbered) {
    currentCut = cut;
    unsaved = true;
    if (calls.showsOnlySavedValues() && replies.wouldWaitForDisks()) {
      answerQueries();
    }
    maybeBegin(state.isDue(cut.round(), numbered, now()) || (numbered && risksTooMuch()));
  }

  /** The confirmation proves that this leader still led, as the write of a checkpoint would. */
  private void answerQueries() {
    metadata.term.confirm(calls.takeRepliesToQueries());
  }

  /**
   * Saves the last round beside the output, whatever the interval. A fault then repeats no round,
   * and no part that is done.
   */
  void saveBeforeOutput() {
    roundBeforeOutput = currentCut == null ? -1 : currentCut.round();
    if (state.savesLastRound()) {
      outputWaitsUntil = OptionalLong.of(now() + OUTPUT_PATIENCE_NANOS);
      maybeBegin(false);
    }
  }

  /** Whether that checkpoint cannot begin until the one in flight has ended. */
  boolean holdsOutput() {
    return unsaved
        && currentCut != null
        && outputWaitsUntil.stream().anyMatch(end -> now() - end < 0);
  }

  /** A job that keeps losing workers saves more often than its interval says. */
  private boolean risksTooMuch() {
    return metadata.spec().checkpointEvery() != JobSpec.NEVER
        && (now() - savedNanos) / 1e9 > experience.secondsWorthSaving(state.lastTookNanos() / 1e9);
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
    outputWaitsUntil = OptionalLong.empty();
    currentCut = null;
  }

  /** Asks for a checkpoint of the next barrier, or of the present one. */
  void requestCheckpoint() {
    wanted = true;
    maybeBegin(false);
  }

  /** Whether the tables equal the recorded checkpoint, so that ending the epoch loses no work. */
  boolean isAllSaved() {
    return currentCut != null && !unsaved && state.isIdle() && !dataset.hasLostFiles();
  }

  Optional<String> sharedFilesProblem() {
    return shared.flatMap(SharedFiles::problem);
  }

  /**
   * During an epoch. Lost copies are made again as soon as there are workers for them, and not only
   * after the restore: more holders may die while the input is reloaded.
   */
  void tick(Set<String> liveWorkers) {
    if (!liveWorkers.equals(workersAtLastRepair)) {
      workersAtLastRepair = liveWorkers;
      dataset.repairNow(List.of());
    }
    // A job that takes no checkpoints would otherwise keep the restored files, and hold up a drain.
    if (participants.isPresent()
        && state.isDueForOpenedRuns(now())
        && (metadata.job().serves() || dataset.needsALeaver())) {
      saveAgain();
    }
    advance();
    shared.ifPresent(SharedFiles::tick);
  }

  /**
   * At each tick while the checkpoint in flight is delayed: answers the queries that need none.
   * Returns whether to end the epoch, so that others need not wait for updates that cannot be
   * saved. A disk that may only be slow gets twice as long each time, or it would never save them.
   */
  boolean undoesUpdatesForReads() {
    if (calls.showsOnlySavedValues()) {
      answerQueries();
    }
    if (!state.isSaving() || !calls.hasQueryBehindUpdate() || dataset.hasLostFiles()) {
      return false;
    }
    boolean isHopeless = state.lacksADisk() || dataset.anyDiskFails();
    if (++readsWaitedTicks < (isHopeless ? READ_PATIENCE_TICKS : readPatienceTicks)) {
      return false;
    }
    readsWaitedTicks = 0;
    readPatienceTicks *= isHopeless ? 1 : 2;
    return true;
  }

  /** The workers' files are durable. The checkpoint is saved once the metadata store names them. */
  void filesDurable(EpochMessage.FilesDurable durable) {
    List<Member> members = writers().orElseThrow();
    for (EpochMessage.MissingCopy copy : durable.missing()) {
      if (copy.looked()) {
        dataset.missingFrom(members.get(copy.holder()), copy.file());
      } else if (metadata.job().serves()) {
        state.doubt(copy.file());
      }
    }
    // Reports are gathered in the order of their arrival.
    slowest =
        Optional.of(durable)
            .filter(each -> !each.reports().isEmpty())
            .map(each -> EventFields.slowest(members.get(each.lastWriter(members.size())).name()));
    history.afterLastPage(
        () -> {
          state.filesDurable(durable);
          advance();
        });
  }

  private void advance() {
    if (shared.filter(SharedFiles::isLooking).isPresent()) {
      return;
    }
    switch (state.advance()) {
      case UNCHANGED -> {}
      case REFUSED -> saveAgain();
      case RECORDING -> record(state.base());
    }
  }

  /** One that is in flight is refused if it needs a lost file. */
  @Override
  public void filesAreLost() {
    if (participants.isPresent() && state.isIdle()) {
      saveAgain();
    }
  }

  @Override
  public void copiesChanged() {
    announceInputIfSafe();
    replies.sendThoseDue();
  }

  /** The user may then delete the files, so the store must have the input too. */
  private void announceInputIfSafe() {
    if (owesInputNote && !storeLacksInput() && metadata.ending.get().isEmpty()) {
      owesInputNote = false;
      String message = "The job has saved its input, and no longer needs the files";
      metadata.events.add("note", Field.of("message", message));
    }
  }

  boolean storeLacksInput() {
    return dataset.storeCopy().filter(copy -> !copy.hasInput()).isPresent();
  }

  private void saveAgain() {
    unsaved = true;
    requestCheckpoint();
  }

  /** The write that records a manifest. */
  private Term.Changes changeTo(Manifest manifest) {
    boolean allCopies = hasHadAllCopies() || hasAllCopies(manifest);
    Term.Changes changes = metadata.checkpoint.changeTo(manifest);
    if (allCopies && metadata.job().serves()) {
      metadata.noteAllCopies(changes);
    }
    return changes;
  }

  /** The restore of a backup leaves no note of that. */
  private boolean hasHadAllCopies() {
    return metadata.hadAllCopies()
        || metadata.checkpoint.get().filter(CheckpointCoordinator::hasAllCopies).isPresent();
  }

  private static boolean hasAllCopies(Manifest manifest) {
    return manifest.files().stream().anyMatch(file -> file.holders().size() >= ReplicaSet.COPIES);
  }

  private void record(Manifest manifest) {
    long begunNanos = now();
    readsWaitedTicks = 0;
    readPatienceTicks = manifest.bytes() > 0 ? READ_PATIENCE_TICKS : readPatienceTicks;
    boolean savesInput = manifest.hasInput() && !metadata.hasSavedInput();
    Term.Changes changes = changeTo(manifest);
    Runnable answerClients = replies.recording(manifest, calls, changes);
    if (savesInput) {
      metadata.listing.strip(changes);
    }
    if (manifest.round() == roundBeforeOutput) {
      roundBeforeOutput = -1;
      dataset.storeCopy().ifPresent(copy -> copy.yieldToOutput(manifest));
    }
    history.deleteUnusedPages(changes);
    metadata.term.write(
        metadata.job().serves() ? changes : metadata.events.flush(changes),
        () -> {
          long nanos = state.committed(now());
          if (metadata.job().serves()) {
            costs.add(manifest, nanos, now() - begunNanos, now());
          }
          Optional<Field> lastWriter = slowest;
          heldEvent = () -> announce(dataset.recorded().orElse(manifest), nanos, lastWriter);
          announceIfDue();
          owesInputNote |= savesInput;
          announceInputIfSafe();
          answerClients.run();
          replies.sendThoseDue();
          shared.ifPresent(SharedFiles::sweep);
          maybeBegin(false);
          onRecorded.run();
        });
  }

  void epochEnded() {
    state.epochEnded();
    history.epochEnded();
    calls.rewind();
    participants = Optional.empty();
    replies.sendThoseDue();
    suspended = false;
    leavingBarrier();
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
  public boolean hadAllCopies() {
    return (metadata.job().serves() && hasHadAllCopies()) || Readiness.leastWorkers(metadata) > 1;
  }

  @Override
  public long ageNanos() {
    return metadata.events.elapsedNanos();
  }

  @Override
  public Safety.Content content() {
    if (metadata.job().serves()) {
      return Safety.Content.UPDATES;
    }
    return metadata.isIrreplaceable() ? Safety.Content.RESULT : Safety.Content.RECOMPUTABLE;
  }

  @Override
  public String takeStore(StoreLayout offered, long id) {
    setStore(offered.store());
    return StoreLayout.checkpointOf(metadata.spec()).orElseThrow();
  }

  @Override
  public Optional<Runnable> undoingOfStore() {
    return metadata
        .givenStore
        .get()
        .filter(_ -> metadata.isIrreplaceable())
        .map(_ -> () -> setStore(""));
  }

  private void setStore(String location) {
    Term.Changes changes = metadata.givenStore.changeTo(new JobMetadata.GivenStore());
    metadata.submitted.set(metadata.job().mapSpec(spec -> spec.withStore(location)), changes);
    metadata.term.write(changes);
  }

  /** When re-replication last replaced a file. */
  OptionalLong relocatedNanos() {
    return relocatedNanos;
  }

  /** Records the result of re-replication. The old files are deleted only once that is written. */
  @Override
  public void relocate(List<Manifest.Relocation> relocations) {
    relocatedNanos = OptionalLong.of(now());
    Manifest relocated = state.relocate(relocations);
    metadata.term.write(
        changeTo(relocated),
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
        && (due || wanted || outputWaitsUntil.isPresent() || calls.needsCheckpoint())) {
      long id = state.begin(currentCut.round(), history.begin(currentCut.history()), now());
      calls.cut();
      savedNanos = now();

      save(id, participants.orElseThrow(), state.base());
      unsaved = false;
      wanted = false;
    }
  }

  /**
   * A serving job acknowledges nothing on top of a file that is already gone, so it has them all
   * looked for. So does any job on the workers' disks, whose event says how many may be lost. One
   * of which no member has a copy to look for is written again.
   */
  private void save(long id, Participants epoch, Manifest base) {
    Predicate<Manifest.SavedFile> isSafe = state.safeFiles();
    Map<Integer, List<EpochMessage.ExpectedFile>> earlier = Map.of();
    if (metadata.job().serves() && shared.isPresent()) {
      shared.get().lookFor(base.files(), this::advance);
    } else if (epoch.barrier.plan.spec().savesOnWorkers()) {
      earlier = base.expectedOn(epoch.barrier.plan.members());
      Set<String> members = epoch.compaction.members();
      isSafe = isSafe.and(file -> file.copiesAmong(members) > 0);
    }
    int fork = shared.isPresent() ? dataset.fork() : 0;
    Map<Integer, List<EpochMessage.SegmentRewrite>> rewrites =
        epoch.compaction.choose(base, isSafe, dataset.needsStandIns());
    epoch.barrier.save(
        new EpochMessage.Save(id, fork, rewrites, earlier, laggardsOf(epoch.barrier)));
  }

  /**
   * On a real network, receiving takes as much processor time as sending. So a slow holder delays
   * others' files, its own, and the rounds. A serving job's files are small, and stay in their
   * groups.
   */
  private List<Integer> laggardsOf(Barrier barrier) {
    List<Member> members = metadata.job().serves() ? List.of() : barrier.plan.members();
    return IntStream.range(0, members.size())
        .filter(
            rank -> experience.speeds.slownessOf(members.get(rank)).orElse(1.0) >= LAGGARD_SLOWNESS)
        .boxed()
        .toList();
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
    dataset
        .survivableDiskLosses(manifest)
        .ifPresent(
            disks ->
                fields.add(
                    Field.of("survives_lost_disks", metadata.term.survivableDiskLosses(disks))));
    slowest.ifPresent(fields::add);
    metadata.events.add("checkpoint", fields);
  }

  private boolean wasAnnounced(Manifest manifest) {
    return metadata
        .events
        .last(event -> event.kind().equals("checkpoint") && event.serial() > manifest.id())
        .isPresent();
  }

  private long now() {
    return environment.scheduler().nowNanos();
  }
}
