package tessera.core.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.store.Manifest.Segment;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;

/**
 * What is known of the files of one {@link StoreCopy}. Workers list its directory, which shows the
 * files that are gone or short, and scrub it, which shows those that are damaged. While they cannot
 * look, nothing is known. Runs on the event loop.
 */
final class StoreUpkeep {
  private static final Logger LOG = LoggerFactory.getLogger(StoreUpkeep.class);
  private static final int LISTING_TICKS = 60 * Ticks.PER_SECOND;
  private static final int RETRY_TICKS = 2 * Ticks.PER_SECOND;

  /** After this long another worker is asked too, since one may have no path to the store. */
  private static final int PATIENCE_TICKS = 3 * Ticks.PER_SECOND;

  private static final int MOST_LISTINGS = 3;

  private static final int SCRUB_BYTES_PER_TICK = 16_000_000 / Ticks.PER_SECOND;

  /**
   * Reading a store may cost money, so scrubs are a minute apart for each megabyte, up to a day.
   */
  private static final int BYTES_PER_TICK_OF_REST = 1_000_000 / LISTING_TICKS;

  private final Store store;
  private final Dataset dataset;
  private final StoreCopy copy;
  private final Set<SavedFileName> missing = new HashSet<>();
  private final Set<SavedFileName> damaged = new HashSet<>();

  /** Those of them that merely could not be read. They are copied again, but not given up. */
  private final Set<SavedFileName> unproven = new HashSet<>();

  private final Deque<SavedFileName> unscrubbed = new ArrayDeque<>();
  private boolean hasDirectory;
  private boolean unreachable;
  private int listings;
  private long askedTick;
  private boolean scrubbing;
  private long listingTick;
  private long scrubTick;

  /** When the latest listing that succeeded was begun. */
  private long seenTick = -1;

  /** Picks the worker to ask. It is the same one for as long as that finds every file. */
  private int turn;

  StoreUpkeep(Store store, Dataset dataset, StoreCopy copy) {
    this.store = store;
    this.dataset = dataset;
    this.copy = copy;
    scrubTick = store.clock.now() + LISTING_TICKS;
  }

  boolean hasDirectory() {
    return hasDirectory;
  }

  boolean isUnreachable() {
    return unreachable;
  }

  boolean isListing() {
    return listings > 0;
  }

  /** Whether the latest listings have gone unanswered. */
  boolean isSilent() {
    return seenTick < askedTick && (listings > 1 || store.clock.now() - askedTick > PATIENCE_TICKS);
  }

  boolean wasSeenSince(long tick) {
    return seenTick >= tick;
  }

  boolean isBad(SavedFileName file) {
    return missing.contains(file) || (damaged.contains(file) && !unproven.contains(file));
  }

  boolean isUnreadable(SavedFileName file) {
    return unproven.contains(file);
  }

  /** At most once a second, since a serving job's copy changes far more often. */
  void listSoon() {
    if (!unreachable) {
      listingTick = Math.min(listingTick, seenTick + Ticks.PER_SECOND);
    }
  }

  void tick() {
    long now = store.clock.now();
    boolean hangs =
        listings > 0
            && listings < MOST_LISTINGS
            && seenTick < askedTick
            && now - askedTick > PATIENCE_TICKS;
    boolean due = (listings == 0 || seenTick == askedTick) && now >= listingTick;
    if ((hangs || due) && !store.staying().isEmpty()) {
      turn += hangs ? 1 : 0;
      listings++;
      askedTick = now;
      listingTick = now + LISTING_TICKS;
      inspect(copy.upkeep(), absent -> listed(absent, now));
    }
    if (!scrubbing
        && now >= scrubTick
        && hasDirectory
        && !unreachable
        && !store.staying().isEmpty()) {
      copy.lastCopy().ifPresent(this::scrubNextFile);
    }
  }

  private void listed(Optional<List<SavedFileName>> absent, long begunTick) {
    listings--;
    if (begunTick < seenTick) {
      return;
    }
    unreachable = absent.isEmpty();
    if (absent.isPresent()) {
      hasDirectory = true;
      copy.learnVolumes();
      seenTick = begunTick;
      missing.retainAll(absent.get());
      noteBad(missing, absent.get());
    } else {
      copy.remakeParent();
    }
    if (unreachable || !missing.isEmpty()) {
      turn++;
      listingTick = store.clock.now() + RETRY_TICKS;
    }
  }

  private void scrubNextFile(Manifest manifest) {
    var live = manifest.segmentsByFile();
    damaged.retainAll(copy.upkeep().retention().keep());
    if (unscrubbed.isEmpty()) {
      manifest.files().forEach(file -> unscrubbed.add(file.name()));
    }
    unscrubbed.retainAll(live.keySet());
    SavedFileName file = unscrubbed.poll();
    if (file == null) {
      rest(manifest);
      return;
    }
    List<Segment> segments = live.getOrDefault(file, List.of());
    scrubbing = true;
    scrubTick =
        store.clock.now()
            + segments.stream().mapToLong(Segment::bytes).sum() / SCRUB_BYTES_PER_TICK;
    inspect(
        new Inspection.Scrub(file, segments, /* needsProof= */ false),
        bad -> {
          scrubbing = false;
          if (bad.isPresent()) {
            if (!damaged.remove(file) && !bad.get().isEmpty()) {
              prove(file, segments);
            }
            noteBad(damaged, bad.get());
            unproven.retainAll(damaged);
          }
          if (unscrubbed.isEmpty()) {
            rest(manifest);
          }
        });
  }

  private void prove(SavedFileName file, List<Segment> segments) {
    unproven.add(file);
    if (!store.staying().isEmpty()) {
      inspect(
          new Inspection.Scrub(file, segments, /* needsProof= */ true),
          bad -> bad.ifPresent(files -> files.forEach(unproven::remove)));
    }
  }

  /** A file may have failed only that one read, so a damaged one is soon read again. */
  private void rest(Manifest manifest) {
    long bytes = damaged.isEmpty() ? manifest.segments().mapToLong(Segment::bytes).sum() : 0;
    scrubTick =
        store.clock.now()
            + Math.clamp(bytes / BYTES_PER_TICK_OF_REST, LISTING_TICKS, Store.SCRUB_TICKS);
  }

  private void noteBad(Set<SavedFileName> known, List<SavedFileName> found) {
    if (known.addAll(found)) {
      LOG.warn("{} has lost {} files of {}", copy.directory(), known.size(), dataset.user());
    }
    if (dataset.hasWriters()) {
      // A job that was restored from the store builds on its files, and can still save them again.
      dataset.missingFromSharedStorage(found.stream().filter(dataset::keeps).toList());
    }
  }

  private void inspect(Inspection work, Consumer<Optional<List<SavedFileName>>> done) {
    List<Member> workers = store.staying();
    store.scheduler.inspect(
        workers.get(Math.floorMod(turn, workers.size())),
        new FileCopier.Inspect(copy.directory(), work),
        done);
  }
}
