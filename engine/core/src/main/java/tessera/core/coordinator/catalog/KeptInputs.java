package tessera.core.coordinator.catalog;

import static tessera.core.metadata.JobMetadata.Pins.PIECE;
import static tessera.protocol.KeptInfo.BASE;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.Pins;
import tessera.core.metadata.MetadataEntry;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.published.StoredPiece;
import tessera.core.step.KeptInput;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.protocol.Event.Field;
import tessera.protocol.KeptInfo;
import tessera.protocol.Member;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Since;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;

/**
 * The inputs that the cluster keeps between jobs, such as graphs. Runs on the event loop.
 *
 * <p>Each is a map from the names of its pieces, the base and the columns, to the versions in the
 * {@link Catalog} that hold them. Files never change, and every change of the map is one fenced
 * write, so a fault leaves the old input or the new one. A job pins the pieces that it reads.
 *
 * <p>Jobs do not lock an input. One that would add to it, or carry its columns over, fails at its
 * end if the input is no longer the one that it read (optimistic concurrency control).
 */
public final class KeptInputs {
  private static final String KEY = "kept-inputs";

  /**
   * One input.
   *
   * @param older the pieces that it last had when the store lacked none, while the store lacks any
   *     of the live ones; otherwise empty
   * @param origins for each live piece that changes have carried over, the version in which it was
   *     first saved
   */
  private record Entry(
      Map<String, Long> live, Map<String, Long> older, @Since(10) Map<String, Long> origins) {
    static final Entry NONE = new Entry(Map.of(), Map.of(), Map.of());

    /** Whether a piece is live, and was already there in this version. */
    boolean hasSince(String piece, long version) {
      Long now = live.get(piece);
      return now != null && Math.min(now, origins.getOrDefault(piece, now)) <= version;
    }
  }

  private record Entries(Map<String, Entry> byName) {
    Entry of(String name) {
      return byName.getOrDefault(name, Entry.NONE);
    }
  }

  private final Catalog catalog;
  private final Term term;
  private final LongSupplier unixMillis;

  /** What the metadata store has, and what it will have once the writes under way are done. */
  private Entries recorded = new Entries(Map.of());

  private Entries intended = recorded;

  KeptInputs(Catalog catalog, Term term, LongSupplier unixMillis) {
    this.catalog = catalog;
    this.term = term;
    this.unixMillis = unixMillis;
  }

  void inherit() {
    recorded = term.inherited(KEY, Entries.class).orElse(recorded);
    intended = recorded;
  }

  /**
   * Fixes the pieces that a job reads, unless that has been done. If one is missing it fixes none,
   * so that the job can be resumed once that exists. Returns whether it has added to the write.
   */
  public boolean pin(KeptInput.Need need, JobMetadata job, Term.Changes changes) {
    Map<String, Long> live = new TreeMap<>(recorded.of(need.name()).live);
    if (!pinned(need.name(), job).isEmpty()
        || live.isEmpty()
        || !live.keySet().containsAll(need.columns())) {
      return false;
    }
    live.keySet()
        .removeIf(
            piece -> !need.allColumns() && !piece.equals(BASE) && !need.columns().contains(piece));
    job.pins.set(with(job.pins, need.name(), live), changes);
    if (!need.allColumns()) {
      job.keptPartitions.set(
          new JobMetadata.Partitions(piecesOf(live).getFirst().stored().summaries().size()),
          changes);
    }
    return true;
  }

  /** The pieces that a job has pinned, or else all that there are. */
  public Optional<KeptInput> open(String name, JobMetadata job, List<Member> workers) {
    Map<String, String> hosts = new HashMap<>();
    workers.forEach(worker -> hosts.put(worker.name(), worker.host()));
    Map<String, Long> pinned = pinned(name, job);
    if (pinned.values().stream().map(catalog::version).anyMatch(Optional::isEmpty)) {
      // A serving job holds on to them only until it has saved its input.
      return Optional.empty();
    }
    List<KeptPiece> pieces = piecesOf(pinned.isEmpty() ? recorded.of(name).live : pinned);
    return Optional.of(KeptPiece.forJob(pieces, hosts)).filter(_ -> !pieces.isEmpty());
  }

  /** The datasets of the pieces that a job has pinned, with that of the base first. */
  public List<Dataset> datasetsOf(String name, JobMetadata job) {
    return pinned(name, job).values().stream()
        .flatMap(version -> catalog.version(version).stream())
        .map(TableVersion::dataset)
        .toList();
  }

  /** Why a job's pieces must not be committed: they would not fit, or would undo another job's. */
  Optional<String> conflict(StagedPieces staged, JobMetadata job) {
    String name = staged.name();
    if (!staged.request().kept().source().equals(Optional.of(name))) {
      return Optional.empty();
    }
    Map<String, Long> read = pinned(name, job);
    Map<String, Long> live = intended.of(name).live;
    Stream<String> relied =
        staged.request().kept().target().isPresent()
            ? live.keySet().stream().sorted()
            : Stream.empty();
    return Stream.concat(Stream.of(BASE), relied)
        .flatMap(piece -> change(name, piece, read.getOrDefault(piece, 0L), live).stream())
        .findFirst()
        .map(change -> change + " since this job began, so the job has saved nothing; run it anew");
  }

  /** Adds to a write the pieces of a job that has no {@link #conflict}. Returns their version. */
  public TableInfo commit(StagedPieces staged, JobMetadata job, Term.Changes changes) {
    String name = staged.name();
    Map<String, StoredPiece> pieces = staged.pieces(job.spec().name(), unixMillis.getAsLong());
    Optional<String> source = staged.request().kept().source();
    boolean carriesOver = pieces.containsKey(BASE) && source.equals(Optional.of(name));
    if (carriesOver) {
      // A column that was dropped while it was being carried over stays dropped.
      pieces.keySet().retainAll(intended.of(name).live.keySet());
    }
    List<String> gone =
        intended.of(name).live.keySet().stream()
            .filter(piece -> !pieces.containsKey(piece))
            .sorted()
            .toList();
    if (pieces.containsKey(BASE) && !gone.isEmpty()) {
      job.events.add(
          "note",
          Field.of(
              "message",
              "The earlier graph %s goes with its columns %s"
                  .formatted(name, String.join(",", gone))));
    }
    own(name, carriesOver ? Set.of(BASE) : pieces.keySet(), job.submitter(), changes);
    TableInfo version = add(name, pieces, staged.manifest(), carriesOver, changes);
    catalog.intendedVersion(version.version()).recordAuthor(job, changes);
    List<String> saved = carriesOver ? List.of(BASE) : List.copyOf(pieces.keySet());
    job.setWrites(job.writes().withPieces(name, saved), changes);
    Map<String, Long> left = new TreeMap<>();
    (pieces.containsKey(BASE) ? Set.of(BASE) : pieces.keySet())
        .forEach(piece -> left.put(piece, version.version()));
    if (pieces.containsKey(BASE)) {
      // Later jobs may replace the new input's columns, or those of its source that it neither
      // named nor carried over, and its result is still there.
      Set<String> read = new HashSet<>(pieces.keySet());
      read.addAll(staged.request().kept().columns());
      unpin(job, name, _ -> true, changes);
      source.ifPresent(from -> unpin(job, from, piece -> !read.contains(piece), changes));
    }
    job.pins.set(with(job.pins, name, left), changes);
    return version;
  }

  /** Adds the durable pieces of a backup to a write. They replace all that had the name. */
  public void restore(
      String name,
      Requester who,
      Map<String, StoredPiece> pieces,
      Manifest manifest,
      Term.Changes changes) {
    Set<String> present = intended.of(name).live.keySet();
    own(name, pieces.keySet().stream().filter(present::contains).toList(), who, changes);
    own(
        name,
        pieces.keySet().stream().filter(each -> !present.contains(each)).toList(),
        who.restoring(),
        changes);
    add(name, pieces, manifest, /* carriesOver= */ false, changes);
  }

  private void own(String name, Collection<String> pieces, Requester who, Term.Changes changes) {
    for (String piece : pieces) {
      boolean existed = intended.of(name).live.containsKey(piece);
      catalog.ownership.savedPiece(name, piece, existed, who, changes);
    }
  }

  private TableInfo add(
      String name,
      Map<String, StoredPiece> pieces,
      Manifest manifest,
      boolean carriesOver,
      Term.Changes changes) {
    Entry before = intended.of(name);
    TableInfo version = catalog.add(name, pieces, manifest, changes);
    Map<String, Long> live = new TreeMap<>(pieces.containsKey(BASE) ? Map.of() : before.live);
    pieces.keySet().forEach(piece -> live.put(piece, version.version()));
    Map<String, Long> origins = new TreeMap<>(before.origins);
    if (carriesOver) {
      before.live.forEach(origins::putIfAbsent);
    } else {
      origins.keySet().removeAll(pieces.keySet());
    }
    origins.keySet().retainAll(live.keySet());
    set(name, new Entry(live, newestInStore(before), origins), changes);
    return version;
  }

  /** The newest base that the store has, with the newest that it has of each of its columns. */
  private Map<String, Long> newestInStore(Entry entry) {
    Map<String, Long> stored = new TreeMap<>(entry.live);
    stored.values().removeIf(version -> inStore(version) != Status.InStore.CURRENT);
    Long base = entry.live.get(BASE);
    if (base == null || stored.isEmpty() || inStore(base) == Status.InStore.NOT_YET) {
      return entry.older;
    }
    stored.put(BASE, base);
    if (base.equals(entry.older.get(BASE))) {
      entry.older.forEach(stored::putIfAbsent);
    }
    return stored;
  }

  /** The versions that would have no live piece left, once these are committed. */
  List<Long> replacedBy(StagedPieces staged) {
    Map<String, Long> left = intendedPieces(staged.name());
    List<Long> before = left.values().stream().distinct().toList();
    Set<String> saved = Set.copyOf(staged.request().pieces().names());
    left.keySet().removeIf(piece -> saved.contains(BASE) || saved.contains(piece));
    return before.stream().filter(version -> !left.containsValue(version)).toList();
  }

  /** The versions of an input's pieces, once the writes under way are done. */
  Map<String, Long> intendedPieces(String name) {
    return new TreeMap<>(intended.of(name).live);
  }

  /** The caller confirms its leadership before it passes on the reply. */
  public void answer(Request.OfKept request, Requester who, Consumer<Reply> client) {
    switch (request) {
      case Request.ListKept _ ->
          client.accept(
              new Reply.KeptInputs(
                  recorded.byName.keySet().stream().sorted().map(this::describe).toList()));
      case Request.OpenKept(String name) -> client.accept(openLatest(name));
      case Request.DropKept(String name, var pieces) -> drop(name, pieces, who, client);
      case Request.RollBackKept(String name, var pieces) ->
          rollBack(name, stillLive(name, pieces), who, client);
    }
  }

  private Reply openLatest(String name) {
    List<KeptPiece> pieces = piecesOf(recorded.of(name).live);
    Map<Long, Long> fingerprints = new TreeMap<>();
    pieces.forEach(each -> fingerprints.put(each.version().id(), each.version().keptFingerprint));
    return pieces.isEmpty()
        ? Reply.badInput(KeptInfo.noSuchGraph(name))
        : new Reply.OpenedKept(
            Wire.encode(KeptInput.class, KeptPiece.forJob(pieces, Map.of())), fingerprints);
  }

  private Map<String, Long> stillLive(String name, Map<String, Long> pieces) {
    Map<String, Long> live = new TreeMap<>(intended.of(name).live);
    live.entrySet().retainAll(pieces.entrySet());
    return live;
  }

  private void drop(String name, Map<String, Long> seen, Requester who, Consumer<Reply> client) {
    Entry entry = intended.of(name);
    Set<String> meant = new TreeSet<>(seen.keySet());
    meant.removeIf(piece -> !entry.hasSince(piece, seen.getOrDefault(piece, 0L)));
    if (meant.contains(BASE)) {
      meant.addAll(entry.live.keySet());
    }
    for (String piece : meant) {
      long now = entry.live.getOrDefault(piece, 0L);
      if (now > seen.getOrDefault(piece, 0L)) {
        client.accept(
            Reply.error(
                "%s has the later version %d, so nothing was dropped"
                    .formatted(nameOf(name, piece), now)));
        return;
      }
    }
    Entry next = new Entry(new TreeMap<>(entry.live), new TreeMap<>(entry.older), entry.origins);
    next.live.keySet().removeAll(meant);
    next.older.keySet().removeAll(meant);
    changeIfOwn(name, meant, "dropped", who, next, new Term.Changes(), client);
  }

  private void changeIfOwn(
      String name,
      Set<String> pieces,
      String verb,
      Requester who,
      Entry next,
      Term.Changes changes,
      Consumer<Reply> client) {
    Optional<String> refusal = catalog.ownership.refusalOfPieces(who, name, pieces);
    if (refusal.isPresent()) {
      client.accept(Reply.error(refusal.get()));
      return;
    }
    pieces.forEach(piece -> catalog.ownership.logPiece(who, verb, name, piece, changes));
    term.write(set(name, next, changes), () -> client.accept(new Reply.Accepted()));
  }

  private void rollBack(
      String name, Map<String, Long> lost, Requester who, Consumer<Reply> client) {
    Entry entry = intended.of(name);
    boolean fits =
        lost.containsKey(BASE) || Objects.equals(entry.live.get(BASE), entry.older.get(BASE));
    Map<String, Long> live = new TreeMap<>(entry.live);
    if (!entry.equals(recorded.of(name))) {
      client.accept(new Reply.Busy());
      return;
    }
    for (KeptPiece piece : piecesOf(lost)) {
      Long older = entry.older.get(piece.name());
      if (piece.version().describe().copies() > 0) {
        client.accept(
            Reply.error(nameOf(name, piece.name()) + " can be read, so nothing was rolled back"));
        return;
      } else if (!fits || older == null || older == piece.version().id()) {
        client.accept(
            Reply.error(
                "the store has no older copy of "
                    + nameOf(name, piece.name())
                    + ", so nothing was rolled back; bring its disks back, or drop it"));
        return;
      } else if (piece.name().equals(BASE)) {
        live = entry.older;
        break;
      }
      live.put(piece.name(), older);
    }
    Entry next = new Entry(live, entry.older, entry.origins);
    Term.Changes changes = new Term.Changes().then(term.gate()::expose);
    changeIfOwn(name, lost.keySet(), "rolled back", who, next, changes, client);
  }

  private KeptInfo describe(String name) {
    Entry entry = recorded.of(name);
    List<KeptPiece> live = piecesOf(entry.live);
    Map<String, Long> older = new TreeMap<>(entry.older);
    older.entrySet().removeAll(entry.live.entrySet());
    Map<Long, Integer> copies = new HashMap<>();
    Function<KeptPiece, KeptInfo.Piece> describe =
        piece ->
            piece.describe(
                catalog.ownership,
                copies.computeIfAbsent(
                    piece.version().id(), _ -> piece.version().describe().copies()));
    return new KeptInfo(
        name,
        live.getFirst().stored().counts(),
        describe.apply(live.getFirst()),
        live.stream().skip(1).map(describe).toList(),
        piecesOf(older).stream().map(describe).toList());
  }

  /** An input as a reader who starts now gets it, with its files where they now are. */
  public Optional<KeptBackup> backupOf(String name) {
    return Optional.ofNullable(recorded.byName.get(name))
        .map(entry -> KeptBackup.of(name, piecesOf(entry.live)));
  }

  /** Whether an input has the name, or is about to. */
  public boolean isTaken(String name) {
    return recorded.byName.containsKey(name) || intended.byName.containsKey(name);
  }

  boolean uses(String name, long version) {
    return Stream.of(recorded.of(name), intended.of(name))
        .anyMatch(entry -> entry.live.containsValue(version) || entry.older.containsValue(version));
  }

  /** Whether other pieces have taken the place of that version's, which were not just dropped. */
  boolean hasReplaced(String name, TableVersion version) {
    Map<String, Long> live = intended.of(name).live;
    return live.getOrDefault(BASE, 0L) > version.id()
        || version.pieces().keySet().stream().anyMatch(live::containsKey);
  }

  /** Retires older pieces once the store has the live ones. */
  void forgetOlderPieces() {
    new TreeMap<>(intended.byName)
        .forEach(
            (name, entry) -> {
              if (!entry.older.isEmpty()
                  && entry.live.values().stream()
                      .map(this::inStore)
                      .noneMatch(Status.InStore.NOT_YET::equals)) {
                term.write(
                    set(name, new Entry(entry.live, Map.of(), entry.origins), new Term.Changes()));
              }
            });
  }

  /** What status calls the files of a version. */
  String nameOf(TableInfo version) {
    List<String> pieces =
        intended.of(version.name()).live.entrySet().stream()
            .filter(each -> each.getValue() == version.version())
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    return pieces.isEmpty()
        ? "version %d of %s".formatted(version.version(), nameOf(version.name(), BASE))
        : nameOf(version.name(), pieces.contains(BASE) ? BASE : String.join(",", pieces));
  }

  static String nameOf(String name, String piece) {
    return (piece.equals(BASE) ? "" : "the column " + piece + " of ") + "the graph " + name;
  }

  /** How a piece differs from the version that a job knows, which is 0 for none. */
  static Optional<String> change(String name, String piece, long version, Map<String, Long> live) {
    long now = live.getOrDefault(piece, 0L);
    return Optional.of(
            nameOf(name, piece)
                + " has been "
                + (now == 0 ? "dropped" : version == 0 ? "added" : "replaced"))
        .filter(_ -> now != version);
  }

  private Status.InStore inStore(long version) {
    return catalog.version(version).map(TableVersion::inStore).orElse(Status.InStore.NOT_YET);
  }

  /** In the order of their names, and so with the base first. */
  private List<KeptPiece> piecesOf(Map<String, Long> versions) {
    return new TreeMap<>(versions)
        .entrySet().stream()
            .map(
                each ->
                    new KeptPiece(each.getKey(), catalog.version(each.getValue()).orElseThrow()))
            .toList();
  }

  private Term.Changes set(String name, Entry entry, Term.Changes changes) {
    Entries next = new Entries(new TreeMap<>(intended.byName));
    next.byName.compute(name, (_, _) -> entry.live.containsKey(BASE) ? entry : null);
    changes.put(KEY, Entries.class, next).then(() -> recorded = next);
    if (!next.of(name).live.equals(intended.of(name).live)) {
      catalog.unstored.add(name, changes);
    }
    catalog.ownership.retainPieces(name, next.of(name).live.keySet(), changes);
    intended = next;
    return changes;
  }

  private static Map<String, Long> pinned(String name, JobMetadata job) {
    return job.pins.get().orElse(Pins.NONE).piecesOf(name);
  }

  private static Pins with(MetadataEntry<Pins> entry, String name, Map<String, Long> pieces) {
    Pins pins = entry.get().orElse(Pins.NONE);
    Map<String, Long> versions = new TreeMap<>(pins.versions());
    pieces.forEach((piece, version) -> versions.put(name + PIECE + piece, version));
    return pins.withVersions(versions);
  }

  private static void unpin(
      JobMetadata job, String name, Predicate<String> pieces, Term.Changes changes) {
    Pins pins = job.pins.get().orElse(Pins.NONE);
    Map<String, Long> versions = new TreeMap<>(pins.versions());
    pins.piecesOf(name).keySet().stream()
        .filter(pieces)
        .forEach(piece -> versions.remove(name + PIECE + piece));
    job.pins.set(pins.withVersions(versions), changes);
  }
}
