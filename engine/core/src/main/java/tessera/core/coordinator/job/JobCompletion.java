package tessera.core.coordinator.job;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.catalog.StagedPieces;
import tessera.core.coordinator.checkpoint.SavedHistory;
import tessera.core.health.Patience;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.output.Lease;
import tessera.core.output.OutputDirectory;
import tessera.core.output.Publication;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.spi.RecordGate.Need;
import tessera.core.store.Dataset;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.StoreLayout;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.TableInfo;

/**
 * Ends a job: commits its output and its published table, records its final state, and deletes its
 * temporary files. {@link OutputDirectory} describes the output commit protocol. Runs on the event
 * loop.
 */
final class JobCompletion {
  private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(2);

  /** How often the leader looks for the directory of a checkpoint that cannot be written. */
  private static final int STUCK_SAVE_TICKS = 5 * Ticks.PER_SECOND;

  /** The job's checkpoint files, which are kept for as long as it may run again. */
  final Dataset dataset;

  private final Environment environment;
  private final Catalog catalog;
  private final StorageCleanup storageCleanup;
  private final JobMetadata metadata;
  private final Scope scope;
  private Optional<Lease> lease = Optional.empty();

  /** The job's ending, but only once the metadata store is known to have it. */
  private Optional<JobMetadata.Ending> ended;

  private boolean publishing;
  private boolean stopping;
  private boolean recordingTable;
  private boolean remaking;
  private long stuckSaveTicks;
  private List<String> failedOn = List.of();
  private String cancelledBy = "";
  private String waitingFor = "";

  JobCompletion(
      Environment environment,
      Catalog catalog,
      StorageCleanup storageCleanup,
      JobMetadata metadata,
      Dataset dataset) {
    this.environment = environment;
    this.catalog = catalog;
    this.storageCleanup = storageCleanup;
    this.metadata = metadata;
    this.dataset = dataset;
    scope =
        new Scope(environment.scheduler(), failure -> stop(JobState.FAILED, Optional.of(failure)));
    ended = metadata.ending.get();
  }

  /** Renews the job's claim on its output until it publishes or stops, or the claim is revoked. */
  void start(Consumer<Failure> onRevoked) {
    dropFilesIfOver();
    if (ended.isEmpty()
        && !metadata.job().output().isEmpty()
        && metadata.publication.get().isEmpty()) {
      long stamp = metadata.term.nextStamp();
      lease =
          Optional.of(
              Lease.start(
                  environment.scheduler(), output(), metadata.spec().volumes(), stamp, onRevoked));
    }
  }

  Optional<JobMetadata.Ending> ended() {
    return ended;
  }

  /** What keeps the commit from going on, or empty. */
  String waitingFor() {
    return awaitsStore() ? "waiting for the store to have the record of its result" : waitingFor;
  }

  /** Whether a cluster that started from the store would lack what the job has published. */
  boolean awaitsStore() {
    return catalog.unstored.containsResultOf(metadata.id);
  }

  /** False only once the metadata store is known to have its end. */
  boolean mayRunAgain() {
    return ended.filter(ending -> ending.state() != JobState.FAILED).isEmpty();
  }

  boolean isTooLateToCancel() {
    boolean inheritedCommit = ended.isEmpty() && metadata.publication.get().isPresent();
    return publishing || inheritedCommit || stopping || !mayRunAgain();
  }

  /**
   * The program has returned. One write publishes its table and what it keeps, and either records
   * which output files won or ends the job. So no later leader runs the job again, and publishes
   * twice.
   */
  void finish(Optional<Publication> publication, List<Catalog.Staged> written) {
    lease.ifPresent(Lease::close);
    publishing = true;
    Term.Changes changes = new Term.Changes();
    if (!written.isEmpty()) {
      changes.then(metadata.term.gate()::expose);
      catalog.unstored.addResultOf(metadata.id, changes);
    }
    for (Catalog.Staged staged : written) {
      switch (staged) {
        case Catalog.StagedVersion table -> announce(catalog.publish(table, metadata, changes));
        case StagedPieces pieces ->
            announce(pieces, catalog.keptInputs.commit(pieces, metadata, changes));
      }
    }
    metadata.pins.get().ifPresent(pins -> metadata.used.set(pins, changes));
    if (publication.isEmpty()) {
      stop(JobState.DONE, Optional.empty(), changes);
      return;
    }
    metadata.publication.set(publication.get(), changes);
    recordingTable = !written.isEmpty();
    changes.then(() -> recordingTable = false);
    Runnable commit = () -> scope.start("publish", () -> publish(publication.get()));
    // A cluster that starts from the store must not run a job again whose files have been moved.
    Need need = written.isEmpty() ? Need.STORED_UNLESS_AWAY : Need.STORED;
    changes.then(() -> metadata.term.await(need, commit));
    metadata.term.write(metadata.events.flush(changes));
  }

  /**
   * Records the end. Nobody is told of it before it is recorded and the temporary files are
   * deleted.
   */
  void stop(JobState state, Optional<Failure> failure) {
    stop(state, failure, new Term.Changes());
  }

  /** The same for a failure, with the workers on which it showed. */
  void fail(Failure failure, List<String> workers) {
    failedOn = workers;
    stop(JobState.FAILED, Optional.of(failure));
  }

  /** The same for a cancel, with the name of the credentials that asked for it. */
  void cancel(String by) {
    cancelledBy = by;
    stop(JobState.CANCELLED, Optional.empty());
  }

  private void stop(JobState state, Optional<Failure> failure, Term.Changes changes) {
    if (stopping) {
      return;
    }
    lease.ifPresent(Lease::close);
    stopping = true;
    waitingFor = "";
    announce(state, failure);
    metadata.ending.set(new JobMetadata.Ending(state, failure), changes);
    List<String> directories = new ArrayList<>();
    if (state == JobState.CANCELLED) {
      // First, or a deposed leader could put _SUCCESS beside an incomplete set of parts.
      metadata.publication.get().map(output()::stagedSuccessFile).ifPresent(directories::add);
    }
    // The original of a copied cluster may go on with the job. A later commit revokes the claim.
    boolean leavesClaim =
        metadata.publication.get().isEmpty() && metadata.term.sharesClaim(metadata.job().staging());
    boolean resumable = state == JobState.FAILED;
    if (!resumable) {
      metadata.strip(changes);
    } else if (metadata.inputs.get().isEmpty()) {
      // Its input may be repaired before it is resumed.
      metadata.listing.erase(changes);
    }
    if (!needsStaging() && !metadata.job().output().isEmpty() && !leavesClaim) {
      directories.add(output().staging());
    }
    if (!resumable) {
      directories.addAll(sharedDirectories());
    }
    metadata.events.flush(changes);
    storageCleanup.list(changes, directories, metadata.spec().volumes(), this::stopped);
    metadata.term.write(changes);
  }

  private void stopped() {
    publishing = false;
    stopping = false;
    ended = metadata.ending.get();
    dropFilesIfOver();
  }

  private void dropFilesIfOver() {
    if (!mayRunAgain()) {
      dataset.drop();
    }
  }

  /**
   * Adds to a write the erasing of this job, which has stopped. If it failed, its checkpoint in
   * shared storage goes too: nobody could free that later. Nor could anybody resume its commit.
   */
  void erase(Term.Changes changes) {
    if (metadata.publication.get().isPresent()) {
      storageCleanup.listCommit(changes, output());
    }
    metadata.erase(changes);
    if (mayRunAgain() && !sharedDirectories().isEmpty()) {
      storageCleanup.list(changes, sharedDirectories(), metadata.spec().volumes(), () -> {});
    }
  }

  private List<String> sharedDirectories() {
    return Stream.concat(
            DatasetDirectory.sharedLocation(metadata.spec()).stream(),
            StoreLayout.of(metadata.spec()).map(StoreLayout::jobDirectory).stream())
        .toList();
  }

  /**
   * At each tick of an epoch. Workers retry a save for ever, but never make a directory in {@code
   * --checkpoints}.
   */
  void watchSave(Supplier<Optional<String>> problem) {
    boolean stuck = !metadata.spec().savesOnWorkers() && problem.get().isPresent();
    stuckSaveTicks = stuck ? stuckSaveTicks + 1 : 0;
    if (stuck && stuckSaveTicks % STUCK_SAVE_TICKS == 0) {
      workerMissed();
    }
  }

  /**
   * A worker has missed an input file or a directory, and only the leader's machine can tell
   * whether it is gone. A batch job's directory in {@code --checkpoints} is then made again. A
   * serving job waits instead, since its files may yet be put back.
   */
  void workerMissed() {
    metadata.listing.setDoubted(true);
    Optional<DatasetDirectory> shared =
        DatasetDirectory.shared(environment.files(), metadata.spec());
    if (shared.isEmpty() || metadata.isIrreplaceable() || remaking) {
      return;
    }
    remaking = true;
    scope.start(
        "remake-directory",
        () -> {
          try {
            remake(shared.get());
          } catch (IOException | UncheckedIOException _) {
            // The workers report what is wrong with the store.
          }
          scope.post(() -> remaking = false);
        });
  }

  /** On a task. */
  private void remake(DatasetDirectory directory) throws IOException {
    FileStore files = directory.files();
    JobSpec spec = metadata.spec();
    if (!directory.mayLackItsMount() || files.describe(spec.checkpoints()).isEmpty()) {
      return;
    }
    spec.volumes().requireSame(directory.location(), files.mounts());
    if (scope.<Boolean>call(wanted -> wanted.complete(!stopping && ended.isEmpty()))) {
      files.makeDirectory(directory.location());
      files.tryMakePrivate(directory.location());
    }
  }

  /** Whether going on with the job would need files that it has staged. */
  boolean needsStaging() {
    return metadata.publication.get().isPresent()
        || metadata
            .checkpoint
            .get()
            .filter(manifest -> SavedHistory.hasParts(metadata, manifest))
            .isPresent();
  }

  /** Whether events that announce a write must be held back, because it is not yet durable. */
  boolean isStopping() {
    return stopping || recordingTable;
  }

  void close() {
    lease.ifPresent(Lease::close);
    scope.abort();
  }

  private void announce(TableInfo table) {
    metadata.events.add(
        "published",
        Field.of("table", table.name()),
        Field.of("version", table.version()),
        Field.of("live_version", catalog.nextLiveVersion(table.name())),
        Field.of("rows", table.rows()),
        Field.of("bytes", table.bytes()),
        Field.of("survives_lost_disks", metadata.term.survivableDiskLosses(table.copies() - 1)));
  }

  private void announce(StagedPieces pieces, TableInfo files) {
    metadata.events.add(
        "kept",
        Field.of("graph", pieces.name()),
        Field.of("version", files.version()),
        Field.of("columns", String.join(",", pieces.columns())),
        Field.of("bytes", files.bytes()),
        Field.of("survives_lost_disks", metadata.term.survivableDiskLosses(files.copies() - 1)));
  }

  private void announce(JobState state, Optional<Failure> failure) {
    List<Field> fields = new ArrayList<>();
    fields.add(Field.seconds("seconds", metadata.events.elapsedNanos()));
    if (failure.isPresent()) {
      Field message = Field.of("message", failure.get().message());
      if (failure.get().kind() == Failure.Kind.VIOLATION) {
        metadata.events.add("violation", message);
      }
      fields.add(message);
      fields.add(Field.of("stack", failure.get().stack()));
      if (!failedOn.isEmpty()) {
        fields.add(Field.of("worker", String.join(", ", failedOn)));
      }
    } else if (!cancelledBy.isEmpty()) {
      fields.add(Field.of("by", cancelledBy));
    } else if (state == JobState.DONE) {
      fields.add(metadata.events.phases.toField());
      fields.addAll(metadata.events.usage.toFields());
      metadata
          .events
          .last(event -> event.kind().equals("warning"))
          .flatMap(event -> event.get("message"))
          .ifPresent(message -> fields.add(Field.of("warning", message)));
    }
    metadata.events.add(state.name().toLowerCase(Locale.ROOT), fields);
  }

  /**
   * A store that is away is waited for as in a round. One that answers, and yet refuses the commit,
   * fails the job.
   */
  private void publish(Publication publication) throws IOException {
    long begunNanos = scope.nowNanos();
    do {
      for (var outage = outage(); outage.isPresent(); outage = outage()) {
        pauseFor(outage.get(), begunNanos);
      }
      scope.post(() -> waitingFor = "");
    } while (!publishUnlessAway(publication));
    scope.post(() -> stop(JobState.DONE, Optional.empty()));
  }

  /** Without the output's file system, the commit would seem to have been revoked. */
  private boolean publishUnlessAway(Publication publication) throws IOException {
    try {
      output().publishPatiently(publication, scope::sleep);
      return true;
    } catch (Failure.Expected | IOException failure) {
      if (outage().isPresent()) {
        return false;
      }
      try {
        // It may have returned just now.
        output().publish(publication);
        return true;
      } catch (Failure.Expected | IOException | UncheckedIOException _) {
        if (outage().isEmpty()) {
          throw failure;
        }
        return false;
      }
    }
  }

  /** Why the output cannot even be looked at, if it cannot. */
  private Optional<IOException> outage() {
    try {
      output().requireMounted(metadata.spec().volumes());
      var _ = environment.files().describe(output().staging());
      return Optional.empty();
    } catch (AccessDeniedException _) {
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    } catch (UncheckedIOException e) {
      return Optional.ofNullable(e.getCause());
    }
  }

  private void pauseFor(IOException outage, long begunNanos) {
    Patience patience = Patience.of(metadata.job().serves(), /* loaded= */ true, false);
    if ((scope.nowNanos() - begunNanos) / Ticks.LENGTH.toNanos() >= patience.outageTicks()) {
      throw new Failure.Expected(
          "cannot finish the commit: %s. Resume the job once its files are there, or else run it again"
              .formatted(outage.getMessage()));
    }
    scope.post(() -> waitingFor = "waiting for storage: " + outage.getMessage());
    scope.sleep(OUTAGE_PAUSE);
  }

  private OutputDirectory output() {
    return new OutputDirectory(
        environment.files(), metadata.job().output(), metadata.job().staging());
  }
}
