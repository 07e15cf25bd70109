package tessera.core.coordinator.job;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.driver.DriverMessage;
import tessera.core.metadata.JobMetadata;
import tessera.core.published.WriteStep;
import tessera.core.step.Steps;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.Store;
import tessera.core.store.TopUp;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;

/**
 * The published tables that one epoch reads, and the one that it writes. Runs on the event loop.
 */
final class EpochPublishedTables {

  private final Catalog catalog;
  private final Store store;
  private final JobMetadata metadata;
  private final Set<String> followed = new TreeSet<>();
  private Optional<Dataset> staged = Optional.empty();
  private Optional<Catalog.StagedVersion> stagedVersion = Optional.empty();
  private Optional<Writing> writing = Optional.empty();
  private Runnable unpin = () -> {};

  /** A table whose shards are durable, but may need more copies. */
  private record Writing(TopUp topUp, Scope scope, Consumer<List<Manifest.Relocation>> done) {}

  EpochPublishedTables(Catalog catalog, Store store, JobMetadata metadata) {

    this.catalog = catalog;
    this.store = store;
    this.metadata = metadata;
  }

  /**
   * Pins the version that the job is to read, so that it is kept. Nothing waits for that write,
   * because it comes before any write that could depend on it, and before any that could remove the
   * version.
   */
  Steps.OpenedTable open(String name, boolean latest) {
    if (latest) {
      followed.add(name);
    }
    String key = JobMetadata.Pins.keyOf(name, latest);
    // One version is mostly pinned when the job is admitted, and never moves.
    boolean settled = !latest && (pins().containsKey(key) || metadata.inputs.get().isPresent());
    if (!settled && !isPinnedToLatest(name, latest)) {
      Map<String, Long> next = new TreeMap<>(pins());
      next.put(key, latestVersion(name));
      metadata.term.write(metadata.pins.changeTo(recorded().withVersions(next)));
    }
    Optional<TableInfo> table = catalog.info(pins().getOrDefault(key, 0L));
    long offset = latest ? recorded().followedOffset() : 0;
    return new Steps.OpenedTable(table, table.map(info -> info.version() + offset).orElse(0L));
  }

  /** Whether a table that the job follows has been published or dropped since it was opened. */
  boolean isAnyFollowedOutdated() {
    return followed.stream().anyMatch(name -> !isPinnedToLatest(name, true));
  }

  private boolean isPinnedToLatest(String name, boolean follows) {
    return pins().getOrDefault(JobMetadata.Pins.keyOf(name, follows), 0L) == latestVersion(name);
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
    Dataset dataset = store.create(metadata.spec().name());
    staged = Optional.of(dataset);
    byte[] command =
        Wire.encode(WriteStep.Command.class, new WriteStep.Command(dataset.id(), table.columns()));
    barrier.run(
        EpochMessage.StepKind.WRITE_TABLE,
        0,
        command,
        Map.of(),
        report -> {
          WriteStep.Report written = Wire.decode(WriteStep.Report.class, report.report());
          Manifest manifest =
              Manifest.of(
                  dataset.id(), written.inOrder().stream().map(WriteStep.Written::file).toList());
          Consumer<List<Manifest.Relocation>> copied =
              relocations -> {
                Manifest safe = manifest.relocated(relocations);
                pin(dataset, safe);
                String job = metadata.spec().name();
                stagedVersion =
                    Optional.of(
                        new Catalog.StagedVersion(
                            table.name(),
                            job,
                            safe,
                            table.columns(),
                            table.declaredColumns(),
                            table.files(),
                            written));
                done.accept(report);
              };
          pin(dataset, manifest);
          writing = Optional.of(new Writing(dataset.topUp(manifest), barrier.scope, copied));
          tick();
        });
  }

  /** Whether the job has begun to write its table. */
  boolean isWriting() {
    return staged.isPresent() || stagedVersion.isPresent();
  }

  /** Goes on with the copies of the table that is being written. */
  void tick() {
    if (writing.isEmpty()) {
      return;
    }
    Writing open = writing.get();
    Optional<List<Manifest.Relocation>> copied = open.topUp.advance();
    if (copied.isPresent()) {
      open.done.accept(copied.get());
      endWriting();
    } else if (open.topUp.hasFailed()) {
      open.scope.fail(new IOException(problem().orElse("the new table cannot be read")));
      endWriting();
    }
  }

  /** Why the table that is being written is delayed, if it is. */
  Optional<String> problem() {
    return writing
        .flatMap(open -> open.topUp.problem())
        .map(why -> "publishing is delayed: " + why);
  }

  /** Also keeps a drain from returning while its worker has a copy of the new table. */
  private void pin(Dataset dataset, Manifest manifest) {
    unpin.run();
    unpin = dataset.pin(manifest);
  }

  private void endWriting() {
    writing.ifPresent(open -> open.topUp.close());
    writing = Optional.empty();
  }

  /** The table that was written, which the caller must publish at once. */
  Optional<Catalog.StagedVersion> takeStagedVersion() {
    if (stagedVersion.isPresent()) {
      staged = Optional.empty();
    }
    return stagedVersion;
  }

  void close() {
    endWriting();
    unpin.run();
    staged.ifPresent(Dataset::abandon);
  }
}
