package tessera.core.coordinator.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tessera.core.checkpoint.Manifest;
import tessera.core.checkpoint.ReplicaSet;
import tessera.core.coordinator.checkpoint.Rereplication;
import tessera.core.health.FailureDetector;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.Term;
import tessera.core.published.ShardLocation;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;

/**
 * One version in the {@link Catalog}: where its shards are, and their repair. Runs on the event
 * loop.
 */
final class TableVersion {
  private static final String CONTENTS = "table-contents-";
  private static final String MANIFEST = "table-manifest-";

  /** What a repair does not change. The info has the copies that the version was published with. */
  record Contents(TableInfo info, Map<String, byte[]> files) {}

  private final Contents contents;
  private final Term term;
  private final FailureDetector failureDetector;
  private final Rereplication rereplication;

  /**
   * The recorded manifest, and then those that are being written. Workers keep the files of all of
   * them.
   */
  private final Deque<Manifest> manifests = new ArrayDeque<>();

  private final Map<CheckpointFileName, Manifest.CheckpointFile> checkpointFiles = new HashMap<>();
  private final Map<String, List<CheckpointFileName>> checkpointFilesByHolder = new HashMap<>();
  private long deletableBefore;
  private long latestTick;
  private long usedTick;
  private boolean removed;

  TableVersion(
      Contents contents,
      Manifest manifest,
      Term term,
      FailureDetector failureDetector,
      HealthLedger health) {
    this.contents = contents;
    this.term = term;
    this.failureDetector = failureDetector;
    manifests.add(manifest);
    indexCheckpointFiles();
    deletableBefore = term.nextStamp();
    latestTick = failureDetector.now();
    usedTick = latestTick;
    rereplication = new Rereplication(new Repair(), failureDetector, health, term::nextStamp);
  }

  static List<TableVersion> inherited(
      Term term, FailureDetector failureDetector, HealthLedger health) {
    List<TableVersion> versions = new ArrayList<>();
    for (String key : term.initial().keySet().stream().sorted().toList()) {
      if (key.startsWith(CONTENTS)) {
        Contents contents = read(term, key, Contents.class);
        Manifest manifest = read(term, MANIFEST + contents.info.version(), Manifest.class);
        versions.add(new TableVersion(contents, manifest, term, failureDetector, health));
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

  /** The recorded one. */
  Manifest manifest() {
    return manifests.getFirst();
  }

  Map<String, byte[]> files() {
    return contents.files;
  }

  Rereplication rereplication() {
    return rereplication;
  }

  void markLatest() {
    latestTick = failureDetector.now();
    usedTick = latestTick;
  }

  long retiredTicks() {
    return failureDetector.now() - latestTick;
  }

  long idleTicks() {
    return failureDetector.now() - usedTick;
  }

  void markUsed() {
    usedTick = failureDetector.now();
  }

  ShardLocation locate(int shard) {
    List<Manifest.Segment> segments = manifests.getFirst().chains().get(shard).segments();
    Manifest.CheckpointFile checkpointFile =
        Objects.requireNonNull(checkpointFiles.get(segments.getFirst().checkpointFile()));
    return new ShardLocation(
        dataset(),
        segments,
        checkpointFile.holders().stream()
            .flatMap(holder -> failureDetector.addressOf(holder).stream())
            .toList());
  }

  void reportBadCopy(String address, CheckpointFileName name) {
    if (checkpointFiles.containsKey(name)) {
      failureDetector.workers().stream()
          .filter(worker -> worker.address().equals(address))
          .forEach(worker -> rereplication.checkAgain(worker, name));
    }
  }

  boolean needs(Member worker) {
    return checkpointFilesByHolder.containsKey(worker.name());
  }

  Message.Retention retentionFor(Member worker) {
    List<CheckpointFileName> keep =
        new ArrayList<>(checkpointFilesByHolder.getOrDefault(worker.name(), List.of()));
    keep.addAll(rereplication.unfinishedOn(worker));
    return new Message.Retention(dataset(), deletableBefore, keep);
  }

  private long dataset() {
    return manifests.getFirst().id();
  }

  private void indexCheckpointFiles() {
    checkpointFiles.clear();
    checkpointFilesByHolder.clear();
    for (Manifest manifest : manifests) {
      for (Manifest.CheckpointFile checkpointFile : manifest.checkpointFiles()) {
        if (checkpointFiles.put(checkpointFile.name(), checkpointFile) == null) {
          for (String holder : checkpointFile.holders()) {
            checkpointFilesByHolder
                .computeIfAbsent(holder, _ -> new ArrayList<>())
                .add(checkpointFile.name());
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
      return contents.info.copies() >= ReplicaSet.COPIES ? 2 : 1;
    }

    @Override
    public void relocate(List<Manifest.Relocation> relocations) {
      manifests.add(manifests.getLast().relocated(relocations));
      indexCheckpointFiles();
      term.write(
          new Term.Changes()
              .put(MANIFEST + contents.info.version(), Manifest.class, manifests.getLast()),
          () -> {
            manifests.removeFirst();
            indexCheckpointFiles();
            deletableBefore = term.nextStamp();
          });
    }

    @Override
    public void discardAbandoned() {
      deletableBefore = term.nextStamp();
    }
  }
}
