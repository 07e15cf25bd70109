package tessera.engine.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tessera.engine.checkpoint.Holders;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.checkpoint.Rereplication;
import tessera.engine.membership.Exclusions;
import tessera.engine.membership.Roster;
import tessera.engine.published.ShardLocation;
import tessera.engine.record.Term;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.TableInfo;
import tessera.engine.wire.Wire;

/**
 * One version in the {@link Catalog}: where its shards are, and their repair. Lives on the loop.
 */
final class TableVersion {
  private static final String CONTENTS = "table-contents-";
  private static final String MANIFEST = "table-manifest-";

  /** What a repair does not change. The info has the copies that the version was published with. */
  record Contents(TableInfo info, Map<String, byte[]> files) {}

  private final Contents contents;
  private final Term term;
  private final Roster roster;
  private final Rereplication rereplication;

  /**
   * The recorded manifest, and then those that are being written. Workers keep the pieces of all.
   */
  private final Deque<Manifest> manifests = new ArrayDeque<>();

  private final Map<PieceName, Manifest.Piece> pieces = new HashMap<>();
  private final Map<String, List<PieceName>> piecesByHolder = new HashMap<>();
  private long settled;
  private long latestTick;
  private long usedTick;
  private boolean removed;

  TableVersion(
      Contents contents, Manifest manifest, Term term, Roster roster, Exclusions exclusions) {
    this.contents = contents;
    this.term = term;
    this.roster = roster;
    manifests.add(manifest);
    indexPieces();
    settled = term.nextStamp();
    latestTick = roster.now();
    usedTick = latestTick;
    rereplication = new Rereplication(new Repair(), roster, exclusions, term::nextStamp);
  }

  static List<TableVersion> inherited(Term term, Roster roster, Exclusions exclusions) {
    List<TableVersion> versions = new ArrayList<>();
    for (String key : term.initial().keySet().stream().sorted().toList()) {
      if (key.startsWith(CONTENTS)) {
        Contents contents = read(term, key, Contents.class);
        Manifest manifest = read(term, MANIFEST + contents.info.version(), Manifest.class);
        versions.add(new TableVersion(contents, manifest, term, roster, exclusions));
      }
    }
    return versions;
  }

  private static <T> T read(Term term, String key, Class<T> type) {
    return Wire.decode(type, Objects.requireNonNull(term.initial().get(key)));
  }

  void record(Term.Changes changes) {
    changes.put(CONTENTS + id(), Contents.class, contents);
    changes.put(MANIFEST + id(), Manifest.class, manifests.getLast());
  }

  void remove(Term.Changes changes) {
    removed = true;
    changes.delete(CONTENTS + id()).delete(MANIFEST + id());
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
    return contents.info.withCopies(rereplication.fewestSoundCopies(manifests.getFirst()));
  }

  Map<String, byte[]> files() {
    return contents.files;
  }

  Rereplication rereplication() {
    return rereplication;
  }

  void markLatest() {
    latestTick = roster.now();
    usedTick = latestTick;
  }

  long retiredTicks() {
    return roster.now() - latestTick;
  }

  long idleTicks() {
    return roster.now() - usedTick;
  }

  void markUsed() {
    usedTick = roster.now();
  }

  ShardLocation locate(int shard) {
    List<Manifest.Segment> segments = manifests.getFirst().chains().get(shard).segments();
    Manifest.Piece piece = Objects.requireNonNull(pieces.get(segments.getFirst().piece()));
    return new ShardLocation(
        dataset(),
        segments,
        piece.holders().stream().flatMap(holder -> roster.addressOf(holder).stream()).toList());
  }

  void reportBadCopy(String address, PieceName name) {
    if (pieces.containsKey(name)) {
      roster.workers().stream()
          .filter(worker -> worker.address().equals(address))
          .forEach(worker -> rereplication.checkAgain(worker, name));
    }
  }

  boolean needs(Member worker) {
    return piecesByHolder.containsKey(worker.name());
  }

  Message.Retention retentionFor(Member worker) {
    List<PieceName> keep = new ArrayList<>(piecesByHolder.getOrDefault(worker.name(), List.of()));
    keep.addAll(rereplication.unfinishedOn(worker));
    return new Message.Retention(dataset(), settled, keep);
  }

  private long dataset() {
    return manifests.getFirst().id();
  }

  private void indexPieces() {
    pieces.clear();
    piecesByHolder.clear();
    for (Manifest manifest : manifests) {
      for (Manifest.Piece piece : manifest.pieces()) {
        if (pieces.put(piece.name(), piece) == null) {
          for (String holder : piece.holders()) {
            piecesByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(piece.name());
          }
        }
      }
    }
  }

  private final class Repair implements Rereplication.Dataset {
    @Override
    public long id() {
      return dataset();
    }

    @Override
    public Optional<Manifest> manifest() {
      return removed ? Optional.empty() : Optional.of(manifests.getLast());
    }

    @Override
    public Optional<List<Member>> writers() {
      return Optional.empty();
    }

    /** A table that once had all its copies is never drained down to one. */
    @Override
    public int leastCopies() {
      return contents.info.copies() >= Holders.COPIES ? 2 : 1;
    }

    @Override
    public void relocate(List<Manifest.Relocation> relocations) {
      manifests.add(manifests.getLast().relocated(relocations));
      indexPieces();
      term.write(
          new Term.Changes()
              .put(MANIFEST + contents.info.version(), Manifest.class, manifests.getLast()),
          () -> {
            manifests.removeFirst();
            indexPieces();
            settled = term.nextStamp();
          });
    }

    @Override
    public void discardAbandoned() {
      settled = term.nextStamp();
    }
  }
}
