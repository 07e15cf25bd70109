package tessera.core.coordinator.catalog;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tessera.core.health.FailureDetector;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.MetadataEntry;
import tessera.core.metadata.Term;
import tessera.core.published.ShardLocation;
import tessera.core.published.StoredPiece;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.ReplicaSet;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;

/** One version in the {@link Catalog}, and the owner of its dataset. Runs on the event loop. */
final class TableVersion implements Dataset.Owner {
  static final String CONTENTS = "table-contents-";
  static final String MANIFEST = "table-manifest-";
  static final String PIECES = "table-pieces-";
  private static final String AUTHOR = "table-author-";

  /**
   * The info has the copies that the version was published with, or three once it has had those.
   */
  record Contents(TableInfo info, Map<String, byte[]> files) {}

  /** Those of a kept input, by name. A version that has any has no rows. */
  record Pieces(Map<String, StoredPiece> byName) {}

  /** The {@link JobMetadata#firstSubmitted} of the job that saved it. */
  private record Author(long job) {}

  /** When it was last among the kept versions, and when a client last read it. */
  long keptTick;

  long usedTick;

  final PieceIndex index;

  /** Tells a kept input's version from one that had its number before the cluster was erased. */
  final long keptFingerprint;

  /** See {@link CatalogBudget}. */
  final long recordBytes;

  private Contents contents;
  private final Map<String, StoredPiece> pieces;
  private final Dataset dataset;
  private final Term term;
  private final Function<TableInfo, String> naming;
  private final MetadataEntry<Author> author;
  private boolean removed;

  TableVersion(
      Contents contents,
      Map<String, StoredPiece> pieces,
      Manifest manifest,
      Dataset dataset,
      Term term,
      Function<TableInfo, String> naming,
      long nowTick) {
    this.contents = contents;
    this.pieces = pieces;
    this.dataset = dataset;
    this.term = term;
    this.naming = naming;
    author = new MetadataEntry<>(term, AUTHOR + id(), Author.class);
    index = new PieceIndex(id(), pieces, manifest);
    keptFingerprint = pieces.values().stream().mapToLong(StoredPiece::keptMillis).sum();
    recordBytes =
        CatalogBudget.bytesOf(
            manifest,
            contents.files,
            pieces.values().stream().map(StoredPiece::summaries).toList());
    keptTick = nowTick;
    usedTick = nowTick;
  }

  void record(Term.Changes changes) {
    changes.put(CONTENTS + id(), Contents.class, contents);
    changes.put(MANIFEST + id(), Manifest.class, manifest());
    if (!pieces.isEmpty()) {
      changes.put(PIECES + id(), Pieces.class, new Pieces(pieces));
    }
  }

  void recordAuthor(JobMetadata job, Term.Changes changes) {
    author.set(new Author(job.firstSubmitted()), changes);
  }

  /**
   * The stamp at which its job was submitted. If it was restored, or saved before format 10, the
   * stamp at which its writing began.
   */
  long submitted() {
    return author.get().map(Author::job).orElse(dataset.id());
  }

  void remove(Term.Changes changes, Runnable done) {
    removed = true;
    author.clear(changes);
    term.write(
        changes.delete(CONTENTS + id()).delete(MANIFEST + id()).delete(PIECES + id()),
        () -> {
          dataset.drop();
          done.run();
        });
  }

  boolean blocksDrainForGood() {
    return dataset.blocksDrainForGood();
  }

  boolean isRemoved() {
    return removed;
  }

  long id() {
    return contents.info.version();
  }

  TableInfo info() {
    return contents.info;
  }

  /** The info, with the copies that there are now. */
  TableInfo describe() {
    return contents.info.withCopies(dataset.fewestReadableCopies());
  }

  Dataset dataset() {
    return dataset;
  }

  Manifest manifest() {
    return dataset.recorded().orElseThrow();
  }

  Map<String, byte[]> files() {
    return contents.files;
  }

  /** By name, if it holds pieces of a kept input and no rows. */
  Map<String, StoredPiece> pieces() {
    return pieces;
  }

  Status.InStore inStore() {
    return dataset
        .storeCopy()
        .map(copy -> copy.isCurrent() ? Status.InStore.CURRENT : Status.InStore.NOT_YET)
        .orElse(Status.InStore.NO_STORE);
  }

  ShardLocation locate(int shard, FailureDetector failureDetector) {
    List<Manifest.Segment> segments = manifest().chains().get(shard).segments();
    List<String> addresses =
        dataset.holdersOf(segments.getFirst().file()).stream()
            .flatMap(holder -> failureDetector.addressOf(holder).stream())
            .toList();
    return new ShardLocation(dataset.id(), segments, addresses);
  }

  @Override
  public String name() {
    return naming.apply(contents.info);
  }

  @Override
  public boolean mayRepair() {
    return !removed;
  }

  @Override
  public boolean hadAllCopies() {
    return contents.info.copies() >= ReplicaSet.COPIES;
  }

  @Override
  public void relocate(List<Manifest.Relocation> relocations) {
    Manifest relocated = dataset.latest().orElseThrow().relocated(relocations);
    dataset.record(relocated);
    Term.Changes changes = new Term.Changes().put(MANIFEST + id(), Manifest.class, relocated);
    if (contents.info.copies() < ReplicaSet.COPIES
        && relocated.files().stream()
            .allMatch(file -> file.holders().size() >= ReplicaSet.COPIES)) {
      contents = new Contents(contents.info.withCopies(ReplicaSet.COPIES), contents.files);
      changes.put(CONTENTS + id(), Contents.class, contents);
    }
    term.write(changes, dataset::committed);
  }
}
