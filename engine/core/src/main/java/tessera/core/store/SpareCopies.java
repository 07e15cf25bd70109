package tessera.core.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tessera.core.store.CopyScheduler.Copy;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.FileCopier.Source;
import tessera.core.store.FileCopies.Presence;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.store.Manifest.Segment;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;

/**
 * Gives a serving job's older files a fourth copy, in the background. Updates are acknowledged only
 * while every file has three, so after a loss they then wait for the repair of the newest files
 * alone. A job with a store waits for no repair, and gets none. Runs on the event loop.
 *
 * <p>Much of what a job writes is soon replaced, so each set of holders keeps a backlog that a
 * repair would copy in about a second. Beyond that, its oldest files are copied to four workers
 * under new names, as in a {@link Repair}, which goes first. The three that have a large file only
 * link it to its new name. Small files are joined into one.
 *
 * <p>A manifest is written whole, and clients wait behind each write. So finished copies are
 * recorded with the job's next checkpoint, and by themselves only if none comes.
 */
final class SpareCopies {
  static final int COPIES = ReplicaSet.COPIES + 1;

  private static final long BACKLOG_BYTES = 16 << 20;
  private static final int BACKLOG_FILES = 16;

  /** About how much of a backlog is taken at once. */
  private static final long STEP_BYTES = 64 << 20;

  private static final long LEAST_WHOLE_BYTES = 64 << 10;
  private static final int BATCHES_PER_WORKER = 8;

  private static final int REVIEW_TICKS = Ticks.PER_SECOND / 3;

  private static final int CHECKPOINT_PATIENCE_TICKS = Ticks.PER_SECOND;

  /** Its sources are pinned, since a checkpoint may do without some of them meanwhile. */
  private record Batch(List<SavedFile> sources, Copy copy, Runnable unpin) {
    void end() {
      copy.abandon();
      unpin.run();
    }
  }

  private final Store store;
  private final Dataset dataset;

  private final List<Batch> batches = new ArrayList<>();

  /** The workers to which the batches go. */
  private List<Member> candidates = List.of();

  private long notBeforeTick;
  private long awaitsCheckpointUntilTick;

  SpareCopies(Store store, Dataset dataset) {
    this.store = store;
    this.dataset = dataset;
  }

  /** Lets the leaving holders of files go, where three that stay are known to have a copy. */
  static List<Manifest.Relocation> withoutLeavers(Manifest manifest, Census census) {
    List<Manifest.Relocation> trimmed = new ArrayList<>();
    for (SavedFile file : manifest.files()) {
      if (file.holders().size() == COPIES
          && !file.isStriped()
          && census.of(file).count(copy -> copy.disk().isLeaving()) > 0) {
        List<String> staying =
            census
                .of(file)
                .holdersWhere(copy -> copy.is(Presence.INTACT) && !copy.disk().isLeaving())
                .toList();
        if (staying.size() == ReplicaSet.COPIES) {
          trimmed.add(Manifest.Relocation.keepingOnly(file, staying));
        }
      }
    }
    return trimmed;
  }

  /** The copies that a worker must keep, although no manifest names them yet. */
  List<SavedFileName> unfinishedOn(String holder) {
    return Repair.namesOn(holder, batches.stream().map(Batch::copy).toList());
  }

  void tick() {
    if (store.clock.now() % REVIEW_TICKS != 0) {
      return;
    }
    Optional<Dataset.Owner> owner = reviewCandidates();
    if (candidates.size() >= COPIES) {
      if (store.clock.now() >= awaitsCheckpointUntilTick) {
        takeFinished().ifPresent(owner.orElseThrow()::relocate);
      }
      beginBatches(dataset.latest().orElseThrow());
      advanceBatches();
    }
  }

  /** The finished copies, which the caller must record in this turn of the event loop. */
  Optional<List<Manifest.Relocation>> takeForCheckpoint() {
    awaitsCheckpointUntilTick = store.clock.now() + CHECKPOINT_PATIENCE_TICKS;
    if (!batches.isEmpty()) {
      reviewCandidates();
    }
    return takeFinished();
  }

  /** Ends the batches if their targets may have changed. Returns the owner, if it gets copies. */
  private Optional<Dataset.Owner> reviewCandidates() {
    Optional<Dataset.Owner> owner =
        dataset
            .ownerForRepair()
            .filter(each -> each.content() == Safety.Content.UPDATES)
            .filter(_ -> dataset.storeCopies.isEmpty() && store.clock.now() >= notBeforeTick)
            .filter(_ -> dataset.repair.isIdle() && store.isMembershipStable());
    List<Member> usable =
        owner.isEmpty() ? List.of() : store.staying().stream().filter(store::isGoodTarget).toList();
    if (!usable.equals(candidates)) {
      batches.forEach(Batch::end);
      batches.clear();
      candidates = usable;
    }
    return owner;
  }

  private void advanceBatches() {
    for (Batch batch : batches) {
      batch.copy.advance(candidates, COPIES, targets -> targets.size() == COPIES);
    }
  }

  private Optional<List<Manifest.Relocation>> takeFinished() {
    List<Batch> finished = batches.stream().filter(each -> each.copy.isDurable()).toList();
    batches.removeAll(finished);
    finished.forEach(each -> each.unpin.run());
    return Optional.of(finished.stream().map(each -> each.copy.relocation()).toList())
        .filter(relocations -> !relocations.isEmpty());
  }

  private void beginBatches(Manifest manifest) {
    Census census = dataset.census();
    Set<SavedFile> begun =
        batches.stream().flatMap(each -> each.sources.stream()).collect(Collectors.toSet());
    List<SavedFile> lacking =
        manifest.files().stream()
            .filter(file -> !file.isShared() && !begun.contains(file))
            .filter(file -> census.of(file).remaining() < COPIES)
            .sorted(Comparator.comparingLong(file -> file.name().checkpoint()))
            .toList();
    Set<SavedFileName> names = lacking.stream().map(SavedFile::name).collect(Collectors.toSet());
    Map<SavedFileName, List<Segment>> live = manifest.segmentsByFile(names::contains);
    Map<Set<Member>, List<Source>> backlogs = new LinkedHashMap<>();
    for (SavedFile file : lacking) {
      backlogs
          .computeIfAbsent(Set.copyOf(census.liveHolders(file)), _ -> new ArrayList<>())
          .add(new Source(file, live.getOrDefault(file.name(), List.of())));
    }
    for (List<Source> backlog : backlogs.values()) {
      if (batches.size() < BATCHES_PER_WORKER * candidates.size()) {
        Map<Boolean, List<Source>> oldest =
            oldestOf(backlog).stream().collect(Collectors.partitioningBy(SpareCopies::isKeptWhole));
        for (Source whole : oldest.getOrDefault(true, List.of())) {
          begin(List.of(whole)).keepOffsets();
        }
        Optional.ofNullable(oldest.get(false)).filter(it -> !it.isEmpty()).ifPresent(this::begin);
      }
    }
  }

  /** Small files are better joined, and those that are mostly dead written anew. */
  private static boolean isKeptWhole(Source source) {
    return source.bytes() >= LEAST_WHOLE_BYTES && 2 * source.bytes() >= source.file().bytes();
  }

  private static boolean isSmall(int files, long bytes) {
    return files <= BACKLOG_FILES && bytes <= BACKLOG_BYTES;
  }

  /** Enough to leave half of what a backlog may have; none if it has no more than it may. */
  private static List<Source> oldestOf(List<Source> backlog) {
    long left = backlog.stream().mapToLong(Source::bytes).sum();
    if (isSmall(backlog.size(), left)) {
      return List.of();
    }
    int count = 0;
    for (long taken = 0; taken < STEP_BYTES && !isSmall(2 * (backlog.size() - count), 2 * left); ) {
      long bytes = backlog.get(count++).bytes();
      taken += bytes;
      left -= bytes;
    }
    return backlog.subList(0, count);
  }

  private Copy begin(List<Source> sources) {
    Place disks = new Place(dataset.id(), "");
    List<SavedFile> files = sources.stream().map(Source::file).toList();
    Copy copy =
        store.scheduler
        .new Copy(CopyScheduler.Kind.SPARE, disks, sources, disks, this::copyChanged);
    Runnable unpin = dataset.pin(new Manifest(0, 0, new byte[0], files, List.of(), 0));
    batches.add(new Batch(files, copy, unpin));
    return copy;
  }

  /** After a failure it starts afresh, since a source may have been replaced by then. */
  private void copyChanged(Copy copy) {

    if (copy.isWaiting()) {
      dataset.releaseUnneeded();
    }
    if (!copy.problem().isEmpty()) {
      notBeforeTick = store.clock.now() + CopyScheduler.Kind.SPARE.retryTicks;
    }
  }
}
