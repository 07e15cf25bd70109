package tessera.core.coordinator.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import tessera.api.Column;
import tessera.api.Row;
import tessera.core.backup.BackupContents;
import tessera.core.job.Publishing;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.published.StoredPiece;
import tessera.core.published.WriteStep;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.Store;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Since;
import tessera.protocol.TableInfo;
import tessera.protocol.spi.Scheduler;

/**
 * The cluster's published tables, as one leader holds them. Runs on the event loop. Each version
 * goes through these states, and each arrow but the first is one fenced write:
 *
 * <pre>
 * (none) --a job begins to write it--> staged --the job ends--> kept --too old, or dropped--> retired
 *                                        |                                                       |
 *                                        `--its epoch ends--> removed &lt;--no job or client uses it-'
 * </pre>
 *
 * <p>One of a table's {@link KeptVersions} is live, and is called its latest. A promotion, of which
 * a rollback is one kind, makes another live under a new number, so that the number which readers
 * see only grows. All of a version's numbers lead to the same files, for as long as those exist.
 *
 * <p>A version may hold pieces of one of the {@link KeptInputs} in place of rows.
 *
 * <p>A staged version is not recorded, so a new leader removes it. A version's files never change,
 * which is why a reader that names its version can never see a mixture. Readers see a change of
 * state only once it is durable, and the cluster's store has it: see {@link UnstoredNames}.
 */
public final class Catalog {
  private static final String NAMES = "table-names";

  /** A retired version stays while clients keep reading it, so that an export can finish. */
  private static final int IDLE_TICKS = 30 * Ticks.PER_SECOND;

  private static final int MAX_RETIRED_TICKS = 3600 * Ticks.PER_SECOND;

  /** The number under which a version was published, and the request that gave it another. */
  private record Promotion(long id, long from, Optional<Long> to) {}

  /**
   * All that changes with a publication.
   *
   * @param lastVersion the greatest number that there has been
   * @param kept lacks the tables that were last published in an older format
   * @param promotions by the numbers that they gave out
   */
  private record Names(
      Map<String, Long> latest,
      long lastVersion,
      @Since(9) Map<String, KeptVersions> kept,
      @Since(9) Map<Long, Promotion> promotions) {
    KeptVersions keptOf(String name) {
      Long live = latest.get(name);
      return live == null
          ? KeptVersions.NONE
          : kept.getOrDefault(name, KeptVersions.NONE.published(live, Publishing.USUAL));
    }

    long idOf(long number) {
      Promotion promotion = promotions.get(number);
      return promotion == null ? number : promotion.id;
    }

    Stream<Long> numbersOf(long id) {
      return Stream.concat(
          Stream.of(id), promotions.keySet().stream().filter(number -> idOf(number) == id));
    }

    /** With no versions, the table is dropped. */
    Names with(String name, KeptVersions versions, long last) {
      Names next = new Names(new TreeMap<>(latest), last, new TreeMap<>(kept), promotions);
      if (versions.entries().isEmpty()) {
        next.latest.remove(name);
        next.kept.remove(name);
      } else {
        next.latest.put(name, versions.live());
        next.kept.put(name, versions);
      }
      return next;
    }

    Names withPromotions(Consumer<Map<Long, Promotion>> change) {
      Map<Long, Promotion> next = new TreeMap<>(promotions);
      change.accept(next);
      return new Names(latest, lastVersion, kept, next);
    }

    /** The present number of a version that its table keeps. */
    Optional<Long> keptNumber(String name, long id) {
      return keptOf(name).versions().stream().filter(number -> idOf(number) == id).findFirst();
    }
  }

  /** What a job has written, and is to publish with its end. */
  public sealed interface Staged permits StagedVersion, StagedPieces {}

  /** A staged version whose files are durable. The files are those that its program wrote. */
  public record StagedVersion(
      String name,
      String job,
      Manifest manifest,
      List<Row.Type> columns,
      List<Column> declaredColumns,
      Map<String, byte[]> files,
      WriteStep.Report written)
      implements Staged {}

  public final KeptInputs keptInputs;
  public final UnstoredNames unstored;
  public final Ownership ownership;
  public final JobResults results = new JobResults(this);
  final CatalogBudget budget = new CatalogBudget(this);

  private final Term term;
  private final TickClock clock;
  private final Scheduler scheduler;
  private final Store store;

  /** By the numbers under which they were published, which are their ids. */
  private final Map<Long, TableVersion> versions = new TreeMap<>();

  /** What the metadata store has, and what it will have once the writes under way are done. */
  private Names recorded = new Names(Map.of(), 0, Map.of(), Map.of());

  private Names intended = recorded;

  /** When each table last got a new version, if that was in this term. */
  private final Map<String, Long> newestNanos = new TreeMap<>();

  private final long termBeganNanos;

  /** As the last tick was given it. */
  private LongPredicate pinned = _ -> true;

  public Catalog(Term term, TickClock clock, Scheduler scheduler, Store store) {
    this.scheduler = scheduler;
    termBeganNanos = scheduler.nowNanos();
    this.term = term;
    this.clock = clock;
    this.store = store;
    ownership = new Ownership(term);
    unstored = new UnstoredNames(term);
    keptInputs = new KeptInputs(this, term, scheduler::unixMillis);
  }

  /** Takes over the tables of earlier leaders. */
  public void inherit() {
    recorded = term.inherited(NAMES, Names.class).orElse(recorded);
    intended = recorded;
    keptInputs.inherit();
    unstored.inherit();
    for (var contents :
        term.inheritedUnder(TableVersion.CONTENTS, TableVersion.Contents.class).values()) {
      long id = contents.info().version();
      var pieces = term.inherited(TableVersion.PIECES + id, TableVersion.Pieces.class);
      open(
          contents,
          pieces.map(TableVersion.Pieces::byName).orElse(Map.of()),
          term.inherited(TableVersion.MANIFEST + id, Manifest.class).orElseThrow());
    }
  }

  private TableVersion open(
      TableVersion.Contents contents, Map<String, StoredPiece> pieces, Manifest manifest) {
    Dataset dataset = store.dataset(manifest.id());
    TableVersion version =
        new TableVersion(
            contents,
            pieces,
            manifest,
            dataset,
            term,
            pieces.isEmpty() ? this::nameOf : keptInputs::nameOf,
            clock.now());
    dataset.adopt(version, Optional.of(manifest));
    versions.put(version.id(), version);
    return version;
  }

  private String nameOf(TableInfo table) {
    long id = table.version();
    String name = "the table " + table.name();
    return intended.idOf(intended.latest.getOrDefault(table.name(), id)) == id
        ? name
        : "version %s of %s".formatted(intended.keptNumber(table.name(), id).orElse(id), name);
  }

  /** Adds the publication of a staged version to a write, and returns the new version. */
  public TableInfo publish(StagedVersion stagedVersion, JobMetadata job, Term.Changes changes) {
    List<WriteStep.Written> shards = stagedVersion.written.inOrder();
    Manifest manifest = stagedVersion.manifest;
    TableInfo info =
        new TableInfo(
            stagedVersion.name,
            intended.lastVersion + 1,
            stagedVersion.job,
            scheduler.unixMillis(),
            stagedVersion.columns,
            stagedVersion.declaredColumns,
            manifest.bytes(),
            shards.stream().mapToInt(WriteStep.Written::maxValueBytes).max().orElseThrow(),
            shards.stream().map(WriteStep.Written::shard).toList(),
            fewestHolders(manifest));
    ownership.savedTable(info.name(), exists(info.name()), job.submitter(), changes);
    add(info, stagedVersion.files, manifest, Publishing.of(job.spec()), changes);
    intendedVersion(info.version()).recordAuthor(job, changes);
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
      Requester who,
      BackupContents.Table table,
      Manifest manifest,
      Term.Changes changes) {
    // Its readers may have come from the cluster that made the backup.
    long version = Math.max(intended.lastVersion + 1, table.info().version());
    TableInfo info = table.info().restoredAs(name, version, origin);
    ownership.savedTable(name, exists(name), exists(name) ? who : who.restoring(), changes);
    add(
        info.withCopies(fewestHolders(manifest)),
        table.files(),
        manifest,
        Publishing.USUAL,
        changes);
  }

  /**
   * Adds to a write a version that holds pieces of a kept input. It is retired unless that uses it.
   */
  TableInfo add(
      String name, Map<String, StoredPiece> pieces, Manifest manifest, Term.Changes changes) {
    long id = intended.lastVersion + 1;
    TableInfo info =
        new TableInfo(
            name,
            id,
            "",
            0,
            List.of(),
            List.of(),
            manifest.bytes(),
            0,
            List.of(),
            fewestHolders(manifest));
    open(new TableVersion.Contents(info, Map.of()), pieces, manifest).record(changes);
    rename(new Names(intended.latest, id, intended.kept, intended.promotions), changes);
    return info;
  }

  private static int fewestHolders(Manifest manifest) {
    return manifest.files().stream().mapToInt(file -> file.holders().size()).min().orElseThrow();
  }

  private void add(
      TableInfo info,
      Map<String, byte[]> files,
      Manifest manifest,
      Publishing how,
      Term.Changes changes) {
    open(new TableVersion.Contents(info, files), Map.of(), manifest).record(changes);
    newestNanos.put(info.name(), scheduler.nowNanos());
    KeptVersions kept = intended.keptOf(info.name()).published(info.version(), how);
    rename(intended.with(info.name(), kept, info.version()), changes);
  }

  Reply identify(String name) {
    long ageNanos = scheduler.nowNanos() - newestNanos.getOrDefault(name, termBeganNanos);
    return recorded.keptOf(name).versions().stream()
        .max(Long::compare)
        .<Reply>map(newest -> new Reply.NewestVersion(newest, ageNanos))
        .orElseGet(() -> Reply.badInput(TableInfo.noSuchTable(name)));
  }

  /** See {@link Request.DropTable}. */
  void drop(String name, long newestSeen, Requester who, Consumer<Reply> client) {
    List<Long> numbers = intended.keptOf(name).versions();
    long newest = numbers.stream().max(Long::compare).orElse(0L);
    Names next = intended;
    Term.Changes changes = new Term.Changes();
    if (newest == newestSeen) {
      if (isRefused(who, name, client)) {
        return;
      }
      ownership.logTable(who, "dropped", name, changes);
      ownership.forgetTable(name, changes);
      next = intended.with(name, KeptVersions.NONE, intended.lastVersion);
    } else if (numbers.stream().anyMatch(number -> intended.idOf(number) <= newestSeen)) {
      client.accept(
          Reply.error(
              "the newest version of the table %s is %d, and not %d, so nothing was dropped"
                  .formatted(name, newest, newestSeen)));
      return;
    }
    rename(next, changes);
    changes.then(() -> newestNanos.keySet().removeIf(each -> !isTaken(each)));
    term.write(changes, () -> client.accept(new Reply.Accepted()));
  }

  private boolean isRefused(Requester who, String name, Consumer<Reply> client) {
    Optional<Reply> refusal = ownership.refusalOfTable(who, name).map(Reply::error);
    refusal.ifPresent(client);
    return refusal.isPresent();
  }

  private boolean exists(String name) {
    return intended.latest.containsKey(name);
  }

  /** Answers once the promotion is durable. A repeat of the request gets the same answer. */
  void promote(Request.PromoteVersion request, Requester who, Consumer<Reply> client) {
    String name = request.name();
    if (isRefused(who, name, client)) {
      return;
    }
    for (var made : intended.promotions.entrySet()) {
      Promotion promotion = made.getValue();
      Optional<TableVersion> version = version(name, promotion.id);
      if (promotion.from == request.from()
          && promotion.to.equals(request.to())
          && version.isPresent()) {
        answerOnceRecorded(intended, version.get(), made.getKey(), new Term.Changes(), client);
        return;
      }
    }
    KeptVersions kept = intended.keptOf(name);
    Optional<Long> target =
        request.to().or(kept::earlier).flatMap(to -> intended.keptNumber(name, intended.idOf(to)));
    Optional<TableVersion> version = target.flatMap(this::version);
    if (kept.entries().isEmpty()) {
      client.accept(Reply.badInput(TableInfo.noSuchTable(name)));
    } else if (kept.live() != request.from()) {
      client.accept(
          Reply.error(
              "version %s of %s became live meanwhile, so nothing was changed"
                  .formatted(kept.live(), name)));
    } else if (version.isEmpty()) {
      String which = request.to().map(to -> "version " + to).orElse("earlier version");
      client.accept(
          Reply.badInput(
              "%s keeps no %s; \"table versions\" lists those that it has".formatted(name, which)));
    } else if (target.orElseThrow() == kept.live()) {
      answerOnceRecorded(intended, version.get(), kept.live(), new Term.Changes(), client);
    } else if (version.get().describe().copies() == 0) {
      client.accept(
          Reply.error(
              "some rows of version %s of %s have no copy on a live worker; try again once they have"
                  .formatted(target.orElseThrow(), name)));
    } else {
      long number = intended.lastVersion + 1;
      newestNanos.put(name, scheduler.nowNanos());
      Promotion promotion = new Promotion(version.get().id(), request.from(), request.to());
      Names next =
          intended
              .with(name, kept.promoted(target.orElseThrow(), number), number)
              .withPromotions(all -> all.put(number, promotion));
      Term.Changes changes = new Term.Changes();
      ownership.logTable(who, "promoted version " + target.orElseThrow() + " of", name, changes);
      answerOnceRecorded(next, version.get(), number, changes, client);
    }
  }

  private void answerOnceRecorded(
      Names next, TableVersion version, long number, Term.Changes changes, Consumer<Reply> client) {
    Reply reply = new Reply.Tables(List.of(describe(version, number)));
    term.write(rename(next, changes.then(term.gate()::expose)), () -> client.accept(reply));
  }

  /** What clients are told of a version, under one of its numbers. */
  TableInfo describe(TableVersion version, long number) {
    return version
        .describe()
        .withVersion(number)
        .withOwner(ownership.ofTable(version.info().name()));
  }

  private Term.Changes rename(Names next, Term.Changes changes) {
    Names before = intended;
    intended = next;
    changes.put(NAMES, Names.class, next).then(() -> recorded = next);
    if (next.lastVersion > before.lastVersion && budget.isExceeded()) {
      // Before the next job is submitted, which may be sooner than a tick.
      changes.then(this::removeRetired);
    }
    Stream.concat(before.latest.keySet().stream(), next.latest.keySet().stream())
        .distinct()
        .filter(name -> !before.keptOf(name).equals(next.keptOf(name)))
        .sorted()
        .forEach(name -> unstored.add(name, changes));
    return changes;
  }

  /** The version that a reader who starts now gets. */
  public Optional<TableInfo> latest(String name) {
    return Optional.ofNullable(recorded.latest.get(name)).flatMap(this::info);
  }

  /** The versions that a table keeps once the writes under way are done. */
  KeptVersions intendedVersions(String name) {
    return intended.keptOf(name);
  }

  /** One of those, or one that holds a live piece, by any of its numbers. */
  TableVersion intendedVersion(long number) {
    return Objects.requireNonNull(versions.get(idOf(number)));
  }

  /** A version has several numbers, so two are compared by this. */
  long idOf(long number) {
    return intended.idOf(number);
  }

  /** Whether a version that the table keeps is live, or has ever been. */
  boolean hasBeenLive(String name, long number) {
    return intended.keptOf(name).stack().contains(number)
        || intended.promotions.values().stream().anyMatch(each -> each.from == number);
  }

  /** The version of a table that is live once the writes under way are done. */
  public long nextLiveVersion(String name) {
    return intended.keptOf(name).live();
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
        new BackupContents.Table(version.info().withVersion(id), version.files()),
        Optional.of(version.manifest()));
  }

  /** In the order of their names. */
  public Stream<TableInfo> latestVersions() {
    return recorded.latest.keySet().stream().sorted().flatMap(name -> latest(name).stream());
  }

  /** The live version, and then the others that are kept, from the greatest number down. */
  Stream<TableInfo> kept(String name) {
    List<Long> numbers = recorded.keptOf(name).versions().reversed();
    return Stream.concat(Stream.ofNullable(recorded.latest.get(name)), numbers.stream())
        .distinct()
        .flatMap(number -> info(number).stream());
  }

  /** A version that is kept or retired, by any of its numbers. */
  Optional<TableVersion> version(long number) {
    return Optional.ofNullable(versions.get(recorded.idOf(number)))
        .filter(version -> number <= recorded.lastVersion && !version.isRemoved());
  }

  /** The same, if it is one of this table's. */
  Optional<TableVersion> version(String name, long number) {
    return version(number)
        .filter(version -> version.info().name().equals(name) && version.pieces().isEmpty());
  }

  /** A version under one of its numbers, such as that which a job has pinned. */
  public Optional<TableInfo> info(long number) {
    return version(number).map(version -> version.info().withVersion(number));
  }

  /** Of all versions, retired ones too. */
  long recordBytes() {
    return versions.values().stream()
        .filter(version -> !version.isRemoved())
        .mapToLong(version -> version.recordBytes)
        .sum();
  }

  long keptRecordBytes() {
    return versions.values().stream()
        .filter(
            version ->
                intended.keptNumber(version.info().name(), version.id()).isPresent()
                    || keptInputs.uses(version.info().name(), version.id()))
        .mapToLong(version -> version.recordBytes)
        .sum();
  }

  /** Publishing a table again must be enough to get over its loss. */
  private void giveUpDestroyedVersions(String name) {
    for (long number : intended.keptOf(name).versions()) {
      KeptVersions kept = intended.keptOf(name);
      if (number != kept.live()
          && version(number).filter(TableVersion::blocksDrainForGood).isPresent()) {
        term.write(
            rename(
                intended.with(name, kept.without(number), intended.lastVersion),
                new Term.Changes()));
      }
    }
  }

  /** {@code pinned} says whether a job needs the version with a number. */
  public void tick(LongPredicate pinned) {
    this.pinned = pinned;
    if (clock.now() % Ticks.PER_SECOND == 0) {
      intended.kept.keySet().stream().sorted().forEach(this::giveUpDestroyedVersions);
      keptInputs.forgetOlderPieces();
    }
    removeRetired();
  }

  private void removeRetired() {
    long now = clock.now();
    boolean lacksRoom = budget.isExceeded();
    for (TableVersion version : List.copyOf(versions.values())) {
      long id = version.id();
      String name = version.info().name();
      if (Stream.of(recorded, intended).anyMatch(names -> names.keptNumber(name, id).isPresent())
          || keptInputs.uses(name, id)
          // The store's records may still call it live, and nobody has asked for its loss.
          || (unstored.contains(name) && (isTaken(name) || keptInputs.hasReplaced(name, version)))
          || id > recorded.lastVersion) {
        version.keptTick = now;
        version.usedTick = now;
      } else if (!version.isRemoved()
          && (lacksRoom
              || now - version.usedTick > IDLE_TICKS
              || now - version.keptTick > MAX_RETIRED_TICKS)
          && intended.numbersOf(id).noneMatch(pinned::test)) {
        Names next = intended.withPromotions(all -> all.values().removeIf(each -> each.id == id));
        version.remove(rename(next, new Term.Changes()), () -> versions.remove(id));
      }
    }
  }
}
