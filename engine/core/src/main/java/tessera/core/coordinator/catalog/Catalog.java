package tessera.core.coordinator.catalog;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import tessera.api.Column;
import tessera.api.Row;
import tessera.core.backup.BackupContents;
import tessera.core.metadata.Term;
import tessera.core.published.WriteStep;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.Store;
import tessera.core.store.StoreLayout;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.TableInfo;

/**
 * The cluster's published tables, as one leader holds them. Runs on the event loop. Each version
 * goes through these states, and each arrow but the first is one fenced write:
 *
 * <pre>
 * (none) --a job begins to write it--> staged --the job ends--> latest --replaced or dropped--> retired
 *                                        |                                                         |
 *                                        `--its epoch ends--> removed &lt;--no job or client uses it--'
 * </pre>
 *
 * <p>A staged version is not recorded, so a new leader removes it. A version's files never change,
 * which is why a reader that names its version can never see a mixture. Readers see a change of
 * state only once it is durable.
 */
public final class Catalog {
  private static final String NAMES = "table-names";

  /** A retired version stays while clients keep reading it, so that an export can finish. */
  private static final int IDLE_TICKS = 30 * Ticks.PER_SECOND;

  private static final int MAX_RETIRED_TICKS = 3600 * Ticks.PER_SECOND;

  /** The latest version under each name, and the greatest version that there has been. */
  private record Names(Map<String, Long> latest, long lastVersion) {}

  /** A staged version whose files are durable. The files are those that its program wrote. */
  public record StagedVersion(
      String name,
      String job,
      Manifest manifest,
      List<Row.Type> columns,
      List<Column> declaredColumns,
      Map<String, byte[]> files,
      WriteStep.Report written) {}

  private final Term term;
  private final TickClock clock;
  private final Store store;
  private final Map<Long, TableVersion> versions = new TreeMap<>();

  /** What the metadata store has, and what it will have once the writes under way are done. */
  private Names recorded = new Names(Map.of(), 0);

  private Names intended = recorded;

  public Catalog(Term term, TickClock clock, Store store) {
    this.term = term;
    this.clock = clock;
    this.store = store;
  }

  /** Takes over the tables of earlier leaders. */
  public void inherit() {
    recorded = term.inherited(NAMES, Names.class).orElse(recorded);
    intended = recorded;
    for (var contents :
        term.inheritedUnder(TableVersion.CONTENTS, TableVersion.Contents.class).values()) {
      String key = TableVersion.MANIFEST + contents.info().version();
      open(contents, term.inherited(key, Manifest.class).orElseThrow());
    }
  }

  private TableVersion open(TableVersion.Contents contents, Manifest manifest) {
    Dataset dataset = store.dataset(manifest.id());
    TableVersion version = new TableVersion(contents, dataset, term, clock.now());
    dataset.adopt(version, Optional.of(manifest));
    versions.put(version.id(), version);
    return version;
  }

  /** Adds the publication of a staged version to a write, and returns the new version. */
  public TableInfo publish(
      StagedVersion stagedVersion, Optional<StoreLayout> copyTo, Term.Changes changes) {
    List<WriteStep.Written> shards = stagedVersion.written.inOrder();
    Manifest manifest = stagedVersion.manifest;
    TableInfo info =
        new TableInfo(
            stagedVersion.name,
            intended.lastVersion + 1,
            stagedVersion.job,
            stagedVersion.columns,
            stagedVersion.declaredColumns,
            manifest.bytes(),
            shards.stream().mapToInt(WriteStep.Written::maxValueBytes).max().orElseThrow(),
            shards.stream().map(WriteStep.Written::shard).toList(),
            fewestHolders(manifest));
    copyTo.ifPresent(layout -> store.dataset(manifest.id()).copyTo(layout.kept(manifest.id())));
    add(info, stagedVersion.files, manifest, changes);
    return info;
  }

  /**
   * As {@link #publish}, for a table from a backup whose files are durable in a staged dataset.
   *
   * @param origin stands for the job that published it
   */
  public void restore(
      String name,
      String origin,
      BackupContents.Table table,
      Manifest manifest,
      Term.Changes changes) {
    // Its readers may have come from the cluster that made the backup.
    long version = Math.max(intended.lastVersion + 1, table.info().version());
    TableInfo info = table.info().restoredAs(name, version, origin);
    add(info.withCopies(fewestHolders(manifest)), table.files(), manifest, changes);
  }

  private static int fewestHolders(Manifest manifest) {
    return manifest.files().stream().mapToInt(file -> file.holders().size()).min().orElseThrow();
  }

  private void add(
      TableInfo info, Map<String, byte[]> files, Manifest manifest, Term.Changes changes) {
    open(new TableVersion.Contents(info, files), manifest).record(changes);
    Map<String, Long> latest = new TreeMap<>(intended.latest);
    latest.put(info.name(), info.version());
    rename(new Names(latest, info.version()), changes);
  }

  /**
   * Retires a version, unless a later one has replaced it. {@code done} runs once that is durable.
   */
  void drop(String name, long version, Runnable done) {
    Map<String, Long> latest = new TreeMap<>(intended.latest);
    latest.remove(name, version);
    term.write(rename(new Names(latest, intended.lastVersion), new Term.Changes()), done);
  }

  private Term.Changes rename(Names next, Term.Changes changes) {
    intended = next;
    return changes.put(NAMES, Names.class, next).then(() -> recorded = next);
  }

  /** The version that a reader who starts now gets. */
  public Optional<TableInfo> latest(String name) {
    return latestVersion(name).map(TableVersion::info);
  }

  /** The latest version, if its writing began after the dataset or job with this id was made. */
  public Optional<TableInfo> latestWrittenAfter(String name, long id) {
    return latestVersion(name)
        .filter(version -> version.manifest().id() > id)
        .map(TableVersion::info);
  }

  /** The greatest version that any table has had. */
  public long lastVersion() {
    return intended.lastVersion;
  }

  /** Whether a table has the name, or is about to. */
  public boolean isTaken(String name) {
    return recorded.latest.containsKey(name) || intended.latest.containsKey(name);
  }

  /** A version that is latest, with its files where they now are. */
  public BackupContents backupOf(long id) {
    TableVersion version = version(id).orElseThrow();
    return new BackupContents(
        new BackupContents.Table(version.info(), version.files()), Optional.of(version.manifest()));
  }

  Optional<TableVersion> latestVersion(String name) {
    return Optional.ofNullable(recorded.latest.get(name)).map(versions::get);
  }

  /** In the order of their names. */
  Stream<TableVersion> latestVersions() {
    return recorded.latest.keySet().stream().sorted().flatMap(name -> latestVersion(name).stream());
  }

  /** A version that is latest or retired. */
  Optional<TableVersion> version(long id) {
    return Optional.ofNullable(versions.get(id))
        .filter(version -> id <= recorded.lastVersion && !version.isRemoved());
  }

  /** The same, for a job that has pinned it. */
  public Optional<TableInfo> info(long id) {
    return version(id).map(TableVersion::info);
  }

  /** {@code pinned} says whether a job needs a version. */
  public void tick(LongPredicate pinned) {
    long now = clock.now();
    for (TableVersion version : List.copyOf(versions.values())) {
      long id = version.id();
      String name = version.info().name();
      if (Stream.of(recorded, intended).anyMatch(names -> names.latest.getOrDefault(name, 0L) == id)
          || id > recorded.lastVersion) {
        version.latestTick = now;
        version.usedTick = now;
      } else if (!version.isRemoved()
          && (now - version.usedTick > IDLE_TICKS || now - version.latestTick > MAX_RETIRED_TICKS)
          && !pinned.test(id)) {
        version.remove(() -> versions.remove(id));
      }
    }
  }
}
