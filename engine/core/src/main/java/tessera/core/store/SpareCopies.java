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
 * <p>Most of what a job writes is soon replaced, so each set of holders keeps a backlog that a
 * repair would copy in about a second. Beyond that, the live segments of its oldest files are
 * copied into one new file on four workers, as in a {@link Repair}, which goes first.
 */
final class SpareCopies {
  static final int COPIES = ReplicaSet.COPIES + 1;

  private static final long BACKLOG_BYTES = 16 << 20;
  private static final int BACKLOG_FILES = 16;

  /** A new file takes no more sources once it has this much, so that it can be rewritten soon. */
  private static final long FILE_BYTES = 64 << 20;

  private static final int REVIEW_TICKS = Ticks.PER_SECOND / 2;

  /** Its sources are pinned, since a checkpoint may do without some of them meanwhile. */
  private record Batch(Copy copy, Runnable unpin) {
    void end() {
      copy.abandon();
      unpin.run();
    }
  }

  private final Store store;
  private final Dataset dataset;

  /** By the holders of their sources. */
  private final Map<Set<Member>, Batch> batches = new LinkedHashMap<>();

  /** The workers to which the batches go. */
  private List<Member> candidates = List.of();

  private long notBeforeTick;
  private boolean changed;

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
                .holdersWhere(
                    copy -> copy.presence() == Presence.PRESENT && !copy.disk().isLeaving())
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
    return Repair.namesOn(holder, batches.values().stream().map(Batch::copy).toList());
  }

  void tick() {
    if (!changed && store.clock.now() % REVIEW_TICKS != 0) {
      return;
    }
    changed = false;
    Optional<Dataset.Owner> owner =
        dataset
            .ownerForRepair()
            .filter(each -> each.content() == Safety.Content.UPDATES)
            .filter(_ -> dataset.storeCopies.isEmpty() && store.clock.now() >= notBeforeTick)
            .filter(_ -> dataset.repair.isIdle() && store.isMembershipStable());
    List<Member> usable =
        owner.isEmpty() ? List.of() : store.staying().stream().filter(store::isGoodTarget).toList();
    if (!usable.equals(candidates)) {
      batches.values().forEach(Batch::end);
      batches.clear();
      candidates = usable;
    }
    if (candidates.size() >= COPIES) {
      recordFinished(owner.orElseThrow());
      beginBatches(dataset.latest().orElseThrow());
      for (Batch batch : batches.values()) {
        batch.copy.advance(candidates, COPIES, targets -> targets.size() == COPIES);
      }
    }
  }

  private void recordFinished(Dataset.Owner owner) {
    List<Batch> finished = batches.values().stream().filter(each -> each.copy.isDurable()).toList();
    if (!finished.isEmpty()) {
      owner.relocate(finished.stream().map(each -> each.copy.relocation()).toList());
      batches.values().removeAll(finished);
      finished.forEach(each -> each.unpin.run());
    }
  }

  private void beginBatches(Manifest manifest) {
    Census census = dataset.census();
    Map<Set<Member>, List<SavedFile>> backlogs =
        manifest.files().stream()
            .filter(file -> !file.isShared() && census.of(file).remaining() < COPIES)
            .sorted(Comparator.comparingLong(file -> file.name().checkpoint()))
            .collect(
                Collectors.groupingBy(
                    file -> Set.copyOf(census.liveHolders(file)),
                    LinkedHashMap::new,
                    Collectors.toList()));
    backlogs.keySet().removeAll(batches.keySet());
    backlogs
        .values()
        .removeIf(files -> isSmall(files.size(), files.stream().mapToLong(SavedFile::bytes).sum()));
    if (backlogs.isEmpty()) {
      return;
    }
    Map<SavedFileName, List<Segment>> live = manifest.segmentsByFile();
    backlogs.forEach(
        (holders, files) -> {
          List<Source> sources =
              oldestOf(
                  files.stream()
                      .map(file -> new Source(file, live.getOrDefault(file.name(), List.of())))
                      .toList());
          if (!sources.isEmpty()) {
            batches.put(holders, newBatch(manifest, sources));
          }
        });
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
    for (long taken = 0; taken < FILE_BYTES && !isSmall(2 * (backlog.size() - count), 2 * left); ) {
      long bytes = backlog.get(count++).bytes();
      taken += bytes;
      left -= bytes;
    }
    return backlog.subList(0, count);
  }

  private Batch newBatch(Manifest manifest, List<Source> sources) {
    Place disks = new Place(dataset.id(), "");
    List<SavedFile> files = sources.stream().map(Source::file).toList();
    return new Batch(
        store.scheduler
        .new Copy(CopyScheduler.Kind.SPARE, disks, sources, disks, this::copyChanged),
        dataset.pin(new Manifest(manifest.id(), 0, new byte[0], files, List.of(), 0)));
  }

  /** After a failure it starts afresh, since a source may have been replaced by then. */
  private void copyChanged(Copy copy) {
    changed = true;
    if (copy.isWaiting()) {
      dataset.releaseUnneeded();
    }
    if (!copy.problem().isEmpty()) {
      notBeforeTick = store.clock.now() + CopyScheduler.Kind.SPARE.retryTicks;
    }
  }
}
