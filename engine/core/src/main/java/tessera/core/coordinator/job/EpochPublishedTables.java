package tessera.core.coordinator.job;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.catalog.StagedPieces;
import tessera.core.driver.DriverMessage;
import tessera.core.kernel.kept.KeepStep;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.published.WriteStep;
import tessera.core.spi.RecordGate.Need;
import tessera.core.step.KeptInput;
import tessera.core.step.Steps;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.Store;
import tessera.core.store.StoreCopy;
import tessera.core.store.StoreLayout;
import tessera.core.store.TopUp;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.TableInfo;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/** The published tables and kept inputs that one epoch reads and writes. Runs on the event loop. */
final class EpochPublishedTables {

  private final Catalog catalog;
  private final Store store;
  private final JobMetadata metadata;

  /** For each table that the job follows, its stored changes when it was opened. */
  private final Map<String, Long> followed = new TreeMap<>();

  private final List<Dataset> staged = new ArrayList<>();
  private final List<Catalog.Staged> written = new ArrayList<>();
  private Optional<Writing> writing = Optional.empty();
  private Optional<Storing> storing = Optional.empty();
  private final Map<Long, Runnable> unpins = new TreeMap<>();

  /** A table whose shards are durable, but may need more copies. */
  private record Writing(TopUp topUp, Scope scope, Consumer<List<Manifest.Relocation>> done) {}

  /** A table that has all its copies, and replaces nothing until the store has it too. */
  private record Storing(StoreCopy copy, BooleanSupplier isThere, Scope scope, Runnable done) {}

  /**
   * The earlier datasets that bear on whether a new one outlives the workers.
   *
   * @param base has the ids of new columns, which cannot be read without it
   * @param carriedOver what a change of a kept input takes the place of
   */
  private record Basis(Optional<Dataset> base, List<Dataset> carriedOver) {
    static final Basis NONE = new Basis(Optional.empty(), List.of());
  }

  EpochPublishedTables(Catalog catalog, Store store, JobMetadata metadata) {

    this.catalog = catalog;
    this.store = store;
    this.metadata = metadata;
  }

  /** Opens a table or graph once the cluster's store has what its name stands for. */
  void onceStored(String name, Scope scope, Runnable open) {
    if (catalog.unstored.contains(name)) {
      catalog.unstored.await(name, () -> scope.post(() -> onceStored(name, scope, open)));
    } else {
      open.run();
    }
  }

  /** A cluster that may have been replaced does not know which version is the latest. */
  void open(String name, boolean latest, Scope scope, Consumer<Steps.OpenedTable> opened) {
    Runnable open = () -> onceStored(name, scope, () -> opened.accept(pin(name, latest)));
    if (pins().containsKey(JobMetadata.Pins.keyOf(name, latest))) {
      open.run();
    } else {
      metadata.term.await(Need.OWNED, () -> scope.post(open));
    }
  }

  /**
   * Pins the version that the job is to read, so that it is kept. Nothing waits for that write,
   * because it comes before any write that could depend on it, and before any that could remove the
   * version.
   */
  private Steps.OpenedTable pin(String name, boolean latest) {
    String key = JobMetadata.Pins.keyOf(name, latest);
    boolean pinned = pins().containsKey(key);
    // A batch job may replay rounds, or go on from their results, so its versions never move.
    if (latest && metadata.job().serves()) {
      // All inputs on one table get the version that the first of them got.
      pinned =
          followed.putIfAbsent(name, catalog.unstored.storedChanges(name)) != null
              || isPinnedToLatest(name);
    } else if (!latest) {
      // It was mostly pinned at admission. A table that is required and missing is left open.
      pinned |= metadata.inputs.get().isPresent() || latestVersion(name) == 0;
    }
    if (!pinned) {
      Map<String, Long> next = new TreeMap<>(pins());
      next.put(key, latestVersion(name));
      metadata.term.write(metadata.pins.changeTo(recorded().withVersions(next)));
    }
    long version = pins().getOrDefault(key, 0L);
    long offset = latest && version > 0 ? recorded().followedOffset() : 0;
    return new Steps.OpenedTable(catalog.info(version), version + offset);
  }

  /**
   * Whether a table that the job follows has been published or dropped since it was opened. If so,
   * the driver must open them all again.
   */
  boolean closeFollowedIfOutdated() {
    boolean outdated = followed.keySet().stream().anyMatch(this::isOutdated);
    if (outdated) {
      followed.clear();
    }
    return outdated;
  }

  /** Nobody has been told of a change that the store lacks, but anybody may know the others. */
  private boolean isOutdated(String name) {
    return !isPinnedToLatest(name)
        && (!catalog.unstored.contains(name)
            || followed.getOrDefault(name, 0L) != catalog.unstored.storedChanges(name));
  }

  private boolean isPinnedToLatest(String name) {
    return pins().getOrDefault(JobMetadata.Pins.keyOf(name, true), 0L) == latestVersion(name);
  }

  private long latestVersion(String name) {
    return catalog.latest(name).map(TableInfo::version).orElse(0L);
  }

  private Map<String, Long> pins() {
    return recorded().versions();
  }

  private JobMetadata.Pins recorded() {
    return metadata.pins.get().orElse(JobMetadata.Pins.NONE);
  }

  /**
   * Has the executors write the table's files. Nobody can read them until the job publishes them.
   */
  void write(DriverMessage.WriteTable table, Barrier barrier, Consumer<EpochMessage.Report> done) {
    Dataset dataset = stage();
    byte[] command =
        Wire.encode(
            WriteStep.Command.class,
            new WriteStep.Command(dataset.id(), table.columns(), table.withParquetCopy()));
    barrier.run(
        EpochMessage.StepKind.WRITE_TABLE,
        0,
        command,
        Map.of(),
        report -> {
          WriteStep.Report shards = Wire.decode(WriteStep.Report.class, report.report());
          String job = metadata.spec().name();
          topUp(
              dataset,
              shards.inOrder().stream().map(WriteStep.Written::file).toList(),
              Basis.NONE,
              barrier,
              safe -> {
                written.add(
                    new Catalog.StagedVersion(
                        table.name(),
                        job,
                        safe,
                        table.columns(),
                        table.declaredColumns(),
                        table.files(),
                        shards));
                done.accept(report);
              });
        });
  }

  /** The same for what the job keeps of an input table. */
  void write(DriverMessage.WriteKept kept, Barrier barrier, Consumer<EpochMessage.Report> done) {
    Dataset dataset = stage();
    byte[] command = new KeepStep.Write(dataset.id(), kept.pieces()).encode();
    barrier.run(
        EpochMessage.StepKind.KEEP,
        kept.input(),
        command,
        Map.of(),
        report -> {
          KeepStep.Written parts = Wire.decode(KeepStep.Written.class, report.report());
          topUp(
              dataset,
              parts.files(),
              basisOf(kept),
              barrier,
              safe -> {
                written.add(new StagedPieces(kept, parts, safe));
                done.accept(report);
              });
        });
  }

  private Basis basisOf(DriverMessage.WriteKept request) {
    Optional<String> source = request.kept().source();
    List<Dataset> read =
        source.map(name -> catalog.keptInputs.datasetsOf(name, metadata)).orElse(List.of());
    if (request.kept().target().isEmpty()) {
      return new Basis(read.stream().findFirst(), List.of());
    }
    return request.kept().target().equals(source) ? new Basis(Optional.empty(), read) : Basis.NONE;
  }

  private Dataset stage() {
    staged.add(store.create(metadata.spec().name()));
    return staged.getLast();
  }

  private void topUp(
      Dataset dataset,
      List<EpochMessage.SavedFileReport> files,
      Basis basis,
      Barrier barrier,
      Consumer<Manifest> done) {
    Manifest manifest = Manifest.of(dataset.id(), files);
    Consumer<List<Manifest.Relocation>> copied =
        relocations -> {
          Manifest safe = manifest.relocated(relocations);
          pin(dataset, safe);
          copyToStore(dataset, safe, basis, barrier.scope, () -> done.accept(safe));
        };
    pin(dataset, manifest);
    if (!metadata.spec().store().isEmpty() || inheritedCopy(basis).isPresent()) {
      dataset.expectStore();
    }
    writing = Optional.of(new Writing(dataset.topUp(manifest), barrier.scope, copied));
    tick();
  }

  /** What a store has must stay there, though the job that carries it over names none. */
  private Optional<StoreCopy> inheritedCopy(Basis basis) {
    return basis.carriedOver.stream()
        .flatMap(each -> each.storeCopy().stream())
        .findFirst()
        .filter(_ -> metadata.spec().store().isEmpty());
  }

  private void copyToStore(
      Dataset dataset, Manifest safe, Basis basis, Scope scope, Runnable done) {
    JobSpec spec = metadata.spec();
    Optional<StoreCopy> inherited = inheritedCopy(basis);
    Optional<StoreLayout> layout =
        StoreLayout.of(inherited.map(copy -> spec.withStore(copy.location())).orElse(spec));
    if (layout.isEmpty()) {
      done.run();
      return;
    }
    Volumes volumes = inherited.map(StoreCopy::volumes).orElse(spec.volumes());
    // The base goes second, so that it is never tied to a store that does not work.
    Consumer<Dataset> copyBase =
        base -> {
          StoreCopy its = base.copyIn(layout.get(), volumes);
          storing = Optional.of(new Storing(its, its.coversAtNextLook(base.id()), scope, done));
        };
    StoreCopy copy = dataset.copyTo(layout.get().kept(dataset.id()), volumes, safe);
    storing =
        Optional.of(
            new Storing(
                copy,
                () -> copy.covers(safe.id()),
                scope,
                () ->
                    basis
                        .base
                        .filter(base -> base.recorded().isPresent())
                        .ifPresentOrElse(copyBase, done)));
  }

  /** As for a table. The job is told which of these workers' machines hold each part. */
  Optional<KeptInput> open(KeptInput.Need need, List<Member> workers) {
    Term.Changes changes = new Term.Changes();
    if (catalog.keptInputs.pin(need, metadata, changes)) {
      metadata.term.write(changes);
    }
    return catalog.keptInputs.open(need.name(), metadata, workers);
  }

  /** Whether the job has begun to write its table, or what it keeps. */
  boolean isWriting() {
    return !staged.isEmpty() || !written.isEmpty();
  }

  /** Goes on with the copies of the table that is being written. */
  void tick() {
    storing.ifPresent(this::endIfStored);
    if (writing.isEmpty()) {
      return;
    }
    Writing open = writing.get();
    Optional<List<Manifest.Relocation>> copied = open.topUp.advance();
    if (copied.isPresent()) {
      open.done.accept(copied.get());
      endWriting();
    } else if (open.topUp.lacksDisks()) {
      open.scope.fail(
          new Failure.Expected(
              "the workers cannot write enough copies of the result (%s); make room there, drain that worker or add another, and resume the job"
                  .formatted(open.topUp.problem().orElse(""))));
      endWriting();
    } else if (open.topUp.hasFailed()) {
      open.scope.fail(new IOException(problem().orElse("the new table cannot be read")));
      endWriting();
    }
  }

  private void endIfStored(Storing open) {
    if (open.isThere.getAsBoolean()) {
      storing = Optional.empty();
      open.done.run();
    } else if (open.copy.unreadableSource().isPresent()) {
      storing = Optional.empty();
      open.scope.fail(new IOException(open.copy.unreadableSource().get()));
    }
  }

  /** Whether a drain would have to wait for a store that is away, unless the epoch ends. */
  boolean makesADrainWaitForTheStore(List<Member> members) {
    return storing.filter(open -> open.copy.isStalled()).isPresent()
        && store.drainedForOthers().stream()
            .anyMatch(
                worker ->
                    members.contains(worker)
                        || staged.stream().anyMatch(each -> each.needs(worker)));
  }

  /** Why the table that is being written is delayed, if it is. */
  Optional<String> problem() {
    return writing
        .flatMap(open -> open.topUp.problem())
        .or(
            () ->
                storing
                    .map(Storing::copy)
                    .filter(StoreCopy::isOverdue)
                    .map(StoreCopy::describeWait))
        .map(why -> "publishing is delayed: " + why);
  }

  /** Also keeps a drain from returning while its worker has a copy of the new table. */
  private void pin(Dataset dataset, Manifest manifest) {
    Optional.ofNullable(unpins.put(dataset.id(), dataset.pin(manifest))).ifPresent(Runnable::run);
  }

  private void endWriting() {
    writing.ifPresent(open -> open.topUp.close());
    writing = Optional.empty();
  }

  /** Why what was written cannot be kept, if another job or a drop has come in between. */
  Optional<Failure> conflict() {
    return catalog
        .results
        .conflict(metadata, written)
        .map(why -> new Failure(Failure.Kind.ERROR, why, ""));
  }

  /** What was written, which the caller must publish at once. */
  List<Catalog.Staged> takeWritten() {
    staged.clear();
    return written;
  }

  void close() {
    endWriting();
    unpins.values().forEach(Runnable::run);
    staged.forEach(Dataset::abandon);
  }
}
